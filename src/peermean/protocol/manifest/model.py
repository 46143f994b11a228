"""The manifest: the agreed dealings V and entries S of an instance, or a retry.

The encoding is columnar, so that a member checks the structure of 1,000 entries in a few array operations.
`encoding` has the rules.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from enum import IntEnum
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.batch_layout import MAX_SESSION_COUNT, decode_sessions
from peermean.protocol.core.certificates import Entry, Receipt
from peermean.protocol.core.dealers import (
    get_holders,
    get_mask_issuers,
    get_member,
    get_spare_user,
    get_vertex,
    is_guest,
)
from peermean.protocol.core.quorum import MemberMask, decode_bitmap, encode_bitmap, get_leader

LANE_MASK_ISSUER_COUNT = FAULT_BOUND + 1
LANE_MASK_NEIGHBORHOOD_COUNT = 3


class Retry(msgspec.Struct, array_like=True, frozen=True):
    """The slot opens nothing, so its sessions return to a later one. A coordinator can add no text."""

    entry_count: int | None
    """None if the composition was disputed or not allowed."""


class Accusation(msgspec.Struct, array_like=True, frozen=True):
    """Signed complaints of F + 1 neighbors, so at least one honest member saw `accused` cheat."""

    accused: int
    complaints: tuple[Receipt, ...]


class AbsenceCause(IntEnum):
    UNRESPONSIVE = 0
    UNCERTIFIED = 1
    TIMED_OUT = 2


_ABSENCE_DESCRIPTIONS = {
    AbsenceCause.UNRESPONSIVE: "its neighbors reported it as unreachable or late",
    AbsenceCause.UNCERTIFIED: "it was online, but had no certified contribution",
    AbsenceCause.TIMED_OUT: "it did not report in time",
}


class GuestEntry(msgspec.Struct, array_like=True, frozen=True):
    guest_id: int
    dealing_digest: bytes
    empty_sessions: bytes
    used_masks: bytes
    """Per holder of the guest, as in `ManifestColumns.used_masks`."""
    spare_indexes: bytes


class ManifestColumns(msgspec.Struct, array_like=True, frozen=True):
    """The wire form of a manifest. The defaults are those of a retry."""

    coordinator: int
    retry: Retry | None = None
    dealers: bytes = b""
    entries: bytes = b""
    pruned_members: bytes = b""
    """Three bitmaps: V, S, and the members omitted for the privacy rule."""
    empty_sessions: tuple[tuple[int, bytes], ...] = ()
    """The members of S that lack an input for some session, in ascending order, each with its bitmap."""
    dealing_digests: bytes = b""
    """The first dealing of each member of V, in index order. It is the dealing of the member's entry."""
    extra_dealings: tuple[tuple[int, bytes], ...] = ()
    """Further dealings, as (issuer, digest) in ascending order."""
    used_masks: bytes = b""
    """Per entry, a row of `Roster.mask_issuer_array`: 0 for no used mask, or k for the k-th dealing.

    It is in column-major order without trailing zeros, so ring masks cost nothing while they are unused.
    """
    lane_mask_issuers: tuple[int, ...] = ()
    accusations: tuple[Accusation, ...] = ()
    absences: tuple[tuple[int, AbsenceCause], ...] = ()
    """Why members have no entry, in ascending order. Only the coordinator vouches for the causes."""
    instance_id: bytes = b""
    root: bytes = b""
    """The bitmap of the entries from which the privacy rule starts."""
    guests: tuple[GuestEntry, ...] = ()
    """The entries that are not in S, because they are dealt at a parent. They are ordered by member."""
    unopened_sessions: bytes = b""
    """The bitmap of the instance's sessions that stay masked, counts included."""
    chain_record: bytes = b""
    """The encoded `ChainRecord`."""


