"""Moves a lane's outlying members inward, so that one member has a bounded effect on the mean.

As W-MSR drops the most extreme neighbors, a *trim* subtracts members from the minority side of each outer
segment, and multiplies the rest so that a large minority counts in full. Two properties bound the shift:

- Every trim subtracts 2 members from 7 contributors up. So two liars add nothing to a segment that lies
  beyond all honest costs.
- A trim does not depend on the costs, and one more member changes a segment's share by at most `2 / count`.

Where the smallest trim changes a share by less, the slack gives an interval in which any mean has both
properties. The mean that trims only beyond a band is limited to that, and then to an interval around the mean
of each larger trim. A median of three values moves no more than they do, so larger cartels gain little.

On a grid with 7 to 10 members, the trim covers most segments, and the interval is wider: a member above the
median barely changes the segments below it, so those lend their slack if they prove an honest range.
"""

import numpy as np

from peermean.crypto.modular import INPUT_FLOAT_MATRIX, INPUT_FLOATS, INTEGER, compile_inline, compile_kernel
from peermean.statistics.protected.bands import compute_half_widths
from peermean.statistics.protected.knots import LaneClass, add_rows
from peermean.statistics.spec import FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT

# The smallest trim, by the number of contributors.
_MIN_TRIMMED_COUNTS = np.array([0, 0, 0, 0, 0.5, 1, 1.25, LIAR_BOUND_COUNT])
# The members of each larger trim, and the largest share of the lane that they count as. They may pull as if
# they were this many half-widths away, on a grid and on a band, whose core already counts them at its edge.
_LARGER_TRIMS = np.array([(5, 0.5, 0.42, 0), (12, 0.3, 1, 0.2), (np.inf, 0.3, 1, 1)])
# They may also pull by this multiple of the market's move: the distance of a core's mean from its middle.
_MOVE_FACTOR = 1.3
# One more member changes a segment's share by at most this, over the count.
_MAX_SLOPE = 2
# A larger trim's slope is lower, because its radius also grows with the count.
_LARGER_TRIM_SLOPE = 1.9
# With all of the smallest trim's slack, two groups would reach that slope exactly.
_SLACK_SHARE = 0.95
# By the number of members on a grid, the multiple of its width over the count that a segment lends: with
# several members on its minority side, and with one.
_LENT_FACTORS = np.array([(0, 0)] * 7 + [(0.2, 2), (1, 2), (0.6, 1.2), (0.5, 1), (0, 0)])
# That slack undoes the trim within this many half-widths of its mean.
_REACH = 1.2
# A minimum magnitude can be 4 interquartile ranges, which a member also changes. This much of it counts.
_MAGNITUDE_SHARE = 0.25


def winsorize_segments(
    lane_class: LaneClass,
    total_counts: FloatArray,
    cancelled_counts: FloatArray,
    segments: FloatArray,
    min_magnitudes: FloatArray,
    direction: int = 0,
) -> FloatArray:
    """Return a mixture of the trims of `segments`, which lack the cancelled members, scaled to all members.

    The rows of the core stay as they are. The lent slack is not monotonic in the costs, so a `direction` of 1
    or -1 gives the highest or the lowest mean under any such slack.
    """
    core, counts = lane_class.format.core, total_counts - cancelled_counts
    min_counts = np.minimum(
        _MIN_TRIMMED_COUNTS.take(total_counts.astype(np.int64), mode="clip"), (counts - 1) / 2
    )
    rows = lane_class.core_rows
    moves = (
        np.abs(add_rows((segments[rows] / counts - 0.5) * lane_class.widths[rows])) if core else 0 * counts
    )
    columns = counts, min_counts, compute_half_widths(total_counts), _MAGNITUDE_SHARE * min_magnitudes, moves
    slacks = _compute_lent_slacks(lane_class, counts, segments, direction)
    winsorized = _winsorize_lanes(lane_class.knots, segments, slacks, *columns, core.start, core.stop)
    scaled: FloatArray = winsorized * (total_counts / counts)
    return scaled


def _compute_lent_slacks(
    lane_class: LaneClass, counts: FloatArray, segments: FloatArray, direction: int
) -> FloatArray:
    """Return how much further the mean may be below that of the smallest trim, and above it.

    A single member lends only as far as two on the other side do, so that two liars gain nothing.
    """
    factors = _LENT_FACTORS.take(counts.astype(np.int64), axis=0, mode="clip") * (not lane_class.format.core)
    slacks, lanes = np.zeros((2, len(counts))), np.flatnonzero(factors[:, 0])
    if direction:
        slacks[int(direction > 0), lanes] = np.inf
    elif len(lanes):
        counts, widths = counts[lanes], lane_class.widths[:, np.newaxis, lanes]
        sides = np.stack([segments[:, lanes], counts - segments[:, lanes]], axis=1)
        group_widths = add_rows(widths * np.clip(np.minimum(sides - 1, counts / 2 - sides), 0, 1))
        single_widths = add_rows(widths * (sides == 1))
        minority_widths = add_rows(widths * ((sides >= 2) & (sides < counts / 2)))
        single_widths = np.minimum(single_widths, minority_widths[::-1])
        slacks[:, lanes] = (factors[lanes, 0] * group_widths + factors[lanes, 1] * single_widths) / counts
    return slacks


