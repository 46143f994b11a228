"""A signed set of changes. Its approvals stay valid when other versions overtake it.

It becomes void only if a version after its base version changes one of the same subjects.

Every proposal needs the vote signatures of a quorum. `authority` only says when a node signs without its
operator: after the board's approvals and the veto period, or at once for a member's own new key. What such a
proposal may contain is checked here, without a clock, when it is applied.
"""

import math
from collections.abc import Iterable, Sequence
from enum import StrEnum
from fractions import Fraction
from functools import cached_property, lru_cache

import msgspec
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.errors import InvalidInputError
from peermean.membership.changes import RosterChanges, apply_changes, sort_members
from peermean.membership.identity import Identity
from peermean.membership.member import LightMember, Member, Record
from peermean.membership.protocols import get_protocol
from peermean.membership.subjects import ALLOWANCE_SETTING, compute_subjects
from peermean.membership.validation import review_draft, validate_draft
from peermean.membership.versions import AppliedProposal, Roster, RosterDraft

MAX_PROPOSAL_BYTES = 2**18
PROPOSAL_LIFETIME_SECONDS = 30 * 86_400
OWN_ROTATION_INTERVAL_SECONDS = 7 * 86_400
"""Each rotation is a roster version, so this bounds the work that a member can cause without approvals."""
LIGHT_ROTATION_INTERVAL_SECONDS = 56 * 86_400
MAX_LIGHT_ROTATIONS_PER_DAY = 64
LIGHT_ROTATION_LIFETIME_SECONDS = 2 * 86_400
"""Light members can be ten times as many as full ones, so their rotations have these stricter limits."""


class Authority(StrEnum):
    MEMBERS = "members"
    BOARD = "board"
    OWN_KEY = "own-key"


class RecordList(msgspec.Struct, frozen=True, array_like=True):
    full: tuple[Member, ...] = ()
    light: tuple[LightMember, ...] = ()

    @classmethod
    def from_records(cls, records: Iterable[Record]) -> "RecordList":
        records = list(records)
        full = tuple(item for item in records if isinstance(item, Member))
        return cls(full, tuple(item for item in records if isinstance(item, LightMember)))

    def list_records(self) -> tuple[Record, ...]:
        return self.full + self.light


