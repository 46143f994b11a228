"""The opened sums of one class of lanes, and the winsorized distribution of their costs."""

from dataclasses import dataclass, replace
from functools import cached_property, partial, reduce
from typing import Self

import numpy as np

from peermean.statistics.protected.bands import (
    MIN_MAGNITUDE,
    WeightName,
    compute_target_fills,
)
from peermean.statistics.protected.folding import (
    bound_band_segments,
    remove_cancelled_members,
    unfold_band,
    unfold_grid,
)
from peermean.statistics.protected.knots import LaneClass
from peermean.statistics.protected.packing import FieldName
from peermean.statistics.protected.tiers import TierEstimate
from peermean.statistics.protected.winsorizing import winsorize_segments
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray
from peermean.statistics.vector.columns import Interval

# With a larger share of the contributors at an outermost knot, the mean could be anywhere beyond it.
MAX_OUTERMOST_SHARE = 0.6
# Equal weights are added until the mean weight is this share of the cap, so a liar counts at most twice.
_MIN_MEAN_WEIGHT = 0.5
# The minimum magnitude that a grid gives a lane, in interquartile ranges. That is about an ordinary cost.
_MAGNITUDE_PER_SPREAD = 4
# A member that moves a grid's mean to another group also changes whose weights decide the shift. That adds up
# to this share of the mean's move.
_REGROUPING_SHARE = 0.2


