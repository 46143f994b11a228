"""Checks a result against what the counted members contributed, without the code that decodes sums.

This covers both modes, with or without noise. Of a protected layout it takes only the public knots, and
what the weight tiers of a lane without history give, and a price table's median, window and estimated shifts.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from peermean.statistics.contribution import Contribution
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.protected.knots import LaneFormat
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.lane_checks import ROUNDING_TOLERANCE, Failure, find_published_lanes
from peermean.testing.levels import estimate_levels, list_located_members
from peermean.testing.price_table import LaneTable
from peermean.testing.winsorizing import WinsorizedLane, find_root

_QUANTILES = {"first_quartile": 0.25, "median": 0.5, "third_quartile": 0.75}


@dataclass(frozen=True)
class LaneContributions:
    """A lane's contributions. `slopes` is their sum. An exact session has no `format` and no `levels`."""

    costs: FloatArray
    levels: list[int]
    volumes: FloatArray
    volume_cap: float
    slope_prices: FloatArray | None
    slopes: FloatArray
    minimizers: FloatArray
    bounds: FloatArray
    knots: FloatArray
    min_magnitude: float
    format: LaneFormat | None
    weight_unit: float = 1
    volume_shift: float = 0
    slope_cap: float = 1
    table_parameters: tuple[Any, ...] = ()
    """The last fields of `LaneTable`."""

    @property
    def table(self) -> LaneTable | None:
        """The price table of a protected session with curves or a penalty."""
        if self.format is None or self.slope_prices is None:
            return None
        slopes = self.slopes / self.slope_cap
        return LaneTable(self.slope_prices, slopes, self.minimizers, *self.table_parameters)

    def compute_figures(self, spec: SessionSpec) -> dict[str, float]:
        """Return every statistic without constraints in fixed-point units, and the lane's `weight`."""
        costs, volumes = self.costs, self.volumes
        penalty = spec.objective.below_cost_penalty if spec.objective else 1
        figures = {"mean": costs.mean(), "weight": volumes.sum()}
        prices = np.sort(costs)
        margins = prices[:, np.newaxis] - costs
        figures["price"] = find_root(
            prices, (volumes * margins * np.where(margins < 0, penalty, 1)).sum(axis=1)
        )
        if self.slope_prices is not None:
            figures["price"] = find_root(self.slope_prices, self.slopes)
        if self.format is None:
            figures["weighted_mean"] = volumes @ costs / volumes.sum()
            if penalty == 1 and not spec.needs_curves:
                figures["price"] = figures["weighted_mean"]
        else:
            levels = np.array(estimate_levels(self.format, self.levels))
            knot_levels = np.cumsum((0, *self.format.steps))
            costs = np.where(levels == self.levels, costs, np.interp(levels, knot_levels, self.knots))
            lane = WinsorizedLane(
                self.knots,
                self.min_magnitude,
                self.format.core,
                costs,
                volumes,
                self.volume_cap,
                list_located_members(self.format, self.levels),
            )
            figures |= {
                "mean": lane.mean,
                "weighted_mean": np.clip(
                    lane.weighted_mean + self.volume_shift, self.knots[0], self.knots[-1]
                ),
                "weight": lane.weight * self.weight_unit,
                "winsorized_price": lane.weighted_mean + self.volume_shift,
            }
        if spec.needs_buckets:
            ranked = np.sort(np.clip(costs, self.knots[0], self.knots[-1]))
            trim_count = min(spec.trim_count, (len(ranked) - 1) // 2)
            figures["trimmed_mean"] = ranked[trim_count : len(ranked) - trim_count].mean()
            figures |= {name: np.quantile(ranked, fraction) for name, fraction in _QUANTILES.items()}
        return figures


def split_contributions(
    layout: Layout, totals: PassTotals, contributions: Sequence[Contribution]
) -> list[LaneContributions]:
    """Return the contributions by lane, without those of members that omitted themselves."""
    spec, first = layout.spec, contributions[0]
    is_counted = np.array([item.present & (item.counts > 0) for item in contributions])
    costs, volumes = (
        np.array([getattr(item, name) for item in contributions]) for name in ("costs", "volumes")
    )
    scales: list[tuple[Any, ...]] = [(ends, 0, None) for ends in spec.bounds.T]
    classes = (
        layout.open_classes(totals.total, totals.opened_groups) if isinstance(layout, ProtectedLayout) else ()
    )
    for item in classes:
        lane_class, units = (
            item.encoding.lane_class,
            1 if item.encoding.has_band else item.compute_weight_units("volume"),
        )
        values: list[Any] = [lane_class.min_magnitudes, units, item.sums.get_shifts("volume")]
        columns: list[Any] = list(np.broadcast_arrays(*values))
        if (table := item.table) is not None and item.price_shifts is not None:
            parameters = np.broadcast(
                table.min_magnitudes,
                table.median_prices,
                table.shifts,
                table.find_flat_lanes(),
                table.parameters.has_midpoint_prices,
                table.prices,
                *item.price_shifts.estimates,
            )
            columns += [table.parameters.caps, parameters]
        for index, knots, magnitude, *values in zip(item.lanes, lane_class.knots.T, *columns, strict=True):
            scales[index] = knots, magnitude, lane_class.format, *values
    lanes = []
    for index, members in enumerate(map(np.flatnonzero, is_counted.T)):
        tables = (contributions[member].slopes for member in members.tolist())
        slopes = np.sum([table[index] for table in tables if table is not None], axis=0)
        cap = np.nan if first.volume_caps is None else first.volume_caps[index]
        prices = None if first.slope_prices is None else first.slope_prices[index]
        rows = (contributions[member].levels for member in members.tolist())
        levels = [int(row[index]) for row in rows if row is not None]
        items = [contributions[member] for member in members.tolist()]
        minimizers = np.array([item.minimizers[index] for item in items if item.minimizers is not None])
        lanes.append(
            LaneContributions(
                costs[members, index],
                levels,
                volumes[members, index],
                cap,
                prices,
                slopes,
                minimizers,
                spec.bounds[:, index].astype(np.float64),
                *scales[index],
            )
        )
    return lanes


def check_contributions(
    spec: SessionSpec, lanes: list[dict[str, Any]], contributions: Sequence[LaneContributions]
) -> Iterator[Failure]:
    """Yield a failure for each published figure that does not follow from `contributions`.

    Means must match up to rounding, and the other figures within their tolerance. A protected price must also
    match that of the winsorized contributions up to rounding. Prices on linked lanes are not checked.
    """
    constraints = PriceConstraints(spec)
    names = {name for item in spec.statistics for name in (_QUANTILES if item == "quartiles" else [item])}
    names |= {"mean"} if spec.mode == "protected" else set()
    for index in np.flatnonzero(find_published_lanes(lanes)).tolist():
        lane, count = lanes[index], len(contributions[index].costs)
        margin = ROUNDING_TOLERANCE * max(np.abs(spec.bounds[:, index]).max() / spec.scale, 1)
        expected: dict[str, float] = {"count": count}
        checks = []
        if count:
            figures = contributions[index].compute_figures(spec)
            expected |= {name: figures[name] / spec.scale for name in sorted(names)}
            bounds = constraints.min_prices[index], constraints.max_prices[index]
            if (table := contributions[index].table) is not None:
                yield from _check_withholding(lane, table, constraints.is_linked[index])
                if (
                    lane["price"] is not None
                    and lane["withheld_reason"] is None
                    and not constraints.is_linked[index]
                ):
                    price, *window = (
                        lane[f"price{name}"] * spec.scale for name in ("", "_window_min", "_window_max")
                    )
                    prices = table.find_nearest_root(price), table.compute_price()
                    expected["price"], price = np.clip(np.clip(prices, *window), *bounds) / spec.scale
                    checks.append(("price", price, 0.0))
            elif spec.objective is not None and not constraints.is_linked[index]:
                if contributions[index].volumes.any():
                    expected["price"] = np.clip(figures["price"], *bounds) / spec.scale
                if spec.mode == "protected":
                    price = np.clip(figures["winsorized_price"], *bounds) / spec.scale
                    checks.append(("price", price, 0.0))
        checks += [(name, value, lane.get(f"{name}_tolerance") or 0) for name, value in expected.items()]
        for name, value, tolerance in checks:
            if lane.get(name) is None or not abs(lane[name] - value) <= tolerance + margin:
                yield "exactness", f"{name} is not {value}, that of the contributions, in {lane}"


def _check_withholding(lane: dict[str, Any], table: LaneTable, is_linked: bool) -> Iterator[Failure]:
    """A linked price can also be unstable because of the other lanes."""
    reason = lane["withheld_reason"]
    if (reason is None) != (lane["price"] is not None):
        yield "exactness", f"the lane needs either a price or a withheld_reason: {lane}"
    elif reason == "unstable_price" and not (is_linked or table.may_be_unstable()):
        yield "exactness", f"a stable price is withheld in {lane}"
    elif not (
        table.is_outside()
        if reason == "outside_table"
        else table.has_conflict() == (reason == "conflicting_curves")
    ):
        yield "exactness", f"withheld_reason does not follow from the contributions in {lane}"
