"""The prices that minimize the members' summed costs under the public constraints, with their bounds.

An independent lane's price is its cost's minimizer, cut to its bounds. Linked lanes take their prices
from an agreed Solution.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import JointProblem, Solution
from peermean.statistics.pricing.linked_margins import LaneErrors, estimate_linked_margins
from peermean.statistics.pricing.slope_table import SlopeTable
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.columns import (
    LIAR_BOUND_COUNT,
    Columns,
    Interval,
    LiarCounts,
    describe_statistic,
)
from peermean.statistics.vector.component import Totals

# Covers floating-point rounding, relative to the magnitude of a lane's range.
ROUNDING_TOLERANCE = 1e-12
# The slope of a function is measured over this fraction of the lane's width on each side of a grid price.
DIFFERENCE_STEP = 2**-20
# The solver sees the interpolated slope as this many linear segments per grid cell.
_SEGMENTS_PER_CELL = 3


@dataclass(frozen=True)
class PublishedPrices:
    """A session's `prices`, and its lanes' optima without constraints, in fixed-point units.

    `prices` has NaN on the withheld lanes, where `free_prices` is undefined. A linked lane that is only
    unstable has the solver's price.
    """

    prices: FloatArray
    free_prices: FloatArray


@dataclass(frozen=True)
class ProtectedTotals(Totals):
    """`is_published` has the lanes whose cost enters the problem, including opened ones without `has_price`.

    A lane opens with `missing_counts` more members, which is 0 or less on an opened one. With one member more
    or fewer, a lane that `is_unbounded` could enter at any other price, because another group decides it.
    """

    has_price: BooleanArray
    missing_counts: IntegerArray
    is_unbounded: BooleanArray

    @property
    def is_borderline(self) -> BooleanArray:
        """The lanes whose cost would enter the problem with one or two further members."""
        return ~self.is_published & (self.missing_counts <= LIAR_BOUND_COUNT)


class WeightedAverage(Protocol):
    """The quotient `sums / weights` on each lane, and what `liar_counts` members can have added to it."""

    @property
    def sums(self) -> FloatArray: ...

    @property
    def weights(self) -> FloatArray: ...

    def compute_values(self) -> FloatArray: ...

    def compute_interval(self, liar_counts: IntegerArray) -> Interval: ...

    def compute_liar_weights(self, liar_counts: IntegerArray) -> FloatArray: ...

    def compute_liar_gradients(self, liar_counts: IntegerArray) -> FloatArray:
        """Bound the liars' share of `weights * price - sums` for any price in the range."""