class Proposal(msgspec.Struct, frozen=True, array_like=True, dict=True, eq=False):
    alliance: str
    base_version: int
    proposer: str
    created_at: int
    """In Unix seconds."""
    authority: Authority
    added: RecordList = RecordList()
    rotated: RecordList = RecordList()
    readdressed: tuple[Member, ...] = ()
    """Records with a new address and the current keys. They cannot undo a rotation that overtakes them."""
    suspended: tuple[str, ...] = ()
    reinstated: tuple[str, ...] = ()
    expelled: tuple[str, ...] = ()
    settings: tuple[tuple[str, bool | int | float | tuple[str, ...]], ...] = ()
    renews_board: bool = False
    signature: bytes = b""

    def __eq__(self, other: object) -> bool:
        """Proposals are cache keys. Settings of 1, 1.0 and True are equal, but give different IDs."""
        if not isinstance(other, Proposal):
            return NotImplemented
        return (self.proposal_id, self.signature) == (other.proposal_id, other.signature)

    def __hash__(self) -> int:
        return hash(self.proposal_id)

    @cached_property
    def proposal_id(self) -> bytes:
        """The digest of all fields but `signature`. The proposer and the approvers sign it."""
        return compute_digest("roster proposal", msgspec.structs.astuple(self)[:-1])

    @cached_property
    def size(self) -> int:
        return len(msgspec.msgpack.encode(self))

    @cached_property
    def subjects(self) -> frozenset[bytes]:
        """The digests of what the proposal changes.

        A rotation without approvals has only its new keys as a subject. So the thief of a key cannot void
        its replacement, and a replacement with the same keys cannot undo a later rotation.
        """
        changes, rotated = self.changes, self.rotated.list_records()
        return compute_subjects(
            {
                "membership": [*(item.name for item in changes.added), *self.expelled],
                "suspension": [*self.suspended, *self.reinstated],
                "key": [item.name for item in rotated if self.authority != Authority.OWN_KEY],
                "new keys": [item.compute_fingerprint() for item in rotated],
                "address": [item.name for item in self.readdressed],
                "setting": [*changes.policy, *[ALLOWANCE_SETTING] * self.renews_board],
            }
        )

    @property
    def expires_at(self) -> int:
        return self.created_at + (
            LIGHT_ROTATION_LIFETIME_SECONDS if self.is_light_rotation else PROPOSAL_LIFETIME_SECONDS
        )

    @property
    def is_light_rotation(self) -> bool:
        """Whether it has the only form that a light member may propose."""
        return self.authority is Authority.OWN_KEY and bool(self.rotated.light)

    @property
    def protocol_version(self) -> int | None:
        """The version that it activates, if any."""
        value = dict(self.settings).get("protocol_version")
        return value if type(value) is int else None

    @property
    def is_pure_activation(self) -> bool:
        """Whether it changes `protocol_version` and nothing else."""
        changes = RosterChanges(policy={"protocol_version": self.protocol_version})
        return self.authority is Authority.MEMBERS and self.changes == changes

    @property
    def changes(self) -> RosterChanges:
        return RosterChanges(
            added=self.added.list_records(),
            updated=self.rotated.list_records() + self.readdressed,
            suspended=self.suspended,
            reinstated=self.reinstated,
            expelled=self.expelled,
            policy=dict(self.settings),
            renews_board=self.renews_board,
        )

    def is_signed(self, roster: Roster) -> bool:
        """Return whether `roster` lets the proposer propose this, and it has signed with its key there."""
        records: Sequence[Record] = roster.members
        index = roster.find_index(self.proposer)
        if self.is_light_rotation:
            records, index = roster.light_members, roster.find_light_index(self.proposer)
        return index is not None and verify_signature(
            records[index].signing_key, self.proposal_id, self.signature
        )


def create_proposal(roster: Roster, identity: Identity, changes: RosterChanges, created_at: int) -> Proposal:
    """Return the signed proposal of `changes`, with the authority that needs the fewest operators."""
    draft = apply_changes(roster, changes)
    if "protocol_version" in changes.policy:
        _check_protocol_version(roster, draft.policy.get_protocol_version())
    validate_draft(draft)  # A setting that is out of range may have no encoding.
    records, policy = roster.draft.map_records(), draft.policy.list_settings()
    readdressed = [item for item in changes.updated if _is_address_change(records[item.name], item)]
    proposal = Proposal(
        alliance=roster.draft.alliance,
        base_version=roster.version,
        proposer=identity.name,
        created_at=created_at,
        authority=Authority.MEMBERS,
        added=RecordList.from_records(changes.added),
        rotated=RecordList.from_records(item for item in changes.updated if item not in readdressed),
        readdressed=RecordList.from_records(readdressed).full,
        suspended=tuple(changes.suspended),
        reinstated=tuple(changes.reinstated),
        expelled=tuple(changes.expelled),
        settings=tuple((name, policy[name]) for name in sorted(changes.policy)),
        renews_board=changes.renews_board,
    )
    for authority in (Authority.OWN_KEY, Authority.BOARD):
        try:
            apply_proposal(
                roster, candidate := sign_proposal(replace(proposal, authority=authority), identity)
            )
        except InvalidInputError:
            continue
        return candidate
    apply_proposal(roster, proposal)
    return sign_proposal(proposal, identity)


def sign_proposal(proposal: Proposal, identity: Identity) -> Proposal:
    return replace(proposal, signature=identity.sign(proposal.proposal_id))


@lru_cache(maxsize=4)
def apply_proposal(previous: Roster, proposal: Proposal) -> RosterDraft:
    """Return the checked next draft. Raise InvalidInputError if `proposal` does not apply to `previous`.

    Cached, because a node reviews a proposal for its operator, and again before it votes.
    """
    seed_signers = tuple(previous.members[index].name for index in previous.neighbors[0])
    review_draft(draft := replace(derive_draft(previous, proposal), seed_signers=seed_signers), previous)
    return draft


