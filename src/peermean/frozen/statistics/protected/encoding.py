"""How a member turns its inputs into levels on one class of lanes: fresh noise, omissions and rounding."""

from functools import cached_property

import numpy as np

from peermean.frozen.statistics.protected.bands import Bands, WeightName, compute_powers, list_weight_ranges
from peermean.frozen.statistics.protected.inputs import MemberInputs
from peermean.frozen.statistics.protected.knots import LaneClass
from peermean.frozen.statistics.protected.packing import SLOPE_STEPS, Levels
from peermean.frozen.statistics.protected.shapes import (
    SHAPE_OFFSETS,
    SHAPE_SLOPES,
    locate_shapes,
    sum_slopes,
)
from peermean.frozen.statistics.spec import FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.vector.randomness import LaneRandomness

# The summed variance of a lane's fresh factors, and the most that one member has. Both include rounding.
_LANE_VARIANCE, _MAX_MEMBER_VARIANCE = 0.0144, 0.0016
# Each member's variance on a divided grid, whose histogram is finer than any other.
_DIVIDED_GRID_VARIANCE = 0.0025
# Stands in for the count of a lane without history in outcome format 3.
_LEGACY_GRID_COUNT = 16.0
# The least variance that rounding adds to noise of over one step, in squared steps.
_MIN_ROUNDING_VARIANCE = 0.15

# Omitting a cost near the center hides who serves the lane as well as any other, and barely moves the mean.
_OMISSION_WINDOW, _DISTANT_OMISSION_SHARE = 0.1, 0.125
# An unfolded band has more outer segments, which locate a distant cost better.
_UNFOLDED_OMISSION_FACTOR = 2
_OMITTED_COUNT = 3.2
_MIN_OMISSION_RATE, _MAX_OMISSION_RATE = 0.008, 0.22
# The rate per contributor that the lane can lose and still open. The first counts twice.
_SPARE_OMISSION_RATE = 0.027
_GRID_OMISSION_RATE = 0.04
# Liars may have inflated the count of a provisional band. It has at most the second number of spare
# contributors, plus those that exceed the threshold by more than the first.
_DOUBTFUL_COUNT, _MIN_SPARE_COUNT = 13, 3.3


