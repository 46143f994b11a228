"""The vector of one class of lanes, and the constraints that make it one member's input.

On each lane the witness has a bit `counted`, binary digits for each segment and weight, and maybe a price
table. The proof shows that all digits are 0 unless the member is counted, and that a segment's digits are 0
unless the segment before it is full. A counted member therefore has exactly one level.

A lane's only public sum is its *counter*, which decides whether it opens. On a grid it counts all members, or
an organizer could locate a lone member's cost by moving the range. It also does on a folded band
(journal/folding.md has the argument), and on another band only those strictly between the outermost knots.
The other sums are *fields*: mixed-radix digits of the lane's elements, which open together.

No overflow can reach a published figure, whatever the members contribute:

1. The proof limits a member's part of a counter to 0 or 1, and its part of a field to 0 to `maximum`.
2. A counter's radix is `member_count + 1`, a field's is `capacity * maximum + 1`, and the product of an
   element's radixes is at most the modulus. So counters are always exact, and a lane's fields are exact if it
   has at most `capacity` contributors. No element holds fields of two lanes.
3. If `capacity` is below `member_count`, the number of all contributors is the counter, which no field can
   change. `opening` withholds every lane on which it exceeds `capacity`.
"""

from dataclasses import dataclass, replace
from functools import lru_cache
from operator import mul

import numpy as np

from peermean.crypto.circuit import Block
from peermean.crypto.constraint_system import BlockDefinition
from peermean.crypto.expression import Expression
from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector
from peermean.statistics.histogram.thresholds import add_thresholds, encode_thresholds
from peermean.statistics.layout import PUBLIC_GROUP
from peermean.statistics.price_table.statement import TableLevels
from peermean.statistics.protected.bands import WeightName
from peermean.statistics.protected.folding import fold_segments
from peermean.statistics.protected.knots import LaneClass, LaneFormat
from peermean.statistics.protected.tiers import WAVE_AMPLITUDE, compute_waves
from peermean.statistics.spec import BooleanArray, IntegerArray
from peermean.statistics.vector.channels import compute_counter_multipliers
from peermean.statistics.vector.digits import add_integer, split_digits

# Each public counter in an element takes a block of its own, and so its own rows of the proof.
_MAX_COUNTERS_PER_ELEMENT, _LANES_PER_EXTRA_COUNTER = 3, 88

FieldName = tuple[str, int]
"""A kind of sum, and the index of its segment or knot."""


@dataclass(frozen=True, repr=False)
class Levels:
    """One member's integers on a class. A weight has a row per cap."""

    is_counted: BooleanArray
    costs: IntegerArray
    weights: dict[WeightName, IntegerArray]
    tails: IntegerArray
    """How many of the tail distances the cost exceeds. It counts only at the lowest and the highest level."""
    volume_knots: IntegerArray
    distant_volume_knots: IntegerArray
    """`volume_knots` if the cost is far from the band's center, and otherwise 0."""
    table: TableLevels


@dataclass(frozen=True)
class _Field:
    name: FieldName
    maximum: int
    radix: int
    multiplier: int


class _Statement:
    """The constraints and outputs of one lane of `lane_format`."""

    def __init__(self, lane_format: LaneFormat) -> None:
        self._block, self._capacity = Block(0, 1), lane_format.capacity
        self.definition = self._block.definition
        self.elements: list[list[_Field]] = []
        self.outputs: list[Expression] = []
        counted = self._block.add_variable()
        self._block.require_zero(counted * (counted - 1))
        segments: list[Expression] = []
        previous: Expression = counted
        for previous_steps, steps in zip((1, *lane_format.steps), lane_format.steps, strict=False):
            segments.append(add_integer(self._block, steps, previous if previous_steps == 1 else counted))
            if previous_steps > 1:
                self._block.require_zero(segments[-1] * (previous - previous_steps))
            previous = segments[-1]
        parts = list(zip(segments, lane_format.steps, strict=True))
        if lane_format.is_folded:
            parts = fold_segments(lane_format, counted, segments)
        fields = [(("segment", index), *part) for index, part in enumerate(parts)]
        self.counter: Expression = counted
        if not lane_format.has_public_count:
            # The first segment follows from this counter and the last segment.
            self.counter, fields[0] = segments[0] - segments[-1], (("count", 0), counted, 1)
        for kind, gate, threshold_count in (
            ("tail", counted - segments[0] + segments[-1], lane_format.tail_count),
            ("volume knot", counted, lane_format.volume_knot_count - 1),
            ("distant volume knot", counted, lane_format.distant_threshold_count),
        ):
            bits = add_thresholds(self._block, gate, threshold_count)
            fields += [((kind, index), bit, 1) for index, bit in enumerate(bits)]
        # What a weight multiplies, with its maximum: each segment of the core, or the two waves of a grid.
        factors = [(segments[index], lane_format.steps[index]) for index in lane_format.core]
        for wave in compute_waves(lane_format) if lane_format.cap_counts and not factors else ():
            factors.append((sum(map(mul, segments, np.diff(wave)), counted * wave[0]), 2 * WAVE_AMPLITUDE))
        for name, cap_count in lane_format.cap_counts:
            values, steps = [], lane_format.weight_steps
            for _ in range(cap_count):
                weight = add_integer(self._block, steps, counted)
                values.append((weight, steps))
                values += [
                    (self._block.derive_variable(weight * factor), steps * limit) for factor, limit in factors
                ]
            fields += [((name, index), *value) for index, value in enumerate(values)]
        if lane_format.table is not None:
            fields += lane_format.table.add_fields(self._block, counted)
        for field in sorted(fields, key=lambda field: -field[2]):
            self._add_field(*field)
        starts, levels = np.cumsum((0, *lane_format.steps)), np.arange(sum(lane_format.steps) + 1)
        self.level_digits = np.vstack(
            [
                split_digits(np.clip(levels - start, 0, steps), steps)
                for start, steps in zip(starts, lane_format.steps, strict=False)
            ]
        )

    def _add_field(self, name: FieldName, value: Expression, maximum: int) -> None:
        """Put the sum of `value` in the first element that has room for it."""
        radix = self._capacity * maximum + 1
        for index, fields in enumerate(self.elements):
            multiplier = fields[-1].multiplier * fields[-1].radix
            if multiplier * radix <= MODULUS:
                fields.append(_Field(name, maximum, radix, multiplier))
                self.outputs[index] += value * multiplier
                return
        if radix > MODULUS:
            raise ValueError(f"the sum of {self._capacity} values up to {maximum} exceeds an element")
        self.elements.append([_Field(name, maximum, radix, 1)])
        self.outputs.append(value)


