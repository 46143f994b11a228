"""The manifest: the agreed dealings V and entries S of a session, or its refusal.

The encoding is columnar, so that a member checks the structure of 1,000 entries in a few array operations.
`manifest_encoding` has the rules.
"""

from collections.abc import Collection, Iterable
from enum import IntEnum
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.certificates import Entry, Receipt
from peermean.protocol.core.quorum import MemberMask, decode_bitmap, encode_bitmap, get_leader
from peermean.protocol.manifest.mixing_schedule import Schedule

LANE_MASK_ISSUER_COUNT = FAULT_BOUND + 1
LANE_MASK_NEIGHBORHOOD_COUNT = 3


class RefusalCause(IntEnum):
    TOO_FEW_INPUTS = 0
    TOO_MANY_ABSENT = 1


class Refusal(msgspec.Struct, array_like=True, frozen=True):
    """Why no valid manifest was found. It holds no free text, because the coordinator may be Byzantine."""

    cause: RefusalCause
    entry_count: int
    input_count: int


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


class ManifestColumns(msgspec.Struct, array_like=True, frozen=True):
    """The wire form of a manifest. The defaults are those of a refusal."""

    coordinator: int
    refusal: Refusal | None = None
    dealers: bytes = b""
    entries: bytes = b""
    empty_entries: bytes = b""
    pruned_members: bytes = b""
    """Four bitmaps: V, S, the members of S without input, and the members omitted for the privacy rule."""
    dealing_digests: bytes = b""
    """The first dealing of each member of V, in index order. It is the dealing of the member's entry."""
    extra_dealings: tuple[tuple[int, bytes], ...] = ()
    """Further dealings, as (issuer, digest) in ascending order."""
    used_masks: bytes = b""
    """One byte per entry and neighbor: 0 if the mask is unused, or k for the neighbor's k-th dealing."""
    lane_mask_issuers: tuple[int, ...] = ()
    schedule: Schedule | None = None
    accusations: tuple[Accusation, ...] = ()
    absences: tuple[tuple[int, AbsenceCause], ...] = ()
    """Why members have no entry, in ascending order. Only the coordinator vouches for the causes."""
    instance_id: bytes = b""


