"""A proposed retry suspends the dealing, but only until its view ends."""

import pytest

from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.planning import create_retry
from peermean.protocol.phases.contribution.messages import EntryCertified
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members
from tests.privacy.recording import call_on_first_message

MEMBER_COUNT = 24


class StallingProposer(Proposer):
    def send_certificate(self, certificate):
        pass


@pytest.mark.parametrize(("proposer_class", "expected_slot_number"), [(Proposer, 1), (StallingProposer, 0)])
def test_early_retry_suspends_the_dealing_and_excludes_nobody(proposer_class, expected_slot_number):
    class RetryingAgreement(create_agreement_class(proposer_class)):
        def build_proposal(self, view, propose):
            if self.context.slot_number == 0:
                propose(self.encode_proposal(create_retry(self.context.roster, leader, entry_count=0)))
            else:
                super().build_proposal(view, propose)

    leader = get_first_leader(create_members(MEMBER_COUNT, 8, 0)[1], "manifest", 0)
    engine_class = type("RetryingEngine", (Engine,), {"slot_class": create_slot_class(RetryingAgreement)})
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters={leader: engine_class})
    session, positions = FreightSession(simulation), []

    def record_position(member):
        slot = simulation.nodes[member].engine.chain.head
        positions.append((slot.number, slot.agreement.consensus.clock.view))

    call_on_first_message(simulation, EntryCertified, record_position)
    session.close()
    assert session.list_counted(session.wait_for_result([0])) == list(range(MEMBER_COUNT))
    assert positions == [(expected_slot_number, 1 - expected_slot_number)]
