"""Decides which opened lanes of a class are published, and what the next session learns from them."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import FieldVector
from peermean.statistics.price_table.cost import PriceShifts
from peermean.statistics.price_table.opened import OpenedTable
from peermean.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    CapName,
    WeightName,
    compute_target_fills,
    get_unit_name,
)
from peermean.statistics.protected.encoding import ClassEncoding
from peermean.statistics.protected.packing import ClassVector
from peermean.statistics.protected.price_stability import estimate_price_shifts
from peermean.statistics.protected.sums import MAX_OUTERMOST_SHARE, ClassSums, read_field_rows
from peermean.statistics.results import WithheldReason
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT

# This many members at an outermost knot may be liars, and do not withhold a lane with enough others inside.
_MAX_CARTEL_SIZE = 14
# A lane gets no band if more than this number and this share of its contributors are far to one side of the
# mean. Otherwise liars that outnumber the honest members could move the band away from them.
_MAX_DISTANT_COUNT, _MAX_DISTANT_SHARE = 5.5, 0.36
# A lane that stays closed with at most this share of its contributors inside loses its band.
_LOST_SHARE = 0.6
# In a grid step of a larger relative width, costs well inside the range are rounded to its end.
_MAX_FINE_STEP = 0.25
_MAX_CAP_CHANGE = 2
# Below a mean weight of half the cap, `ClassSums` adds equal weights on a band. The cap aims above that.
_MIN_BAND_FILL = 0.55
# From this fill of a grid's lower tier, the cap rises toward the upper tier's estimate, by at most the second
# number times itself.
_MIN_SATURATED_FILL, _MAX_CAP_INCREASE = 0.9, 1.0
# In a grid step of a larger relative width, the rounding decides a mean.
_MAX_PUBLISHED_STEP = 0.5
# A folded grid's mean lacks the cancelled members. With a larger share of them, one member weighs too much.
_MAX_CANCELLED_SHARE = 0.2
# One pair may cancel, and two may if this many members remain.
_MIN_KNOWN_COUNT = 7
# With up to 2 liars, a third pair proves an honest range of half of the grid. That allows for this share of
# cancelled members, if the quartiles of the others are at most this many segments apart.
_MAX_CONCENTRATED_SHARE, _MAX_QUARTILE_SEGMENT_COUNT = 0.5, 3
# No pair may cancel on a thin lane whose quartiles are this many segments apart. One member would choose
# between the two groups that remain.
_SPLIT_SEGMENT_COUNT = 6
# The weight of the previous count in the next one, so that a few omissions do not give a lane a thin lane's
# band. The lag is limited, because a count that is too high means too little noise.
_COUNT_MEMORY, _MAX_COUNT_LAG = 0.7, 2
# A peak count falls by at most this factor per session, so liars cannot overflow a lane by taking turns.
_PEAK_DECAY = 0.95
# A measured shift of 0 is stored as this, because 0 means unknown in a history.
_ZERO_SHIFT = 1e-9


class OpenedClass:
    """`withheld` has the lanes to which each reason applies. The first reason takes precedence.

    `price_shifts` saves its computation, if an earlier opening of the same sums has estimated it.
    """

    def __init__(
        self,
        encoding: ClassEncoding,
        vector: ClassVector,
        bands: Bands,
        total: FieldVector,
        opened_groups: BooleanArray,
        price_shifts: PriceShifts | None = None,
    ) -> None:
        self.encoding, lane_class = encoding, encoding.lane_class
        self.lanes, lane_format = lane_class.lanes, lane_class.format
        is_opened, public_counts = opened_groups[self.lanes], vector.read_public_counts(total)
        fields, is_valid = vector.read_fields(total)
        is_over_capacity = (
            is_opened & lane_format.has_public_count & (fields["count", 0] > lane_format.capacity)
        )
        is_valid &= is_opened & ~is_over_capacity
        sums = self.sums = ClassSums.from_fields(lane_class, fields, is_valid)
        is_valid &= sums.is_consistent
        self.counts = np.where(is_valid | is_over_capacity, fields["count", 0], public_counts)
        outermost_counts = sums.outermost_counts.max(axis=0)
        is_lost = encoding.has_band & (public_counts <= _LOST_SHARE * bands.counts[self.lanes])
        tolerated_counts = _MAX_CARTEL_SIZE * (sums.inside_counts >= encoding.contributor_threshold)
        is_outside = outermost_counts > np.maximum(MAX_OUTERMOST_SHARE * sums.counts, tolerated_counts)
        is_outside |= sums.cancelled_counts == sums.counts
        self.has_many_cancelled = self._find_lanes_with_many_cancelled()
        self.withheld: dict[WithheldReason, BooleanArray] = {
            "too_many_contributors": is_over_capacity,
            "invalid_totals": is_opened & ~is_valid,
            "outside_band": is_valid & is_outside,
            "contributors_lost": is_lost & ~is_opened,
            "too_few_full_members": ~is_opened & (public_counts >= max(encoding.contributor_threshold, 1)),
            "too_few_contributors": ~is_opened,
            "coarse_grid": is_valid & ~is_outside & (self._find_coarse_lanes() | self.has_many_cancelled),
        }
        self.is_published: BooleanArray = ~np.logical_or.reduce(list(self.withheld.values()))
        self.has_center: BooleanArray = self.is_published | self.withheld["coarse_grid"]
        self.read_sums = partial(read_field_rows, fields, is_valid)
        """Returns the rows of one kind of field."""
        self.heavy_shifts = self._measure_heavy_shifts(bands)
        self.table, self.price_shifts = self._open_table(), price_shifts
        if self.table is not None:
            self.withheld["conflicting_curves"] = self.is_published & self.table.has_conflict
            self.withheld["outside_table"] = self.is_published & self.table.is_outside
            if price_shifts is None:
                self.price_shifts = estimate_price_shifts(self.table)
        self.has_price: BooleanArray = ~np.logical_or.reduce(list(self.withheld.values()))
        """`TableCost` also withholds the unstable ones of these prices."""
        self.has_cost: BooleanArray = is_valid & (sums.cancelled_counts < sums.counts)

    def _find_lanes_with_many_cancelled(self) -> BooleanArray:
        counts, cancelled_counts = self.sums.counts, self.sums.cancelled_counts
        max_counts = np.clip(counts - _MIN_KNOWN_COUNT, 2, 2 * LIAR_BOUND_COUNT)
        lanes: BooleanArray = np.greater(cancelled_counts, 0 * counts)
        if not lanes.any():
            return lanes
        known_counts, segments = self.sums.known_counts, self.sums.known_segments
        inner_counts = (4 * np.minimum(segments, known_counts - segments) > known_counts).sum(axis=0)
        is_tolerated = known_counts >= np.maximum(_MIN_KNOWN_COUNT, (1 - _MAX_CONCENTRATED_SHARE) * counts)
        is_tolerated &= inner_counts <= _MAX_QUARTILE_SEGMENT_COUNT
        is_tolerated |= cancelled_counts <= np.maximum(max_counts, _MAX_CANCELLED_SHARE * counts)
        lanes &= ~is_tolerated | (known_counts < _MIN_KNOWN_COUNT) & (inner_counts >= _SPLIT_SEGMENT_COUNT)
        return lanes

    def _measure_heavy_shifts(self, bands: Bands) -> FloatArray:
        """Return the ratio `heavy_shift` of `Bands`. A band keeps that of the lane's last grid."""
        if (tier := self.sums.tiers.get("volume")) is None:
            return bands.get_caps("heavy_shift")[self.lanes]
        magnitudes = self.sums.lane_class.compute_magnitudes(self.sums.means)
        ratios = (tier.shifts + tier.hidden_shifts) / magnitudes
        return np.where(ratios == 0, _ZERO_SHIFT, ratios)

    def _open_table(self) -> OpenedTable | None:
        if self.encoding.table is None:
            return None
        sums = self.sums
        table = OpenedTable.from_sums(
            self.encoding.table, sums.lane_class.min_magnitudes, sums.counts, self.read_sums
        )
        if table.parameters.format.has_hints:
            return table
        shifts = 0.0 if self.encoding.spec.needs_curves else table.estimate_scaling_bias()
        for tier in sums.tiers.values():
            return replace(
                table,
                shifts=shifts + tier.shifts,
                shift_influences=tier.influences,
                hidden_shifts=tier.hidden_shifts,
            )
        return replace(table, shifts=shifts)

    def find_split_lanes(self) -> BooleanArray:
        """Return the published lanes with so many distant members that the next session needs a grid."""
        sums = self.sums
        distant_counts = sums.lane_class.count_distant_members(sums.means, sums.counts, sums.segments)
        distant_counts = np.maximum(
            distant_counts + sums.cancelled_counts / 2, sums.outermost_counts.max(axis=0)
        )
        is_split: BooleanArray = distant_counts > np.maximum(
            _MAX_DISTANT_COUNT, _MAX_DISTANT_SHARE * sums.counts
        )
        return is_split & self.is_published

    def find_unfoldable_lanes(self) -> BooleanArray:
        """Return the lanes whose groups could cancel on a folded grid, and need a provisional band instead.

        With weights, that is folded too.
        """
        lane_format = self.sums.lane_class.format
        needs_division = lane_format.is_folded or bool(lane_format.fine_rows)
        lanes: BooleanArray = self.has_many_cancelled & self.has_center
        return (lanes | self.find_split_lanes() & needs_division) & (not self.sums.weights)

    def find_lost_bands(self) -> BooleanArray:
        """Return the other lanes that need a grid in the next session."""
        sums = self.sums
        is_lost: BooleanArray = self.withheld["outside_band"] | self.withheld["contributors_lost"]
        if self.table is not None:
            is_lost |= self.withheld["conflicting_curves"] | self.withheld["outside_table"]
        if not self.encoding.has_band:
            # Costs at an end of the range were limited or are lies, so they do not locate later contributors.
            widths = sums.lane_class.widths / sums.lane_class.compute_magnitudes(sums.lane_class.knots[:-1])
            weights = (widths > 0) * np.maximum(widths / _MAX_FINE_STEP, 1)
            inner_counts = np.stack([sums.segments, sums.counts - sums.segments]) * weights
            is_lost |= inner_counts.max(axis=1).min(axis=0) < (1 - MAX_OUTERMOST_SHARE) * sums.counts
        return is_lost

    def compute_weight_units(self, name: WeightName) -> FloatArray:
        """Return the weight that adds 1 to the sums: the cap, or on a grid the mean capped weight."""
        if name in self.sums.tiers:
            return self.compute_next_caps(name) * self.sums.tiers[name].fills
        return self.encoding.caps.get(name, np.ones(len(self.lanes)))

    @property
    def _band_fills(self) -> FloatArray:
        return np.maximum(compute_target_fills(self.sums.counts), _MIN_BAND_FILL)

    def compute_next_caps(self, name: WeightName) -> FloatArray:
        sums = self.sums
        if name in sums.tiers:
            return self._estimate_grid_caps(name)
        fills = sums.weights[name][0, 0] / (sums.counts * self._band_fills)
        changes = np.clip(fills, 1 / _MAX_CAP_CHANGE, _MAX_CAP_CHANGE)
        caps: FloatArray = self.encoding.caps[name] * changes
        return caps

    def compute_magnitude_ratios(self) -> FloatArray:
        """Return the ratio `magnitude` of `Bands`, or 0 where this session does not show it."""
        ratios = self.sums.lane_class.min_magnitudes / self.sums.encoded_class.min_magnitudes
        return np.where(self.has_center & (not self.encoding.has_band), ratios, 0.0)

    def compute_hints(self) -> dict[CapName, FloatArray]:
        """Return the caps of the weights for the next session, or else the hints for its price table."""
        if self.table is None:
            ratios = compute_target_fills(self.sums.counts) / self._band_fills if self.sums.tiers else 1
            caps: dict[CapName, FloatArray] = {
                name: ratios * self.compute_next_caps(name) for name in self.sums.weights
            }
            return caps | ({"heavy_shift": self.heavy_shifts} if caps else {})
        return {
            get_unit_name(self.encoding.spec): self.table.next_units,
            "stretch": self.table.next_stretches,
        }

    def _estimate_grid_caps(self, name: WeightName) -> FloatArray:
        """Return the cap with the intended fill, from the two tiers around it."""
        tier = self.sums.tiers[name]
        caps, upper_caps = (
            self.encoding.compute_tier_caps(name, row) for row in (tier.tiers, np.ceil(tier.tiers))
        )
        lower_fills, upper_fills = tier.adjacent_fills
        # If all weights exceed the lower tier's cap, the fill stays 1 for a part of the way to the upper one,
        # and interpolation gives too low a cap. The upper tier's mean weight then gives it.
        mean_caps = upper_caps * np.minimum(upper_fills / compute_target_fills(self.sums.counts), 1)
        shares = np.clip((lower_fills - _MIN_SATURATED_FILL) / (1 - _MIN_SATURATED_FILL), 0, 1)
        raised_caps: FloatArray = caps + shares * np.clip(mean_caps - caps, 0, _MAX_CAP_INCREASE * caps)
        return raised_caps

    def _find_coarse_lanes(self) -> BooleanArray | bool:
        """Return the lanes whose mean is in a step that the size of a huge catalog's grid has widened."""
        lane_class, means = self.sums.lane_class, self.sums.means
        if self.encoding.has_band:
            return False
        # Rounding alone can give a lane a minimum magnitude of 4 steps.
        min_magnitudes = np.maximum(lane_class.min_magnitudes / 3, MIN_MAGNITUDE)
        is_coarse = lane_class.widths > _MAX_PUBLISHED_STEP * np.maximum(
            np.abs(lane_class.knots[:-1]), min_magnitudes
        )
        has_mean = (lane_class.knots[:-1] <= means) & (means <= lane_class.knots[1:])
        lanes: BooleanArray = np.logical_or.reduce(is_coarse & has_mean)
        return lanes


