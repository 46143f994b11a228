"""The minimization over linked lanes, and the certificate with which every node checks a solution.

Solvers are not bit-identical across machines, so one node proposes prices and Lagrange multipliers, and
all check them with the deterministic arithmetic here. Each lane's cost has a piecewise linear slope, so
the Lagrangian separates by lane and the duality gap has a closed form. The gap bounds how far the
proposal's cost is above the optimum, and from it follows each price's tolerance.

The proposer may cheat, so every rounding error that its numbers can enlarge counts against the proposal.
The permitted gap follows the costs near the prices, not the ranges (journal/price-check.md).
"""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.pricing.constraints import MAX_VIOLATION, PriceConstraints
from peermean.statistics.pricing.piecewise import count_knots_below, get_rows, interpolate_values
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.vector.columns import Interval

# Relative to the variation of a cluster's cost near the prices.
MAX_DUALITY_GAP = 1e-11
_MAX_MULTIPLIER = 1e30
# No rounding error can hide slack in a row that is violated by more. This share of it still counts, which
# limits the multipliers, and so the tolerance that a proposer can add with dependent rows.
_MIN_ERROR_SHARE = 0.01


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
    `cost_scales`, which makes the cost of every cluster vary by about 1 within `constraints.magnitudes`.
    """

    def __init__(self, constraints: PriceConstraints, knots: FloatArray, slopes: FloatArray) -> None:
        self.constraints = constraints
        reaches = np.stack([-constraints.magnitudes, constraints.magnitudes])
        steepest = np.abs(interpolate_values(knots, slopes, reaches)).max(axis=0)
        variations = self.add_over_clusters(steepest * np.ptp(np.clip(reaches, *knots[[0, -1]]), axis=0))
        self.cost_scales: FloatArray = np.where(variations > 0, variations, 1)
        widths = np.diff(knots, axis=0)
        rises = np.maximum(np.diff(slopes, axis=0), 0) / self.cost_scales
        self.curvatures: FloatArray = rises / np.where(widths > 0, widths, np.inf)
        bounds = constraints.min_prices[constraints.lanes], constraints.max_prices[constraints.lanes]
        self.knots: FloatArray = np.clip(knots, *bounds)
        self.first_slopes = slopes[:-1] / self.cost_scales + self.curvatures * (self.knots[:-1] - knots[:-1])

    def compute_slopes(self, prices: FloatArray) -> FloatArray:
        """Return each segment's slope at its own row of `prices`."""
        slopes: FloatArray = self.first_slopes + self.curvatures * (prices - self.knots[:-1])
        return slopes

    def is_optimal(self, solution: Solution) -> bool:
        """Return whether `solution` is feasible and optimal within MAX_VIOLATION and MAX_DUALITY_GAP."""
        is_bounded = np.all((self.knots[0] <= solution.prices) & (solution.prices <= self.knots[-1]))
        return bool(is_bounded and self.find_optimal_lanes(solution).all())

    def find_feasible_lanes(self, prices: FloatArray, max_violation: float) -> BooleanArray:
        """Return the lanes of the clusters in which no row has a larger violation."""
        is_feasible = self.constraints.compute_violations(prices) <= max_violation
        is_selected: BooleanArray = self._add_row_values(np.where(is_feasible, 0.0, 1.0)) == 0
        return is_selected

    def find_optimal_lanes(self, solution: Solution) -> BooleanArray:
        """Return the lanes of the clusters that pass `is_optimal`. The prices must be within their bounds."""
        prices = solution.prices
        # Constraints can force prices far beyond `magnitudes`, where the cost varies more.
        slopes = self.compute_slopes(np.clip(prices, self.knots[:-1], self.knots[1:]))
        steepness = get_rows(np.abs(slopes), count_knots_below(self.knots[1:], prices))
        scales = np.maximum(self.add_over_clusters(steepness * np.abs(prices)), 1)
        is_small = self.compute_local_gaps(solution) <= MAX_DUALITY_GAP * scales
        return is_small & self.find_feasible_lanes(prices, MAX_VIOLATION)

    def compute_local_gaps(self, solution: Solution) -> FloatArray:
        """Return for each lane the most that its cluster's cost falls if no price moves by over its size.

        The costs are convex, so no more distant optimum hides behind a small gap. Over a wide range, a lane
        without a cost would multiply the solver's last digits.
        """
        prices = solution.prices
        radii = np.maximum(np.abs(prices), self.constraints.magnitudes)
        # A violated limit costs nothing: the prices are then optimal for a limit moved by the violation.
        costs, errors = self._compute_row_costs(solution)
        slack_costs = self._add_row_values(np.maximum(costs + errors, _MIN_ERROR_SHARE * errors))
        return (
            self._compute_gains(solution, np.clip(self.knots, prices - radii, prices + radii)) + slack_costs
        )

    def compute_gaps(self, solution: Solution) -> FloatArray:
        """Return for each lane the duality gap of its cluster, with violations priced like slack."""
        return self._compute_gains(solution, self.knots) + self._add_slack_costs(solution)

    def bound_prices(
        self, solution: Solution, lowest_slopes: FloatArray, highest_slopes: FloatArray
    ) -> Interval:
        """Bound the minimizer of any convex costs whose slopes on each segment are within the given ones.

        At that minimizer the Lagrangian exceeds its value at `solution` by at most the slack costs. So no
        lane's term can rise by more than that plus what all the cluster's terms can fall.
        """
        prices, starts, stops = solution.prices, self.knots[:-1], self.knots[1:]
        shifts = self.constraints.multiply_transposed(solution.multipliers)
        errors = self.constraints.bound_transposed_rounding(solution.multipliers)
        splits = np.clip(prices, starts, stops)
        rises_above = np.add.accumulate(
            (lowest_slopes / self.cost_scales + shifts - errors) * (stops - splits)
        )
        rises_below = np.add.accumulate(
            (-(highest_slopes / self.cost_scales + shifts + errors) * (splits - starts))[::-1]
        )
        falls = -np.minimum(np.minimum(rises_above.min(axis=0), rises_below.min(axis=0)), 0)
        slack_costs = self._add_slack_costs(solution)
        budgets = self.add_over_clusters(falls) - falls + slack_costs + MAX_DUALITY_GAP
        lower = np.where(rises_below[::-1] > budgets, starts, starts[0]).max(axis=0)
        return lower, np.where(rises_above > budgets, stops, stops[-1]).min(axis=0)

    def add_over_clusters(self, values: FloatArray) -> FloatArray:
        """Return for each lane the sum of `values` over its cluster."""
        lane_clusters, _ = self.constraints.clusters
        return np.bincount(lane_clusters, values).astype(np.float64)[lane_clusters]

    def _compute_gains(self, solution: Solution, knots: FloatArray) -> FloatArray:
        """Bound for each lane how far its cluster's Lagrangian is above its minimum within `knots`."""
        starts, stops = knots[:-1], knots[1:]
        splits = np.clip(solution.prices, starts, stops)
        slopes = self.compute_slopes(splits) + self.constraints.multiply_transposed(solution.multipliers)
        errors = self.constraints.bound_transposed_rounding(solution.multipliers)
        # What the Lagrangian gains by moving down through ascending parts and up through descending parts.
        gains = _integrate_positive_part(errors + slopes, self.curvatures, splits - starts)
        gains += _integrate_positive_part(errors - slopes, self.curvatures, stops - splits)
        return self.add_over_clusters(_add_rows(gains))

    def _add_slack_costs(self, solution: Solution) -> FloatArray:
        """A violation counts like slack."""
        costs, errors = self._compute_row_costs(solution)
        return self._add_row_values(np.abs(costs) + errors)

    def _compute_row_costs(self, solution: Solution) -> tuple[FloatArray, FloatArray]:
        """Return each multiplier times its row's slack, negative if violated, and its rounding error."""
        constraints, multipliers, prices = self.constraints, solution.multipliers, solution.prices
        costs = multipliers * (constraints.select_limits(multipliers) - constraints.multiply_prices(prices))
        return costs, np.abs(multipliers) * constraints.bound_product_rounding(prices)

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
