"""What every part of a layout receives: the layout draft, a member's inputs, and the opened totals."""

from dataclasses import dataclass
from typing import Protocol, Self

import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, decode_vector
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.frozen.statistics.vector.channels import Channel, read_channels
from peermean.frozen.statistics.vector.gadgets import LaneBlock
from peermean.frozen.statistics.vector.randomness import LaneRandomness


@dataclass
class LayoutDraft:
    """The blocks of a layout under construction.

    A slot is one lane-mask group on every lane: group `slot * lane_count + lane`.
    """

    spec: SessionSpec
    member_count: int
    blocks: list[LaneBlock]
    slot_count: int = 0

    def allocate_slots(self, count: int) -> slice:
        self.slot_count += count
        return slice(self.slot_count - count, self.slot_count)


@dataclass(frozen=True, repr=False)
class Inputs:
    """A submission with its noise added. `volumes` are 0 on absent lanes, and 1 where none is needed."""

    present: BooleanArray
    costs: IntegerArray
    volumes: IntegerArray
    slopes: FloatArray | None
    randomness: LaneRandomness


@dataclass(frozen=True)
class Totals:
    """The sum of the counted vectors. `is_opened` has a row per slot; the rest is still masked.

    `counts` is 1 on lanes that are not published, which keeps the formulas defined there.
    """

    vector: FieldVector
    is_opened: BooleanArray
    is_published: BooleanArray
    counts: IntegerArray

    def read_sum(self, channels: list[Channel]) -> FloatArray:
        """Return the value of `channels`, which share a slot, or 0 where that slot is not opened."""
        values = read_channels(channels, self.vector, self.counts)
        return np.where(self.is_opened[channels[0].slot], values, 0.0)


@dataclass(frozen=True, eq=False)
class PassTotals:
    """The sum of the counted members' vectors, with `opened_groups` unmasked."""

    total: FieldVector
    opened_groups: BooleanArray

    @classmethod
    def from_bytes(cls, total: bytes, opened_groups: bytes, group_count: int) -> Self:
        is_opened = np.unpackbits(np.frombuffer(opened_groups, np.uint8), count=group_count)
        return cls(decode_vector(total, len(total) // ELEMENT_SIZE), is_opened.view(np.bool_))


class Component(Protocol):
    """Encodes the values that one family of statistics needs, in its own slots."""

    slots: slice
    channels: list[Channel]

    def select_groups(self, totals: Totals) -> BooleanArray:
        """Return, for each of `slots` and each lane, whether that group is needed given `totals`."""
