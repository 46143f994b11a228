"""The registered versions of one session, and three short encodings for a peer that has a similar table.

A table of 1,700 members has 73 KB. Its summary has 0.9 KB, and nearly always suffices (see `resolver`).
"""

import struct
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple, Self

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.versions import Rank, Version

_ROW = struct.Struct(f">BII{DIGEST_SIZE}sBB")
"""The fields of a Version. Rows compare bytewise as their versions do, and NO_VERSION is all zeros."""
_ROW_TYPE = np.dtype(f"S{_ROW.size}")
_ROW_FIELDS = np.dtype(
    [
        ("rank", "u1"),
        ("key_generation", ">u4"),
        ("number", ">u4"),
        ("digest", f"V{DIGEST_SIZE}"),
        ("is_withdrawal", "u1"),
        ("allows_repeat", "u1"),
    ]
)
_TAG_MODULUS = 15
_BUCKET_SIZE = 32 * _ROW.size


class TableSummary(msgspec.Struct, array_like=True, frozen=True, gc=False):
    digest: bytes
    tags: bytes
    """Four bits per row; see `compute_tag`. They are a hint that `digest` confirms."""


class TableDelta(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A table, relative to a base table that both sides have."""

    cleared_bitmap: bytes
    replaced_bitmap: bytes
    rows: bytes
    """The new value of each row in `replaced_bitmap`."""


def compute_tag(version: Version) -> int:
    """Return the tag of a row that holds `version`. An empty row has tag 0."""
    return 1 + version.number % _TAG_MODULUS


class Row(NamedTuple):
    """An encoded version with its position in `Table.data`, which is the same in all tables of a shard."""

    position: slice
    data: bytes


def encode_row(row_index: int, version: Version) -> Row:
    start = row_index * _ROW.size
    return Row(slice(start, start + _ROW.size), _ROW.pack(*msgspec.structs.astuple(version)))


class Table:
    """An immutable array with one version per member of a shard."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self._rows = np.frombuffer(data, _ROW_TYPE)

    @classmethod
    def create_empty(cls, row_count: int) -> Self:
        return cls(bytes(row_count * _ROW.size))

    @cached_property
    def digest(self) -> bytes:
        return blake3(self.data, derive_key_context="peermean register table").digest()

    def get_version(self, row_index: int) -> Version:
        rank, key_generation, number, digest, *flags = _ROW.unpack_from(self.data, row_index * _ROW.size)
        if rank > Rank.MANUAL or max(flags) > 1:
            raise ProtocolViolationError(f"table row {row_index} has rank {rank} and flags {flags}")
        return Version(Rank(rank), key_generation, number, digest, *map(bool, flags))

    @property
    def version_digests(self) -> NDArray[np.void]:
        return self._rows.view(_ROW_FIELDS)["digest"]

    def compute_input_masks(self) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return which rows are neither empty nor withdrawn, and which of those have `allows_repeat`."""
        fields = self._rows.view(_ROW_FIELDS)
        has_input = (fields["number"] > 0) & (fields["is_withdrawal"] == 0)
        return has_input, has_input & (fields["allows_repeat"] > 0)

    def list_input_rows(self) -> list[int]:
        return _list_indexes(self.compute_input_masks()[0])

    def list_withdrawal_rows(self) -> list[int]:
        return _list_indexes(self._rows.view(_ROW_FIELDS)["is_withdrawal"] > 0)

    def list_replaced_rows(self, base: "Table") -> list[int]:
        """Return the indexes of the rows that are not empty and differ from `base`."""
        return _list_indexes((self._rows != base._rows) & (self._rows != b""))

    def replace_rows(self, versions: Mapping[int, Version]) -> "Table":
        if not versions:
            return self
        data = bytearray(self.data)
        for row_index, version in versions.items():
            row = encode_row(row_index, version)
            data[row.position] = row.data
        return Table(bytes(data))

    def merge_tables(self, others: Iterable["Table"]) -> "Table":
        """Return the highest version of each row."""
        rows = self._rows.copy()
        for other in others:
            np.copyto(rows, other._rows, where=other._rows > rows)
        return Table(rows.tobytes())

    @cached_property
    def _tags(self) -> NDArray[np.uint8]:
        numbers = self._rows.view(_ROW_FIELDS)["number"]
        return np.where(numbers > 0, 1 + numbers % _TAG_MODULUS, 0).astype(np.uint8)

    @cached_property
    def summary(self) -> TableSummary:
        packed = self._tags[::2] << 4
        packed[: len(self._rows) // 2] |= self._tags[1::2]
        return TableSummary(self.digest, packed.tobytes())

    def find_different_tags(self, summary: TableSummary) -> dict[int, int]:
        """Return the tags of `summary` that differ from this table's, by row index."""
        _check_size("tags", summary.tags, (len(self._rows) + 1) // 2)
        packed = np.frombuffer(summary.tags, np.uint8)
        tags = np.column_stack((packed >> 4, packed & 15)).ravel()[: len(self._rows)]
        is_different = tags != self._tags
        return dict(zip(_list_indexes(is_different), tags[is_different].tolist(), strict=True))

    def compute_delta(self, base: "Table") -> TableDelta:
        is_different, is_empty = self._rows != base._rows, self._rows == b""
        is_replaced = is_different & ~is_empty
        return TableDelta(
            np.packbits(is_different & is_empty).tobytes(),
            np.packbits(is_replaced).tobytes(),
            self._rows[is_replaced].tobytes(),
        )

    def apply_delta(self, delta: TableDelta) -> "Table":
        is_replaced = self._decode_bitmap(delta.replaced_bitmap)
        _check_size("the delta's rows", delta.rows, int(is_replaced.sum()) * _ROW.size)
        rows = self._rows.copy()
        rows[self._decode_bitmap(delta.cleared_bitmap)] = b""
        rows[is_replaced] = np.frombuffer(delta.rows, _ROW_TYPE)
        return Table(rows.tobytes())

    def compute_bucket_digests(self) -> tuple[bytes, ...]:
        return tuple(blake3(bucket).digest() for bucket in self._split_buckets())

    def find_different_buckets(self, bucket_digests: Sequence[bytes]) -> dict[int, bytes]:
        """Return the buckets, by index, that turn a peer's table with `bucket_digests` into this one."""
        buckets, own_digests = self._split_buckets(), self.compute_bucket_digests()
        if len(bucket_digests) != len(buckets):
            raise ProtocolViolationError(f"got {len(bucket_digests)} bucket digests, expected {len(buckets)}")
        return {
            index: bucket
            for index, bucket in enumerate(buckets)
            if own_digests[index] != bucket_digests[index]
        }

    def replace_buckets(self, replacements: Mapping[int, bytes]) -> "Table":
        buckets = self._split_buckets()
        for index, bucket in replacements.items():
            if not 0 <= index < len(buckets):
                raise ProtocolViolationError(f"bucket index {index} is not in 0..{len(buckets) - 1}")
            _check_size(f"bucket {index}", bucket, len(buckets[index]))
            buckets[index] = bucket
        return Table(b"".join(buckets))

    def _split_buckets(self) -> list[bytes]:
        return [self.data[start : start + _BUCKET_SIZE] for start in range(0, len(self.data), _BUCKET_SIZE)]

    def _decode_bitmap(self, bitmap: bytes) -> NDArray[np.bool_]:
        _check_size("a row bitmap", bitmap, (len(self._rows) + 7) // 8)
        return np.unpackbits(np.frombuffer(bitmap, np.uint8), count=len(self._rows)).view(np.bool_)


def _list_indexes(mask: NDArray[np.bool_]) -> list[int]:
    indexes: list[int] = np.flatnonzero(mask).tolist()
    return indexes


def _check_size(subject: str, data: bytes, expected_size: int) -> None:
    if len(data) != expected_size:
        raise ProtocolViolationError(f"got {len(data)} bytes for {subject}, expected {expected_size}")
