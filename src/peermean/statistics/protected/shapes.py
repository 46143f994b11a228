"""A cost curve as a *shape*: its absolute slopes at four offsets from its minimizer, over the largest.

A shape has no unit and no location. The member's level gives the location, with all of its noise, and its
steepness is a weight. Each slope is rounded to a nearly geometric scale and sent in unary, so the sums are
histograms. The lane's shape is their trimmed mean, which limits a liar relative to the others on each side.
A curve with a distant corner has its falling and its rising side at two levels, and a tilt: see `corners`.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.modular import INPUT_FLOAT_MATRIX, compile_kernel
from peermean.statistics.protected.bands import BASE_HALF_WIDTH
from peermean.statistics.spec import FloatArray

# Relative to the minimizer's magnitude. The slope is linear between them and 0, and constant beyond them.
NEAR_OFFSET, FAR_OFFSET = 0.1, BASE_HALF_WIDTH
SHAPE_OFFSETS = np.array([-FAR_OFFSET, -NEAR_OFFSET, NEAR_OFFSET, FAR_OFFSET])[:, np.newaxis]
# The slope of each level. The first is positive, so that a sum of curves has one minimizer.
SHAPE_SLOPES = np.array([1 / 4096, 1 / 256, 1 / 64, 1 / 24, 0.1, 0.2, 0.33, 0.5, 0.72, 1])
SHAPE_STEPS = len(SHAPE_SLOPES) - 1
# How a curve continues beyond its shape: with the same slope (0), one that grows at most in proportion to the
# offset, or in any other way. Only the last kind can have corners and a tilt.
LINEAR_GROWTH, UNKNOWN_GROWTH = 1, 2
_TRIMMED_SHARE, _MAX_TRIMMED_COUNT = 0.2, 12


def locate_shapes(slopes: FloatArray) -> FloatArray:
    """Return the fractional levels of the curves that have `slopes` at `SHAPE_OFFSETS`."""
    slopes = np.maximum(slopes * np.sign(SHAPE_OFFSETS), np.finfo(np.float64).tiny)
    return locate_slopes(slopes / slopes.max(axis=0))


def locate_slopes(slopes: FloatArray) -> FloatArray:
    """Return the fractional levels of `slopes`, which are at most 1."""
    levels = np.searchsorted(SHAPE_SLOPES[1:-1], slopes)
    fractions: FloatArray = (slopes - SHAPE_SLOPES[levels]) / np.diff(SHAPE_SLOPES)[levels]
    return np.add(levels, np.maximum(fractions, 0), dtype=np.float64)


def compute_trimmed_counts(counts: FloatArray) -> FloatArray:
    return np.minimum(_TRIMMED_SHARE * counts, _MAX_TRIMMED_COUNT)


def average_shapes(sums: FloatArray, counts: FloatArray) -> FloatArray:
    """Return the trimmed mean. `sums` counts the members above each level, by offset, level and lane."""
    trimmed_counts = compute_trimmed_counts(counts)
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


def sum_side_slopes(
    prices: FloatArray, sides: Sequence[tuple[FloatArray, FloatArray, FloatArray]], shapes: FloatArray
) -> FloatArray:
    """Like `sum_slopes`, with its three middle arguments for the falling side and for the rising one."""
    falling, rising = (
        sum_slopes(prices, *side, shapes * (sign * SHAPE_OFFSETS > 0), np.zeros((2, prices.shape[1])))
        for sign, side in zip((-1, 1), sides, strict=True)
    )
    slopes: FloatArray = falling + rising
    return slopes


@compile_kernel(*[INPUT_FLOAT_MATRIX] * 6)
def sum_slopes(
    prices: FloatArray,
    minimizers: FloatArray,
    magnitudes: FloatArray,
    weights: FloatArray,
    shapes: FloatArray,
    growths: FloatArray,
) -> FloatArray:
    """Return the summed slope at `prices` of one curve of `shapes` for each row of `minimizers`.

    `growths` is 1 where the falling (row 0) or the rising slope grows in proportion beyond the shape.
    """
    slopes = np.zeros(prices.shape)
    for index in range(len(minimizers)):
        for lane in range(prices.shape[1]):
            weight = weights[index, lane]
            for row in range(len(prices) if weight else 0):
                offset = (prices[row, lane] - minimizers[index, lane]) / magnitudes[index, lane]
                near, far, growth = shapes[2, lane], shapes[3, lane], growths[1, lane]
                if offset < 0:
                    offset, near, far, growth = -offset, -shapes[1, lane], -shapes[0, lane], growths[0, lane]
                far_share = min(max(offset - NEAR_OFFSET, 0.0) / (FAR_OFFSET - NEAR_OFFSET), 1.0)
                slopes[row, lane] += weight * (
                    near * min(offset / NEAR_OFFSET, 1.0)
                    + (far - near) * far_share
                    + growth * far * max(offset / FAR_OFFSET - 1, 0.0)
                )
    return slopes
