"""Applies changes of members and policy to a roster version, which gives the draft of the next one."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Any

from msgspec import UNSET, Struct
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.member import LightMember, Member, Record
from peermean.membership.policy import Policy, update_policy
from peermean.membership.validation import compute_key_generations
from peermean.membership.versions import Roster, RosterDraft


@dataclass(frozen=True)
class RosterChanges:
    added: Sequence[Record] = ()
    updated: Sequence[Record] = ()
    """New records of existing members: a rotated key or a changed address."""
    suspended: Sequence[str] = ()
    reinstated: Sequence[str] = ()
    expelled: Sequence[str] = ()
    policy: Mapping[str, Any] = field(default_factory=dict)
    """New values of `Policy` fields, or of the settings in `Policy.list_settings`."""
    renews_board: bool = False
    """Whether the board's allowance of changes starts again."""


def apply_changes(previous: Roster, changes: RosterChanges) -> RosterDraft:
    """Return the unchecked next draft, without seed signers."""
    old_records = previous.draft.map_records()
    records, suspended_names = _apply_membership_changes(previous.draft, old_records, changes)
    key_generations = compute_key_generations(previous.draft, old_records, records, changes.updated)
    suspended, suspended_light_members = _split_records(
        [records.pop(name) for name in list(filter(suspended_names.__contains__, records))]
    )
    members, light_members = _split_records(records.values())
    extension = previous.draft.get_extension()
    if changes.renews_board:
        extension = replace(extension, board_change_counts=(0, 0), board_base_counts=None)
    draft = RosterDraft(
        alliance=previous.draft.alliance,
        version=previous.version + 1,
        previous_id=previous.roster_id,
        policy=_apply_policy_changes(previous.policy, changes.policy, {item.name for item in members}),
        members=members,
        suspended=suspended,
        extension=replace(
            extension,
            light_members=light_members,
            suspended_light_members=suspended_light_members,
            key_generations=key_generations,
        ),
    )
    return separate_outbound_only(draft)


def separate_outbound_only(draft: RosterDraft) -> RosterDraft:
    return replace(draft, separates_outbound_only=len(draft.find_outbound_only_members()) > 1 or UNSET)


def sort_members(members: Iterable[Member]) -> tuple[Member, ...]:
    return tuple(sorted(members, key=lambda member: member.name))


def _split_records(records: Collection[Record]) -> tuple[tuple[Member, ...], tuple[LightMember, ...]]:
    """Return the full members by name, and the light members in the order of `records`."""
    light_members = [item for item in records if type(item) is LightMember]
    return sort_members([item for item in records if type(item) is Member]), tuple(light_members)


def _apply_policy_changes(policy: Policy, values: Mapping[str, Any], names: Set[str]) -> Policy:
    """A removed member stops being an organizer and leaves the board, unless `values` names it again."""
    fields = {
        name: values[name] for name in ("sessions", "membership") if isinstance(values.get(name), Struct)
    }
    policy = replace(policy, **fields)
    settings: dict[str, Any] = {"organizers": [name for name in policy.organizers if name in names]}
    if not names >= set((membership := policy.membership_policy).board):
        # The threshold stays, so a board that has become too small ends instead of blocking the removal.
        board = [name for name in membership.board if name in names]
        settings["board"] = board if len(board) >= membership.board_threshold else []
    return update_policy(policy, settings | {name: values[name] for name in values.keys() - fields.keys()})


def _apply_membership_changes(
    previous: RosterDraft, old_records: dict[str, Record], changes: RosterChanges
) -> tuple[dict[str, Record], set[str]]:
    """Return the records of all members and the names of the suspended ones."""
    records = old_records.copy()
    suspended_names = {member.name for member in previous.list_suspended_records()}
    active_names = {name for name in changes.suspended if name in records} - suspended_names
    added_names = [member.name for member in changes.added]
    updated_names = [member.name for member in changes.updated]
    _require_names(
        added_names, {name for name in added_names if name not in records}, "add", "it is a member already"
    )
    _require_names(updated_names, records.keys(), "update", "it is not a member")
    _require_names(changes.expelled, records.keys(), "expel", "it is not a member")
    _require_names(changes.suspended, active_names, "suspend", "it is not an active member")
    _require_names(changes.reinstated, suspended_names, "reinstate", "it is not suspended")
    records.update((member.name, member) for member in (*changes.added, *changes.updated))
    for name in changes.expelled:
        del records[name]
    return records, suspended_names.difference(changes.reinstated).union(changes.suspended)


def _require_names(names: Sequence[str], allowed_names: Set[str], action: str, reason: str) -> None:
    if invalid_names := sorted(name for name in names if name not in allowed_names):
        raise InvalidInputError(f"cannot {action} {invalid_names[0]}: {reason}")
    if repeated_names := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidInputError(f"cannot {action} {repeated_names[0]} twice")
