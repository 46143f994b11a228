"""The vector of a protected pass: on each lane one public bit, and bounded integers that open together."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Self

import numpy as np

from peermean.crypto.field import MODULUS, FieldVector
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray
from peermean.frozen.statistics.vector.channels import compute_capacity, compute_counter_multipliers

_MAX_COUNTERS_PER_ELEMENT = 4


@dataclass(frozen=True)
class Summand:
    """An integer with 2^`bit_count` consecutive values from `minimum`, which is at most 0."""

    bit_count: int
    minimum: int = 0

    @classmethod
    def create_signed(cls, bit_count: int) -> Self:
        return cls(bit_count, -(1 << (bit_count - 1)))

    @property
    def maximum(self) -> int:
        return self.minimum + (1 << self.bit_count) - 1


@dataclass(frozen=True)
class _Limb:
    """The digits of summand `name` from `shift` on. Their sum over all members has `radix` values."""

    name: str
    shift: int
    minimum_sum: int
    radix: int
    multiplier: int


class PackedVector:
    """Packs the summands into as few elements as hold their sums over `member_count` members."""

    def __init__(self, lane_count: int, member_count: int, summands: Mapping[str, Summand]) -> None:
        self.summands = summands
        self._lane_count = lane_count
        self._member_count = member_count
        self._elements: list[list[_Limb]] = []
        self._multipliers = compute_counter_multipliers(member_count)[:_MAX_COUNTERS_PER_ELEMENT]
        self._counter_length = -(-lane_count // len(self._multipliers))
        for name, summand in summands.items():
            self._add_summand(name, summand)

    def read_counts(self, total: FieldVector) -> IntegerArray:
        """Return the sum of the public bits on each lane."""
        elements = total[: self._counter_length].astype(np.int64)
        counters = [elements // multiplier % (self._member_count + 1) for multiplier in self._multipliers]
        return np.concatenate(counters)[: self._lane_count]

    def read_sums(self, total: FieldVector, is_opened: BooleanArray) -> dict[str, FloatArray]:
        """Return the sum of each summand, exact below 2^53, or 0 on a lane that is still masked."""
        sums = {name: np.zeros(self._lane_count) for name in self.summands}
        for index, limbs in enumerate(self._elements):
            start = self._counter_length + index * self._lane_count
            elements = np.where(is_opened, total[start : start + self._lane_count], 0).astype(np.int64)
            elements = (elements - sum(limb.minimum_sum * limb.multiplier for limb in limbs)) % MODULUS
            for limb in limbs:
                limb_sums = elements // limb.multiplier % limb.radix + limb.minimum_sum
                sums[limb.name] += limb_sums * float(1 << limb.shift)
        return sums

    def _add_summand(self, name: str, summand: Summand) -> None:
        limb_bit_count = (compute_capacity(self._member_count) + 1).bit_length() - 1
        for stop in range(summand.bit_count, 0, -limb_bit_count):
            shift = max(stop - limb_bit_count, 0)
            mask = (1 << (stop - shift)) - 1
            minimum_sum = -(-summand.minimum >> shift & mask) * self._member_count
            radix = self._member_count * mask + 1
            element_index, multiplier = self._find_element(radix)
            self._elements[element_index].append(_Limb(name, shift, minimum_sum, radix, multiplier))

    def _find_element(self, radix: int) -> tuple[int, int]:
        """Return the first element with room for `radix` more values, and the multiplier of that room."""
        for index, limbs in enumerate(self._elements):
            multiplier = limbs[-1].multiplier * limbs[-1].radix
            if multiplier * radix <= MODULUS:
                return index, multiplier
        self._elements.append([])
        return len(self._elements) - 1, 1
