"""The summed cost of a protected session's objective, assembled from the classes of its lanes."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from peermean.statistics.columns import Interval
from peermean.statistics.component import Totals
from peermean.statistics.constraints import PriceConstraints
from peermean.statistics.prices import BoundedSlopeCost, QuadraticCost, SummedCost
from peermean.statistics.protected.bands import WeightName
from peermean.statistics.protected.opening import OpenedClass, merge_columns
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.slope_table import SlopeTable, interpolate_slopes
from peermean.statistics.spec import FloatArray, IntegerArray, Objective, SessionSpec


def build_cost(
    spec: SessionSpec,
    constraints: PriceConstraints,
    totals: Totals,
    classes: Sequence[OpenedClass],
    has_bounds: bool,
) -> SummedCost:
    """Without `has_bounds`, the cost gives only prices, and takes half the time to build."""
    if spec.objective is not None and spec.objective.is_tabulated:
        return BoundedSlopeCost(spec, constraints, totals, _build_table(spec.objective, classes, has_bounds))
    return QuadraticCost(spec, constraints, totals, _WinsorizedAverage(spec, classes))


class _WinsorizedAverage:
    """The weighted means as the minimizers of parabolas. Liar counts are 0 or 1."""

    def __init__(self, spec: SessionSpec, classes: Sequence[OpenedClass]) -> None:
        self._spec, self._classes = spec, classes
        self._units = merge_columns(classes, lambda item: item.compute_weight_units("volume"))
        self._values: FloatArray = merge_columns(classes, lambda item: item.sums.weighted_means)
        self.weights = self._units * merge_columns(classes, lambda item: item.sums.total_weights)
        self.sums = self.weights * self._values

    def compute_values(self) -> FloatArray:
        return self._values

    def compute_interval(self, liar_counts: IntegerArray) -> Interval:
        lower, upper = self._interval_without_one if liar_counts.any() else (self._values, self._values)
        return np.minimum(lower, self._values), np.maximum(upper, self._values)

    def compute_liar_weights(self, liar_counts: IntegerArray) -> FloatArray:
        weights: FloatArray = np.minimum(liar_counts * self._units, self.weights * (1 - 2**-20))
        return weights

    def compute_liar_gradients(self, liar_counts: IntegerArray) -> FloatArray:
        (lower, upper), values = self.compute_interval(liar_counts), self._values
        reaches = np.maximum(self._spec.maximums - values, values - self._spec.minimums)
        shifts = np.maximum(values - lower, upper - values)
        gradients: FloatArray = self.weights * shifts + self.compute_liar_weights(liar_counts) * reaches
        return gradients

    @cached_property
    def _interval_without_one(self) -> Interval:
        return (
            merge_columns(self._classes, lambda item: item.sums.remove_members(1, True).weighted_means),
            merge_columns(self._classes, lambda item: item.sums.remove_members(1, False).weighted_means),
        )


def _build_table(objective: Objective, classes: Sequence[OpenedClass], has_bounds: bool) -> SlopeTable:
    name: WeightName = "steepness" if objective.type == "curve" else "volume"
    row_count = max(len(item.sums.lane_class.prices) for item in classes) + 2

    def tabulate_class(item: OpenedClass) -> FloatArray:
        """Return the prices, extended past the range, and the slopes of all and without either extreme."""
        lane_class, sums = item.sums.lane_class, item.sums
        knots, (minimums, maximums) = lane_class.prices + sums.get_shifts(name), lane_class.bounds
        padding_count = row_count - len(knots) - 1
        fractions = np.arange(1, padding_count + 1)[:, np.newaxis] / padding_count
        padding = knots[-1] + fractions * (np.maximum(maximums - knots[-1], 0) + 1)
        prices = np.vstack([np.minimum(knots[0], minimums) - 1, knots, padding])
        tables, unshifted = [], prices - sums.get_shifts(name)
        for variant in [
            sums,
            *(sums.remove_members(1, are_highest) for are_highest in (True, False) if has_bounds),
        ]:
            if objective.type == "curve":
                slopes = _extend_curves(variant, unshifted)
            else:
                slopes = _tabulate_penalty(variant, unshifted, objective.below_cost_penalty)
            if name in sums.tiers and variant is not sums:
                slopes = interpolate_slopes(unshifted + variant.get_shifts(name), slopes, prices)
            tables.append(slopes)
        return np.concatenate([[prices], item.compute_weight_units(name) * tables])

    prices, slopes, *_ = tables = merge_columns(classes, tabulate_class)
    return SlopeTable(
        prices,
        slopes,
        is_opened=np.ones(prices.shape, bool),
        rounding_errors=np.zeros(prices.shape[1]),
        min_member_slopes=slopes - tables[1:].max(axis=0),
        max_member_slopes=slopes - tables[1:].min(axis=0),
    )


def _tabulate_penalty(sums: ClassSums, prices: FloatArray, penalty: float) -> FloatArray:
    """The segments above a knot add up to the mean excess of the costs over it."""
    lane_class, means = sums.lane_class, sums.lane_class.integrate_shares(sums.weighted_shares)
    excesses = np.zeros_like(prices)
    parts = lane_class.widths * sums.weighted_shares
    excesses[1 : len(parts) + 1] = np.add.accumulate(parts[::-1])[::-1]
    slopes: FloatArray = prices - means - (penalty - 1) * np.maximum(excesses, means - prices)
    return sums.total_weights * slopes


def _extend_curves(sums: ClassSums, prices: FloatArray) -> FloatArray:
    """Continue the slopes in a straight line beyond the knots. Liars can break their order."""
    slopes, knots = np.maximum.accumulate(sums.slopes), sums.lane_class.prices
    curvatures = np.maximum(slopes[-1] - slopes[0], 1) / (knots[-1] - knots[0])
    above = slopes[-1] + curvatures * (prices[len(knots) + 1 :] - knots[-1])
    return np.vstack([slopes[0] + curvatures * (prices[0] - knots[0]), slopes, above])
