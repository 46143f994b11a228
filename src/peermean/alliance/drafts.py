"""Builds roster drafts from join requests and changes, and describes them for those who approve."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec

from peermean.addresses import parse_address
from peermean.errors import InvalidInputError
from peermean.membership.graph import get_max_independent_count
from peermean.membership.member import Member
from peermean.membership.policy import SessionPolicy
from peermean.membership.roster import FAULT_BOUND, Policy, Roster, RosterDraft, verify_draft

_WILDCARD_HOSTS = ("0.0.0.0", "::")


@dataclass(frozen=True)
class RosterChanges:
    added: Sequence[Member] = ()
    updated: Sequence[Member] = ()
    """New records of existing members: a rotated key or a changed address."""
    suspended: Sequence[str] = ()
    reinstated: Sequence[str] = ()
    expelled: Sequence[str] = ()
    policy: Mapping[str, Any] = field(default_factory=dict)
    """New values of `Policy` fields."""


def create_first_draft(
    alliance: str, requests: Iterable[Member], policy: Policy, allows_absent: bool = False
) -> RosterDraft:
    if policy.sessions is msgspec.UNSET:
        policy = msgspec.structs.replace(policy, sessions=SessionPolicy())
    draft = _separate_outbound_only(RosterDraft(alliance, 1, b"", policy, _sort_members(requests)))
    if allows_absent:
        draft = msgspec.structs.replace(draft, seed_signers=draft.select_seed_committee())
    review_draft(draft, None)
    return draft


def create_next_draft(
    previous: Roster, changes: RosterChanges, seed_signers: Sequence[str] = ()
) -> RosterDraft:
    """Apply `changes` to `previous`. A removed organizer loses that role unless `changes` names it again."""
    records, active_names = _apply_membership_changes(previous, changes)
    organizers = tuple(name for name in previous.policy.organizers if name in active_names)
    policy = msgspec.structs.replace(previous.policy, **{"organizers": organizers, **changes.policy})
    members = _sort_members(records[name] for name in active_names)
    draft = RosterDraft(
        alliance=previous.draft.alliance,
        version=previous.version + 1,
        previous_id=previous.roster_id,
        policy=policy,
        members=members,
        suspended=_sort_members(records[name] for name in records.keys() - active_names),
        seed_signers=tuple(seed_signers) or _choose_seed_signers(previous, members),
    )
    draft = _separate_outbound_only(draft)
    if not describe_changes(previous, draft):
        raise InvalidInputError(f"the draft does not differ from roster version {previous.version}")
    review_draft(draft, previous)
    return draft


def _separate_outbound_only(draft: RosterDraft) -> RosterDraft:
    outbound_only_count = sum(member.address is None for member in draft.members)
    return msgspec.structs.replace(draft, separates_outbound_only=True) if outbound_only_count > 1 else draft


def review_draft(draft: RosterDraft, previous: Roster | None) -> None:
    """Verify `draft`, and check that its members can reach each other."""
    if previous is None and draft.version != 1:
        raise InvalidInputError(
            f"the draft of version {draft.version} needs roster version {draft.version - 1}"
        )
    verify_draft(draft, previous)
    noise = previous.policy.session_policy.persistent_noise if previous else 0
    if noise and draft.policy.session_policy.persistent_noise != noise:
        raise InvalidInputError(
            f"persistent_noise must stay {noise}: sessions with two values would reveal each member's factor"
        )
    address_counts = Counter(member.address for member in draft.members)
    for member in draft.members:
        if member.address is not None:
            validate_public_address(member.address)
            if address_counts[member.address] > 1:
                raise InvalidInputError(f"{member.name} and another member have the address {member.address}")
    limit = get_max_independent_count(len(draft.members), draft.policy.degree)
    if address_counts[None] > limit:
        raise InvalidInputError(
            f"{address_counts[None]} members are outbound-only; {len(draft.members)} members "
            f"with degree {draft.policy.degree} allow at most {limit}"
        )


def validate_public_address(address: str) -> None:
    host, port = parse_address(address)
    if host in _WILDCARD_HOSTS or port == 0:
        raise InvalidInputError(
            f"other members cannot dial the address {address}; give the public host and port"
        )


def describe_changes(previous: Roster | None, draft: RosterDraft) -> list[str]:
    """Return one line for each difference in members and policy between `previous` and `draft`."""
    old_records = _get_records(previous.draft) if previous else {}
    new_records = _get_records(draft)
    old_suspended = {member.name for member in previous.draft.suspended} if previous else set()
    new_suspended = {member.name for member in draft.suspended}
    lines = [f"expel {name}" for name in old_records if name not in new_records]
    for name, member in new_records.items():
        lines += _describe_record_change(old_records.get(name), member)
        if (name in old_suspended) != (name in new_suspended):
            lines.append(f"{'suspend' if name in new_suspended else 'reinstate'} {name}")
    old_settings = previous.policy.list_settings() if previous else {}
    for name, value in draft.policy.list_settings().items():
        if value != old_settings.get(name):
            lines.append(f"set {name} to {', '.join(value) if isinstance(value, tuple) else value}")
    return lines


def _describe_record_change(old: Member | None, new: Member) -> list[str]:
    address, fingerprint = new.address or "outbound-only", new.compute_fingerprint()
    if old is None:
        return [f"add {new.name} ({address}) with key {fingerprint}"]
    lines = []
    if old.compute_fingerprint() != fingerprint:
        lines.append(f"rotate the key of {new.name} to {fingerprint}")
    if old.address != new.address:
        lines.append(f"change the address of {new.name} to {address}")
    return lines


def _apply_membership_changes(previous: Roster, changes: RosterChanges) -> tuple[dict[str, Member], set[str]]:
    """Return the records of all members and the names of the active ones."""
    records = _get_records(previous.draft)
    active_names = {member.name for member in previous.members}
    added_names = [member.name for member in changes.added]
    updated_names = [member.name for member in changes.updated]
    _require_names(added_names, set(added_names) - records.keys(), "add", "it is a member already")
    _require_names(updated_names, records.keys(), "update", "it is not a member")
    _require_names(changes.expelled, records.keys(), "expel", "it is not a member")
    _require_names(changes.suspended, active_names, "suspend", "it is not an active member")
    _require_names(changes.reinstated, records.keys() - active_names, "reinstate", "it is not suspended")
    records.update((member.name, member) for member in (*changes.added, *changes.updated))
    for name in changes.expelled:
        del records[name]
    active_names.update(added_names, changes.reinstated)
    active_names.difference_update(changes.suspended, changes.expelled)
    return records, active_names


def _require_names(names: Sequence[str], allowed_names: Iterable[str], action: str, reason: str) -> None:
    if invalid_names := sorted(set(names).difference(allowed_names)):
        raise InvalidInputError(f"cannot {action} {invalid_names[0]}: {reason}")
    if repeated_names := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidInputError(f"cannot {action} {repeated_names[0]} twice")


def _choose_seed_signers(previous: Roster, members: Sequence[Member]) -> tuple[str, ...]:
    """Choose F + 1 members with a common neighbor, among those that keep their keys and stay active."""
    remaining_keys = {member.vote_key for member in members}
    start = int.from_bytes(previous.roster_id) % previous.member_count
    for row in previous.neighbors[start:] + previous.neighbors[:start]:
        candidates = [previous.members[index] for index in row]
        names = [member.name for member in candidates if member.vote_key in remaining_keys]
        if len(names) > FAULT_BOUND:
            return tuple(names[: FAULT_BOUND + 1])
    raise InvalidInputError(
        "too few members remain unchanged to choose the seed signers; name them explicitly"
    )


def _get_records(draft: RosterDraft) -> dict[str, Member]:
    return {member.name: member for member in draft.members + draft.suspended}


def _sort_members(members: Iterable[Member]) -> tuple[Member, ...]:
    return tuple(sorted(members, key=lambda member: member.name))
