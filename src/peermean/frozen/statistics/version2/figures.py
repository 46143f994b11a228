"""The statistics that follow from the sums of a pass over bands.

`influence` bounds what one member can have changed in this pass, and `tolerance` the distance to the
statistic of the contributed values. `lower` and `upper` enclose the mean of the honest members' true costs.
The other statistics of the true inputs can lie anywhere in the range, because weights are capped and nobody
knows how many members omitted themselves, so the range is their interval.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from peermean.frozen.statistics.exact.ranks import describe_ranks
from peermean.frozen.statistics.pricing.constraints import PriceConstraints
from peermean.frozen.statistics.pricing.prices import BoundedSlopeCost, QuadraticCost, SummedCost
from peermean.frozen.statistics.pricing.slope_table import SlopeTable
from peermean.frozen.statistics.spec import FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.vector.columns import Columns, Interval
from peermean.frozen.statistics.vector.component import Totals
from peermean.frozen.statistics.version2.encoding import OUTSIDE_WEIGHT, SLOPE_POINT_COUNT, BandEncoding

# Keeps a count that is an integer in exact arithmetic from being rounded down.
COUNT_MARGIN = 1e-6


@dataclass(frozen=True)
class BandAverage:
    """`centers` plus `deviation_sums / weights`, kept within the band and the range.

    One member adds at most `max_deviations` to the dividend, and `max_weights` to the divisor.
    """

    spec: SessionSpec
    centers: FloatArray
    deviation_sums: FloatArray
    weights: FloatArray
    max_deviations: FloatArray
    max_weights: FloatArray
    bounds: Interval

    @property
    def sums(self) -> FloatArray:
        return self.centers * self.weights + self.deviation_sums

    def compute_values(self, scale: int = 1) -> FloatArray:
        return np.clip(self.sums / (self.weights * scale), self.bounds[0] / scale, self.bounds[1] / scale)

    def compute_liar_weights(self, liar_counts: IntegerArray) -> FloatArray:
        return np.minimum(liar_counts * self.max_weights, self.weights * (1 - 2**-20))

    def compute_liar_gradients(self, liar_counts: IntegerArray) -> FloatArray:
        reaches = np.maximum(self.spec.maximums - self.centers, self.centers - self.spec.minimums)
        return liar_counts * self.max_deviations + self.compute_liar_weights(liar_counts) * reaches

    def compute_interval(self, liar_counts: IntegerArray) -> Interval:
        """Bound the value without the liars' levels, whether or not they claimed a weight."""
        divisors = np.stack([self.weights, self.weights - self.compute_liar_weights(liar_counts)])
        lower = ((self.deviation_sums - liar_counts * self.max_deviations) / divisors).min(axis=0)
        upper = ((self.deviation_sums + liar_counts * self.max_deviations) / divisors).max(axis=0)
        return np.clip(self.centers + lower, *self.bounds), np.clip(self.centers + upper, *self.bounds)

    def compute_influences(self) -> FloatArray:
        values = self.compute_values()
        lower, upper = self.compute_interval(np.ones(len(values), np.int64))
        return np.maximum(values - lower, upper - values)


