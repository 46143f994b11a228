"""Decides which opened lanes of a class are published, and what the next session learns from them."""

from collections.abc import Callable, Sequence
from operator import methodcaller
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    CapName,
    WeightName,
    compute_target_fills,
)
from peermean.frozen.statistics.protected.encoding import ClassEncoding
from peermean.frozen.statistics.protected.gaps import find_conflicts
from peermean.frozen.statistics.protected.packing import ClassVector
from peermean.frozen.statistics.protected.sums import MAX_OUTERMOST_SHARE, ClassSums
from peermean.frozen.statistics.results import WithheldReason
from peermean.frozen.statistics.spec import BooleanArray, FloatArray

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
# Steepness has the unit of cost, which can change by any factor. With the mean weight above this share of the
# cap, the cap triples. If it should fall below this fraction, the lane gets a grid, which finds the next one.
_SATURATED_FILL, _SATURATED_CAP_CHANGE, _MIN_CAP_FRACTION = 0.92, 3, 0.25
# In a grid step of a larger relative width, the rounding decides a mean.
_MAX_PUBLISHED_STEP = 0.5
# The weight of the previous count in the next one, so that a few omissions do not give a lane a thin lane's
# band. The lag is limited, because a count that is too high means too little noise.
_COUNT_MEMORY, _MAX_COUNT_LAG = 0.7, 2
# A peak count falls by at most this factor per session, so liars cannot overflow a lane by taking turns.
_PEAK_DECAY = 0.95


class OpenedClass:
    """`withheld` has the lanes to which each reason applies. The first reason takes precedence."""

    def __init__(
        self,
        encoding: ClassEncoding,
        vector: ClassVector,
        bands: Bands,
        total: FieldVector,
        opened_groups: BooleanArray,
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
        self.withheld: dict[WithheldReason, BooleanArray] = {
            "too_many_contributors": is_over_capacity,
            "invalid_totals": is_opened & ~is_valid,
            "outside_band": is_valid & is_outside,
            "contributors_lost": is_lost & ~is_opened,
            "too_few_contributors": ~is_opened,
            "coarse_grid": is_valid & ~is_outside & self._find_coarse_lanes(),
        }
        self.is_published: BooleanArray = ~np.logical_or.reduce(list(self.withheld.values()))
        self.has_center: BooleanArray = self.is_published | self.withheld["coarse_grid"]
        has_conflict = lane_format.has_shapes and find_conflicts(sums)
        self.withheld["conflicting_curves"] = self.is_published & has_conflict
        self.has_price: BooleanArray = self.is_published & ~self.withheld["conflicting_curves"]

    def find_lost_bands(self) -> BooleanArray:
        """Return the lanes that need a grid in the next session."""
        sums = self.sums
        distant_counts = sums.lane_class.count_distant_members(sums.means, sums.counts, sums.segments)
        distant_counts = np.maximum(
            distant_counts + sums.cancelled_counts / 2, sums.outermost_counts.max(axis=0)
        )
        is_split = distant_counts > np.maximum(_MAX_DISTANT_COUNT, _MAX_DISTANT_SHARE * sums.counts)
        is_lost: BooleanArray = self.withheld["outside_band"] | self.withheld["contributors_lost"]
        is_lost |= is_split & self.is_published | self.withheld["conflicting_curves"]
        if self.encoding.has_band and sums.lane_class.format.has_shapes:
            can_fall = (
                self.encoding.caps["steepness"]
                > _MAX_CAP_CHANGE * self.encoding.weight_ranges["steepness"][0]
            )
            is_lost |= (
                self.is_published & can_fall & (self._compute_cap_changes("steepness") < _MIN_CAP_FRACTION)
            )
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

    def compute_next_caps(self, name: WeightName) -> FloatArray:
        sums = self.sums
        if name in sums.tiers:
            return self.encoding.compute_tier_caps(name, sums.tiers[name].tiers)
        changes = np.clip(self._compute_cap_changes(name), 1 / _MAX_CAP_CHANGE, _MAX_CAP_CHANGE)
        if name == "steepness" and sums.lane_class.format.has_shapes:
            changes[sums.weights[name][0, 0] > _SATURATED_FILL * sums.counts] = _SATURATED_CAP_CHANGE
        caps: FloatArray = self.encoding.caps[name] * changes
        return caps

    def compute_magnitude_ratios(self) -> FloatArray:
        """Return the ratio `magnitude` of `Bands`, or 0 where this session does not show it."""
        ratios = self.sums.lane_class.min_magnitudes / self.sums.encoded_class.min_magnitudes
        return np.where(self.has_center & (not self.encoding.has_band), ratios, 0.0)

    def _compute_cap_changes(self, name: WeightName) -> FloatArray:
        """Return the ratio of the mean capped weight to the intended one, on a band."""
        counts = self.sums.counts
        changes: FloatArray = self.sums.weights[name][0, 0] / (counts * compute_target_fills(counts))
        return changes

    def _find_coarse_lanes(self) -> BooleanArray | bool:
        """Return the lanes whose mean is in a step that the size of a huge catalog's grid has widened."""
        lane_class, means = self.sums.lane_class, self.sums.means
        if self.encoding.has_band or lane_class.format.is_legacy:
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
    caps: dict[CapName, FloatArray] = {
        name: np.where(
            has_center,
            merge_columns(classes, methodcaller("compute_next_caps", name)),
            bands.get_caps(name),
        )
        for name in classes[0].sums.weights
    }
    if not classes[0].sums.lane_class.format.is_legacy:
        ratios = merge_columns(classes, OpenedClass.compute_magnitude_ratios)
        caps["magnitude"] = np.where(ratios > 0, ratios, bands.get_caps("magnitude"))
    is_lost = merge_columns(classes, OpenedClass.find_lost_bands)
    return Bands(
        np.where(has_center, np.rint(merge_columns(classes, lambda item: item.sums.means)), bands.centers),
        np.where(has_center, counts + lags, bands.counts),
        np.maximum(counts / turnout, np.floor(_PEAK_DECAY * bands.peak_counts)),
        bands.caps | caps,
        bands.prices,
        is_provisional=~has_center & bands.is_provisional,
    ).remove_lanes(is_lost)