def merge_columns(
    classes: Sequence[OpenedClass], read: Callable[[OpenedClass], NDArray[Any]]
) -> NDArray[Any]:
    """Return the columns that `read` gives for each class, in catalog order."""
    columns = np.concatenate(list(map(read, classes)), axis=-1)
    merged = np.empty_like(columns)
    merged[..., np.concatenate([item.lanes for item in classes])] = columns
    return merged


def compute_next_bands(bands: Bands, classes: Sequence[OpenedClass], turnout: float) -> Bands:
    """`turnout` is the share of the members that had an input."""
    has_center = merge_columns(classes, lambda item: item.has_center)
    counts = merge_columns(classes, lambda item: item.counts)
    lags = bands.has_band * np.clip(_COUNT_MEMORY * (bands.counts - counts), -_MAX_COUNT_LAG, _MAX_COUNT_LAG)
    hints = {item: item.compute_hints() for item in classes}

    def merge_hints(name: CapName) -> FloatArray:
        return np.where(
            has_center, merge_columns(classes, lambda item: hints[item][name]), bands.get_caps(name)
        )

    caps = {name: merge_hints(name) for name in hints[classes[0]]}
    ratios = merge_columns(classes, OpenedClass.compute_magnitude_ratios)
    caps["magnitude"] = np.where(ratios > 0, ratios, bands.get_caps("magnitude"))
    is_lost = merge_columns(classes, OpenedClass.find_lost_bands)
    is_split = merge_columns(classes, OpenedClass.find_split_lanes)
    is_unfoldable = merge_columns(classes, OpenedClass.find_unfoldable_lanes)
    if (
        classes[0].table is None
    ):  # Flat curves with distant minimizers can agree on a price, and keep its hints.
        is_lost |= is_split & ~is_unfoldable
    return Bands(
        np.where(has_center, np.rint(merge_columns(classes, lambda item: item.sums.means)), bands.centers),
        np.where(has_center, counts + lags, bands.counts),
        np.maximum(counts / turnout, np.floor(_PEAK_DECAY * bands.peak_counts)),
        bands.caps | caps,
        bands.prices,
        is_provisional=is_split | is_unfoldable | ~has_center & bands.is_provisional,
    ).remove_lanes(is_lost)
