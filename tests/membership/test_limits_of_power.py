"""Nobody chooses the next seed signers, exceeds the board's limit, forges a proof or replays approvals."""

import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.amendments import apply_amendment, apply_decision, list_seed_sets
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import Identity
from peermean.membership.policy import MembershipPolicy, Policy
from peermean.membership.proposals import (
    OWN_ROTATION_INTERVAL_SECONDS,
    Authority,
    apply_proposal,
    create_proposal,
    get_board_allowance,
)
from peermean.membership.roster import Roster
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.testing.amendments import approve_proposal, decide_amendment, sign_jointly
from tests.membership.test_amendments import (
    BOARD_POLICY,
    FIRST,
    IDENTITIES,
    NOW,
    REQUESTS,
    amend,
    amend_by_files,
    create_roster,
    decide,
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


@pytest.mark.parametrize(
    ("changes", "reversal"),
    [
        ({"added": [REQUESTS["m40"]]}, {"expelled": ["m40"]}),
        ({"suspended": ["m05"]}, {"reinstated": ["m05"]}),
        ({"policy": {"minimum_inputs": 3}}, {"policy": {"minimum_inputs": 9}}),
    ],
)
def test_a_proposal_that_a_file_has_overtaken_cannot_undo_a_later_file(changes, reversal):
    stalled, unrelated = propose(FIRST, **changes), propose(FIRST, expelled=["m06"])
    roster = amend_by_files(amend_by_files(FIRST, **changes), **reversal)
    for version in roster, decide(roster, unrelated):
        with pytest.raises(InvalidInputError, match="has changed the same"):
            apply_proposal(version, stalled)


@pytest.mark.parametrize("is_file", [False, True])
def test_an_overtaken_key_replacement_cannot_undo_a_later_rotation(is_file):
    second, third = (Identity.from_seed("m07", seed * 32) for seed in (b"2", b"3"))
    records = [identity.describe_member(REQUESTS["m07"].address) for identity in (second, third)]
    stalled = propose(FIRST, updated=records[:1])
    if is_file:
        roster = amend_by_files(FIRST, updated=records[:1])
    else:
        roster = amend(FIRST, proposer="m07", updated=records[:1])
    now = NOW + OWN_ROTATION_INTERVAL_SECONDS
    rotation = create_proposal(roster, second, RosterChanges(updated=records[1:]), now)
    with pytest.raises(InvalidInputError, match="has changed the same"):
        apply_proposal(decide(roster, rotation, IDENTITIES | {"m07": second}), stalled)
