"""Two sums without noise could be subtracted, so a member supports at most one first session."""

from peermean.protocol.core.frames import Close, Finished, Seal, decode_frame
from peermean.protocol.phases.contribution.messages import MaskOffer
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.recording import call_on_first_message
from tests.protocol.test_batches import MEMBERS, deliver_frames

MEMBER = 5


def test_member_that_lost_its_disk_abstains_from_a_second_first_session(monkeypatch):
    simulation = Simulation(len(MEMBERS), seed=1)
    first_session = FreightSession(simulation, 0, dense=True, mode="protected")
    first_session.close()
    simulation.wait_until_final(first_session.id, MEMBERS)
    transmit, offers = simulation.transmit, []

    def withhold_first_session(source, destination, data):
        if destination != MEMBER or not isinstance(decode_frame(data), Close | Seal | Finished):
            transmit(source, destination, data)

    monkeypatch.setattr(simulation, "transmit", withhold_first_session)
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = {}
    simulation.restart(MEMBER)
    simulation.run_for(30)
    session = FreightSession(simulation, 1, submitters=[MEMBER], dense=True, mode="protected")
    call_on_first_message(simulation, MaskOffer, offers.append, sender=MEMBER)
    organizer, session_id = simulation.identities[0], bytes.fromhex(session.id)
    close = sign_close(organizer, Close(session_id, 1, b"", is_first_session=True))
    deliver_frames(simulation, MEMBER, close, sign_seal(simulation.roster, organizer, 1, (session_id,)))
    simulation.run_for(1)
    (instance,) = simulation.nodes[MEMBER].engine.pool.instances.values()
    assert not instance.parts[0].plan.has_noise(0)
    assert not offers
