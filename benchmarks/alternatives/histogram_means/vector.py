"""The part of a session's vector and circuit that holds one or more histograms on some of its lanes.

A lane's count of contributors is public. Its other elements belong to one group, and open together.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from benchmarks.alternatives.histogram_means.packing import BitPacking
from peermean.crypto.circuit import Block
from peermean.crypto.constraint_system import BlockDefinition
from peermean.crypto.field import FieldMatrix, FieldVector
from peermean.statistics.histogram.thresholds import add_thresholds, decode_thresholds, encode_thresholds
from peermean.statistics.layout import PUBLIC_GROUP
from peermean.statistics.spec import BooleanArray, IntegerArray
from peermean.statistics.vector.channels import compute_counter_multipliers

# Each public count in an element takes a block of its own, and so its own rows of the proof.
_MAX_COUNTS_PER_ELEMENT, _LANES_PER_EXTRA_COUNT = 3, 88


class HistogramVector:
    """The positions from `offset` up to `end`: the public counts, then each element of every lane.

    `groups` has the group of each lane. The histograms have `knot_counts` knots, and share one presence bit.
    The counts are always exact, and a lane's histograms are if its count is at most `capacity`.
    """

    def __init__(
        self, groups: IntegerArray, knot_counts: Sequence[int], capacity: int, member_count: int, offset: int
    ) -> None:
        self._groups, lane_count = groups, len(groups)
        self._threshold_counts = [knot_count - 1 for knot_count in knot_counts]
        self._packing = BitPacking(sum(self._threshold_counts), capacity)
        block_count = min(1 + lane_count // _LANES_PER_EXTRA_COUNT, _MAX_COUNTS_PER_ELEMENT)
        self._multipliers = compute_counter_multipliers(member_count)[:block_count]
        self._count_packing = BitPacking(len(self._multipliers), member_count)
        size = -(-lane_count // len(self._multipliers))
        self._blocks = [slice(start, min(start + size, lane_count)) for start in range(0, lane_count, size)]
        self._count_positions = slice(offset, offset + size)
        self.end = offset + size + self._packing.element_count * lane_count

    def list_position_groups(self) -> IntegerArray:
        count_groups = np.full(self._count_positions.stop - self._count_positions.start, PUBLIC_GROUP)
        return np.concatenate([count_groups, np.tile(self._groups, self._packing.element_count)])

    def build_blocks(self) -> list[BlockDefinition]:
        """Return blocks for `Circuit`, in the order of `build_witness_blocks`."""
        block = Block(0, 1)
        presence = block.add_variable()
        block.require_zero(presence * (presence - 1))
        bits = [bit for count in self._threshold_counts for bit in add_thresholds(block, presence, count)]
        elements, definitions = self._packing.build_outputs(bits), []
        for lanes, multiplier in zip(self._blocks, self._multipliers, strict=True):
            offsets = range(self._count_positions.stop + lanes.start, self.end, len(self._groups))
            outputs = [(self._count_positions.start, presence * multiplier)]
            outputs += zip(offsets, elements, strict=True)
            lane_count = lanes.stop - lanes.start
            definitions.append(replace(block.definition, lane_count=lane_count, outputs=outputs))
        return definitions

    def build_witness_blocks(
        self, is_present: BooleanArray, knot_indexes: Sequence[IntegerArray]
    ) -> list[FieldMatrix]:
        """`knot_indexes` has the member's knot on each lane, for each histogram."""
        rows = [is_present.astype(np.uint32)]
        for indexes, threshold_count in zip(knot_indexes, self._threshold_counts, strict=True):
            rows.append(encode_thresholds(indexes, is_present, threshold_count))
        witness = np.vstack(rows)
        return [witness[:, lanes] for lanes in self._blocks]

    def read_counts(self, total: FieldVector) -> IntegerArray:
        """Return each lane's number of contributors. No group needs to be opened."""
        counts = self._count_packing.read_sums(total[np.newaxis, self._count_positions])
        return counts.ravel()[: len(self._groups)]

    def read_histograms(self, total: FieldVector) -> list[IntegerArray]:
        """Return the members on each knot. A closed lane, or one over capacity, has arbitrary numbers."""
        elements = total[self._count_positions.stop : self.end].reshape(-1, len(self._groups))
        sums = np.split(self._packing.read_sums(elements), np.cumsum(self._threshold_counts)[:-1])
        counts = self.read_counts(total)
        return [decode_thresholds(counts, threshold_sums) for threshold_sums in sums]
