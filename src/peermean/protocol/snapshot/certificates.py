"""A group's certificate of one shard's snapshots. Any member verifies it with the roster alone."""

from functools import lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask, decode_bitmap, encode_bitmap
from peermean.protocol.entry.certificates import verify_group_certificate
from peermean.protocol.register.tables import Table


class SnapshotSummary(msgspec.Struct, array_like=True, frozen=True):
    """One session in one shard. The bitmaps have a bit per member of the shard."""

    input_bitmap: bytes
    repeat_bitmap: bytes
    """The inputs with `allows_repeat`."""
    list_digests: tuple[bytes, ...]
    """By shard index. A list concatenates the version digests of `SnapshotCertificate.list_owners`."""
    lane_mask_digests: tuple[bytes, ...]


class SnapshotCertificate(msgspec.Struct, array_like=True, frozen=True):
    """Its methods require that `verify_certificate` has accepted it."""

    shard_index: int
    snapshots: dict[bytes, SnapshotSummary]
    """By session ID."""
    signatures: bytes

    def decode_members(self, roster: Roster, session_id: bytes) -> tuple[MemberMask, MemberMask]:
        """Return which members of the roster have an input in the snapshot, and which allow a repeat."""
        summary, is_member = self.snapshots[session_id], _get_placements(roster)[0] == self.shard_index
        has_input, allows_repeat = np.zeros_like(is_member), np.zeros_like(is_member)
        row_count = int(np.count_nonzero(is_member))
        has_input[is_member] = decode_bitmap(summary.input_bitmap, row_count)
        allows_repeat[is_member] = decode_bitmap(summary.repeat_bitmap, row_count)
        return has_input, allows_repeat

    def list_owners(self, roster: Roster, session_id: bytes, held_shard_index: int) -> list[int]:
        """Return the members in the snapshot whose input or mask is shared to `held_shard_index`."""
        bitmap, rows = self.snapshots[session_id].input_bitmap, _get_rows(roster)[self.shard_index]
        return [member for row, member in rows[held_shard_index] if bitmap[row >> 3] & 0x80 >> (row & 7)]


def compute_list_digest(version_list: bytes) -> bytes:
    return compute_digest("snapshot list", version_list)


def compute_snapshot_statement(
    roster: Roster, shard_index: int, snapshots: dict[bytes, SnapshotSummary]
) -> bytes:
    return compute_digest("snapshot certificate", roster.roster_id, shard_index, sorted(snapshots.items()))


def verify_certificate(roster: Roster, certificate: SnapshotCertificate) -> None:
    """Raise ProtocolViolationError unless a group signed it. Honest signers build well-formed summaries."""
    shard_index = certificate.shard_index
    if shard_index not in range(len(roster.shard_assignment.shards)):
        raise ProtocolViolationError(f"the roster has no shard {shard_index}")
    statement = compute_snapshot_statement(roster, shard_index, certificate.snapshots)
    if not verify_group_certificate(roster, shard_index, statement, certificate.signatures):
        raise ProtocolViolationError(f"no group of shard {shard_index} has signed the snapshots")


def summarize_snapshot(
    roster: Roster, shard_index: int, table: Table, lane_mask_digests: tuple[bytes, ...]
) -> tuple[SnapshotSummary, list[bytes]]:
    """Return the summary of `table`, and its version list for each shard."""
    home_indexes, mask_indexes = _get_placements(roster)
    row_mask_indexes = mask_indexes[home_indexes == shard_index].tolist()
    input_rows = table.list_input_rows()
    digests: list[list[bytes]] = [[] for _ in roster.shard_assignment.shards]
    for row_index in input_rows:
        digest = table.get_version(row_index).digest
        digests[shard_index].append(digest)
        digests[row_mask_indexes[row_index]].append(digest)
    version_lists = list(map(b"".join, digests))
    has_input, allows_repeat = np.zeros((2, len(row_mask_indexes)), np.bool_)
    has_input[input_rows] = allows_repeat[table.list_repeat_rows()] = True
    list_digests = tuple(map(compute_list_digest, version_lists))
    bitmaps = encode_bitmap(has_input), encode_bitmap(allows_repeat)
    return SnapshotSummary(*bitmaps, list_digests, lane_mask_digests), version_lists


@lru_cache(maxsize=4)
def _get_placements(roster: Roster) -> NDArray[np.int64]:
    """Return two rows: each member's home shard index, and its mask shard index."""
    placements = roster.placements
    return np.array([(item.home_shard_index, item.mask_shard_index) for item in placements]).T.copy()


@lru_cache(maxsize=4)
def _get_rows(roster: Roster) -> list[list[list[tuple[int, int]]]]:
    """Return the pairs of a table row and its member, by home shard and by a shard that it shares to."""
    assignment = roster.shard_assignment
    rows: list[list[list[tuple[int, int]]]] = [[[] for _ in assignment.shards] for _ in assignment.shards]
    for member, placement in enumerate(roster.placements):
        home_rows = rows[placement.home_shard_index]
        row_index = len(home_rows[placement.home_shard_index])
        for shard_index in (placement.home_shard_index, placement.mask_shard_index):
            home_rows[shard_index].append((row_index, member))
    return rows
