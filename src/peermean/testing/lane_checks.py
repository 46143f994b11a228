"""Compares the lanes of a result with the submitted rows. `history` lists the checks."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.testing.reference import SOLVER_TOLERANCE, Rows, compute_statistics, count_contributors

Failure = tuple[str, str]
"""The name of a check, and a description."""
ROUNDING_TOLERANCE = 1e-11
"""Relative to the magnitude of a lane's range."""
MEAN_BOUND_TOLERANCE = 1e-12
"""Relative to the honest members' mean."""
TABLE_REASONS = ("conflicting_curves", "outside_table", "unstable_price")
"""They withhold only the price of a published lane."""


def is_exact_session(spec: SessionSpec) -> bool:
    """Return whether the figures of `spec` follow from the submissions alone."""
    return spec.mode == "exact" and not spec.noise


def find_published_lanes(lanes: list[dict[str, Any]]) -> BooleanArray:
    """Return the lanes that have any figure."""
    public_fields = {"lane", "count", "withheld_reason"}
    return np.array([any(lane[name] is not None for name in lane.keys() - public_fields) for lane in lanes])


class PublishedLanes:
    def __init__(
        self, roster: Roster, spec: SessionSpec, lanes: list[dict[str, Any]], previous_prices: FloatArray
    ) -> None:
        """`previous_prices` are in fixed-point units, with NaN for a lane without one."""
        self._spec = spec
        self._previous_prices = previous_prices
        self._lanes = lanes
        self._max_liar_count = FAULT_BOUND * roster.member_count // roster.policy.degree
        self._counts = self._get_column("count")
        self._is_published = self._counts >= roster.policy.contributor_threshold
        if spec.mode == "protected":
            self._is_published &= find_published_lanes(lanes)
        self._minimums, self._maximums = spec.minimums / spec.scale, spec.maximums / spec.scale
        self._margins = ROUNDING_TOLERANCE * np.maximum(np.abs(self._minimums), np.abs(self._maximums))
        constraints = spec.objective.constraints if spec.objective else ()
        linked_names = {name for item in constraints if len(item.terms) > 1 for name in item.terms}
        self._is_linked = np.array([name in linked_names for name in spec.lane_names])

    def check_threshold(self) -> Iterator[Failure]:
        is_exposed = find_published_lanes(self._lanes) & ~self._is_published
        yield from self._report_lanes("threshold", "a figure has too few contributors", is_exposed)

    def check_exactness(self, rows: Rows) -> Iterator[Failure]:
        """`rows` are those of all counted members."""
        is_miscounted = self._counts != count_contributors(self._spec, rows)
        yield from self._report_lanes("exactness", "count is not that of the counted inputs", is_miscounted)
        for name, expected, is_required in self._list_statistics(rows):
            is_close = np.abs(self._get_column(name) - expected) <= self._get_tolerances(name, expected)
            description = f"{name} is not that of the counted inputs"
            yield from self._report_lanes("exactness", description, is_required & ~is_close)

    def check_bounds(self, honest_rows: Rows) -> Iterator[Failure]:
        for name, expected, is_required in self._list_statistics(honest_rows):
            prefix = "" if name == "mean" else f"{name}_"
            lower, upper = self._get_column(f"{prefix}lower"), self._get_column(f"{prefix}upper")
            margins = MEAN_BOUND_TOLERANCE * np.abs(expected) if name == "mean" else self._margins
            is_inside = (lower - margins <= expected) & (expected <= upper + margins)
            description = f"the honest {name} is outside the stated interval"
            yield from self._report_lanes("bound", description, is_required & ~is_inside)
        if "mean" in self._spec.statistics and is_exact_session(self._spec):
            yield from self._check_mean_formulas()

    def _check_mean_formulas(self) -> Iterator[Failure]:
        means = self._get_column("mean")

        def compute_interval(liar_count: int) -> list[FloatArray]:
            liar_counts = np.minimum(liar_count, self._counts - 1)
            ends = np.stack([self._maximums, self._minimums])
            interval = (means * self._counts - liar_counts * ends) / (self._counts - liar_counts)
            return list(np.clip(interval, self._minimums, self._maximums))

        lower, upper = compute_interval(self._max_liar_count)
        influence = np.abs(compute_interval(1) - means).max(axis=0)
        for name, expected in (("lower", lower), ("upper", upper), ("influence", influence)):
            is_close = np.abs(self._get_column(name) - expected) <= self._margins
            description = f"{name} differs from the documented formula"
            yield from self._report_lanes("bound", description, self._is_published & ~is_close)

    def _list_statistics(self, rows: Rows) -> Iterator[tuple[str, FloatArray, BooleanArray]]:
        """Yield each statistic's name, its values for `rows`, and the lanes that must state it."""
        published_rows = rows[self._is_published[rows[:, 0]]]
        for name, expected in compute_statistics(self._spec, published_rows, self._previous_prices).items():
            is_required = ~np.isnan(expected)
            if name == "price" and np.isnan(self._get_column(name)[self._is_linked]).all():
                is_required &= ~self._is_linked  # Linked prices are withheld if too many coordinators fail.
            if name == "price" and self._spec.mode == "protected":  # `contributions` checks these reasons.
                is_required &= [lane.get("withheld_reason") not in TABLE_REASONS for lane in self._lanes]
            yield name, expected, is_required

    def _get_tolerances(self, name: str, expected: FloatArray) -> FloatArray:
        if name in ("mean", "weighted_mean"):
            return np.zeros_like(expected)
        tolerances, objective = self._get_column(f"{name}_tolerance"), self._spec.objective
        if name == "price" and objective is not None and not objective.is_tabulated:
            tolerances = np.minimum(tolerances, self._is_linked * SOLVER_TOLERANCE * np.abs(expected))
        tolerances += self._margins
        return tolerances

    def _get_column(self, name: str) -> FloatArray:
        """Return NaN where the field is null or missing."""
        return np.array([lane.get(name) for lane in self._lanes], dtype=np.float64)

    def _report_lanes(self, check: str, description: str, is_wrong: BooleanArray) -> Iterator[Failure]:
        if is_wrong.any():
            yield check, f"{description} on {is_wrong.sum()} lanes, such as {self._lanes[is_wrong.argmax()]}"
