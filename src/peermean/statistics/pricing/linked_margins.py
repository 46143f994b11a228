"""Estimates how far each linked price is from the constrained optimum of the members' true costs."""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.pricing.joint_problem import JointProblem, Solution
from peermean.statistics.pricing.piecewise import find_crossings, interpolate_values
from peermean.statistics.spec import FloatArray

# Omissions and the members' factors change a lane's summed slope by up to this over the root of its count.
_SCALE_ERROR = 0.7
# Far from its minimizer, a slope is known only at coarse points. That adds this share of the distance.
_MOVE_ERROR = 0.2
# The estimate of the true slopes is capped too.
_BIAS_FACTOR = 1.3
# What the other lanes of a row get of the skews, which add up, and of the noise, which adds in quadrature.
# A skew counts more, because the caps also hide how little such a lane would yield to the row.
_SKEW_FACTOR, _NOISE_SHARE = 1.8, 0.5
# An error passes through at most this many rows, and is averaged in each.
_PROPAGATION_STEP_COUNT = 4
_MIN_RELATIVE_RISE = 1e-3


@dataclass(frozen=True)
class LaneErrors:
    """What is known of each linked lane without its rows, with a column per lane.

    The solver had `slopes` at `knots`, and `true_slopes` estimate those without caps. The optimum of the true
    costs is within `margins` of `minimizers`. On one side, it is nearer by `skews`.
    """

    knots: FloatArray
    slopes: FloatArray
    true_slopes: FloatArray
    minimizers: FloatArray
    margins: FloatArray
    skews: FloatArray
    counts: FloatArray


def estimate_linked_margins(problem: JointProblem, solution: Solution, errors: LaneErrors) -> FloatArray:
    """Combine each lane's error at the agreed multipliers with its response to the errors of the others."""
    constraints, prices = problem.constraints, solution.prices
    rows, columns, coefficients = constraints.rows, constraints.columns, np.abs(constraints.coefficients)
    move_errors = _MOVE_ERROR * np.abs(prices - errors.minimizers)
    biases = _BIAS_FACTOR * _estimate_biases(problem, prices, errors)
    margins = np.sqrt(np.square(errors.margins) + np.square(move_errors) + np.square(biases))
    # The change of a price per change of its slope.
    ends = np.stack(
        [np.minimum(prices - margins, errors.minimizers), np.maximum(prices + margins, errors.minimizers)]
    )
    ends = np.clip(ends, *problem.knots[[0, -1]])
    first, last = interpolate_values(errors.knots, errors.true_slopes, ends) / problem.cost_scales
    compliances = (ends[1] - ends[0]) / np.maximum(last - first, 1e-30)
    row_compliances = np.maximum(np.bincount(rows, np.square(coefficients) * compliances[columns]), 1e-200)
    values = constraints.multiply_prices(prices)
    slacks = np.maximum(np.minimum(values - constraints.lower_limits, constraints.upper_limits - values), 0)
    responses, passed_errors = np.zeros_like(margins), _SKEW_FACTOR * errors.skews + biases
    variances = np.square(errors.margins - errors.skews) + np.square(move_errors)
    variance_terms = np.square(_NOISE_SHARE * coefficients) * variances[columns]
    noise = np.sqrt(np.maximum(np.bincount(rows, variance_terms)[rows] - variance_terms, 0))
    has_several_rows = np.bincount(columns) > 1
    for _ in range(_PROPAGATION_STEP_COUNT):
        terms = coefficients * np.maximum(passed_errors, responses * has_several_rows)[columns]
        # A lane's response to its own error reduces that error.
        violations = np.maximum((np.bincount(rows, terms) - slacks)[rows] - terms + noise, 0)
        shares = coefficients * compliances[columns] / row_compliances[rows]
        np.maximum.at(responses, columns, violations * shares)
    combined: FloatArray = np.sqrt(np.square(margins) + np.square(responses))
    return combined + _estimate_solver_errors(problem, solution, errors, ends)


def _estimate_solver_errors(
    problem: JointProblem, solution: Solution, errors: LaneErrors, ends: FloatArray
) -> FloatArray:
    """The proposer can spend the whole gap on one light lane. A flat cost's margin spans its minima."""
    first, last = interpolate_values(errors.knots, errors.slopes, ends) / problem.cost_scales
    is_flat = last - first <= _MIN_RELATIVE_RISE * np.maximum(np.abs(first), np.abs(last))
    compliances = (ends[1] - ends[0]) / np.where(is_flat, np.inf, last - first)
    distances: FloatArray = np.sqrt(2 * problem.compute_local_gaps(solution) * compliances)
    return distances


def _estimate_biases(problem: JointProblem, prices: FloatArray, errors: LaneErrors) -> FloatArray:
    """Rows move a lane too far if the caps hide more of its slope than of the others in its cluster."""
    slopes, true_slopes = (
        interpolate_values(errors.knots, rows, prices) for rows in (errors.slopes, errors.true_slopes)
    )
    counted_shares = np.clip(slopes / np.where(true_slopes, true_slopes, np.inf), 0.01, 1)
    moves = np.abs(prices - errors.minimizers) + 1e-9
    targets = slopes * problem.add_over_clusters(moves) / problem.add_over_clusters(moves * counted_shares)
    # `errors.margins` has the distance between the roots of the two slopes already.
    offsets = (
        np.clip(errors.minimizers, *find_crossings(errors.knots, errors.true_slopes, 0.0)) - errors.minimizers
    )
    distances = np.zeros_like(prices)
    for sign in (-1, 1):
        levels = targets * (1 + sign * _SCALE_ERROR / np.sqrt(errors.counts))
        ends = np.clip(
            find_crossings(errors.knots, errors.true_slopes, levels) - offsets, *problem.knots[[0, -1]]
        )
        distances = np.maximum(distances, np.abs(np.clip(prices, *ends) - prices))
    return distances
