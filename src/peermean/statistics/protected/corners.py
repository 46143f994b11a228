"""Finds a corner of a cost curve that its shape, which ends 30% from the minimizer, would miss.

Such a curve is a constant slope, the *tilt*, plus a falling part that ends at its lower corner and a rising
part that starts at its upper one. One of the two is the minimizer, and without one they coincide.
The search does not depend on the range, which would let an organizer locate the corner without its noise.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np

from peermean.statistics.protected.shapes import FAR_OFFSET, NEAR_OFFSET, SHAPE_OFFSETS
from peermean.statistics.spec import FloatArray
from peermean.statistics.submission import CORNER_COLUMN_COUNT

_MAX_VALUE = 1e50
# The slope at least doubles at a corner.
_MIN_JUMP = 2
# The slopes at which a corner is sought, largest first: relative to the slope on the minimizer's other side,
# or without one to the smallest slope.
_OPPOSITE_RATIOS = tuple(0.5 / 4**index for index in range(5))
_TILT_RATIOS = tuple(1024 * ratio for ratio in _OPPOSITE_RATIOS)


def describe_corner(
    minimizer: float,
    min_magnitude: float,
    compute_slope: Callable[[float], float],
    find_price: Callable[[float], float],
) -> FloatArray:
    """Return a row of `Submission.corners`, in the unit of `minimizer`. A curve without a corner gets zeros.

    `compute_slope` is NaN outside the curve's domain. `find_price` is its inverse, or infinite.
    """
    for direction in (1, -1):
        for row in _list_corners(minimizer, min_magnitude, compute_slope, find_price, direction):
            if (np.abs(row) <= _MAX_VALUE).all():
                return row
    return np.zeros(CORNER_COLUMN_COUNT)


def _list_corners(
    minimizer: float,
    min_magnitude: float,
    compute_slope: Callable[[float], float],
    find_price: Callable[[float], float],
    direction: int,
) -> Iterator[FloatArray]:
    """Yield the corners on one side of the minimizer. Slopes and offsets are positive in `direction`."""

    def compute_outward_slope(price: float, offset: float) -> float:
        return direction * compute_slope(price + direction * offset * max(abs(price), min_magnitude))

    own_slope, opposite_slope = (compute_outward_slope(minimizer, sign * FAR_OFFSET) for sign in (1, -1))
    if opposite_slope < 0:
        thresholds = [-opposite_slope * ratio for ratio in _OPPOSITE_RATIOS]
        thresholds = [threshold for threshold in thresholds if threshold >= _MIN_JUMP * own_slope]
    else:
        min_slope = own_slope if math.isnan(opposite_slope) else opposite_slope
        thresholds = [min_slope * ratio for ratio in _TILT_RATIOS if min_slope > 0]
    if not thresholds or not math.isfinite(find_price(direction * thresholds[-1])):
        return
    for corner in filter(math.isfinite, (find_price(direction * threshold) for threshold in thresholds)):
        tilt, inner, near, far = (compute_outward_slope(corner, offset) for offset in SHAPE_OFFSETS.flat)
        if near < _MIN_JUMP * inner:
            continue
        shape = np.array([tilt, tilt, near, far])
        if opposite_slope < 0:
            tilt = compute_outward_slope((minimizer + corner) / 2, 0)
            shape[:2] = opposite_slope, compute_outward_slope(minimizer, -NEAR_OFFSET)
            shape = np.minimum(shape, -opposite_slope)  # A barrier must not make the other side negligible.
        yield np.array([corner, direction * tilt, *np.abs(shape - tilt)[::direction]])
