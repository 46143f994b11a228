"""The layouts of format 5: the current vectors, with every method that derives a figure replaced."""

# The replaced methods take and return this package's copies of the types.
# mypy: disable-error-code="override, arg-type"

from abc import abstractmethod
from collections.abc import Callable
from dataclasses import replace
from functools import cached_property, partial
from operator import attrgetter

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.pricing.constraints import PriceConstraints
from peermean.frozen.statistics.pricing.joint_problem import MAX_DUALITY_GAP, Solution, decode_solution
from peermean.frozen.version5.price_table.cost import ClassTable, TableCost
from peermean.frozen.version5.pricing.binding_constraints import list_binding_constraints
from peermean.frozen.version5.pricing.prices import QuadraticCost, SummedCost, TabulatedCost
from peermean.frozen.version5.protected.figures import (
    compute_columns,
    compute_counted_costs,
    compute_statistic_columns,
    count_limited_members,
)
from peermean.frozen.version5.protected.opening import OpenedClass, compute_next_bands, merge_columns
from peermean.frozen.version5.protected.quadratic_cost import WinsorizedCost
from peermean.statistics.layout import ExactLayout, Layout
from peermean.statistics.plan import Plan
from peermean.statistics.pricing.prices import PublishedPrices
from peermean.statistics.protected.bands import Bands
from peermean.statistics.protected.history import History
from peermean.statistics.protected.knots import LaneClass
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.protected.price_origins import Origins
from peermean.statistics.results import LaneResult
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.statistics.vector.columns import (
    LIAR_BOUND_COUNT,
    Columns,
    LaneColumns,
    LiarCounts,
    build_lane_results,
)
from peermean.statistics.vector.component import Totals


class _PricedLayout(Layout):
    def read_constraints(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes = b""
    ) -> PriceConstraints:
        solution = self._decode_solution(prices)
        multipliers = solution.farkas_multipliers if solution else None
        return self._read_cost(total, opened_groups).get_problem(multipliers).constraints

    def read_prices(self, total: FieldVector, opened_groups: BooleanArray, prices: bytes) -> PublishedPrices:
        return self._describe_prices(self._read_cost(total, opened_groups), prices)

    def read_binding_constraints(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes
    ) -> list[str]:
        solution = self._decode_solution(prices)
        values = self._read_cost(total, opened_groups).compute_prices(solution)
        if solution:
            values[self._constraints.lanes] = solution.prices
        return list_binding_constraints(self.spec, values)

    def prepare_solver(self, total: FieldVector, opened_groups: BooleanArray) -> Callable[[], bytes]:
        return partial(_solve_prices, self._read_cost(total, opened_groups))

    def check_prices(self, total: FieldVector, opened_groups: BooleanArray, proposal: bytes) -> bool:
        try:
            solution = decode_solution(self._constraints, proposal)
        except ValueError:
            return False
        problem = self._read_cost(total, opened_groups).get_problem(solution.farkas_multipliers)
        # Unlike 0.5.0, reject multipliers whose rounding errors could hide a gap. No result depends on this.
        terms = problem.constraints.coefficients * solution.multipliers[problem.constraints.rows]
        columns = problem.constraints.columns
        errors = np.finfo(float).eps * np.bincount(columns) * np.bincount(columns, np.abs(terms))
        if np.any(problem.add_over_clusters(errors * np.ptp(problem.knots, axis=0)) > MAX_DUALITY_GAP):
            return False
        return problem.is_optimal(solution)

    @abstractmethod
    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost: ...

    @cached_property
    def _constraints(self) -> PriceConstraints:
        """Format 5 kept the constraints and the optimality check of format 4."""
        return PriceConstraints(self.spec, self.previous_prices)

    def _decode_solution(self, prices: bytes) -> Solution | None:
        return decode_solution(self._constraints, prices) if prices else None

    def _compute_price_columns(
        self, total: FieldVector, opened_groups: BooleanArray, liar_counts: LiarCounts, prices: bytes
    ) -> Columns:
        if self.spec.objective is None:
            return {}
        cost = self._read_cost(total, opened_groups)
        if self.spec.needs_fleet and isinstance(cost, QuadraticCost):
            weights = cost.weights * self.spec.scale  # Every column is in fixed-point units.
            return {"starting_price": cost.estimate_minimizers(), "starting_weight": weights}
        return cost.compute_columns(self._decode_solution(prices), liar_counts)

    def _describe_prices(self, cost: SummedCost, prices: bytes) -> PublishedPrices:
        return PublishedPrices(cost.compute_prices(self._decode_solution(prices)), cost.estimate_minimizers())


