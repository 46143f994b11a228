"""A submission after the member's persistent noise, from which everything that it contributes derives.

The noise depends only on the member's secret and the lane's name, and precedes every limit that an organizer
chooses. No number of sessions therefore reveals more than these values.
"""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.frozen.statistics.grids import RELATIVE_GRID_SIZES, compute_grid, compute_relative_grid
from peermean.frozen.statistics.pricing.slope_table import interpolate_slopes
from peermean.frozen.statistics.protected.bands import (
    BASE_HALF_WIDTH,
    WeightName,
    compute_min_magnitudes,
    list_weight_ranges,
)
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.submission import Submission
from peermean.frozen.statistics.vector.randomness import derive_persistent_offsets

# The largest values of the two uniform parts of a factor, in its standard deviations. The first part is
# common to all of a member's lanes, so that averaging over lanes does not remove it.
_COMMON_AMPLITUDE, _LANE_AMPLITUDE = math.sqrt(3 * 9 / 16), math.sqrt(3 * 7 / 16)
MAX_PERSISTENT_DEVIATIONS = _COMMON_AMPLITUDE + _LANE_AMPLITUDE


@dataclass(frozen=True, repr=False)
class MemberInputs:
    """`costs` may be outside the range. `curve_prices` and `curve_slopes` tabulate curves of steepness 1.

    A curve's steepness is its larger absolute slope at one base half-width from its minimizer.
    """

    present: BooleanArray
    costs: FloatArray
    weights: dict[WeightName, FloatArray]
    curve_prices: FloatArray
    curve_slopes: FloatArray

    @classmethod
    def from_submission(
        cls,
        spec: SessionSpec,
        submission: Submission,
        member_secret: bytes,
        persistent_noise: float,
        is_legacy: bool = False,
    ) -> Self:
        present, ranges = submission.present, list_weight_ranges(spec, is_legacy)
        common_offsets, lane_offsets = derive_persistent_offsets(member_secret, spec, present)
        deviations = _COMMON_AMPLITUDE * common_offsets + _LANE_AMPLITUDE * lane_offsets
        cost_factors, volume_factors, steepness_factors = 1 + persistent_noise * deviations
        true_costs = np.where(present, submission.unrounded_costs, 0)
        # Without rounding, a cost of a few units would be recognizable, and so would its factor.
        costs = np.rint(true_costs * cost_factors)
        weights: dict[WeightName, FloatArray] = {name: np.ones(spec.lane_count) for name in ranges}
        prices = slopes = np.zeros((0, spec.lane_count))
        if spec.needs_volumes and submission.volumes is not None:
            weights["volume"] = np.where(present, submission.volumes * volume_factors, 1)
        if spec.needs_curves and submission.slopes is not None:
            slopes = np.where(present, submission.slopes.T, 0.0)
            # A minimizer that the range has cut is known to the organizer, and would reveal the factor.
            is_cut = (true_costs == spec.minimums) & (slopes[0] >= 0) | (true_costs == spec.maximums) & (
                slopes[-1] < 0
            )
            costs = np.where(is_cut, true_costs, costs)
            min_magnitudes = compute_min_magnitudes(spec)
            if len(slopes) in RELATIVE_GRID_SIZES:
                prices = compute_relative_grid(true_costs, len(slopes))
            else:  # Release 0.2.0 stored this form.
                prices = compute_grid(spec, len(slopes))
            # A public distance would reveal the factor that it is multiplied by.
            distances = BASE_HALF_WIDTH * np.maximum(np.abs(true_costs), min_magnitudes / cost_factors)
            ends = interpolate_slopes(
                prices, slopes, np.stack([true_costs - distances, true_costs + distances])
            )
            steepness = np.maximum(np.abs(ends).max(axis=0), ranges["steepness"][0] / steepness_factors)
            weights["steepness"] = steepness * steepness_factors
            prices, slopes = prices * np.where(is_cut, 1, cost_factors), slopes / steepness
        return cls(present, costs, weights, prices, slopes)

    def evaluate_curves(self, lanes: IntegerArray, prices: FloatArray) -> FloatArray:
        """Return the slopes at `prices`, which have a column for each of `lanes`."""
        if not len(self.curve_slopes):
            return np.zeros_like(prices)
        return interpolate_slopes(self.curve_prices[:, lanes], self.curve_slopes[:, lanes], prices)
