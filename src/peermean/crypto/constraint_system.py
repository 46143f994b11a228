"""A circuit compiled to rows of one length, which is the form that the prover and the verifier use.

Each block is split into chunks of `row_length` lanes, and each variable of a chunk becomes a witness
row. A constraint is a sum of terms `scalar * rows[left] * rows[right]`, where `rows` holds the witness
rows followed by the public rows. The first public row is all ones.

The last chunk of a block has padding slots. Constant terms are zero there, so a zero witness satisfies
every constraint. Each output is constrained to be zero there, because a padding slot has the
fingerprint coefficient of a position that belongs to another output.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.expression import Coefficient, Expression, Monomial
from peermean.crypto.extension import EXTENSION_DEGREE, raise_extension_element
from peermean.crypto.field import (
    FieldMatrix,
    FieldVector,
    add_vectors,
    encode_vector,
    multiply_vectors,
    reduce_integers,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INTEGER,
    MONTGOMERY_RADIX,
    add_elements,
    compile_kernel,
    compute_shoup_quotient,
    multiply_elements,
    multiply_montgomery,
    multiply_shoup,
)
from peermean.crypto.polynomials import interpolate_polynomials

# The columns of a term table: the index of the sum, the scalar, and the two row indexes.
_Term = tuple[int, int, int, int]


@dataclass
class BlockDefinition:
    """One block of a circuit. Every output is linear in the variables, with scalar coefficients."""

    lane_count: int
    variable_count: int = 0
    constraints: list[Expression] = field(default_factory=list)
    # Pairs of the first output position and the expression.
    outputs: list[tuple[int, Expression]] = field(default_factory=list)
    # Maps a variable that the prover computes to the index of its constraint `expression - variable`.
    derived_variables: dict[int, int] = field(default_factory=dict)


@dataclass(frozen=True)
class _Chunk:
    block_index: int
    lanes: slice
    rows: slice


class ConstraintSystem:
    """The term tables and public rows of `blocks`. `digest` identifies the statement."""

    def __init__(self, blocks: Sequence[BlockDefinition], row_length: int, output_length: int) -> None:
        self.row_length = row_length
        self.output_length = output_length
        self._chunks = _split_blocks(blocks, row_length)
        self.row_count = self._chunks[-1].rows.stop
        compiler = _Compiler(self.row_count, row_length)
        for chunk in self._chunks:
            compiler.add_chunk(blocks[chunk.block_index], chunk)
        self.constraint_count = compiler.constraint_count
        self.public_rows = np.frombuffer(b"".join(compiler.public_rows), np.uint32).reshape(-1, row_length)
        self._output_offsets = np.array(compiler.output_offsets, np.uint32)
        self._output_terms = np.array(compiler.output_terms, np.uint32).reshape(-1, 4)
        self._constraint_terms = np.array(compiler.constraint_terms, np.uint32).reshape(-1, 4)
        self._derived_rows = compiler.derived_rows
        tables = (self.public_rows, self._output_offsets, self._output_terms, self._constraint_terms)
        self.digest = compute_digest(
            "constraint-system", self.row_count, row_length, output_length, *map(encode_vector, tables)
        )

    @cached_property
    def public_polynomials(self) -> FieldMatrix:
        """The coefficients of the public rows, one column per row."""
        return interpolate_polynomials(self.public_rows.T)

    def build_rows(self, block_values: Sequence[FieldMatrix]) -> FieldMatrix:
        """Split the variables of each block into witness rows, and compute the derived variables."""
        rows = np.zeros((self.row_count, self.row_length), np.uint32)
        for chunk in self._chunks:
            values = block_values[chunk.block_index][:, chunk.lanes]
            rows[chunk.rows, : values.shape[1]] = values
        if self._derived_rows:
            row_indexes = list(self._derived_rows)
            residuals = self.evaluate_residuals(rows)[list(self._derived_rows.values())]
            rows[row_indexes] = add_vectors(rows[row_indexes], residuals)
        return rows

    def evaluate_constraints(self, witness_values: FieldMatrix, public_values: FieldMatrix) -> FieldMatrix:
        """Return one row per constraint, given the values of all rows at the same points."""
        values = np.ascontiguousarray(np.concatenate((witness_values, public_values)))
        return _evaluate_terms(self._constraint_terms, self.constraint_count, values)

    def evaluate_residuals(self, rows: FieldMatrix) -> FieldMatrix:
        """Evaluate every constraint on every slot of the witness `rows`."""
        return self.evaluate_constraints(rows, self.public_rows)

    def compute_output(self, rows: FieldMatrix) -> FieldVector:
        values = np.concatenate((rows, self.public_rows[:1]))
        segments = _evaluate_terms(self._output_terms, len(self._output_offsets), values)
        output = np.zeros(self.output_length + self.row_length, np.uint32)
        for offset, segment in zip(self._output_offsets.tolist(), segments, strict=True):
            positions = slice(offset, offset + self.row_length)
            output[positions] = add_vectors(output[positions], segment)
        return output[: self.output_length].copy()

    def compute_row_weights(self, point: FieldVector) -> FieldMatrix:
        """Return the extension elements that combine the rows' fingerprints at `point` into the output's."""
        segments, scalars, row_indexes, _ = self._output_terms.T
        term_weights = multiply_vectors(
            raise_extension_element(point, self._output_offsets)[:, segments], scalars
        )
        weights = np.zeros((EXTENSION_DEGREE, self.row_count), np.int64)
        np.add.at(weights.T, row_indexes, term_weights.T)
        return reduce_integers(weights)


def _split_blocks(blocks: Sequence[BlockDefinition], row_length: int) -> list[_Chunk]:
    chunks = []
    row_count = 0
    for block_index, block in enumerate(blocks):
        for start in range(0, block.lane_count, row_length):
            lanes = slice(start, min(start + row_length, block.lane_count))
            chunks.append(_Chunk(block_index, lanes, slice(row_count, row_count + block.variable_count)))
            row_count += block.variable_count
    return chunks


class _Compiler:
    """Accumulates term tables, and public rows without duplicates."""

    def __init__(self, row_count: int, row_length: int) -> None:
        self._row_count = row_count
        self._row_length = row_length
        self.constraint_count = 0
        self.constraint_terms: list[_Term] = []
        self.output_terms: list[_Term] = []
        self.output_offsets: list[int] = []
        self.derived_rows: dict[int, int] = {}
        self.public_rows: dict[bytes, int] = {}
        self._ones_row = self._add_public_row(np.ones(row_length, np.uint32))

    def add_chunk(self, block: BlockDefinition, chunk: _Chunk) -> None:
        for variable_index, constraint_index in block.derived_variables.items():
            self.derived_rows[chunk.rows.start + variable_index] = self.constraint_count + constraint_index
        for constraint in block.constraints:
            self._add_constraint(self._compile_expression(constraint, chunk))
        is_padding = np.arange(self._row_length) >= chunk.lanes.stop - chunk.lanes.start
        for offset, expression in block.outputs:
            terms = self._compile_expression(expression, chunk)
            self.output_terms += [(len(self.output_offsets), *term) for term in terms]
            self.output_offsets.append(offset + chunk.lanes.start)
            if is_padding[-1]:
                padding_row = self._add_public_row(is_padding)
                self._add_constraint([(scalar, row, padding_row) for scalar, row, _ in terms])

    def _add_constraint(self, terms: list[tuple[int, int, int]]) -> None:
        self.constraint_terms += [(self.constraint_count, *term) for term in terms]
        self.constraint_count += 1

    def _compile_expression(self, expression: Expression, chunk: _Chunk) -> list[tuple[int, int, int]]:
        terms = (self._compile_term(*term, chunk) for term in expression.terms.items())
        return [term for term in terms if term[0]]

    def _compile_term(
        self, monomial: Monomial, coefficient: Coefficient, chunk: _Chunk
    ) -> tuple[int, int, int]:
        """Return the scalar and the two row indexes of one term."""
        rows = [chunk.rows.start + variable_index for variable_index in monomial]
        if not isinstance(coefficient, int):
            constants = coefficient[chunk.lanes]
            if (constants == constants[0]).all():
                coefficient = int(constants[0])
            else:
                coefficient = 1
                rows.append(self._add_public_row(constants))
        if coefficient and not rows:
            rows.append(self._add_public_row(np.ones(chunk.lanes.stop - chunk.lanes.start, np.uint32)))
        left_row, right_row, *_ = *rows, self._ones_row, self._ones_row
        return coefficient, left_row, right_row

    def _add_public_row(self, values: NDArray[np.uint32] | NDArray[np.bool_]) -> int:
        """Return the index of the row that holds `values` followed by zeros."""
        row = np.zeros(self._row_length, np.uint32)
        row[: len(values)] = values
        return self.public_rows.setdefault(row.tobytes(), self._row_count + len(self.public_rows))


@compile_kernel(INPUT_MATRIX, INTEGER, INPUT_MATRIX)
def _evaluate_terms(terms: FieldMatrix, sum_count: int, values: FieldMatrix) -> FieldMatrix:
    sums = np.zeros((sum_count, values.shape[1]), np.uint32)
    for term in terms:
        total, left, right = sums[term[0]], values[term[2]], values[term[3]]
        scalar = multiply_elements(term[1], MONTGOMERY_RADIX)
        shoup_quotient = compute_shoup_quotient(scalar)
        for index in range(len(total)):
            product = multiply_montgomery(left[index], right[index])
            total[index] = add_elements(total[index], multiply_shoup(product, scalar, shoup_quotient))
    return sums
