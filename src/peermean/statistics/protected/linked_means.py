"""Finds the linked prices of a quadratic objective to which a row passes on too much of a member's shift.

A lane takes a share of a row's change that falls with its weight. So a light lane, or one with close costs,
can move by far more than its own members could move it.
"""

from collections.abc import Sequence

import numpy as np

from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.linked_shifts import MAX_SHIFT_FACTOR, PROPAGATED_SHARE, propagate_shifts
from peermean.statistics.protected.bands import compute_half_widths
from peermean.statistics.protected.knots import add_rows
from peermean.statistics.protected.opening import OpenedClass, merge_columns
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT


def find_unstable_means(
    classes: Sequence[OpenedClass], constraints: PriceConstraints, prices: FloatArray, jumps: FloatArray
) -> BooleanArray:
    """The arrays cover the linked lanes. `jumps` has a row for one member and a row for two."""

    def read_rows(item: OpenedClass) -> FloatArray:
        sums, totals = item.sums, item.sums.total_weights
        compliances = item.has_cost / (item.compute_weight_units("volume") * totals)
        limits = _compute_max_shifts(item, 1), _compute_max_shifts(item, LIAR_BOUND_COUNT)
        return np.stack([sums.weighted_means, totals, compliances, _estimate_shifts(item), *limits])

    def find_excesses(term_shifts: FloatArray, limits: FloatArray) -> BooleanArray:
        term_limits = constraints.add_coupled_terms(limits)[constraints.columns]
        return np.bincount(constraints.columns, term_shifts > term_limits) > 0

    rows = merge_columns(classes, read_rows)[:, constraints.lanes]
    means, totals, compliances, shifts, max_shifts, max_pair_shifts = rows
    # A member's weight also changes its lane's share of what the rows cut.
    shifts = (np.minimum(shifts, max_shifts) + np.abs(prices - means) / totals) * (compliances > 0)
    term_shifts = PROPAGATED_SHARE * propagate_shifts(constraints, prices, shifts, jumps[0], compliances)
    # The result without two members has no jumps, and they can widen the range of this one.
    pair_shifts = propagate_shifts(constraints, prices, 0 * shifts, jumps[1], compliances)
    return find_excesses(term_shifts, max_shifts) | find_excesses(pair_shifts, max_pair_shifts)


def _estimate_shifts(item: OpenedClass) -> FloatArray:
    """Return one member's part of the weighted means. On a grid, their `influence` is far higher."""
    sums = item.sums
    if (tier := sums.tiers.get("volume")) is None:
        shifts = np.array(sums.bound_weighted_means_without_one()) - sums.weighted_means
    else:
        means = np.array([sums.remove_members(1, are_highest).means for are_highest in (True, False)])
        shifts = (means - sums.means) / tier.fills
    largest: FloatArray = np.abs(shifts).max(axis=0)
    return largest


def _compute_max_shifts(item: OpenedClass, member_count: int) -> FloatArray:
    """The range is the least without any `member_count` members, but at least the core or a half-width."""
    sums, lane_class = item.sums, item.sums.lane_class
    above, below = sums.known_segments, sums.known_counts - sums.known_segments
    is_inner = np.stack(
        [(above > member_count - count) & (below > count) for count in range(member_count + 1)]
    )
    is_inner[:, lane_class.core_rows] = True
    ranges = np.min([add_rows(lane_class.widths * rows) for rows in is_inner], axis=0)
    ranges = np.maximum(ranges, compute_half_widths(sums.counts) * lane_class.compute_magnitudes(sums.means))
    shifts: FloatArray = MAX_SHIFT_FACTOR * member_count * ranges / np.maximum(sums.counts - member_count, 1)
    return shifts
