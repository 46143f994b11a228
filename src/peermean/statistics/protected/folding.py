"""Shortens the vector of a large catalog: segments that are rarely occupied together share one field.

On a band, one field counts the members at the lowest and the highest knot together. On a grid with `2k`
levels, field `i` is segment `i` minus segment `i + k`, as in a Johnson counter. Two members that are `k`
levels apart therefore cancel, and only the number of such pairs is known.

The fields are linear in the segments, so they reveal nothing that the segments would not. Unfolding gives an
estimate of each segment for the figures, and an interval with its true value for the proven bounds.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.expression import Expression
from peermean.statistics.protected.knots import LaneClass, LaneFormat
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.vector.columns import Interval


def fold_segments(
    lane_format: LaneFormat, counted: Expression, segments: Sequence[Expression]
) -> list[tuple[Expression, int]]:
    """Return one member's part of each field, and its maximum."""
    if lane_format.core:
        is_outermost = counted - segments[0] + segments[-1]
        return [*zip(segments[1:-1], lane_format.steps[1:-1], strict=True), (is_outermost, 1)]
    middle = len(segments) // 2
    pairs = zip(segments[:middle], segments[middle + 1 :], strict=True)
    return [*((lower - upper, 1) for lower, upper in pairs), (segments[middle], 1)]


def unfold_band(counts: FloatArray, fields: FloatArray, core_steps: int) -> tuple[FloatArray, FloatArray]:
    """Estimate the segments, and return how many outermost members have no side.

    A side gets only those for which the other side has no room. So no estimated member is farther out than
    the farthest true one, and one more member changes no estimate by more than 1.
    """
    low_counts, high_counts, outermost_counts = counts - fields[0], fields[2], fields[3]
    lowest, highest = np.maximum(outermost_counts - np.stack([high_counts, low_counts]), 0)
    segments = np.stack([counts - lowest, fields[0], fields[1] / core_steps, high_counts, highest])
    return segments, outermost_counts - lowest - highest


def bound_band_segments(counts: FloatArray, segments: FloatArray, ambiguous_counts: FloatArray) -> Interval:
    """Return the interval of each true segment, given the results of `unfold_band`."""
    side_counts = np.stack([counts - segments[1], segments[3]])
    outermost_counts = counts - segments[0] + segments[4] + ambiguous_counts
    max_lowest, max_highest = np.minimum(outermost_counts, side_counts)
    return (
        np.vstack([counts - max_lowest, segments[1:4], outermost_counts - max_lowest]),
        np.vstack([counts - outermost_counts + max_highest, segments[1:4], max_highest]),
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
    cancelled_counts = counts - known_counts
    return known_segments + cancelled_counts * _find_lower_segments(
        known_counts, known_segments
    ), cancelled_counts


def remove_cancelled_members(
    counts: FloatArray, segments: FloatArray, cancelled_counts: FloatArray
) -> FloatArray:
    """Return the `segments` of `unfold_grid` without the cancelled members."""
    return np.clip(
        segments - cancelled_counts * _find_lower_segments(counts, segments), 0, counts - cancelled_counts
    )


def bound_cancelled_offsets(lane_class: LaneClass, counts: FloatArray, segments: FloatArray) -> FloatArray:
    """Return the mean cost of the lowest pair that cancels and of the highest, minus that in `segments`."""
    knots, middle = lane_class.knots, len(lane_class.knots) // 2
    estimates = lane_class.integrate_shares(_find_lower_segments(counts, segments).astype(np.float64))
    offsets: FloatArray = (knots[[0, middle - 1]] + knots[[middle, -1]]) / 2 - estimates
    return offsets


def _find_lower_segments(counts: FloatArray, segments: FloatArray) -> BooleanArray:
    """Return the segments below the median level, which is no outermost level."""
    is_below_median: BooleanArray = 2 * segments > counts
    is_below_median[0], is_below_median[-1] = True, False
    return is_below_median
