"""The checks of a roster draft, and of the structure of a roster document."""

from collections import Counter
from collections.abc import Iterable
from operator import attrgetter

from msgspec import UNSET

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUPS_PER_SHARD
from peermean.errors import InvalidInputError
from peermean.membership.graph import FAULT_BOUND, get_max_independent_count, is_regular_graph
from peermean.membership.member import (
    MAX_LIGHT_MEMBER_COUNT,
    MAX_MEMBER_COUNT,
    Record,
    validate_name,
    validate_public_address,
    verify_member,
)
from peermean.membership.policy import (
    MIN_DEGREE,
    MembershipPolicy,
    Policy,
    validate_settings,
)
from peermean.membership.protocols import get_protocol
from peermean.membership.shard_selection import MIN_SHARD_COUNT
from peermean.membership.shards import ShardAssignment
from peermean.membership.versions import LIGHT_SEED_SIZE, Roster, RosterDocument, RosterDraft

MAX_DEGREE = 32
MIN_CONTRIBUTOR_THRESHOLD = 2


def validate_draft(draft: RosterDraft) -> None:
    """Check the structure and policy of `draft`, without signatures."""
    validate_name(draft.alliance)
    is_first = draft.version == 1
    if not 1 <= draft.version < 2**32 or is_first == bool(draft.previous_id):
        raise InvalidInputError(f"version {draft.version} is out of range or contradicts previous_id")
    _validate_policy(draft.policy, {member.name for member in draft.members}, len(draft.members))
    if draft.has_seed_committee and draft.seed_signers != draft.select_seed_committee():
        raise InvalidInputError("seed_signers is not the committee that the rest of the draft determines")
    if draft.extension is UNSET and draft.policy.membership is not UNSET:
        raise InvalidInputError("a roster of format 1 has no membership policy")
    records = draft.list_active_records() + draft.list_suspended_records()
    if len(records) - len(draft.members + draft.suspended) > MAX_LIGHT_MEMBER_COUNT:
        raise InvalidInputError(f"the roster has more than {MAX_LIGHT_MEMBER_COUNT} light members")
    # A record can copy another's exchange_key or vote_key. That gains its member nothing, and rejecting it
    # would let any member block a pending request (journal/bugs/copied-public-keys.md).
    for field in ("name", "signing_key"):
        _require_distinct(records, field)


def _require_distinct(records: tuple[Record, ...], field: str) -> None:
    if len(set(map(attrgetter(field), records))) < len(records):
        counts = Counter(map(attrgetter(field), records))
        duplicates = [member.name for member in records if counts[getattr(member, field)] > 1]
        raise InvalidInputError(f"members {', '.join(duplicates)} have the same {field}")


def _validate_policy(policy: Policy, names: set[str], member_count: int) -> None:
    protocol = get_protocol(policy.get_protocol_version())
    if policy.limits is not UNSET and not protocol.has_organizer_limits:
        raise InvalidInputError(
            f"min_open_hours and approve_changed_terms need a later protocol_version than {protocol.version}"
        )
    validate_settings(policy.organizer_limits)
    if not MIN_DEGREE <= policy.degree <= MAX_DEGREE:
        raise InvalidInputError(f"degree is {policy.degree}, expected {MIN_DEGREE} to {MAX_DEGREE}")
    if not policy.degree < member_count <= MAX_MEMBER_COUNT:
        raise InvalidInputError(
            f"the roster has {member_count} members; degree {policy.degree} "
            f"needs {policy.degree + 1} to {MAX_MEMBER_COUNT}"
        )
    if member_count * policy.degree % 2:
        raise InvalidInputError(
            f"the odd degree {policy.degree} needs an even member count, not {member_count}"
        )
    for field in ("contributor_threshold", "minimum_inputs"):
        if not MIN_CONTRIBUTOR_THRESHOLD <= (value := getattr(policy, field)) <= member_count:
            raise InvalidInputError(
                f"{field} is {value}, expected {MIN_CONTRIBUTOR_THRESHOLD} to {member_count}"
            )
    validate_settings(policy.session_policy)
    _validate_board(policy.membership_policy, names)
    if not policy.organizers:
        raise InvalidInputError("the policy needs at least one organizer")
    if unknown := sorted(set(policy.organizers) - names):
        raise InvalidInputError(f"organizers {', '.join(unknown)} are not active members")


def _validate_board(policy: MembershipPolicy, names: set[str]) -> None:
    validate_settings(policy)
    if len(names.intersection(policy.board)) != len(policy.board):
        raise InvalidInputError(f"the board {', '.join(policy.board)} must be distinct active members")
    if policy.board and policy.board_quorum > len(policy.board):
        raise InvalidInputError(
            f"board_threshold is {policy.board_threshold}, but the board has {len(policy.board)} members"
        )


