"""A submission as the quantities that protected passes work with, before bands and their noise."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.statistics.grids import compute_grid
from peermean.statistics.protected.bands import (
    BASE_HALF_WIDTH,
    WeightName,
    compute_magnitudes,
    list_weight_ranges,
)
from peermean.statistics.slope_table import SlopeTable
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.statistics.submission import Submission


@dataclass(frozen=True, repr=False)
class MemberInputs:
    """`costs` are clamped to the range where not `is_in_range`. `curves` are the member's own slopes.

    A curve's steepness is its larger absolute slope at one base half-width from its minimizer.
    """

    present: BooleanArray
    is_in_range: BooleanArray
    costs: FloatArray
    weights: dict[WeightName, FloatArray]
    curves: SlopeTable | None

    @classmethod
    def from_submission(cls, spec: SessionSpec, submission: Submission) -> Self:
        present = submission.present
        costs = np.clip(submission.costs, spec.minimums, spec.maximums).astype(np.float64)
        weights: dict[WeightName, FloatArray] = {}
        curves = None
        if spec.needs_volumes and submission.volumes is not None:
            weights["volume"] = submission.volumes.astype(np.float64)
        if spec.needs_curves and submission.slopes is not None:
            slopes = np.where(present, submission.slopes.T, 0.0)
            zeros = np.zeros(spec.lane_count)
            grid = compute_grid(spec, len(slopes))
            curves = SlopeTable(grid, slopes, np.ones(slopes.shape, bool), zeros, zeros, zeros)
            distances = np.maximum(BASE_HALF_WIDTH * compute_magnitudes(spec, costs), 1)
            ends = curves.evaluate_slopes(np.stack([costs - distances, costs + distances]))
            weights["steepness"] = np.abs(ends).max(axis=0)
        for name, (minimum, _) in list_weight_ranges(spec).items():
            weights[name] = np.maximum(np.where(present, weights.get(name, minimum), minimum), minimum)
        return cls(present, costs == submission.costs, costs, weights, curves)
