"""A circuit compiled to rows of one length, which is the form that the prover and the verifier use.

Each block is split into chunks of `row_length` lanes, and each variable of a chunk becomes a witness
row. A constraint is a sum of terms `scalar * rows[left] * rows[right]`, where `rows` holds the witness
rows followed by the public rows. The first public row is all ones.

The last chunk of a block has padding slots. Constant terms are zero there, so a zero witness satisfies
every constraint. Each output is constrained to be zero there, because a padding slot has the
fingerprint coefficient of a position that belongs to another output.
"""

from array import array
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import pairwise, repeat
from weakref import WeakKeyDictionary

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
    INPUT_VECTOR,
    INTEGER,
    MONTGOMERY_RADIX,
    add_elements,
    add_multiple,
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

# A term table has the columns: the index of the sum, the scalar, and the two row indexes. A term of a
# compiled expression is the scalar and two factors: a variable, `_PUBLIC` plus a public row, or `_NO_FACTOR`.
_PUBLIC, _NO_FACTOR = 2**31, 2**32 - 1
_TERM_WORD_COUNT = 3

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
        compiler = _Compiler(row_length)
        for chunk in self._chunks:
            compiler.add_chunk(blocks[chunk.block_index], chunk)
        self.constraint_count = len(compiler.constraints.sums)
        public_rows = compiler.get_public_rows()
        self.public_polynomials = interpolate_polynomials(public_rows)
        self._output_offsets = np.array(compiler.output_offsets, np.uint32)
        self._output_terms = compiler.outputs.build_table(self.row_count)
        self._constraint_terms = compiler.constraints.build_table(self.row_count)
        self._derived_rows = compiler.derived_rows
        self._derived_terms = compiler.derivations.build_table(self.row_count)
        tables = (public_rows, self._output_offsets, self._output_terms, self._constraint_terms)
        self.digest = compute_digest(
            "constraint-system", self.row_count, row_length, output_length, *map(encode_vector, tables)
        )

    def build_rows(self, block_values: Sequence[FieldMatrix], out: FieldMatrix | None = None) -> FieldMatrix:
        """Split the variables of each block into witness rows, and compute the derived variables."""
        rows = np.empty((self.row_count, self.row_length), np.uint32) if out is None else out
        stop = 0
        for chunk in self._chunks:
            values, stop = block_values[chunk.block_index][:, chunk.lanes], chunk.rows.stop
            rows[chunk.rows, : values.shape[1]], rows[chunk.rows, values.shape[1] :] = values, 0
        rows[stop:] = 0
        if self._derived_rows:
            residuals = self._evaluate_on_slots(self._derived_terms, len(self._derived_rows), rows)
            rows[self._derived_rows] = add_vectors(rows[self._derived_rows], residuals)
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
        return _add_outputs(self._output_terms, self._output_offsets, rows, self.output_length)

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


class _TermTableBuilder:
    def __init__(self) -> None:
        self.sums: list[bytes] = []
        self._first_rows: list[int] = []
        self._default_factors: list[int] = []

    def add_sums(self, sums: Sequence[bytes], chunk: _Chunk, default_factor: int = _PUBLIC) -> None:
        """Add compiled expressions of `chunk`. `default_factor` replaces `_NO_FACTOR`."""
        self.sums += sums
        self._first_rows += repeat(chunk.rows.start, len(sums))
        self._default_factors += repeat(default_factor, len(sums))

    def build_table(self, row_count: int) -> FieldMatrix:
        terms = np.frombuffer(b"".join(self.sums), np.uint32).reshape(-1, _TERM_WORD_COUNT)
        sums = np.array([list(map(len, self.sums)), self._first_rows, self._default_factors], np.uint32)
        return _resolve_terms(terms, sums, row_count)


_compiled_expressions: WeakKeyDictionary[Expression, bytes] = WeakKeyDictionary()
"""Those that are equal in all chunks. Sessions with one vector format share most of their expressions."""