@dataclass(frozen=True)
class ClassSums:
    """`counts` is at least 1. `segments` sums the share of each segment that lies below a cost.

    `ambiguous_counts` has the members that unfolding cannot locate.
    Each of `weights` has a matrix per cap: a row for the sum of the shares of that cap, then one for each of
    their products. `tiers` is empty unless it is a grid. On a grid, `lane_class` has the minimum magnitudes
    that the spread of the costs gives, and `encoded_class` those that the members used. After
    `remove_members`, these can be anywhere within `magnitude_bounds`, and `is_lowest` says which extreme
    the figures take.
    """

    lane_class: LaneClass
    counts: FloatArray
    segments: FloatArray
    ambiguous_counts: FloatArray
    weights: dict[WeightName, FloatArray]
    tiers: dict[WeightName, TierEstimate]
    encoded_class: LaneClass
    magnitude_bounds: tuple[FloatArray, ...] = ()
    is_lowest: bool = False
    removed_counts: FloatArray | float = 0.0
    """The members that `remove_members` has removed. `weights` still has them."""
    tail_counts: tuple[FloatArray, ...] = ()
    """The members beyond each tail distance, on either side."""
    original_means: FloatArray | None = None
    """On a grid with weights, the means before `remove_members`."""

    @classmethod
    def from_fields(
        cls, lane_class: LaneClass, fields: dict[FieldName, IntegerArray], is_read: BooleanArray
    ) -> Self:
        """The other lanes than `is_read` get one contributor whose fields are 0."""
        lane_format, read_rows = lane_class.format, partial(read_field_rows, fields, is_read)
        (counts,) = read_rows("count")
        counts = np.maximum(counts, 1)
        segments, ambiguous_counts = read_rows("segment"), np.zeros_like(counts)
        if not lane_format.is_folded:
            segments /= lane_class.steps
        elif lane_format.core:
            segments, ambiguous_counts = unfold_band(
                counts, segments, lane_format.steps[lane_format.core.start]
            )
        else:
            segments, ambiguous_counts = unfold_grid(counts, segments)
        tails = tuple(read_rows("tail"))
        sums = cls(
            lane_class, counts, segments, ambiguous_counts, {}, {}, lane_class, tail_counts=tails
        ).fit_magnitudes()
        for name, _ in lane_format.cap_counts:
            rows = read_rows(name) / lane_format.weight_steps
            rows = sums.weights[name] = rows.reshape(-1, 1 + lane_format.product_count, len(counts))
            if not lane_format.core:
                tier = TierEstimate.from_sums(lane_class, sums.counts, segments, sums.means, rows)
                sums.tiers[name] = _reduce_shifts(tier, sums) if lane_format.is_folded else tier
            else:
                rows[0, 1:] /= lane_class.steps[lane_class.core_rows]
        return sums

    def fit_magnitudes(self) -> Self:
        """Return the sums with the minimum magnitudes that their spread gives."""
        if not self._has_fitted_magnitudes:
            return self
        return replace(
            self, lane_class=replace(self.lane_class, min_magnitudes=_compute_min_magnitudes(self, self))
        )

    @property
    def _has_fitted_magnitudes(self) -> bool:
        lane_format, magnitudes = self.encoded_class.format, self.encoded_class.min_magnitudes
        return not (lane_format.core or np.all(magnitudes == MIN_MAGNITUDE))

    def has_weighted_core(self, name: WeightName) -> bool:
        return name in self.weights and bool(self.lane_class.format.core)

    @property
    def cancelled_counts(self) -> FloatArray | float:
        return 0.0 if self.lane_class.format.core else self.ambiguous_counts

    @property
    def is_consistent(self) -> BooleanArray:
        """Whether segments fill in order, and the core's products are within both of their factors."""
        is_consistent: BooleanArray = np.logical_and.reduce(np.ceil(self.segments[1:]) <= self.segments[:-1])
        is_consistent &= self.ambiguous_counts >= 0
        for name in filter(self.has_weighted_core, self.weights):
            (rows,) = self.weights[name]
            limits = np.minimum(self.segments[self.lane_class.core_rows], rows[0])
            is_consistent &= (rows[1:] <= limits + 1e-9).all(axis=0)
        return is_consistent

    @cached_property
    def segment_bounds(self) -> Interval:
        """The interval of the true `segments`, which are estimates in a folded format."""
        if self.lane_class.format.is_folded and self.lane_class.format.core:
            return bound_band_segments(self.counts, self.segments, self.ambiguous_counts)
        lower, upper = self.segments - self.ambiguous_counts, self.segments + self.ambiguous_counts
        return np.maximum(lower, 0), np.minimum(upper, self.counts)

    @cached_property
    def outermost_counts(self) -> FloatArray:
        """The most members that can be at the lowest knot, and at the highest. No liar can lower these."""
        lower, upper = self.segment_bounds
        # At most one member of a cancelled pair is at a given knot.
        counts: FloatArray = np.stack([self.counts - lower[0], upper[-1]]) - self.cancelled_counts / 2
        return counts

    @property
    def inside_counts(self) -> FloatArray:
        """The fewest members that can be strictly between the outermost knots."""
        counts: FloatArray = self.segments[0] - self.segments[-1] - self.ambiguous_counts
        return counts + self.cancelled_counts / 2

    @cached_property
    def known_counts(self) -> FloatArray:
        """The members that no other one cancels, and at least 1."""
        counts: FloatArray = self.counts - np.clip(self.cancelled_counts, 0, self.counts - 1)
        return counts

    @cached_property
    def known_segments(self) -> FloatArray:
        """`segments` without the cancelled members. At the median level, they would all follow one member."""
        if not np.any(self.cancelled_counts):
            return self.segments
        return remove_cancelled_members(self.counts, self.segments, self.counts - self.known_counts)

    @cached_property
    def trim_changes(self) -> FloatArray:
        """What winsorizing adds to `known_segments`."""
        changes = self.winsorized * (self.known_counts / self.counts) - self.known_segments
        return np.where(np.abs(changes) > 1e-9, changes, 0)

    @cached_property
    def winsorized(self) -> FloatArray:
        """`segments` after moving the outlying members inward."""
        counts, cancelled_counts = self.counts, self.counts - self.known_counts
        direction = (-1 if self.is_lowest else 1) * bool(np.any(self.removed_counts))
        variants = (
            winsorize_segments(
                self.lane_class, counts, cancelled_counts, self.known_segments, magnitudes, direction
            )
            for magnitudes in self.magnitude_bounds or [self.lane_class.min_magnitudes]
        )
        winsorized: FloatArray = reduce(np.minimum if self.is_lowest else np.maximum, variants)
        return winsorized

    @cached_property
    def limited_segments(self) -> FloatArray:
        """`winsorized` outside a band around the mean, and `segments` within it. Ranks use these."""
        lane_class = self.lane_class
        if lane_class.format.core:
            return self.winsorized
        lower, upper = lane_class.compute_band_ends(self.means, self.counts)
        midpoints = lane_class.knots[:-1] + lane_class.widths / 2
        return np.where((lower <= midpoints) & (midpoints <= upper), self.segments, self.winsorized)

    @cached_property
    def means(self) -> FloatArray:
        return self.lane_class.integrate_shares(self.winsorized / self.counts)

    @cached_property
    def plain_means(self) -> FloatArray:
        return self.lane_class.integrate_shares(self.segments / self.counts)

    def compute_total_weights(self, name: WeightName) -> FloatArray:
        """Return the divisor of `compute_weighted_shares`, in caps or in members."""
        if not self.has_weighted_core(name):
            return self.counts
        weights: FloatArray = np.maximum(self.weights[name][0, 0], _MIN_MEAN_WEIGHT * self.counts)
        return weights

    def compute_weighted_shares(self, name: WeightName) -> FloatArray:
        """Return the mean share of each segment. Only the core is weighted."""
        shares = self.winsorized / self.counts
        if self.has_weighted_core(name):
            core, (rows,) = self.lane_class.core_rows, self.weights[name]
            # Each segment loses the most weight that the removed members can have on their side of it.
            side_weights = rows[1:] if self.is_lowest else rows[0] - rows[1:]
            removed_weights = np.minimum(side_weights, self.removed_counts)
            weights, products = rows[0] - removed_weights, rows[1:] - self.is_lowest * removed_weights
            totals = np.maximum(weights, _MIN_MEAN_WEIGHT * self.counts)
            shares[core] = (products + (totals - weights) * shares[core]) / totals
        return shares

    def get_contributed_weights(self, name: WeightName) -> FloatArray:
        """Return the contributors' own part of `compute_total_weights`."""
        return self.weights[name][0, 0] if self.has_weighted_core(name) else self.counts

    def bound_contributed_shares(self, name: WeightName) -> Interval:
        """Bound the weighted mean share of each segment before winsorizing, and without added weights."""
        (lower, upper), totals = self.segment_bounds, self.get_contributed_weights(name)
        if not self.has_weighted_core(name):
            return lower / totals, upper / totals
        # A member weighs at most 1. If none weighs anything, all shares are 0 / 0 and unknown.
        divisors, core = np.maximum(totals, 1e-9), self.lane_class.core_rows
        lower, upper = np.maximum(1 - (self.counts - lower) / divisors, 0), np.minimum(upper / divisors, 1)
        for shares in (lower, upper):
            shares[core] = np.where(totals > 0, self.weights[name][0, 1:] / divisors, shares[core])
        return np.maximum.accumulate(lower[::-1])[::-1], np.minimum.accumulate(upper)

    @cached_property
    def total_weights(self) -> FloatArray:
        return self.compute_total_weights("volume")

    @cached_property
    def weighted_shares(self) -> FloatArray:
        return self.compute_weighted_shares("volume")

    @cached_property
    def weighted_means(self) -> FloatArray:
        return self.lane_class.integrate_shares(self.weighted_shares) + self.get_shifts("volume")

    def get_shifts(self, name: WeightName) -> FloatArray | float:
        """Return what the weights add to a figure on a grid.

        That is at most what the capped weights can add to the winsorized costs, so a trimmed member adds 0.
        """
        if name not in self.tiers:
            return 0.0
        shifts = self.tiers[name].shifts
        shares, fills = self.winsorized / self.counts, compute_target_fills(self.counts)
        lower, upper = (
            self.lane_class.integrate_shares(np.clip(item, 0, 1))
            for item in (1 - (1 - shares) / fills, shares / fills)
        )
        if self.original_means is not None:
            shifts = shifts + _REGROUPING_SHARE * (self.means - self.original_means)
            # The limits are not monotonic in the costs, so they may only widen a bound.
            lower, upper = (lower - np.inf, upper) if self.is_lowest else (lower, upper + np.inf)
        limited_shifts: FloatArray = np.clip(shifts, lower - self.means, upper - self.means)
        return limited_shifts

    def remove_members(self, member_count: int | IntegerArray, are_highest: bool) -> "ClassSums":
        """Return the lowest sums (or else the highest) without up to `member_count` contributors."""
        removed = np.minimum(member_count, self.counts - 1)
        signed = removed if are_highest else -removed
        tiers = {
            name: replace(item, shifts=item.shifts - signed * item.influences)
            for name, item in self.tiers.items()
        }
        sums = replace(
            self._remove_levels(removed, are_highest),
            removed_counts=removed,
            is_lowest=are_highest,
            tiers=tiers,
            original_means=self.means if tiers else None,
        )
        if not self._has_fitted_magnitudes:
            return sums
        opposite = self._remove_levels(removed, not are_highest)
        bounds = _compute_min_magnitudes(sums, opposite), _compute_min_magnitudes(opposite, sums)
        return replace(sums, magnitude_bounds=bounds)

    def bound_weighted_means_without_one(self) -> Interval:
        """The core's unweighted sum also changes the winsorized segments, so both of its extremes count."""
        lowest, highest = (self.remove_members(1, are_highest) for are_highest in (True, False))
        core, ends = self.lane_class.core_rows, []
        for sums, other, select in ((lowest, highest, np.minimum), (highest, lowest, np.maximum)):
            means = sums.weighted_means
            if self.has_weighted_core("volume"):
                segments = sums.segments.copy()
                segments[core] = other.segments[core]
                shares = replace(sums, segments=segments).winsorized / sums.counts
                shares[core] = sums.weighted_shares[core]
                means = select(means, self.lane_class.integrate_shares(shares))
            ends.append(means)
        return ends[0], ends[1]

    def _remove_levels(self, removed: FloatArray, are_highest: bool) -> Self:
        counts, (lower, upper) = self.counts - removed, self.segment_bounds
        segments = np.maximum(lower - removed, 0) if are_highest else np.minimum(upper, counts)
        return replace(self, counts=counts, segments=segments, ambiguous_counts=0 * counts)


