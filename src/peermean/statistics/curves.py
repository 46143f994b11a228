"""Tabulates a member's convex cost curves, given as points or as functions, into a Submission.

Prices are in units of cost (not fixed point). Only the slopes at grid prices are kept, so
a constant added to a curve changes nothing. Each lane's `costs` entry is the price that the member
prefers, the curve's minimizer, to which `mean` and the other statistics apply.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.grids import compute_grid, compute_relative_grid, compute_relative_grid_size
from peermean.statistics.pricing.prices import DIFFERENCE_STEP
from peermean.statistics.protected.bands import compute_min_magnitudes
from peermean.statistics.protected.functions import find_minimizer, select_minimizer, tabulate_slopes
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.statistics.submission import Submission, validate_submission

# A function from price to cost, or (price, cost) points joined by lines and extended linearly.
Curve = Callable[[float], float] | Sequence[tuple[float, float]]

# A slope may fall by this fraction of the curve's steepest slope before the curve counts as not convex.
CONVEXITY_TOLERANCE = 1e-4
# One steep segment must not excuse the others. So the fall is also limited to the first of these fractions of
# the slope itself, plus what the second one of the costs changes, as rounding to float32 can.
_LOCAL_CONVEXITY_TOLERANCE, _COST_TOLERANCE = 0.01, 2**-21
# Of a function's steepest slope. Terms that cancel leave such errors where its value is 0.
_CANCELLATION_TOLERANCE = 1e-8
# The same for points, as a fraction of their largest cost. The limit keeps a barrier from raising it.
_FLOAT_TOLERANCE, _MAX_FLOAT_ERROR = 1e-14, 1e-9
# Points may be rounded to this many significant digits, as by `%g`. That excuses a fall of up to
# `_SIGNIFICANT_DIGIT_TOLERANCE` of the steepest slope.
_SIGNIFICANT_DIGIT_COUNTS, _SIGNIFICANT_DIGIT_TOLERANCE = (6, 7, 8), 0.1


def tabulate_curves(spec: SessionSpec, curves: Mapping[str, Curve]) -> Submission:
    """Return the submission with `curves`, by lane name. Raise InvalidInputError for an invalid curve."""
    if spec.objective is None or not spec.needs_curves:
        raise InvalidInputError('the session has no objective of type "curve"')
    grid = compute_grid(spec, spec.objective.grid_size).T / spec.scale
    present = np.zeros(spec.lane_count, bool)
    minimizers, slopes = np.zeros(spec.lane_count), np.zeros(grid.shape)
    resolution = np.inf if spec.mode == "protected" else 1 / spec.scale
    for name, curve in curves.items():
        if name not in spec.lane_indexes:
            raise InvalidInputError(f"lane {name!r} is not in the session's catalog")
        index = spec.lane_indexes[name]
        lane = spec.lanes[index]
        present[index] = True
        if callable(curve):
            slopes[index], minimizer = _tabulate_function(lane, curve, grid[index], resolution)
            if spec.mode == "protected":
                minimizer = find_minimizer(lane, curve)
        else:
            slopes[index], (minimizer, highest) = _tabulate_points(lane, curve, grid[index])
            if spec.mode == "protected":
                minimizer = select_minimizer(minimizer, highest)
        # A protected session applies the range itself, after the noise.
        is_kept = spec.mode == "protected" and abs(minimizer) * spec.scale < 2**53
        minimizers[index] = minimizer if is_kept else min(max(minimizer, lane.min), lane.max)
    submission = Submission(present, np.rint(minimizers * spec.scale).astype(np.int64), slopes=slopes)
    validate_submission(spec, submission)
    if spec.mode != "protected":
        return submission
    # `MemberInputs` compares a minimizer that the range has cut with the range's end.
    is_at_end = (minimizers == spec.bounds / spec.scale).any(axis=0)
    remainders = np.where(is_at_end, 0, minimizers * spec.scale - submission.costs)
    return _tabulate_around_minimizers(spec, curves, replace(submission, remainders=remainders))


def _tabulate_around_minimizers(
    spec: SessionSpec, curves: Mapping[str, Curve], submission: Submission
) -> Submission:
    size = compute_relative_grid_size(compute_min_magnitudes(spec).max())
    grid = compute_relative_grid(submission.unrounded_costs, size).T / spec.scale
    slopes = np.zeros(grid.shape)
    for name, curve in curves.items():
        index = spec.lane_indexes[name]
        lane = spec.lanes[index]
        if callable(curve):
            slopes[index] = tabulate_slopes(lane, curve, grid[index])
        else:
            slopes[index], _ = _tabulate_points(lane, curve, grid[index])
    # `max_slope` has been checked only within the range.
    max_slope = (spec.objective.max_slope if spec.objective else None) or np.inf
    return replace(submission, slopes=slopes.clip(-max_slope, max_slope))


def _tabulate_function(
    lane: LaneSpec, function: Callable[[float], float], grid: FloatArray, resolution: float
) -> tuple[FloatArray, float]:
    """Return the slopes and the minimizer. `function` is called only within the lane's range."""
    step = DIFFERENCE_STEP * (lane.max - lane.min)

    def compute_slope(price: float, distance: float = step) -> float:
        start, stop = max(price - distance, lane.min), min(price + distance, lane.max)
        return (function(stop) - function(start)) / (stop - start) if stop > start else 0.0

    slopes, costs = (
        np.array(list(map(compute, grid.tolist())), np.float64) for compute in (compute_slope, function)
    )
    errors = _COST_TOLERANCE * np.abs(costs) / (step or 1) + _CANCELLATION_TOLERANCE * np.abs(slopes).max()
    slopes = _require_rising(lane, grid, slopes, errors)
    lower, upper = lane.min, lane.max
    while upper - lower > resolution / 2:
        middle = (lower + upper) / 2
        # A function that rounds its value is flat over `step`. A wider secant locates it up to that width.
        distance = max((upper - lower) / 8, step)
        slack = distance * (distance > step)
        is_below = compute_slope(middle, distance) < 0
        lower, upper = (middle - slack, upper) if is_below else (lower, middle + slack)
    return slopes, (lower + upper) / 2


