"""The minimization over linked lanes, and the certificate with which every node checks a solution.

Solvers are not bit-identical across machines, so one node proposes prices and Lagrange multipliers, and
all check them with the deterministic arithmetic here. Each lane's cost has a piecewise linear slope, so
the Lagrangian separates by lane and the duality gap has a closed form. The gap bounds how far the
proposal's cost is above the optimum, and from it follows each price's tolerance.
"""

from dataclasses import dataclass

import numpy as np

from peermean.frozen.statistics.pricing.constraints import MAX_VIOLATION, PriceConstraints
from peermean.frozen.statistics.spec import FloatArray
from peermean.frozen.statistics.vector.columns import Interval

# Relative to the total variation of a cluster's cost.
MAX_DUALITY_GAP = 1e-9
_MAX_MULTIPLIER = 1e30


@dataclass(frozen=True)
class Solution:
    """A price per linked lane, and a multiplier per row: positive if its upper limit binds.

    `farkas_multipliers` prove that some rows are infeasible together at the substitute prices.
    """

    prices: FloatArray
    multipliers: FloatArray
    farkas_multipliers: FloatArray | None = None

    def to_bytes(self) -> bytes:
        parts = (self.prices, self.multipliers, self.farkas_multipliers)
        return np.concatenate([part for part in parts if part is not None]).astype("<f8").tobytes()


def decode_solution(constraints: PriceConstraints, data: bytes) -> Solution:
    """Invert `Solution.to_bytes`. Raise ValueError unless the numbers are as many as expected and finite."""
    lane_count, row_count = len(constraints.lanes), constraints.row_count
    if len(data) not in (8 * (lane_count + row_count), 8 * (lane_count + 2 * row_count)):
        raise ValueError(
            f"{len(data)} bytes are not {lane_count} prices and the multipliers of {row_count} rows"
        )
    values = np.frombuffer(data, "<f8")
    if not (np.isfinite(values).all() and (np.abs(values) <= _MAX_MULTIPLIER).all()):
        raise ValueError(f"a price or multiplier is not a number of at most {_MAX_MULTIPLIER}")
    prices, multipliers, farkas_multipliers = np.split(values, [lane_count, lane_count + row_count])
    return Solution(prices, multipliers, farkas_multipliers if len(farkas_multipliers) else None)


