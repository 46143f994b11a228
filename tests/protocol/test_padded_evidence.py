"""Later proposals carry the lock, so a lock that nearly fills a frame would stop the chain permanently."""

import msgspec
import pytest
from msgspec.structs import replace

from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE
from peermean.protocol.consensus.messages import Phase
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import encode
from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 10


class PaddingProposer(Proposer):
    def send_certificate(self, certificate):
        if certificate.phase is Phase.PREPARE:
            padding = bytes(MAX_ENGINE_FRAME_SIZE - len(certificate.evidence) - 400)
            evidence = encode([*msgspec.msgpack.decode(certificate.evidence), padding])
            self.context.multicast(range(MEMBER_COUNT), replace(certificate, evidence=evidence))


def test_coordinator_cannot_lock_the_members_on_a_certificate_that_no_proposal_can_carry():
    leader = get_first_leader(create_members(MEMBER_COUNT, 8, 0)[1], "manifest", 0)
    slot_class = create_slot_class(create_agreement_class(PaddingProposer))
    engine_class = type("PaddingEngine", (Engine,), {"slot_class": slot_class})
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters={leader: engine_class})
    simulation.drop_frames(lambda _, __, data: len(data) > MAX_ENGINE_FRAME_SIZE)
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(sorted(set(range(MEMBER_COUNT)) - {leader}), timeout_seconds=600)