class SummedCost(ABC):
    """The sum of the counted members' costs, as far as `totals` shows it."""

    def __init__(self, spec: SessionSpec, constraints: PriceConstraints, totals: Totals) -> None:
        self._spec = spec
        self._constraints = constraints
        self._totals = totals
        self._linked = constraints.lanes

    def get_problem(self, farkas_multipliers: FloatArray | None) -> JointProblem:
        """Of rows that `farkas_multipliers` prove infeasible, those with substitutes are dropped."""
        if farkas_multipliers is None:
            return self._problem
        return self._create_problem(self._problem.constraints.find_conflicting_rows(farkas_multipliers))

    def compute_prices(self, solution: Solution | None) -> FloatArray:
        """Return NaN on the withheld lanes, and without a `solution` on the linked ones."""
        return self._select_prices(solution, self._find_priced_lanes(solution))

    def describe_prices(self, solution: Solution | None) -> PublishedPrices:
        """Without its unstable price, a lane would have no substitute once it closes, and drop its rows."""
        prices = self._select_prices(solution, self._find_priced_lanes(None))
        return PublishedPrices(prices, self.estimate_minimizers())

    def _select_prices(self, solution: Solution | None, is_selected: BooleanArray) -> FloatArray:
        prices = np.clip(
            self.estimate_minimizers(), self._constraints.min_prices, self._constraints.max_prices
        )
        prices[self._linked] = np.nan if solution is None else solution.prices
        return np.where(is_selected, prices, np.nan)

    def describe_constraints(self, solution: Solution | None) -> PriceConstraints:
        """Return the constraints of `solution`. Its price for a withheld lane with a cost is a substitute."""
        constraints = self.get_problem(solution.farkas_multipliers if solution else None).constraints
        if solution is None:
            return constraints
        is_withheld = self._totals.is_published & ~self._find_priced_lanes(solution)
        return constraints.add_substitutes(is_withheld[self._linked], solution.prices)

    def _find_priced_lanes(self, solution: Solution | None) -> BooleanArray:
        return self._totals.is_published

    def compute_columns(self, solution: Solution | None, byzantine_bound: LiarCounts) -> Columns:
        """Return the `price` columns. All are NaN where `compute_prices` is."""
        bounds = self._constraints.min_prices, self._constraints.max_prices
        prices = self.compute_prices(solution)
        margins = ROUNDING_TOLERANCE * np.maximum(np.abs(self._spec.minimums), np.abs(self._spec.maximums))

        def compute_interval(liar_counts: IntegerArray) -> Interval:
            lower, upper = self._bound_minimizers(liar_counts)
            if solution is not None:
                lower[self._linked], upper[self._linked] = self._bound_linked(solution, liar_counts)
            return np.clip(lower - margins, *bounds), np.clip(upper + margins, *bounds)

        columns = describe_statistic("price", prices, compute_interval, self._totals.counts, byzantine_bound)
        columns["price_margin"] = self._compute_margins(solution, columns)
        return {name: np.where(np.isnan(prices), np.nan, column) for name, column in columns.items()}

    def _compute_margins(self, solution: Solution | None, columns: Columns) -> FloatArray:
        """The members' costs entered the sums as they are, so the tolerance is the whole error."""
        return columns["price_tolerance"]

    @cached_property
    def _problem(self) -> JointProblem:
        return self._create_problem(is_conflicting=False)

    def _create_problem(self, is_conflicting: BooleanArray | bool) -> JointProblem:
        knots, slopes = self._tabulate_slopes()
        constraints = self._constraints.resolve_withheld_lanes(
            self._totals.is_published, self.estimate_minimizers(), is_conflicting
        )
        return JointProblem(constraints, knots[:, self._linked], self._select_linked(slopes))

    def _select_linked(self, slopes: FloatArray) -> FloatArray:
        return np.where(self._totals.is_published, slopes, 0.0)[..., self._linked]

    @abstractmethod
    def _tabulate_slopes(self) -> Interval:
        """Return prices across each lane's range, and the slopes there; slopes are linear in between."""

    @abstractmethod
    def estimate_minimizers(self) -> FloatArray:
        """Return each lane's minimizer without constraints."""

    @abstractmethod
    def _bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        """Bound the honest members' minimizers without constraints."""

    @abstractmethod
    def _bound_linked(self, solution: Solution, liar_counts: IntegerArray) -> Interval:
        """Bound the honest members' constrained minimizer on the linked lanes."""


