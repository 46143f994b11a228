"""The summed cost of a protected session's quadratic objective, whose minimizers are weighted means."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import Solution
from peermean.statistics.pricing.prices import EstimatedCost, ProtectedTotals, QuadraticCost
from peermean.statistics.protected.linked_means import find_unstable_means
from peermean.statistics.protected.opening import OpenedClass, merge_columns
from peermean.statistics.protected.weighted_margins import estimate_weighted_optimum, read_volumes
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.columns import Columns, Interval, LiarCounts


class WinsorizedCost(QuadraticCost, EstimatedCost):
    def __init__(
        self,
        spec: SessionSpec,
        constraints: PriceConstraints,
        totals: ProtectedTotals,
        classes: Sequence[OpenedClass],
        persistent_noise: float,
    ) -> None:
        super().__init__(spec, constraints, totals, _WinsorizedAverage(spec, classes))
        self._classes, self._persistent_noise = classes, persistent_noise

    def compute_columns(self, solution: Solution | None, byzantine_bound: LiarCounts) -> Columns:
        """The volumes' caps depend on the liars' inputs, so no interval for liars is computed."""
        return self._widen_to_price_bounds(super().compute_columns(solution, 0))

    def _find_unstable_linked_lanes(self, solution: Solution) -> BooleanArray:
        constraints = self.get_problem(solution.farkas_multipliers).constraints
        lanes = find_unstable_means(self._classes, constraints, solution.prices, self._bound_jumps(solution))
        return lanes | super()._find_unstable_linked_lanes(solution)

    def _estimate_optimum(self) -> FloatArray:
        return merge_columns(
            self._classes, lambda item: estimate_weighted_optimum(item, self._persistent_noise)
        )

    def _restore_slopes(self, knots: FloatArray, slopes: FloatArray) -> FloatArray:
        true_slopes: FloatArray = slopes * merge_columns(
            self._classes, lambda item: read_volumes(item).ratios
        )
        return true_slopes


class _WinsorizedAverage:
    """The weighted means as the minimizers of parabolas.

    Liar counts are 0, which bounds the weighted mean of the contributed costs, or 1.
    """

    def __init__(self, spec: SessionSpec, classes: Sequence[OpenedClass]) -> None:
        self._spec, self._classes = spec, classes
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
        if not liar_counts.any():  # The added equal weights are no contributions.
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
        def bound_means(item: OpenedClass) -> FloatArray:
            return np.array(
                list(map(item.sums.lane_class.integrate_shares, item.sums.bound_contributed_shares("volume")))
            )

        lower, upper = merge_columns(self._classes, bound_means)
        return lower, upper

    @cached_property
    def _interval_without_one(self) -> Interval:
        lower, upper = merge_columns(
            self._classes, lambda item: np.stack(item.sums.bound_weighted_means_without_one())
        )
        return lower, upper
