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
from itertools import chain, pairwise

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.expression import Expression
from peermean.crypto.extension import EXTENSION_DEGREE, raise_extension_element
from peermean.crypto.field import (
    ELEMENT_SIZE,
    FieldMatrix,
    FieldVector,
    add_vectors,
    encode_vector,
    multiply_matrices,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INTEGER,
    MONTGOMERY_RADIX,
    add_elements,
    allocate_matrix,
    compile_kernel,
    compute_shoup_quotient,
    multiply_elements,
    multiply_montgomery,
    multiply_shoup,
)
from peermean.crypto.polynomials import evaluate_polynomials, interpolate_polynomials
from peermean.crypto.proof_parameters import ProofParameters
from peermean.crypto.simd import PACK_SIZE, load_pack, store_pack

# The columns of a term table: the index of the sum, the scalar, and the two row indexes.
_Term = tuple[int, int, int, int]

PADDING_SOURCE = -1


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
    # In a merged circuit, the index of the source circuit of each lane, or `PADDING_SOURCE`.
    lane_sources: NDArray[np.int16] | None = None


@dataclass(frozen=True)
class _Chunk:
    block_index: int
    lanes: slice
    rows: slice


@dataclass(frozen=True)
class ConstraintTerms:
    """Terms over the witness `rows` followed by the public rows. Sum i is part of constraint `indexes[i]`."""

    rows: slice
    indexes: NDArray[np.integer]
    terms: FieldMatrix

    def compute_weighted_sum(
        self, weights: FieldMatrix, witness_values: FieldMatrix, public_values: FieldMatrix
    ) -> FieldMatrix:
        """Return an extension vector. `weights` has a column for each constraint of the system."""
        sums = _evaluate_terms(self.terms, len(self.indexes), witness_values, public_values)
        return multiply_matrices(weights[:, self.indexes], sums)


