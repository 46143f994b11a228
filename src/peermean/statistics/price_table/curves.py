"""One member's convex costs in the form that a table encodes: a steepness, and slopes relative to that."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.statistics.pricing.slope_table import interpolate_slopes
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

STEEPNESS_DISTANCE = 0.29
"""A curve's steepness is measured this far to either side of its minimizer, relative to that magnitude."""
# In the steepness, a curve's flatter side counts as at least this fraction of the steeper one, and the
# steeper side as at most a multiple of that. It is larger for a corner, where a liar at the cap moves the
# optimum only to the next member's minimizer.
_MIN_SLOPE_FRACTION, _MAX_PARABOLA_RATIO, _MAX_CORNER_RATIO = 1 / 128, 8, 28
# Sharpness compares the slopes at this fraction of the distance with those at the whole one.
_NEAR_FRACTION = 0.25


@dataclass(frozen=True, repr=False)
class Curves:
    """The curves have `steepness` times `slopes` at `prices`, and are flat where they are not `present`.

    `sharpness` is 0 for a parabola, and 1 for a curve that bends only at its minimizer. `growth` has a row
    for each side, which is 1 if the slope doubles at twice `STEEPNESS_DISTANCE`, and 0 if it is constant.
    """

    present: BooleanArray
    minimizers: FloatArray
    steepness: FloatArray
    sharpness: FloatArray
    growth: FloatArray
    far_slopes: FloatArray
    """The slopes at twice `STEEPNESS_DISTANCE` below the minimizer, and above it."""
    prices: FloatArray
    slopes: FloatArray

    @classmethod
    def from_slopes(
        cls,
        present: BooleanArray,
        minimizers: FloatArray,
        magnitudes: FloatArray,
        prices: FloatArray,
        slopes: FloatArray,
        min_steepness: float,
    ) -> Self:
        offsets = STEEPNESS_DISTANCE * np.outer([_NEAR_FRACTION, 1, 2], [-1, 1]).reshape(-1, 1)
        near, middle, far = np.split(
            _interpolate_present(present, prices, slopes, minimizers + offsets * magnitudes), 3
        )
        near_shares = _divide_slopes(near[1] - near[0], middle[1] - middle[0])
        sharpness = np.clip((near_shares - _NEAR_FRACTION) / (1 - _NEAR_FRACTION), 0, 1)
        steepness = compute_steepness(middle, sharpness)
        divisors = np.where(steepness > 0, steepness, min_steepness)
        return cls(
            present,
            minimizers,
            np.maximum(steepness, min_steepness),
            sharpness,
            np.clip(_divide_slopes(far, middle) - 1, 0, 1),
            far / divisors,
            prices,
            slopes / divisors,
        )

    def select_lanes(self, lanes: IntegerArray, shifts: FloatArray) -> "Curves":
        """Return the curves on `lanes`, each moved by its entry in `shifts`."""
        return Curves(
            self.present[lanes],
            self.minimizers[lanes] + shifts,
            self.steepness[lanes],
            self.sharpness[lanes],
            self.growth[:, lanes],
            self.far_slopes[:, lanes],
            self.prices[:, lanes] + shifts,
            self.slopes[:, lanes],
        )

    def evaluate_slopes(self, prices: FloatArray) -> FloatArray:
        """Return the slopes at `prices` for a steepness of 1."""
        return _interpolate_present(self.present, self.prices, self.slopes, prices)


def compute_steepness(slopes: FloatArray, sharpness: FloatArray | float) -> FloatArray:
    """Return a limited geometric mean of the two rows of `slopes`, one from each side of the minimizer."""
    flatter, steeper = np.sort(np.abs(slopes), axis=0)
    flatter = np.maximum(flatter, _MIN_SLOPE_FRACTION * steeper)
    ratios = _MAX_PARABOLA_RATIO + (_MAX_CORNER_RATIO - _MAX_PARABOLA_RATIO) * sharpness
    steepness: FloatArray = np.sqrt(flatter * np.minimum(steeper, ratios * flatter))
    return steepness


def _divide_slopes(dividends: FloatArray, divisors: FloatArray) -> FloatArray:
    """Return 1 where `divisors` are 0."""
    quotients: FloatArray = np.divide(dividends, divisors, out=np.ones_like(divisors), where=divisors != 0)
    return quotients


def _interpolate_present(
    present: BooleanArray, grid: FloatArray, slopes: FloatArray, prices: FloatArray
) -> FloatArray:
    """A member serves few of the lanes, so only those are computed."""
    interpolated = np.zeros(prices.shape)
    interpolated[:, present] = interpolate_slopes(grid[:, present], slopes[:, present], prices[:, present])
    return interpolated