class BandSums:
    """The opened sums of one pass. `totals.counts` are the public counts."""

    def __init__(
        self, encoding: BandEncoding, member_count: int, totals: Totals, sums: dict[str, FloatArray]
    ) -> None:
        self._encoding, self._spec = encoding, encoding.spec
        self._member_count = member_count
        self.totals = totals
        self.sums = sums

    @cached_property
    def mean(self) -> BandAverage:
        encoding, spec, rates = self._encoding, self._spec, 1 - self._encoding.omission_rates
        return BandAverage(
            spec,
            encoding.bands.centers,
            self.sums["cost"] / encoding.cost_scale.multipliers,
            (self.totals.counts + OUTSIDE_WEIGHT * self.sums["outside"]) / rates,
            encoding.cost_scale.provable_limits,
            (1 + OUTSIDE_WEIGHT) / rates,
            (spec.minimums.astype(np.float64), spec.maximums.astype(np.float64)),
        )

    @cached_property
    def weighted_mean(self) -> BandAverage:
        """The divisor is at least one cap, so a liar cannot push the value beyond the band's edge."""
        encoding = self._encoding
        if not encoding.has_products:
            return self.mean
        costs, volumes = encoding.cost_scale, encoding.weight_scales["volume"]
        product_units = encoding.product_divisor / (costs.multipliers * volumes.multipliers)
        return replace(
            self.mean,
            deviation_sums=self.sums["product"] * product_units,
            weights=np.maximum(self.sums["volume"] / volumes.multipliers, volumes.limits),
            max_deviations=-encoding.summands["product"].minimum * product_units,
            max_weights=volumes.provable_limits,
        )

    def compute_columns(self, byzantine_bound: int) -> Columns:
        """Return every statistic but the price, in units of cost."""
        spec = self._spec
        columns = self._compute_rank_columns() if spec.needs_buckets else {}
        if "mean" in spec.statistics:
            columns["influence"] = self.mean.compute_influences()
            columns["lower"], columns["upper"] = self._bound_true_means(byzantine_bound)
        if "weighted_mean" in spec.statistics:
            columns["weighted_mean_influence"] = self.weighted_mean.compute_influences()
            columns["weighted_mean_lower"], columns["weighted_mean_upper"] = self.mean.bounds
        columns = {name: column / spec.scale for name, column in columns.items()}
        # One division instead of two, so that a mean without noise is the correctly rounded quotient.
        if "mean" in spec.statistics:
            columns["mean"] = self.mean.compute_values(spec.scale)
        if "weighted_mean" in spec.statistics:
            columns["weighted_mean"] = self.weighted_mean.compute_values(spec.scale)
        return columns

    def read_cost(self, constraints: PriceConstraints) -> SummedCost:
        if self._encoding.has_slopes:
            return BoundedSlopeCost(self._spec, constraints, self.totals, self._read_slope_table())
        return QuadraticCost(self._spec, constraints, self.totals, self.weighted_mean)

    def _bound_true_means(self, byzantine_bound: int) -> Interval:
        """A member outside the public count may have any cost in the range. Liars may be in that count."""
        encoding, mean, inside_counts = self._encoding, self.mean, self.totals.counts
        minimums, maximums = mean.bounds
        unknown_counts = self._member_count - inside_counts if encoding.is_noisy else self.sums["outside"]
        slack = byzantine_bound * mean.max_deviations + inside_counts * encoding.compute_noise_errors()
        # Noise can move an unknown member's contribution away from its cost, by up to the band's width.
        margins = (encoding.is_noisy or self._spec.noise > 0) * mean.max_deviations
        lower, upper = maximums, minimums
        for known_counts in (inside_counts, np.maximum(inside_counts - byzantine_bound, 1)):
            for counts in (0, unknown_counts):
                lowest_sums = mean.deviation_sums - slack + counts * (minimums - mean.centers - margins)
                highest_sums = mean.deviation_sums + slack + counts * (maximums - mean.centers + margins)
                lower = np.minimum(lower, mean.centers + lowest_sums / (known_counts + counts))
                upper = np.maximum(upper, mean.centers + highest_sums / (known_counts + counts))
        is_bounded = inside_counts > byzantine_bound
        lower, upper = np.clip(lower, minimums, maximums), np.clip(upper, minimums, maximums)
        return np.where(is_bounded, lower, minimums), np.where(is_bounded, upper, maximums)

    def _compute_rank_columns(self) -> Columns:
        spec = self._spec
        above = np.stack([self.sums[f"edge {index}"] for index in range(spec.bucket_count)])
        counts = np.maximum(above[0], 1)
        below = np.vstack([np.zeros_like(counts), counts - above[1:], counts])
        edges = np.clip(self._encoding.compute_grid(spec.bucket_count + 1), spec.minimums, spec.maximums)
        columns = describe_ranks(spec, edges, (below, below), 0, 0)
        for suffix, ends in zip(("_lower", "_upper"), self.mean.bounds, strict=True):
            columns |= {name: ends for name in columns if name.endswith(suffix)}
        return columns

    def _read_slope_table(self) -> SlopeTable:
        """Return the table over the band, with one more row at each end that reaches past the range."""
        encoding, spec, units = self._encoding, self._spec, self._encoding.slope_units
        names = [f"slope {index}" for index in range(SLOPE_POINT_COUNT)]
        grid = encoding.compute_grid(SLOPE_POINT_COUNT)
        first, last = np.minimum(grid[0], spec.minimums) - 1, np.maximum(grid[-1], spec.maximums) + 1
        penalty = spec.objective.below_cost_penalty if spec.objective else 1

        def extend_slopes(slopes: FloatArray, rises: FloatArray) -> FloatArray:
            """Beyond the band, a penalty's slope is linear, and a curve's is taken to be."""
            curvatures = rises / (grid[-1] - grid[0])
            below = slopes[0] - penalty * curvatures * (grid[0] - first)
            return np.vstack([below, slopes, slopes[-1] + curvatures * (last - grid[-1])])

        # Liars and rounding can break the convexity that the honest members' sum has.
        slopes = np.maximum.accumulate(units * [self.sums[name] for name in names])
        lowest = units * [[encoding.summands[name].minimum] for name in names]
        highest = units * [[encoding.summands[name].maximum] for name in names]
        max_rises = highest[-1] - lowest[0] / penalty
        return SlopeTable(
            prices=np.vstack([first, grid, last]),
            slopes=extend_slopes(slopes, np.maximum(slopes[-1] - slopes[0] / penalty, units[0])),
            is_opened=np.ones((SLOPE_POINT_COUNT + 2, spec.lane_count), bool),
            rounding_errors=np.zeros(spec.lane_count),
            min_member_slopes=np.minimum(extend_slopes(lowest, max_rises), extend_slopes(lowest, -max_rises)),
            max_member_slopes=np.maximum(
                extend_slopes(highest, max_rises), extend_slopes(highest, -max_rises)
            ),
        )
