"""A slot's refusal certificate must not end the certification of the results of the same slot."""

import msgspec
import pytest

from peermean.protocol.core.frames import Direct, encode
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.certification.messages import ResultAnnouncement
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

CHEATER = 1


class ReplayingEngine(Engine):
    has_replayed = False

    def run_job(self):
        has_run = super().run_job()
        for slot in self.chain.slots.values():
            certificate = slot._certification.certificate
            if certificate is not None and slot.instance is not None and not self.has_replayed:
                self.has_replayed = True
                body = msgspec.Raw(encode(ResultAnnouncement(CHEATER, certificate)))
                frame = encode(Direct(slot.instance.context.instance_id, body))
                for neighbor in self.services.neighbors:
                    self.services.host.send_frame(neighbor, frame)
        return has_run


@pytest.mark.parametrize(("member_count", "seed"), [(12, 1), (12, 2), (40, 3)])
def test_replayed_refusal_certificate_does_not_stop_the_batch(member_count, seed):
    simulation = Simulation(member_count, seed, cheaters={CHEATER: ReplayingEngine}, organizer_count=2)
    session = FreightSession(simulation, number=0, dense=True)
    empty_session = FreightSession(simulation, number=1, submitters=(), organizer=CHEATER)
    simulation.run_for(1)
    session.close()
    empty_session.close()
    simulation.run_for(10)

    honest_members = [member for member in range(member_count) if member != CHEATER]
    assert simulation.nodes[CHEATER].engine.has_replayed
    assert {simulation.get_status(member, empty_session.id) for member in honest_members} == {"refused"}
    assert {simulation.get_status(member, session.id) for member in honest_members} == {"done"}
    session.wait_for_result(honest_members)
