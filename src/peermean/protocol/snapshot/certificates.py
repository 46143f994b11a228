"""A group's certificate of one shard's snapshots. Any member verifies it with the roster alone."""

import math
from collections.abc import Sequence
from functools import lru_cache
from operator import attrgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import MemberMask, encode_bitmap
from peermean.protocol.entry.certificates import verify_group_certificate
from peermean.protocol.register.tables import Table

_Indexes = NDArray[np.intp]


class SnapshotSummary(msgspec.Struct, array_like=True, frozen=True):
    """One session in one shard. The bitmaps have a bit per member of the shard."""

    input_bitmap: bytes
    repeat_bitmap: bytes
    """The inputs with `allows_repeat`."""
    list_digests: tuple[bytes, ...]
    """By shard index. A list concatenates the version digests of `SnapshotCertificate.list_owners`."""
    lane_mask_digests: tuple[bytes, ...]


class SnapshotCertificate(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True):
    """Its methods require that `verify_certificate` has accepted it."""

    shard_index: int
    snapshots: dict[bytes, SnapshotSummary]
    """By session ID."""
    signatures: bytes
    reporter_bits: int = 0
    """A bit per share index whose holder had reported by the end. It is unsigned, and affects only speed."""

    def list_rows(self, roster: Roster, session_id: bytes, held_shard_index: int) -> _Indexes:
        """Return the table rows with an input that is shared to `held_shard_index`, or whose mask is."""
        rows, _ = _index_rows(roster)[self.shard_index][held_shard_index]
        has_input = np.unpackbits(np.frombuffer(self.snapshots[session_id].input_bitmap, np.uint8))
        return rows[has_input.view(np.bool_)[rows]]

    def list_owners(self, roster: Roster, session_id: bytes, held_shard_index: int) -> list[int]:
        """Return the members of `list_rows`."""
        _, members = _index_rows(roster)[self.shard_index][self.shard_index]
        owners: list[int] = members[self.list_rows(roster, session_id, held_shard_index)].tolist()
        return owners


def decode_members(
    roster: Roster, session_id: bytes, certificates: Sequence[SnapshotCertificate]
) -> tuple[MemberMask, MemberMask]:
    """Return which members have an input, and which allow a repeat. Each shard has one of `certificates`."""
    summaries = [item.snapshots[session_id] for item in sorted(certificates, key=attrgetter("shard_index"))]
    data = b"".join([item.input_bitmap for item in summaries] + [item.repeat_bitmap for item in summaries])
    bits = np.unpackbits(np.frombuffer(data, np.uint8)).view(np.bool_).reshape(2, -1)
    has_input, allows_repeat = bits.take(_index_bits(roster), axis=1)
    return has_input, allows_repeat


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
    (has_input, allows_repeat), digests = table.compute_input_masks(), table.version_digests
    version_lists = [digests[rows[has_input[rows]]].tobytes() for rows, _ in _index_rows(roster)[shard_index]]
    list_digests = tuple(map(compute_list_digest, version_lists))
    bitmaps = encode_bitmap(has_input), encode_bitmap(allows_repeat)
    return SnapshotSummary(*bitmaps, list_digests, lane_mask_digests), version_lists


@lru_cache(maxsize=4)
def _index_rows(roster: Roster) -> list[list[tuple[_Indexes, _Indexes]]]:
    """Return the table rows and their members, by home shard and by a shard that they share to."""
    shard_indexes, index = range(len(roster.shard_assignment.shards)), []
    home_indexes, mask_indexes = roster.placements.shard_indexes
    for home_index in shard_indexes:
        members = np.flatnonzero(home_indexes == home_index)
        masks = ((mask_indexes[members] == other) | (other == home_index) for other in shard_indexes)
        index.append([(np.flatnonzero(mask), members[mask]) for mask in masks])
    return index


@lru_cache(maxsize=4)
def _index_bits(roster: Roster) -> _Indexes:
    """Return each member's bit index in the concatenated bitmaps of all shards."""
    bit_indexes, start = np.zeros(len(roster.placements), np.intp), 0
    for shard_index, selections in enumerate(_index_rows(roster)):
        rows, members = selections[shard_index]
        bit_indexes[members] = start + rows
        start += 8 * math.ceil(len(rows) / 8)
    return bit_indexes
