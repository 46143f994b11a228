"""Statistics computed directly from submitted rows, without the code that encodes or decodes sums.

They are those of the true inputs, without bands or noise. Prices are computed for quadratic objectives
without couplings, if no two constraints share a lane.
"""

from collections.abc import Callable

import numpy as np

from peermean.statistics.spec import Constraint, FloatArray, IntegerArray, Objective, SessionSpec
from peermean.statistics.submission import Submission

Rows = IntegerArray
"""One row for each served lane of each member: lane index, cost in fixed-point units, and volume."""
NO_ROWS: Rows = np.zeros((0, 3), dtype=np.int64)
BISECTION_STEPS = 128
SOLVER_TOLERANCE = 1e-6
"""Relative to the price."""


def extract_rows(submission: Submission) -> Rows:
    lanes = np.flatnonzero(submission.present)
    volumes = np.ones_like(lanes) if submission.volumes is None else submission.volumes[lanes]
    return np.column_stack([lanes, submission.costs[lanes], volumes])


def count_contributors(spec: SessionSpec, rows: Rows) -> IntegerArray:
    return np.bincount(rows[:, 0], minlength=spec.lane_count)


def compute_statistics(
    spec: SessionSpec, rows: Rows, previous_prices: FloatArray | None = None
) -> dict[str, FloatArray]:
    """Return the session's statistics by field name, in units of cost. A lane without rows has NaN."""
    lanes, costs, volumes = rows.T
    weights = volumes if spec.needs_volumes else np.ones_like(volumes)
    statistics = {}
    with np.errstate(invalid="ignore"):
        for name, factors in (("mean", np.ones_like(weights)), ("weighted_mean", weights)):
            if name in spec.statistics:
                divisors = _add_by_lane(spec, lanes, factors) * spec.scale
                statistics[name] = _add_by_lane(spec, lanes, costs * factors) / divisors
        for name, trim_count in (("trimmed_mean", spec.trim_count), ("median", len(rows))):
            if name in spec.statistics:
                statistics[name] = _compute_trimmed_means(spec, rows, trim_count) / spec.scale
        if "quartiles" in spec.statistics:
            for name, fraction in (("first_quartile", 0.25), ("median", 0.5), ("third_quartile", 0.75)):
                statistics[name] = _compute_quantiles(spec, rows, fraction) / spec.scale
        if spec.objective is not None and _is_supported(spec.objective):
            prices = _compute_prices(spec, spec.objective, lanes, costs, weights, previous_prices)
            statistics["price"] = prices / spec.scale
    return statistics


def compute_linked_prices(
    spec: SessionSpec, weights: FloatArray, minimizers: FloatArray, previous_prices: FloatArray | None = None
) -> FloatArray:
    """Return the constrained prices of quadratic costs; NaN without weight or for another objective."""
    if spec.objective is None or spec.objective.is_tabulated or not _is_supported(spec.objective):
        return np.full(spec.lane_count, np.nan)
    prices = np.clip(minimizers, spec.minimums, spec.maximums)
    return _apply_constraints(spec, spec.objective, weights, prices, previous_prices)


def _compute_quantiles(spec: SessionSpec, rows: Rows, fraction: float) -> FloatArray:
    costs = rows[np.lexsort((rows[:, 1], rows[:, 0])), 1]
    counts = count_contributors(spec, rows)
    ranks = np.cumsum(counts) - counts + fraction * (counts - 1)
    return np.where(counts > 0, np.interp(ranks, np.arange(len(costs) + 1), np.append(costs, 0)), np.nan)


def _add_by_lane(spec: SessionSpec, lanes: IntegerArray, values: IntegerArray | FloatArray) -> FloatArray:
    return np.bincount(lanes, values, spec.lane_count).astype(np.float64)