class Manifest:
    """A read-only view of `columns` under `roster`. Create it with `decode_manifest` or `build_manifest`."""

    def __init__(self, roster: Roster, columns: ManifestColumns) -> None:
        self.roster = roster
        self.columns = columns
        self.coordinator = columns.coordinator
        self.lane_mask_issuers = columns.lane_mask_issuers
        self.dealer_mask = self._decode_mask(columns.dealers)
        self.entry_mask = self._decode_mask(columns.entries)
        self.empty_mask = self._decode_mask(columns.empty_entries)
        self.pruned_mask = self._decode_mask(columns.pruned_members)
        self._dealer_ranks = np.cumsum(self.dealer_mask, dtype=np.int32) - 1
        self._extra_digests: dict[int, tuple[bytes, ...]] = {}
        for issuer, digest in columns.extra_dealings:
            self._extra_digests[issuer] = (*self._extra_digests.get(issuer, ()), digest)

    @cached_property
    def digest(self) -> bytes:
        return compute_digest("manifest", self.roster.roster_id, self.columns)

    @cached_property
    def used_masks(self) -> NDArray[np.uint8]:
        """The `used_masks` column in the shape of `Roster.neighbor_array`, with zero rows outside S."""
        matrix = np.zeros(self.roster.neighbor_array.shape, dtype=np.uint8)
        rows = np.frombuffer(self.columns.used_masks, dtype=np.uint8)
        matrix[self.entry_mask] = rows.reshape(-1, self.roster.policy.degree)
        return matrix

    @property
    def schedule(self) -> Schedule:
        if self.columns.schedule is None:
            raise ValueError("a refusal has no mixing schedule")
        return self.columns.schedule

    @property
    def counted(self) -> list[int]:
        """The members whose input is in the result."""
        counted: list[int] = np.flatnonzero(self.entry_mask & ~self.empty_mask).tolist()
        return counted

    @property
    def refusal(self) -> str | None:
        """The reason for the refusal, for users, or None if the session proceeds."""
        refusal = self.columns.refusal
        if refusal is None:
            return None
        coordinator = self.roster.members[self.coordinator].name
        member_count = self.roster.member_count
        absence = (
            f"{member_count - refusal.entry_count} of {member_count} members were absent or sent invalid data"
        )
        if refusal.cause is RefusalCause.TOO_MANY_ABSENT:
            reason = f"too many members absent to keep the inputs private: {absence}"
        else:
            reason = (
                f"too few inputs: {refusal.input_count} of the required {self.roster.policy.minimum_inputs}"
            )
            if refusal.entry_count < member_count:
                reason += f"; {absence}"
        return f"{reason} (reported by coordinator {coordinator})"

    def get_dealing_digests(self, member: int) -> tuple[bytes, ...]:
        """Return the dealings of `member` in V. If it has an entry, the entry's dealing is the first."""
        if not self.dealer_mask[member]:
            return ()
        offset = int(self._dealer_ranks[member]) * DIGEST_SIZE
        return (
            self.columns.dealing_digests[offset : offset + DIGEST_SIZE],
            *self._extra_digests.get(member, ()),
        )

    def get_entry(self, member: int) -> Entry | None:
        if not self.entry_mask[member]:
            return None
        used_dealings = tuple(
            self.get_dealing_digests(issuer)[ordinal - 1] if ordinal else b""
            for issuer, ordinal in zip(
                self.roster.neighbors[member], self.used_masks[member].tolist(), strict=True
            )
        )
        return Entry(
            member, self.get_dealing_digests(member)[0], bool(self.empty_mask[member]), used_dealings
        )

    def is_mask_used(self, issuer: int, dealing_digest: bytes, user: int) -> bool:
        """Return whether the entry of `user` uses its mask from that dealing. Such a mask is never opened."""
        neighbors = self.roster.neighbors[user]
        if issuer not in neighbors:
            return False
        ordinal = int(self.used_masks[user, neighbors.index(issuer)])
        return ordinal > 0 and self.get_dealing_digests(issuer)[ordinal - 1] == dealing_digest

    def get_exclusions(self) -> dict[int, str]:
        """Return the reason for every member that is not counted."""
        coordinator = self.roster.members[self.coordinator].name
        accusations = {accusation.accused: accusation for accusation in self.columns.accusations}
        absences = dict(self.columns.absences)
        exclusions = {}
        for member in np.flatnonzero(~self.entry_mask | self.empty_mask).tolist():
            if self.empty_mask[member]:
                exclusions[member] = "no input"
            elif member in accusations:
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

    def _decode_mask(self, bitmap: bytes) -> MemberMask:
        if self.columns.refusal is not None:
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
    schedule: Schedule | None,
    coordinator: int = 0,
    pruned_members: Collection[int] = (),
    accusations: Iterable[Accusation] = (),
) -> Manifest:
    """Return the manifest of `entries` and of the dealings that they use, without checking any rule."""
    ordered_entries = sorted(entries, key=lambda entry: entry.member)
    dealings = {entry.member: [entry.dealing_digest] for entry in ordered_entries}
    used_masks = {entry.member: bytearray(map(bool, entry.used_dealings)) for entry in ordered_entries}
    for (issuer, digest), users in sorted(find_dealings_without_entry(roster, ordered_entries).items()):
        dealings.setdefault(issuer, []).append(digest)
        for user in users:
            used_masks[user][roster.neighbors[user].index(issuer)] = len(dealings[issuer])
    dealers = sorted(dealings)

    def encode_members(members: Iterable[int]) -> bytes:
        mask = np.zeros(roster.member_count, dtype=np.bool_)
        mask[list(members)] = True
        return encode_bitmap(mask)

    columns = ManifestColumns(
        coordinator=coordinator,
        dealers=encode_members(dealers),
        entries=encode_members(entry.member for entry in ordered_entries),
        empty_entries=encode_members(entry.member for entry in ordered_entries if entry.is_empty),
        pruned_members=encode_members(pruned_members),
        dealing_digests=b"".join(dealings[dealer][0] for dealer in dealers),
        extra_dealings=tuple((dealer, digest) for dealer in dealers for digest in dealings[dealer][1:]),
        used_masks=b"".join(used_masks.values()),
        lane_mask_issuers=tuple(sorted(lane_mask_issuers)),
        schedule=schedule,
        accusations=tuple(sorted(accusations, key=lambda accusation: accusation.accused)),
    )
    return Manifest(roster, columns)


def find_dealings_without_entry(
    roster: Roster, entries: Collection[Entry]
) -> dict[tuple[int, bytes], list[int]]:
    """Return the users of each dealing, as (issuer, digest), that `entries` use but do not own."""
    entry_digests = [b""] * roster.member_count
    for entry in entries:
        entry_digests[entry.member] = entry.dealing_digest
    users: dict[tuple[int, bytes], list[int]] = {}
    for entry in entries:
        for issuer, digest in zip(roster.neighbors[entry.member], entry.used_dealings, strict=True):
            if digest != entry_digests[issuer] and digest:
                users.setdefault((issuer, digest), []).append(entry.member)
    return users