def _tabulate_points(
    lane: LaneSpec, points: Sequence[tuple[float, float]], grid: FloatArray
) -> tuple[FloatArray, tuple[float, float]]:
    """Return the slopes, and the lowest and highest minimizer.

    A point has the mean slope of both sides, but at an end of `grid` that of the inner side.
    """
    if len(points) < 2:
        raise InvalidInputError(f"lane {lane.lane!r}: a curve needs at least 2 points, not {len(points)}")
    prices, costs = np.array(sorted(tuple(map(float, point)) for point in points)).T
    if not (np.isfinite(prices).all() and np.isfinite(costs).all()):
        raise InvalidInputError(f"lane {lane.lane!r}: a price or cost of the curve is not finite")
    for price in prices[1:][np.diff(prices) == 0][:1]:
        raise InvalidInputError(f"lane {lane.lane!r}: the curve has several points at price {price:g}")
    widths, magnitudes = np.diff(prices), np.maximum(np.abs(costs[:-1]), np.abs(costs[1:]))
    precision = max((10.0**-count for count in range(16) if (costs.round(count) == costs).all()), default=0)
    precision += min(_FLOAT_TOLERANCE * magnitudes.max(), _MAX_FLOAT_ERROR)
    errors = (_COST_TOLERANCE * magnitudes + precision) / widths
    secants = np.diff(costs) / widths
    digit_errors = _bound_digit_errors(prices, costs) if (secants[1:] < secants[:-1]).any() else 0.0
    secants = _require_rising(lane, prices[:-1], secants, errors, digit_errors)
    left, right = (np.searchsorted(prices[1:-1], grid, side) for side in ("left", "right"))
    left[0], right[-1] = right[0], left[-1]
    breakpoints = [-np.inf, *prices[1:-1], np.inf]
    ends = breakpoints[np.count_nonzero(secants < 0)], breakpoints[np.count_nonzero(secants <= 0)]
    return (secants[left] + secants[right]) / 2, ends


def _bound_digit_errors(prices: FloatArray, costs: FloatArray) -> FloatArray:
    """Return how much rounding the points to their significant digits can have changed each slope."""

    def bound_difference_errors(values: FloatArray) -> FloatArray:
        scales = 10.0 ** np.floor(np.log10(np.abs(values).clip(min=1e-300)))
        for digit_count in _SIGNIFICANT_DIGIT_COUNTS:
            units = scales * 10.0 ** (1 - digit_count)
            if (np.abs(values / units - np.rint(values / units)) < 1e-6).all():
                return np.asarray((units[:-1] + units[1:]) / 2)
        return np.zeros(len(values) - 1)

    widths = np.diff(prices)
    price_errors = np.abs(np.diff(costs) / widths) * bound_difference_errors(prices)
    return np.asarray((bound_difference_errors(costs) + price_errors) / widths)


def _require_rising(
    lane: LaneSpec,
    prices: FloatArray,
    slopes: FloatArray,
    rounding_errors: FloatArray,
    digit_errors: FloatArray | float = 0.0,
) -> FloatArray:
    """Return `slopes` with rounding errors evened out, or raise if they show a curve that is not convex.

    `rounding_errors` bound what the precision of the costs can have changed in each slope, and
    `digit_errors` what a limited number of significant digits can.
    """
    for price in prices[~np.isfinite(slopes)][:1]:
        raise InvalidInputError(f"lane {lane.lane!r}: the curve is not finite near price {price:g}")
    rising = np.maximum.accumulate(slopes)
    digit_errors = np.minimum(digit_errors, _SIGNIFICANT_DIGIT_TOLERANCE / 2 * np.abs(slopes).max())
    errors = _LOCAL_CONVEXITY_TOLERANCE / 2 * np.abs(slopes) + rounding_errors + digit_errors
    is_falling = np.maximum.accumulate(slopes - errors) > slopes + errors
    # Small whole costs look coarsely rounded, so rounding excuses at most the local tolerance.
    limits = np.abs(slopes).max() * np.array([CONVEXITY_TOLERANCE, _LOCAL_CONVEXITY_TOLERANCE])
    falls = np.maximum.accumulate(slopes - digit_errors) - (slopes + digit_errors)
    is_falling |= falls > np.clip(2 * rounding_errors, *limits)
    for index in np.flatnonzero(is_falling)[:1]:
        raise InvalidInputError(
            f"lane {lane.lane!r}: the curve is not convex: its slope falls from {rising[index]:g} to "
            f"{slopes[index]:g} at price {prices[index]:g}"
        )
    return rising
