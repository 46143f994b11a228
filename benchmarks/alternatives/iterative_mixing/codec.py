"""The wire form of codes: a Zstandard frame of 8-bit integers.

Codes are close to Gaussian, so Zstandard's Huffman stage comes within 0.15 bit of their entropy, and it
adapts to vertices whose codes are larger than the schedule's typical value.
"""

import numpy as np
import zstandard
from numba import types

from benchmarks.alternatives.iterative_mixing.recurrence import Codes
from benchmarks.alternatives.iterative_mixing.schedule import LIMB_COUNT
from peermean.crypto.modular import compile_kernel
from peermean.protocol.core.step import ProtocolViolationError

_CODE_TYPE = np.dtype(np.int8)

# Codes have no repeats worth matching, so the match finder is as small as possible.
_compressor = zstandard.ZstdCompressor(
    compression_params=zstandard.ZstdCompressionParameters(
        strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
    )
)
_decompressor = zstandard.ZstdDecompressor()


def get_payload_limit(length: int) -> int:
    """Return an upper bound on the size of the encoded codes of `length` positions."""
    return LIMB_COUNT * length + length // 64 + 128


def encode_codes(codes: Codes) -> bytes:
    # The copy frees a buffer that is as large as the uncompressed codes.
    return memoryview(_compressor.compress(codes.data)).tobytes()


def decode_codes(payload: bytes, length: int, band: int) -> Codes:
    """Return the codes of `length` positions. ProtocolViolationError if malformed or out of `band`."""
    try:
        size = zstandard.frame_content_size(payload)
        if size != LIMB_COUNT * length or len(payload) > get_payload_limit(length):
            raise ProtocolViolationError(f"mixing state of {size} bytes does not hold {length} positions")
        codes: Codes = np.frombuffer(_decompressor.decompress(payload), _CODE_TYPE)
    except zstandard.ZstdError as error:
        raise ProtocolViolationError(f"malformed mixing state: {error}") from error
    if not _is_within_band(codes, band):
        raise ProtocolViolationError(f"mixing state has a code outside the trim band of {band}")
    return codes


@compile_kernel(types.Array(types.int8, 1, "C", readonly=True), types.int64)
def _is_within_band(codes: Codes, band: int) -> bool:
    smallest = largest = codes[0]
    for index in range(len(codes)):
        smallest = min(smallest, codes[index])
        largest = max(largest, codes[index])
    return bool(-band <= smallest and largest <= band)
