"""The statistics of one class of lanes besides the price, in fixed-point units.

`influence` is what one member can have changed in this session, and `tolerance` the distance to the statistic
of the contributed values. `lower` and `upper` enclose the mean of the honest members' true costs. The other
statistics of the true inputs can lie anywhere in the range, because weights are capped and nobody knows how
many members omitted themselves, so the range is their interval.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from peermean.frozen.version5.protected.honest_bounds import bound_honest_means
from peermean.frozen.version5.protected.sums import MAX_OUTERMOST_SHARE, ClassSums
from peermean.statistics.exact.ranks import describe_ranks, select_windows
from peermean.statistics.protected.encoding import ClassEncoding
from peermean.statistics.protected.inputs import MAX_PERSISTENT_DEVIATIONS
from peermean.statistics.protected.knots import add_rows
from peermean.statistics.spec import FloatArray, IntegerArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT, Columns, Interval

# Per contributor, relative to the square of the mean.
_OMISSION_VARIANCE = 0.0004
_DISTANT_OMISSION_RATE = 0.03
# The margin is this many standard deviations, what winsorizing changed, and this share of the lane's move.
_DEVIATION_COUNT, _MOVE_SHARE = 1.85, 0.02
# Without any change it needs more, because rounding and omissions hide some outliers.
_MIN_DEVIATION_COUNT = 2.2
# It also has this share of the interval that folding leaves for the plain mean.
_GRID_FOLDING_SHARE = 0.3
_BISECTION_STEP_COUNT = 32


def compute_statistic_columns(encoding: ClassEncoding, sums: ClassSums, persistent_noise: float) -> Columns:
    """Like `compute_columns`, without the bounds of the means."""
    spec, bounds = encoding.spec, sums.lane_class.bounds
    columns = {
        "mean": np.clip(sums.means, *bounds),
        "margin": _compute_margins(encoding, sums, persistent_noise),
    }
    if "weighted_mean" in spec.statistics:
        columns["weighted_mean"] = np.clip(sums.weighted_means, *bounds)
    return columns | (_compute_rank_columns(encoding, sums) if spec.needs_buckets else {})


def compute_columns(
    encoding: ClassEncoding,
    sums: ClassSums,
    persistent_noise: float,
    member_count: int,
    byzantine_bound: int,
    light_liar_counts: IntegerArray,
) -> Columns:
    spec, bounds, liar_counts = encoding.spec, sums.lane_class.bounds, LIAR_BOUND_COUNT + light_liar_counts
    without_one, without_liars = (
        [sums.remove_members(count, are_highest) for are_highest in (True, False)]
        for count in (1, liar_counts)
    )

    def compute_distances(values: FloatArray, alternatives: list[FloatArray]) -> FloatArray:
        distances: FloatArray = np.abs(np.array(alternatives) - values).max(axis=0)
        return distances

    columns = compute_statistic_columns(encoding, sums, persistent_noise) | {
        "influence": compute_distances(sums.means, _list_means_without_one(*without_one)),
        "liar_bound": compute_distances(sums.means, [item.plain_means for item in without_liars]),
    }
    columns["honest_lower"], columns["honest_upper"] = bound_honest_means(
        encoding, sums, persistent_noise, liar_counts
    )
    # The fraction by which the noise can have changed a cost.
    amplitudes = (1 + MAX_PERSISTENT_DEVIATIONS * persistent_noise) * (1 + encoding.max_noise_amplitudes) - 1
    columns["lower"], columns["upper"] = _bound_true_means(
        encoding, sums, amplitudes, member_count, byzantine_bound + light_liar_counts
    )
    if spec.needs_buckets:
        # A member also changes which others are winsorized.
        variants = [_compute_rank_columns(encoding, item) for item in _list_sums_without_one(sums)]
        for name in select_windows(spec):
            columns[f"{name}_influence"] = compute_distances(columns[name], [item[name] for item in variants])
    if "weighted_mean" in spec.statistics:
        alternatives = [item.weighted_means for item in without_one]
        columns["weighted_mean_influence"] = compute_distances(sums.weighted_means, alternatives)
        columns["weighted_mean_lower"], columns["weighted_mean_upper"] = bounds
    return columns


def count_limited_members(sums: ClassSums) -> FloatArray:
    """Return the number of contributors at an outermost knot, beyond a winsorized segment or cancelled."""
    changes = sums.winsorized - sums.segments
    is_lowered, is_raised = changes < -1e-9, changes > 1e-9
    is_lowered[-1] = is_raised[0] = True
    above, below = np.ceil(sums.segments * is_lowered), np.ceil((sums.counts - sums.segments) * is_raised)
    counts: FloatArray = above.max(axis=0) + below.max(axis=0) + sums.cancelled_counts
    return np.minimum(counts, sums.counts)


def _list_means_without_one(lowest: ClassSums, highest: ClassSums) -> list[FloatArray]:
    """A lower core can raise the winsorized outer segments, so those are computed with both cores."""
    means, lane_class, core = [lowest.means, highest.means], lowest.lane_class, lowest.lane_class.core_rows
    for sums, other in ((lowest, highest), (highest, lowest)) if lane_class.format.core else ():
        segments = sums.segments.copy()
        segments[core] = other.segments[core]
        winsorized = replace(sums, segments=segments).winsorized
        winsorized[core] = sums.segments[core]
        means.append(lane_class.integrate_shares(winsorized / sums.counts))
    return means


def compute_counted_costs(sums: ClassSums, costs: FloatArray) -> FloatArray:
    """Add to `costs` their shares of what winsorizing changed in each segment of a band."""
    lane_class = sums.lane_class
    knots, core, changes = lane_class.knots, lane_class.format.core, sums.winsorized - sums.segments
    lowered_shares = np.maximum(-changes, 0) / np.maximum(sums.segments, 1e-9)
    raised_shares = np.maximum(changes, 0) / np.maximum(sums.counts - sums.segments, 1e-9)
    # No contributor reached these outer segments, so a cost there was omitted or rounded inward.
    lowered_shares[core.stop :][sums.segments[core.stop :] == 0] = 1
    raised_shares[: core.start][sums.segments[: core.start] == sums.counts] = 1
    positions = np.clip(costs, knots[:-1], knots[1:])
    shifts = (knots[1:] - positions) * raised_shares - (positions - knots[:-1]) * lowered_shares
    counted_costs: FloatArray = np.clip(costs, knots[0], knots[-1]) + shifts.sum(axis=0)
    return counted_costs


def _list_sums_without_one(sums: ClassSums) -> Iterator[ClassSums]:
    """Yield the sums without a member at each knot. A lane that has none there keeps its sums.

    Every segment must have one step, and the format must not be folded.
    """
    members = -np.diff(sums.segments, axis=0, prepend=[sums.counts], append=0)
    for level, is_removed in enumerate((members > 0) & (sums.counts > 1)):
        if level == 0 or is_removed.any():
            is_below = np.arange(len(sums.segments))[:, np.newaxis] < level
            yield replace(
                sums, counts=sums.counts - is_removed, segments=sums.segments - is_below * is_removed
            ).fit_magnitudes()


def _compute_margins(encoding: ClassEncoding, sums: ClassSums, persistent_noise: float) -> FloatArray:
    lane_class, counts, means = sums.lane_class, sums.counts, sums.means
    amplitudes = encoding.compute_noise_amplitudes(means)
    factor_variances = persistent_noise * persistent_noise + np.square(amplitudes) / 3
    variances = (
        counts * (factor_variances + _OMISSION_VARIANCE) * np.square(lane_class.compute_magnitudes(means))
    )
    variances += counts * np.square(encoding.spec.noise_amplitudes[lane_class.lanes].astype(np.float64)) / 3
    # Rounding adds a sixth of a squared step for each member in a segment, whose number is estimated.
    padded = np.vstack([counts, sums.winsorized, 0 * counts])
    occupancies = np.maximum(padded[:-2] - padded[2:], 0) / np.where(lane_class.steps > 3, 1, 2)
    minorities = np.minimum(sums.segments, counts - sums.segments)
    if encoding.has_band:  # On a grid, members that chose the same knot may all have rounded to it.
        occupancies = np.minimum(occupancies, 2 * minorities)
    variances += add_rows(occupancies * np.square(lane_class.widths / lane_class.steps)) / 6
    # An omission outside the core removes a large squared distance from the mean.
    squares = np.abs(np.diff(np.square(lane_class.knots - means), axis=0))
    squares[lane_class.core_rows] = 0
    variances += encoding.distant_omission_factor * _DISTANT_OMISSION_RATE * add_rows(minorities * squares)
    # Errors in one direction offset those in the other, so the changes are added with their signs.
    changes, (lower, upper) = sums.plain_means - means, sums.segment_bounds
    if encoding.spec.noise:
        changes = _remove_noise_bias(encoding, sums.plain_means) - means
    if (
        encoding.has_band
    ):  # Every member that can be at an outermost knot counts as far beyond it as it can be.
        below, above = _bound_tail_sums(sums)
        below += add_rows((sums.segments - lower) * lane_class.widths)
        above += add_rows((upper - sums.segments) * lane_class.widths)
        changes = np.maximum(below / counts - changes, above / counts + changes)
        # If most costs are beyond an outermost knot, their mean can be anywhere up to the end of the range.
        has_majority = sums.outermost_counts > MAX_OUTERMOST_SHARE * counts
        changes += add_rows(np.abs(lane_class.bounds - means) * has_majority)
    # An end of the range cuts off the noise in one direction, by 0.4 deviations on average.
    deviations = np.sqrt(factor_variances) * np.abs(means)
    changes = np.abs(changes) + np.maximum(
        0.4 * deviations - np.abs(lane_class.bounds - means).min(axis=0) / 8, 0
    )
    if not encoding.has_band:
        changes += _GRID_FOLDING_SHARE * add_rows((upper - lower) * lane_class.widths) / counts
    errors = np.sqrt(variances) / counts
    margins: FloatArray = np.maximum(_DEVIATION_COUNT * errors + changes, _MIN_DEVIATION_COUNT * errors)
    return margins + encoding.has_band * _MOVE_SHARE * np.abs(means - encoding.centers)


def _remove_noise_bias(encoding: ClassEncoding, means: FloatArray) -> FloatArray:
    """Return the cost that averages `means` after the session's `noise`, which the outermost knots cut."""
    lane_class = encoding.lane_class
    amplitudes = np.maximum(encoding.spec.noise_amplitudes[lane_class.lanes], 1)
    lower, upper = lowest, highest = lane_class.knots[[0, -1]]
    for _ in range(_BISECTION_STEP_COUNT):
        costs: FloatArray = (lower + upper) / 2
        below, above = np.square(np.maximum(amplitudes - np.stack([costs - lowest, highest - costs]), 0))
        is_low = costs + (below - above) / (4 * amplitudes) < means
        lower, upper = np.where(is_low, costs, lower), np.where(is_low, upper, costs)
    return costs


