"""Exact means: the sum of costs, and the sums of volumes and of volume times cost.

All are opened together in the first stage. A member proves that its cost is in the lane's range
(extended by the noise amplitude), that its volume is between 1 and `max_volume`, and that the product
is exact.
"""

from dataclasses import dataclass

import numpy as np

from peermean.frozen.statistics.spec import (
    LEGACY_ENCODING_VERSION,
    BooleanArray,
    FloatArray,
    IntegerArray,
    SessionSpec,
)
from peermean.frozen.statistics.vector.channels import (
    Channel,
    compute_capacity,
    split_digits,
    split_integer,
)
from peermean.frozen.statistics.vector.columns import Interval
from peermean.frozen.statistics.vector.component import LayoutDraft, Totals
from peermean.frozen.statistics.vector.gadgets import BoundedInteger, LaneBlock, Product


@dataclass(frozen=True)
class Average:
    """A weighted sum of costs per lane, in which each contributor weighs from 1 to `max_weight`."""

    spec: SessionSpec
    sums: FloatArray
    weights: FloatArray
    counts: IntegerArray
    max_weight: int

    def compute_values(self, scale: int = 1) -> FloatArray:
        return self.sums / (self.weights * scale)

    def compute_liar_weights(self, liar_counts: IntegerArray) -> FloatArray:
        """Return the largest total weight that `liar_counts` contributors can have."""
        weights: FloatArray = np.minimum(
            liar_counts * self.max_weight, self.weights - (self.counts - liar_counts)
        )
        return weights

    def compute_liar_gradients(self, liar_counts: IntegerArray) -> FloatArray:
        distances = self.spec.maximums - self.spec.minimums + self.spec.noise_amplitudes.astype(np.float64)
        gradients: FloatArray = self.compute_liar_weights(liar_counts) * distances
        return gradients

    def compute_interval(self, liar_counts: IntegerArray) -> Interval:
        """Bound the honest members' average: the liars may all have claimed either end of the range."""
        minimums, maximums, noise = self.spec.minimums, self.spec.maximums, self.spec.noise_amplitudes
        liar_weights = self.compute_liar_weights(liar_counts)
        honest_weights = self.weights - liar_weights
        lower = (self.sums - liar_weights * (maximums + noise)) / honest_weights - noise
        upper = (self.sums - liar_weights * (minimums - noise)) / honest_weights + noise
        return np.clip(lower, minimums, maximums), np.clip(upper, minimums, maximums)


class MeanSums:
    """The component behind `mean`, `weighted_mean` and the symmetric quadratic objective."""

    def __init__(self, draft: LayoutDraft, needs_plain_sum: bool, needs_weighted_sum: bool) -> None:
        spec = self._spec = draft.spec
        self.slots = draft.allocate_slots(1)
        self._capacity = compute_capacity(draft.member_count)
        self._has_dither = spec.encoding_version != LEGACY_ENCODING_VERSION
        self._max_volume = (spec.max_volume or 1) if needs_weighted_sum else 1
        self._minimums, widths = spec.minimums, spec.maximums - spec.minimums
        if spec.noise:
            self._minimums, widths = spec.minimums - spec.noise_amplitudes, widths + 2 * spec.noise_amplitudes
        self._costs = [(block, BoundedInteger(block, widths[block.lanes])) for block in draft.blocks]
        self._products: list[tuple[LaneBlock, BoundedInteger, Product]] = []
        self._cost_channels: list[Channel] = []
        self._volume_channels: list[Channel] = []
        self._product_channels: list[Channel] = []
        for block, cost in self._costs:
            if needs_plain_sum or self._max_volume == 1:
                self._cost_channels += split_integer(
                    block, cost, self._capacity, self.slots.start, self._has_dither
                )
            if self._max_volume > 1:
                self._add_product(block, cost)
        self.channels = self._cost_channels + self._volume_channels + self._product_channels

    def select_groups(self, totals: Totals) -> BooleanArray:
        return totals.is_published[np.newaxis]

    def read_mean(self, totals: Totals) -> Average:
        weights = totals.counts.astype(np.float64)
        sums = totals.read_sum(self._cost_channels) + weights * self._minimums
        return Average(self._spec, sums, weights, totals.counts, 1)

    def read_weighted_mean(self, totals: Totals) -> Average:
        if self._max_volume == 1:
            return self.read_mean(totals)
        weights = totals.read_sum(self._volume_channels) + totals.counts
        sums = totals.read_sum(self._product_channels) + weights * self._minimums
        return Average(self._spec, sums, weights, totals.counts, self._max_volume)

    def _add_product(self, block: LaneBlock, cost: BoundedInteger) -> None:
        extra_volume = BoundedInteger(block, np.full(len(block.lanes), self._max_volume - 1))
        volume = block.presence + block.combine_digits(extra_volume.digits, extra_volume.compute_weights())
        product = Product(block, volume, self._max_volume, cost)
        self._products.append((block, extra_volume, product))
        max_product = self._max_volume * int(cost.maximums.max())
        self._volume_channels += split_integer(
            block, extra_volume, self._capacity, self.slots.start, self._has_dither
        )
        self._product_channels += split_digits(
            block, product.digits, max_product, self._capacity, self.slots.start, self._has_dither
        )