class _Compiler:
    """Accumulates term tables, and public rows without duplicates."""

    def __init__(self, row_length: int) -> None:
        self._row_length = row_length
        self.constraints, self.outputs, self.derivations = (_TermTableBuilder() for _ in range(3))
        self.output_offsets: list[int] = []
        self.derived_rows: list[int] = []
        self.public_rows: dict[bytes, int] = {}
        self.add_public_row(np.ones(row_length, np.uint32))

    def get_public_rows(self) -> FieldMatrix:
        return np.frombuffer(b"".join(self.public_rows), np.uint32).reshape(-1, self._row_length)

    def add_chunk(self, block: BlockDefinition, chunk: _Chunk) -> None:
        constraints = [self._compile_expression(constraint, chunk) for constraint in block.constraints]
        self.constraints.add_sums(constraints, chunk)
        self.derivations.add_sums([constraints[index] for index in block.derived_variables.values()], chunk)
        self.derived_rows += [chunk.rows.start + index for index in block.derived_variables]
        outputs = [self._compile_expression(expression, chunk) for _, expression in block.outputs]
        self.outputs.add_sums(outputs, chunk)
        self.output_offsets += [offset + chunk.lanes.start for offset, _ in block.outputs]
        is_padding, lane_count = np.ones(self._row_length, np.bool_), chunk.lanes.stop - chunk.lanes.start
        sources = block.lane_sources
        is_padding[:lane_count] = False if sources is None else sources[chunk.lanes] == PADDING_SOURCE
        if outputs and is_padding.any():
            self.constraints.add_sums(outputs, chunk, self.add_public_row(is_padding))

    def _compile_expression(self, expression: Expression, chunk: _Chunk) -> bytes:
        if compiled := _compiled_expressions.get(expression):
            return compiled
        terms: list[int] = []
        depends_on_chunk = False
        for monomial, coefficient in expression.terms.items():
            factors = list(monomial)
            depends_on_chunk |= not (monomial and isinstance(coefficient, int))
            if not isinstance(coefficient, int):
                coefficient, public_rows = self._compile_constants(coefficient[chunk.lanes])
                factors += public_rows
            if not coefficient:
                continue
            if not factors:
                factors.append(self.add_public_row(np.ones(chunk.lanes.stop - chunk.lanes.start, np.uint32)))
            terms += coefficient, factors[0], factors[1] if len(factors) > 1 else _NO_FACTOR
        compiled = array("I", terms).tobytes()
        if not depends_on_chunk:
            _compiled_expressions[expression] = compiled
        return compiled

    def _compile_constants(self, constants: FieldVector) -> tuple[int, list[int]]:
        """Factor `constants` into a scalar and, unless they are all equal, one public row."""
        if constants[1:].tobytes() == constants[:-1].tobytes():
            return int(constants[0]), []
        # The weights of most digits differ only by a power of two, and so share a public row.
        used_bits = int(np.bitwise_or.reduce(constants))
        scalar = used_bits & -used_bits
        return scalar, [self.add_public_row(constants // scalar)]

    def add_public_row(self, values: NDArray[np.uint32] | NDArray[np.bool_]) -> int:
        """Return the factor for the row that holds `values` followed by zeros."""
        row = values.astype(np.uint32, copy=False).tobytes().ljust(ELEMENT_SIZE * self._row_length, b"\0")
        return self.public_rows.setdefault(row, _PUBLIC + len(self.public_rows))


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX, INTEGER)
def _resolve_terms(terms: FieldMatrix, sums: FieldMatrix, row_count: int) -> FieldMatrix:
    """Return a term table. A column of `sums` has a sum's byte count, first row and default factor."""
    table, stop = np.empty((len(terms), 4), np.uint32), 0
    for sum_index in range(sums.shape[1]):
        start, stop = stop, stop + sums[0, sum_index] // (ELEMENT_SIZE * _TERM_WORD_COUNT)
        for index in range(start, stop):
            table[index, 0], table[index, 1] = sum_index, terms[index, 0]
            for column in (1, 2):
                factor = sums[2, sum_index] if terms[index, column] == _NO_FACTOR else terms[index, column]
                first_row = row_count - _PUBLIC if factor >= _PUBLIC else np.int64(sums[1, sum_index])
                table[index, column + 1] = first_row + factor
    return table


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


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INPUT_MATRIX, INTEGER)
def _add_outputs(terms: FieldMatrix, offsets: FieldVector, rows: FieldMatrix, length: int) -> FieldVector:
    """Add each of the linear `terms` to a vector, from the offset of its sum on."""
    output = np.zeros(length, np.uint32)
    for term in terms:
        offset = offsets[term[0]]
        add_multiple(output[offset:], rows[term[2], : max(length - offset, 0)], term[1])
    return output


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX, INTEGER)
def _accumulate_row_weights(terms: FieldMatrix, sum_weights: FieldMatrix, row_count: int) -> FieldMatrix:
    """Return the weight of each witness row in the weighted total of the sums of the linear `terms`."""
    weights = np.zeros((EXTENSION_DEGREE, row_count), np.uint32)
    for term in terms:
        for degree in range(EXTENSION_DEGREE):
            product = multiply_elements(sum_weights[degree, term[0]], term[1])
            weights[degree, term[2]] = add_elements(weights[degree, term[2]], product)
    return weights
