"""Finds the linked prices that one or two members may have steered.

A binding row holds a lane's summed slope at a level other than 0. A member changes that slope by up to a cap.
By moving the row's other lanes, it also changes the level.
"""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.price_table.axis import SIGNS
from peermean.statistics.price_table.window import apply_window
from peermean.statistics.pricing.joint_problem import JointProblem, Solution
from peermean.statistics.pricing.linked_shifts import PROPAGATED_SHARE, propagate_shifts
from peermean.statistics.pricing.piecewise import find_crossings
from peermean.statistics.spec import BooleanArray, FloatArray

# A row that shifts a lane's slope by fewer caps does not bind. The solver leaves such multipliers.
_MIN_BINDING_SLOPE = 1e-3
# With a larger share of growing curves, the slopes that the solver extends follow the free price.
_MAX_GROWTH_SHARE = 0.25


@dataclass(frozen=True)
class LinkedTables:
    """The arrays have a column per linked lane. `caps` is 0 on a lane without a cost.

    `slopes` are the sums at `knots`, in caps and without the `window`. `free_prices` are the optima without
    constraints. `free_shifts` say how far members may have moved the unstable ones of those, and are 0 on the
    other lanes. `jumps` say the same of the lanes that can lose their cost. They and `max_shifts` have a row
    for one member and a row for two.
    """

    knots: FloatArray
    slopes: FloatArray
    window: FloatArray
    caps: FloatArray
    free_prices: FloatArray
    max_shifts: FloatArray
    free_shifts: FloatArray
    growth_shares: FloatArray
    jumps: FloatArray

    def find_prices(self, member_count: int, levels: FloatArray, level_changes: FloatArray) -> FloatArray:
        """Return the lowest and the highest price without `member_count` members. No level changes sign."""
        targets = levels + SIGNS * level_changes
        targets *= targets * levels > 0
        ends = []
        for row, change in enumerate((member_count, -member_count)):
            slopes = self.caps * apply_window(self.window, self.knots, self.slopes + change)
            ends.append(find_crossings(self.knots, slopes, targets[row])[row])
        return np.array(ends)


def find_unstable_solutions(tables: LinkedTables, problem: JointProblem, solution: Solution) -> BooleanArray:
    """Return the linked lanes whose price in `solution` can differ by over `tables.max_shifts`."""
    constraints, prices, bounds = problem.constraints, solution.prices, problem.knots[[0, -1]]
    columns, caps = constraints.columns, np.where(tables.caps > 0, tables.caps, np.inf)
    forces = constraints.coefficients * solution.multipliers[constraints.rows]
    is_binding_term = np.abs(forces) > (_MIN_BINDING_SLOPE * caps / problem.cost_scales)[columns]
    is_binding = np.bincount(columns, is_binding_term) > 0
    is_near_free_price = np.abs(prices - np.clip(tables.free_prices, *bounds)) <= tables.max_shifts[0]
    free_shifts = tables.free_shifts * (
        is_near_free_price | ~is_binding | (tables.growth_shares > _MAX_GROWTH_SHARE)
    )
    is_unstable: BooleanArray = (free_shifts > tables.max_shifts).any(axis=0)
    clusters = constraints.clusters[0]
    is_checked_term = is_binding_term | np.isin(clusters, clusters[tables.jumps[-1] > 0])[columns]
    if not is_checked_term.any():
        return is_unstable
    levels = -problem.cost_scales * constraints.multiply_transposed(solution.multipliers)

    def compute_shifts(member_count: int, level_changes: FloatArray) -> FloatArray:
        ends = np.clip(tables.find_prices(member_count, levels, level_changes), *bounds)
        shifts: FloatArray = np.abs(ends - prices).max(axis=0)
        return shifts

    is_inequality_term = (constraints.lower_limits < constraints.upper_limits)[constraints.rows]
    for member_count, max_shifts in enumerate(tables.max_shifts, 1):
        # The level changes by about as much as the slope, so a flat part within twice that counts.
        shifts = np.maximum(
            compute_shifts(member_count, 0 * levels),
            compute_shifts(member_count, member_count * tables.caps) / 2,
        )
        compliances = shifts / (member_count * caps)
        shifts = np.maximum(shifts, free_shifts[member_count - 1]) * (tables.caps > 0)
        term_shifts = PROPAGATED_SHARE * propagate_shifts(
            constraints, prices, shifts, tables.jumps[member_count - 1], compliances
        )
        # An inequality with a small multiplier can stop binding, and then does not hold the lane.
        can_release = is_binding_term & is_inequality_term & (np.abs(levels) <= member_count * caps)[columns]
        term_shifts = np.maximum(term_shifts, can_release * shifts[columns])
        is_unstable[columns[is_checked_term & (term_shifts > max_shifts[columns])]] = True
    return is_unstable
