"""Finds the summaries that a new one may repeat, with about 5 bits for each of their records."""

import sys
from functools import lru_cache

import msgspec
import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import compile_kernel
from peermean.statistics.repeats.differencing import RELATIVE_TOLERANCE, decode_summary

MAX_FILTER_BYTES = 2**18
_MAX_DISTANCE = 1.01 * RELATIVE_TOLERANCE
"""Between the logarithms of two costs within the tolerance."""
_BUCKET_WIDTH = 2.1 * RELATIVE_TOLERANCE
"""It exceeds twice _MAX_DISTANCE, so the costs that are close to one cost have at most two buckets."""
_ABSENT = -1
_BUCKET_COUNT = 31
_UNKNOWN = _BUCKET_COUNT
"""The bucket of a NaN cost."""


class RepeatFilter(msgspec.Struct, array_like=True):
    """Keeps each record's lane exactly, and its cost as a bucket modulo 31. Its encoding is stored.

    It counts the shared lanes as `is_repeat` does and at least as many close costs, so it has no false
    negatives.
    """

    summary_keys: list[str] = []
    bitmap_sizes: list[int] = []
    lane_keys: bytearray = bytearray()
    """In the order of their first occurrence."""
    bitmaps: bytearray = bytearray()
    """Per summary, a bit for each of the `lane_keys` up to then."""
    buckets: bytearray = bytearray()
    """One for each set bit."""
    is_full: bool = False
    """A stored filter that is full gets no further summary."""

    def add_summary(self, summary_key: str, summary: bytes) -> None:
        keys, indexes = decode_summary(summary)[0], self._find_record_indexes(summary)
        new_indexes = np.delete(np.arange(len(keys)), indexes[indexes != _ABSENT])
        indexes = np.append(indexes, new_indexes)
        bitmap = np.packbits(indexes != _ABSENT, bitorder="little")
        self.summary_keys.append(summary_key)
        self.bitmap_sizes.append(len(bitmap))
        self.lane_keys += keys[new_indexes].tobytes()
        self.bitmaps += bitmap.tobytes()
        self.buckets += _compute_buckets(summary, 0)[indexes[indexes != _ABSENT]].astype(np.uint8).tobytes()
        size = len(self.lane_keys) + len(self.bitmaps) + len(self.buckets)
        self.is_full = size + len(self.summary_keys) * len(summary_key) >= MAX_FILTER_BYTES

    def find_candidates(self, summary: bytes) -> list[str]:
        is_candidate = _compare_buckets(
            _compute_masks(summary)[self._find_record_indexes(summary)],
            np.array(self.bitmap_sizes, np.int64),
            np.asarray(self.bitmaps),
            np.asarray(self.buckets),
        )
        return [self.summary_keys[index] for index in np.flatnonzero(is_candidate)]

    def _find_record_indexes(self, summary: bytes) -> NDArray[np.intp]:
        """Return the index in `summary` of each of `lane_keys`, or _ABSENT."""
        keys, lane_keys = decode_summary(summary)[0].copy(), np.frombuffer(bytes(self.lane_keys), "<u8")
        if not len(keys):
            return np.full(len(lane_keys), _ABSENT)
        indexes = keys.searchsorted(lane_keys)
        return np.where(keys.take(indexes, mode="clip") == lane_keys, indexes, _ABSENT)


def decode_filter(data: bytes) -> RepeatFilter:
    return msgspec.msgpack.decode(data, type=RepeatFilter)


@lru_cache(maxsize=1)
def _compute_masks(summary: bytes) -> NDArray[np.int64]:
    """Return for each record a bit per bucket that a close cost can have, and 0 at index _ABSENT."""
    lower, upper = (_compute_buckets(summary, offset) for offset in (-_MAX_DISTANCE, _MAX_DISTANCE))
    return np.append(np.where(lower == _UNKNOWN, ~0, 1 << lower | 1 << upper | 1 << _UNKNOWN), 0).astype(
        np.int64
    )


def _compute_buckets(summary: bytes, offset: float) -> NDArray[np.int64]:
    logarithms = np.log(np.maximum(np.abs(decode_summary(summary)[1]), sys.float_info.min)) + offset
    is_known = np.isfinite(logarithms)
    buckets = np.floor(np.where(is_known, logarithms, 0) / _BUCKET_WIDTH).astype(np.int64) % _BUCKET_COUNT
    return np.where(is_known, buckets, _UNKNOWN)


@compile_kernel(numba.int64[::1], numba.int64[::1], numba.uint8[::1], numba.uint8[::1])
def _compare_buckets(
    masks: NDArray[np.int64],
    bitmap_sizes: NDArray[np.int64],
    bitmaps: NDArray[np.uint8],
    buckets: NDArray[np.uint8],
) -> NDArray[np.bool_]:
    """Return for each summary whether most of its shared lanes have a bucket in the lane's mask."""
    is_candidate = np.empty(len(bitmap_sizes), np.bool_)
    record_index = 0
    for summary_index, size in enumerate(bitmap_sizes):
        shared_count = close_count = 0
        for byte_index, byte in enumerate(bitmaps[:size]):
            if byte:
                for bit in range(8):
                    if byte >> bit & 1:
                        mask = masks[8 * byte_index + bit]
                        shared_count += mask != 0
                        close_count += mask >> buckets[record_index] & 1
                        record_index += 1
        is_candidate[summary_index] = 2 * close_count > shared_count
        bitmaps = bitmaps[size:]
    return is_candidate
