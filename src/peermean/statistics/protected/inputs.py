"""A submission after the member's persistent noise, from which everything that it contributes derives.

The noise depends only on the member's secret and the lane's name, and precedes every limit that an organizer
chooses. No number of sessions therefore reveals more than these values.
"""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.statistics.price_table.curves import Curves
from peermean.statistics.protected.bands import MIN_MAGNITUDE, WeightName, list_weight_ranges
from peermean.statistics.protected.member_curves import create_penalty_curves, read_submitted_curves
from peermean.statistics.spec import BooleanArray, FloatArray, SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.vector.randomness import derive_persistent_offsets

# The largest values of the two uniform parts of a factor, in its standard deviations. The first part is
# common to all of a member's lanes, so that averaging over lanes does not remove it.
_COMMON_AMPLITUDE, _LANE_AMPLITUDE = math.sqrt(3 * 9 / 16), math.sqrt(3 * 7 / 16)
MAX_PERSISTENT_DEVIATIONS = _COMMON_AMPLITUDE + _LANE_AMPLITUDE


def compute_persistent_factors(
    spec: SessionSpec, present: BooleanArray, member_secret: bytes, persistent_noise: float
) -> FloatArray:
    """Return a row each for the costs, the volumes and the curves' steepness."""
    common_offsets, lane_offsets = derive_persistent_offsets(member_secret, spec, present)
    return 1 + persistent_noise * (_COMMON_AMPLITUDE * common_offsets + _LANE_AMPLITUDE * lane_offsets)


@dataclass(frozen=True, repr=False)
class MemberInputs:
    """`costs` may be outside the range. `curves` is None unless the session has a price table."""

    present: BooleanArray
    costs: FloatArray
    weights: dict[WeightName, FloatArray]
    curves: Curves | None

    @classmethod
    def from_submission(
        cls,
        spec: SessionSpec,
        submission: Submission,
        member_secret: bytes,
        persistent_noise: float,
        min_magnitudes: FloatArray | float = MIN_MAGNITUDE,
    ) -> Self:
        """A curve's steepness is measured at a distance that is relative to at least `min_magnitudes`."""
        present, ranges = submission.present, list_weight_ranges(spec)
        cost_factors, volume_factors, steepness_factors = compute_persistent_factors(
            spec, present, member_secret, persistent_noise
        )
        true_costs = np.where(present, submission.unrounded_costs, 0)
        # Without rounding, a cost of a few units would be recognizable, and so would its factor.
        costs = np.rint(true_costs * cost_factors)
        weights: dict[WeightName, FloatArray] = {name: np.ones(spec.lane_count) for name in ranges}
        if spec.needs_volumes and submission.volumes is not None:
            weights["volume"] = np.where(present, submission.volumes * volume_factors, 1)
        curves = None
        if spec.needs_curves:
            curves = read_submitted_curves(spec, submission, cost_factors, steepness_factors, min_magnitudes)
            costs, weights["steepness"] = curves.minimizers, curves.steepness
        elif spec.objective is not None and spec.objective.is_tabulated:
            curves = create_penalty_curves(spec, present, costs, weights.get("volume", 1.0), min_magnitudes)
        return cls(present, costs, weights, curves)
