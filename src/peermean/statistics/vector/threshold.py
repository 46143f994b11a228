"""Which lanes have enough contributors to be opened, although light members may collude.

The policy lets a share of all light members lie, which can be thousands, and they can all claim one lane. So
a lane opens only if `minimum` contributors remain without them: it has that many full members, or that many
more contributors than there can be lying light members.

For the first test, the vector has a *full counter* per lane. A full member proves a bit for each. A light
member's circuit has the same variables and positions, but multiplies the bits by 0. The bit is not tied to
the member's presence: a full member that sets it falsely gains no more than by claiming the lane.

The difference of a lane's two counters is its number of light members. The full counters therefore stay
masked in a session with so few light inputs that they would show a light member's lanes.

journal/light-threshold.md has the options and their measurements.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import BLINDING_LENGTH, Block, Circuit, Witness
from peermean.crypto.constraint_system import BlockDefinition
from peermean.crypto.field import FieldVector
from peermean.statistics.spec import BooleanArray, IntegerArray
from peermean.statistics.vector.channels import compute_counter_multipliers

PUBLIC_GROUP = -1
BLINDING_GROUP = -2
"""It is never opened."""
FULL_COUNTER_GROUP = -3
MIN_LIGHT_INPUT_FACTOR = 2
"""The full counters are opened if a session counts this many times `minimum` light members."""
# Each counter in an element takes a block of its own, and so its own rows of the proof.
_MAX_COUNTERS_PER_ELEMENT = 3


class LightPopulation(NamedTuple):
    """Of a roster's members, `member_count` are light, and at most `liar_bound` of those lie."""

    member_count: int = 0
    liar_bound: int = 0


NO_LIGHT_MEMBERS = LightPopulation()


class ContributorThreshold:
    """It adds nothing to a vector if `light.liar_bound` is 0. `member_count` includes the light members.

    Otherwise the vector ends with any full counters, and then one element that no member can set. There the
    totals record how many of the counted light members may lie, so every figure derives from the totals.
    """

    def __init__(
        self, minimum: int, lane_count: int, member_count: int, light: LightPopulation = NO_LIGHT_MEMBERS
    ) -> None:
        self.minimum = max(minimum, 1)
        self._lane_count = lane_count
        self._liar_bound = light.liar_bound
        self._min_light_input_count = MIN_LIGHT_INPUT_FACTOR * self.minimum
        self._radix = member_count - light.member_count + 1
        self._multipliers: list[int] = []
        self._counter_length = 0
        self._block_lanes: list[slice] = []
        if light.liar_bound and light.member_count >= self._min_light_input_count:
            multipliers = compute_counter_multipliers(self._radix - 1)[:_MAX_COUNTERS_PER_ELEMENT]
            length = self._counter_length = -(-lane_count // len(multipliers))
            starts = range(0, lane_count, length)
            self._block_lanes = [slice(start, min(start + length, lane_count)) for start in starts]
            self._multipliers = multipliers[: len(starts)]
        self._liar_position = -BLINDING_LENGTH - 1
        self._counter_positions = slice(self._liar_position - self._counter_length, self._liar_position)

    def extend_circuit(self, circuit: Circuit, is_light: bool) -> Circuit:
        """Return `circuit` with the full counters, as a member of the given kind proves it."""
        if not self._liar_bound:
            return circuit
        # Compiling a circuit deletes the constraints from its own blocks.
        blocks = list(map(replace, circuit.blocks))
        for lanes, multiplier in zip(self._block_lanes, self._multipliers, strict=True):
            factor = 0 if is_light else multiplier
            blocks.append(_create_block(lanes.stop - lanes.start, circuit.blinding_offset, factor))
        return Circuit(blocks, circuit.blinding_offset + self._counter_length + 1)

    def extend_groups(self, position_groups: NDArray[np.int32]) -> NDArray[np.int32]:
        """Return the groups of the positions of `extend_circuit`."""
        if not self._liar_bound:
            return position_groups
        added_groups = [FULL_COUNTER_GROUP] * self._counter_length + [BLINDING_GROUP]
        return np.insert(position_groups, -BLINDING_LENGTH, added_groups)

    def build_witness_blocks(self, is_counted: BooleanArray) -> list[NDArray[np.uint32]]:
        """Return the last blocks of a `Witness`. `is_counted` is the member's part of each public counter."""
        return [is_counted[np.newaxis, lanes].astype(np.uint32) for lanes in self._block_lanes]

    def assign_witness(self, witness: Witness, is_counted: BooleanArray) -> None:
        """Overwrite the last blocks of `witness`, which belongs to an extended circuit."""
        witness.blocks[len(witness.blocks) - len(self._block_lanes) :] = self.build_witness_blocks(is_counted)

    def list_public_groups(self, light_input_count: int) -> list[int]:
        """Return the groups of the first stage, if the session counts `light_input_count` light members."""
        if light_input_count >= self._min_light_input_count:
            return [PUBLIC_GROUP, FULL_COUNTER_GROUP]
        return [PUBLIC_GROUP]

    def record_light_inputs(self, total: FieldVector, light_input_count: int) -> None:
        """Prepare `total` for the methods below. Its full counters must be 0 unless they are opened."""
        if self._liar_bound:
            total[self._liar_position] = min(self._liar_bound, light_input_count)

    def read_liar_bound(self, total: FieldVector) -> int:
        return int(total[self._liar_position]) if self._liar_bound else 0

    def read_full_counts(self, total: FieldVector) -> IntegerArray:
        """Return the full members on each lane, or 0 if the full counters are absent or masked."""
        if not self._multipliers:
            return np.zeros(self._lane_count, np.int64)
        elements = total[self._counter_positions].astype(np.int64)
        counters = [elements // multiplier % self._radix for multiplier in self._multipliers]
        return np.concatenate(counters)[: self._lane_count]

    def count_light_liars(self, total: FieldVector, counts: IntegerArray) -> IntegerArray:
        """Return how many of each lane's `counts` contributors can be lying light members."""
        light_counts: IntegerArray = np.maximum(counts - self.read_full_counts(total), 0)
        return np.minimum(light_counts, self.read_liar_bound(total))

    def find_sufficient_lanes(self, total: FieldVector, counts: IntegerArray) -> BooleanArray:
        """Return the lanes that may be opened, given their public `counts`."""
        return counts - self.count_light_liars(total, counts) >= self.minimum


def _create_block(lane_count: int, offset: int, multiplier: int) -> BlockDefinition:
    block = Block(0, lane_count)
    bit = block.add_variable()
    block.require_zero(bit * (bit - 1))
    block.definition.outputs.append((offset, bit * multiplier))
    return block.definition
