"""Solves a JointProblem with Clarabel. Import this module only where it is used; scipy is large.

The quadratic program has one variable from 0 to 1 per segment of a lane's slope. Slopes rise, so an
optimum fills each lane's segments in order.

Clarabel's status is ignored. Under any status the last iterate counts only if it passes `is_optimal`.
Its error is relative to the variables' ranges, so a cluster that fails is solved again in a narrower box.
A problem with too many segments for the worker's memory is first solved on subsets of them.
"""

import itertools
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import clarabel
import numpy as np
from scipy import sparse

from peermean.statistics.pricing.constraints import MAX_VIOLATION, PriceConstraints
from peermean.statistics.pricing.joint_problem import JointProblem, Solution
from peermean.statistics.pricing.piecewise import get_rows
from peermean.statistics.pricing.prices import SummedCost
from peermean.statistics.spec import BooleanArray, FloatArray

_SOLVER_TOLERANCE = 1e-14
_SOLVER_OPTIONS: tuple[dict[str, object], ...] = (
    {"static_regularization_constant": 1e-12, "iterative_refinement_enable": False},
    {"static_regularization_constant": 1e-13},
    {"equilibrate_enable": False, "max_step_fraction": 0.9},
)
# A session is accepted only with this margin, so that its relaxed problem has strictly feasible points.
_MAX_INITIAL_VIOLATION = MAX_VIOLATION / 10
_BOX_SHRINK_FACTOR = 1e-3
"""Far above the solver's relative error, so that the next box still contains the optimum."""
_MAX_VARIABLE_COUNT = 200_000
"""Clarabel needs about 1.8 KiB per variable, and the worker has 512 MiB."""
_WINDOW_VARIABLE_COUNT = 160_000
"""It leaves memory for the dense factors of overlapping constraints."""
_MAX_WINDOW_COUNT = 30


def minimize_cost(cost: SummedCost) -> Solution:
    """Return a solution that passes `JointProblem.is_optimal`, or else the last attempt."""
    farkas_multipliers = _prove_infeasibility(cost.get_problem(None).constraints)
    problem = cost.get_problem(farkas_multipliers)
    solution = _solve_clusters(problem, MAX_VIOLATION, problem.find_optimal_lanes)
    return replace(solution, farkas_multipliers=farkas_multipliers)


def is_feasible(constraints: PriceConstraints) -> bool:
    """The answer may differ between machines, so only the organizer asks."""
    knots = np.stack([constraints.min_prices, constraints.max_prices])[:, constraints.lanes]
    problem = JointProblem(constraints, knots, np.zeros_like(knots))

    def find_feasible_lanes(solution: Solution) -> BooleanArray:
        return problem.find_feasible_lanes(solution.prices, _MAX_INITIAL_VIOLATION)

    return bool(
        find_feasible_lanes(_solve_clusters(problem, _MAX_INITIAL_VIOLATION, find_feasible_lanes)).all()
    )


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
    selector, limits, _ = _select_limits(constraints, MAX_VIOLATION / 3, rows, min_prices)
    lane_count, limit_count = len(min_prices), len(limits)
    lanes, violations = sparse.eye_array(lane_count), sparse.eye_array(limit_count)
    result = clarabel.DefaultSolver(
        sparse.csc_array((lane_count + limit_count, lane_count + limit_count)),
        np.repeat([0.0, 1.0], [lane_count, limit_count]),
        sparse.block_array(
            [[selector @ rows, -violations], [lanes, None], [-lanes, None], [None, -violations]], format="csc"
        ),
        np.concatenate([limits, np.repeat([1, 0], [lane_count, lane_count + limit_count])]),
        [clarabel.NonnegativeConeT(2 * (lane_count + limit_count))],
        _build_settings({}),
    ).solve()
    multipliers: FloatArray = selector.T @ np.nan_to_num(result.z[:limit_count])
    return multipliers if constraints.find_conflicting_rows(multipliers).any() else None


