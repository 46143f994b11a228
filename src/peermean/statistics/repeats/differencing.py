"""Detection of repeated data.

Two exact sums over the same costs whose counted sets differ by one member reveal that member. A node
therefore keeps a summary of each submission and compares new ones against it. A summary stays on the
member's own node and is as private as the submission.

Lanes are matched by name and costs by value, so reordering the catalog, changing `decimals`, or adding
and removing lanes does not hide a repeat. Nor does respelling a lane or narrowing its range: names are
normalized as the file reader does, and a curve's minimizer that the range has clipped matches any cost.
"""

from hashlib import blake2s

import numpy as np
from numpy.typing import NDArray

from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.validation import MAX_DECIMALS

RELATIVE_TOLERANCE = 0.001
MIN_CLOSE_COUNT = 3
"""Among hundreds of earlier submissions, fewer costs are often within the tolerance by chance."""

_RECORD_TYPE = np.dtype([("lane_key", "<u8"), ("cost", "<f8")])


def summarize_submission(spec: SessionSpec, submission: Submission) -> bytes:
    """Return a record of 16 bytes for each served lane, sorted by the hash of the lane's name."""
    indexes = np.flatnonzero(submission.present)
    names = get_lane_text(spec.catalog).normalized_text.replace(b" ", b"-").split(b"\0")
    keys = np.frombuffer(b"".join([blake2s(names[index]).digest()[:8] for index in indexes.tolist()]), "<u8")
    lane_keys, first_indexes = np.unique(keys, return_index=True)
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
