"""The knots of the histogram of volumes that a weighted price has. Only `price_margin` uses it.

It shows how much volume the cap hides, and not whose cost that volume belongs to. A band of outcome
format 5 has it a second time for the members with a distant cost (journal/bugs/distant-volumes.md).
"""

import numpy as np

from peermean.statistics.protected.bands import has_price_table
from peermean.statistics.spec import FloatArray, SessionSpec

# A huge catalog has the larger ratio, so that its vector fits in a frame.
_KNOT_RATIO, _COARSE_KNOT_RATIO, _MAX_FINE_LANE_COUNT = 3, 9, 30_000
# A band's knots start at the cap. Their thresholds take one element.
_BAND_KNOT_COUNT = 6
MIN_DISTANCE, DISTANCE_NOISE = 0.24, 0.07
"""A cost is distant if it is the first share from the center, after a fresh factor of up to the second."""


def count_volume_knots(spec: SessionSpec, has_band: bool) -> int:
    """Return 1, which needs no threshold, if the session has no weighted quadratic price."""
    if spec.objective is None or has_price_table(spec):
        return 1
    knot_count = 1
    while _get_knot_ratio(spec) ** (knot_count - 1) < (spec.max_volume or 1):
        knot_count += 1
    return min(knot_count, _BAND_KNOT_COUNT) if has_band else knot_count


def place_volume_knots(spec: SessionSpec, knot_count: int, first_knots: FloatArray) -> FloatArray:
    ratios = _get_knot_ratio(spec) ** np.arange(knot_count)[:, np.newaxis]
    knots: FloatArray = np.minimum(ratios * first_knots, spec.max_volume or 1)
    return knots


def _get_knot_ratio(spec: SessionSpec) -> int:
    return _KNOT_RATIO if spec.lane_count <= _MAX_FINE_LANE_COUNT else _COARSE_KNOT_RATIO
