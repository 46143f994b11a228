"""Solves a JointProblem with Clarabel. Import this module only where it is used; scipy is large.

The quadratic program has one variable from 0 to 1 per segment of a lane's slope. Slopes rise, so an
optimum fills each lane's segments in order.

Clarabel's status is ignored. Under any status the last iterate counts only if it passes `is_optimal`.
"""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import clarabel
import numpy as np
from scipy import sparse

from peermean.frozen.statistics.pricing.constraints import MAX_VIOLATION, PriceConstraints
from peermean.frozen.statistics.pricing.joint_problem import JointProblem, Solution
from peermean.frozen.version5.pricing.prices import SummedCost
from peermean.statistics.spec import FloatArray

_SOLVER_TOLERANCE = 1e-14
_SOLVER_OPTIONS: tuple[dict[str, object], ...] = (
    {"static_regularization_constant": 1e-12, "iterative_refinement_enable": False},
    {"static_regularization_constant": 1e-13},
    {"equilibrate_enable": False, "max_step_fraction": 0.9},
)


def minimize_cost(cost: SummedCost) -> Solution:
    """Return a solution that passes `JointProblem.is_optimal`, or else the last attempt."""
    farkas_multipliers = _prove_infeasibility(cost.get_problem(None).constraints)
    problem = cost.get_problem(farkas_multipliers)
    for solution in _generate_solutions(problem, MAX_VIOLATION):
        if problem.is_optimal(solution):
            break
    return replace(solution, farkas_multipliers=farkas_multipliers)


def _prove_infeasibility(constraints: PriceConstraints) -> FloatArray | None:
    """Minimize the sum of the violations. The duals are a Farkas certificate for every conflict."""
    if np.isnan(constraints.substitute_prices).all():
        return None  # An honest organizer has found feasible prices.
    min_prices, max_prices = (
        constraints.min_prices[constraints.lanes],
        constraints.max_prices[constraints.lanes],
    )
    coefficients = constraints.coefficients * (max_prices - min_prices)[constraints.columns]
    rows = sparse.csr_array((coefficients, (constraints.rows, constraints.columns)))
    selector, limits, _ = _select_limits(
        constraints, MAX_VIOLATION / 3, np.ones(constraints.row_count, np.bool_)
    )
    lane_count, limit_count = len(min_prices), len(limits)
    lanes, violations = sparse.eye_array(lane_count), sparse.eye_array(limit_count)
    result = clarabel.DefaultSolver(
        sparse.csc_array((lane_count + limit_count, lane_count + limit_count)),
        np.repeat([0.0, 1.0], [lane_count, limit_count]),
        sparse.block_array(
            [[selector @ rows, -violations], [lanes, None], [-lanes, None], [None, -violations]], format="csc"
        ),
        np.concatenate(
            [
                limits - selector @ constraints.multiply_prices(min_prices),
                np.repeat([1, 0], [lane_count, lane_count + limit_count]),
            ]
        ),
        [clarabel.NonnegativeConeT(2 * (lane_count + limit_count))],
        _build_settings({}),
    ).solve()
    multipliers: FloatArray = selector.T @ np.nan_to_num(result.z[:limit_count])
    return multipliers if constraints.find_conflicting_rows(multipliers).any() else None


def _generate_solutions(problem: JointProblem, max_violation: float) -> Iterator[Solution]:
    """Try the exact limits, then relaxed ones: an interior-point method can stall without an interior."""
    for relaxation in (0, max_violation / 2):
        for options in _SOLVER_OPTIONS:
            yield _run_solver(problem, relaxation, options)


def _run_solver(problem: JointProblem, relaxation: float, options: dict[str, object]) -> Solution:
    constraints, first_prices = problem.constraints, problem.knots[0]
    all_lengths = np.diff(problem.knots, axis=0)
    segments = np.nonzero(all_lengths)
    lengths = all_lengths[segments]
    if len(lengths) == 0:
        return Solution(first_prices, np.zeros(constraints.row_count))
    to_prices = sparse.csr_array(
        (lengths, (segments[1], np.arange(len(lengths)))), (len(first_prices), len(lengths))
    )
    rows = sparse.csr_array((constraints.coefficients, (constraints.rows, constraints.columns))) @ to_prices
    selector, limits, equality_count = _select_limits(constraints, relaxation, np.diff(rows.indptr) > 0)
    identity = sparse.eye_array(len(lengths))
    inequality_count = len(limits) - equality_count + 2 * len(lengths)
    result = clarabel.DefaultSolver(
        sparse.diags_array(problem.curvatures[segments] * lengths * lengths, format="csc"),
        problem.first_slopes[segments] * lengths,
        sparse.vstack([selector @ rows, identity, -identity], format="csc"),
        np.concatenate(
            [limits - selector @ constraints.multiply_prices(first_prices), np.repeat([1, 0], len(lengths))]
        ),
        [clarabel.ZeroConeT(equality_count), clarabel.NonnegativeConeT(inequality_count)],
        _build_settings(options),
    ).solve()
    prices = np.clip(first_prices + to_prices @ np.nan_to_num(result.x), first_prices, problem.knots[-1])
    return Solution(prices, selector.T @ np.nan_to_num(result.z[: len(limits)]))


def _select_limits(
    constraints: PriceConstraints, relaxation: float, has_variables: np.ndarray
) -> tuple[Any, np.ndarray, int]:
    """Return S, b and a count, such that `S @ A @ prices <= b`, with equality in the first `count` rows.

    A row's value is between -1 and 1, so limits beyond that cannot bind and are left out.
    """
    lower, upper = constraints.lower_limits - relaxation, constraints.upper_limits + relaxation
    is_equality = has_variables & (lower == upper)
    is_inequality = has_variables & ~is_equality
    upper_rows = np.concatenate([np.flatnonzero(is_equality), np.flatnonzero(is_inequality & (upper < 1))])
    lower_rows = np.flatnonzero(is_inequality & (lower > -1))
    identity = sparse.eye_array(constraints.row_count, format="csr")
    selector = sparse.vstack([identity[upper_rows], -identity[lower_rows]], format="csr")
    return selector, np.concatenate([upper[upper_rows], -lower[lower_rows]]), int(is_equality.sum())


def _build_settings(options: dict[str, object]) -> Any:
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    settings.direct_solve_method = "faer"  # Constraints between distant lanes make the factors dense.
    settings.max_threads = 1
    settings.tol_gap_abs = settings.tol_gap_rel = settings.tol_feas = _SOLVER_TOLERANCE
    for name, value in options.items():
        setattr(settings, name, value)
    return settings
