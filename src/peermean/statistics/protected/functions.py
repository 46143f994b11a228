"""Evaluates a cost function for a protected session on the function's own domain, also outside the range.

A table that ended with the range would have a bend at a public price, whose product with the persistent
factor reveals that factor. The domain ends where the function raises, is not finite or stops being convex.
`curves` has reported such errors within the range before. Prices are in units of cost.
"""

import math
from collections.abc import Callable

import numpy as np

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.prices import DIFFERENCE_STEP
from peermean.statistics.spec import FloatArray

_MAX_PRICE = 2.0**53
_RELATIVE_RESOLUTION = 2**-30
# A slope may fall by this fraction of its magnitude, which rounding errors cause.
_SLOPE_TOLERANCE = 1e-3


@np.errstate(all="ignore")
def find_minimizer(lane: LaneSpec, function: Callable[[float], float]) -> float:
    """Return the minimizer, or the end of the range beyond which the function has none."""
    lower, upper, end = lane.min, lane.max, None
    if _compute_slope(function, upper) < 0:
        lower, upper, end = upper, _MAX_PRICE, upper
    elif _compute_slope(function, lower) >= 0:
        lower, upper, end = -_MAX_PRICE if lower < 0 else 0, lower, lower
    interval = lower, upper
    while upper - lower > _RELATIVE_RESOLUTION * max(abs(lower), 1):
        middle = (lower + upper) / 2
        slope = _compute_slope(function, middle)
        # A price without a slope is farther from the range than the minimizer.
        is_below = not slope >= 0 if middle < lane.min else slope < 0
        lower, upper = (middle, upper) if is_below else (lower, middle)
    is_at_limit = min(abs(lower - limit) for limit in interval) <= 2 * _compute_step(lower)
    return end if end is not None and is_at_limit else lower


@np.errstate(all="ignore")
def tabulate_slopes(lane: LaneSpec, function: Callable[[float], float], grid: FloatArray) -> FloatArray:
    """Return the slopes on `grid`, centered on the minimizer. Beyond the domain they continue linearly."""
    start = stop = middle = len(grid) // 2
    slopes = np.array([_compute_slope(function, price, grid.item(middle)) for price in grid.tolist()])
    if grid[middle] in (lane.min, lane.max):
        # `MemberInputs` recognizes a function without a minimizer by slopes that never change their sign.
        slopes[(grid < lane.min) | (grid > lane.max)] = np.nan
    is_rising = np.diff(slopes) >= -_SLOPE_TOLERANCE * np.abs(slopes[1:])
    # Within the range, a falling slope has passed the check of convexity as a rounding error.
    is_rising |= (lane.min <= grid[:-1]) & (grid[1:] <= lane.max) & np.isfinite(np.diff(slopes))
    start -= int(np.logical_and.accumulate(is_rising[:middle][::-1]).sum())
    stop += int(np.logical_and.accumulate(is_rising[middle:]).sum()) + 1
    prices, slopes = grid[start:stop], np.maximum.accumulate(np.nan_to_num(slopes[start:stop]))
    curvatures = np.gradient(slopes, prices) if slopes[0] < 0 < slopes[-1] else np.zeros(len(prices))
    indexes = np.clip(np.arange(len(grid)) - start, 0, len(prices) - 1)
    extended: FloatArray = slopes[indexes] + curvatures[indexes] * (grid - prices[indexes])
    return extended


def _compute_step(price: float) -> float:
    return DIFFERENCE_STEP * max(abs(price), 1)


def _compute_slope(function: Callable[[float], float], price: float, minimizer: float = 0) -> float:
    """Return a one-sided difference at an end of the domain, and NaN beyond it."""
    step = max(_compute_step(price), _compute_step(minimizer))
    for start, stop in ((price - step, price + step), (price - step, price), (price, price + step)):
        try:
            slope = float((function(stop) - function(start)) / (stop - start))
        except Exception:  # The member's code need not accept prices outside the range.
            continue
        if math.isfinite(slope):
            return slope
    return math.nan
