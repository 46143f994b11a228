"""Detection of repeated data.

Two exact sums over the same costs whose counted sets differ by one member reveal that member. A node
therefore keeps a summary of each submission and compares new ones against it. A summary stays on the
member's own node and is as private as the submission.

Lanes are matched by name and costs by value, so reordering the catalog, changing `decimals`, or adding
and removing lanes does not hide a repeat. Nor does respelling a lane or narrowing its range: names are
normalized as the file reader does, and a curve's minimizer that the range has clipped matches any cost.
"""

import sys
from array import array
from functools import lru_cache
from hashlib import blake2s

import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import compile_kernel
from peermean.statistics.catalog import LaneNames
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.validation import MAX_DECIMALS

RELATIVE_TOLERANCE = 0.001
MIN_CLOSE_COUNT = 3
"""Among hundreds of earlier submissions, fewer costs are often within the tolerance by chance."""

_RECORD_TYPE = np.dtype([("lane_key", "<u8"), ("cost", "<f8")])
_BUCKET_WIDTH = 1.1 * RELATIVE_TOLERANCE
"""The logarithms of two costs within the tolerance are in equal or adjacent buckets."""
_ABSENT = -1
_BUCKET_COUNT = 255
_UNKNOWN = _BUCKET_COUNT
"""The bucket of a NaN cost."""


def summarize_submission(spec: SessionSpec, submission: Submission) -> bytes:
    """Return a record of 16 bytes for each served lane, sorted by the hash of the lane's name."""
    indexes = np.flatnonzero(submission.present)
    keys = _get_key_cache(spec.catalog.shared_names)
    uncached_indexes = indexes[keys[indexes] == 0]
    names = map(spec.lane_names.__getitem__, uncached_indexes.tolist())
    keys[uncached_indexes] = np.frombuffer(b"".join(map(_compute_lane_key, names)), "<u8")
    lane_keys, first_indexes = np.unique(keys[indexes], return_index=True)
    records = np.empty(len(lane_keys), _RECORD_TYPE)
    records["lane_key"] = lane_keys
    costs = submission.costs / spec.scale
    if spec.needs_curves:
        costs[(submission.costs <= spec.minimums) | (submission.costs >= spec.maximums)] = np.nan
    records["cost"] = costs[indexes[first_indexes]]
    return records.tobytes()


def decode_summary(summary: bytes) -> tuple[NDArray[np.uint64], NDArray[np.float64]]:
    """Return the lane keys and the costs."""
    records = np.frombuffer(summary, _RECORD_TYPE)
    return records["lane_key"], records["cost"]


@lru_cache(maxsize=1)
def _get_key_cache(lane_names: LaneNames) -> NDArray[np.uint64]:
    """Return a catalog's lane keys, with 0 for those that have not been computed."""
    return np.zeros(len(lane_names.names), np.uint64)


@lru_cache(maxsize=2**16)
def _compute_lane_key(name: str) -> bytes:
    return blake2s(normalize_name(name).replace(" ", "-").encode()).digest()[:8]


def is_repeat(summary: bytes, earlier_summary: bytes) -> bool:
    """Return whether more than half of the lanes in both submissions have the same cost within 0.1%.

    Fewer than MIN_CLOSE_COUNT such costs must be equal up to rounding, or be most of each submission.
    """
    records, earlier = np.frombuffer(summary, _RECORD_TYPE), np.frombuffer(earlier_summary, _RECORD_TYPE)
    _, indexes, earlier_indexes = np.intersect1d(
        records["lane_key"], earlier["lane_key"], assume_unique=True, return_indices=True
    )
    costs, earlier_costs = records["cost"][indexes], earlier["cost"][earlier_indexes]
    is_close = ~(np.abs(costs - earlier_costs) > RELATIVE_TOLERANCE * np.abs(earlier_costs))  # Or NaN.
    if is_close.sum() < MIN_CLOSE_COUNT and 2 * is_close.sum() <= max(len(records), len(earlier)):
        is_close[is_close] = list(map(_may_differ_by_rounding, costs[is_close], earlier_costs[is_close]))
    return 2 * int(is_close.sum()) > len(is_close)