class ConstraintSystem:
    """The term tables and public polynomials of `blocks`. `digest` identifies the statement."""

    def __init__(
        self, blocks: Sequence[BlockDefinition], parameters: ProofParameters, output_length: int
    ) -> None:
        row_length = self.row_length = parameters.row_length
        self.output_length = output_length
        self._chunks = _split_blocks(blocks, row_length)
        self.row_count = parameters.row_count
        compiler = _Compiler(self.row_count, row_length)
        for chunk in self._chunks:
            compiler.add_chunk(blocks[chunk.block_index], chunk)
        self.constraint_count = compiler.constraint_count
        public_rows = compiler.get_public_rows()
        self.public_polynomials = interpolate_polynomials(public_rows)
        self._output_offsets = np.array(compiler.output_offsets, np.uint32)
        self._output_terms = np.array(compiler.output_terms, np.uint32).reshape(-1, 4)
        self._constraint_terms = np.array(compiler.constraint_terms, np.uint32).reshape(-1, 4)
        self._derived_rows = compiler.derived_rows
        self._derived_terms = np.array(compiler.derived_terms, np.uint32).reshape(-1, 4)
        tables = (public_rows, self._output_offsets, self._output_terms, self._constraint_terms)
        self.digest = compute_digest(
            "constraint-system", self.row_count, row_length, output_length, *map(encode_vector, tables)
        )

    def build_rows(self, block_values: Sequence[FieldMatrix], out: FieldMatrix | None = None) -> FieldMatrix:
        """Split the variables of each block into witness rows, and compute the derived variables."""
        rows = np.empty((self.row_count, self.row_length), np.uint32) if out is None else out
        rows.fill(0)
        for chunk in self._chunks:
            values = block_values[chunk.block_index][:, chunk.lanes]
            rows[chunk.rows, : values.shape[1]] = values
        residuals = self._evaluate_on_slots(self._derived_terms, len(self._derived_rows), rows)
        for row, residual in zip(self._derived_rows, residuals, strict=True):
            rows[row] = add_vectors(rows[row], residual)
        return rows

    @property
    def constraints(self) -> ConstraintTerms:
        return ConstraintTerms(
            slice(0, self.row_count), np.arange(self.constraint_count), self._constraint_terms
        )

    def split_constraints(self, min_row_count: int) -> list[ConstraintTerms]:
        """Partition the terms of `constraints` by ranges of whole chunks, of about `min_row_count` rows."""
        starts = [0]
        for chunk in self._chunks:
            if chunk.rows.start - starts[-1] >= min_row_count:
                starts.append(chunk.rows.start)
        # The left factor is a witness row, unless the term is constant. Those go to the first range.
        first_rows = self._constraint_terms[:, 2] * (self._constraint_terms[:, 2] < self.row_count)
        parts = []
        for start, stop in pairwise([*starts, self.row_count]):
            terms = self._constraint_terms[(start <= first_rows) & (first_rows < stop)]
            indexes, terms[:, 0] = np.unique(terms[:, 0], return_inverse=True)
            terms[:, 2:] = terms[:, 2:] - start - (self.row_count - stop) * (terms[:, 2:] >= self.row_count)
            parts.append(ConstraintTerms(slice(start, stop), indexes, terms))
        return parts

    def evaluate_residuals(self, rows: FieldMatrix) -> FieldMatrix:
        """Evaluate every constraint on every slot of the witness `rows`."""
        return self._evaluate_on_slots(self._constraint_terms, self.constraint_count, rows)

    def compute_output(self, rows: FieldMatrix) -> FieldVector:
        segments = _evaluate_terms(
            self._output_terms, len(self._output_offsets), rows, np.ones_like(rows[:1])
        )
        output = np.zeros(self.output_length + self.row_length, np.uint32)
        for offset, segment in zip(self._output_offsets.tolist(), segments, strict=True):
            positions = slice(offset, offset + self.row_length)
            output[positions] = add_vectors(output[positions], segment)
        return output[: self.output_length].copy()

    def compute_row_weights(self, point: FieldVector) -> FieldMatrix:
        """Return the extension elements that combine the rows' fingerprints at `point` into the output's."""
        segment_weights = raise_extension_element(point, self._output_offsets)
        return _accumulate_row_weights(self._output_terms, segment_weights, self.row_count)

    def _evaluate_on_slots(self, terms: FieldMatrix, sum_count: int, rows: FieldMatrix) -> FieldMatrix:
        public_rows = evaluate_polynomials(self.public_polynomials, 0, self.row_length)
        return _evaluate_terms(terms, sum_count, rows, public_rows)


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
        self.derived_rows: list[int] = []
        self.derived_terms: list[_Term] = []
        self.public_rows: dict[bytes, int] = {}
        self._ones_row = self.add_public_row(np.ones(row_length, np.uint32))

    def get_public_rows(self) -> FieldMatrix:
        return np.frombuffer(b"".join(self.public_rows), np.uint32).reshape(-1, self._row_length)

    def add_chunk(self, block: BlockDefinition, chunk: _Chunk) -> None:
        constraints = [
            self._compile_expression(constraint, chunk, index)
            for index, constraint in enumerate(block.constraints, self.constraint_count)
        ]
        self.constraint_terms += chain.from_iterable(constraints)
        self.constraint_count += len(constraints)
        for variable_index, constraint_index in block.derived_variables.items():
            self.derived_terms += [
                (len(self.derived_rows), *term[1:]) for term in constraints[constraint_index]
            ]
            self.derived_rows.append(chunk.rows.start + variable_index)
        is_padding = np.arange(self._row_length) >= chunk.lanes.stop - chunk.lanes.start
        if block.lane_sources is not None:
            is_padding[~is_padding] = block.lane_sources[chunk.lanes] == PADDING_SOURCE
        for offset, expression in block.outputs:
            terms = self._compile_expression(expression, chunk, len(self.output_offsets))
            self.output_terms += terms
            self.output_offsets.append(offset + chunk.lanes.start)
            if is_padding.any():
                padding_row = self.add_public_row(is_padding)
                self.constraint_terms += [(self.constraint_count, *term[1:3], padding_row) for term in terms]
                self.constraint_count += 1

    def _compile_expression(self, expression: Expression, chunk: _Chunk, sum_index: int) -> list[_Term]:
        terms = []
        for monomial, coefficient in expression.terms.items():
            rows = [chunk.rows.start + variable_index for variable_index in monomial]
            if not isinstance(coefficient, int):
                coefficient, public_rows = self._compile_constants(coefficient[chunk.lanes])
                rows += public_rows
            if not coefficient:
                continue
            if not rows:
                rows.append(self.add_public_row(np.ones(chunk.lanes.stop - chunk.lanes.start, np.uint32)))
            terms.append((sum_index, coefficient, rows[0], rows[1] if len(rows) > 1 else self._ones_row))
        return terms

    def _compile_constants(self, constants: FieldVector) -> tuple[int, list[int]]:
        """Factor `constants` into a scalar and, unless they are all equal, one public row."""
        if constants[1:].tobytes() == constants[:-1].tobytes():
            return int(constants[0]), []
        # The weights of most digits differ only by a power of two, and so share a public row.
        used_bits = int(np.bitwise_or.reduce(constants))
        scalar = used_bits & -used_bits
        return scalar, [self.add_public_row(constants // scalar)]

    def add_public_row(self, values: NDArray[np.uint32] | NDArray[np.bool_]) -> int:
        """Return the index of the row that holds `values` followed by zeros."""
        row = values.astype(np.uint32, copy=False).tobytes().ljust(ELEMENT_SIZE * self._row_length, b"\0")
        return self.public_rows.setdefault(row, self._row_count + len(self.public_rows))


@compile_kernel(INPUT_MATRIX, INTEGER, INPUT_MATRIX, INPUT_MATRIX)
def _evaluate_terms(
    terms: FieldMatrix, sum_count: int, witness: FieldMatrix, public: FieldMatrix
) -> FieldMatrix:
    """Return the sums of `terms`. The length of the rows is a multiple of `PACK_SIZE`."""
    sums = allocate_matrix(sum_count, witness.shape[1])
    sums[:] = 0
    for term in terms:
        left = witness[term[2]] if term[2] < len(witness) else public[term[2] - len(witness)]
        right = witness[term[3]] if term[3] < len(witness) else public[term[3] - len(witness)]
        total, scalar = sums[term[0]], multiply_elements(term[1], MONTGOMERY_RADIX)
        shoup_quotient = compute_shoup_quotient(scalar)
        for index in range(0, len(total), PACK_SIZE):
            product = multiply_montgomery(load_pack(left, index), load_pack(right, index))
            product = multiply_shoup(product, scalar, shoup_quotient)
            store_pack(total, index, add_elements(load_pack(total, index), product))
    return sums


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX, INTEGER)
def _accumulate_row_weights(terms: FieldMatrix, sum_weights: FieldMatrix, row_count: int) -> FieldMatrix:
    """Return the weight of each witness row in the weighted total of the sums of the linear `terms`."""
    weights = np.zeros((EXTENSION_DEGREE, row_count), np.uint32)
    for term in terms:
        for degree in range(EXTENSION_DEGREE):
            product = multiply_elements(sum_weights[degree, term[0]], term[1])
            weights[degree, term[2]] = add_elements(weights[degree, term[2]], product)
    return weights