def _solve_clusters(
    problem: JointProblem, max_violation: float, find_solved_lanes: Callable[[Solution], BooleanArray]
) -> Solution:
    """Keep the solution of each cluster that passes, and try again for the others."""
    constraints = problem.constraints
    solution = Solution(problem.knots[0], np.zeros(constraints.row_count))
    is_solved = np.zeros(len(constraints.lanes), np.bool_)
    if np.count_nonzero(np.diff(problem.knots, axis=0)) > _MAX_VARIABLE_COUNT:
        solution = _solve_in_windows(problem)
        is_solved = find_solved_lanes(solution)
    range_widths = problem.add_over_clusters(np.ptp(problem.knots, axis=0))
    min_radii = _BOX_SHRINK_FACTOR**2 * problem.add_over_clusters(constraints.magnitudes)
    # Try the exact limits, then relaxed ones: an interior-point method can stall without an interior.
    for relaxation, options in itertools.product((0, max_violation / 2), _SOLVER_OPTIONS):
        radii, is_selected = range_widths, ~is_solved
        while is_selected.any():
            box = solution.prices + np.outer([-1, 1], radii * is_selected)
            attempt = _run_solver(problem, np.clip(problem.knots, *box), relaxation, options)
            solution = _merge_solutions(constraints, solution, attempt, is_selected)
            is_solved, radii = find_solved_lanes(solution), _BOX_SHRINK_FACTOR * radii
            is_selected = ~is_solved & (radii > min_radii)
    return solution


def _merge_solutions(
    constraints: PriceConstraints, solution: Solution, attempt: Solution, is_selected: BooleanArray
) -> Solution:
    """`attempt` has kept the prices of `solution` outside the clusters of the lanes in `is_selected`."""
    lane_clusters, row_clusters = constraints.clusters
    is_selected_row = np.isin(row_clusters, lane_clusters[is_selected])
    return Solution(attempt.prices, np.where(is_selected_row, attempt.multipliers, solution.multipliers))


