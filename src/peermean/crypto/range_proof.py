"""A zero-knowledge proof that a committed vector satisfies a circuit and has a given fingerprint.

The construction is Ligero (Ames, Hazay, Ishai and Venkitasubramaniam) under the Fiat-Shamir transform;
docs/range-proof.md has the soundness and zero-knowledge arguments.

Commitment. Each witness row is interpolated on the slots, a subgroup with vanishing polynomial Z, and
Z times `query_count` random coefficients is added. A random polynomial M over the extension field
follows. All are evaluated on points outside the slots, and each column is a salted Merkle leaf.

With the weights of `Transcript`, the rows define two polynomials:

    test   = M + (randomly weighted rows) + (randomly weighted constraints) / Z
    output = the combination of rows whose slot fingerprint is the fingerprint of the output vector

Proof.
1. The prover sends the slot fingerprint of `test`, and receives `output_factor`.
2. It sends response = test + output_factor * output.
3. A proof-of-work nonce selects one column of each tree, which the prover opens.

The verifier checks the response's slot fingerprint, and recomputes its value from each opened column.

Departures from the paper:
- One response serves as the proximity, linear and quadratic test. The constraints' quotient is a
  polynomial only if they hold on the slots, and the fingerprint's coefficients are a tensor product.
- Constraints relate only values in the same slot, so no row is a permuted copy of another.
- Queries are stratified, which makes the length of a proof constant.
"""