class _ExactLayout(_PricedLayout, ExactLayout):
    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost:
        totals = self._read_totals(total, opened_groups)
        if self._slopes is not None:
            return TabulatedCost(self.spec, self._constraints, totals, self._slopes.read_table(totals))
        if self._means is None:
            raise ValueError("the session has no objective")
        return QuadraticCost(self.spec, self._constraints, totals, self._means.read_weighted_mean(totals))


class _ProtectedLayout(_PricedLayout, ProtectedLayout):
    def _classify_lanes(self, spec: SessionSpec) -> list[LaneClass]:
        classes = super()._classify_lanes(spec)
        return [replace(item, format=replace(item.format, has_distant_volumes=True)) for item in classes]

    def open_classes(self, total: FieldVector, opened_groups: BooleanArray) -> list[OpenedClass]:
        pairs = zip(self.encodings, self._vectors, strict=True)
        return [OpenedClass(*pair, self.bands, total, opened_groups) for pair in pairs]

    def _compute_applied_ends(self, item: OpenedClass) -> FloatArray:
        return np.array(item.sums.lane_class.compute_band_ends(item.sums.means, item.sums.counts))

    def _compute_counted_costs(self, item: OpenedClass, costs: FloatArray) -> FloatArray:
        if item.encoding.has_band:
            return compute_counted_costs(item.sums, costs)
        return np.clip(costs, *self._compute_applied_ends(item))

    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        classes = self.open_classes(total, opened_groups)
        liar_counts = self.threshold.count_light_liars(total, merge_columns(classes, attrgetter("counts")))
        columns = self._compute_price_columns(total, opened_groups, LIAR_BOUND_COUNT + liar_counts, prices)
        arguments = self.persistent_noise, self._member_count, byzantine_bound
        columns |= self._merge_figures(
            classes,
            lambda item: compute_columns(item.encoding, item.sums, *arguments, liar_counts[item.lanes]),
        )
        outside_counts = merge_columns(classes, lambda item: count_limited_members(item.sums).astype(int))
        return build_lane_results(
            self.spec.lane_names, *self._build_columns(classes, columns, prices, outside_count=outside_counts)
        )

    def compute_statistics(
        self, classes: list[OpenedClass], total: FieldVector, opened_groups: BooleanArray, prices: bytes
    ) -> LaneColumns:
        figures = self._compute_price_columns(total, opened_groups, 0, prices) | self._merge_figures(
            classes, lambda item: compute_statistic_columns(item.encoding, item.sums, self.persistent_noise)
        )
        return self._build_columns(classes, figures, prices)

    def read_next_bands(
        self,
        classes: list[OpenedClass],
        total: FieldVector,
        opened_groups: BooleanArray,
        prices: bytes,
        turnout: float,
    ) -> Bands:
        """Return the bands for the topic's next session. `turnout` is the share of members with an input."""
        bands = compute_next_bands(self.bands, classes, turnout)
        if self.spec.objective is None:
            return bands
        cost = self._build_cost(total, opened_groups, classes)
        return replace(bands, published_prices=self._describe_prices(cost, prices))

    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost:
        return self._build_cost(total, opened_groups, self.open_classes(total, opened_groups))

    def _build_cost(
        self, total: FieldVector, opened_groups: BooleanArray, classes: list[OpenedClass]
    ) -> SummedCost:
        counts, has_price = (merge_columns(classes, attrgetter(name)) for name in ("counts", "has_price"))
        totals = Totals(total, opened_groups[np.newaxis], has_price, np.where(has_price, counts, 1))
        arguments = self.spec, self._constraints, totals
        tables = [
            ClassTable(
                item.lanes,
                item.table,
                item.encoding.compute_factor_variances(self.persistent_noise),
                item.sums.remove_members(1, are_highest=True).magnitude_bounds,
            )
            for item in classes
            if item.table is not None
        ]
        return (
            TableCost(*arguments, tables)
            if tables
            else WinsorizedCost(*arguments, classes, self.persistent_noise)
        )


class _History(History):
    def _replace_other_objectives(self, prices: FloatArray, origins: Origins) -> FloatArray:
        return prices


class Version5Plan(Plan):
    history_type = _History
    exact_layout_type = _ExactLayout
    protected_layout_type = _ProtectedLayout


def _solve_prices(cost: SummedCost) -> bytes:
    from peermean.frozen.version5.pricing.solver import minimize_cost

    return minimize_cost(cost).to_bytes()
