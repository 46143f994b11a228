"""A zero-knowledge proof that a committed vector satisfies a circuit and has a given fingerprint.

The construction is Ligero (Ames, Hazay, Ishai and Venkitasubramaniam) under the Fiat-Shamir transform;
docs/range-proof.md has the soundness and zero-knowledge arguments.

Commitment. Each witness row is interpolated on the slots, a subgroup with vanishing polynomial Z, and
Z times `cofactor_length` random coefficients is added. A random polynomial M over the extension field
follows. All are evaluated on points outside the slots, and each column is a Merkle leaf.

With the weights of `Transcript`, the rows define two polynomials:

    test   = M + (randomly weighted rows) + (randomly weighted constraints) / Z
    output = the combination of rows whose slot fingerprint is the fingerprint of the output vector

Proof.
1. The prover sends the slot fingerprint of `test`, and receives `output_factor`.
2. It sends response = test + output_factor * output.
3. A proof-of-work nonce selects one column of each tree, whose witness rows the prover opens.

The verifier checks the response's slot fingerprint. It solves the response for M at each opened column, and
checks that the completed columns are the committed ones.

Departures from the paper:
- One response serves as the proximity, linear and quadratic test. The constraints' quotient is a
  polynomial only if they hold on the slots, and the fingerprint's coefficients are a tensor product.
- Constraints relate only values in the same slot, so no row is a permuted copy of another.
- Queries are stratified, which makes the length of a proof constant.
- One more random coefficient per row replaces the salts of the leaves.
"""

from functools import lru_cache

import numpy as np