@compile_inline
def _compute_max_count(side_count: float, trimmed: float, count: float, min_trim: float) -> float:
    """Return the most that `side_count` members on one side of a segment may count, at least `trimmed`.

    One member earlier, the other side's limit left this side at most `2 / (count - 1)` less of the lane.
    """
    ramp = _MAX_SLOPE * count / max(count - 1, 1.0) * (side_count - min_trim)
    slack = (1 + min(side_count, count - side_count) / count) / 2
    return trimmed + _SLACK_SHARE * max(min(ramp, side_count + slack, count) - trimmed, 0.0)


@compile_inline
def _compute_min_share(share: float, max_slope: float) -> float:
    """Return the least that a minority's `share` can count, if half of the members count as half.

    One more member raises the share by `(1 - share) / count`, so the curve can be steepest at a half.
    """
    return max(0.5 - 2 * max_slope * (0.25 - share * share), 0.0)


@compile_inline
def _add_products(first: FloatArray, second: FloatArray, length: int) -> float:
    total = 0.0
    for index in range(length):
        total += first[index] * second[index]
    return total


@compile_inline
def _mix_counts(kept: FloatArray, target: FloatArray, length: int, distance: float, radius: float) -> None:
    """Move `kept`, whose mean is at `distance` from that of `target`, to within `radius` of it."""
    if abs(distance) > radius:
        for index in range(length):
            kept[index] = target[index] + radius / abs(distance) * (kept[index] - target[index])


@compile_kernel(*[INPUT_FLOAT_MATRIX] * 3, *[INPUT_FLOATS] * 5, INTEGER, INTEGER)
def _winsorize_lanes(
    knots: FloatArray,
    segments: FloatArray,
    slacks: FloatArray,
    counts: FloatArray,
    min_trims: FloatArray,
    half_widths: FloatArray,
    min_magnitudes: FloatArray,
    moves: FloatArray,
    core_start: int,
    core_stop: int,
) -> FloatArray:
    winsorized, rows = segments.copy(), np.empty(len(segments), np.int64)
    # For each outer segment with a minority: its size, what one member of it adds to the mean, and its size
    # in the smallest trim, in a larger one and in the result.
    minorities, effects, smallest, trimmed, kept = np.empty((5, len(segments)))
    for lane, count in enumerate(counts):
        min_trim, half_width, length, origin = min_trims[lane], half_widths[lane], 0, knots[0, lane]
        slope = max(_MAX_SLOPE, count / (count - 2 * min_trim))
        for row in range(len(segments)):
            total, effect = segments[row, lane], (knots[row + 1, lane] - knots[row, lane]) / count
            if core_start <= row < core_stop or not 0 < total < count:
                origin += effect * total
                continue
            is_above = total < count / 2
            origin += 0 if is_above else effect * count
            minority = total if is_above else count - total
            rows[length], minorities[length], effects[length] = row, minority, effect if is_above else -effect
            smallest[length] = min(minority, slope * max(minority - min_trim, 0.0))
            length += 1

        center = origin + _add_products(effects, smallest, length)
        reach = _REACH * half_width * max(abs(center), min_magnitudes[lane])
        lower, upper = -slacks[0, lane], slacks[1, lane]
        for index in range(length):
            minority, size, start = minorities[index], smallest[index], knots[rows[index], lane]
            stop = knots[rows[index] + 1, lane]
            overlap = max(min(stop, center + reach) - max(start, center - reach), 0.0)
            kept[index] = size + overlap / max(stop - start, 1e-9) * (minority - size)
            rise = effects[index] * (_compute_max_count(minority, size, count, min_trim) - size)
            fall = effects[index] * (
                count - _compute_max_count(count - minority, count - size, count, min_trim) - size
            )
            lower, upper = lower + min(rise, fall), upper + max(rise, fall)
        distance = origin + _add_products(effects, kept, length) - center
        _mix_counts(kept, smallest, length, distance, upper if distance > 0 else -lower)

        for trim, max_share, grid_pull, band_pull in _LARGER_TRIMS:
            share = min(trim / count, max_share)
            ratio = share * half_width * (band_pull if core_stop else grid_pull)
            # The radius grows with the center, which multiplies the center's change.
            slope = _LARGER_TRIM_SLOPE / (1 + ratio)
            for index in range(length):
                min_size = count * _compute_min_share(minorities[index] / count, slope)
                trimmed[index] = min(max(min_size, slope * (minorities[index] - trim)), smallest[index])
            center = origin + _add_products(effects, trimmed, length)
            radius = ratio * max(abs(center), min_magnitudes[lane]) + share * _MOVE_FACTOR * moves[lane]
            _mix_counts(kept, trimmed, length, origin + _add_products(effects, kept, length) - center, radius)

        for index in range(length):
            is_above = segments[rows[index], lane] < count / 2
            winsorized[rows[index], lane] = kept[index] if is_above else count - kept[index]
    return winsorized