@lru_cache(maxsize=4)
def derive_draft(previous: Roster, proposal: Proposal) -> RosterDraft:
    """Like `apply_proposal`, but without seed signers and `review_draft`, which checks every record."""
    if proposal.size > MAX_PROPOSAL_BYTES:
        raise InvalidInputError(
            f"the proposal has {proposal.size} bytes, at most {MAX_PROPOSAL_BYTES}; split it"
        )
    if proposal.alliance != previous.draft.alliance or proposal.base_version > previous.version:
        raise InvalidInputError("the proposal is for another alliance or a later roster version")
    if reason := find_void_reason(previous, proposal):
        raise InvalidInputError(reason)
    if "protocol_version" in dict(proposal.settings):
        _check_protocol_version(previous, proposal.protocol_version)
    applied_proposals = _record_proposal(previous, proposal)
    draft = apply_changes(previous, proposal.changes)
    records = previous.draft.map_records() if proposal.readdressed else {}
    for member in proposal.readdressed:
        if not _is_address_change(records[member.name], member):
            raise InvalidInputError(f"cannot change the address of {member.name}: it has another key")
    if not has_changes(previous.draft, draft):
        raise InvalidInputError(f"the proposal does not differ from roster version {previous.version}")
    extension = replace(draft.get_extension(), applied_proposals=applied_proposals)
    if proposal.authority is Authority.BOARD:
        extension = replace(
            extension,
            board_change_counts=_count_board_changes(previous, proposal),
            board_base_counts=extension.board_base_counts or _count_members(previous),
        )
    elif proposal.is_light_rotation:
        _check_light_rotation(previous, proposal)
    elif proposal.authority is Authority.OWN_KEY:
        _check_own_rotation(previous, proposal)
    return replace(draft, extension=extension)


def find_void_reason(roster: Roster, proposal: Proposal) -> str | None:
    """Return why `proposal` applies neither to `roster` nor to any later version, or None.

    The newest applied proposal serves as the clock by which older ones expire.
    """
    for item in roster.draft.get_extension().applied_proposals:
        if item.proposal_id == proposal.proposal_id:
            return f"roster version {item.version} has applied the proposal"
        if item.created_at >= proposal.expires_at:
            return "the proposal has expired"
        if item.version > proposal.base_version and not proposal.subjects.isdisjoint(item.subjects):
            return f"roster version {item.version} has changed the same member or setting"
    return None


def has_changes(previous: RosterDraft, draft: RosterDraft) -> bool:
    """Return whether the drafts differ in a member, in an effective setting or in the board's allowance."""
    return (
        (sort_members(previous.members), previous.suspended) != (draft.members, draft.suspended)
        or previous.get_extension() != draft.get_extension()
        or previous.policy.list_settings() != draft.policy.list_settings()
    )


def get_board_allowance(roster: Roster) -> tuple[int, int]:
    """Return how many full and light members the board may change between two renewals.

    It falls with the number of members, and does not rise with the board's own admissions.
    """
    share = Fraction(str(roster.policy.membership_policy.board_change_share))
    counts = _count_members(roster)
    full_count, total_count = map(min, counts, roster.draft.get_extension().board_base_counts or counts)
    return math.ceil(share * full_count), math.ceil(share * total_count)


def _count_members(roster: Roster) -> tuple[int, int]:
    return roster.member_count, roster.member_count + len(roster.light_members)


def _check_protocol_version(previous: Roster, version: int | None) -> None:
    """Release 0.6.0 cannot apply the setting even with its current value, so only an activation names it."""
    active_version = previous.policy.get_protocol_version()
    if version is None or version <= active_version:
        raise InvalidInputError(
            f"protocol version {active_version} is active, and only a higher one can replace it"
        )
    get_protocol(version)