class JointProblem:
    """Minimizes costs whose slopes run linearly through (`knots`, `slopes`), a column per linked lane.

    Each lane's knots span its range. Segments are cut to the price bounds, and slopes are divided by
    `cost_scales`, which gives the cost of every cluster a total variation of about 1.
    """

    def __init__(self, constraints: PriceConstraints, knots: FloatArray, slopes: FloatArray) -> None:
        self.constraints = constraints
        lane_clusters, _ = constraints.clusters
        widths = np.diff(knots, axis=0)
        variations = _add_rows(np.maximum(np.abs(slopes[:-1]), np.abs(slopes[1:])) * widths)
        cluster_variations = np.bincount(lane_clusters, variations)
        self.cost_scales: FloatArray = np.where(cluster_variations > 0, cluster_variations, 1)[lane_clusters]
        rises = np.maximum(np.diff(slopes, axis=0), 0) / self.cost_scales
        self.curvatures: FloatArray = rises / np.where(widths > 0, widths, np.inf)
        bounds = constraints.min_prices[constraints.lanes], constraints.max_prices[constraints.lanes]
        self.knots: FloatArray = np.clip(knots, *bounds)
        self.first_slopes = slopes[:-1] / self.cost_scales + self.curvatures * (self.knots[:-1] - knots[:-1])

    def is_optimal(self, solution: Solution) -> bool:
        """Return whether `solution` is feasible and optimal within MAX_VIOLATION and MAX_DUALITY_GAP."""
        if not np.all((self.knots[0] <= solution.prices) & (solution.prices <= self.knots[-1])):
            return False
        if not np.all(self.constraints.compute_violations(solution.prices) <= MAX_VIOLATION):
            return False
        # A violated limit costs nothing: the prices are then optimal for a limit moved by the violation.
        slack_costs = self._add_row_values(np.maximum(self._compute_slack_costs(solution), 0))
        return bool(np.all(self._compute_gains(solution) + slack_costs <= MAX_DUALITY_GAP))

    def compute_gaps(self, solution: Solution) -> FloatArray:
        """Return for each lane the duality gap of its cluster, with violations priced like slack."""
        return self._compute_gains(solution) + self._add_row_values(
            np.abs(self._compute_slack_costs(solution))
        )

    def bound_prices(
        self, solution: Solution, lowest_slopes: FloatArray, highest_slopes: FloatArray
    ) -> Interval:
        """Bound the minimizer of any convex costs whose slopes on each segment are within the given ones.

        At that minimizer the Lagrangian exceeds its value at `solution` by at most the slack costs. So no
        lane's term can rise by more than that plus what all the cluster's terms can fall.
        """
        prices, starts, stops = solution.prices, self.knots[:-1], self.knots[1:]
        shifts = self.constraints.multiply_transposed(solution.multipliers)
        splits = np.clip(prices, starts, stops)
        rises_above = np.add.accumulate((lowest_slopes / self.cost_scales + shifts) * (stops - splits))
        rises_below = np.add.accumulate(
            (-(highest_slopes / self.cost_scales + shifts) * (splits - starts))[::-1]
        )
        falls = -np.minimum(np.minimum(rises_above.min(axis=0), rises_below.min(axis=0)), 0)
        slack_costs = self._add_row_values(np.abs(self._compute_slack_costs(solution)))
        budgets = self.add_over_clusters(falls) - falls + slack_costs + MAX_DUALITY_GAP
        lower = np.where(rises_below[::-1] > budgets, starts, starts[0]).max(axis=0)
        return lower, np.where(rises_above > budgets, stops, stops[-1]).min(axis=0)

    def add_over_clusters(self, values: FloatArray) -> FloatArray:
        """Return for each lane the sum of `values` over its cluster."""
        lane_clusters, _ = self.constraints.clusters
        return np.bincount(lane_clusters, values).astype(np.float64)[lane_clusters]

    def _compute_gains(self, solution: Solution) -> FloatArray:
        """Return for each lane how far its cluster's Lagrangian is above its minimum."""
        prices, starts, stops = solution.prices, self.knots[:-1], self.knots[1:]
        first_slopes = self.first_slopes + self.constraints.multiply_transposed(solution.multipliers)
        splits = np.clip(prices, starts, stops)
        split_slopes = first_slopes + self.curvatures * (splits - starts)
        # What the Lagrangian gains by moving down through ascending parts and up through descending parts.
        gains = _integrate_positive_part(split_slopes, self.curvatures, splits - starts)
        gains += _integrate_positive_part(-split_slopes, self.curvatures, stops - splits)
        return self.add_over_clusters(_add_rows(gains))

    def _compute_slack_costs(self, solution: Solution) -> FloatArray:
        """Return each multiplier times the distance to the limit that it prices; negative if violated."""
        constraints, multipliers = self.constraints, solution.multipliers
        values = constraints.multiply_prices(solution.prices)
        costs: FloatArray = multipliers * (constraints.select_limits(multipliers) - values)
        return costs

    def _add_row_values(self, values: FloatArray) -> FloatArray:
        """Return for each lane the sum of `values` over the rows of its cluster."""
        lane_clusters, row_clusters = self.constraints.clusters
        return np.bincount(row_clusters, values).astype(np.float64)[lane_clusters]


def _add_rows(table: FloatArray) -> FloatArray:
    totals: FloatArray = np.add.accumulate(table)[-1]
    return totals


def _integrate_positive_part(values: FloatArray, decays: FloatArray, lengths: FloatArray) -> FloatArray:
    """Integrate `max(values - decays * t, 0)` for t from 0 to `lengths`."""
    values = np.maximum(values, 0)
    reaches_zero = decays * lengths > values
    lengths = np.where(reaches_zero, values / np.where(reaches_zero, decays, 1), lengths)
    return lengths * (values - decays * lengths / 2)
