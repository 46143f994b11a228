"""The public constraints on the prices, in fixed-point units.

A constraint on one lane narrows that lane's bounds. The others, and the equation of each coupling, are
the rows of a sparse system that links lanes; only linked lanes need a solver.
"""

import copy
from functools import cached_property
from typing import Self

import numpy as np

from peermean.statistics.spec import (
    BooleanArray,
    Constraint,
    FloatArray,
    IntegerArray,
    Objective,
    SessionSpec,
)


class PriceConstraints:
    """`lower_limits <= A @ prices <= upper_limits`, with `prices` over `lanes`, the linked catalog indexes.

    A has `coefficients` at (`rows`, `columns`). Each row is divided by the largest magnitude that its
    terms can add up to, so violations are relative. `min_prices` and `max_prices` cover all lanes.
    """

    def __init__(self, spec: SessionSpec) -> None:
        objective = spec.objective or Objective("quadratic")
        self._spec = spec
        self.min_prices = spec.minimums.astype(np.float64)
        self.max_prices = spec.maximums.astype(np.float64)
        linking = [Constraint({**item.terms, item.lane: -1}, 0, 0) for item in objective.couplings]
        self._labels = [f"couplings[{index}]" for index in range(len(linking))]
        for index, constraint in enumerate(objective.constraints):
            if len(constraint.terms) == 1:
                self._narrow_bounds(spec, constraint)
            else:
                linking.append(constraint)
                self._labels.append(f"constraints[{index}]")
        terms = [
            (row, spec.lane_indexes[name], coefficient)
            for row, constraint in enumerate(linking)
            for name, coefficient in sorted(constraint.terms.items())
        ]
        self.row_count = len(linking)
        self.rows: IntegerArray = np.array([term[0] for term in terms], np.int64)
        term_lanes = np.array([term[1] for term in terms], np.int64)
        self.lanes, self.columns = np.unique(term_lanes, return_inverse=True)
        self.is_linked: BooleanArray = np.bincount(self.lanes, minlength=spec.lane_count) > 0
        coefficients = np.array([term[2] for term in terms], np.float64)
        magnitudes = np.maximum(np.abs(spec.minimums), np.abs(spec.maximums))[term_lanes] + 1
        row_scales = np.bincount(self.rows, np.abs(coefficients) * magnitudes)
        self.coefficients: FloatArray = coefficients / row_scales[self.rows]
        limits = np.array([_get_limits(constraint, spec.scale) for constraint in linking]).reshape(-1, 2)
        self.lower_limits: FloatArray = limits[:, 0] / row_scales
        self.upper_limits: FloatArray = limits[:, 1] / row_scales

    def drop_unapplied_rows(self, is_published: BooleanArray) -> Self:
        """Return a copy without limits on the rows that `list_unapplied_rows` names."""
        is_unapplied = self._find_unapplied_rows(is_published)
        constraints = copy.copy(self)
        constraints.lower_limits = np.where(is_unapplied, -np.inf, self.lower_limits)
        constraints.upper_limits = np.where(is_unapplied, np.inf, self.upper_limits)
        return constraints

    def list_unapplied_rows(self, is_published: BooleanArray) -> list[str]:
        """Name the constraints and couplings that depend on a price that nobody can know.

        A withheld lane has no cost, so it would absorb such a row at a price that is never published.
        """
        return [self._labels[row] for row in np.flatnonzero(self._find_unapplied_rows(is_published))]

    def _find_unapplied_rows(self, is_published: BooleanArray) -> BooleanArray:
        spec = self._spec
        # Results of version 1 specifications are final, and their certificates cover every row.
        if spec.catalog.is_legacy or spec.objective is None:
            return np.zeros(self.row_count, np.bool_)
        is_known = is_published.copy()
        for coupling in spec.objective.couplings:
            if all(is_known[spec.lane_indexes[name]] for name in coupling.terms):
                is_known[spec.lane_indexes[coupling.lane]] = True
        return np.bincount(self.rows, ~is_known[self.lanes[self.columns]], self.row_count) > 0

    def multiply_prices(self, prices: FloatArray) -> FloatArray:
        """Return `A @ prices`. Unlike BLAS, bincount adds in one order on every machine."""
        return np.bincount(self.rows, self.coefficients * prices[self.columns]).astype(np.float64)

    def multiply_transposed(self, multipliers: FloatArray) -> FloatArray:
        return np.bincount(self.columns, self.coefficients * multipliers[self.rows]).astype(np.float64)

    def compute_violations(self, prices: FloatArray) -> FloatArray:
        values = self.multiply_prices(prices)
        return np.maximum(np.maximum(self.lower_limits - values, values - self.upper_limits), 0)

    @cached_property
    def clusters(self) -> tuple[IntegerArray, IntegerArray]:
        """The connected component of each linked lane, and of each row. Clusters are independent problems."""
        from scipy.sparse import coo_array
        from scipy.sparse.csgraph import connected_components

        lane_count, size = len(self.lanes), len(self.lanes) + self.row_count
        edges = coo_array((np.ones(len(self.rows)), (self.columns, lane_count + self.rows)), (size, size))
        labels = connected_components(edges, directed=False)[1].astype(np.int64)
        return labels[:lane_count], labels[lane_count:]

    def _narrow_bounds(self, spec: SessionSpec, constraint: Constraint) -> None:
        ((name, coefficient),) = constraint.terms.items()
        index = spec.lane_indexes[name]
        # Rounding keeps a limit such as 1.1 equal to a range's end, although 1.1 * 100 != 110.
        limits = [round(limit / coefficient, 6) for limit in _get_limits(constraint, spec.scale)]
        lower, upper = limits if coefficient > 0 else limits[::-1]
        self.min_prices[index] = max(self.min_prices[index], lower)
        self.max_prices[index] = min(self.max_prices[index], upper)


def find_exposing_couplings(spec: SessionSpec, counts: IntegerArray, contributor_threshold: int) -> list[int]:
    """Return the coupling lanes to withhold because a few members serve only some of their terms.

    Members tend to derive a coupling lane's cost from their costs on its terms. Subtracting its sum from
    the sums of the terms then leaves only the members who do not serve all of them.
    """
    exposing = []
    for coupling in spec.objective.couplings if spec.objective else ():
        index = spec.lane_indexes[coupling.lane]
        excess = sum(abs(counts[spec.lane_indexes[name]] - counts[index]) for name in coupling.terms)
        if 0 < excess <= (contributor_threshold - 1) * max(len(coupling.terms) - 1, 1):
            exposing.append(index)
    return exposing


def _get_limits(constraint: Constraint, scale: int) -> tuple[float, float]:
    lower = -np.inf if constraint.min is None else float(constraint.min) * scale
    return lower, np.inf if constraint.max is None else float(constraint.max) * scale