def _is_address_change(old: Record, new: Record) -> bool:
    return isinstance(new, Member) and old.compute_fingerprint() == new.compute_fingerprint()


def _record_proposal(previous: Roster, proposal: Proposal) -> tuple[AppliedProposal, ...]:
    """An entry is needed until every proposal that could be pending when it applied has expired."""
    rotated_name = proposal.proposer if proposal.authority is Authority.OWN_KEY else ""
    subjects = tuple(sorted(proposal.subjects))
    entry = AppliedProposal(
        proposal.proposal_id, proposal.created_at, previous.version + 1, rotated_name, subjects
    )
    min_created_at = proposal.created_at - 2 * PROPOSAL_LIFETIME_SECONDS
    applied = (
        item if item.created_at else replace(item, created_at=proposal.created_at)
        for item in previous.draft.get_extension().applied_proposals
    )
    return (*(item for item in applied if item.created_at > min_created_at), entry)


def _count_board_changes(previous: Roster, proposal: Proposal) -> tuple[int, int]:
    """Return the new `board_change_counts`, or raise InvalidInputError if the board exceeds its powers."""
    board, changes = previous.policy.membership_policy.board, proposal.changes
    if not board:
        raise InvalidInputError("the policy names no board")
    if changes != RosterChanges(changes.added, proposal.readdressed, changes.suspended):
        raise InvalidInputError("the board may only add members, suspend them and change their addresses")
    if not set(proposal.suspended).isdisjoint(board + previous.policy.organizers):
        raise InvalidInputError("the board may suspend no organizer and none of its own members")
    suspended_count = sum(previous.find_index(name) is not None for name in proposal.suspended)
    full_count, light_count = previous.draft.get_extension().board_change_counts
    full_count += len(proposal.added.full) + len(proposal.readdressed) + suspended_count
    light_count += len(proposal.added.light) + len(proposal.suspended) - suspended_count
    full_limit, light_limit = get_board_allowance(previous)
    if full_count > full_limit or light_count > light_limit:
        raise InvalidInputError(
            f"the board may change {full_limit} full and {light_limit} light members "
            "until the members renew its allowance"
        )
    return full_count, light_count


def _check_own_rotation(previous: Roster, proposal: Proposal) -> None:
    records, index = proposal.rotated.full, previous.find_index(proposal.proposer)
    if (
        index is None
        or proposal.changes != RosterChanges(updated=records)
        or [(item.name, item.address) for item in records]
        != [(proposal.proposer, previous.members[index].address)]
        or not proposal.is_signed(previous)
    ):
        raise InvalidInputError(
            "without approvals, a member may only replace its key, signed with the current one"
        )
    for item in previous.draft.get_extension().applied_proposals:
        is_recent = proposal.created_at < item.created_at + OWN_ROTATION_INTERVAL_SECONDS
        if item.rotated_name == proposal.proposer and is_recent:
            raise InvalidInputError("without approvals, a member may replace its key once a week")


def _check_light_rotation(previous: Roster, proposal: Proposal) -> None:
    records = proposal.rotated.light
    if (
        proposal.changes != RosterChanges(updated=records)
        or [item.name for item in records] != [proposal.proposer]
        or not proposal.is_signed(previous)
    ):
        raise InvalidInputError("a light member may only replace its key, signed with the current one")
    daily_count = 0
    for item in previous.draft.get_extension().applied_proposals:
        age_seconds = proposal.created_at - item.created_at
        if item.rotated_name == proposal.proposer and age_seconds < LIGHT_ROTATION_INTERVAL_SECONDS:
            raise InvalidInputError("without approvals, a light member may replace its key once in 8 weeks")
        is_light = bool(item.rotated_name) and previous.find_index(item.rotated_name) is None
        daily_count += is_light and age_seconds < 86_400
    if daily_count >= MAX_LIGHT_ROTATIONS_PER_DAY:
        raise InvalidInputError(
            f"{daily_count} light members have replaced their keys within a day; retry tomorrow"
        )