def _solve_in_windows(problem: JointProblem) -> Solution:
    """Solve a coarser problem, and then repeatedly the segments around the latest prices.

    The costs are convex, so an optimum that touches no end of its windows is that of the whole problem.
    """
    knots, is_selected = problem.knots, np.ones(problem.knots.shape[1], np.bool_)
    coarse_problem = _merge_segments(problem, max(_WINDOW_VARIABLE_COUNT // len(is_selected), 1))
    solution = _run_solver(coarse_problem, coarse_problem.knots, 0, _SOLVER_OPTIONS[0])
    # Equal knots share a rank.
    ranks = np.cumsum(np.diff(knots, axis=0, prepend=knots[:1]) > 0, axis=0).astype(np.float64)
    for _ in range(_MAX_WINDOW_COUNT):
        nearest_ranks = get_rows(ranks, np.abs(knots - solution.prices).argmin(axis=0))
        radius = max(_WINDOW_VARIABLE_COUNT // (2 * is_selected.sum()), 1)
        is_inside = np.abs(ranks - nearest_ranks) <= radius
        ends = knots.min(0, where=is_inside, initial=np.inf), knots.max(0, where=is_inside, initial=-np.inf)
        box = np.where(is_selected, ends, solution.prices)
        attempt = _run_solver(problem, np.clip(knots, *box), 0, _SOLVER_OPTIONS[0])
        solution = _merge_solutions(problem.constraints, solution, attempt, is_selected)
        if not (is_selected := ~problem.find_optimal_lanes(solution)).any():
            break
    return solution


def _merge_segments(problem: JointProblem, segment_count: int) -> JointProblem:
    """Return `problem` with at most `segment_count` segments per lane."""
    knots = problem.knots
    slopes = np.vstack([problem.first_slopes, problem.compute_slopes(knots[1:])[-1]])
    # The slopes of the segments beyond a lane's price bounds are extrapolated, so skip those.
    first_rows, last_rows = (knots == knots[0]).sum(axis=0) - 1, (knots < knots[-1]).sum(axis=0)
    rows = np.linspace(first_rows, last_rows, segment_count + 1).round().astype(np.int64)
    return JointProblem(problem.constraints, get_rows(knots, rows), get_rows(slopes, rows))


def _run_solver(
    problem: JointProblem, knots: FloatArray, relaxation: float, options: dict[str, object]
) -> Solution:
    """`knots` are those of `problem`, cut to a box. Rows and costs are scaled to about 1 within it."""
    constraints, first_prices, all_lengths = problem.constraints, knots[0], np.diff(knots, axis=0)
    segments = np.nonzero(all_lengths)
    lengths = all_lengths[segments]
    if len(lengths) == 0:
        return Solution(first_prices, np.zeros(constraints.row_count))
    to_prices = sparse.csr_array(
        (lengths, (segments[1], np.arange(len(lengths)))), (len(first_prices), len(lengths))
    )
    rows = sparse.csr_array((constraints.coefficients, (constraints.rows, constraints.columns))) @ to_prices
    selector, limits, equality_count = _select_limits(constraints, relaxation, rows, first_prices)
    row_scales = abs(selector @ rows).sum(axis=1)
    first_slopes = problem.compute_slopes(knots[:-1])
    steepest = np.maximum(np.abs(first_slopes), np.abs(problem.compute_slopes(knots[1:])))
    variations = problem.add_over_clusters((steepest * all_lengths).sum(axis=0))
    cost_scales = np.where(variations > 0, variations, 1)
    identity = sparse.eye_array(len(lengths))
    inequality_count = len(limits) - equality_count + 2 * len(lengths)
    result = clarabel.DefaultSolver(
        sparse.diags_array((problem.curvatures / cost_scales)[segments] * lengths * lengths, format="csc"),
        (first_slopes / cost_scales)[segments] * lengths,
        sparse.vstack([sparse.diags_array(1 / row_scales) @ selector @ rows, identity, -identity], "csc"),
        np.concatenate([limits / row_scales, np.repeat([1, 0], len(lengths))]),
        [clarabel.ZeroConeT(equality_count), clarabel.NonnegativeConeT(inequality_count)],
        _build_settings(options),
    ).solve()
    prices = np.clip(first_prices + to_prices @ np.nan_to_num(result.x), first_prices, knots[-1])
    multipliers = selector.T @ (np.nan_to_num(result.z[: len(limits)]) / row_scales)
    _, first_terms = np.unique(constraints.rows, return_index=True)
    return Solution(prices, multipliers * cost_scales[constraints.columns[first_terms]])


def _select_limits(
    constraints: PriceConstraints, relaxation: float, rows: Any, first_prices: FloatArray
) -> tuple[Any, np.ndarray, int]:
    """Return S, b and a count, such that `S @ rows @ x <= b`, with equality in the first `count` rows.

    `rows @ x` is the change of the rows' values from those at `first_prices`. Each `x` is between 0 and 1,
    and limits that it cannot reach are left out.
    """
    values, reaches = constraints.multiply_prices(first_prices), abs(rows).sum(axis=1)
    lower, upper = (
        constraints.lower_limits - values - relaxation,
        constraints.upper_limits - values + relaxation,
    )
    is_equality = (reaches > 0) & (lower == upper)
    is_inequality = (reaches > 0) & ~is_equality
    has_upper, has_lower = is_inequality & (upper < reaches), is_inequality & (lower > -reaches)
    upper_rows = np.concatenate([np.flatnonzero(is_equality), np.flatnonzero(has_upper)])
    identity = sparse.eye_array(constraints.row_count, format="csr")
    selector = sparse.vstack([identity[upper_rows], -identity[np.flatnonzero(has_lower)]], format="csr")
    return selector, np.concatenate([upper[upper_rows], -lower[has_lower]]), int(is_equality.sum())


def _build_settings(options: dict[str, object]) -> Any:
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    settings.direct_solve_method = "faer"  # Constraints between distant lanes make the factors dense.
    settings.max_threads = 1
    settings.tol_gap_abs = settings.tol_gap_rel = settings.tol_feas = _SOLVER_TOLERANCE
    for name, value in options.items():
        setattr(settings, name, value)
    return settings
