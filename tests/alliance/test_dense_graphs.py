"""Outbound-only members cannot connect to each other, so no roster makes them neighbors."""

import msgspec

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_first_draft, create_next_draft
from peermean.membership.identity import Identity
from peermean.membership.roster import Policy

IDENTITIES = [Identity.from_seed(f"member-{index:02}", bytes([index]) * 32) for index in range(16)]
OUTBOUND_ONLY = {1, 5, 9, 13}
MEMBERS = [
    identity.describe_member(None if index in OUTBOUND_ONLY else f"127.0.0.1:{7000 + index}")
    for index, identity in enumerate(IDENTITIES)
]


def create_draft(seed, degree):
    return create_first_draft(f"alliance-{seed}", MEMBERS, Policy(degree=degree, organizers=("member-00",)))


def create_roster(draft, previous=None):
    approvals = [approve_draft(identity, draft, previous) for identity in IDENTITIES]
    return assemble_roster(draft, approvals, previous)[0]


def is_separated(roster):
    return all(OUTBOUND_ONLY.isdisjoint(roster.neighbors[index]) for index in OUTBOUND_ONLY)


def test_first_version_separates_outbound_only_members():
    assert all(is_separated(create_roster(create_draft(seed, 12))) for seed in range(50))


def test_amendment_separates_outbound_only_members():
    for seed in range(15):
        first = create_roster(create_draft(seed, 8))
        assert is_separated(
            create_roster(create_next_draft(first, RosterChanges(policy={"degree": 12})), first)
        )


def test_draft_of_an_earlier_release_keeps_its_graph():
    drafts = (
        msgspec.structs.replace(create_draft(seed, 12), separates_outbound_only=msgspec.UNSET)
        for seed in range(15)
    )
    assert not all(is_separated(create_roster(draft)) for draft in drafts)
