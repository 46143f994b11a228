"""A proposed retry suspends the dealing, but only until its view ends."""

import pytest
from msgspec.structs import replace

from peermean.protocol.chain.rules import decode_chain_record
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.core.frames import encode
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.planning import create_retry
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import EntryCertified
from peermean.testing.cheaters._leadership import create_agreement_class, create_slot_class
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members
from tests.privacy.recording import call_on_first_message

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 100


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


def test_equivocating_coordinator_cannot_suspend_chosen_members(monkeypatch):
    """The victims get a valid retry. All others get one with a wrong chain record."""
    roster = create_members(MEMBER_COUNT, 8, 0)[1]
    leader = get_first_leader(roster, "manifest", 0)
    victims = [member for member in range(1, MEMBER_COUNT) if roster.get_distances(leader)[member] > 2][:3]

    prepare_input = Dealer._prepare_input

    def prepare_slowly(dealer, *arguments):
        """The victims need 1.5 s for their proof or upload, which the deadline normally allows."""
        delay_seconds = 1.5 * (dealer.context.own_index % MEMBER_COUNT in victims)
        dealer.context.call_later(delay_seconds, lambda: prepare_input(dealer, *arguments))

    monkeypatch.setattr(Dealer, "_prepare_input", prepare_slowly)

    class SilentAgreement(create_agreement_class(Proposer)):
        def build_proposal(self, view, propose):
            pass

    engine_class = type("CheatingEngine", (Engine,), {"slot_class": create_slot_class(SilentAgreement)})
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters={leader: engine_class})
    session = FreightSession(simulation)
    agreement = simulation.nodes[leader].engine.chain.head.agreement
    agreement.consensus.clock.request_skip = lambda view: None
    valid = agreement.encode_proposal(create_retry(roster, leader, entry_count=0))
    manifest = agreement.decode_value(valid)
    record = replace(decode_chain_record(manifest), refusals=((b"", ""),))
    invalid = encode(replace(manifest.columns, chain_record=encode(record)))
    for member in range(MEMBER_COUNT):
        proposal = agreement.consensus.proposer.sign_proposal(
            0, valid if member in victims else invalid, None
        )
        simulation.max_delay_seconds = 0.0
        agreement.context.send(member, proposal)
    simulation.max_delay_seconds = 0.02
    simulation.run_for(0.5)
    session.close()
    assert session.wait_for_result([0]).excluded == {}
