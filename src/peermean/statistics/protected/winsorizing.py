"""Moves a lane's outlying members inward, so that one member has a bounded effect on the mean.

As W-MSR drops the most extreme neighbors, a *trim* subtracts members from the minority side of each outer
segment, and multiplies the rest so that a large minority counts in full. Two properties bound the shift:

- Every trim subtracts 2 members from 7 contributors up. So two liars add nothing to a segment that lies
  beyond all honest costs.
- A trim does not depend on the costs, and one more member changes a segment's share by at most `2 / count`.

The mean is that of the smallest trim, limited to an interval around the mean of each larger one. A median of
three values moves no more than they do, so the limits keep both properties, and larger cartels gain little.
On a thin lane the smallest trim discards most members, so the mean first returns a little to the plain one.
"""

import numpy as np

from peermean.crypto.modular import INPUT_FLOAT_MATRIX, INPUT_FLOATS, INTEGER, compile_kernel
from peermean.statistics.protected.bands import compute_half_widths
from peermean.statistics.protected.knots import LaneClass, add_rows
from peermean.statistics.spec import FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT

# With this share, one member changes a segment's share by (1 - 0.28) / (1 - 2 * 0.28) = 1.64 over the count.
# The interval around that mean grows with it, which multiplies the change by at most 1.2.
MAX_TRIMMED_SHARE = 0.28
_TRIMMED_COUNTS = (5, 12, np.inf)
# The smallest trim, by the number of contributors.
_MIN_TRIMMED_COUNTS = np.array([0, 0, 0, 0, 0.5, 1, 1.25, LIAR_BOUND_COUNT])
# Up to 8 contributors, this much more than `_RECOVERY_SLOPE` still keeps the bound. At 11 it has fallen to 0.
_THIN_SLOPE, _MAX_THIN_COUNT, _THIN_RAMP_COUNT = 0.25, 11, 3
# The rest of a minority is multiplied by at least this.
_RECOVERY_SLOPE = 2
# A minimum magnitude can be 4 interquartile ranges, which a member also changes. This much of it counts.
_MAGNITUDE_SHARE = 0.25


def winsorize_segments(
    lane_class: LaneClass,
    total_counts: FloatArray,
    cancelled_counts: FloatArray,
    segments: FloatArray,
    min_magnitudes: FloatArray,
) -> FloatArray:
    """Return a mixture of the trims of `segments`, which lack the cancelled members, scaled to all members.

    The rows of the core stay as they are.
    """
    core, counts = lane_class.format.core, total_counts - cancelled_counts
    half_widths = compute_half_widths(total_counts)
    min_counts = np.minimum(
        _MIN_TRIMMED_COUNTS.take(total_counts.astype(np.int64), mode="clip"), (counts - 1) / 2
    )
    winsorized = _trim_segments(counts, segments, min_counts, core.start, core.stop)
    means = lane_class.integrate_shares(winsorized / counts)
    radii = _compute_thin_radii(lane_class, counts, segments, min_counts)
    distances = lane_class.integrate_shares(segments / counts) - means
    plain_shares = np.minimum(radii / np.maximum(np.abs(distances), 1e-9), 1)
    winsorized += plain_shares * (segments - winsorized)
    means += plain_shares * distances
    for max_count in _TRIMMED_COUNTS:
        trimmed_counts = np.maximum(np.minimum(max_count, MAX_TRIMMED_SHARE * counts), min_counts)
        trimmed = _trim_segments(counts, segments, trimmed_counts, core.start, core.stop)
        centers = lane_class.integrate_shares(trimmed / counts)
        # The trimmed members may pull as if they were at the edge of a band.
        radii = (
            trimmed_counts
            / counts
            * half_widths
            * np.maximum(np.abs(centers), _MAGNITUDE_SHARE * min_magnitudes)
        )
        trim_shares = 1 - radii / np.maximum(np.abs(means - centers), radii)
        winsorized += trim_shares * (trimmed - winsorized)
        means += trim_shares * (centers - means)
    scaled: FloatArray = winsorized * (total_counts / counts)
    return scaled


def _compute_thin_radii(
    lane_class: LaneClass, counts: FloatArray, segments: FloatArray, trimmed_counts: FloatArray
) -> FloatArray:
    """Return how far the mean may return to the plain one. Only segments between honest costs add to that."""
    inner_counts = np.clip(np.minimum(segments, counts - segments) - trimmed_counts, 0, LIAR_BOUND_COUNT)
    inner_counts[lane_class.core_rows] = 0
    factors = _THIN_SLOPE * np.clip((_MAX_THIN_COUNT - counts) / _THIN_RAMP_COUNT, 0, 1)
    radii: FloatArray = factors * add_rows(inner_counts * lane_class.widths) / counts
    return radii


@compile_kernel(INPUT_FLOATS, INPUT_FLOAT_MATRIX, INPUT_FLOATS, INTEGER, INTEGER)
def _trim_segments(
    counts: FloatArray, segments: FloatArray, trimmed_counts: FloatArray, core_start: int, core_stop: int
) -> FloatArray:
    slopes = np.maximum(_RECOVERY_SLOPE, counts / (counts - 2 * trimmed_counts))
    trimmed = np.empty(segments.shape)
    for row in range(len(segments)):
        is_outer = not core_start <= row < core_stop
        for lane in range(len(counts)):
            count, total = counts[lane], segments[row, lane]
            minority = min(total, count - total)
            moved = max(minority - max(slopes[lane] * (minority - trimmed_counts[lane]), 0.0), 0.0)
            trimmed[row, lane] = total + np.copysign(moved * is_outer, total - count / 2)
    return trimmed
