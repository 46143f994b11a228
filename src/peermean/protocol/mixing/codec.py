"""The wire form of codes: a Zstandard frame of 8-bit integers, or of 16-bit ones if any code needs them.

Codes are close to Gaussian, so Zstandard's Huffman stage comes within 0.15 bit of their entropy, and it
adapts to vertices whose codes are larger than the schedule's typical value.
"""

import numpy as np
import zstandard

from peermean.protocol.mixing.recurrence import Codes, find_peak
from peermean.protocol.step import ProtocolViolationError

_NARROW_TYPE = np.dtype("i1")
_WIDE_TYPE = np.dtype("<i2")
_NARROW_LIMIT = 127

# Codes have no repeats worth matching, so the match finder is as small as possible.
_compressor = zstandard.ZstdCompressor(
    compression_params=zstandard.ZstdCompressionParameters(
        strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
    )
)
_decompressor = zstandard.ZstdDecompressor()


def get_payload_limit(length: int) -> int:
    """Return an upper bound on the size of `length` encoded codes."""
    return _WIDE_TYPE.itemsize * length + length // 64 + 128


def encode_codes(codes: Codes) -> bytes:
    code_type = _NARROW_TYPE if find_peak(codes) <= _NARROW_LIMIT else _WIDE_TYPE
    return _compressor.compress(codes.astype(code_type).data)


def decode_codes(payload: bytes, length: int, band: int) -> Codes:
    """Return the `length` codes in `payload`. ProtocolViolationError if it is malformed or out of `band`."""
    try:
        size = zstandard.frame_content_size(payload)
        if size not in (length, _WIDE_TYPE.itemsize * length) or len(payload) > get_payload_limit(length):
            raise ProtocolViolationError(f"mixing state of {size} bytes does not hold {length} codes")
        data = _decompressor.decompress(payload)
    except zstandard.ZstdError as error:
        raise ProtocolViolationError(f"malformed mixing state: {error}") from error
    codes: Codes = np.frombuffer(data, _NARROW_TYPE if size == length else _WIDE_TYPE)
    if (size != length or band <= _NARROW_LIMIT) and find_peak(codes) > band:
        raise ProtocolViolationError(f"mixing state has a code outside the trim band of {band}")
    return codes