def _compute_trimmed_means(spec: SessionSpec, rows: Rows, trim_count: int) -> FloatArray:
    """Drop `trim_count` costs at each end of a lane, but keep its median."""
    lanes, costs, _ = rows[np.lexsort((rows[:, 1], rows[:, 0]))].T
    counts = count_contributors(spec, rows)[lanes]
    ranks = np.arange(len(rows)) - np.searchsorted(lanes, lanes)
    is_kept = np.minimum(ranks, counts - 1 - ranks) >= np.minimum(trim_count, (counts - 1) // 2)
    return _add_by_lane(spec, lanes, costs * is_kept) / _add_by_lane(spec, lanes, is_kept)


def _is_supported(objective: Objective) -> bool:
    names = [name for constraint in objective.constraints for name in constraint.terms]
    if objective.type != "quadratic" or objective.couplings or len(set(names)) < len(names):
        return False
    return not (names and objective.is_tabulated)


def _compute_prices(
    spec: SessionSpec,
    objective: Objective,
    lanes: IntegerArray,
    costs: IntegerArray,
    weights: IntegerArray,
    previous_prices: FloatArray | None,
) -> FloatArray:
    def compute_slopes(prices: FloatArray) -> FloatArray:
        distances = prices[lanes] - costs
        penalties = np.where(distances < 0, objective.below_cost_penalty, 1.0)
        return _add_by_lane(spec, lanes, weights * penalties * distances)

    prices = _find_roots(compute_slopes, spec.minimums.astype(np.float64), spec.maximums.astype(np.float64))
    return _apply_constraints(spec, objective, _add_by_lane(spec, lanes, weights), prices, previous_prices)


def _apply_constraints(
    spec: SessionSpec,
    objective: Objective,
    lane_weights: FloatArray,
    prices: FloatArray,
    previous_prices: FloatArray | None,
) -> FloatArray:
    """A withheld lane, which has no weight here, stays at its previous or default price."""
    substitutes = spec.catalog.default_prices * spec.scale
    if previous_prices is not None:
        substitutes = np.where(np.isnan(previous_prices), substitutes, previous_prices)
    prices = np.where(lane_weights > 0, prices, np.clip(substitutes, spec.minimums, spec.maximums))
    for constraint in objective.constraints:
        _apply_constraint(spec, constraint, lane_weights, prices)
    return np.where(lane_weights > 0, prices, np.nan)


def _apply_constraint(
    spec: SessionSpec, constraint: Constraint, weights: FloatArray, prices: FloatArray
) -> None:
    """Move the minimizers in `prices` by the constraint's Lagrange multiplier, if that can satisfy it."""
    lanes = [spec.lane_indexes[name] for name in constraint.terms]
    coefficients = np.array(list(constraint.terms.values()))
    minimums, maximums = spec.minimums[lanes], spec.maximums[lanes]
    steps = coefficients / np.where(weights[lanes] > 0, weights[lanes], np.inf)

    def move_prices(multiplier: FloatArray) -> FloatArray:
        moved_prices: FloatArray = np.clip(prices[lanes] + multiplier * steps, minimums, maximums)
        return moved_prices

    target = np.clip(
        coefficients @ prices[lanes],
        -np.inf if constraint.min is None else constraint.min * spec.scale,
        np.inf if constraint.max is None else constraint.max * spec.scale,
    )
    limit = np.max((maximums - minimums) * weights[lanes] / np.abs(coefficients), keepdims=True)
    moved_prices = move_prices(
        _find_roots(lambda value: coefficients @ move_prices(value) - target, -limit, limit)
    )
    if (
        abs(coefficients @ moved_prices - target)
        <= SOLVER_TOLERANCE * np.abs(coefficients * moved_prices).sum()
    ):
        prices[lanes] = moved_prices


def _find_roots(
    function: Callable[[FloatArray], FloatArray], lower: FloatArray, upper: FloatArray
) -> FloatArray:
    """Bisect each component of the nondecreasing `function`."""
    for _ in range(BISECTION_STEPS):
        middle = (lower + upper) / 2
        is_below = function(middle) < 0
        lower, upper = np.where(is_below, middle, lower), np.where(is_below, upper, middle)
    return upper
