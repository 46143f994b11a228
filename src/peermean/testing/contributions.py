"""Checks a result against what the counted members contributed, without the code that decodes sums.

This covers both modes, with or without noise. Of a protected layout it takes only the public knots, and
what the weight tiers of a lane without history give.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from peermean.statistics.constraints import PriceConstraints
from peermean.statistics.contribution import Contribution
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals
from peermean.statistics.protected.knots import LaneFormat
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.lane_checks import ROUNDING_TOLERANCE, Failure, find_published_lanes
from peermean.testing.levels import estimate_levels
from peermean.testing.winsorizing import WinsorizedLane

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
    knots: FloatArray
    min_magnitude: float
    format: LaneFormat | None
    weight_unit: float = 1
    volume_shift: float = 0
    steepness_shift: float = 0

    def compute_figures(self, spec: SessionSpec) -> dict[str, float]:
        """Return every statistic without constraints in fixed-point units, and the lane's `weight`."""
        costs, volumes = self.costs, self.volumes
        penalty = spec.objective.below_cost_penalty if spec.objective else 1
        if self.format is None:
            figures = {
                "mean": costs.mean(),
                "weighted_mean": volumes @ costs / volumes.sum(),
                "weight": volumes.sum(),
            }
            prices = np.sort(costs)
            margins = prices[:, np.newaxis] - costs
            slopes = (volumes * margins * np.where(margins < 0, penalty, 1)).sum(axis=1)
        else:
            levels = np.array(estimate_levels(self.format, self.levels))
            knot_levels = np.cumsum((0, *self.format.steps))
            costs = np.where(levels == self.levels, costs, np.interp(levels, knot_levels, self.knots))
            lane = WinsorizedLane(
                self.knots, self.min_magnitude, self.format.core, costs, volumes, self.volume_cap, penalty
            )
            figures = {"mean": lane.mean, "weighted_mean": lane.weighted_mean, "weight": lane.weight}
            prices, slopes = self.knots, lane.compute_slopes()
        figures["price"] = figures["weighted_mean"] if penalty == 1 else _find_root(prices, slopes)
        if self.slope_prices is not None:
            figures["price"] = _find_root(self.slope_prices, self.slopes)
        figures["weight"] *= self.weight_unit
        figures["weighted_mean"] += self.volume_shift
        figures["price"] += self.steepness_shift if spec.needs_curves else self.volume_shift
        if self.format is not None:
            figures["weighted_mean"] = np.clip(figures["weighted_mean"], self.knots[0], self.knots[-1])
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
    for item in (
        layout.open_classes(totals.total, totals.opened_groups) if isinstance(layout, ProtectedLayout) else ()
    ):
        lane_class, units = (
            item.sums.lane_class,
            1 if item.encoding.has_band else item.compute_weight_units("volume"),
        )
        shifts = (
            item.sums.get_shifts("volume"),
            item.sums.get_shifts("steepness") * lane_class.format.is_legacy,
        )
        columns = np.broadcast_arrays(lane_class.min_magnitudes, units, *shifts)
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
        lanes.append(
            LaneContributions(
                costs[members, index], levels, volumes[members, index], cap, prices, slopes, *scales[index]
            )
        )
    return lanes


def check_contributions(
    spec: SessionSpec, lanes: list[dict[str, Any]], contributions: Sequence[LaneContributions]
) -> Iterator[Failure]:
    """Yield a failure for each published figure that does not follow from `contributions`.

    Means and quadratic prices must match up to rounding, and the other figures within their tolerance. Prices
    on lanes that constraints link are not checked.
    """
    constraints = PriceConstraints(spec)
    names = {name for item in spec.statistics for name in (_QUANTILES if item == "quartiles" else [item])}
    names |= {"mean"} if spec.mode == "protected" else set()
    for index in np.flatnonzero(find_published_lanes(lanes)).tolist():
        lane, count = lanes[index], len(contributions[index].costs)
        margin = ROUNDING_TOLERANCE * max(np.abs(spec.bounds[:, index]).max() / spec.scale, 1)
        expected: dict[str, float] = {"count": count}
        if count:
            figures = contributions[index].compute_figures(spec)
            expected |= {name: figures[name] / spec.scale for name in sorted(names)}
            if spec.objective is not None and not constraints.is_linked[index]:
                bounds = constraints.min_prices[index], constraints.max_prices[index]
                expected["price"] = np.clip(figures["price"], *bounds) / spec.scale
        for name, value in expected.items():
            tolerance = lane.get(f"{name}_tolerance") or 0
            if lane.get(name) is None or not abs(lane[name] - value) <= tolerance + margin:
                yield "exactness", f"{name} is not {value}, that of the contributions, in {lane}"


def _find_root(prices: FloatArray, slopes: FloatArray) -> float:
    return float(np.interp(0, np.maximum.accumulate(slopes), prices))
