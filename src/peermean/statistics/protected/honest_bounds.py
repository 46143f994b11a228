"""An interval for the mean of the true costs of the honest members that serve a lane, with some liars on it.

An honest member's level gives its true cost, limited to the range, a *ceiling*: the cost of the next level,
with every kind of noise undone at its largest. The honest mean is at most the mean ceiling of all but the
lowest `liar_count` contributors. That mean is a sum of the opened segments with weights of at least 0, so the
upper ends of folded segments bound it. The lower bound is the same for the negated costs.

No sum shows the members that omitted themselves. Any number of them may be near a band's center. The others
count at the end of the range, and their number follows from a tail bound; see journal/omitted-members.md.
"""

import numpy as np

from peermean.statistics.histogram.geometric import compute_logarithms
from peermean.statistics.protected.encoding import OMISSION_WINDOW, ClassEncoding
from peermean.statistics.protected.inputs import MAX_PERSISTENT_DEVIATIONS
from peermean.statistics.protected.knots import add_rows
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.spec import FloatArray
from peermean.statistics.vector.columns import Interval, LiarCounts

# Bounds the floating-point error of a sum over the largest grid, relative to the magnitudes of its terms.
_ROUNDING_ERROR = 1e-13
# The bound on a lane's omissions fails with a probability below e to the minus this, which is 10^-9.
_OMISSION_EXPONENT = 20.73
# The tail bound holds for any value between the omission rate and 1. This one suits all counts.
_TILTED_RATE = 0.4


def bound_honest_means(
    encoding: ClassEncoding,
    sums: ClassSums,
    persistent_noise: float,
    liar_count: LiarCounts,
    member_count: int,
) -> Interval:
    """Return the bounds in fixed-point units. They hold if at least one contributor is honest."""
    honest_counts = np.maximum(sums.counts - liar_count, 1)
    min_segments, max_segments = _bound_segments(sums)
    omitted_counts = np.minimum(_bound_omitted_counts(encoding, sums.counts), member_count - sums.counts)
    omitted_shares = omitted_counts / (omitted_counts + honest_counts)

    def bound_signed_means(sign: int, segments: FloatArray) -> FloatArray:
        ceilings = _compute_ceilings(encoding, persistent_noise, sign)
        counts_above = np.vstack([segments, *(np.minimum(row, segments[-1]) for row in sums.tail_counts)])
        shares_above = np.minimum(counts_above / honest_counts, 1)
        excesses = add_rows(np.diff(ceilings, axis=0) * shares_above)
        means = ceilings[0] + excesses + _ROUNDING_ERROR * (np.abs(ceilings[0]) + excesses)
        if encoding.has_band:
            magnitudes = sums.lane_class.compute_magnitudes(encoding.centers)
            ends = _undo_persistent_factor(
                sign * encoding.centers + OMISSION_WINDOW * magnitudes, persistent_noise
            )
            means = np.where(omitted_counts > 0, np.maximum(means, ends), means)
        means += omitted_shares * ((sign * sums.lane_class.bounds).max(axis=0) - means)
        limited_means: FloatArray = np.clip(sign * means, *sums.lane_class.bounds)
        return limited_means

    return bound_signed_means(-1, (sums.counts - min_segments)[::-1]), bound_signed_means(1, max_segments)


def _bound_omitted_counts(encoding: ClassEncoding, counts: FloatArray) -> FloatArray:
    """Bound the members that omitted themselves at the distant rate, if at most `counts` did not.

    Give each the factor `_TILTED_RATE / rate` if it is omitted, and otherwise the ratio of the complements.
    Their product has an expectation of 1, so Markov's inequality bounds it.
    """
    rates = np.broadcast_to(encoding.distant_omission_rates, counts.shape)
    if not rates.any():
        return np.zeros_like(counts)
    exponents = _OMISSION_EXPONENT + counts * compute_logarithms((1 - rates) / (1 - _TILTED_RATE))
    omitted_counts: FloatArray = np.floor(exponents / compute_logarithms(_TILTED_RATE / rates))
    return omitted_counts


def _bound_segments(sums: ClassSums) -> Interval:
    """Narrow `segment_bounds`: a cancelled pair has one member in each half of a folded grid."""
    lower, upper = sums.segment_bounds
    if sums.lane_class.format.core:
        return lower, upper
    rows, middle_row = np.arange(len(lower))[:, np.newaxis], len(lower) // 2
    pair_counts = sums.cancelled_counts / 2
    return (
        np.where(rows <= middle_row, np.maximum(lower, sums.segments - pair_counts), lower),
        np.where(rows >= middle_row, np.minimum(upper, sums.segments + pair_counts), upper),
    )


def _compute_ceilings(encoding: ClassEncoding, persistent_noise: float, sign: int) -> FloatArray:
    """Return the most that `sign` times a true cost can be at each knot, and then beyond each tail distance.

    The rows ascend. Between two knots, the line that joins their ceilings is above those of all levels.
    """
    lane_class, fresh_amplitudes = encoding.lane_class, encoding.max_noise_amplitudes
    knots, range_ends = sign * lane_class.knots[::sign], (sign * lane_class.bounds).max(axis=0)
    step_sizes = (lane_class.widths / lane_class.steps)[::sign]
    # A comparison with the tail distances has a fresh factor of its own.
    tail_ends = (sign * lane_class.prices).max(axis=0) + lane_class.compute_tail_distances()
    costs = np.vstack([knots[:-1] + step_sizes, _undo_factor(tail_ends, fresh_amplitudes), range_ends])
    # The line over a segment of several steps must end at least one of those steps beyond the segment.
    divided_rows = np.flatnonzero(lane_class.steps[::sign] > 1)
    end_rows = divided_rows + 1
    costs[end_rows] = np.maximum(costs[end_rows], knots[end_rows] + step_sizes[divided_rows])
    costs = _undo_factor(costs + encoding.spec.noise_amplitudes[lane_class.lanes], fresh_amplitudes)
    costs = _undo_persistent_factor(costs, persistent_noise)
    ceilings = np.minimum(costs, range_ends)
    ceilings[end_rows] = costs[end_rows]
    return np.maximum.accumulate(ceilings)


def _undo_persistent_factor(costs: FloatArray, persistent_noise: float) -> FloatArray:
    """A cost is rounded to an integer both before and after its persistent factor."""
    return _undo_factor(costs + 0.5, MAX_PERSISTENT_DEVIATIONS * persistent_noise) + 0.5


def _undo_factor(products: FloatArray, amplitudes: FloatArray | float) -> FloatArray:
    """Return the largest values that a factor within `1 ± amplitudes` takes to `products`. This is convex."""
    values: FloatArray = np.maximum(products / (1 - amplitudes), products / (1 + amplitudes))
    return values
