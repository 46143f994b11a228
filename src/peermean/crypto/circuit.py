"""SIMD circuits: the statements that the range proof can prove about an output vector.

A circuit consists of blocks. A block has a number of lanes, witness rows with one private value per
lane, and constraints of degree at most 2 that must be zero on every lane. An output adds an
expression's value on lane i to position `offset + i` of the output vector. Outputs may overlap, also
across blocks, which packs several values into one field element; a position without any output is
proven to be zero. `build` appends `BLINDING_LENGTH` unconstrained positions, which the prover fills
with random elements.

>>> import numpy as np
>>> builder = CircuitBuilder()

Three lanes with values of at most 5, 6 and 7. The per-lane digit weights add up to each maximum, and
a digit can be 1 only if the lane is present:

>>> small = builder.add_block(lane_count=3)
>>> present, *digits = small.add_variables(4)
>>> small.require_zero(present * (present - 1))
>>> for digit in digits:
...     small.require_zero(digit * (digit - present))
>>> value = digits[0] + 2 * digits[1] + np.array([2, 3, 4]) * digits[2]
>>> builder.add_output(value, offset=0)

Two lanes with another digit count: a bucket indicator, and its product with a private bit.

>>> bucketed = builder.add_block(lane_count=2)
>>> lower, upper, weight = bucketed.add_variables(3)
>>> for bit in (lower, upper, weight, lower + upper):
...     bucketed.require_zero(bit * (bit - 1))
>>> builder.add_output(weight * upper, offset=3)

Rows of both blocks packed into positions 5 to 7:

>>> builder.add_output(present, offset=5)
>>> builder.add_output(1000 * (lower + upper), offset=5)
>>> circuit = builder.build()

>>> witness = circuit.create_witness()  # all zero
>>> witness[present] = witness[digits[2]] = [1, 0, 1]
>>> witness[upper] = witness[weight] = [0, 1]
>>> circuit.is_satisfied(witness), circuit.compute_output(witness)[:8].tolist()
(True, [2, 0, 4, 0, 1, 1, 1000, 1])

Cost: each block is split into chunks of `parameters.row_length` lanes (a power of two, 1,024 for
2,000 lanes), and each variable of each chunk adds about 450 bytes to the proof, however few lanes the
chunk has. Prefer few large blocks, with zero weights for unused digits, to many small ones. An output
needs one more row if it has a product, a constant term or per-lane constants.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike

from peermean.crypto.constraint_system import BlockDefinition, ConstraintSystem
from peermean.crypto.expression import Expression, Variable
from peermean.crypto.field import FieldMatrix, FieldVector, reduce_integers
from peermean.crypto.fingerprint import Challenge
from peermean.crypto.proof_parameters import MAX_OUTPUT_LENGTH, ProofParameters, select_parameters

# Hides the fingerprints of the output vector under any 4 challenges.
BLINDING_LENGTH = 16


class Block:
    """Lanes that share their variables and constraints."""

    def __init__(self, index: int, lane_count: int) -> None:
        if lane_count < 1:
            raise ValueError(f"lane_count is {lane_count}, expected at least 1")
        self.index = index
        self.lane_count = lane_count
        self.definition = BlockDefinition(lane_count)

    def add_variable(self) -> Variable:
        self.definition.variable_count += 1
        return Variable(self.index, self.lane_count, self.definition.variable_count - 1)

    def add_variables(self, count: int) -> list[Variable]:
        return [self.add_variable() for _ in range(count)]

    def derive_variable(self, expression: Expression) -> Variable:
        """Return a variable that the prover computes from `expression`, which has no derived variable."""
        variable = self.add_variable()
        self.definition.derived_variables[variable.index] = len(self.definition.constraints)
        self.require_zero(expression - variable)
        return variable

    def require_zero(self, expression: Expression) -> None:
        """Constrain `expression` to be zero on every lane."""
        if expression.block_index != self.index:
            raise ValueError(f"expression belongs to block {expression.block_index}, not {self.index}")
        self.definition.constraints.append(expression)


class CircuitBuilder:
    """Collects blocks and outputs. It builds one circuit, and must not be modified afterwards."""

    def __init__(self) -> None:
        self._blocks: list[Block] = []
        self._output_end = 0

    def add_block(self, lane_count: int) -> Block:
        self._blocks.append(Block(len(self._blocks), lane_count))
        return self._blocks[-1]

    def add_output(self, expression: Expression, offset: int) -> None:
        """Add the value of `expression` on lane i to output position `offset` + i."""
        if offset < 0:
            raise ValueError(f"offset is {offset}, expected at least 0")
        block = self._blocks[expression.block_index]
        if not all(len(key) == 1 and isinstance(value, int) for key, value in expression.terms.items()):
            expression = block.derive_variable(expression)
        block.definition.outputs.append((offset, expression))
        self._output_end = max(self._output_end, offset + block.lane_count)

    def build(self, minimum_length: int = 0) -> "Circuit":
        """Return the circuit; the blinding starts after the last output, or at `minimum_length`."""
        return Circuit([block.definition for block in self._blocks], max(self._output_end, minimum_length))


class Witness:
    """The value of each variable on each lane. `blocks[b][v]` is the row of variable v of block b."""

    def __init__(self, blocks: Sequence[BlockDefinition]) -> None:
        self.blocks: list[FieldMatrix] = [
            np.zeros((block.variable_count, block.lane_count), np.uint32) for block in blocks
        ]

    def __getitem__(self, variable: Variable) -> FieldVector:
        row: FieldVector = self.blocks[variable.block_index][variable.index]
        return row

    def __setitem__(self, variable: Variable, values: ArrayLike) -> None:
        """Assign `values`, one integer or one per lane, modulo the field's modulus."""
        self.blocks[variable.block_index][variable.index] = reduce_integers(values)