def verify_draft(draft: RosterDraft, previous: Roster | None = None) -> None:
    """Check `draft` and its members' signatures, and that it can succeed `previous` if that is given."""
    if previous and draft.policy.get_protocol_version() < previous.policy.get_protocol_version():
        raise InvalidInputError(
            f"protocol_version cannot return from {previous.policy.get_protocol_version()} to a lower one"
        )
    validate_draft(draft)
    records, old_records = draft.map_records(), previous.draft.map_records() if previous else {}
    changed_records = [member for name, member in records.items() if member is not old_records.get(name)]
    for member in changed_records:
        verify_member(member)
    if previous is None:
        return
    verify_link(draft, previous)
    if draft.extension is UNSET and previous.draft.extension is not UNSET:
        raise InvalidInputError(f"a roster of format 1 cannot succeed version {previous.version} of format 2")
    if draft.extension and draft.extension.key_generations != compute_key_generations(
        previous.draft, old_records, records, changed_records
    ):
        raise InvalidInputError(f"key_generations does not follow from roster version {previous.version}")
    indexes = {previous.find_index(name) for name in draft.seed_signers}
    if len(indexes) <= FAULT_BOUND or not any(indexes.issubset(row) for row in previous.neighbors):
        raise InvalidInputError(
            f"seed_signers must be at least {FAULT_BOUND + 1} members with a common neighbor "
            f"in roster version {previous.version}"
        )


def verify_link(draft: RosterDraft, previous: Roster) -> None:
    expected = (previous.draft.alliance, previous.version + 1, previous.roster_id)
    if (draft.alliance, draft.version, draft.previous_id) != expected:
        raise InvalidInputError(
            f"version {draft.version} of {draft.alliance} does not succeed version {previous.version} "
            f"of {previous.draft.alliance} (roster {previous.roster_id.hex()[:16]})"
        )


def review_draft(draft: RosterDraft, previous: Roster | None) -> None:
    """Verify `draft`, and check what only a new version must satisfy: its members can reach each other."""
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
    if address_counts[None] > limit and not _keeps_outbound_only_count(draft, previous):
        raise InvalidInputError(
            f"{address_counts[None]} members are outbound-only; {len(draft.members)} members "
            f"with degree {draft.policy.degree} allow at most {limit}"
        )


def _keeps_outbound_only_count(draft: RosterDraft, previous: Roster | None) -> bool:
    """The limit on outbound-only members must never block the removal of another member."""
    if previous is None or draft.extension is UNSET or draft.policy.degree > previous.policy.degree:
        return False
    return len(draft.find_outbound_only_members()) <= len(previous.draft.find_outbound_only_members())


def compute_key_generations(
    previous: RosterDraft,
    old_records: dict[str, Record],
    records: dict[str, Record],
    changed_records: Iterable[Record],
) -> tuple[tuple[str, int], ...]:
    """Return the `key_generations` of the successor of `previous`, which has `old_records`.

    The successor has `records`, and `changed_records` includes each of those that differs.
    """
    generations = Counter(dict(previous.get_extension().key_generations))
    for new in changed_records:
        if new.signing_key != old_records.get(new.name, new).signing_key:
            generations[new.name] += 1
    return tuple(sorted(item for item in generations.items() if item[0] in records))


def validate_structure(document: RosterDocument) -> None:
    """Check the graph and the shards as far as that is possible without the previous version."""
    draft, neighbors = document.draft, document.neighbors
    if len(neighbors) != len(draft.members) or not is_regular_graph(neighbors, draft.policy.degree):
        raise InvalidInputError(f"neighbors is not a regular graph of degree {draft.policy.degree}")
    if draft.extension is UNSET:
        if (document.shards, document.light_seeds) != (UNSET, UNSET):
            raise InvalidInputError("a roster of format 1 has no shards or light_seeds")
    elif document.shards is UNSET or not _is_valid_assignment(document.shards, document):
        raise InvalidInputError("shards is missing or does not match neighbors")
    elif len(document.light_seeds or b"") != LIGHT_SEED_SIZE * len(draft.extension.light_members):
        raise InvalidInputError("light_seeds does not match light_members")


def _is_valid_assignment(assignment: ShardAssignment, document: RosterDocument) -> bool:
    neighbors, shard_indexes = document.neighbors, set(range(len(assignment.shards)))
    has_valid_groups = all(len(shard.groups) == GROUPS_PER_SHARD for shard in assignment.shards) and all(
        len(group) == len(set(group)) == GROUP_SIZE
        and group[0] in range(len(neighbors))
        and any(set(group).issubset(neighbors[center]) for center in neighbors[group[0]])
        for group in assignment.groups
    )
    has_valid_placements = len(assignment.placements) == len(neighbors) and all(
        len({item.home_shard_index, item.mask_shard_index} & shard_indexes) == 2
        and tuple(sorted(item.issuers)) == row
        for item, row in zip(assignment.placements, neighbors, strict=True)
    )
    return len(shard_indexes) >= MIN_SHARD_COUNT and has_valid_groups and has_valid_placements
