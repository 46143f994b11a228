"""A zero-knowledge proof that a committed vector satisfies a circuit and has a given fingerprint.

The construction is Ligero (Ames, Hazay, Ishai and Venkitasubramaniam) under the Fiat-Shamir transform;
docs/range-proof.md has the soundness and zero-knowledge arguments.

Commitment. Each witness row is interpolated on the slots, a subgroup with vanishing polynomial Z, and
Z times `query_count` random coefficients is added. Three random extension polynomials follow: M, L and
U. All are evaluated on points outside the slots, and each column is a salted Merkle leaf.

Proof, with the weights of `Transcript`:
1. quotient = (weighted sum of the constraints) / Z + L + X^mask_shift * U, and mask_fingerprint, the
   slot fingerprint of A = M + (randomly weighted sum of all other rows).
2. response = A + output_factor * (sum of the rows under `output_weights`).
3. A proof-of-work nonce, which selects one column of each tree to open.

Departures from the paper:
- The fingerprint's coefficients are a tensor product, so the proximity test's response also serves as
  the linear test. Other linear constraints are part of the quadratic test.
- Constraints relate only values in the same slot, so no row is a permuted copy of another.
- Queries are stratified, which makes the length of a proof constant.
"""

from collections.abc import Callable
from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix
from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.crypto.extension import EXTENSION_DEGREE, multiply_extension_elements, scale_extension_vector
from peermean.crypto.field import (
    MODULUS,
    FieldMatrix,
    FieldVector,
    add_vectors,
    compute_inner_products,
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
    raise_elements,
)
from peermean.crypto.proof_encoding import Proof, decode_proof, encode_proof
from peermean.crypto.proof_parameters import MASK_ROW_COUNT, SALT_WORD_COUNT
from peermean.crypto.proof_transcript import Transcript, compute_commitment