from peermean.crypto.batch_hashing import WordMatrix, WordVector
from peermean.crypto.circuit import BLINDING_LENGTH, Circuit, Witness
from peermean.crypto.extension import EXTENSION_DEGREE, multiply_extension_elements, scale_extension_vector
from peermean.crypto.field import (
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
from peermean.crypto.proof_parameters import MAX_SLICE_LENGTH, ProofParameters
from peermean.crypto.proof_transcript import Transcript, compute_commitment

# The prover keeps the Merkle levels from this height on, and recomputes lower ones around each query.
_RETAINED_HEIGHT = 3


class Prover:
    """Commits to `witness`, and proves it under one challenge.

    `random_seed` must be secret, and used for one witness only. An invalid witness raises no error; its
    proof is rejected. Between the commitment and the proof, the prover keeps the rows' polynomials and the
    upper Merkle levels. The codeword is several times larger, and is evaluated again where needed.
    """

    def __init__(self, circuit: Circuit, witness: Witness, random_seed: bytes) -> None:
        self._circuit = circuit
        self._parameters = circuit.parameters
        self._random_seed = random_seed
        self._challenge_seed: bytes | None = None
        rows = self._build_rows(witness)
        self.output = circuit.constraint_system.compute_output(rows)
        self._polynomials = self._build_polynomials(rows)
        del rows
        *self._upper_levels, roots = self._build_upper_levels(self._polynomials)
        self.commitment = compute_commitment(circuit, roots)

    def prove(self, challenge_seed: bytes) -> bytes:
        """Prove the fingerprint of `output` under `circuit.create_challenge(challenge_seed)`."""
        if self._challenge_seed not in (None, challenge_seed):
            raise ValueError("a proof for a second challenge_seed would reveal the witness")
        self._challenge_seed = challenge_seed
        fingerprint = self._circuit.create_challenge(challenge_seed).compute_fingerprint(self.output)
        transcript = Transcript(self._circuit, self.commitment, challenge_seed, fingerprint)
        polynomials = self._polynomials
        test_fingerprint, response = self._compute_response(transcript, polynomials)
        transcript.absorb_response(response)
        nonce = self._find_nonce(transcript)
        opening = self._open_columns(polynomials, transcript.draw_queries(nonce))
        return encode_proof(Proof(test_fingerprint, response, *opening, np.array([nonce], np.uint32)))

    def _build_rows(self, witness: Witness) -> FieldMatrix:
        return self._circuit.build_rows(witness, self._draw_matrix("blinding", 1, BLINDING_LENGTH)[0])

    def _build_polynomials(self, rows: FieldMatrix) -> FieldMatrix:
        """Return the coefficients of the witness rows, followed by those of the coordinates of M."""
        parameters = self._parameters
        (row_count, row_length), cofactor_length = rows.shape, parameters.cofactor_length
        polynomials = np.zeros((row_count + EXTENSION_DEGREE, parameters.dimension), np.uint32)
        polynomials[row_count:] = self._draw_matrix("mask", EXTENSION_DEGREE, parameters.dimension)
        coefficients = polynomials[:row_count]
        step = MAX_SLICE_LENGTH // row_length
        for start in range(0, row_count, step):
            coefficients[start : start + step, :row_length] = interpolate_polynomials(
                rows[start : start + step]
            )
        # Add cofactors * Z, where Z = X^row_length - 1.
        cofactors = self._draw_matrix("cofactors", row_count, cofactor_length)
        coefficients[:, row_length : row_length + cofactor_length] = cofactors
        coefficients[:, :cofactor_length] = subtract_vectors(coefficients[:, :cofactor_length], cofactors)
        return polynomials

    def _build_upper_levels(self, polynomials: FieldMatrix) -> list[WordMatrix]:
        """Return the levels from `_RETAINED_HEIGHT` on. Each slice of columns fits the processor's cache."""
        parameters = self._parameters
        batches = []
        for start in range(0, parameters.column_count, parameters.slice_width):
            start += parameters.domain_start
            leaves = hash_leaves(evaluate_polynomials(polynomials, start, parameters.slice_width))
            batches.append(build_levels(leaves, 0, _RETAINED_HEIGHT)[-1])
        return build_levels(np.concatenate(batches, axis=1), _RETAINED_HEIGHT, parameters.tree_depth)

    def _compute_response(
        self, transcript: Transcript, polynomials: FieldMatrix
    ) -> tuple[FieldVector, FieldMatrix]:
        """Return the slot fingerprint of the test polynomial, and the response."""
        rows, mask = polynomials[:-EXTENSION_DEGREE], polynomials[-EXTENSION_DEGREE:]
        masked_rows = add_vectors(mask, multiply_matrices(transcript.row_weights, rows))
        test = add_vectors(masked_rows, self._interpolate_quotient(transcript, rows))
        test_fingerprint = transcript.compute_slot_fingerprint(test)
        output_factor = transcript.draw_output_factor(test_fingerprint)
        output_weights = scale_extension_vector(transcript.output_weights, output_factor)
        return test_fingerprint, add_vectors(test, multiply_matrices(output_weights, rows))

    def _interpolate_quotient(self, transcript: Transcript, polynomials: FieldMatrix) -> FieldMatrix:
        start, size = self._parameters.domain_start, self._parameters.interpolation_size
        batch_size = min(self._parameters.slice_width, size)
        public_polynomials = self._circuit.constraint_system.public_polynomials
        batches = [
            _evaluate_quotient(
                self._circuit,
                transcript,
                np.arange(offset, offset + batch_size, dtype=np.uint32),
                evaluate_polynomials(polynomials, start + offset, batch_size),
                evaluate_polynomials(public_polynomials, start + offset, batch_size),
            )
            for offset in range(0, size, batch_size)
        ]
        return interpolate_polynomials(np.concatenate(batches, axis=1), start)[
            :, : self._parameters.dimension
        ]

    def _find_nonce(self, transcript: Transcript) -> int:
        return transcript.find_nonce()

    def _open_columns(self, polynomials: FieldMatrix, queries: WordVector) -> tuple[FieldMatrix, WordMatrix]:
        """Return the witness rows of the columns `queries`, and their authentication paths."""
        subtree_size = 1 << _RETAINED_HEIGHT
        columns = _evaluate_at_queries(self._parameters, polynomials, queries, _RETAINED_HEIGHT)
        indexes = np.arange(0, columns.shape[1], subtree_size, dtype=np.uint32) + queries % subtree_size
        paths = get_paths(build_levels(hash_leaves(columns), 0, _RETAINED_HEIGHT - 1), indexes)
        paths += get_paths(self._upper_levels, queries // subtree_size)
        return columns[:-EXTENSION_DEGREE].take(indexes, axis=1), np.concatenate(paths)

    def _draw_matrix(self, purpose: str, row_count: int, column_count: int) -> FieldMatrix:
        seed = compute_digest("range-proof/randomness", self._random_seed, purpose)
        return expand_seed(seed, row_count * column_count).reshape(row_count, column_count)


class Verifier:
    """The checks of one decoded proof, which is valid if all three pass."""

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
        self._fingerprint = np.ascontiguousarray(fingerprint, np.uint32)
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
        return self.transcript.compute_slot_fingerprint(self._proof.response).tobytes() == expected.tobytes()

    def verify_columns(self) -> bool:
        """Check that the opened columns, with the values of M that the response implies, are committed."""
        leaves = hash_leaves(np.concatenate((self._proof.columns, self.solve_mask())))
        roots = compute_roots(leaves, self.queries, self._proof.paths)
        return compute_commitment(self._circuit, roots) == self._commitment

    def solve_mask(self) -> FieldMatrix:
        """Return the only values of M with which the opened columns agree with the response."""
        circuit, proof, transcript = self._circuit, self._proof, self.transcript
        public_polynomials = circuit.constraint_system.public_polynomials
        public_columns = _evaluate_at_queries(circuit.parameters, public_polynomials, self.queries)
        quotient = _evaluate_quotient(circuit, transcript, self.queries, proof.columns, public_columns)
        output_weights = scale_extension_vector(transcript.output_weights, self._output_factor)
        weighted_rows = multiply_matrices(add_vectors(transcript.row_weights, output_weights), proof.columns)
        response = _evaluate_at_queries(circuit.parameters, proof.response, self.queries)
        return subtract_vectors(response, add_vectors(quotient, weighted_rows))


def verify_proof(
    circuit: Circuit, commitment: bytes, challenge_seed: bytes, fingerprint: FieldVector, proof: bytes
) -> bool:
    """Return whether the vector in `commitment` satisfies `circuit` and has `fingerprint`.

    `challenge_seed` must be derived from `commitment`, and from the commitments to all vectors whose
    fingerprints the caller combined into `fingerprint`. Malformed input is rejected without an error.
    """
    if fingerprint.shape != (EXTENSION_DEGREE,) or max(fingerprint.tolist()) >= MODULUS:
        return False
    try:
        decoded_proof = decode_proof(circuit.parameters, proof)
    except ValueError:
        return False
    verifier = Verifier(circuit, commitment, challenge_seed, fingerprint, decoded_proof)
    return verifier.verify_nonce() and verifier.verify_fingerprint() and verifier.verify_columns()


def _evaluate_quotient(
    circuit: Circuit,
    transcript: Transcript,
    column_indexes: WordVector,
    columns: FieldMatrix,
    public_columns: FieldMatrix,
) -> FieldMatrix:
    """Return the weighted constraints divided by Z at `column_indexes`, as an extension vector."""
    constraints = circuit.constraint_system.evaluate_constraints(columns, public_columns)
    return multiply_vectors(
        multiply_matrices(transcript.constraint_weights, constraints),
        _invert_vanishing_polynomial(circuit.parameters).take(column_indexes),
    )


def _evaluate_at_queries(
    parameters: ProofParameters, polynomials: FieldMatrix, queries: WordVector, height: int = 0
) -> FieldMatrix:
    """Evaluate on the columns of each subtree of `height` that contains one of `queries`."""
    return evaluate_samples(polynomials, parameters.domain_start, queries, parameters.tree_depth, height)


@lru_cache(maxsize=8)
def _invert_vanishing_polynomial(parameters: ProofParameters) -> FieldVector:
    """Return 1 / Z on each column. It is constant on each coset of the slots."""
    end = parameters.domain_start + parameters.column_count
    points = get_points(end)[parameters.domain_start : end : parameters.row_length].tolist()
    inverses = [pow(pow(point, parameters.row_length, MODULUS) - 1, -1, MODULUS) for point in points]
    return np.array(inverses, np.uint32).repeat(parameters.row_length)