_compile_statement = lru_cache(maxsize=64)(_Statement)


class ClassVector:
    """The positions from `offset` up to `end`: the public counters, then each element of every lane."""

    def __init__(self, lane_class: LaneClass, member_count: int, offset: int) -> None:
        self._format, self._lanes = lane_class.format, lane_class.lanes
        self._statement = _compile_statement(lane_class.format)
        self._member_count = member_count
        if self._format.capacity < member_count and not self._format.has_public_count:
            raise ValueError(
                f"capacity {self._format.capacity} for {member_count} members needs a public count"
            )
        lane_count = len(self._lanes)
        counter_count = min(1 + lane_count // _LANES_PER_EXTRA_COUNTER, _MAX_COUNTERS_PER_ELEMENT)
        self._multipliers = compute_counter_multipliers(member_count)[:counter_count]
        block_size = -(-lane_count // len(self._multipliers))
        self._blocks = [
            slice(start, min(start + block_size, lane_count)) for start in range(0, lane_count, block_size)
        ]
        self._counters = slice(offset, offset + block_size)
        self.end = self._counters.stop + len(self._statement.elements) * lane_count

    def list_position_groups(self) -> IntegerArray:
        counter_groups = np.full(self._counters.stop - self._counters.start, PUBLIC_GROUP)
        return np.concatenate([counter_groups, *[self._lanes] * len(self._statement.elements)])

    def build_blocks(self) -> list[BlockDefinition]:
        statement, definition, blocks = self._statement, self._statement.definition, []
        for lanes, multiplier in zip(self._blocks, self._multipliers, strict=True):
            offsets = range(self._counters.stop + lanes.start, self.end, len(self._lanes))
            outputs = [(self._counters.start, statement.counter * multiplier)]
            outputs += zip(offsets, statement.outputs, strict=True)
            blocks.append(replace(definition, lane_count=lanes.stop - lanes.start, outputs=outputs))
        return blocks

    def build_witness_blocks(self, levels: Levels) -> list[FieldMatrix]:
        digits = self._statement.level_digits.take(levels.costs, 1)
        tails = encode_thresholds(levels.tails, digits[0] == digits[-1], self._format.tail_count)
        volumes = encode_thresholds(
            levels.volume_knots, levels.is_counted, self._format.volume_knot_count - 1
        )
        distant_volumes = encode_thresholds(
            levels.distant_volume_knots - 1, levels.is_counted, self._format.distant_threshold_count
        )
        rows = [np.ones((1, len(self._lanes)), np.uint32), digits, tails, volumes, distant_volumes]
        for name, _ in self._format.cap_counts:
            # The prover computes the products.
            products = np.zeros((self._format.product_count, len(self._lanes)), np.uint32)
            for weights in levels.weights[name]:
                rows += [split_digits(weights, self._format.weight_steps), products]
        if self._format.table is not None:
            rows += self._format.table.build_witness_rows(levels.table)
        witness = np.concatenate(rows) * levels.is_counted.astype(np.uint32)
        return [witness[:, lanes] for lanes in self._blocks]

    def compute_counter_bits(self, levels: Levels) -> BooleanArray:
        """Return the member's part of each lane's counter."""
        is_inside = (levels.costs > 0) & (levels.costs < sum(self._format.steps))
        return levels.is_counted & (is_inside | self._format.has_public_count)

    def read_public_counts(self, total: FieldVector) -> IntegerArray:
        """Return the counter that decides whether each lane opens."""
        elements = total[self._counters].astype(np.int64)
        counters = [elements // multiplier % (self._member_count + 1) for multiplier in self._multipliers]
        return np.concatenate(counters)[: len(self._lanes)]

    def read_fields(self, total: FieldVector) -> tuple[dict[FieldName, IntegerArray], BooleanArray]:
        """Return the count and the fields, and whether every field is possible for `count` members."""
        rows = total[self._counters.stop : self.end].reshape(-1, len(self._lanes)).astype(np.int64)
        sums: dict[FieldName, IntegerArray] = {}
        for remainders, fields in zip(rows, self._statement.elements, strict=True):
            for field in reversed(fields):
                sums[field.name] = remainders // field.multiplier
                remainders -= sums[field.name] * field.multiplier
        if self._format.has_public_count:
            sums["count", 0] = self.read_public_counts(total)
        else:
            sums["segment", 0] = self.read_public_counts(total) + sums["segment", len(self._format.steps) - 1]
        counts = sums["count", 0]
        is_valid = (sums["segment", 0] <= counts) & (counts <= self._member_count)
        for fields in self._statement.elements:
            for field in fields:
                is_valid &= sums[field.name] <= counts * field.maximum
        return sums, is_valid
