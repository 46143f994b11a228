"""The convex costs that a member's submission stands for in a price table, after its persistent factors."""

from dataclasses import replace

import numpy as np

from peermean.statistics.grids import RELATIVE_GRID_SIZES, compute_grid, compute_relative_grid
from peermean.statistics.price_table.curves import STEEPNESS_DISTANCE, Curves, compute_steepness
from peermean.statistics.protected.bands import MIN_MAGNITUDE, list_weight_ranges
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.statistics.submission import Submission

# In magnitudes from the cost. The cubic through a penalty's slopes at these is exact beyond the inner two.
_PENALTY_OFFSETS = np.array([[-1e4], [-2e-3], [-1e-3], [0], [1e-3], [2e-3], [1e4]])


def read_submitted_curves(
    spec: SessionSpec,
    submission: Submission,
    cost_factors: FloatArray,
    steepness_factors: FloatArray,
    min_magnitudes: FloatArray | float,
) -> Curves:
    present, costs = submission.present, np.where(submission.present, submission.unrounded_costs, 0)
    slopes = (
        np.zeros((2, spec.lane_count))
        if submission.slopes is None
        else np.where(present, submission.slopes.T, 0.0)
    )
    # A minimizer that the range has cut is known to the organizer, and would reveal the factor.
    is_cut = (costs == spec.minimums) & (slopes[0] >= 0) | (costs == spec.maximums) & (slopes[-1] < 0)
    factors = np.where(is_cut, 1, cost_factors)
    if len(slopes) in RELATIVE_GRID_SIZES:
        prices = compute_relative_grid(costs, len(slopes))
    else:  # Release 0.2.0 stored this form.
        prices = compute_grid(spec, len(slopes))
    minimizers, (min_steepness, _) = costs * factors, compute_steepness_range(spec)
    magnitudes = np.maximum(np.abs(minimizers), min_magnitudes)
    curves = Curves.from_slopes(
        present, minimizers, magnitudes, prices * factors, slopes * steepness_factors, min_steepness
    )
    return replace(curves, minimizers=np.rint(minimizers))


def create_penalty_curves(
    spec: SessionSpec,
    present: BooleanArray,
    costs: FloatArray,
    volumes: FloatArray | float,
    min_magnitudes: FloatArray | float,
) -> Curves:
    """The slope is the volume times the distance from `costs` in units of cost, times the penalty below."""
    magnitudes = np.maximum(np.abs(costs), min_magnitudes)
    distances = _PENALTY_OFFSETS * magnitudes
    factors = np.minimum(volumes, spec.max_volume or 1) * np.where(distances < 0, _get_penalty(spec), 1)
    slopes, (min_steepness, _) = factors * distances / spec.scale, compute_steepness_range(spec)
    return Curves.from_slopes(present, costs, magnitudes, costs + distances, slopes, min_steepness)


def compute_steepness_range(spec: SessionSpec) -> tuple[float, float]:
    """Return the smallest and the largest steepness of a cost whose minimizer is within its lane's range."""
    if spec.needs_curves:
        return list_weight_ranges(spec)["steepness"]
    factor = STEEPNESS_DISTANCE / spec.scale * float(compute_steepness(np.array([_get_penalty(spec), 1]), 0))
    smallest = max(float(np.maximum(spec.minimums, -spec.maximums).min()), MIN_MAGNITUDE)
    largest = max(float(np.abs(spec.bounds).max()), MIN_MAGNITUDE)
    return factor * smallest, factor * largest * (spec.max_volume or 1)


def _get_penalty(spec: SessionSpec) -> float:
    return spec.objective.below_cost_penalty if spec.objective else 1.0
