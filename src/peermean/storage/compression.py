"""Compresses an archived value, given an earlier one of its series as the base (journal/archive.md).

zstd finds repeated bytes, but no similar numbers. The caller therefore names the value's tables. Their
columns are stored as byte planes of integers, and in a keyed table as differences from the base's rows.
The output describes its tables, so decompression needs no other format, and wrong tables cost only space.
"""

import io
from enum import IntEnum
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

_COMPRESSION_LEVEL = 3
_MAX_SCALED_MAGNITUDE = 2.0**40
_SAMPLE_SIZE = 32
_MAX_DISTINCT_SHARE = 0.75
_SCALES = tuple(10**decimals for decimals in range(7))

_Integers = NDArray[np.int64]


class Similarity(IntEnum):
    """How a table relates to that of the base."""

    NONE = 0
    KEYED_ROWS = 1
    """Rows with the same first column have similar numbers."""
    REPEATED_ROWS = 2
    """Most rows may be equal, as with a file that is submitted again."""


class Table(NamedTuple):
    """An array of records inside a value."""

    offset: int
    size: int
    column_types: tuple[str, ...]
    """Little-endian numpy types."""
    similarity: Similarity = Similarity.NONE

    @property
    def is_keyed(self) -> bool:
        return self.similarity == Similarity.KEYED_ROWS

    @property
    def row_type(self) -> np.dtype[Any]:
        return _create_row_type(self.column_types)

    def list_value_fields(self) -> list[str]:
        return [f"f{index}" for index in range(self.is_keyed, len(self.column_types))]


class TabularValue(NamedTuple):
    data: bytes
    tables: tuple[Table, ...] = ()
    """Ordered by offset, without overlap."""

    def read_rows(self, table: Table) -> NDArray[Any]:
        return np.frombuffer(memoryview(self.data)[table.offset : table.offset + table.size], table.row_type)

    def remove_tables(self) -> bytes:
        """Return the other bytes."""
        data = bytearray(self.data)
        for table in reversed(self.tables):
            del data[table.offset : table.offset + table.size]
        return bytes(data)


class _ColumnFormat(NamedTuple):
    scale: int
    """A power of 10 that makes every float an integer, or 0 if the integers are the column's bits."""
    distinct_count: int
    """If positive, the column has its distinct integers in ascending order, and then indexes into them."""


class _CompressedValue(msgspec.Struct, array_like=True):
    tables: tuple[Table, ...]
    columns: list[_ColumnFormat]
    """If it is empty, `frame` has the value itself, with the base as its dictionary."""
    plane_counts: bytes
    frame: memoryview
    """The value, with the planes of each table in place of its rows."""


_decoder = msgspec.msgpack.Decoder(_CompressedValue)


class Codec:
    """Caches its results, because both files get the same values, and values share their bases."""

    def __init__(self, max_result_count: int | None = None) -> None:
        self.compress_value = lru_cache(max_result_count)(compress_value)
        self.decompress_value = lru_cache(max_result_count)(decompress_value)


def compress_value(value: TabularValue, base: TabularValue) -> bytes:
    """`base` may be empty."""
    encodings = []
    # The log drops the value after this, so a defect of the column encoding would lose it.
    if value.tables and decompress_value(by_column := _compress_columns(value, base), base) == value:
        encodings.append(by_column)
    if not encodings or any(_has_repeated_rows(value, table, base) for table in value.tables):
        frame = zstandard.ZstdCompressor(_COMPRESSION_LEVEL, _create_dictionary(base.data)).compress(
            value.data
        )
        encodings.append(msgspec.msgpack.encode(_CompressedValue(value.tables, [], b"", memoryview(frame))))
    return min(encodings, key=len)


