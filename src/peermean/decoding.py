"""The decoding of MessagePack data from peers, in memory and time proportional to its size.

A value of one byte decodes to an object of 40 bytes or more. So data may hold `base_value_count` values, plus
one for each BYTES_PER_VALUE bytes. The values are counted before decoding, whatever the type, at any depth
and in `msgspec.Raw` fields. A byte string is one value; data encoded in it is counted when it is decoded.
See journal/bounded-decoding.md.
"""

from typing import TypeVar

import msgspec

BASE_VALUE_COUNT = 2**19
"""32 values for each member of the largest roster. Data of at most this many bytes needs no count."""
BYTES_PER_VALUE = 16
"""A list of digests or signatures of any length stays within the limit."""

Decoded = TypeVar("Decoded")

# By a value's first byte: the size of the value, or of the header that states its length.
_HEADER_SIZES = (
    *[1] * 0xA0,
    *range(1, 33),  # fixstr
    *(1, 1, 1, 1),  # nil, unused, false, true
    *(2, 3, 5, 3, 4, 6),  # bin, ext
    *(5, 9, 2, 3, 5, 9, 2, 3, 5, 9),  # float, uint, int
    *(3, 4, 6, 10, 18),  # fixext
    *(2, 3, 5, 3, 5, 3, 5),  # str, array, map
    *[1] * 0x20,
)
# By first byte: the size of the length field, and the bytes and the values for each unit of that length.
_LENGTH_FORMATS = {
    **{first + index: (2**index, 1, 0) for first in (0xC4, 0xC7, 0xD9) for index in range(3)},
    0xDC: (2, 0, 1),
    0xDD: (4, 0, 1),
    0xDE: (2, 0, 2),
    0xDF: (4, 0, 2),
}
_FIXMAP, _FIXARRAY, _FIXSTR = 0x80, 0x90, 0xA0


class ProtocolViolationError(Exception):
    """A peer sent a message that no honest member sends. The session counts and drops the message."""


class UnknownKeyError(ProtocolViolationError):
    """A signature may be by a key of a roster version that this member lacks, so it accuses nobody."""


def decode_peer_data(
    data: bytes | msgspec.Raw,
    decoder: "msgspec.msgpack.Decoder[Decoded]",
    subject: str,
    base_value_count: int = BASE_VALUE_COUNT,
) -> Decoded:
    """Return `data` as decoded by `decoder`, or raise a ProtocolViolationError that names `subject`."""
    try:
        if len(data) > base_value_count:
            check_value_count(data, base_value_count)
        decoded: Decoded = decoder.decode(data)
    except (ValueError, RecursionError) as error:
        raise ProtocolViolationError(f"malformed {subject}: {error}") from error
    return decoded


def check_value_count(
    data: bytes | memoryview | msgspec.Raw, base_value_count: int = BASE_VALUE_COUNT
) -> None:
    """Raise ValueError at the first array or map that exceeds the limit. The decoder finds other faults."""
    view = memoryview(data)
    size, offset, value_count = len(view), 0, 1
    limit = base_value_count + size // BYTES_PER_VALUE
    while offset < size and limit < size:
        first_byte = view[offset]
        if first_byte in _LENGTH_FORMATS:
            width, bytes_per_unit, values_per_unit = _LENGTH_FORMATS[first_byte]
            length = int.from_bytes(view[offset + 1 : offset + 1 + width])
            offset += length * bytes_per_unit
            value_count += length * values_per_unit
        elif _FIXMAP <= first_byte < _FIXSTR:
            value_count += first_byte - _FIXARRAY if first_byte >= _FIXARRAY else 2 * (first_byte - _FIXMAP)
        if value_count > limit:
            raise ValueError(f"{size:,} bytes hold more than {limit:,} values")
        offset += _HEADER_SIZES[first_byte]
