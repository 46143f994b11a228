"""The values of a session that the readers compare with a member's own, and their coarse replacements."""

import re
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import hash_rows, hash_strings
from peermean.crypto.hashing import compute_digest
from peermean.statistics.lane_text import LaneText, get_lane_text
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.statistics.submission import replace_ranges

LIMIT_NAMES = (
    "min",
    "max",
    "max_volume",
    "the range or max_slope of the curve",
    "the lane names that a number can match",
)
"""The rows of a matrix of limits, which has one column per lane, and NaN where nothing is compared."""
MIN_ROW, MAX_ROW, VOLUME_ROW, CURVE_ROW, NAMES_ROW = range(len(LIMIT_NAMES))
"""The last two rows hold digests, because nothing can round them. A curve is tabulated over its range. The
readers look for misplaced lanes in every cell, so a name with a number is compared with a file's values."""
_NUMBER_IN_NAME = re.compile(r"[0-9](?:(?<![^\W_].)|(?<=[a-z]{3}.)(?<![^\W_]....))[^\0]*\0")
"""From a word's leading digit to the end of the normalized name. A currency code may precede an amount."""

LaneIds = NDArray[np.uint64]


class SortedLanes(NamedTuple):
    """`ids` ascend, and `order` has the catalog index of each."""

    ids: LaneIds
    order: NDArray[np.intp]


class LimitChanges(NamedTuple):
    """`lower` and `upper` enclose each limit with the nearest approved limits or powers of two."""

    is_changed: BooleanArray
    lower: FloatArray
    upper: FloatArray


def build_limits(spec: SessionSpec) -> FloatArray:
    limits = np.full((len(LIMIT_NAMES), spec.lane_count), np.nan)
    if spec.objective is not None and spec.needs_curves:
        bounds = np.ascontiguousarray(spec.catalog.bounds.T, "<f8").view("<u4")
        slopes = np.full((spec.lane_count, 1), spec.objective.max_slope, "<f8").view("<u4")
        digests = hash_rows(bounds, slopes, 0)
        limits[CURVE_ROW] = digests[:, 0] * 2.0**16 + (digests[:, 1] >> 16)  # A float holds 48 bits exactly.
    else:
        limits[[MIN_ROW, MAX_ROW]] = spec.catalog.bounds
    if spec.needs_volumes and spec.mode == "exact":
        limits[VOLUME_ROW] = spec.max_volume
    limits[NAMES_ROW] = _compute_names_digest(get_lane_text(spec.catalog), bool(spec.markets))
    return limits


@lru_cache(maxsize=2)
def sort_lanes(names: LaneText) -> SortedLanes:
    """Identify a lane by its normalized name, or as the readers do by its exact one if lanes share that."""
    ids = hash_strings(names.normalized_text).view("<u8")[:, 0]
    order = np.argsort(ids)
    if len(positions := np.flatnonzero(np.diff(ids[order]) == 0)):
        indexes = np.union1d(order[positions], order[positions + 1])
        ids[indexes] = ~names.keys[indexes]  # Complemented, because an exact name can be a normalized one.
        order = np.argsort(ids)
    return SortedLanes(ids[order], order)


def find_lane_indexes(sorted_ids: LaneIds, target_ids: LaneIds) -> NDArray[np.int64]:
    """Return for each of `target_ids` its index in `sorted_ids`, or -1."""
    indexes = sorted_ids.searchsorted(target_ids)
    return np.where(sorted_ids.take(indexes, mode="clip") == target_ids, indexes, -1)


def compare_limits(limits: FloatArray, approved_matrices: Iterable[FloatArray]) -> LimitChanges:
    """A limit is changed if `approved_matrices` have values in its position, and none is equal."""
    is_approved = np.isnan(limits)
    lower, upper = np.full((2, *limits.shape), np.nan)
    for approved in approved_matrices:
        is_approved |= approved == limits
        np.fmax(lower, approved, out=lower, where=approved < limits)
        np.fmin(upper, approved, out=upper, where=approved > limits)
    is_changed = ~(is_approved | (np.isnan(lower) & np.isnan(upper)))
    changes, changed_limits = LimitChanges(is_changed, limits.copy(), limits.copy()), limits[is_changed]
    changes.lower[is_changed] = np.fmax(lower[is_changed], _round_down(changed_limits))
    changes.upper[is_changed] = np.fmin(upper[is_changed], -_round_down(-changed_limits))
    return changes


def list_coarse_specs(spec: SessionSpec, changes: LimitChanges) -> list[SessionSpec]:
    """Return `spec` with its changed ranges and `max_volume` rounded inward, and rounded outward."""
    if not changes.is_changed[:CURVE_ROW].any():
        return []
    specs = []
    for minimums, maximums in ((changes.upper, changes.lower), (changes.lower, changes.upper)):
        coarse = replace_ranges(spec, np.array([minimums[MIN_ROW], maximums[MAX_ROW]]))
        if changes.is_changed[VOLUME_ROW].any():
            max_volume = int(maximums[VOLUME_ROW, changes.is_changed[VOLUME_ROW]].min())
            coarse = msgspec.structs.replace(coarse, max_volume=max_volume)
        specs.append(coarse)
    return specs


@lru_cache(maxsize=2)
def _compute_names_digest(names: LaneText, has_markets: bool) -> int:
    """Identify the names that a number can match. Markets can turn a number into a part of any name."""
    marked = np.frombuffer(_NUMBER_IN_NAME.sub("\1", names.normalized_text.decode()).encode(), np.uint8)
    has_number = marked[marked <= 1] == 1  # One terminator per name.
    selected = np.sort(names.keys[has_number | has_markets])
    return int.from_bytes(compute_digest("numeric names", selected.tobytes())[:6])


def _round_down(values: FloatArray) -> FloatArray:
    """Return the largest power of two, negated power of two or 0 that is at most each value."""
    fractions, exponents = np.frexp(values)
    return np.asarray(np.ldexp(np.floor(2 * fractions) / 2, exponents))
