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
    sum_vectors,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.merkle import build_levels, compute_roots, get_paths, hash_leaves, hash_leaves_in_parts
from peermean.crypto.polynomials import (
    evaluate_polynomials,
    evaluate_samples,
    get_points,
    interpolate_on_two_cosets,
    interpolate_polynomials,
)
from peermean.crypto.proof_encoding import Proof, decode_proof, encode_proof
from peermean.crypto.proof_parameters import ProofParameters
from peermean.crypto.proof_transcript import Transcript, compute_commitment
from peermean.crypto.simd import PACK_SIZE


class Prover:
    """Commits to `witness`, and proves it under one challenge.

    `random_seed` must be secret, and used for one witness only. An invalid witness raises no error; its
    proof is rejected. Between the commitment and the proof, the prover keeps the rows' polynomials and the
    Merkle leaves. The codeword is several times larger, and is evaluated again where needed.
    """

    def __init__(self, circuit: Circuit, witness: Witness, random_seed: bytes) -> None:
        self._circuit = circuit
        self._parameters = circuit.parameters
        self._random_seed = random_seed
        self._challenge_seed: bytes | None = None
        self._polynomials = np.empty(
            (self._parameters.row_count + EXTENSION_DEGREE, self._parameters.dimension), np.uint32
        )
        rows = self._build_rows(witness)
        self.output = circuit.constraint_system.compute_output(rows)
        self._polynomials = self._build_polynomials(rows)
        self._leaves = self._hash_codeword(self._polynomials)
        roots = build_levels(self._leaves, self._parameters.tree_depth)[-1]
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
        """The rows occupy the end of `_polynomials`, so polynomial i overwrites only rows up to i."""
        row_count, row_length = self._parameters.row_count, self._parameters.row_length
        rows = self._polynomials.ravel()[-row_count * row_length :].reshape(row_count, row_length)
        return self._circuit.build_rows(witness, self._draw_matrix("blinding", 1, BLINDING_LENGTH)[0], rows)

    def _build_polynomials(self, rows: FieldMatrix) -> FieldMatrix:
        """Return the coefficients of the witness rows, followed by those of the coordinates of M."""
        parameters, polynomials = self._parameters, self._polynomials
        (row_count, row_length), cofactor_length = rows.shape, parameters.cofactor_length
        coefficients, step = polynomials[:row_count], parameters.slice_row_count
        for start in range(0, row_count, step):
            coefficients[start : start + step, :row_length] = interpolate_polynomials(
                rows[start : start + step]
            )
        # Add cofactors * Z, where Z = X^row_length - 1.
        cofactors = self._draw_matrix("cofactors", row_count, cofactor_length)
        coefficients[:, row_length : row_length + cofactor_length] = cofactors
        coefficients[:, row_length + cofactor_length :] = 0
        coefficients[:, :cofactor_length] = subtract_vectors(coefficients[:, :cofactor_length], cofactors)
        polynomials[row_count:] = self._draw_matrix("mask", EXTENSION_DEGREE, parameters.dimension)
        return polynomials

    def _hash_codeword(self, polynomials: FieldMatrix) -> WordMatrix:
        """Return the Merkle leaves. Each slice, a few rows on one coset, fits the processor's cache."""
        parameters, row_count, step = self._parameters, len(polynomials), self._parameters.slice_row_count
        start, end, leaves = parameters.domain_start, parameters.domain_start + parameters.column_count, []
        while start < end:
            size = min(1 << (end - start).bit_length() - 1, parameters.slice_width)
            slices = (polynomials[row : row + step] for row in range(0, row_count, step))
            parts = (evaluate_polynomials(rows, start, size) for rows in slices)
            leaves.append(hash_leaves_in_parts(parts, row_count, size))
            start += size
        return np.concatenate(leaves, axis=1)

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
        """The quotient is evaluated on two cosets, because its degree is just above a power of two."""
        parameters, system = self._parameters, self._circuit.constraint_system
        start, first_size = parameters.domain_start, parameters.interpolation_size // 2
        second_size = max(1 << (parameters.dimension - first_size - 1).bit_length(), 2 * PACK_SIZE)
        parts, quotients = system.split_constraints(parameters.slice_row_count), []
        for offset, size in ((0, first_size), (first_size, second_size)):
            public_values = evaluate_polynomials(system.public_polynomials, start + offset, size)
            total = sum_vectors(
                part.compute_weighted_sum(
                    transcript.constraint_weights,
                    evaluate_polynomials(polynomials[part.rows], start + offset, size),
                    public_values,
                )
                for part in parts
            )
            quotients.append(
                multiply_vectors(total, _invert_vanishing_polynomial(parameters)[offset:][:size])
            )
        return interpolate_on_two_cosets(quotients[0], quotients[1], start)[:, : parameters.dimension]

    def _find_nonce(self, transcript: Transcript) -> int:
        return transcript.find_nonce()

    def _open_columns(self, polynomials: FieldMatrix, queries: WordVector) -> tuple[FieldMatrix, WordMatrix]:
        """Return the witness rows of the columns `queries`, and their authentication paths."""
        columns = _evaluate_at_queries(self._parameters, polynomials[:-EXTENSION_DEGREE], queries)
        levels = build_levels(self._leaves, self._parameters.tree_depth - 1)
        return columns, np.concatenate(get_paths(levels, queries))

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
        total = circuit.constraint_system.constraints.compute_weighted_sum(
            transcript.constraint_weights, proof.columns, public_columns
        )
        quotient = multiply_vectors(
            total, _invert_vanishing_polynomial(circuit.parameters).take(self.queries)
        )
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


def _evaluate_at_queries(
    parameters: ProofParameters, polynomials: FieldMatrix, queries: WordVector
) -> FieldMatrix:
    return evaluate_samples(polynomials, parameters.domain_start, queries, parameters.tree_depth)


@lru_cache(maxsize=8)
def _invert_vanishing_polynomial(parameters: ProofParameters) -> FieldVector:
    """Return 1 / Z on each column. It is constant on each coset of the slots."""
    end = parameters.domain_start + parameters.column_count
    points = get_points(end)[parameters.domain_start : end : parameters.row_length].tolist()
    inverses = [pow(pow(point, parameters.row_length, MODULUS) - 1, -1, MODULUS) for point in points]
    return np.array(inverses, np.uint32).repeat(parameters.row_length)
