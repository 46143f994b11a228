"""The public constraints on the prices, in fixed-point units.

A constraint on one lane narrows that lane's bounds. The others, and the equation of each coupling, are
the rows of a sparse system that links lanes; only linked lanes need a solver.

An unopened lane has no cost, so it would absorb its rows at a price that is never published. It is therefore
fixed at a public substitute price. A row does not apply if that price is missing or makes it infeasible.
"""

import copy
import math
from functools import cached_property
from itertools import compress
from typing import Self

import numpy as np

from peermean.statistics.pricing.coupling_closure import CouplingClosure
from peermean.statistics.spec import (
    BooleanArray,
    Constraint,
    FloatArray,
    IntegerArray,
    Objective,
    SessionSpec,
)

MAX_VIOLATION = 1e-8
"""Relative to the magnitude of a row's terms near the prices, however wide the ranges are."""
MIN_PROVEN_VIOLATION = MAX_VIOLATION / 4
"""Far above rounding errors, and below the solver's relaxation."""
# An interior-point solver stops a little before a limit.
_MAX_BINDING_SLACK = 100 * MAX_VIOLATION
_ROUNDING_UNIT = 2.0**-52


class PriceConstraints:
    """`lower_limits <= A @ prices <= upper_limits`, with `prices` over `lanes`, the linked catalog indexes.

    A has `coefficients` at (`rows`, `columns`). Each row is divided by the size of its terms at
    `magnitudes`, the linked lanes' typical prices, so violations are relative. `min_prices` and `max_prices`
    cover all lanes, as do `previous_prices`, which the topic's history gives, and `substitute_prices`. Those
    two may have NaN.
    """

    def __init__(self, spec: SessionSpec, previous_prices: FloatArray | None = None) -> None:
        objective = spec.objective or Objective("quadratic")
        self._spec = spec
        self._couplings = objective.couplings
        self._previous_prices = previous_prices
        self.substitute_prices: FloatArray = np.broadcast_to(np.nan, spec.lane_count)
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
        self.coefficients: FloatArray = np.array([term[2] for term in terms], np.float64)
        limits = np.array([_get_limits(constraint, spec.scale) for constraint in linking]).reshape(-1, 2)
        self.lower_limits: FloatArray = limits[:, 0]
        self.upper_limits: FloatArray = limits[:, 1]
        self.is_applied: BooleanArray = np.ones(self.row_count, np.bool_)
        self._scale_rows(np.abs(np.clip(0, *self._get_bounds(self.lanes))) + 1)

    def resolve_withheld_lanes(
        self, is_published: BooleanArray, free_prices: FloatArray, is_conflicting: BooleanArray | bool = False
    ) -> Self:
        """Return a copy with substituted lanes fixed, and without limits on the rows that do not apply.

        `free_prices` are the published lanes' optima without constraints, and give the copy's `magnitudes`.
        `is_conflicting` marks rows that are infeasible together. Those with a substitute do not apply.
        """
        resolved = copy.copy(self)
        # Results of version 1 specifications are final, and their certificates cover every row.
        if not self._spec.catalog.is_legacy:
            resolved.substitute_prices = self.choose_substitutes(is_published)
        is_substituted = ~np.isnan(prices := resolved.substitute_prices)
        resolved.min_prices = np.where(is_substituted, prices, self.min_prices)
        resolved.max_prices = np.where(is_substituted, prices, self.max_prices)
        bounds, lane_clusters = resolved._get_bounds(self.lanes), self.clusters[0]
        sizes = np.abs(np.clip(np.where(is_published, free_prices, 0)[self.lanes], *bounds))
        # The cluster's mean gives a lane near 0 a scale that the solver can resolve.
        sizes += np.bincount(lane_clusters, sizes)[lane_clusters] / np.bincount(lane_clusters)[lane_clusters]
        resolved._scale_rows(np.minimum(sizes, np.abs(bounds).max(axis=0)) + 1)
        if self._spec.catalog.is_legacy:
            return resolved
        is_feasible = ~(self._find_rows(is_substituted) & (resolved._find_infeasible_rows() | is_conflicting))
        couplings = list(compress(self._couplings, is_feasible))
        is_known = CouplingClosure(self._spec, couplings, is_published | is_substituted).is_known
        resolved.is_applied = is_feasible & ~self._find_rows(~is_known)
        resolved.lower_limits = np.where(resolved.is_applied, resolved.lower_limits, -np.inf)
        resolved.upper_limits = np.where(resolved.is_applied, resolved.upper_limits, np.inf)
        return resolved

    def add_substitutes(self, is_selected: BooleanArray, prices: FloatArray) -> Self:
        """Return a copy that lists the selected `prices` as substitutes. Both arguments cover `lanes`."""
        extended = copy.copy(self)
        extended.substitute_prices = self.substitute_prices.copy()
        extended.substitute_prices[self.lanes[is_selected]] = prices[is_selected]
        return extended

    def find_violable_rows(self, is_known: BooleanArray, prices: FloatArray) -> BooleanArray:
        """Return the rows that the known `prices` violate with some prices of the other `lanes`."""
        terms = self.coefficients * np.where(is_known, prices, self._get_bounds(self.lanes))[:, self.columns]
        lowest, highest = np.bincount(self.rows, terms.min(axis=0)), np.bincount(self.rows, terms.max(axis=0))
        is_violable: BooleanArray = (lowest < self.lower_limits) | (highest > self.upper_limits)
        return is_violable

    def list_unapplied_rows(self) -> tuple[str, ...]:
        return tuple(self._labels[row] for row in np.flatnonzero(~self.is_applied))

    def describe_substitutes(self) -> dict[str, float]:
        """Return the substitute prices in the applied rows, by lane name and in units of cost."""
        lanes = np.unique(self.lanes[self.columns[self.is_applied[self.rows]]])
        lanes = lanes[~np.isnan(self.substitute_prices[lanes])]
        return {
            self._spec.lane_names[lane]: self.substitute_prices.item(lane) / self._spec.scale
            for lane in lanes
        }

    def find_conflicting_rows(self, multipliers: FloatArray) -> BooleanArray:
        """Return the rows of each component for which `multipliers` are a Farkas certificate.

        They combine its rows into one that no prices within the bounds satisfy. Substituted lanes and
        unapplied rows do not connect components.
        """
        multipliers, substitutes = multipliers * self.is_applied, self.substitute_prices[self.lanes]
        is_free = np.isnan(substitutes)
        labels = self._label_components(is_free[self.columns] & self.is_applied[self.rows])
        row_labels = labels[len(self.lanes) :]
        bounds = self._get_bounds(self.lanes)
        lane_terms = (self.multiply_transposed(multipliers) * bounds).min(axis=0)
        lane_terms -= self.bound_transposed_rounding(multipliers) * np.abs(bounds).max(axis=0)
        offsets = self.multiply_prices(np.nan_to_num(substitutes)) - self.select_limits(multipliers)
        violations = np.bincount(labels, np.concatenate([is_free * lane_terms, multipliers * offsets]))
        # The minimum rejects multipliers so small that their products underflow.
        norms = np.maximum(np.bincount(row_labels, np.abs(multipliers)), 1)
        is_conflicting: BooleanArray = violations[row_labels] > MIN_PROVEN_VIOLATION * norms[row_labels]
        return is_conflicting

    def select_limits(self, multipliers: FloatArray) -> FloatArray:
        """Return each row's upper limit for a positive multiplier, and its lower one for a negative."""
        return np.select([multipliers > 0, multipliers < 0], [self.upper_limits, self.lower_limits])

    def multiply_prices(self, prices: FloatArray) -> FloatArray:
        """Return `A @ prices`. Unlike BLAS, bincount adds in one order on every machine."""
        return np.bincount(self.rows, self.coefficients * prices[self.columns]).astype(np.float64)

    def multiply_transposed(self, multipliers: FloatArray) -> FloatArray:
        return np.bincount(self.columns, self.coefficients * multipliers[self.rows]).astype(np.float64)

    def bound_product_rounding(self, prices: FloatArray) -> FloatArray:
        """Bound the rounding error of `multiply_prices`, including that of the stored coefficients."""
        return _bound_sum_rounding(self.rows, self.coefficients * prices[self.columns])

    def bound_transposed_rounding(self, multipliers: FloatArray) -> FloatArray:
        """Large multipliers of dependent rows cancel, and can absorb the others' terms."""
        return _bound_sum_rounding(self.columns, self.coefficients * multipliers[self.rows])

    def compute_violations(self, prices: FloatArray) -> FloatArray:
        """Each is relative to the row's terms at `prices` or at `magnitudes`, whichever are larger."""
        values = self.multiply_prices(prices)
        sizes = np.maximum(np.bincount(self.rows, np.abs(self.coefficients * prices[self.columns])), 1)
        return np.maximum(np.maximum(self.lower_limits - values, values - self.upper_limits), 0) / sizes

    def add_coupled_terms(self, distances: FloatArray) -> FloatArray:
        """Return `distances` over `lanes`. That of a coupling's lane is the sum over the coupling's row."""
        lanes = [self._spec.lane_indexes[coupling.lane] for coupling in self._couplings]
        terms = np.abs(self.coefficients) * distances[self.columns]
        is_defined = np.append(lanes, -1).take(self.rows, mode="clip") == self.lanes[self.columns]
        sums = distances.copy()
        sums[self.columns[is_defined]] = np.bincount(self.rows, terms)[self.rows[is_defined]] / np.abs(
            self.coefficients[is_defined]
        )
        return sums

    def compute_slacks(self, prices: FloatArray) -> FloatArray:
        """Return each row's distance to its nearer limit, which is infinite if it does not apply."""
        values = self.multiply_prices(prices)
        return np.maximum(np.minimum(values - self.lower_limits, self.upper_limits - values), 0)

    @cached_property
    def clusters(self) -> tuple[IntegerArray, IntegerArray]:
        """The connected component of each linked lane, and of each row. Clusters are independent problems."""
        labels = self._label_components(np.ones(len(self.rows), np.bool_))
        return labels[: len(self.lanes)], labels[len(self.lanes) :]

    def _scale_rows(self, magnitudes: FloatArray) -> None:
        self.magnitudes = magnitudes
        row_scales = np.bincount(self.rows, np.abs(self.coefficients) * magnitudes[self.columns])
        self.coefficients = self.coefficients / row_scales[self.rows]
        self.lower_limits, self.upper_limits = self.lower_limits / row_scales, self.upper_limits / row_scales

    def _label_components(self, is_edge: BooleanArray) -> IntegerArray:
        """Return the component of each linked lane and then each row. `is_edge` selects the terms."""
        from scipy.sparse import coo_array
        from scipy.sparse.csgraph import connected_components

        size = len(self.lanes) + self.row_count
        vertices = self.columns[is_edge], len(self.lanes) + self.rows[is_edge]
        edges = coo_array((np.ones(is_edge.sum()), vertices), (size, size))
        labels: IntegerArray = connected_components(edges, directed=False)[1].astype(np.int64)
        return labels

    def choose_substitutes(self, is_published: BooleanArray) -> FloatArray:
        """A withheld coupling lane needs no substitute if the prices of its terms are known."""
        spec = self._spec
        prices = np.round(spec.catalog.default_prices * spec.scale, 6)
        if self._previous_prices is not None:
            prices = np.where(np.isnan(self._previous_prices), prices, self._previous_prices)
        is_substituted = self.is_linked & ~is_published & ~np.isnan(prices)
        is_substituted = CouplingClosure(spec, self._couplings, is_published).add_needed_lanes(is_substituted)
        return np.where(is_substituted, np.clip(prices, self.min_prices, self.max_prices), np.nan)

    def _find_rows(self, is_selected: BooleanArray) -> BooleanArray:
        """Return the rows that have a term for a selected lane."""
        return np.bincount(self.rows, is_selected[self.lanes[self.columns]], self.row_count) > 0

    def _find_infeasible_rows(self) -> BooleanArray:
        """Return the rows that no prices within the bounds satisfy, even without the other rows."""
        terms = self.coefficients * self._get_bounds(self.lanes[self.columns])
        lowest, highest = np.bincount(self.rows, terms.min(axis=0)), np.bincount(self.rows, terms.max(axis=0))
        violations: FloatArray = np.maximum(lowest - self.upper_limits, self.lower_limits - highest)
        return violations > MIN_PROVEN_VIOLATION

    def _get_bounds(self, lanes: IntegerArray) -> FloatArray:
        return np.stack([self.min_prices[lanes], self.max_prices[lanes]])

    def _narrow_bounds(self, spec: SessionSpec, constraint: Constraint) -> None:
        ((name, coefficient),) = constraint.terms.items()
        index = spec.lane_indexes[name]
        # Rounding keeps a limit such as 1.1 equal to a range's end, although 1.1 * 100 != 110.
        limits = [round(limit / coefficient, 6) for limit in _get_limits(constraint, spec.scale)]
        lower, upper = limits if coefficient > 0 else limits[::-1]
        self.min_prices[index] = max(self.min_prices[index], lower)
        self.max_prices[index] = min(self.max_prices[index], upper)