class EstimatedCost(SummedCost):
    """A sum of costs after noise and caps. Its margin estimates the distance to the true costs' optimum.

    Withholding an opened lane's price leaves the problem as it is, so it moves no other price.
    """

    _totals: ProtectedTotals

    def _find_priced_lanes(self, solution: Solution | None) -> BooleanArray:
        has_price = self._totals.has_price.copy()
        if solution is not None:
            has_price[self._linked] &= ~self._find_unstable_linked_lanes(solution)
        return has_price

    def _find_unstable_linked_lanes(self, solution: Solution) -> BooleanArray:
        return self._find_released_lanes(solution)

    def _find_released_lanes(self, solution: Solution) -> BooleanArray:
        """Return the lanes of each row that one or two members can have dropped."""
        totals, constraints = self._totals, self.get_problem(solution.farkas_multipliers).constraints
        if not (is_borderline := totals.is_borderline[self._linked]).any():
            return is_borderline
        is_dropped = (
            ~constraints.is_applied
            & self._constraints.resolve_withheld_lanes(
                totals.is_published | totals.is_borderline, self.estimate_minimizers()
            ).is_applied
        )
        is_dropped &= self._constraints.find_violable_rows(totals.is_published[self._linked], solution.prices)
        lane_clusters, row_clusters = constraints.clusters
        is_dropped &= np.isin(row_clusters, lane_clusters[is_borderline])
        return np.bincount(constraints.columns, is_dropped[constraints.rows]) > 0

    def _bound_jumps(self, solution: Solution) -> FloatArray:
        """Return how far each linked lane can be from its price without one member, and without two.

        A lane that they have opened would enter at its substitute. Only this side of the threshold knows both
        prices, so a closed lane has no jump.
        """
        totals, constraints, linked = self._totals, self._constraints, self._linked
        bounds = np.stack([constraints.min_prices, constraints.max_prices])[:, linked]
        is_unbounded = totals.is_unbounded[linked] | totals.is_published[linked] & self._find_released_lanes(
            solution
        )
        jumps = np.abs(bounds - solution.prices).max(axis=0) * is_unbounded
        is_thin = totals.is_published & (totals.missing_counts > -LIAR_BOUND_COUNT)
        distances = np.zeros_like(jumps)
        if is_thin[linked].any():
            substitutes = constraints.choose_substitutes(totals.is_published & ~is_thin)[linked]
            effects = np.abs(solution.prices - np.clip(self.estimate_minimizers()[linked], *bounds))
            effects = np.where(totals.is_published[linked], effects, 0)
            # Without a substitute, a coupling's lane releases its terms, and another lane drops its rows.
            releases = constraints.add_coupled_terms(effects) - effects
            distances = np.where(np.isnan(substitutes), releases, np.abs(substitutes - solution.prices))
        member_counts = np.arange(1, LIAR_BOUND_COUNT + 1)[:, np.newaxis]
        is_closable = is_thin[linked] & (totals.missing_counts[linked] > -member_counts)
        largest: FloatArray = np.maximum(jumps, distances * is_closable)
        return largest

    def _widen_to_price_bounds(self, columns: Columns) -> Columns:
        """Only the lane's price bounds certainly enclose the optimum of the honest members' true costs."""
        is_withheld = np.isnan(columns["price"])
        return columns | {
            "price_lower": np.where(is_withheld, np.nan, self._constraints.min_prices),
            "price_upper": np.where(is_withheld, np.nan, self._constraints.max_prices),
        }

    def _compute_margins(self, solution: Solution | None, columns: Columns) -> FloatArray:
        prices, ends = columns["price"], self._estimate_optimum()
        if solution is not None:
            (knots, slopes), minimizers = self._tabulate_slopes(), self.estimate_minimizers()
            offsets = self._select_linked(np.abs(ends - minimizers))
            errors = LaneErrors(
                knots[:, self._linked],
                self._select_linked(slopes),
                self._select_linked(self._restore_slopes(knots, slopes)),
                np.where(self._totals.is_published[self._linked], minimizers[self._linked], solution.prices),
                offsets.max(axis=0),
                np.ptp(offsets, axis=0),
                self._totals.counts[self._linked].astype(np.float64),
            )
            distances = estimate_linked_margins(
                self.get_problem(solution.farkas_multipliers), solution, errors
            )
            ends[:, self._linked] = solution.prices - distances, solution.prices + distances
        ends = np.clip(ends, self._constraints.min_prices, self._constraints.max_prices)
        margins: FloatArray = np.abs(ends - prices).max(axis=0)
        return margins

    @abstractmethod
    def _estimate_optimum(self) -> FloatArray:
        """Return two rows that enclose the true costs' unconstrained minimizer on about 95% of lanes."""

    @abstractmethod
    def _restore_slopes(self, knots: FloatArray, slopes: FloatArray) -> FloatArray:
        """Estimate what the result of `_tabulate_slopes` would be without the caps."""


