"""Kernels that place the knots of each lane, and locate costs between them.

A matrix has a row per knot or segment and a column per lane. All members must get the same bits, so no kernel
allows fast math, and every sum has a fixed order.
"""

import numpy as np

from peermean.crypto.modular import (
    INPUT_FLAGS,
    INPUT_FLOAT_MATRIX,
    INPUT_FLOATS,
    INTEGER,
    compile_inline,
    compile_kernel,
)
from peermean.statistics.spec import BooleanArray, FloatArray

_RANGE_TOLERANCE = 0.08
# The largest ratio of adjacent grid knots, at the low end of a range with too few knots.
_COARSE_GRID_RATIO = 2.7
# The least variance that rounding adds to noise of over one step, in squared steps.
_MIN_ROUNDING_VARIANCE = 0.15


@compile_inline
def clip_value(value: float, lower: float, upper: float) -> float:
    return min(max(value, lower), upper)


@compile_kernel(INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLAGS, INPUT_FLOATS, INTEGER)
def compute_band_prices(
    centers: FloatArray,
    min_magnitudes: FloatArray,
    half_widths: FloatArray,
    is_signed: BooleanArray,
    factors: FloatArray,
    core_count: int,
) -> FloatArray:
    """`factors` has 1, then each outer knot's ratio to the edge of the core. Signed lanes are symmetric."""
    prices = np.empty((2 * len(factors) + core_count - 1, len(centers)))
    core_start, core_stop = len(factors) - 1, len(factors) - 1 + core_count
    for lane in range(len(centers)):
        upper_edge = 1 + half_widths[lane]
        root = np.sqrt(np.sqrt(upper_edge))
        # The power -11/8 makes the core about symmetric, and keeps it positive.
        lower_edge = 1 / (upper_edge * root * np.sqrt(root))
        for index, factor in enumerate(factors):
            upper = prices[core_stop + index, lane] = upper_edge * factor - 1
            prices[core_start - index, lane] = -upper if is_signed[lane] else lower_edge / factor - 1
        lower, upper = prices[core_start, lane], prices[core_stop, lane]
        for index in range(1, core_count):
            prices[core_start + index, lane] = lower + index / core_count * (upper - lower)
    for row in range(len(prices)):
        for lane in range(len(centers)):
            magnitude = max(abs(centers[lane]), min_magnitudes[lane])
            prices[row, lane] = centers[lane] + prices[row, lane] * magnitude
    return prices


@compile_kernel(INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLAGS, INTEGER)
def compute_grid_prices(
    minimums: FloatArray,
    maximums: FloatArray,
    offsets: FloatArray,
    ratios: FloatArray,
    is_linear: BooleanArray,
    size: int,
) -> FloatArray:
    """Unless a lane `is_linear`, its knots plus its offset descend from the maximum by its ratio."""
    prices, coarse_powers = np.empty((size + 1, len(minimums))), np.ones(size)
    for row in range(2, size):
        coarse_powers[row] = coarse_powers[row - 1] * _COARSE_GRID_RATIO
    for lane in range(len(minimums)):
        minimum, width = minimums[lane], maximums[lane] - minimums[lane]
        start = minimum + offsets[lane]
        # Without negative costs, the knot at the minimum moves one unit below it.
        stop, substitute = start + width, minimum - (minimum >= 0)
        prices[size - 1, lane] = maximums[lane]
        for row in range(size - 2, 0, -1):
            stop /= ratios[lane]
            price = min(stop, start * coarse_powers[row]) - offsets[lane]
            if is_linear[lane] or row == 1:
                price = minimum + (row - 1) / (size - 2) * width
            if price <= minimum:  # A ratio that is too large for the range pushes knots below it.
                price, substitute = substitute, substitute - 1
            prices[row, lane] = price
        prices[0, lane] = 2 * prices[1, lane] - prices[2, lane]
        prices[size, lane] = 2 * prices[size - 1, lane] - prices[size - 2, lane]
    return prices


@compile_kernel(INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS, INTEGER)
def compute_mirrored_prices(
    minimums: FloatArray, maximums: FloatArray, offsets: FloatArray, ratios: FloatArray, size: int
) -> FloatArray:
    """On each side of 0, the magnitudes of adjacent knots plus the lane's offset differ by its ratio."""
    prices = np.empty((size + 1, len(minimums)))
    for lane in range(len(minimums)):
        factor, substitute = 1 + abs(maximums[lane]) / offsets[lane], minimums[lane]
        factor = 1 / factor if maximums[lane] < 0 else factor
        prices[size - 1, lane] = maximums[lane]
        for row in range(size - 2, 0, -1):
            factor /= ratios[lane]
            price = offsets[lane] * (factor - 1 if factor >= 1 else 1 - 1 / factor)
            if price <= minimums[lane] or row == 1:
                price, substitute = substitute, substitute - 1
            prices[row, lane] = price
        prices[0, lane] = 2 * prices[1, lane] - prices[2, lane]
        prices[size, lane] = 2 * prices[size - 1, lane] - prices[size - 2, lane]
    return prices