def decompress_value(data: bytes, base: TabularValue) -> TabularValue:
    compressed = _decoder.decode(data)
    if not compressed.columns:
        decompressor = zstandard.ZstdDecompressor(_create_dictionary(base.data))
        return TabularValue(decompressor.decompress(compressed.frame), compressed.tables)
    decompressor = zstandard.ZstdDecompressor(_create_dictionary(base.remove_tables()))
    content, formats = io.BytesIO(decompressor.decompress(compressed.frame)), iter(compressed.columns)

    plane_counts = iter(compressed.plane_counts)

    def read_integers(count: int) -> _Integers:
        return _join_planes([content.read(count) for _ in range(next(plane_counts))], count)

    def read_column(reference: NDArray[Any], is_keyed: bool) -> NDArray[Any]:
        scale, distinct_count = next(formats)
        distinct = read_integers(distinct_count).cumsum() if distinct_count else None
        differences = read_integers(len(reference))
        if distinct is not None:
            differences = distinct[differences]
        if is_keyed:
            differences += _convert_to_integers(reference, scale)
        return _convert_from_integers(differences, scale, reference.dtype)

    value = bytearray()
    for table in compressed.tables:
        value += content.read(table.offset - len(value))
        rows = np.zeros(table.size, np.uint8).view(table.row_type)
        if table.is_keyed:
            indexes = read_integers(len(rows)).cumsum()
            rows = _read_base_rows(base, table).take(indexes)
            keys, is_new = rows["f0"], indexes == 0
            keys[is_new] = np.frombuffer(content.read(keys[is_new].nbytes), keys.dtype)
        for name in table.list_value_fields():
            rows[name] = read_column(rows[name], table.is_keyed)
        value += rows.tobytes()
    return TabularValue(bytes(value + content.read()), compressed.tables)


def _compress_columns(value: TabularValue, base: TabularValue) -> bytes:
    parts, formats, plane_counts, offset = list[bytes](), list[_ColumnFormat](), bytearray(), 0

    def write_integers(integers: _Integers) -> None:
        planes = _split_planes(integers)
        plane_counts.append(len(planes))
        parts.extend(planes)

    def write_column(column: NDArray[Any], reference: NDArray[Any] | None) -> None:
        scale = _find_scale(column)
        differences = _convert_to_integers(column, scale)
        if reference is not None:
            differences -= _convert_to_integers(reference, scale)
        distinct, integers = _index_distinct_integers(differences)
        formats.append(_ColumnFormat(scale, len(distinct)))
        if len(distinct):
            write_integers(np.diff(distinct, prepend=0))
        write_integers(integers)

    for table in value.tables:
        parts.append(value.data[offset : table.offset])
        rows, offset = value.read_rows(table), table.offset + table.size
        if table.is_keyed:
            base_rows = _read_base_rows(base, table)
            indexes = _find_indexes(base_rows["f0"], rows["f0"])
            write_integers(np.diff(indexes, prepend=0))
            parts.append(rows["f0"][indexes == 0].tobytes())
            references = base_rows.take(indexes)
        for name in table.list_value_fields():
            write_column(rows[name].copy(), references[name] if table.is_keyed else None)
    # Each block of a frame has its own entropy code.
    compressor = zstandard.ZstdCompressor(_COMPRESSION_LEVEL, _create_dictionary(base.remove_tables()))
    stream = compressor.compressobj(sum(map(len, parts)) + len(value.data[offset:]))
    blocks = [stream.compress(part) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) for part in parts]
    frame = b"".join(blocks) + stream.compress(value.data[offset:]) + stream.flush()
    return msgspec.msgpack.encode(
        _CompressedValue(value.tables, formats, bytes(plane_counts), memoryview(frame))
    )


@lru_cache(maxsize=16)
def _create_row_type(column_types: tuple[str, ...]) -> np.dtype[Any]:
    return np.dtype([("", name) for name in column_types])


def _create_dictionary(data: bytes) -> zstandard.ZstdCompressionDict | None:
    return zstandard.ZstdCompressionDict(data, zstandard.DICT_TYPE_RAWCONTENT) if data else None