def _may_differ_by_rounding(cost: float, other_cost: float) -> bool:
    """Return whether one cost is the other, rounded up or down to fewer `decimals`, or is unknown."""
    for decimals in range(MAX_DECIMALS + 1):
        if round(cost, decimals) == cost or round(other_cost, decimals) == other_cost:
            return not round(abs(cost - other_cost) * 10**decimals, 6) >= 1
    return True


class RepeatFilter:
    """Finds the summaries that a new one may repeat, with 5 bytes of memory for each of their records.

    It keeps each record's lane exactly, and its cost as a bucket modulo 255. It therefore counts the shared
    lanes as `is_repeat` does and at least as many close costs, so it has no false negatives.
    """

    def __init__(self) -> None:
        self.summary_keys: list[str] = []
        self._summary_ends = array("I")
        self._lane_ids = array("I")
        self._buckets = array("B")
        self._known_keys = np.empty(0, np.uint64)
        """The sorted keys of the lanes that have an ID."""
        self._known_ids = np.empty(0, np.uint32)

    def add_summary(self, summary_key: str, summary: bytes) -> None:
        lane_ids, buckets = self._reduce_summary(summary)
        self._lane_ids.frombytes(lane_ids.tobytes())
        self._buckets.frombytes(buckets.tobytes())
        self._summary_ends.append(len(self._buckets))
        self.summary_keys.append(summary_key)

    def find_candidates(self, summary: bytes) -> list[str]:
        lane_ids, buckets = self._reduce_summary(summary)
        buckets_by_id = np.full(len(self._known_ids), _ABSENT, np.int16)
        buckets_by_id[lane_ids] = buckets
        columns = map(np.asarray, (self._summary_ends, self._lane_ids, self._buckets))
        is_candidate = _compare_buckets(buckets_by_id, *columns)
        return [self.summary_keys[index] for index in np.flatnonzero(is_candidate)]

    def _reduce_summary(self, summary: bytes) -> tuple[NDArray[np.uint32], NDArray[np.uint8]]:
        """Return each record's lane ID and bucket. A new lane gets the next ID."""
        records = np.frombuffer(summary, _RECORD_TYPE)
        keys = records["lane_key"]
        positions = self._known_keys.searchsorted(keys)
        is_new = positions == self._known_keys.searchsorted(keys, side="right")
        if is_new.any():
            new_ids = len(self._known_ids) + np.arange(is_new.sum())
            self._known_keys = np.insert(self._known_keys, positions[is_new], keys[is_new])
            self._known_ids = np.insert(self._known_ids, positions[is_new], new_ids)
            positions = self._known_keys.searchsorted(keys)
        logarithms = np.log(np.maximum(np.abs(records["cost"]), sys.float_info.min))
        buckets = np.nan_to_num(np.floor(logarithms / _BUCKET_WIDTH) % _BUCKET_COUNT, nan=_UNKNOWN)
        return self._known_ids[positions], buckets.astype(np.uint8)


@compile_kernel(numba.int16[::1], numba.uint32[::1], numba.uint32[::1], numba.uint8[::1])
def _compare_buckets(
    buckets_by_id: NDArray[np.int16],
    summary_ends: NDArray[np.uint32],
    lane_ids: NDArray[np.uint32],
    buckets: NDArray[np.uint8],
) -> NDArray[np.bool_]:
    """Return for each summary whether most of its shared lanes have an equal or adjacent bucket."""
    is_candidate = np.empty(len(summary_ends), np.bool_)
    start = 0
    for summary_index, end in enumerate(summary_ends):
        summary_ids, summary_buckets = lane_ids[start:end], buckets[start:end]
        shared_count = close_count = 0
        for index in range(len(summary_ids)):
            bucket = buckets_by_id[summary_ids[index]]
            shared_count += bucket != _ABSENT
            distance = abs(bucket - summary_buckets[index])
            is_close = (distance <= 1) | (distance == _BUCKET_COUNT - 1)
            is_unknown = (bucket == _UNKNOWN) | (summary_buckets[index] == _UNKNOWN)
            close_count += (bucket != _ABSENT) & (is_close | is_unknown)
        is_candidate[summary_index] = 2 * close_count > shared_count
        start = end
    return is_candidate
