"""Evaluates a cost function for a protected session on the function's own domain, also outside the range.

A table that ended with the range would have a bend at a public price, whose product with the persistent
factor reveals that factor. The domain ends where the function raises, is not finite or stops being convex.
`curves` has reported such errors within the range before. Prices are in units of cost.
"""

import math
import operator
from collections.abc import Callable

import numpy as np

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.pricing.prices import DIFFERENCE_STEP
from peermean.statistics.spec import FloatArray

_MAX_PRICE = 2.0**53
_RELATIVE_RESOLUTION = 2**-30
# A slope may fall by this fraction of its magnitude, which rounding errors cause.
_SLOPE_TOLERANCE = 1e-3
# Relative to the price. A function in float32 needs it. Only a minimizer's last digits need a finer step.
_COARSE_STEP = 2**-10
_STEP_GROWTH = 16
# Relative to its middle. A shape reaches little of a wider flat bottom, so its lower corner says more.
_MAX_FLAT_WIDTH = 0.45


def select_minimizer(lowest: float, highest: float) -> float:
    """Return the minimizer that locates a curve's flat bottom, whose ends may be infinite.

    Only the slopes near it are sent, so a curve with one corner needs that corner.
    """
    if math.isinf(lowest) or math.isinf(highest):
        return highest if math.isfinite(highest) else lowest
    middle = (lowest + highest) / 2
    return middle if highest - lowest <= _MAX_FLAT_WIDTH * abs(middle) else lowest


@np.errstate(all="ignore")
def find_minimizer(lane: LaneSpec, function: Callable[[float], float]) -> float:
    """Return the minimizer, or the end of the range beyond which the function has none."""

    def compute_adjacent_slope(price: float, direction: int) -> float:
        step = _compute_step(price, _COARSE_STEP)
        return _compute_slope(function, price + 2 * direction * step, step)

    minimizer = lowest = _find_corner(lane, function, operator.lt)
    if lowest < math.inf and compute_adjacent_slope(lowest if lowest > -math.inf else lane.min, 1) == 0:
        highest = _find_corner(lane, function, operator.le)
        # The end of the function's domain is no corner.
        has_lowest = math.isfinite(lowest) and compute_adjacent_slope(lowest, -1) < 0
        if math.isfinite(highest) and compute_adjacent_slope(highest, 1) > 0:
            minimizer = select_minimizer(lowest if has_lowest else -math.inf, highest)
    return minimizer if math.isfinite(minimizer) else min(max(minimizer, lane.min), lane.max)


def _find_corner(
    lane: LaneSpec, function: Callable[[float], float], compare: Callable[[float, float], bool]
) -> float:
    """Return the price below which `compare(slope, 0)` holds, which is infinite if the search finds none."""
    lower, upper, end = lane.min, lane.max, None
    if compare(_compute_slope(function, upper, _compute_step(upper)), 0):
        lower, upper, end = upper, _MAX_PRICE, math.inf
    elif not math.isnan(slope := _compute_slope(function, lower, _compute_step(lower))) and not compare(
        slope, 0
    ):
        lower, upper, end = -_MAX_PRICE if lower < 0 else 0, lower, -math.inf
    interval = lower, upper
    while upper - lower > _RELATIVE_RESOLUTION * max(abs(lower), 1):
        middle = (lower + upper) / 2
        # The slope over this step locates the minimizer only up to the step. A narrow interval needs none.
        reach = min((upper - lower) / 8, _compute_step(middle, _COARSE_STEP))
        slope = _compute_slope(function, middle, max(reach, _compute_step(middle)))
        reach *= reach > _compute_step(middle)
        # A price without a slope is farther from the range than the minimizer.
        is_below = middle < lane.min if math.isnan(slope) else compare(slope, 0)
        lower, upper = (middle - reach, upper) if is_below else (lower, middle + reach)
    is_at_limit = min(abs(lower - limit) for limit in interval) <= 2 * _compute_step(lower)
    return end if end is not None and is_at_limit else lower


@np.errstate(all="ignore")
def tabulate_slopes(lane: LaneSpec, function: Callable[[float], float], grid: FloatArray) -> FloatArray:
    """Return the slopes on `grid`, centered on the minimizer. Beyond the domain they continue linearly."""
    start = stop = middle = len(grid) // 2
    magnitudes = np.maximum(np.abs(grid), abs(grid[middle])).tolist()
    steps = (_compute_step(magnitude, _COARSE_STEP) for magnitude in magnitudes)
    slopes = np.array([_compute_slope(function, *point) for point in zip(grid.tolist(), steps, strict=True)])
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


def _compute_step(price: float, fraction: float = DIFFERENCE_STEP) -> float:
    return max(fraction * abs(price), DIFFERENCE_STEP)


def _compute_slope(function: Callable[[float], float], price: float, step: float) -> float:
    """Return a one-sided difference at an end of the domain, and NaN beyond it."""
    for start, stop in ((price - step, price + step), (price - step, price), (price, price + step)):
        slope = _compute_secant(function, start, stop)
        if math.isfinite(slope):
            return slope or _find_hidden_slope(function, price, step)
    return math.nan


def _find_hidden_slope(function: Callable[[float], float], price: float, step: float) -> float:
    """Return the slope toward the nearest lower value, which rounding hides within `step`, or else 0."""
    for direction in (1, -1):
        distance, slope = step, 0.0
        while slope == 0 and distance < _MAX_PRICE:
            distance *= _STEP_GROWTH
            slope = _compute_secant(function, price, price + direction * distance)
        if direction * slope < 0:
            return slope
    return 0.0


def _compute_secant(function: Callable[[float], float], start: float, stop: float) -> float:
    try:
        return float(function(stop) - function(start)) / (stop - start)
    except Exception:  # The member's code need not accept prices outside the range.
        return math.nan
