"""Shortens the vector of a large catalog: segments that are rarely occupied together share one field.

On a band, one field adds up the steps in the two outermost segments of both sides. On a grid with `2k`
levels, field `i` is segment `i` minus segment `i + k`, as in a Johnson counter. Two members that are `k`
levels apart therefore cancel, and only the number of such pairs is known.

The fields are linear in the segments, so they reveal nothing that the segments would not. Unfolding gives an
estimate of each segment for the figures, and an interval with its true value for the proven bounds.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.expression import Expression
from peermean.statistics.columns import Interval
from peermean.statistics.protected.knots import LaneFormat
from peermean.statistics.spec import FloatArray


def fold_segments(
    lane_format: LaneFormat, counted: Expression, segments: Sequence[Expression]
) -> list[tuple[Expression, int]]:
    """Return one member's part of each field, and its maximum."""
    if lane_format.core:
        outer_steps = 2 * counted - segments[0] - segments[1] + segments[-2] + segments[-1]
        return [*zip(segments[2:-2], lane_format.steps[2:-2], strict=True), (outer_steps, 2)]
    middle = len(segments) // 2
    pairs = zip(segments[:middle], segments[middle + 1 :], strict=True)
    return [*((lower - upper, 1) for lower, upper in pairs), (segments[middle], 1)]


def unfold_band(counts: FloatArray, fields: FloatArray, core_steps: int) -> tuple[FloatArray, FloatArray]:
    """Estimate the segments, and return the number of steps whose side is unknown (negative if impossible).

    A side gets only the steps for which the other has no room, and fills its inner segment first. So no
    estimated member is farther out than the farthest true one.
    """
    side_counts = np.stack([counts - fields[0], fields[2]])
    steps = np.maximum(fields[3] - 2 * side_counts[::-1], 0)
    near = np.minimum(steps, side_counts)
    far, core = steps - near, fields[1] / core_steps
    segments = np.stack([counts - far[0], counts - near[0], fields[0], core, fields[2], near[1], far[1]])
    return segments, fields[3] - steps[0] - steps[1]


def bound_band_segments(counts: FloatArray, segments: FloatArray, ambiguous_counts: FloatArray) -> Interval:
    """Return the interval of each true segment, given the results of `unfold_band`."""
    side_counts = np.stack([counts - segments[2], segments[4]])
    min_steps = np.stack([2 * counts - segments[0] - segments[1], segments[5] + segments[6]])
    max_steps = min_steps + ambiguous_counts
    # These are indexed by the segment's distance from the core, and then by the side.
    min_sums = np.stack([np.ceil(min_steps / 2), np.maximum(min_steps - side_counts, 0)])
    max_sums = np.stack([np.minimum(max_steps, side_counts), np.floor(max_steps / 2)])
    return (
        np.vstack([counts - max_sums[::-1, 0], segments[2:5], min_sums[:, 1]]),
        np.vstack([counts - min_sums[::-1, 0], segments[2:5], max_sums[:, 1]]),
    )


def unfold_grid(counts: FloatArray, fields: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Estimate the segments, and return the number of cancelled members, which is negative if impossible.

    They count at the median level of the other members, but not at an outermost level.
    """
    # The members at each level of the lower half, minus those at its opposite level.
    differences = -np.diff(fields, axis=0, prepend=[counts - fields[-1]])
    histograms = np.maximum(np.vstack([differences, -differences]), 0)
    suffix_sums = np.cumsum(histograms[::-1], axis=0)[::-1]
    known_counts, known_segments = suffix_sums[0], suffix_sums[1:]
    is_below_median = 2 * known_segments > known_counts
    is_below_median[0], is_below_median[-1] = True, False
    cancelled_counts = counts - known_counts
    return known_segments + cancelled_counts * is_below_median, cancelled_counts