def _bound_tail_sums(sums: ClassSums) -> FloatArray:
    """Return the largest summed distance of the costs below a band's lowest knot, and above its highest."""
    lane_class, counts = sums.lane_class, sums.outermost_counts
    reaches = np.abs(lane_class.bounds - lane_class.knots[[0, -1]])
    ends = [
        0 * reaches,
        *(np.minimum(item, reaches) for item in lane_class.compute_tail_distances()),
        reaches,
    ]
    return add_rows(
        np.diff(ends, axis=0) * [counts, *(np.minimum(item, counts) for item in sums.tail_counts)]
    )


def _bound_true_means(
    encoding: ClassEncoding,
    sums: ClassSums,
    amplitudes: FloatArray,
    member_count: int,
    byzantine_bound: IntegerArray,
) -> Interval:
    """Undo the liars, the rounding, the outermost knots, the noise and the omissions, each at its worst."""
    lane_class, counts, (min_segments, max_segments) = sums.lane_class, sums.counts, sums.segment_bounds
    minimums, maximums = lane_class.bounds
    lowest, highest = (sums.remove_members(byzantine_bound, are_highest) for are_highest in (True, False))
    # A member that rounded within a segment has filled the one before it, and not entered the next.
    before, after = np.vstack([counts, max_segments[:-1]]), np.vstack([min_segments[1:], 0 * counts])
    rounded_up = np.minimum(before, max_segments * lane_class.steps) - after
    rounded_down = before - np.maximum(after, counts - (counts - min_segments) * lane_class.steps)
    step_sizes, noise = (
        lane_class.widths / lane_class.steps,
        encoding.spec.noise_amplitudes[lane_class.lanes] + 1,
    )
    excess = add_rows(rounded_up * step_sizes) + (counts - min_segments[0]) * (lane_class.knots[0] - minimums)
    deficit = add_rows(rounded_down * step_sizes) + max_segments[-1] * (maximums - lane_class.knots[-1])
    # A cost's magnitude is at most the cost plus twice the magnitude of a negative minimum.
    slack = noise + 2 * amplitudes * np.maximum(-minimums, 0)
    lower = np.maximum((lowest.plain_means - excess / lowest.counts - slack) / (1 + amplitudes), minimums)
    upper = np.minimum((highest.plain_means + deficit / highest.counts + slack) / (1 - amplitudes), maximums)
    known_shares = (counts > byzantine_bound) * lowest.counts / (lowest.counts + member_count - counts)
    return minimums + known_shares * (lower - minimums), maximums - known_shares * (maximums - upper)


def _compute_rank_columns(encoding: ClassEncoding, sums: ClassSums) -> Columns:
    """Every segment has one step, so each contribution is a knot. Its bucket reaches halfway to the next."""
    lane_class, counts = sums.lane_class, sums.counts
    knots = lane_class.knots
    edges = np.vstack([knots[0], knots[:-1] + lane_class.widths / 2, knots[-1]])
    tables = []
    for segments in (sums.segments, np.minimum.accumulate(sums.winsorized)):
        below = np.vstack([0 * counts, counts - segments, counts])
        tables.append(describe_ranks(encoding.spec, edges, (below, below), 0, 0))
    plain, columns = tables
    for name in select_windows(encoding.spec):
        columns[f"{name}_tolerance"] = plain[f"{name}_tolerance"] + np.abs(columns[name] - plain[name])
    for suffix, ends in zip(("_lower", "_upper"), lane_class.bounds, strict=True):
        columns |= {name: ends for name in columns if name.endswith(suffix)}
    return columns