from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix
from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.crypto.extension import EXTENSION_DEGREE, multiply_extension_elements, scale_extension_vector
from peermean.crypto.field import (
    ELEMENT_SIZE,
    MODULUS,
    FieldMatrix,
    FieldVector,
    add_vectors,
    expand_seed,
    multiply_matrices,
    multiply_vectors,
    subtract_vectors,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.merkle import build_levels, compute_roots, get_paths, hash_leaves
from peermean.crypto.polynomials import (
    evaluate_polynomials,
    evaluate_samples,
    get_points,
    interpolate_polynomials,
)
from peermean.crypto.proof_encoding import Proof, decode_proof, encode_proof
from peermean.crypto.proof_parameters import SALT_WORD_COUNT, ProofParameters
from peermean.crypto.proof_transcript import Transcript, compute_commitment

# The prover keeps the Merkle levels from this height on, and recomputes lower ones around each query.
_RETAINED_HEIGHT = 3
# Column counts for hashing and for combining, which bound the prover's temporary arrays.
_MIN_BATCH_SIZE = 1024
_TILE_SIZE = 512


class Prover:
    """Commits to `witness`, and proves it under one challenge.

    `random_seed` must be secret, and used for one witness only. An invalid witness raises no error; its
    proof is rejected. Between the commitment and the proof, the prover keeps the packed witness and the
    upper Merkle levels, and derives everything else again from the seed.
    """

    def __init__(self, circuit: Circuit, witness: Witness, random_seed: bytes) -> None:
        self._circuit = circuit
        self._parameters = circuit.parameters
        self._random_seed = random_seed
        self._challenge_seed: bytes | None = None
        rows = self._build_rows(witness)
        self.output = circuit.constraint_system.compute_output(rows)
        self._packed_rows = _PackedRows(rows)
        leaves = self._hash_columns(self._build_polynomials(rows))
        self._upper_levels = build_levels(leaves, self._parameters.tree_depth)[_RETAINED_HEIGHT:]
        self.commitment = compute_commitment(circuit, self._upper_levels[-1])

    def prove(self, challenge_seed: bytes) -> bytes:
        """Prove the fingerprint of `output` under `circuit.create_challenge(challenge_seed)`."""
        if self._challenge_seed not in (None, challenge_seed):
            raise ValueError("a proof for a second challenge_seed would reveal the witness")
        self._challenge_seed = challenge_seed
        fingerprint = self._circuit.create_challenge(challenge_seed).compute_fingerprint(self.output)
        transcript = Transcript(self._circuit, self.commitment, challenge_seed, fingerprint)
        polynomials = self._build_polynomials(self._packed_rows.unpack())
        test_fingerprint, response = self._compute_response(transcript, polynomials)
        transcript.absorb_response(response)
        nonce = self._find_nonce(transcript)
        opening = self._open_columns(polynomials, transcript.draw_queries(nonce))
        return encode_proof(Proof(test_fingerprint, response, *opening, np.array([nonce], np.uint32)))

    def _build_rows(self, witness: Witness) -> FieldMatrix:
        return self._circuit.build_rows(witness, self._draw_matrix("blinding", 1, BLINDING_LENGTH)[0])

    def _build_polynomials(self, rows: FieldMatrix) -> FieldMatrix:
        """Return the coefficients of the witness rows and of M, one matrix column per polynomial."""
        parameters = self._parameters
        row_count, row_length = rows.shape
        polynomials = np.zeros((parameters.dimension, parameters.committed_row_count), np.uint32)
        polynomials[:, row_count:] = self._draw_matrix("mask", parameters.dimension, EXTENSION_DEGREE)
        coefficients = polynomials[:, :row_count]
        coefficients[:row_length] = interpolate_polynomials(rows.T)
        # Add cofactors * Z, where Z = X^row_length - 1.
        cofactors = self._draw_matrix("cofactors", parameters.query_count, row_count)
        coefficients[row_length : row_length + len(cofactors)] = cofactors
        coefficients[: len(cofactors)] = subtract_vectors(coefficients[: len(cofactors)], cofactors)
        return polynomials

    def _hash_columns(self, polynomials: FieldMatrix) -> WordMatrix:
        """Return the Merkle leaves. The codewords are computed in batches that fit the processor's cache."""
        parameters, salts = self._parameters, self._derive_salts()
        batch_size = max(parameters.row_length, _MIN_BATCH_SIZE)
        leaves = []
        for start in range(0, parameters.column_count, batch_size):
            batch_salts = salts[start : start + batch_size]
            leaves.append(
                hash_leaves(batch_salts, self._evaluate_columns(polynomials, start, len(batch_salts)))
            )
        return np.concatenate(leaves)

    def _evaluate_columns(self, polynomials: FieldMatrix, start: int, count: int) -> FieldMatrix:
        parameters = self._parameters
        return evaluate_polynomials(
            polynomials, parameters.domain_start + start, count, parameters.row_length
        )

    def _compute_response(
        self, transcript: Transcript, polynomials: FieldMatrix
    ) -> tuple[FieldVector, FieldMatrix]:
        """Return the slot fingerprint of the test polynomial, and the response."""
        parameters = self._parameters
        count = parameters.interpolation_size
        columns = self._evaluate_columns(polynomials, 0, count)
        public_columns = self._evaluate_columns(self._circuit.constraint_system.public_polynomials, 0, count)
        values = np.empty((count, 2 * EXTENSION_DEGREE), np.uint32)
        for start in range(0, count, _TILE_SIZE):
            tile = slice(start, start + _TILE_SIZE)
            pair = combine_columns(
                self._circuit, transcript, np.arange(count)[tile], columns[tile], public_columns[tile]
            )
            values[tile] = np.concatenate(pair).T
        coefficients = interpolate_polynomials(values, parameters.domain_start)[: parameters.dimension]
        test, output = coefficients[:, :EXTENSION_DEGREE], coefficients[:, EXTENSION_DEGREE:]
        test_fingerprint = transcript.compute_slot_fingerprint(test)
        output_factor = transcript.draw_output_factor(test_fingerprint)
        return test_fingerprint, add_vectors(test, scale_extension_vector(output.T.copy(), output_factor).T)

    def _find_nonce(self, transcript: Transcript) -> int:
        return transcript.find_nonce()

    def _open_columns(
        self, polynomials: FieldMatrix, queries: NDArray[np.int64]
    ) -> tuple[FieldMatrix, WordMatrix, NDArray[np.uint32]]:
        """Return the columns `queries`, their salts and their authentication paths."""
        subtrees, subtree_size = queries >> _RETAINED_HEIGHT, 1 << _RETAINED_HEIGHT
        columns = _evaluate_at_queries(self._parameters, polynomials, queries, subtree_size)
        salts = (
            self._derive_salts()
            .reshape(-1, subtree_size, SALT_WORD_COUNT)[subtrees]
            .reshape(len(columns), -1)
        )
        indexes = subtree_size * np.arange(len(queries)) + queries % subtree_size
        paths = get_paths(build_levels(hash_leaves(salts, columns), _RETAINED_HEIGHT - 1), indexes)
        paths += get_paths(self._upper_levels[:-1], subtrees)
        return columns[indexes], salts[indexes], np.array(paths)

    def _derive_salts(self) -> WordMatrix:
        stream = blake3(compute_digest("range-proof/salts", self._random_seed))
        byte_count = ELEMENT_SIZE * SALT_WORD_COUNT * self._parameters.column_count
        return np.frombuffer(stream.digest(byte_count), "<u4").reshape(-1, SALT_WORD_COUNT)

    def _draw_matrix(self, purpose: str, row_count: int, column_count: int) -> FieldMatrix:
        seed = compute_digest("range-proof/randomness", self._random_seed, purpose)
        return expand_seed(seed, row_count * column_count).reshape(row_count, column_count)


class _PackedRows:
    """A matrix whose rows of zeros and ones take one bit per element."""

    def __init__(self, rows: FieldMatrix) -> None:
        self._is_binary = rows.max(axis=1) <= 1
        self._binary_rows = np.packbits(rows[self._is_binary].astype(np.uint8), axis=1)
        self._other_rows = rows[~self._is_binary]

    def unpack(self) -> FieldMatrix:
        rows = np.empty((len(self._is_binary), self._other_rows.shape[1]), np.uint32)
        rows[self._is_binary] = np.unpackbits(self._binary_rows, axis=1)
        rows[~self._is_binary] = self._other_rows
        return rows


class Verifier:
    """The checks of one decoded proof, which is valid if all four pass."""

    def __init__(
        self,
        circuit: Circuit,
        commitment: bytes,
        challenge_seed: bytes,
        fingerprint: FieldVector,
        proof: Proof,
    ) -> None:
        self._circuit = circuit
        self._commitment = commitment
        self._fingerprint = fingerprint.astype(np.uint32)
        self._proof = proof
        self.transcript = Transcript(circuit, commitment, challenge_seed, fingerprint)
        self._output_factor = self.transcript.draw_output_factor(proof.test_fingerprint)
        self.transcript.absorb_response(proof.response)
        self.queries = self.transcript.draw_queries(int(proof.nonce[0]))

    def verify_nonce(self) -> bool:
        return self.transcript.verify_nonce(int(self._proof.nonce[0]))

    def verify_fingerprint(self) -> bool:
        """Check the response's slots against the first message and the claimed fingerprint."""
        output_part = multiply_extension_elements(self._output_factor, self._fingerprint)
        expected = add_vectors(self._proof.test_fingerprint, output_part)
        return np.array_equal(self.transcript.compute_slot_fingerprint(self._proof.response), expected)

    def verify_paths(self) -> bool:
        """Check that the opened columns are the committed ones."""
        leaves = hash_leaves(self._proof.salts, self._proof.columns)
        roots = compute_roots(leaves, self.queries, self._proof.paths)
        return compute_commitment(self._circuit, roots) == self._commitment

    def verify_columns(self) -> bool:
        """Check that the response takes the value that each opened column implies."""
        circuit, proof = self._circuit, self._proof
        public_polynomials = circuit.constraint_system.public_polynomials
        public_columns = _evaluate_at_queries(circuit.parameters, public_polynomials, self.queries)
        test, output = combine_columns(circuit, self.transcript, self.queries, proof.columns, public_columns)
        expected = add_vectors(test, scale_extension_vector(output, self._output_factor))
        return np.array_equal(
            _evaluate_at_queries(circuit.parameters, proof.response, self.queries).T, expected
        )


def verify_proof(
    circuit: Circuit, commitment: bytes, challenge_seed: bytes, fingerprint: FieldVector, proof: bytes
) -> bool:
    """Return whether the vector in `commitment` satisfies `circuit` and has `fingerprint`.

    `challenge_seed` must be derived from `commitment`, and from the commitments to all vectors whose
    fingerprints the caller combined into `fingerprint`. Malformed input is rejected without an error.
    """
    if fingerprint.shape != (EXTENSION_DEGREE,) or fingerprint.max() >= MODULUS:
        return False
    try:
        decoded_proof = decode_proof(circuit.parameters, proof)
    except ValueError:
        return False
    verifier = Verifier(circuit, commitment, challenge_seed, fingerprint, decoded_proof)
    return (
        verifier.verify_nonce()
        and verifier.verify_fingerprint()
        and verifier.verify_paths()
        and verifier.verify_columns()
    )


def combine_columns(
    circuit: Circuit,
    transcript: Transcript,
    column_indexes: NDArray[np.int64],
    columns: FieldMatrix,
    public_columns: FieldMatrix,
) -> tuple[FieldMatrix, FieldMatrix]:
    """Return the values of the test and output polynomials at `column_indexes`, as extension vectors."""
    system, parameters = circuit.constraint_system, circuit.parameters
    rows = np.ascontiguousarray(columns.T)
    witness_rows, mask = rows[: system.row_count], rows[system.row_count :]
    constraints = system.evaluate_constraints(witness_rows, np.ascontiguousarray(public_columns.T))
    quotient = multiply_vectors(
        multiply_matrices(transcript.constraint_weights, constraints),
        _invert_vanishing_polynomial(parameters)[column_indexes // parameters.row_length],
    )
    test = add_vectors(add_vectors(mask, quotient), multiply_matrices(transcript.row_weights, witness_rows))
    return test, multiply_matrices(transcript.output_weights, witness_rows)


def _evaluate_at_queries(
    parameters: ProofParameters, polynomials: FieldMatrix, queries: NDArray[np.int64], run_size: int = 1
) -> FieldMatrix:
    indexes = parameters.domain_start + queries
    return evaluate_samples(polynomials, indexes, parameters.row_length, 1 << parameters.tree_depth, run_size)


@lru_cache(maxsize=64)
def _invert_vanishing_polynomial(parameters: ProofParameters) -> FieldVector:
    """Return 1 / Z on each run of `row_length` columns: a coset of the slots, on which Z is constant."""
    end = parameters.domain_start + parameters.column_count
    points = get_points(end)[parameters.domain_start : end : parameters.row_length].tolist()
    return np.array(
        [pow(pow(point, parameters.row_length, MODULUS) - 1, -1, MODULUS) for point in points], np.uint32
    )
