"""The vector of a protected pass: on each lane one public bit, and bounded integers that open together.

The circuit only proves that digits are bits. It has no per-lane constant, because every value is scaled to
its lane before it is encoded.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import Block, CircuitBuilder, Witness
from peermean.crypto.expression import Variable
from peermean.crypto.field import MODULUS, FieldVector
from peermean.statistics.channels import compute_capacity, compute_counter_multipliers
from peermean.statistics.gadgets import assign_digits
from peermean.statistics.layout import BLINDING_GROUP, PUBLIC_GROUP
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

# Each counter in an element takes a block of its own, and so a row of the proof.
_MAX_COUNTERS_PER_ELEMENT = 4


@dataclass(frozen=True)
class Summand:
    """An integer with 2^`bit_count` consecutive values from `minimum`, which is at most 0.

    The digits that are set in `-minimum` weigh negatively, so zero digits encode 0. A summand of one bit
    with a `parent` can be 1 only where that earlier summand is 1.
    """

    bit_count: int
    minimum: int = 0
    parent: str | None = None

    @classmethod
    def create_signed(cls, bit_count: int) -> Self:
        return cls(bit_count, -(1 << (bit_count - 1)))

    @property
    def maximum(self) -> int:
        return self.minimum + (1 << self.bit_count) - 1


@dataclass(frozen=True)
class Levels:
    """One member's public bit and the value of each summand, on every lane of the vector."""

    flags: BooleanArray
    values: dict[str, IntegerArray]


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
        self._digits: dict[str, list[Variable]] = {}
        self._elements: list[list[_Limb]] = []
        multipliers = compute_counter_multipliers(member_count)[:_MAX_COUNTERS_PER_ELEMENT]
        self._counter_length = -(-lane_count // len(multipliers))
        builder = CircuitBuilder()
        block = builder.add_block(lane_count)
        for name, summand in summands.items():
            self._add_summand(builder, block, name, summand)
        self._flags: list[tuple[Variable, slice, int]] = []
        for start, multiplier in zip(range(0, lane_count, self._counter_length), multipliers, strict=False):
            lanes = slice(start, min(start + self._counter_length, lane_count))
            flag = _add_bit(builder.add_block(lanes.stop - start))
            builder.add_output(flag * multiplier, 0)
            self._flags.append((flag, lanes, multiplier))
        self.circuit = builder.build()
        self.position_groups: NDArray[np.int32] = np.concatenate(
            [
                np.full(self._counter_length, PUBLIC_GROUP),
                np.tile(np.arange(lane_count), len(self._elements)),
                np.full(len(self.circuit.blinding_positions), BLINDING_GROUP),
            ],
            dtype=np.int32,
        )

    def build_witness(self, levels: Levels) -> Witness:
        witness = self.circuit.create_witness()
        for flag, lanes, _ in self._flags:
            witness[flag] = levels.flags[lanes]
        for name, summand in self.summands.items():
            values = levels.values[name]
            if values.min() < summand.minimum or values.max() > summand.maximum:
                raise ValueError(f"summand {name!r} is outside {summand.minimum} to {summand.maximum}")
            assign_digits(witness, self._digits[name], (values - summand.minimum) ^ -summand.minimum)
        return witness

    def read_counts(self, total: FieldVector) -> IntegerArray:
        """Return the sum of the public bits on each lane."""
        elements = total[: self._counter_length].astype(np.int64)
        counters = [elements // multiplier % (self._member_count + 1) for _, _, multiplier in self._flags]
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

    def _add_summand(self, builder: CircuitBuilder, block: Block, name: str, summand: Summand) -> None:
        parent = None if summand.parent is None else self._digits[summand.parent][0]
        digits = self._digits[name] = [_add_bit(block, parent) for _ in range(summand.bit_count)]
        limb_bit_count = (compute_capacity(self._member_count) + 1).bit_length() - 1
        for stop in range(summand.bit_count, 0, -limb_bit_count):
            shift = max(stop - limb_bit_count, 0)
            mask = (1 << (stop - shift)) - 1
            negative_bits = -summand.minimum >> shift & mask
            radix = self._member_count * mask + 1
            element_index, multiplier = self._find_element(radix)
            limb = _Limb(name, shift, -negative_bits * self._member_count, radix, multiplier)
            self._elements[element_index].append(limb)
            first, *others = [
                digit * ((-multiplier if negative_bits >> index & 1 else multiplier) << index)
                for index, digit in enumerate(digits[shift:stop])
            ]
            builder.add_output(sum(others, first), self._counter_length + element_index * self._lane_count)

    def _find_element(self, radix: int) -> tuple[int, int]:
        """Return the first element with room for `radix` more values, and the multiplier of that room."""
        for index, limbs in enumerate(self._elements):
            multiplier = limbs[-1].multiplier * limbs[-1].radix
            if multiplier * radix <= MODULUS:
                return index, multiplier
        self._elements.append([])
        return len(self._elements) - 1, 1


def _add_bit(block: Block, parent: Variable | None = None) -> Variable:
    bit = block.add_variable()
    block.require_zero(bit * (bit - (1 if parent is None else parent)))
    return bit
