"""Which positions of a session's aligned vector each stage opens, and the totals that result."""

from collections.abc import Iterator, Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, encode_vector
from peermean.crypto.sharing.layout import PADDING_POSITION
from peermean.statistics.layout import BLINDING_GROUP, Layout
from peermean.statistics.vector.component import PassTotals


class LaneStages:
    """Stage 0 opens the contributor counts. The layout selects each further stage from the totals so far.

    `source_positions` has each aligned element's position in the layout's vector. The manifest counts
    `light_input_count` light members.
    """

    def __init__(self, layout: Layout, source_positions: NDArray[np.intp], light_input_count: int) -> None:
        self.aligned_length = len(source_positions)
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

    def open_stage(self, values: FieldVector) -> bytes | None:
        """Take the current stage's unmasked `values`, and select the next. Return the totals if none is."""
        self._total[self._source_positions[self.positions[-1]]] = values
        selected = self._layout.select_groups(self._total, self._opened_groups)
        while selected.any():
            self._opened_groups = self._opened_groups | selected
            positions = np.flatnonzero((self._groups >= 0) & selected.take(self._groups, mode="clip"))
            if len(positions):
                self.positions.append(positions)
                return None
            selected = self._layout.select_groups(self._total, self._opened_groups)
        return encode_vector(self._total) + np.packbits(self._opened_groups).tobytes()


class BundleStages:
    """Each stage concatenates that stage of the sessions that have it, and so do the totals."""

    def __init__(self, sessions: Sequence[LaneStages]) -> None:
        self.positions: list[NDArray[np.intp]] = []
        """In the concatenation of the sessions' aligned vectors."""
        offsets = accumulate((stages.aligned_length for stages in sessions), initial=0)
        self._unfinished = dict(zip(sessions, offsets, strict=False))
        self._totals: dict[LaneStages, bytes] = dict.fromkeys(sessions, b"")
        self._select_positions()

    @property
    def stage(self) -> int:
        return len(self.positions) - 1

    def open_stage(self, values: FieldVector) -> bytes | None:
        """Like `LaneStages.open_stage`."""
        stop = 0
        for stages in list(self._unfinished):
            start, stop = stop, stop + len(stages.positions[-1])
            if totals := stages.open_stage(values[start:stop]):
                self._totals[stages] = totals
                del self._unfinished[stages]
        if self._unfinished:
            self._select_positions()
            return None
        totals_parts, self._totals = self._totals.values(), {}
        return b"".join(totals_parts)

    def _select_positions(self) -> None:
        parts = [stages.positions[-1] + offset for stages, offset in self._unfinished.items()]
        self.positions.append(np.concatenate(parts))


def count_bitmap_bytes(layout: Layout) -> int:
    return (layout.group_count + 7) // 8


def count_totals_bytes(layout: Layout) -> int:
    return ELEMENT_SIZE * layout.length + count_bitmap_bytes(layout)


def decode_totals(layouts: Sequence[Layout], data: bytes) -> Iterator[PassTotals]:
    """Decode a result of `BundleStages.open_stage`. The elements of unopened groups are zero."""
    stop = 0
    for layout in layouts:
        start, stop = stop, stop + count_totals_bytes(layout)
        bitmap_offset = stop - count_bitmap_bytes(layout)
        yield PassTotals.from_bytes(data[start:bitmap_offset], data[bitmap_offset:stop], layout.group_count)
