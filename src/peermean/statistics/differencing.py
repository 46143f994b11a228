"""Detection of repeated data.

Two exact sums over the same costs whose counted sets differ by one member reveal that member. A node
therefore keeps a summary of each submission and compares new ones against it. A summary stays on the
member's own node and is as private as the submission.

Lanes are matched by name and costs by value, so reordering the catalog, changing `decimals`, or adding
and removing lanes does not hide a repeat.
"""

import hashlib

import numpy as np

from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

RELATIVE_TOLERANCE = 0.001

_RECORD_TYPE = np.dtype([("lane_key", "<u8"), ("cost", "<f8")])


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
    if len(records) == 0 or len(earlier) == 0:
        return False
    matches = earlier[np.searchsorted(earlier["lane_key"], records["lane_key"]) % len(earlier)]
    is_shared = matches["lane_key"] == records["lane_key"]
    is_close = np.abs(records["cost"] - matches["cost"]) <= RELATIVE_TOLERANCE * np.abs(matches["cost"])
    return bool(2 * np.count_nonzero(is_shared & is_close) > np.count_nonzero(is_shared))


def _hash_lane_name(name: str) -> bytes:
    return hashlib.blake2s(name.strip().casefold().encode(), digest_size=8).digest()
