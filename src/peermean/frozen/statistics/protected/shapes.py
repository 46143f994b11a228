"""A cost curve as a *shape*: its absolute slopes at four offsets from its minimizer, over the largest.

A shape has no unit and no location. The member's level gives the location, with all of its noise, and its
steepness is a weight. Each slope is rounded to a nearly geometric scale and sent in unary, so the sums are
histograms. The lane's shape is their trimmed mean, which limits a liar relative to the others on each side.
"""

import numpy as np

from peermean.crypto.modular import INPUT_FLOAT_MATRIX, compile_kernel
from peermean.frozen.statistics.protected.bands import BASE_HALF_WIDTH
from peermean.frozen.statistics.spec import FloatArray

# Relative to the minimizer's magnitude. The slope is linear between them and 0, and constant beyond them.
NEAR_OFFSET, _FAR_OFFSET = 0.1, BASE_HALF_WIDTH
SHAPE_OFFSETS = np.array([-_FAR_OFFSET, -NEAR_OFFSET, NEAR_OFFSET, _FAR_OFFSET])[:, np.newaxis]
# The slope of each level. The first is positive, so that a sum of curves has one minimizer.
SHAPE_SLOPES = np.array([1 / 4096, 1 / 256, 1 / 64, 1 / 24, 0.1, 0.2, 0.33, 0.5, 0.72, 1])
SHAPE_STEPS = len(SHAPE_SLOPES) - 1
_TRIMMED_SHARE, _MAX_TRIMMED_COUNT = 0.2, 12
# The rise of a cubic's slope between both offsets, in near slopes. A larger one is taken for a corner.
_MAX_RISE = 8


def locate_shapes(slopes: FloatArray) -> FloatArray:
    """Return the fractional levels of the curves that have `slopes` at `SHAPE_OFFSETS`."""
    slopes = np.maximum(slopes * np.sign(SHAPE_OFFSETS), np.finfo(np.float64).tiny)
    slopes /= slopes.max(axis=0)
    levels = np.searchsorted(SHAPE_SLOPES[1:-1], slopes)
    fractions: FloatArray = (slopes - SHAPE_SLOPES[levels]) / np.diff(SHAPE_SLOPES)[levels]
    fractional_levels: FloatArray = levels + np.maximum(fractions, 0)
    return fractional_levels


def average_shapes(sums: FloatArray, counts: FloatArray) -> FloatArray:
    """Return the trimmed mean. `sums` counts the members above each level, by offset, level and lane."""
    trimmed_counts = np.minimum(_TRIMMED_SHARE * counts, _MAX_TRIMMED_COUNT)
    shares: FloatArray = np.clip((sums - trimmed_counts) / (counts - 2 * trimmed_counts), 0, 1)
    return _integrate_levels(shares)


def bound_shapes(sums: FloatArray, counts: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return convex shapes whose signed slopes are at most, and at least, those of every contributor."""
    flattest, steepest = (_integrate_levels(np.where(item, 1.0, 0.0)) for item in (sums >= counts, sums > 0))
    flattest[1:3], steepest[::3] = (
        np.minimum(flattest[1:3], flattest[::3]),
        np.maximum(steepest[1:3], steepest[::3]),
    )
    return np.vstack([steepest[:2], flattest[2:]]), np.vstack([flattest[:2], steepest[2:]])


def _integrate_levels(shares: FloatArray) -> FloatArray:
    parts = shares * np.diff(SHAPE_SLOPES)[:, np.newaxis]
    slopes: FloatArray = SHAPE_SLOPES[0] + np.add.accumulate(parts, axis=1)[:, -1]
    return slopes


@compile_kernel(*[INPUT_FLOAT_MATRIX] * 5)
def sum_distant_slopes(
    prices: FloatArray,
    minimizers: FloatArray,
    magnitudes: FloatArray,
    weights: FloatArray,
    shapes: FloatArray,
) -> FloatArray:
    """Return what `sum_slopes` lacks if each side keeps its curvature beyond the outer offset."""
    slopes = np.zeros(prices.shape)
    for index in range(len(minimizers)):
        for lane in range(prices.shape[1]):
            weight = weights[index, lane] / (_FAR_OFFSET - NEAR_OFFSET)
            falling = min(shapes[0, lane] - shapes[1, lane], _MAX_RISE * shapes[1, lane])
            rising = min(shapes[3, lane] - shapes[2, lane], _MAX_RISE * shapes[2, lane])
            for row in range(len(prices) if weight else 0):
                offset = (prices[row, lane] - minimizers[index, lane]) / magnitudes[index, lane]
                curvature = -max(falling, 0.0) if offset < 0 else max(rising, 0.0)
                slopes[row, lane] += weight * curvature * max(abs(offset) - _FAR_OFFSET, 0.0)
    return slopes


@compile_kernel(*[INPUT_FLOAT_MATRIX] * 5)
def sum_slopes(
    prices: FloatArray,
    minimizers: FloatArray,
    magnitudes: FloatArray,
    weights: FloatArray,
    shapes: FloatArray,
) -> FloatArray:
    """Return the summed slope at `prices` of one curve of `shapes` for each row of the other arguments."""
    slopes = np.zeros(prices.shape)
    for index in range(len(minimizers)):
        for lane in range(prices.shape[1]):
            weight = weights[index, lane]
            for row in range(len(prices) if weight else 0):
                offset = (prices[row, lane] - minimizers[index, lane]) / magnitudes[index, lane]
                near, far = shapes[2, lane], shapes[3, lane]
                if offset < 0:
                    offset, near, far = -offset, -shapes[1, lane], -shapes[0, lane]
                far_share = min(max(offset - NEAR_OFFSET, 0.0) / (_FAR_OFFSET - NEAR_OFFSET), 1.0)
                slopes[row, lane] += weight * (
                    near * min(offset / NEAR_OFFSET, 1.0) + (far - near) * far_share
                )
    return slopes


def bound_convex_slopes(shapes: FloatArray, sign: int) -> FloatArray:
    """Return the lowest slopes (`sign` -1) or the highest that convexity allows between the offsets and 0.

    The first and the last of the six rows continue the slopes at the outer offsets.
    """
    slopes = np.insert(np.sign(SHAPE_OFFSETS) * shapes, 2, 0, axis=0)
    return np.vstack([slopes[:1], slopes] if sign < 0 else [slopes, slopes[-1:]])


@compile_kernel(*[INPUT_FLOAT_MATRIX] * 5)
def sum_step_slopes(
    prices: FloatArray,
    minimizers: FloatArray,
    magnitudes: FloatArray,
    weights: FloatArray,
    steps: FloatArray,
) -> FloatArray:
    """Like `sum_slopes`, for `steps` from `bound_convex_slopes`."""
    slopes = np.zeros(prices.shape)
    for index in range(len(minimizers)):
        for lane in range(prices.shape[1]):
            weight = weights[index, lane]
            for row in range(len(prices) if weight else 0):
                offset = (prices[row, lane] - minimizers[index, lane]) / magnitudes[index, lane]
                step = int(abs(offset) > NEAR_OFFSET) + int(abs(offset) > _FAR_OFFSET)
                slopes[row, lane] += weight * steps[2 - step if offset < 0 else 3 + step, lane]
    return slopes
