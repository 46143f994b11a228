"""A proposer cannot choose the next seed signers, a board keeps its limit, and only slots prove versions."""

import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.amendments import apply_amendment, apply_decision, list_seed_sets
from peermean.membership.identity import Identity
from peermean.membership.policy import MembershipPolicy, Policy
from peermean.membership.proposals import Authority, get_board_allowance
from peermean.membership.roster import Roster
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.testing.amendments import approve_proposal, decide_amendment, sign_jointly
from tests.membership.test_amendments import (
    BOARD_POLICY,
    FIRST,
    IDENTITIES,
    REQUESTS,
    amend,
    create_roster,
    propose,
)


def test_a_rotating_member_cannot_predict_the_next_seed_signers():
    """Otherwise it tries keys until each set has a colluder, which then blocks every later amendment."""
    record = Identity.from_seed("m07", b"n" * 32).describe_member(REQUESTS["m07"].address)
    proposal = propose(FIRST, "m07", updated=[record])
    assert proposal.authority is Authority.OWN_KEY
    amendment = approve_proposal(FIRST, IDENTITIES, proposal)
    roster = apply_amendment(FIRST, amendment)
    guessed = replace(roster.document, seed_signature=IDENTITIES["m07"].sign_vote(bytes(32)))
    assert list_seed_sets(Roster(guessed)) != list_seed_sets(roster)


def test_the_admissions_of_the_board_do_not_raise_its_allowance():
    roster = amend(create_roster(20, BOARD_POLICY), added=[REQUESTS["m40"]])
    assert roster.draft.get_extension().board_change_counts == (1, 0)
    assert propose(roster, added=[REQUESTS["m41"]]).authority is Authority.MEMBERS
    assert get_board_allowance(amend(roster, renews_board=True)) == (2, 2)


def test_a_rounding_error_does_not_raise_the_allowance():
    policy = Policy(membership=MembershipPolicy(board=("m01",), board_change_share=0.14))
    light_identities = [Identity.from_seed(f"l{index}", bytes([100 + index]) * 32) for index in range(10)]
    roster = amend(
        create_roster(40, policy),
        added=[item.describe_light_member() for item in light_identities],
        renews_board=True,
    )
    assert get_board_allowance(roster) == (6, 7)


def test_the_commit_certificate_of_a_price_vector_proves_no_version():
    """Voters sign those bytes without decoding them as a slot's value, so the chain has not ordered them."""
    amendment = approve_proposal(FIRST, IDENTITIES, propose(FIRST, expelled=["m05"]))

    def decide_in_role(role):
        decision = replace(decide_amendment(FIRST, IDENTITIES, amendment), role=role)
        signers, signature = sign_jointly(FIRST, IDENTITIES, decision.compute_statement(), range(40))
        return apply_decision(FIRST, replace(decision, signers=signers, signature=signature))

    assert decide_in_role(MANIFEST_ROLE).version == 2
    with pytest.raises(InvalidInputError, match="role"):
        decide_in_role("prices")
