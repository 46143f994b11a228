"""The summed cost of a protected session's objective, assembled from the classes of its lanes."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter

import numpy as np

from peermean.frozen.statistics.pricing.constraints import PriceConstraints
from peermean.frozen.statistics.pricing.joint_problem import Solution
from peermean.frozen.statistics.pricing.prices import BoundedSlopeCost, QuadraticCost, SummedCost
from peermean.frozen.statistics.pricing.slope_table import SlopeTable
from peermean.frozen.statistics.protected.linked_bounds import LinkedBounds
from peermean.frozen.statistics.protected.opening import OpenedClass, merge_columns
from peermean.frozen.statistics.protected.tables import ClassTable, join_intervals
from peermean.frozen.statistics.spec import FloatArray, IntegerArray, Objective, SessionSpec
from peermean.frozen.statistics.vector.columns import Interval
from peermean.frozen.statistics.vector.component import Totals

# Relative to a lane's minimizer. Within it, most members' shapes reach a price.
_MAX_NEAR_DISTANCE = 0.2


def build_cost(
    spec: SessionSpec,
    constraints: PriceConstraints,
    totals: Totals,
    classes: Sequence[OpenedClass],
    has_bounds: bool,
) -> SummedCost:
    """Without `has_bounds`, the cost gives only prices, and takes half the time to build."""
    if spec.objective is None or not spec.objective.is_tabulated:
        return QuadraticCost(spec, constraints, totals, _WinsorizedAverage(spec, classes))
    tables = _ClassTables(spec.objective, classes, has_bounds)
    prices, variants = (
        tables.merge_columns(attrgetter("prices")),
        tables.merge_slopes(ClassTable.tabulate_slopes),
    )
    is_opened, errors, slopes = np.ones(prices.shape, bool), np.zeros(spec.lane_count), variants[0]
    fields = prices, slopes, is_opened, errors, slopes - variants.max(axis=0), slopes - variants.min(axis=0)
    if classes[0].sums.lane_class.format.is_legacy:
        return BoundedSlopeCost(spec, constraints, totals, SlopeTable(*fields))
    return _WinsorizedCost(spec, constraints, totals, _WinsorizedTable(*fields, tables))


class _ClassTables:
    def __init__(self, objective: Objective, classes: Sequence[OpenedClass], has_bounds: bool) -> None:
        row_count = max(len(item.sums.lane_class.prices) for item in classes) + 2
        self._tables = {item: ClassTable(objective, item.sums, row_count, has_bounds) for item in classes}
        self._units = merge_columns(
            classes, lambda item: item.compute_weight_units(self._tables[item].weight_name)
        )

    def merge_columns(self, read: Callable[[ClassTable], FloatArray]) -> FloatArray:
        return merge_columns(list(self._tables), lambda item: read(self._tables[item]))

    def merge_slopes(self, read: Callable[[ClassTable], FloatArray]) -> FloatArray:
        """Also convert from each lane's weight unit."""
        slopes: FloatArray = self._units * self.merge_columns(read)
        return slopes


@dataclass(frozen=True)
class _WinsorizedTable(SlopeTable):
    classes: _ClassTables

    def bound_slopes(self, liar_counts: IntegerArray) -> Interval:
        if liar_counts.any():
            return super().bound_slopes(liar_counts)
        lowest, highest = self.classes.merge_slopes(ClassTable.bound_slopes)
        return lowest, highest


