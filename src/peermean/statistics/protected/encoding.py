"""How a member turns its inputs into levels on one class of lanes: fresh noise, omissions and rounding."""

import numpy as np

from peermean.statistics.price_table.encoding import compute_table_levels, create_table_levels
from peermean.statistics.price_table.statement import TableLevels
from peermean.statistics.pricing.hidden_weights import round_weights
from peermean.statistics.protected.bands import Bands, WeightName, compute_powers, list_weight_ranges
from peermean.statistics.protected.geometry import compute_noise_amplitudes
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.knots import LaneClass
from peermean.statistics.protected.packing import Levels
from peermean.statistics.protected.table_hints import place_table
from peermean.statistics.protected.volume_survey import DISTANCE_NOISE, MIN_DISTANCE, place_volume_knots
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.randomness import LaneRandomness

# The summed variance of a lane's fresh factors, and the most that one member has. Both include rounding.
_LANE_VARIANCE, _MAX_MEMBER_VARIANCE = 0.0144, 0.0016
# Each member's variance on a divided grid, whose histogram is finer than any other.
_DIVIDED_GRID_VARIANCE = 0.0025

# Omitting a cost near the center hides who serves the lane as well as any other, and barely moves the mean.
OMISSION_WINDOW, _DISTANT_OMISSION_SHARE = 0.1, 0.125
# The outer segments of an unfolded band, or a price table, locate a distant cost better.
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
        # Without `has_band`, these lanes have provisional bands. With a price table, those are plain grids.
        self.has_history = bool(bands.has_band[lanes].all()) and (
            self.has_band or not lane_class.format.table
        )
        self.centers = bands.centers[lanes] * self.has_history
        self.weight_ranges = list_weight_ranges(spec)
        self.caps = {
            name: np.clip(bands.get_caps(name)[lanes], *ends) for name, ends in self.weight_ranges.items()
        }
        self._counts = bands.counts[lanes] if self.has_history else np.ones(len(lanes))
        noise_counts = self._counts if self.has_band else np.ones(len(lanes))
        max_variance = _DIVIDED_GRID_VARIANCE if lane_class.format.fine_rows else _MAX_MEMBER_VARIANCE
        self._variances: FloatArray = np.minimum(_LANE_VARIANCE / noise_counts, max_variance)
        self.contributor_threshold = contributor_threshold
        self.table = place_table(spec, lane_class, bands)
        first_knots = self.caps["volume"] if self.has_band and "volume" in self.caps else np.ones(len(lanes))
        self.volume_knots = place_volume_knots(spec, lane_class.format.volume_knot_count, first_knots)

    @property
    def distant_omission_factor(self) -> float:
        if self.has_history and not self.has_band:  # Liars may have moved the center away from all costs.
            return 1 / _DISTANT_OMISSION_SHARE
        lane_format = self.lane_class.format
        is_unfolded = self.has_band and (not lane_format.is_folded or lane_format.table is not None)
        return _UNFOLDED_OMISSION_FACTOR if is_unfolded else 1

    @property
    def max_noise_amplitudes(self) -> FloatArray:
        """The largest fraction by which a fresh factor changes any cost."""
        return np.sqrt(3 * self._variances)

    @property
    def distant_omission_rates(self) -> FloatArray | float:
        """The probability that a member beyond `OMISSION_WINDOW` omits itself. On a grid, all have it."""
        return self._compute_omission_rates(np.full(len(self.centers), np.inf))

    def compute_factor_variances(self, persistent_noise: float) -> FloatArray:
        """Return the variance of the product of a member's persistent factor and its fresh one."""
        variances: FloatArray = persistent_noise * persistent_noise + self._variances
        return variances

    def compute_noise_amplitudes(self, costs: FloatArray) -> FloatArray:
        """Return the largest fraction by which a fresh factor changes `costs`.

        It is 0 if rounding alone gives that cost the required variance. Otherwise it suffices with the
        finest step that the noise can reach.
        """
        lane_class, costs = self.lane_class, np.ascontiguousarray(costs, np.float64)
        return compute_noise_amplitudes(
            lane_class.prices, lane_class.bounds, lane_class.steps.ravel(), costs, self._variances
        )

    def compute_levels(self, inputs: MemberInputs, randomness: LaneRandomness) -> Levels:
        lane_class, lanes = self.lane_class, self.lane_class.lanes

        def round_values(label: str, values: FloatArray) -> IntegerArray:
            return np.floor(values + randomness.draw_fractions(f"{label} rounding")[lanes]).astype(np.int64)

        costs = inputs.costs[lanes]
        shifts = costs * self.compute_noise_amplitudes(costs) * randomness.draw_offsets("cost")[lanes]
        cost_noise = noise if isinstance(noise := randomness.draw_cost_noise(), int) else noise[lanes]
        shifts += cost_noise
        is_omitted = randomness.draw_fractions("omission")[lanes] < self._compute_omission_rates(costs)
        weights = {
            name: self._scale_weights(name, inputs.weights[name][lanes])
            for name, _ in lane_class.format.cap_counts
        }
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
        volume_knots, table = np.zeros(len(lanes), np.int64), TableLevels()
        distant_knots = volume_knots
        if len(self.volume_knots) > 1:
            fractions = randomness.draw_fractions("volume knot rounding")[lanes]
            volume_knots = round_weights(self.volume_knots, inputs.weights["volume"][lanes], fractions)
        if lane_class.format.distant_threshold_count:
            factors = 1 + DISTANCE_NOISE * randomness.draw_offsets("distance")[lanes]
            distant_knots = volume_knots * self._find_distant_costs((costs + cost_noise) * factors)
        if self.table is not None and inputs.curves is not None:
            shifts = costs * self.max_noise_amplitudes * randomness.draw_offsets("tail")[lanes] + cost_noise
            table = compute_table_levels(
                self.table,
                inputs.curves.select_lanes(lanes, shifts),
                lambda label: randomness.draw_fractions(label)[lanes],
            )
        return Levels(is_counted, cost_levels, weight_levels, tails, volume_knots, distant_knots, table)

    def create_levels(self, costs: FloatArray, weight_share: float) -> Levels:
        """Return the levels of a liar that claims `costs` without noise, with the steepest curve."""
        lane_class, lane_format = self.lane_class, self.lane_class.format
        weight = round(weight_share * lane_format.weight_steps)
        volume_knots = np.full(len(costs), round(weight_share * (len(self.volume_knots) - 1)))
        return Levels(
            np.ones(len(costs), bool),
            np.rint(lane_class.locate_costs(costs)).astype(np.int64),
            {name: np.full((count, len(costs)), weight) for name, count in lane_format.cap_counts},
            lane_class.count_exceeded_tails(costs),
            volume_knots,
            volume_knots * self._find_distant_costs(costs),
            {} if self.table is None else create_table_levels(self.table, costs, weight_share),
        )

    def compute_tier_caps(self, name: WeightName, tiers: FloatArray) -> FloatArray:
        """Tier 0 has the smallest weight as its cap, so all members weigh the same. They do not send it."""
        minimum, maximum = self.weight_ranges[name]
        exponents = tiers / dict(self.lane_class.format.cap_counts)[name]
        return minimum * compute_powers(np.full(tiers.shape, maximum / minimum), exponents)

    def _find_distant_costs(self, costs: FloatArray) -> BooleanArray:
        return np.abs(costs - self.centers) > MIN_DISTANCE * self.lane_class.compute_magnitudes(self.centers)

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
            distances < OMISSION_WINDOW, 1, self.distant_omission_factor * _DISTANT_OMISSION_SHARE
        )
        member_rates: FloatArray = shares * np.clip(rates, _MIN_OMISSION_RATE, _MAX_OMISSION_RATE)
        return member_rates

    def _scale_weights(self, name: WeightName, weights: FloatArray) -> FloatArray:
        """Return the shares of the lanes' caps in one row, or without a band a row for each tier."""
        if self.has_band:
            return np.minimum(weights / self.caps[name], 1)[np.newaxis]
        caps = self.compute_tier_caps(name, np.arange(1.0, dict(self.lane_class.format.cap_counts)[name] + 1))
        return np.minimum(weights / caps[:, np.newaxis], 1)