def _has_repeated_rows(value: TabularValue, table: Table, base: TabularValue) -> bool:
    """Return whether `base` has one of a few samples of `table`."""
    offsets = range(table.offset, table.offset + table.size, table.size // 3 + 1)
    return table.similarity == Similarity.REPEATED_ROWS and any(
        value.data[offset : offset + _SAMPLE_SIZE] in base.data for offset in offsets
    )


def _read_base_rows(base: TabularValue, table: Table) -> NDArray[Any]:
    """Return a row of zeros, as the reference of new keys, and then the rows of the type of `table`."""
    arrays = [
        base.read_rows(item).tobytes() for item in base.tables if item.column_types == table.column_types
    ]
    return np.frombuffer(b"".join([bytes(table.row_type.itemsize), *arrays]), table.row_type)


def _find_indexes(base_keys: NDArray[Any], keys: NDArray[Any]) -> _Integers:
    """Return the index of each of `keys` in `base_keys`, or 0."""
    indexes, order = np.minimum(np.arange(1, len(keys) + 1), len(base_keys) - 1), base_keys.argsort()
    moved = np.flatnonzero(base_keys[indexes] != keys)
    indexes[moved] = order.take(base_keys[order].searchsorted(keys[moved]), mode="clip")
    return np.where(base_keys[indexes] == keys, indexes, 0).astype(np.int64)


def _index_distinct_integers(integers: _Integers) -> tuple[_Integers, _Integers]:
    """Return the distinct integers and each one's index in them, or none and `integers` itself.

    Indexing pays only for wide, repeated integers, such as elements with several packed sums.
    """
    if integers.max(initial=0) < 2**16:
        return integers[:0], integers
    ascending = np.sort(integers)  # `np.unique` takes ten times as long.
    is_first = np.append(True, ascending[1:] != ascending[:-1])
    if is_first.sum() >= _MAX_DISTINCT_SHARE * len(integers):
        return integers[:0], integers
    indexes = np.empty_like(integers)
    indexes[integers.argsort()] = is_first.cumsum() - 1
    return ascending[is_first], indexes


def _find_scale(column: NDArray[Any]) -> int:
    def is_lossless(values: NDArray[Any], scale: int) -> bool:
        restored = _convert_from_integers(_convert_to_integers(values, scale), scale, values.dtype)
        return restored.tobytes() == values.tobytes()

    # The bits of a float16 are already a small integer.
    scales = _SCALES if column.dtype.kind == "f" and column.itemsize > 2 else ()
    return next(
        (
            scale
            for scale in scales
            if is_lossless(column[:_SAMPLE_SIZE], scale) and is_lossless(column, scale)
        ),
        0,
    )


def _convert_to_integers(column: NDArray[Any], scale: int) -> _Integers:
    """The result is the same on every machine, also for NaN and for values beyond int64."""
    if not scale:
        return column.view(f"<u{column.itemsize}").astype(np.int64)
    integers: _Integers = np.rint(
        np.where(np.abs(column) < _MAX_SCALED_MAGNITUDE, column, 0).astype(np.float64) * scale
    ).astype(np.int64)
    return integers


def _convert_from_integers(integers: _Integers, scale: int, column_type: np.dtype[Any]) -> NDArray[Any]:
    if not scale:
        return integers.astype(f"<u{column_type.itemsize}").view(column_type)
    return (integers / scale).astype(column_type)


def _split_planes(integers: _Integers) -> list[bytes]:
    """Return each byte of the zigzag encoding as an array, without the leading zeros."""
    encoded = ((integers << 1) ^ (integers >> 63)).astype("<u8")
    plane_count = (int(encoded.max(initial=0)).bit_length() + 7) // 8
    return [encoded.view(np.uint8)[index::8].tobytes() for index in range(plane_count)]


def _join_planes(planes: list[bytes], count: int) -> _Integers:
    size = 1 << max(len(planes) - 1, 0).bit_length()
    data = np.zeros(count * size, np.uint8)
    for index, plane in enumerate(planes):
        data[index::size] = np.frombuffer(plane, np.uint8)
    encoded = data.view(f"<u{size}")
    integers: _Integers = ((encoded >> 1) ^ -(encoded & 1)).view(f"i{size}").astype(np.int64)
    return integers