def list_binding_constraints(spec: SessionSpec, prices: FloatArray) -> list[str]:
    """Return the labels of the constraints that are at a limit under `prices`, which may have NaN."""
    labels = []
    magnitudes = np.abs(prices) + 1
    for index, constraint in enumerate(spec.objective.constraints if spec.objective else ()):
        lanes = [spec.lane_indexes[name] for name in constraint.terms]
        coefficients = np.array(list(constraint.terms.values()), np.float64)
        value, scale = (
            math.fsum(coefficients * prices[lanes]),
            math.fsum(np.abs(coefficients) * magnitudes[lanes]),
        )
        if any(
            abs(value - limit) <= _MAX_BINDING_SLACK * scale for limit in _get_limits(constraint, spec.scale)
        ):
            labels.append(f"constraints[{index}]")
    return labels


def find_exposing_couplings(
    spec: SessionSpec,
    counts: IntegerArray,
    contributor_threshold: int,
    full_counts: IntegerArray,
    light_liar_bound: int,
) -> list[int]:
    """Return the coupling lanes to withhold because a few members serve only some of their terms.

    Members tend to derive a coupling lane's cost from their costs on its terms. Subtracting its sum from
    the sums of the terms then leaves only the members who do not serve all of them. Up to
    `light_liar_bound` light members can raise or lower each difference of `counts`, but not of `full_counts`.
    """
    exposing = []
    for coupling in spec.objective.couplings if spec.objective else ():
        index = spec.lane_indexes[coupling.lane]
        terms = [spec.lane_indexes[name] for name in coupling.terms]
        excesses, full_excesses = (np.abs(item[terms] - item[index]) for item in (counts, full_counts))
        certain_excess = max(np.maximum(excesses - light_liar_bound, 0).sum(), full_excesses.sum())
        has_excess = excesses.any() or full_excesses.any()
        if has_excess and certain_excess <= (contributor_threshold - 1) * max(len(terms) - 1, 1):
            exposing.append(index)
    return exposing


def _bound_sum_rounding(indexes: IntegerArray, terms: FloatArray) -> FloatArray:
    """Bound the error of `np.bincount(indexes, terms)`. Each term is the result of three rounded steps."""
    errors: FloatArray = _ROUNDING_UNIT * (np.bincount(indexes) / 2 + 2) * np.bincount(indexes, np.abs(terms))
    return errors


def _get_limits(constraint: Constraint, scale: int) -> tuple[float, float]:
    lower = -np.inf if constraint.min is None else float(constraint.min) * scale
    return lower, np.inf if constraint.max is None else float(constraint.max) * scale