class QuadraticCost(SummedCost):
    """The sum of `volume * (price - cost)^2 / 2`, which is known exactly."""

    def __init__(
        self, spec: SessionSpec, constraints: PriceConstraints, totals: Totals, average: WeightedAverage
    ) -> None:
        super().__init__(spec, constraints, totals)
        self._average = average

    @property
    def weights(self) -> FloatArray:
        return self._average.weights

    def _tabulate_slopes(self) -> Interval:
        knots = np.stack([self._spec.minimums, self._spec.maximums]).astype(np.float64)
        return knots, self._average.weights * knots - self._average.sums

    def estimate_minimizers(self) -> FloatArray:
        return self._average.compute_values()

    def _bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        return self._average.compute_interval(liar_counts)

    def _bound_linked(self, solution: Solution, liar_counts: IntegerArray) -> Interval:
        """Use strong convexity: changing the gradient by g moves the minimizer by at most |g| in the norm
        that the weights define. The duality gap bounds the solver's error in the same norm.
        """
        spec, problem, linked = self._spec, self.get_problem(solution.farkas_multipliers), self._linked
        weights, noise = self._average.weights, spec.noise_amplitudes.astype(np.float64)
        liar_weights = self._average.compute_liar_weights(liar_counts)
        honest_weights = weights - liar_weights
        liar_gradients = self._average.compute_liar_gradients(liar_counts)
        norms = np.sqrt(2 * problem.compute_gaps(solution) * problem.cost_scales)
        for squares in (np.square(liar_gradients) / honest_weights, weights * np.square(noise)):
            norms += np.sqrt(problem.add_over_clusters(self._select_linked(squares)))
        distances = norms / np.sqrt(honest_weights[linked])
        return solution.prices - distances, solution.prices + distances


class TabulatedCost(SummedCost):
    """A sum of convex costs, known by its slopes at grid prices."""

    def __init__(
        self, spec: SessionSpec, constraints: PriceConstraints, totals: Totals, table: SlopeTable
    ) -> None:
        super().__init__(spec, constraints, totals)
        self._table = table
        # How far from a grid price the slope that a member reports for it may really be.
        self._offsets = spec.noise_amplitudes + DIFFERENCE_STEP * (spec.maximums - spec.minimums)
        self._cells = np.repeat(np.arange(len(table.prices) - 1), _SEGMENTS_PER_CELL)

    def _tabulate_slopes(self) -> Interval:
        table, cells = self._table, self._cells
        fractions = (np.arange(len(cells)) % _SEGMENTS_PER_CELL / _SEGMENTS_PER_CELL)[:, np.newaxis]
        knots = table.prices[cells] + fractions * np.diff(table.prices, axis=0)[cells]
        slopes = table.interpolate_slopes(cells[:, np.newaxis], fractions)
        return np.vstack([knots, table.prices[-1]]), np.vstack([slopes, table.slopes[-1]])

    def estimate_minimizers(self) -> FloatArray:
        return np.clip(self._table.estimate_minimizers(), *self._root_bounds)

    def _bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        lower, upper = self._table.bound_minimizers(liar_counts)
        if not liar_counts.any():
            lower, upper = (np.clip(bound, *self._root_bounds) for bound in (lower, upper))
        return lower - self._offsets, upper + self._offsets

    def _bound_linked(self, solution: Solution, liar_counts: IntegerArray) -> Interval:
        lowest, highest = self._table.bound_slopes(liar_counts)
        noise_slopes = self._bound_noise_slopes()
        lower, upper = self.get_problem(solution.farkas_multipliers).bound_prices(
            solution,
            self._select_linked(lowest[self._cells] - noise_slopes),
            self._select_linked(highest[self._cells + 1] + noise_slopes),
        )
        return lower - self._offsets[self._linked], upper + self._offsets[self._linked]

    def _bound_noise_slopes(self) -> FloatArray:
        """Return the most that noise can have changed each lane's summed slope."""
        spec, table = self._spec, self._table
        steepest = np.atleast_2d(np.maximum(table.max_member_slopes, -table.min_member_slopes)).max(axis=0)
        fractions = spec.noise_amplitudes / np.maximum(spec.maximums - spec.minimums, 1)
        slopes: FloatArray = self._totals.counts * steepest * fractions
        return slopes

    @cached_property
    def _root_bounds(self) -> Interval:
        """The asymmetric quadratic's slope bends in one direction only, which narrows the bracket."""
        minimums, maximums = self._table.prices[0], self._table.prices[-1]
        objective = self._spec.objective
        if objective is None or objective.type != "quadratic":
            return minimums, maximums
        lower, upper = self._table.bound_root(is_concave=objective.below_cost_penalty > 1)
        # A liar's curve can bend the other way and make the bounds cross.
        is_consistent = lower <= upper
        lower, upper = np.clip(lower, minimums, maximums), np.clip(upper, minimums, maximums)
        return np.where(is_consistent, lower, minimums), np.where(is_consistent, upper, maximums)
