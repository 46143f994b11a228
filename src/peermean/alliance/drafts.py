"""Builds the roster drafts that members approve as files, from join requests and changes."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.changes import RosterChanges as RosterChanges
from peermean.membership.changes import apply_changes, separate_outbound_only, sort_members
from peermean.membership.descriptions import describe_changes as describe_changes
from peermean.membership.member import LightMember, Member, Record
from peermean.membership.policy import SessionPolicy
from peermean.membership.roster import FAULT_BOUND, Policy, Roster, RosterDraft
from peermean.membership.subjects import record_file
from peermean.membership.validation import review_draft as review_draft
from peermean.membership.versions import DraftExtension


def create_first_draft(
    alliance: str, requests: Iterable[Record], policy: Policy, allows_absent: bool = False
) -> RosterDraft:
    if policy.sessions is msgspec.UNSET:
        policy = replace(policy, sessions=SessionPolicy())
    requests = list(requests)
    members = sort_members(item for item in requests if isinstance(item, Member))
    extension = DraftExtension(tuple(item for item in requests if isinstance(item, LightMember)))
    draft = separate_outbound_only(RosterDraft(alliance, 1, b"", policy, members, extension=extension))
    if allows_absent:
        draft = replace(draft, seed_signers=draft.select_seed_committee())
    review_draft(draft, None)
    return draft


def create_next_draft(
    previous: Roster, changes: RosterChanges, seed_signers: Sequence[str] = ()
) -> RosterDraft:
    draft = apply_changes(previous, changes)
    draft = replace(
        draft,
        seed_signers=tuple(seed_signers) or _choose_seed_signers(previous, draft.members),
        extension=replace(draft.get_extension(), applied_proposals=record_file(previous.draft, draft)),
    )
    if not describe_changes(previous, draft):
        raise InvalidInputError(f"the draft does not differ from roster version {previous.version}")
    review_draft(draft, previous)
    return draft


def _choose_seed_signers(previous: Roster, members: Sequence[Member]) -> tuple[str, ...]:
    """Choose F + 1 members with a common neighbor, among those that keep their keys and stay active."""
    remaining_keys = {(member.name, member.vote_key) for member in members}
    start = int.from_bytes(previous.roster_id) % previous.member_count
    for row in previous.neighbors[start:] + previous.neighbors[:start]:
        candidates = [previous.members[index] for index in row]
        names = [member.name for member in candidates if (member.name, member.vote_key) in remaining_keys]
        if len(names) > FAULT_BOUND:
            return tuple(names[: FAULT_BOUND + 1])
    raise InvalidInputError(
        "too few members remain unchanged to choose the seed signers; name them explicitly"
    )
