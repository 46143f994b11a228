"""Which positions of a session's aligned vector each stage opens, and the totals that result."""

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import FieldVector, encode_vector, subtract_vectors
from peermean.crypto.sharing.layout import PADDING_POSITION
from peermean.statistics.layout import BLINDING_GROUP, Layout
from peermean.statistics.vector.component import PassTotals


class LaneStages:
    """Stage 0 opens the contributor counts. The layout selects each further stage from the totals so far.

    `source_positions` has each aligned element's position in the layout's vector. The manifest counts
    `light_input_count` light members.
    """

    def __init__(self, layout: Layout, source_positions: NDArray[np.intp], light_input_count: int) -> None:
        self._layout = layout
        self._source_positions = source_positions
        is_padding = source_positions == PADDING_POSITION
        self._groups = np.where(is_padding, BLINDING_GROUP, layout.position_groups[source_positions])
        self._total = np.zeros(layout.length, np.uint32)
        self._opened_groups = np.zeros(layout.group_count, np.bool_)
        layout.threshold.record_light_inputs(self._total, light_input_count)
        public_groups = layout.threshold.list_public_groups(light_input_count)
        self.positions = [np.flatnonzero(np.equal.outer(public_groups, self._groups).any(axis=0))]
        """The aligned positions of each stage that is selected so far."""

    @property
    def stage(self) -> int:
        return len(self.positions) - 1

    def open_stage(self, masked_total: FieldVector, masks: FieldVector) -> bytes | None:
        """Unmask the current stage and select the next one. Return the encoded totals if there is none."""
        positions = self.positions[-1]
        self._total[self._source_positions[positions]] = subtract_vectors(masked_total[positions], masks)
        selected = self._layout.select_groups(self._total, self._opened_groups)
        while selected.any():
            self._opened_groups = self._opened_groups | selected
            positions = np.flatnonzero((self._groups >= 0) & selected.take(self._groups, mode="clip"))
            if len(positions):
                self.positions.append(positions)
                return None
            selected = self._layout.select_groups(self._total, self._opened_groups)
        return encode_vector(self._total) + np.packbits(self._opened_groups).tobytes()


def count_bitmap_bytes(layout: Layout) -> int:
    return (layout.group_count + 7) // 8


def decode_totals(layout: Layout, data: bytes) -> PassTotals:
    """Decode a result of `open_stage`. The elements of unopened groups are zero."""
    bitmap_offset = len(data) - count_bitmap_bytes(layout)
    return PassTotals.from_bytes(data[:bitmap_offset], data[bitmap_offset:], layout.group_count)