# The committed rows L and U, which mask the quotient.
_LOWER_MASK = slice(-2 * EXTENSION_DEGREE, -EXTENSION_DEGREE)
_UPPER_MASK = slice(-EXTENSION_DEGREE, None)
# The prover keeps the Merkle levels from this height on, and recomputes lower ones around each query.
_RETAINED_HEIGHT = 3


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
        leaves = hash_leaves(self._derive_salts(), self._encode_rows(self._build_polynomials(rows)))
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
        codewords = self._encode_rows(polynomials)

        quotient = self._compute_quotient(transcript, polynomials, codewords)
        mask_fingerprint, response = self._compute_response(transcript, polynomials, quotient)
        transcript.absorb_response(response)
        nonce = self._find_nonce(transcript)
        opening = self._open_columns(codewords, transcript.draw_queries(nonce))
        return encode_proof(
            Proof(mask_fingerprint, quotient, response, *opening, np.array([nonce], np.uint32))
        )

    def _build_rows(self, witness: Witness) -> FieldMatrix:
        return self._circuit.build_rows(witness, self._draw_matrix("blinding", 1, BLINDING_LENGTH)[0])

    def _build_polynomials(self, rows: FieldMatrix) -> FieldMatrix:
        """Return the coefficients of all committed rows, one column per row."""
        parameters = self._parameters
        padding = self._draw_matrix("padding", parameters.query_count, len(rows))
        polynomials = np.empty((parameters.dimension, parameters.committed_row_count), np.uint32)
        coefficients = polynomials[:, : len(rows)]
        coefficients[: parameters.row_length] = interpolate_polynomials(rows.T)
        # Add padding * Z, where Z = X^row_length - 1.
        coefficients[parameters.row_length :] = padding
        coefficients[: len(padding)] = subtract_vectors(coefficients[: len(padding)], padding)
        polynomials[:, len(rows) :] = self._draw_matrix("masks", parameters.dimension, MASK_ROW_COUNT)
        return polynomials

    def _encode_rows(self, polynomials: FieldMatrix) -> FieldMatrix:
        """Return the Reed-Solomon codewords, as one matrix row per Merkle leaf."""
        parameters = self._parameters
        return evaluate_polynomials(
            polynomials, parameters.domain_start, parameters.column_count, parameters.row_length
        )

    def _compute_quotient(
        self, transcript: Transcript, polynomials: FieldMatrix, codewords: FieldMatrix
    ) -> FieldMatrix:
        parameters, system = self._parameters, self._circuit.constraint_system
        start, size = parameters.domain_start, parameters.quotient_domain_size
        public_values = evaluate_polynomials(system.public_polynomials, start, size, parameters.row_length)
        constraint_sum = _combine_constraints(self._circuit, transcript, codewords[:size], public_values)
        values = multiply_vectors(
            constraint_sum, _invert_vanishing_values(start, size, parameters.row_length)
        )
        quotient = interpolate_polynomials(values, start)[: parameters.quotient_length]
        for shift, mask_rows in ((0, _LOWER_MASK), (parameters.mask_shift, _UPPER_MASK)):
            degrees = slice(shift, shift + parameters.dimension)
            quotient[degrees] = add_vectors(quotient[degrees], polynomials[:, mask_rows])
        return quotient

    def _compute_response(
        self, transcript: Transcript, polynomials: FieldMatrix, quotient: FieldMatrix
    ) -> tuple[FieldVector, FieldMatrix]:
        """Return the mask fingerprint and the response."""
        mask = compute_inner_products(polynomials, transcript.proximity_weights)
        mask_fingerprint = transcript.compute_slot_fingerprint(mask)
        output_factor = transcript.draw_output_factor(mask_fingerprint, quotient)
        return mask_fingerprint, compute_inner_products(
            polynomials, _combine_weights(transcript, output_factor)
        )

    def _find_nonce(self, transcript: Transcript) -> int:
        return transcript.find_nonce()

    def _open_columns(
        self, codewords: FieldMatrix, queries: NDArray[np.int64]
    ) -> tuple[FieldMatrix, WordMatrix, NDArray[np.uint32]]:
        """Return the columns `queries`, their salts and their authentication paths."""
        salts = self._derive_salts()
        subtrees, subtree_size = queries >> _RETAINED_HEIGHT, 1 << _RETAINED_HEIGHT
        leaf_indexes = (subtree_size * subtrees[:, np.newaxis] + np.arange(subtree_size)).ravel()
        leaves = hash_leaves(salts[leaf_indexes], codewords[leaf_indexes])
        lower_indexes = subtree_size * np.arange(len(queries)) + queries % subtree_size
        paths = get_paths(build_levels(leaves, _RETAINED_HEIGHT - 1), lower_indexes)
        paths += get_paths(self._upper_levels[:-1], subtrees)
        return codewords[queries], salts[queries], np.array(paths)

    def _derive_salts(self) -> WordMatrix:
        stream = blake3(compute_digest("range-proof/salts", self._random_seed))
        words = np.frombuffer(stream.digest(4 * SALT_WORD_COUNT * self._parameters.column_count), "<u4")
        return words.reshape(-1, SALT_WORD_COUNT)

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
    """The checks of one decoded proof, which is valid if all of them pass."""

    def __init__(
        self,
        circuit: Circuit,
        commitment: bytes,
        challenge_seed: bytes,
        fingerprint: FieldVector,
        proof: Proof,
    ) -> None:
        self._circuit = circuit
        self._parameters = circuit.parameters
        self._commitment = commitment
        self._fingerprint = fingerprint
        self._proof = proof
        self._transcript = Transcript(circuit, commitment, challenge_seed, fingerprint)
        self._output_factor = self._transcript.draw_output_factor(proof.mask_fingerprint, proof.quotient)
        self._transcript.absorb_response(proof.response)
        self._queries = self._transcript.draw_queries(int(proof.nonce[0]))

    def get_checks(self) -> tuple[Callable[[], bool], ...]:
        return (
            self.check_nonce,
            self.check_fingerprint,
            self.check_paths,
            self.check_proximity,
            self.check_constraints,
        )

    def check_nonce(self) -> bool:
        return self._transcript.verify_nonce(int(self._proof.nonce[0]))

    def check_fingerprint(self) -> bool:
        """The response's slots have the fingerprint that the first message and the statement imply."""
        output_part = multiply_extension_elements(self._output_factor, self._fingerprint.copy())
        expected = add_vectors(self._proof.mask_fingerprint, output_part)
        return np.array_equal(self._transcript.compute_slot_fingerprint(self._proof.response), expected)

    def check_paths(self) -> bool:
        """The opened columns are the committed ones."""
        leaves = hash_leaves(self._proof.salts, self._proof.columns)
        roots = compute_roots(leaves, self._queries, self._proof.paths)
        return compute_commitment(self._circuit, roots) == self._commitment

    def check_proximity(self) -> bool:
        """The response is the weighted sum of the rows at each opened column."""
        weights = _combine_weights(self._transcript, self._output_factor)
        expected = compute_inner_products(self._proof.columns, weights)
        return np.array_equal(self._evaluate_at_queries(self._proof.response), expected)

    def check_constraints(self) -> bool:
        """The unmasked quotient times Z is the weighted sum of the constraints at each opened column."""
        parameters, columns = self._parameters, self._proof.columns
        points = get_points(parameters.domain_start + parameters.column_count)[
            parameters.domain_start + self._queries
        ]
        shifts = raise_elements(points, parameters.mask_shift)[:, np.newaxis]
        masks = add_vectors(columns[:, _LOWER_MASK], multiply_vectors(columns[:, _UPPER_MASK], shifts))
        quotients = subtract_vectors(self._evaluate_at_queries(self._proof.quotient), masks)
        public_values = self._evaluate_at_queries(self._circuit.constraint_system.public_polynomials)
        return np.array_equal(
            multiply_vectors(quotients, _evaluate_vanishing_polynomial(points, parameters.row_length)),
            _combine_constraints(self._circuit, self._transcript, columns, public_values),
        )

    def _evaluate_at_queries(self, polynomials: FieldMatrix) -> FieldMatrix:
        parameters = self._parameters
        indexes = parameters.domain_start + self._queries
        return evaluate_samples(polynomials, indexes, parameters.row_length, 1 << parameters.tree_depth)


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
    return all(check() for check in verifier.get_checks())


def _combine_weights(transcript: Transcript, output_factor: FieldVector) -> FieldMatrix:
    """Return the weight of each committed row in the response."""
    output_weights = scale_extension_vector(transcript.output_weights, output_factor)
    return add_vectors(transcript.proximity_weights, output_weights)


def _combine_constraints(
    circuit: Circuit, transcript: Transcript, columns: FieldMatrix, public_values: FieldMatrix
) -> FieldMatrix:
    """Return the weighted sum of the constraints at each point; all matrices have one row per point."""
    system = circuit.constraint_system
    values = system.evaluate_constraints(columns[:, : system.row_count].T, public_values.T)
    return multiply_matrices(transcript.constraint_weights, values).T


def _evaluate_vanishing_polynomial(points: FieldVector, row_length: int) -> FieldMatrix:
    """Return Z at `points`, none of which is a slot or zero, as a matrix with one row per point."""
    return raise_elements(points, row_length)[:, np.newaxis] - np.uint32(1)


@lru_cache(maxsize=8)
def _invert_vanishing_values(start: int, count: int, row_length: int) -> FieldMatrix:
    values = _evaluate_vanishing_polynomial(get_points(start + count)[start : start + count], row_length)
    return raise_elements(values.ravel(), MODULUS - 2)[:, np.newaxis]
