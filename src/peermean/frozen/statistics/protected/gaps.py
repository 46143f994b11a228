"""Finds the lanes on which the minimizers of the members' curves form two distant groups.

The optimum then depends on slopes that the shapes do not reach, and on weights that the caps hide. A distant
minority may be liars, so it only widens the tolerance. Groups *conflict* if the sums favor no price at all.
"""

import numpy as np

from peermean.frozen.statistics.protected.sums import ClassSums
from peermean.frozen.statistics.spec import BooleanArray, FloatArray
from peermean.frozen.statistics.vector.columns import LIAR_BOUND_COUNT

# The lower group exceeds one of these percentages of the lane, and both together exceed the second number.
_LOWER_PERCENTAGES, _TOTAL_PERCENTAGE = range(15, 66, 5), 80
# Relative to the larger magnitude: the least distance of the groups for a gap and for a conflict, and the
# most that noise and rounding take a minimizer from an end of the range.
_MIN_GAP, _MIN_CONFLICT_GAP, _MAX_END_DISTANCE = 0.34, 0.45, 0.2


def find_gaps(sums: ClassSums) -> BooleanArray:
    """Also return the lanes whose majority has no minimizer inside the range: any other curve may decide."""
    gaps = [_compute_distances(sums, *_locate_gaps(sums, percentage)) for percentage in _LOWER_PERCENTAGES]
    (starts, stops), (minimums, maximums) = _locate_gaps(sums, _TOTAL_PERCENTAGE // 2), sums.lane_class.bounds
    distances = _compute_distances(sums, np.array([minimums, starts]), np.array([stops, maximums]))
    is_at_end = distances <= _MAX_END_DISTANCE * _find_flat_sides(sums)
    lanes: BooleanArray = (np.max(gaps, axis=0) > _MIN_GAP) | is_at_end.any(axis=0)
    return lanes


def find_conflicts(sums: ClassSums) -> BooleanArray:
    """Return the lanes with two halves, or whose larger group has no minimizer inside the range."""
    lanes, (minimums, maximums) = np.zeros(len(sums.counts), bool), sums.lane_class.bounds
    is_flat_below, is_flat_above = _find_flat_sides(sums)
    for percentage in _LOWER_PERCENTAGES:
        starts, stops = _locate_gaps(sums, percentage)
        has_conflict = _compute_distances(sums, starts, stops) > _MIN_CONFLICT_GAP
        if 2 * percentage > _TOTAL_PERCENTAGE:
            has_conflict &= is_flat_below & (_compute_distances(sums, minimums, starts) <= _MAX_END_DISTANCE)
        elif 2 * percentage < _TOTAL_PERCENTAGE:
            has_conflict &= is_flat_above & (_compute_distances(sums, stops, maximums) <= _MAX_END_DISTANCE)
        lanes |= has_conflict
    return lanes


def locate_extremes(sums: ClassSums) -> FloatArray:
    """Return the lowest and the highest minimizer, without up to 2 beyond a gap, which may be liars."""
    lane_class, ends = sums.lane_class, []
    for count in np.minimum.outer(range(LIAR_BOUND_COUNT + 1), sums.counts - 1):
        members = sums.segments - (sums.counts - 1 - count), sums.segments - count
        ends.append(np.array([lane_class.integrate_shares(np.clip(item, 0, 1)) for item in members]))
    extremes = ends.pop()
    for outer in reversed(ends):
        distances = _compute_distances(sums, np.minimum(outer, extremes), np.maximum(outer, extremes))
        extremes = np.where(distances > _MIN_CONFLICT_GAP, extremes, outer)
    # A minimizer at an outermost knot can be anywhere beyond it.
    return np.where(np.abs(extremes - lane_class.knots[[0, -1]]) < 0.5, lane_class.bounds, extremes)


def _find_flat_sides(sums: ClassSums) -> BooleanArray:
    """Return whether over 40% of the shapes are flat below their minimizer, and in a second row above it.

    A curve without a minimizer has such a shape. One that rises on both sides merely lies near the end.
    """
    flat_counts = sums.counts - sums.slopes[[0, -1], 0]
    is_flat: BooleanArray = 200 * flat_counts > _TOTAL_PERCENTAGE * sums.counts
    return is_flat


def _locate_gaps(sums: ClassSums, lower_percentage: int) -> list[FloatArray]:
    """Return the knots at which the lower group ends and the upper one starts."""
    percentages = lower_percentage, _TOTAL_PERCENTAGE - lower_percentage
    below, above = np.maximum(np.outer(percentages, sums.counts) // 100, LIAR_BOUND_COUNT) + 0.5
    rows = [(sums.segments > counts).sum(axis=0) for counts in (sums.counts - below, above)]
    return list(np.take_along_axis(sums.lane_class.knots, np.array(rows), 0))


def _compute_distances(sums: ClassSums, starts: FloatArray, stops: FloatArray) -> FloatArray:
    return (stops - starts) / sums.lane_class.compute_magnitudes(np.maximum(-starts, stops))
