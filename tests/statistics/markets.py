"""Freight lanes as tables with a row per member, for sessions over several periods.

Lanes are independent of each other, so each lane's carriers move to the first rows. That keeps the lanes'
statistics and needs only as many members as the busiest lane has.
"""

from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from peermean.statistics.grids import compute_grid
from peermean.statistics.spec import Objective
from peermean.statistics.submission import Submission
from peermean.testing.freight import MAX_VOLUME, generate_market
from tests.statistics.support import create_spec

PENALTY = 3
# A curve is volume * width * sqrt(1 + ((price - cost) / width)^2), with this fraction of the cost as width.
CURVE_WIDTH = 0.3
_WEIGHTED = {"max_volume": MAX_VOLUME, "statistics": ()}
# The result field of each kind of session, and the fields of its specification.
SESSIONS = {
    "mean": ("mean", {}),
    "unweighted price": ("price", {"statistics": (), "objective": Objective("quadratic")}),
    "weighted mean": ("weighted_mean", {**_WEIGHTED, "statistics": ("weighted_mean",)}),
    "weighted price": ("price", {**_WEIGHTED, "objective": Objective("quadratic")}),
    "penalty price": ("price", {**_WEIGHTED, "objective": Objective("quadratic", PENALTY)}),
    "curve price": ("price", {"statistics": (), "objective": Objective("curve", max_slope=MAX_VOLUME)}),
    "trimmed mean": ("trimmed_mean", {"statistics": ("trimmed_mean",)}),
    "median": ("median", {"statistics": ("quartiles",)}),
}


@dataclass(frozen=True)
class MarketTable:
    """`ranges` has a row per lane, in dollars. `costs` are in cents."""

    ranges: np.ndarray
    present: np.ndarray
    costs: np.ndarray
    volumes: np.ndarray

    def create_spec(self, kind="mean", mode="protected", **fields):
        return create_spec(self.ranges.tolist(), **{"mode": mode, **SESSIONS[kind][1], **fields})

    def replace_ranges(self, minimum, maximum):
        return replace(self, ranges=np.full_like(self.ranges, (minimum, maximum)))

    def scale_costs(self, factors):
        costs = np.clip(np.rint(self.costs * factors), *(100 * self.ranges.T))
        return replace(self, costs=costs.astype(np.int64))

    def scale_spread(self, factor):
        """Multiply each cost's logarithmic distance from its lane's geometric mean by `factor`."""
        logarithms = np.log(np.maximum(self.costs, 1))
        distances = logarithms - np.mean(logarithms, axis=0, where=self.present)
        return self.scale_costs(np.exp((factor - 1) * distances * self.present))

    def create_submissions(self, spec):
        slopes = [None] * len(self.costs)
        if spec.needs_curves:
            grid = compute_grid(spec, spec.objective.grid_size)
            slopes = np.stack([self._compute_slopes("curve price", prices) for prices in grid], axis=-1)
        return list(map(Submission, self.present, self.costs, self.volumes, slopes))

    def compute_statistic(self, kind="mean"):
        """Return the exact statistic of the true inputs, in dollars."""
        costs = np.where(self.present, self.costs, np.nan) / 100
        if kind in ("mean", "unweighted price"):
            return np.nanmean(costs, axis=0)
        if kind == "median":
            return np.nanmedian(costs, axis=0)
        if kind == "trimmed mean":
            ranks = np.arange(len(costs))[:, np.newaxis]
            is_kept = (ranks >= 3) & (ranks < self.present.sum(axis=0) - 3)
            return np.mean(np.sort(costs, axis=0), axis=0, where=is_kept)
        lower, upper = 100.0 * self.ranges.T
        for _ in range(30):
            middle = (lower + upper) / 2
            is_descending = self._compute_slopes(kind, middle).sum(axis=0) < 0
            lower, upper = np.where(is_descending, middle, lower), np.where(is_descending, upper, middle)
        return lower / 100

    def _compute_slopes(self, kind, prices):
        margins, weights = prices - self.costs, self.present * self.volumes
        if kind == "curve price":
            return weights * margins / np.hypot(margins, CURVE_WIDTH * np.maximum(self.costs, 1))
        return weights * margins * np.where((margins < 0) & (kind == "penalty price"), PENALTY, 1)


@cache
def generate_table(min_count=10, max_count=30, lane_count=2000, seed=1, member_count=1000):
    """Return the lanes of a generated market that have `min_count` to `max_count` carriers."""
    market = generate_market(member_count, lane_count, seed)
    submissions = list(map(market.get_submission, range(member_count)))
    present, costs, volumes = (
        np.stack([getattr(item, name) for item in submissions]) for name in ("present", "costs", "volumes")
    )
    counts = present.sum(axis=0)
    lanes = np.flatnonzero((min_count <= counts) & (counts <= max_count))
    keys = np.random.default_rng(seed).random((member_count, len(lanes))) - present[:, lanes]
    rows = np.argsort(keys, axis=0)[: counts[lanes].max()]
    ranges = np.column_stack([market.minimum_costs, market.maximum_costs])[lanes] // 100
    return MarketTable(ranges, present[rows, lanes], costs[rows, lanes], volumes[rows, lanes])


def compute_errors(values, reference):
    """Return the relative distances in percent on the published lanes."""
    errors = 100 * np.abs(values / reference - 1)
    return errors[~np.isnan(errors)]


def split_modes(table):
    """Give a quarter of the carriers twice the costs of the others."""
    return table.scale_costs(np.where(np.random.default_rng(1).random(table.costs.shape) < 0.75, 0.8, 1.6))