@compile_kernel(INPUT_FLOAT_MATRIX, INPUT_FLOAT_MATRIX, INPUT_FLOATS, INPUT_FLOATS)
def compute_fractional_levels(
    prices: FloatArray, bounds: FloatArray, steps: FloatArray, costs: FloatArray
) -> FloatArray:
    """Return the number of steps below each cost, with the knots at `prices` limited to `bounds`."""
    levels = np.zeros(len(costs))
    for row in range(len(steps)):
        for lane in range(len(costs)):
            start = clip_value(prices[row, lane], bounds[0, lane], bounds[1, lane])
            width = clip_value(prices[row + 1, lane], bounds[0, lane], bounds[1, lane]) - start
            offset, tolerance = costs[lane] - start, _RANGE_TOLERANCE * abs(costs[lane])
            share = 1.0 if offset >= width else clip_value(offset / max(width, 1e-9), 0.0, 1.0)
            # Where the range cuts an outermost segment, a cost that noise may have taken beyond it is inside.
            if width == 0 and row == 0 and offset >= -tolerance:
                share = 1.0
            if width == 0 and row == len(steps) - 1 and offset <= tolerance:
                share = 0.0
            levels[lane] += share * steps[row]
    return levels


@compile_kernel(INPUT_FLOAT_MATRIX, INPUT_FLOAT_MATRIX, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOATS)
def compute_noise_amplitudes(
    prices: FloatArray, bounds: FloatArray, steps: FloatArray, costs: FloatArray, variances: FloatArray
) -> FloatArray:
    """See `ClassEncoding.compute_noise_amplitudes`. `variances` are those of the fresh factors."""
    levels = compute_fractional_levels(prices, bounds, steps, costs)
    reaches, step_sizes, amplitudes = np.empty(len(costs)), np.full(len(costs), np.inf), np.empty(len(costs))
    for lane in range(len(costs)):
        reaches[lane] = np.sqrt(3 * variances[lane]) * max(abs(costs[lane]), 1.0)
    for row in range(len(steps)):
        for lane in range(len(costs)):
            start = clip_value(prices[row, lane], bounds[0, lane], bounds[1, lane])
            stop = clip_value(prices[row + 1, lane], bounds[0, lane], bounds[1, lane])
            is_reached = (start <= costs[lane] + reaches[lane]) & (stop >= costs[lane] - reaches[lane])
            size = (stop - start) / steps[row] if is_reached & (stop > start) else np.inf
            step_sizes[lane] = min(step_sizes[lane], size)
    for lane in range(len(costs)):
        size, fraction = step_sizes[lane] / max(abs(costs[lane]), 1.0), levels[lane] - np.floor(levels[lane])
        step_variance, distance = variances[lane] / (size * size), min(fraction, 1 - fraction)
        # In steps, noise up to `a` at the distance `d` from a knot has a variance of at least
        # `(a^2 + d^2) / 2a - d^2` after the rounding.
        moment = step_variance + distance * distance
        step_count = moment + np.sqrt(max(moment * moment - distance * distance, 0.0))
        amplitude = np.sqrt(3 * max(variances[lane] - _MIN_ROUNDING_VARIANCE * (size * size), 0.0))
        amplitude = step_count * size if step_count <= 1 else amplitude
        amplitudes[lane] = amplitude if fraction * (1 - fraction) < step_variance else 0.0
    return amplitudes


@compile_kernel(INPUT_FLOAT_MATRIX, INPUT_FLOAT_MATRIX)
def integrate_segments(knots: FloatArray, shares: FloatArray) -> FloatArray:
    """Return the first knot plus the sum of each segment's width times its share."""
    totals = np.zeros(knots.shape[1])
    for row in range(len(knots) - 1):
        for lane in range(len(totals)):
            totals[lane] += (knots[row + 1, lane] - knots[row, lane]) * shares[row, lane]
    for lane in range(len(totals)):
        totals[lane] += knots[0, lane]
    return totals


@compile_kernel(
    INPUT_FLOAT_MATRIX, INPUT_FLOATS, INPUT_FLOAT_MATRIX, INPUT_FLOATS, INPUT_FLOATS, INPUT_FLOAT_MATRIX
)
def count_members_beyond(
    knots: FloatArray,
    steps: FloatArray,
    ends: FloatArray,
    centers: FloatArray,
    counts: FloatArray,
    segments: FloatArray,
) -> FloatArray:
    """Average the members below the prices within `ends[:2]`, and above those within `ends[2:]`.

    Return the larger of the two averages.
    """
    below, above = np.zeros(len(counts)), np.zeros(len(counts))
    for row in range(len(segments)):
        for lane in range(len(counts)):
            start, stop = knots[row, lane], knots[row + 1, lane]
            lower_overlap = max(min(stop, ends[1, lane]) - max(start, ends[0, lane]), 0.0)
            upper_overlap = max(min(stop, ends[3, lane]) - max(start, ends[2, lane]), 0.0)
            # Members in one step around the center may differ only in their rounding.
            is_counted = (steps[row] > 1) | (stop <= centers[lane]) | (start >= centers[lane])
            below[lane] += lower_overlap * (counts[lane] - segments[row, lane]) * is_counted
            above[lane] += upper_overlap * segments[row, lane] * is_counted
    for lane in range(len(counts)):
        lower_width, upper_width = ends[1, lane] - ends[0, lane], ends[3, lane] - ends[2, lane]
        above[lane] = max(below[lane] / lower_width, above[lane] / upper_width)
    return above
