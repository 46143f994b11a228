"""A catalog's lane names as one text, with their hashes.

An announcement, a plain file and a layout need nothing else, so a node creates no object per lane for them.
"""

from collections.abc import Sequence
from functools import cached_property, lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import hash_strings
from peermean.crypto.modular import INPUT_BYTES, INTEGER, compile_kernel
from peermean.statistics.catalog import Catalog, decode_lane_names
from peermean.statistics.names import join_names, normalize_names

_DIGEST_WORD_COUNT = 4
_FIXARRAY, _ARRAY_16, _FIXSTR, _STR_8 = 0x90, 0xDC, 0xA0, 0xD9
_FIXARRAY_LIMIT, _FIXSTR_LIMIT = 16, 32
_SPACE, _TILDE = b" ~"


class LaneText:
    """`text` is the result of `join_names`.

    With `is_plain`, the encoding is canonical, and each name is printable ASCII without a leading space.
    """

    def __init__(self, encoded_names: bytes, lane_count: int) -> None:
        text, self.max_plain_length = _join_plain_names(np.frombuffer(encoded_names, np.uint8), lane_count)
        self.is_canonical = self.is_plain = self.max_plain_length > 0
        self.text: bytes = text.tobytes()
        if not self.is_plain:
            names = decode_lane_names(encoded_names, lane_count).names
            self.text, self.is_canonical = join_names(names), msgspec.msgpack.encode(names) == encoded_names

    @cached_property
    def normalized_text(self) -> bytes:
        return normalize_names(self.text)

    @property
    def keys(self) -> NDArray[np.uint64]:
        """The result of `hash_names`."""
        return self._digests[:, 0]

    def has_distinct_keys(self) -> bool:
        keys = np.sort(self.keys)
        return not (keys[1:] == keys[:-1]).any()

    def find_indexes(self, names: Sequence[str]) -> NDArray[np.intp] | None:
        """Return the catalog index of each of `names`, or None unless 128 bits of each digest match."""
        digests, order = _hash_text(join_names(names)), self.keys.argsort()
        indexes = order.take(self.keys.take(order).searchsorted(digests[:, 0]), mode="clip")
        return indexes if self._digests.take(indexes, axis=0).tobytes() == digests.tobytes() else None

    @cached_property
    def _digests(self) -> NDArray[np.uint64]:
        return _hash_text(self.text)


_create_lane_text = lru_cache(maxsize=2)(LaneText)


def get_lane_text(catalog: Catalog) -> LaneText:
    """Raise ValueError if the names are malformed or contain NUL."""
    return _create_lane_text(bytes(catalog.encoded_names), len(catalog))


def _hash_text(text: bytes) -> NDArray[np.uint64]:
    return hash_strings(text, _DIGEST_WORD_COUNT).view("<u8")


@compile_kernel(INPUT_BYTES, INTEGER)
def _join_plain_names(data: NDArray[np.uint8], name_count: int) -> tuple[NDArray[np.uint8], int]:
    """Return the text and the length of the longest name, or 0 unless `data` has `name_count` plain names."""
    text, size, max_length = np.empty(len(data), np.uint8), 0, 0
    offset = 1 if name_count < _FIXARRAY_LIMIT else 3
    header = _FIXARRAY + name_count if offset == 1 else _ARRAY_16 << 16 | name_count
    for byte in data[:offset]:
        size = size << 8 | byte
    if size != header or name_count >> 16:
        return text[:0], 0
    size, has_other_bytes = 0, False
    for _ in range(name_count):
        if offset + 2 > len(data):
            return text[:0], 0
        is_short = data[offset] != _STR_8
        length = int(np.int64(data[offset]) - _FIXSTR if is_short else np.int64(data[offset + 1]))
        offset += 2 - is_short
        if length < 1 or is_short != (length < _FIXSTR_LIMIT) or offset + length > len(data):
            return text[:0], 0
        has_other_bytes |= data[offset] == _SPACE
        for index in range(length):
            byte = text[np.uint64(size + index)] = data[np.uint64(offset + index)]
            has_other_bytes |= (byte < _SPACE) | (byte > _TILDE)
        text[size + length] = 0
        size, offset, max_length = size + length + 1, offset + length, max(max_length, length)
    return (text[:0], 0) if has_other_bytes or offset != len(data) else (text[:size], max_length)