class _WinsorizedCost(BoundedSlopeCost):
    """Liar counts are 0, which bounds the price of the contributed costs, or 1."""

    _table: _WinsorizedTable

    def estimate_minimizers(self) -> FloatArray:
        return self._table.classes.merge_columns(lambda item: item.minimizers[0])

    def _bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        ends = (
            self._table.classes.merge_columns(attrgetter("minimizers"))
            if liar_counts.any()
            else self._contributed_interval
        )
        return ends.min(axis=0), ends.max(axis=0)

    def _bound_linked(self, solution: Solution, liar_counts: IntegerArray) -> Interval:
        interval = super()._bound_linked(solution, liar_counts)
        if liar_counts.any() or not self._spec.needs_curves:
            return interval
        table, linked, problem = self._table, self._linked, self.get_problem(solution.farkas_multipliers)
        corners = table.classes.merge_columns(ClassTable.bound_distant_corners)[:, linked]
        ends = np.clip(join_intervals(np.array(interval), corners), *problem.knots[[0, -1]])
        # `interval` assumes that slopes grow at most in proportion, so it is used only near the minimizers.
        minimizers = self.estimate_minimizers()[linked]
        is_distant = np.abs(solution.prices - minimizers) > _MAX_NEAR_DISTANCE * np.abs(minimizers)
        # A steeper slope does not move a price that is at its lane's own bound, within one unit.
        is_at_bound = np.abs(solution.prices - np.clip(minimizers, *problem.knots[[0, -1]])) <= 1
        is_distant &= self._totals.is_published[linked] & ~is_at_bound
        ends = np.where(
            problem.add_over_clusters(np.where(is_distant, 1.0, 0.0)) > 0, problem.knots[[0, -1]], ends
        )
        slopes = map(self._select_linked, table.bound_slopes(liar_counts))
        bounds = LinkedBounds(problem.constraints, ends, corners, table.prices[:, linked], *slopes)
        lower, upper = bounds.narrow_interval()
        return lower, upper

    @cached_property
    def _contributed_interval(self) -> FloatArray:
        return self._table.classes.merge_columns(ClassTable.bound_minimizers)


class _WinsorizedAverage:
    """The weighted means as the minimizers of parabolas.

    Liar counts are 0, which bounds the weighted mean of the contributed costs, or 1.
    """

    def __init__(self, spec: SessionSpec, classes: Sequence[OpenedClass]) -> None:
        self._spec, self._classes = spec, classes
        self._is_legacy = classes[0].sums.lane_class.format.is_legacy
        self._units = merge_columns(classes, lambda item: item.compute_weight_units("volume"))
        self._values: FloatArray = merge_columns(classes, lambda item: item.sums.weighted_means)
        self.weights = self._units * merge_columns(classes, lambda item: item.sums.total_weights)
        self.sums = self.weights * self._values

    def compute_values(self) -> FloatArray:
        return self._values

    def compute_interval(self, liar_counts: IntegerArray) -> Interval:
        lower, upper = self._interval_without_one if liar_counts.any() else self._contributed_interval
        return np.minimum(lower, self._values), np.maximum(upper, self._values)

    def compute_liar_weights(self, liar_counts: IntegerArray) -> FloatArray:
        weights: FloatArray = liar_counts * self._units
        if not (self._is_legacy or liar_counts.any()):  # The added equal weights are no contributions.
            own_weights = merge_columns(
                self._classes, lambda item: item.sums.get_contributed_weights("volume")
            )
            weights = self.weights - self._units * own_weights
        limited_weights: FloatArray = np.minimum(weights, self.weights * (1 - 2**-20))
        return limited_weights

    def compute_liar_gradients(self, liar_counts: IntegerArray) -> FloatArray:
        (lower, upper), values = self.compute_interval(liar_counts), self._values
        reaches = np.maximum(self._spec.maximums - values, values - self._spec.minimums)
        shifts = np.maximum(values - lower, upper - values)
        gradients: FloatArray = self.weights * shifts + self.compute_liar_weights(liar_counts) * reaches
        return gradients

    @cached_property
    def _contributed_interval(self) -> Interval:
        if self._is_legacy:
            return self._values, self._values

        def bound_means(item: OpenedClass) -> FloatArray:
            return np.array(
                list(map(item.sums.lane_class.integrate_shares, item.sums.bound_contributed_shares("volume")))
            )

        lower, upper = merge_columns(self._classes, bound_means)
        return lower, upper

    @cached_property
    def _interval_without_one(self) -> Interval:
        return (
            merge_columns(self._classes, lambda item: item.sums.remove_members(1, True).weighted_means),
            merge_columns(self._classes, lambda item: item.sums.remove_members(1, False).weighted_means),
        )
