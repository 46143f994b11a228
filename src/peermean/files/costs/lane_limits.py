"""The values of a session that the readers compare with a member's own, and their coarse replacements."""

import re
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.statistics.catalog import LaneNames
from peermean.statistics.names import normalize_name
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
_NUMBER_IN_NAME = re.compile(r"(?<![^\W_])(?:[a-z]{3})?[0-9]")  # A currency code may precede an amount.

LaneIds = NDArray[np.uint64]


class LimitChanges(NamedTuple):
    """`lower` and `upper` enclose each limit with the nearest approved limits or powers of two."""

    is_changed: BooleanArray
    lower: FloatArray
    upper: FloatArray


def build_limits(spec: SessionSpec) -> FloatArray:
    limits = np.full((len(LIMIT_NAMES), spec.lane_count), np.nan)
    if spec.objective is not None and spec.needs_curves:
        for index, bounds in enumerate(spec.catalog.bounds.T.tolist()):
            digest = compute_digest(
                "curve limits", msgspec.msgpack.encode((bounds, spec.objective.max_slope))
            )
            limits[CURVE_ROW, index] = int.from_bytes(digest[:6])  # A float holds 48 bits exactly.
    else:
        limits[[MIN_ROW, MAX_ROW]] = spec.catalog.bounds
    if spec.needs_volumes and spec.mode == "exact":
        limits[VOLUME_ROW] = spec.max_volume
    limits[NAMES_ROW] = _compute_names_digest(spec.catalog.shared_names, bool(spec.markets))
    return limits


@lru_cache(maxsize=4)
def compute_lane_ids(names: LaneNames) -> LaneIds:
    """Identify a lane by its normalized name, or as the readers do by its exact one if lanes share that."""
    normalized_names = list(map(normalize_name, names.names))
    counts = Counter(normalized_names)
    digests = (
        compute_digest("lane", normalized, name if counts[normalized] > 1 else "")[:8]
        for name, normalized in zip(names.names, normalized_names, strict=True)
    )
    return np.frombuffer(b"".join(digests), "<u8")


def find_lane_indexes(source_ids: LaneIds, target_ids: LaneIds) -> NDArray[np.int64]:
    """Return for each of `target_ids` its index in `source_ids`, or -1."""
    order = np.argsort(source_ids)
    indexes = order[np.searchsorted(source_ids[order], target_ids) % len(order)]
    return np.where(source_ids[indexes] == target_ids, indexes, -1)


def compare_limits(limits: FloatArray, approved_matrices: Iterable[FloatArray]) -> LimitChanges:
    """A limit is changed if `approved_matrices` have values in its position, and none is equal."""
    lower, upper = _round_down(limits), -_round_down(-limits)
    is_compared, is_approved = np.zeros((2, *limits.shape), np.bool_)
    for approved in approved_matrices:
        is_compared |= ~np.isnan(approved + limits)
        is_approved |= approved == limits
        lower = np.where((lower < approved) & (approved < limits), approved, lower)
        upper = np.where((limits < approved) & (approved < upper), approved, upper)
    is_changed = is_compared & ~is_approved
    return LimitChanges(is_changed, np.where(is_changed, lower, limits), np.where(is_changed, upper, limits))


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


@lru_cache(maxsize=4)
def _compute_names_digest(names: LaneNames, has_markets: bool) -> int:
    """Identify the names that a number can match. Markets can turn a number into a part of any name."""
    selected = sorted(
        name for name in names.names if has_markets or _NUMBER_IN_NAME.search(normalize_name(name))
    )
    return int.from_bytes(compute_digest("numeric names", selected)[:6])


def _round_down(values: FloatArray) -> FloatArray:
    """Return the largest power of two, negated power of two or 0 that is at most each value."""
    fractions, exponents = np.frexp(values)
    return np.asarray(np.ldexp(np.floor(2 * fractions) / 2, exponents))