class Manifest:
    """A read-only view of `columns` under `roster`. Create it with `decode_manifest` or `build_manifest`."""

    def __init__(self, roster: Roster, columns: ManifestColumns) -> None:
        self.roster = roster
        self.columns = columns
        self.coordinator = columns.coordinator
        self.lane_mask_issuers = columns.lane_mask_issuers
        self.dealer_mask = self._decode_mask(columns.dealers)
        self.entry_mask = self._decode_mask(columns.entries)
        self._empty_sessions = dict(columns.empty_sessions)
        self.pruned_mask = self._decode_mask(columns.pruned_members)
        self.root_mask = self._decode_mask(columns.root)
        self.guests = {guest.guest_id: guest for guest in columns.guests}
        self.input_mask = self.entry_mask.copy()
        """S and the members that are guests."""
        self.vertex_mask = self.dealer_mask.copy()
        """V and the parents of the guests."""
        self._own_guests: dict[int, tuple[int, ...]] = {}
        for guest_id, guest in self.guests.items():
            member, parent = get_member(roster, guest_id), get_vertex(roster, guest_id)
            self.input_mask[member] = self.vertex_mask[parent] = True
            self._empty_sessions[member] = guest.empty_sessions
            self._own_guests[parent] = (*self._own_guests.get(parent, ()), guest_id)
        self._dealer_ranks = np.cumsum(self.dealer_mask, dtype=np.int32) - 1
        self._extra_digests: dict[int, tuple[bytes, ...]] = {}
        for issuer, digest in columns.extra_dealings:
            self._extra_digests[issuer] = (*self._extra_digests.get(issuer, ()), digest)

    @cached_property
    def digest(self) -> bytes:
        return compute_digest("manifest", self.roster.roster_id, self.columns)

    @cached_property
    def used_masks(self) -> NDArray[np.uint8]:
        """The `used_masks` column in the shape of `Roster.mask_issuer_array`, with zero rows outside S."""
        matrix = np.zeros(self.roster.mask_issuer_array.shape, dtype=np.uint8)
        data = self.columns.used_masks.ljust(self.entry_count * len(matrix.T), b"\0")
        matrix[self.entry_mask] = np.frombuffer(data, np.uint8).reshape(len(matrix.T), -1).T
        return matrix

    @property
    def is_retry(self) -> bool:
        return self.columns.retry is not None

    def describe_retry(self) -> str:
        """Return, for users, why the slot opens nothing."""
        retry = self.columns.retry
        if retry is None or retry.entry_count is None:
            return self._attribute_reason("the proposed sessions were disputed or not allowed")
        absence = self._describe_absence(retry.entry_count)
        return self._attribute_reason(f"too many members absent to keep the inputs private: {absence}")

    @cached_property
    def contributor_count(self) -> int:
        """The number of entries, with those of guests."""
        return self.entry_count + len(self.guests)

    @cached_property
    def entry_count(self) -> int:
        return int(np.count_nonzero(self.entry_mask))

    @cached_property
    def _empty_matrix(self) -> NDArray[np.uint8]:
        """The session bitmap of each member."""
        size = MAX_SESSION_COUNT // 8
        matrix = np.zeros((self.roster.member_count, size), np.uint8)
        bitmaps = b"".join(bitmap.ljust(size, b"\0") for bitmap in self._empty_sessions.values())
        matrix[list(self._empty_sessions)] = np.frombuffer(bitmaps, np.uint8).reshape(-1, size)
        return matrix

    def get_counted_mask(self, session_index: int) -> MemberMask:
        """Return the members whose input is in the result of the session."""
        is_empty = self._empty_matrix[:, session_index // 8] >> session_index % 8 & 1
        return self.input_mask & ~is_empty.view(np.bool_)

    def list_counted(self, session_index: int = 0) -> list[int]:
        counted: list[int] = np.flatnonzero(self.get_counted_mask(session_index)).tolist()
        return counted

    def count_inputs(self, session_index: int) -> int:
        return int(np.count_nonzero(self.get_counted_mask(session_index)))

    def get_opened_sessions(self, session_count: int) -> NDArray[np.bool_]:
        return ~decode_sessions(self.columns.unopened_sessions, session_count)

    def describe_shortfall(self, session_index: int, minimum: int) -> str:
        """Return, for users, why a session with fewer than `minimum` inputs has no result."""
        reason = f"too few inputs: {self.count_inputs(session_index)} of the required {minimum}"
        if self.contributor_count < self.roster.member_count:
            reason += f"; {self.describe_absent_members()}"
        return self._attribute_reason(reason)

    def describe_absent_members(self) -> str:
        return self._describe_absence(self.contributor_count)

    def list_dealers(self, vertex: int) -> tuple[int, ...]:
        """Return `vertex` if it is in V, and its guests. Their dealings make up its value."""
        return (*[vertex] * bool(self.dealer_mask[vertex]), *self._own_guests.get(vertex, ()))

    def has_entry(self, dealer: int) -> bool:
        return dealer in self.guests if is_guest(self.roster, dealer) else bool(self.entry_mask[dealer])

    def get_used_masks(self, dealer: int) -> bytes:
        """Return the row of `used_masks` of a dealer with an entry."""
        return self.guests[dealer].used_masks if dealer in self.guests else self.used_masks[dealer].tobytes()

    def count_holder_masks(self, entry: Entry) -> int:
        """Return how many masks `entry`, which may be omitted, uses from the entries of its holders."""
        return sum(
            self.has_entry(issuer) and self.get_dealing_digests(issuer)[0] == digest
            for issuer, digest in zip(
                get_holders(self.roster, entry.member), entry.used_dealings, strict=False
            )
        )

    def get_dealing_digests(self, member: int) -> tuple[bytes, ...]:
        """Return the dealings of `member` in V. If it has an entry, the entry's dealing is the first."""
        if is_guest(self.roster, member):
            return (self.guests[member].dealing_digest,) if member in self.guests else ()
        if not self.dealer_mask[member]:
            return ()
        offset = int(self._dealer_ranks[member]) * DIGEST_SIZE
        return (
            self.columns.dealing_digests[offset : offset + DIGEST_SIZE],
            *self._extra_digests.get(member, ()),
        )

    def get_entry(self, member: int) -> Entry | None:
        if not self.has_entry(member):
            return None
        used_dealings = tuple(
            self.get_dealing_digests(issuer)[ordinal - 1] if ordinal else b""
            for issuer, ordinal in zip(
                get_mask_issuers(self.roster, member), self.get_used_masks(member), strict=False
            )
        )
        empty_sessions = self._empty_sessions.get(get_member(self.roster, member), b"")
        spare_indexes = self.guests[member].spare_indexes if member in self.guests else b""
        return Entry(
            member, self.get_dealing_digests(member)[0], empty_sessions, used_dealings, spare_indexes
        )

    def count_mask_uses(self, issuer: int, dealing_digest: bytes, user: int) -> int:
        """Return how many entries use the mask of `user` in that dealing.

        That exceeds 1 only if a cheater has given one spare mask to several guests.
        """
        ordinal = self.get_dealing_digests(issuer).index(dealing_digest) + 1
        if not 0 <= user < self.roster.member_count:
            return self._spare_use_counts[issuer, ordinal, user]
        issuers = self.roster.mask_issuers[user]
        return int(issuer in issuers and self.used_masks[user, issuers.index(issuer)] == ordinal)

    @cached_property
    def _spare_use_counts(self) -> Counter[tuple[int, int, int]]:
        return Counter(
            (issuer, ordinal, get_spare_user(spare_index))
            for guest_id, guest in self.guests.items()
            for issuer, ordinal, spare_index in zip(
                get_holders(self.roster, guest_id), guest.used_masks, guest.spare_indexes, strict=True
            )
        )

    def get_exclusions(self, session_index: int = 0) -> dict[int, str]:
        """Return the reason for every member that the session does not count."""
        members = np.flatnonzero(~self.get_counted_mask(session_index)).tolist()
        return {member: self._absence_reasons.get(member, "no input") for member in members}

    @cached_property
    def _absence_reasons(self) -> dict[int, str]:
        coordinator = self.roster.members[self.coordinator].name
        accusations = {accusation.accused: accusation for accusation in self.columns.accusations}
        absences = dict(self.columns.absences)
        exclusions = {}
        for member in np.flatnonzero(~self.input_mask).tolist():
            if member in accusations:
                signers = (
                    self.roster.members[receipt.signer].name for receipt in accusations[member].complaints
                )
                exclusions[member] = f"invalid contribution, reported by {', '.join(signers)}"
            elif self.pruned_mask[member]:
                exclusions[member] = f"omitted for the privacy rule by coordinator {coordinator}"
            elif member in absences:
                description = _ABSENCE_DESCRIPTIONS[absences[member]]
                exclusions[member] = f"absent according to coordinator {coordinator}: {description}"
            else:
                exclusions[member] = f"absent, or omitted by coordinator {coordinator}"
        return exclusions

    def _describe_absence(self, entry_count: int) -> str:
        member_count = self.roster.member_count
        return f"{member_count - entry_count} of {member_count} members were absent or sent invalid data"

    def _attribute_reason(self, reason: str) -> str:
        return f"{reason} (reported by coordinator {self.roster.members[self.coordinator].name})"

    def _decode_mask(self, bitmap: bytes) -> MemberMask:
        if self.is_retry:
            return np.zeros(self.roster.member_count, dtype=np.bool_)
        return decode_bitmap(bitmap, self.roster.member_count)


def get_lane_mask_centers(roster: Roster, rotation_seed: bytes) -> list[int]:
    """Return the vertices whose neighbors deal a lane mask."""
    return [
        get_leader(roster, rotation_seed, "lane mask", index) for index in range(LANE_MASK_NEIGHBORHOOD_COUNT)
    ]


def get_lane_mask_candidates(roster: Roster, rotation_seed: bytes) -> frozenset[int]:
    """Return the members that deal a lane mask."""
    centers = get_lane_mask_centers(roster, rotation_seed)
    return frozenset(member for center in centers for member in roster.neighbors[center])


def build_manifest(
    roster: Roster,
    entries: Iterable[Entry],
    lane_mask_issuers: Iterable[int],
    coordinator: int = 0,
    accusations: Iterable[Accusation] = (),
) -> Manifest:
    """Return the manifest of `entries` and of the dealings that they use, without checking any rule.

    Its root is all of `entries`.
    """
    all_entries = sorted(entries, key=lambda entry: get_member(roster, entry.member))
    ordered_entries = [entry for entry in all_entries if not is_guest(roster, entry.member)]
    dealings = {entry.member: [entry.dealing_digest] for entry in ordered_entries}
    width = roster.mask_issuer_array.shape[1]
    used_masks = {entry.member: bytearray(map(bool, entry.used_dealings)) for entry in all_entries}
    for (issuer, digest), users in sorted(find_dealings_without_entry(roster, all_entries).items()):
        dealings.setdefault(issuer, []).append(digest)
        for user in users:
            used_masks[user][get_mask_issuers(roster, user).index(issuer)] = len(dealings[issuer])
    dealers = sorted(dealings)
    mask_rows = b"".join(used_masks[entry.member].ljust(width, b"\0") for entry in ordered_entries)

    def encode_members(members: Iterable[int]) -> bytes:
        mask = np.zeros(roster.member_count, dtype=np.bool_)
        mask[list(members)] = True
        return encode_bitmap(mask)

    entry_bitmap = encode_members(entry.member for entry in ordered_entries)
    columns = ManifestColumns(
        coordinator=coordinator,
        dealers=encode_members(dealers),
        entries=entry_bitmap,
        root=entry_bitmap,
        empty_sessions=tuple(
            (entry.member, entry.empty_sessions) for entry in ordered_entries if entry.empty_sessions
        ),
        pruned_members=encode_members(()),
        dealing_digests=b"".join(dealings[dealer][0] for dealer in dealers),
        extra_dealings=tuple((dealer, digest) for dealer in dealers for digest in dealings[dealer][1:]),
        used_masks=b"".join(mask_rows[column::width] for column in range(width)).rstrip(b"\0"),
        guests=tuple(
            GuestEntry(
                entry.member,
                entry.dealing_digest,
                entry.empty_sessions,
                bytes(used_masks[entry.member]),
                entry.spare_indexes,
            )
            for entry in all_entries
            if is_guest(roster, entry.member)
        ),
        lane_mask_issuers=tuple(sorted(lane_mask_issuers)),
        accusations=tuple(sorted(accusations, key=lambda accusation: accusation.accused)),
    )
    return Manifest(roster, columns)


def find_dealings_without_entry(
    roster: Roster, entries: Collection[Entry]
) -> dict[tuple[int, bytes], list[int]]:
    """Return the users of each dealing, as (issuer, digest), that `entries` use but do not own."""
    entry_digests = {entry.member: entry.dealing_digest for entry in entries}
    users: dict[tuple[int, bytes], list[int]] = {}
    for entry in entries:
        for issuer, digest in zip(get_mask_issuers(roster, entry.member), entry.used_dealings, strict=True):
            if digest and digest != entry_digests.get(issuer):
                users.setdefault((issuer, digest), []).append(entry.member)
    return users
