"""Bounds linked prices through the Lagrange multiplier of each row.

`JointProblem.bound_prices` charges every lane with the uncertainty of its whole cluster, even if no row
binds. An optimal price also has a slope that offsets the multipliers of its rows, and a multiplier is
impossible if the prices with such slopes cannot reach the row's limit.
"""

from dataclasses import dataclass

import numpy as np

from peermean.frozen.statistics.pricing.constraints import MAX_VIOLATION, PriceConstraints
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

_BISECTION_STEP_COUNT = 32
# Finite, so that its product with a coefficient of 0 is 0.
_UNBOUNDED_MULTIPLIER = 1e200


@dataclass(frozen=True)
class LinkedBounds:
    """The arrays have a column per linked lane. The two rows of `interval` enclose the optimum."""

    constraints: PriceConstraints
    interval: FloatArray
    prices: FloatArray
    lowest_slopes: FloatArray
    highest_slopes: FloatArray

    def narrow_interval(self) -> FloatArray:
        constraints, columns = self.constraints, np.arange(len(self.constraints.lanes))
        multipliers = np.array([sign * self._bound_multipliers(sign) for sign in (-1, 1)])
        multipliers *= self._find_constrained_rows(self._bound_prices(columns, *np.zeros((2, len(columns)))))
        terms = np.sort(constraints.coefficients * multipliers[:, constraints.rows], axis=0)
        min_shifts, max_shifts = (np.bincount(constraints.columns, row).astype(np.float64) for row in terms)
        ends = self._bound_prices(columns, min_shifts, max_shifts)
        # A row whose multiplier cannot be 0 is at its limit.
        lower_limits = np.where(multipliers[0] > 0, constraints.upper_limits, constraints.lower_limits)
        upper_limits = np.where(multipliers[1] < 0, constraints.lower_limits, constraints.upper_limits)
        ends = self._apply_limits(ends, constraints.coefficients, upper_limits)
        return self._apply_limits(ends, -constraints.coefficients, -lower_limits)

    def _find_constrained_rows(self, free_ends: FloatArray) -> BooleanArray:
        """Return the rows of each cluster in which some prices within `free_ends` violate a row."""
        constraints, (_, row_clusters) = self.constraints, self.constraints.clusters
        terms = np.sort(constraints.coefficients * free_ends[:, constraints.columns], axis=0)
        min_values, max_values = (np.bincount(constraints.rows, row) for row in terms)
        can_bind = (min_values < constraints.lower_limits) | (max_values > constraints.upper_limits)
        is_constrained: BooleanArray = np.bincount(row_clusters, can_bind)[row_clusters] > 0
        return is_constrained

    def _apply_limits(self, ends: FloatArray, coefficients: FloatArray, limits: FloatArray) -> FloatArray:
        """Return `ends` without the prices at which a row exceeds `limits` whatever its other prices."""
        rows, columns, (lower, upper) = self.constraints.rows, self.constraints.columns, ends.copy()
        min_values = np.bincount(rows, (coefficients * ends[:, columns]).min(axis=0))
        slacks = np.maximum(limits - min_values, 0) + MAX_VIOLATION
        distances = slacks[rows] / np.where(coefficients, coefficients, 1)
        np.minimum.at(upper, columns, np.where(coefficients > 0, ends[0, columns] + distances, np.inf))
        np.maximum.at(lower, columns, np.where(coefficients < 0, ends[1, columns] + distances, -np.inf))
        return np.array([lower, upper])

    def _bound_multipliers(self, sign: int) -> FloatArray:
        """Return an upper bound of each row's multiplier times `sign`."""
        constraints = self.constraints
        rows, columns, coefficients = constraints.rows, constraints.columns, sign * constraints.coefficients
        limits = sign * np.array([constraints.lower_limits, constraints.upper_limits])[::sign]
        # Whether each term's row can lower its lane's price and can raise it, and whether another row can.
        can_move = np.isfinite(np.where(coefficients > 0, limits[::-1, rows], limits[:, rows]))
        is_shared = np.array([np.bincount(columns, row)[columns] > row for row in can_move])
        steepest = np.maximum(-self.lowest_slopes[0], self.highest_slopes[-1])[columns]
        max_multipliers = 2 * np.bincount(rows, steepest / np.where(coefficients, np.abs(coefficients), 1))
        lower, upper = -max_multipliers, max_multipliers
        for _ in range(_BISECTION_STEP_COUNT):
            middles = (lower + upper) / 2
            shifts = coefficients * middles[rows]
            prices = np.where(
                is_shared, self.interval[:, columns], self._bound_prices(columns, shifts, shifts)
            )
            max_values = np.bincount(rows, (coefficients * prices).max(axis=0))
            is_too_high = max_values + MAX_VIOLATION < np.where(middles > 0, limits[1], limits[0])
            lower, upper = np.where(is_too_high, lower, middles), np.where(is_too_high, middles, upper)
        return np.where(upper < max_multipliers, upper, _UNBOUNDED_MULTIPLIER)

    def _bound_prices(
        self, columns: IntegerArray, min_shifts: FloatArray, max_shifts: FloatArray
    ) -> FloatArray:
        """Bound the prices at which the slope plus a shift between the given ones is 0."""
        below = (self.highest_slopes[:, columns] < -max_shifts).sum(axis=0) - 1
        above = (self.lowest_slopes[:, columns] <= -min_shifts).sum(axis=0)
        prices = self.prices[np.clip([below, above], 0, len(self.prices) - 1), columns]
        ends: FloatArray = np.clip(prices, *self.interval[:, columns])
        return ends
