"""No order of frames and restarts gives a session a second result."""

import pytest

from peermean.protocol.core.frames import Direct, Gossip, OutcomeReply, Relayed, decode_frame
from peermean.protocol.core.quorum import Vote, get_leader
from peermean.protocol.instance.composition import InstanceKey
from peermean.protocol.instance.state_machine import decode_message
from peermean.protocol.phases.certification.messages import ResultAnnouncement
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)
INSTANCE_KEY = InstanceKey(0, 0)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_restart_after_fetching_one_outcome_of_a_batch_opens_no_other_again(seed, monkeypatch):
    simulation = Simulation(len(MEMBERS), seed)
    roster, transmit = simulation.roster, simulation.transmit
    fetched, hidden = (FreightSession(simulation, period, dense=True, mode="protected") for period in (0, 1))
    collector = get_leader(roster, INSTANCE_KEY.compute_rotation_seed(roster), "manifest", 0)
    others = [member for member in MEMBERS if member != collector]

    def reveals_certificate(frame, destination):
        if isinstance(frame, OutcomeReply):
            return frame.result_id.hex() == hidden.id
        if not isinstance(frame, Direct | Gossip | Relayed):
            return False
        message = decode_message(frame.body)
        is_result_vote = isinstance(message, Vote) and message.role == "result"
        return frame.instance_id.startswith(INSTANCE_KEY.compute_consensus_id(roster)) and (
            isinstance(message, ResultAnnouncement)
            or (is_result_vote and getattr(frame, "destination", destination) != collector)
        )

    def filter_frame(source, destination, data):
        if not reveals_certificate(decode_frame(data), destination):
            transmit(source, destination, data)

    monkeypatch.setattr(simulation, "transmit", filter_frame)
    fetched.close()
    hidden.close()
    simulation.wait_until_final(fetched.id, MEMBERS)
    first_result = simulation.get_result(collector, hidden.id)
    assert all(simulation.get_status(member, hidden.id) != "done" for member in others)

    simulation.crash(collector)
    for member in others:
        simulation.restart(member)
    monkeypatch.undo()
    simulation.run_for(60)
    simulation.restart(collector)
    simulation.wait_until_final(hidden.id, MEMBERS)
    assert all(simulation.get_result(member, hidden.id) == first_result for member in MEMBERS)