class ClassEncoding:
    """The public parameters of the noise and the weights on `lane_class`."""

    def __init__(
        self, spec: SessionSpec, lane_class: LaneClass, bands: Bands, contributor_threshold: int
    ) -> None:
        self.spec, self.lane_class = spec, lane_class
        self.has_band = bool(lane_class.format.core)
        lanes = lane_class.lanes
        # Without `has_band`, these lanes have provisional bands.
        self.has_history = bool(bands.has_band[lanes].all())
        self.centers = bands.centers[lanes] * self.has_history
        self.weight_ranges = list_weight_ranges(spec, lane_class.format.is_legacy)
        self.caps = {
            name: np.clip(bands.get_caps(name)[lanes], *ends) for name, ends in self.weight_ranges.items()
        }
        grid_count = _LEGACY_GRID_COUNT if lane_class.format.is_legacy else 1.0
        self._counts = bands.counts[lanes] if self.has_history else np.full(len(lanes), grid_count)
        noise_counts = self._counts if self.has_band else np.full(len(lanes), grid_count)
        max_variance = _DIVIDED_GRID_VARIANCE if lane_class.format.fine_rows else _MAX_MEMBER_VARIANCE
        self._variances = np.minimum(_LANE_VARIANCE / noise_counts, max_variance)
        self.contributor_threshold = contributor_threshold

    @property
    def distant_omission_factor(self) -> float:
        if self.has_history and not self.has_band:  # Liars may have moved the center away from all costs.
            return 1 / _DISTANT_OMISSION_SHARE
        lane_format = self.lane_class.format
        is_unfolded = self.has_band and not (lane_format.is_folded or lane_format.is_legacy)
        return _UNFOLDED_OMISSION_FACTOR if is_unfolded else 1

    @property
    def max_noise_amplitudes(self) -> FloatArray:
        """The largest fraction by which a fresh factor changes any cost."""
        return self._legacy_amplitudes if self.lane_class.format.is_legacy else np.sqrt(3 * self._variances)

    def compute_noise_amplitudes(self, costs: FloatArray) -> FloatArray:
        """Return the largest fraction by which a fresh factor changes `costs`.

        It is 0 if rounding alone gives that cost the required variance. Otherwise it suffices with the
        finest step that the noise can reach.
        """
        lane_class, variances, magnitudes = self.lane_class, self._variances, np.maximum(np.abs(costs), 1)
        if lane_class.format.is_legacy:
            return self._legacy_amplitudes
        knots, reaches = lane_class.knots, self.max_noise_amplitudes * magnitudes
        is_reached = (
            (knots[:-1] <= costs + reaches) & (knots[1:] >= costs - reaches) & (lane_class.widths > 0)
        )
        sizes = np.where(is_reached, lane_class.widths / lane_class.steps, np.inf).min(axis=0) / magnitudes
        fractions, step_variances = lane_class.locate_costs(costs) % 1, variances / np.square(sizes)
        # In steps, noise up to `a` at the distance `d` from a knot has a variance of at least
        # `(a^2 + d^2) / 2a - d^2` after the rounding.
        squared_distances = np.square(np.minimum(fractions, 1 - fractions))
        moments = step_variances + squared_distances
        step_counts = moments + np.sqrt(np.maximum(np.square(moments) - squared_distances, 0))
        amplitudes = np.sqrt(3 * np.maximum(variances - _MIN_ROUNDING_VARIANCE * np.square(sizes), 0))
        is_needed = fractions * (1 - fractions) < step_variances
        np.multiply(step_counts, sizes, out=amplitudes, where=is_needed & (step_counts <= 1))
        return np.where(is_needed, amplitudes, 0)

    @cached_property
    def _legacy_amplitudes(self) -> FloatArray:
        lane_class = self.lane_class
        row = len(lane_class.steps) // 2 if self.has_band else len(lane_class.steps) - 2
        start, stop = lane_class.prices[row : row + 2]
        steps = (stop - start) / (lane_class.steps[row] * lane_class.compute_magnitudes((start + stop) / 2))
        amplitudes: FloatArray = np.sqrt(3 * np.maximum(self._variances - np.square(steps) / 6, 0))
        return amplitudes

    def compute_levels(self, inputs: MemberInputs, randomness: LaneRandomness) -> Levels:
        lane_class, lanes = self.lane_class, self.lane_class.lanes

        def round_values(label: str, values: FloatArray) -> IntegerArray:
            return np.floor(values + randomness.draw_fractions(f"{label} rounding")[lanes]).astype(np.int64)

        costs = inputs.costs[lanes]
        shifts = costs * self.compute_noise_amplitudes(costs) * randomness.draw_offsets("cost")[lanes]
        shifts += np.broadcast_to(randomness.draw_cost_noise(), self.spec.lane_count)[lanes]
        is_omitted = randomness.draw_fractions("omission")[lanes] < self._compute_omission_rates(costs)
        weights = {name: self._scale_weights(name, values[lanes]) for name, values in inputs.weights.items()}
        slopes = np.zeros((0, len(lanes)), np.int64)
        if lane_class.format.has_shapes:
            prices = costs + SHAPE_OFFSETS * lane_class.compute_magnitudes(costs)
            slopes = round_values("slope", locate_shapes(inputs.evaluate_curves(lanes, prices)))
        elif lane_class.format.has_slopes:
            curves = np.clip(inputs.evaluate_curves(lanes, lane_class.prices - shifts), -1, 1)
            curves *= weights["steepness"] if self.has_band else 1
            slopes = round_values("slope", (curves + 1) / 2 * SLOPE_STEPS)
        weight_levels = {
            name: round_values(name, values * lane_class.format.weight_steps)
            for name, values in weights.items()
        }
        is_counted = inputs.present[lanes] & ~is_omitted
        tails = np.zeros(len(lanes), np.int64)
        if lane_class.format.tail_count:  # A cost beyond the knots has had no fresh factor yet.
            factors = 1 + self.max_noise_amplitudes * randomness.draw_offsets("tail")[lanes]
            tails = lane_class.count_exceeded_tails((costs + shifts) * factors)
        cost_levels = round_values("cost", lane_class.locate_costs(costs + shifts))
        return Levels(is_counted, cost_levels, weight_levels, slopes, tails)

    def describe_slopes(self, levels: Levels, costs: FloatArray) -> FloatArray:
        """Return the slopes at the knots of the curve with `levels`. Without a band, its steepness is 1."""
        lane_class, caps = self.lane_class, self.caps["steepness"] if self.has_band else 1.0
        if not lane_class.format.has_shapes:
            return (2 * levels.slopes / SLOPE_STEPS - 1) * caps
        minimizers, weights = costs[np.newaxis], np.ones((1, len(costs)))
        if self.has_band:
            weights = caps * levels.weights["steepness"] / lane_class.format.weight_steps
        magnitudes = lane_class.compute_magnitudes(minimizers)
        return sum_slopes(lane_class.prices, minimizers, magnitudes, weights, SHAPE_SLOPES[levels.slopes])

    def compute_tier_caps(self, name: WeightName, tiers: FloatArray) -> FloatArray:
        """Tier 0 has the smallest weight as its cap, so all members weigh the same. They do not send it."""
        minimum, maximum = self.weight_ranges[name]
        exponents = tiers / dict(self.lane_class.format.cap_counts)[name]
        return minimum * compute_powers(np.full(tiers.shape, maximum / minimum), exponents)

    def _compute_omission_rates(self, costs: FloatArray) -> FloatArray | float:
        if self.spec.lane_count == 1:
            return 0.0  # The list of the counted members shows who serves the lane.
        if not self.has_history:
            return _GRID_OMISSION_RATE
        spare_counts = self._counts - self.contributor_threshold
        spare_counts += np.minimum(spare_counts, 1)
        if not self.has_band:
            excess_counts = np.maximum(self._counts - _DOUBTFUL_COUNT - self.contributor_threshold, 0)
            spare_counts = np.minimum(spare_counts, excess_counts + _MIN_SPARE_COUNT)
        rates = np.minimum(_OMITTED_COUNT / self._counts, _SPARE_OMISSION_RATE * spare_counts)
        distances = np.abs(costs - self.centers) / self.lane_class.compute_magnitudes(self.centers)
        shares = np.where(
            distances < _OMISSION_WINDOW, 1, self.distant_omission_factor * _DISTANT_OMISSION_SHARE
        )
        member_rates: FloatArray = shares * np.clip(rates, _MIN_OMISSION_RATE, _MAX_OMISSION_RATE)
        return member_rates

    def _scale_weights(self, name: WeightName, weights: FloatArray) -> FloatArray:
        """Return the shares of the lanes' caps in one row, or without a band a row for each tier."""
        if self.has_band:
            return np.minimum(weights / self.caps[name], 1)[np.newaxis]
        caps = self.compute_tier_caps(name, np.arange(1.0, dict(self.lane_class.format.cap_counts)[name] + 1))
        return np.minimum(weights / caps[:, np.newaxis], 1)
