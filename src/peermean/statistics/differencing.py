"""Detection of repeated data.

Two exact sums over the same costs whose counted sets differ by one member reveal that member. A node
therefore keeps a summary of each submission and compares new ones against it. A summary stays on the
member's own node and is as private as the submission.

Lanes are matched by name and costs by value, so reordering the catalog, changing `decimals`, or adding
and removing lanes does not hide a repeat.
"""

import hashlib

import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import compile_kernel
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

RELATIVE_TOLERANCE = 0.001

_RECORD_TYPE = np.dtype([("lane_key", "<u8"), ("cost", "<f8")])
_INPUT_RECORDS = numba.types.Array(numba.from_dtype(_RECORD_TYPE), 1, "C", readonly=True)


def summarize_submission(spec: SessionSpec, submission: Submission) -> bytes:
    """Return a record of 16 bytes for each served lane, sorted by the hash of the lane's name."""
    indexes = np.flatnonzero(submission.present)
    keys = b"".join(_hash_lane_name(spec.lane_names[index]) for index in indexes.tolist())
    lane_keys, first_indexes = np.unique(np.frombuffer(keys, "<u8"), return_index=True)
    records = np.empty(len(lane_keys), _RECORD_TYPE)
    records["lane_key"] = lane_keys
    records["cost"] = submission.costs[indexes[first_indexes]] / spec.scale
    return records.tobytes()


def is_repeat(summary: bytes, earlier_summary: bytes) -> bool:
    """Return whether more than half of the lanes in both submissions have the same cost within 0.1%."""
    records, earlier = np.frombuffer(summary, _RECORD_TYPE), np.frombuffer(earlier_summary, _RECORD_TYPE)
    shared_count, close_count = _count_matches(records, earlier)
    return 2 * close_count > shared_count


@compile_kernel(_INPUT_RECORDS, _INPUT_RECORDS)
def _count_matches(records: NDArray[np.void], earlier: NDArray[np.void]) -> tuple[int, int]:
    """Merge two sorted summaries. Return the number of shared lanes, and of those with close costs."""
    shared_count = close_count = index = earlier_index = 0
    while index < len(records) and earlier_index < len(earlier):
        key, earlier_key = records[index]["lane_key"], earlier[earlier_index]["lane_key"]
        if key == earlier_key:
            cost, earlier_cost = records[index]["cost"], earlier[earlier_index]["cost"]
            shared_count += 1
            close_count += abs(cost - earlier_cost) <= RELATIVE_TOLERANCE * abs(earlier_cost)
        index += key <= earlier_key
        earlier_index += earlier_key <= key
    return shared_count, close_count


def _hash_lane_name(name: str) -> bytes:
    return hashlib.blake2s(name.strip().casefold().encode(), digest_size=8).digest()