class Circuit:
    """An immutable statement about a vector of `output_length` elements."""

    def __init__(self, blocks: Sequence[BlockDefinition], blinding_offset: int) -> None:
        self.output_length = blinding_offset + BLINDING_LENGTH
        if self.output_length > MAX_OUTPUT_LENGTH:
            raise ValueError(f"output_length is {self.output_length}, the maximum is {MAX_OUTPUT_LENGTH}")
        self.blinding_positions = np.arange(blinding_offset, self.output_length)
        self.blinding_offset = blinding_offset
        self.blocks = tuple(blocks)
        blinding = Variable(len(blocks), BLINDING_LENGTH, 0)
        blinding_block = BlockDefinition(BLINDING_LENGTH, 1, outputs=[(blinding_offset, blinding)])
        self._all_blocks = (*blocks, blinding_block)

    @cached_property
    def parameters(self) -> ProofParameters:
        return select_parameters(
            tuple((block.lane_count, block.variable_count) for block in self._all_blocks)
        )

    @cached_property
    def constraint_system(self) -> ConstraintSystem:
        """The compiled form. It replaces the blocks' constraints, which hold large per-lane constants."""
        system = ConstraintSystem(self._all_blocks, self.parameters, self.output_length)
        self.release_constraints()
        return system

    @cached_property
    def empty_circuit(self) -> "Circuit":
        """The circuit with the same output positions, all of them zero except for the blinding."""
        return Circuit((), self.blinding_offset)

    def release_constraints(self) -> None:
        """Free the constraints. Afterwards no proof of this circuit can be created or verified."""
        vars(self).pop("constraint_system", None)
        for block in self.blocks:
            # Deleted rather than cleared, so that a second compilation fails instead of omitting them.
            vars(block).pop("constraints", None)

    def create_challenge(self, seed: bytes) -> Challenge:
        return Challenge(seed, self.output_length)

    def create_witness(self) -> Witness:
        """Return a witness in which every variable is zero."""
        return Witness(self.blocks)

    def is_satisfied(self, witness: Witness) -> bool:
        return not self.constraint_system.evaluate_residuals(self.build_rows(witness)).any()

    def compute_output(self, witness: Witness) -> FieldVector:
        """Return the output vector of `witness`, with zeros at the blinding positions."""
        return self.constraint_system.compute_output(self.build_rows(witness))

    def build_rows(
        self, witness: Witness, blinding: FieldVector | None = None, out: FieldMatrix | None = None
    ) -> FieldMatrix:
        """Arrange `witness` and `blinding` (zero by default) as the rows that the prover commits to."""
        if blinding is None:
            blinding = np.zeros(BLINDING_LENGTH, np.uint32)
        return self.constraint_system.build_rows([*witness.blocks, blinding[np.newaxis]], out)
