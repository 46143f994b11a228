"""The summed cost of a session's tables, as the solver and the result's figures need it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.statistics.price_table.axis import SIGNS
from peermean.statistics.price_table.curves import STEEPNESS_DISTANCE
from peermean.statistics.price_table.influence import bound_prices_without_one
from peermean.statistics.price_table.linked_stability import LinkedTables, find_unstable_solutions
from peermean.statistics.price_table.margins import estimate_optimum, restore_slopes
from peermean.statistics.price_table.opened import OpenedTable
from peermean.statistics.price_table.window import apply_window
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import Solution
from peermean.statistics.pricing.linked_bounds import LinkedBounds
from peermean.statistics.pricing.piecewise import count_knots_below, get_rows, interpolate_values
from peermean.statistics.pricing.prices import EstimatedCost, ProtectedTotals
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.columns import Columns, Interval, LiarCounts

# The slope of `apply_window` is reached at this distance from the window.
_WINDOW_RAMP_WIDTH = 0.5


@dataclass(frozen=True)
class PriceShifts:
    """How far members may have moved the prices without constraints, and how far is allowed.

    Both arrays have a row for one member and a row for two.
    """

    estimates: FloatArray
    limits: FloatArray

    @property
    def is_unstable(self) -> BooleanArray:
        lanes: BooleanArray = np.logical_or.reduce(self.estimates > self.limits)
        return lanes


@dataclass(frozen=True)
class ClassTable:
    """The table on the catalog indexes `lanes`, where a member's cost factor has `noise_variances`.

    Without any one member, fitted minimum magnitudes are within `magnitude_bounds`. Public ones have none.
    """

    lanes: IntegerArray
    table: OpenedTable
    noise_variances: FloatArray
    magnitude_bounds: tuple[FloatArray, ...]
    price_shifts: PriceShifts


class TableCost(EstimatedCost):
    """`unstable_lanes` caches the unstable linked lanes of the last totals and solution."""

    def __init__(
        self,
        spec: SessionSpec,
        constraints: PriceConstraints,
        totals: ProtectedTotals,
        classes: Sequence[ClassTable],
        unstable_lanes: dict[bytes, BooleanArray],
    ) -> None:
        super().__init__(spec, constraints, totals)
        self._classes, self._unstable_lanes = classes, unstable_lanes

    def compute_columns(self, solution: Solution | None, byzantine_bound: LiarCounts) -> Columns:
        columns, constraints = super().compute_columns(solution, byzantine_bound), self._constraints
        prices = self._merge_columns(self._bound_prices_without_one)
        changes = np.abs(np.clip(prices, constraints.min_prices, constraints.max_prices) - columns["price"])
        columns["price_influence"] = np.where(
            constraints.is_linked, columns["price_influence"], changes.max(axis=0)
        )
        parameters = self._merge_columns(lambda item: np.vstack([item.table.window, item.table.caps]))
        lower, upper, caps = np.where(np.isnan(columns["price"]), np.nan, parameters)
        liar_bounds = np.maximum(
            columns["price"] - columns["price_lower"], columns["price_upper"] - columns["price"]
        )
        # The caller divides every column by the scale, which does not apply to a slope.
        return self._widen_to_price_bounds(columns) | {
            "price_liar_bound": liar_bounds,
            "price_window_min": lower,
            "price_window_max": upper,
            "price_slope_cap": caps * self._spec.scale,
        }

    def estimate_minimizers(self) -> FloatArray:
        return self._merge_columns(lambda item: item.table.prices)

    def _find_priced_lanes(self, solution: Solution | None) -> BooleanArray:
        is_unstable = self._merge_columns(lambda item: item.price_shifts.is_unstable)
        is_unstable &= ~self._constraints.is_linked
        has_price: BooleanArray = super()._find_priced_lanes(solution) & ~is_unstable
        return has_price

    def _find_unstable_linked_lanes(self, solution: Solution) -> BooleanArray:
        key = compute_digest(
            "solution", self._totals.vector.tobytes(), self._totals.is_opened.tobytes(), solution.to_bytes()
        )
        if (is_unstable := self._unstable_lanes.get(key)) is None:
            is_unstable = self._find_steerable_lanes(solution) | super()._find_unstable_linked_lanes(solution)
            self._unstable_lanes.clear()
            self._unstable_lanes[key] = is_unstable
        return is_unstable

    def _find_steerable_lanes(self, solution: Solution) -> BooleanArray:
        def read_linked(read: Callable[[ClassTable], NDArray[Any]]) -> NDArray[Any]:
            return self._merge_columns(read)[..., self._linked]

        knots, _ = self._solver_table
        tables = LinkedTables(
            knots[:, self._linked],
            read_linked(lambda item: _extend_slopes(item.table, knots[:, item.lanes])),
            read_linked(lambda item: item.table.window),
            self._select_linked(self._merge_columns(lambda item: item.table.caps)),
            read_linked(lambda item: item.table.prices),
            read_linked(lambda item: item.price_shifts.limits),
            read_linked(lambda item: item.price_shifts.estimates * item.price_shifts.is_unstable),
            read_linked(lambda item: item.table.survey.growth_shares.max(axis=0)),
            self._bound_jumps(solution),
        )
        return find_unstable_solutions(tables, self.get_problem(solution.farkas_multipliers), solution)

    def _bound_prices_without_one(self, item: ClassTable) -> FloatArray:
        has_scaling_bias = not (self._spec.needs_curves or item.table.parameters.format.has_hints)
        return bound_prices_without_one(item.table, item.magnitude_bounds, has_scaling_bias)

    def _bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        lower, upper = self._merge_columns(lambda item: item.table.bound_minimizers(liar_counts[item.lanes]))
        return lower, upper

    def _tabulate_slopes(self) -> Interval:
        knots, slopes = self._solver_table
        return knots, slopes

    def _bound_linked(self, solution: Solution, liar_counts: IntegerArray) -> Interval:
        problem, (knots, _) = self.get_problem(solution.farkas_multipliers), self._solver_table
        lowest, highest = self._select_linked(
            self._merge_columns(
                lambda item: _bound_slopes(item.table, knots[:, item.lanes], liar_counts[item.lanes])
            )
        )
        interval = np.array(problem.bound_prices(solution, lowest[:-1], highest[1:]))
        lower, upper = LinkedBounds(
            problem.constraints, interval, knots[:, self._linked], lowest, highest
        ).narrow_interval()
        return lower, upper

    def _estimate_optimum(self) -> FloatArray:
        def estimate_class(item: ClassTable) -> FloatArray:
            magnitudes = np.maximum(np.abs(item.table.prices), item.table.min_magnitudes)
            amplitudes = self._spec.noise_amplitudes[item.lanes] / magnitudes
            return estimate_optimum(item.table, item.noise_variances + np.square(amplitudes) / 3)

        return self._merge_columns(estimate_class)

    def _restore_slopes(self, knots: FloatArray, slopes: FloatArray) -> FloatArray:
        def restore_class(item: ClassTable) -> FloatArray:
            table = item.table
            return (
                table.caps * table.weights.ratios * restore_slopes(table, knots[:, item.lanes] - table.shifts)
            )

        true_slopes = self._merge_columns(restore_class)
        # Beyond the excess table's last points, only the extended slopes keep growing.
        is_extended = (slopes * true_slopes > 0) & (np.abs(slopes) > np.abs(true_slopes))
        return np.where(is_extended, slopes, true_slopes)

    @cached_property
    def _solver_table(self) -> FloatArray:
        point_count = max(len(item.table.slopes) for item in self._classes)
        return self._merge_columns(lambda item: _tabulate_for_solver(item.table, point_count))

    def _merge_columns(self, read: Callable[[ClassTable], NDArray[Any]]) -> NDArray[Any]:
        order = np.argsort(np.concatenate([item.lanes for item in self._classes]))
        return np.concatenate(list(map(read, self._classes)), axis=-1).take(order, -1)


def _tabulate_for_solver(table: OpenedTable, point_count: int) -> FloatArray:
    """Return knots across the range, and the slopes at them. Repeated knots pad a shorter table."""
    points, bounds = table.parameters.points + table.shifts, table.parameters.bounds
    padding = np.tile(bounds[1], (point_count - len(points), 1))
    knots = np.vstack([points, padding, bounds, table.window, table.window + SIGNS * _WINDOW_RAMP_WIDTH])
    knots = np.sort(np.clip(knots, *bounds), axis=0)
    slopes = table.caps * apply_window(table.window, knots, _extend_slopes(table, knots))
    # Each segment of a positive length is a variable of the solver, so a run of equal slopes becomes one.
    knots[1:-1][slopes[:-2] == slopes[2:]] = -np.inf
    return np.stack([np.maximum.accumulate(knots), slopes])


def _extend_slopes(table: OpenedTable, knots: FloatArray) -> FloatArray:
    """Return the summed slopes at `knots`, which keep growing far from the price as the members' curves do.

    The cap flattens them there, and a budget would then take its whole cut from the lane with fewer members.
    """
    slopes = interpolate_values(table.parameters.points + table.shifts, table.slopes, knots)
    centers = (table.prices + table.median_prices) / 2
    offsets = (knots - centers) / (2 * STEEPNESS_DISTANCE * np.maximum(np.abs(centers), table.min_magnitudes))
    for sign, shares, far_slopes in zip((-1, 1), table.survey.growth_shares, table.far_slopes, strict=False):
        ramps = np.clip(5 * sign * offsets - 1, 0, 1) * (sign * (knots - table.prices) > 0)
        slopes = slopes + sign * shares * ramps * np.maximum(far_slopes * offsets - sign * slopes, 0) * (
            sign * far_slopes > 0
        )
    return slopes


def _bound_slopes(table: OpenedTable, knots: FloatArray, liar_counts: IntegerArray) -> FloatArray:
    """Return the lowest and the highest summed slope at `knots` of all but `liar_counts` members."""
    points, counts = table.parameters.points, table.survey.counts
    slopes = np.vstack([-counts, table.slopes, counts])
    lowest = get_rows(slopes, len(points) - count_knots_below(-points, -knots)) - liar_counts
    highest = get_rows(slopes, count_knots_below(points, knots) + 1) + liar_counts
    return table.caps * apply_window(table.window, knots, np.stack([lowest, highest]))