def read_field_rows(fields: dict[FieldName, IntegerArray], is_read: BooleanArray, kind: str) -> FloatArray:
    """Return a row for each field of `kind`, with 0 on the other lanes than `is_read`."""
    rows = [fields[name] for name in sorted(fields) if name[0] == kind]
    return np.array(rows, np.float64).reshape(-1, len(is_read)) * is_read


def _reduce_shifts(tier: TierEstimate, sums: ClassSums) -> TierEstimate:
    """The unweighted waves have the cancelled members at a wrong level, so the shift is 0 if half cancel."""
    removed_shifts = tier.shifts * np.clip(2 * sums.cancelled_counts / sums.counts, 0, 1)
    return replace(
        tier,
        shifts=tier.shifts - removed_shifts,
        influences=tier.influences + 4 * np.abs(tier.shifts) / sums.counts,
        hidden_shifts=tier.hidden_shifts + removed_shifts,
    )


def _compute_min_magnitudes(lower: ClassSums, upper: ClassSums) -> FloatArray:
    """The first quartile comes from `lower`, and the third from `upper`."""
    lane_class = lower.encoded_class
    first = lane_class.estimate_quantiles(lower.segments / lower.counts, 0.75)
    third = lane_class.estimate_quantiles(upper.segments / upper.counts, 0.25)
    return np.clip(_MAGNITUDE_PER_SPREAD * (third - first), MIN_MAGNITUDE, lane_class.min_magnitudes)
