"""The rules by which voters and readers of roster files accept a new protocol version."""

import pytest
from msgspec.structs import replace

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import InvalidInputError, UnsupportedProtocolError
from peermean.membership.amendments import apply_amendment, apply_decision
from peermean.membership.derivation import derive_document
from peermean.membership.identity import Identity
from peermean.membership.policy import Policy
from peermean.membership.proposals import Authority, apply_proposal, create_proposal
from peermean.membership.roster import Roster, create_local_roster, verify_succession
from peermean.testing.amendments import approve_proposal, decide_amendment

IDENTITIES = {f"m{index:02}": Identity.from_seed(f"m{index:02}", bytes([index]) * 32) for index in range(20)}
ACTIVATION = RosterChanges(policy={"protocol_version": 7})


def create_roster(**settings):
    addresses = [f"{name}.example:1" for name in IDENTITIES]
    return create_local_roster(list(IDENTITIES.values()), addresses, Policy(**settings))


def propose_changes(roster, changes):
    return create_proposal(roster, IDENTITIES["m00"], changes, 1_800_000_000)


def sign_file(previous, draft, approver_count):
    """Return the roster without any check, as a cheating assembler would."""
    signatures = {
        name: identity.sign_vote(draft.compute_statement()) for name, identity in IDENTITIES.items()
    }
    names = tuple(signatures)[:approver_count]
    approval, seed = (aggregate_signatures(map(signatures.get, item)) for item in (names, draft.seed_signers))
    return Roster(derive_document(draft, names, approval, seed, previous))


def test_activation_by_90_percent_changes_only_the_protocol():
    previous = create_roster()
    amendment = approve_proposal(previous, IDENTITIES, propose_changes(previous, ACTIVATION), 0, range(18))
    roster = apply_decision(previous, decide_amendment(previous, IDENTITIES, amendment))
    assert roster.protocol.version == 7
    assert (roster.neighbors, roster.shard_assignment) == (previous.neighbors, previous.shard_assignment)


@pytest.mark.parametrize("approvers", [range(17), range(1, 20)], ids=["85%", "no organizer"])
@pytest.mark.parametrize("other_settings", [{}, {"minimum_inputs": 3}])
def test_voters_refuse_activation_with_insufficient_approvals(approvers, other_settings):
    previous = create_roster()
    proposal = propose_changes(previous, RosterChanges(policy=ACTIVATION.policy | other_settings))
    with pytest.raises(InvalidInputError, match="needs 18 of 20, including an organizer's"):
        apply_amendment(previous, approve_proposal(previous, IDENTITIES, proposal, 0, approvers))


def test_padding_of_the_bitmap_counts_as_no_approval():
    previous = create_roster()
    amendment = approve_proposal(previous, IDENTITIES, propose_changes(previous, ACTIVATION), 0, range(16))
    with pytest.raises(InvalidInputError, match="no quorum"):
        apply_amendment(previous, replace(amendment, approvers=amendment.approvers[:2] + b"\x0f"))


def test_roster_file_needs_90_percent():
    previous = create_roster()
    draft = create_next_draft(previous, ACTIVATION)
    verify_succession(previous, sign_file(previous, draft, 18))
    with pytest.raises(InvalidInputError, match="has 17 approvals, and needs 18 of 20"):
        verify_succession(previous, sign_file(previous, draft, 17))
    approvals = [approve_draft(identity, draft, previous) for identity in IDENTITIES.values()]
    with pytest.raises(InvalidInputError, match="needs 18; missing: m17, m18, m19"):
        assemble_roster(draft, approvals[:17], previous)


def test_roster_file_cannot_lower_the_protocol_version():
    previous = create_roster(protocol_version=7)
    draft = create_next_draft(previous, RosterChanges(policy={"minimum_inputs": 3}))
    assert draft.policy.protocol_version == 7
    lowered = replace(draft, policy=replace(draft.policy, protocol_version=6))
    with pytest.raises(InvalidInputError, match="cannot return from 7"):
        verify_succession(previous, sign_file(previous, lowered, 20))


@pytest.mark.parametrize(("active", "proposed"), [(7, 6), (7, 7), (6, 6), (6, 7.0), (6, True)])
def test_proposal_can_name_only_a_higher_protocol_version(active, proposed):
    """Release 0.6.0 could not apply a version that a mere quorum has decided with `protocol_version=6`."""
    previous = create_roster(protocol_version=active)
    proposal = propose_changes(previous, RosterChanges(policy={"minimum_inputs": 3}))
    proposal = replace(proposal, settings=(*proposal.settings, ("protocol_version", proposed)))
    with pytest.raises(InvalidInputError, match=f"protocol version {active} is active"):
        apply_proposal(previous, proposal)


def test_unknown_protocol_version_is_reported_before_its_unknown_settings():
    previous = create_roster()
    proposal = replace(propose_changes(previous, ACTIVATION), settings=(("new", 1), ("protocol_version", 99)))
    with pytest.raises(UnsupportedProtocolError):
        apply_proposal(previous, proposal)


@pytest.mark.parametrize(
    "fields",
    [
        {"suspended": ("m05",)},
        {"expelled": ("m05",)},
        {"renews_board": True},
        {"authority": Authority.BOARD},
        {"settings": (("minimum_inputs", 3), ("protocol_version", 7))},
        {"settings": ()},
    ],
)
def test_proposal_with_another_change_is_no_pure_activation(fields):
    proposal = propose_changes(create_roster(), ACTIVATION)
    assert proposal.is_pure_activation
    assert not replace(proposal, **fields).is_pure_activation
