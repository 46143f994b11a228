"""The verifier's challenges in a range proof, derived by the Fiat-Shamir transform.

Each challenge hashes the statement, the parameters and every earlier message, under its own domain.
The prover and the verifier call the methods of `Transcript` in the order of their definition.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix
from peermean.crypto.circuit import Circuit
from peermean.crypto.extension import (
    EXTENSION_DEGREE,
    compute_extension_inner_product,
    compute_extension_powers,
)
from peermean.crypto.field import FieldMatrix, FieldVector, encode_vector, expand_seed
from peermean.crypto.fingerprint import derive_point
from peermean.crypto.hashing import compute_digest
from peermean.crypto.polynomials import evaluate_polynomials

# A nonce selects one block of a BLAKE3 output stream, so each trial costs one compression.
_TRIAL_SIZE = 64
_TRIALS_PER_BATCH = 512


def compute_commitment(circuit: Circuit, roots: WordMatrix) -> bytes:
    """Bind the roots of the Merkle forest to the statement and the parameters."""
    statement = (circuit.constraint_system.digest, circuit.parameters)
    return compute_digest("range-proof/commitment", statement, encode_vector(roots))


class Transcript:
    """The challenges of one proof.

    `row_weights` and `constraint_weights` are random extension vectors. `output_weights` combines the
    slot fingerprints of the witness rows into the fingerprint of the output vector.
    """

    def __init__(
        self, circuit: Circuit, commitment: bytes, challenge_seed: bytes, fingerprint: FieldVector
    ) -> None:
        system = circuit.constraint_system
        self._parameters = circuit.parameters
        self._state = compute_digest(
            "range-proof/statement", commitment, challenge_seed, encode_vector(fingerprint)
        )
        point = derive_point(challenge_seed)
        self._slot_weights = compute_extension_powers(point, system.row_length)
        self.output_weights = system.compute_row_weights(point)
        self.row_weights = self._draw_extension_vector("rows", system.row_count)
        self.constraint_weights = self._draw_extension_vector("constraints", system.constraint_count)

    def compute_slot_fingerprint(self, polynomial: FieldMatrix) -> FieldVector:
        """Fingerprint the values that an extension polynomial takes on the slots."""
        row_length = self._parameters.row_length
        slot_values = evaluate_polynomials(polynomial, 0, row_length, row_length)
        return compute_extension_inner_product(slot_values.T, self._slot_weights)

    def draw_output_factor(self, test_fingerprint: FieldVector) -> FieldVector:
        """Absorb the first message, and return the factor of the output polynomial in the response."""
        self._state = compute_digest("range-proof/test", self._state, encode_vector(test_fingerprint))
        return self._draw_extension_vector("output-factor", 1).ravel()

    def absorb_response(self, response: FieldMatrix) -> None:
        self._state = compute_digest("range-proof/response", self._state, encode_vector(response))

    def find_nonce(self) -> int:
        """Return the first valid nonce, after 2^grinding_bits trials on average."""
        start = 0
        while not (is_valid := self._test_nonces(start, _TRIALS_PER_BATCH)).any():
            start += _TRIALS_PER_BATCH
        return start + int(is_valid.argmax())

    def verify_nonce(self, nonce: int) -> bool:
        return bool(self._test_nonces(nonce, 1)[0])

    def draw_queries(self, nonce: int) -> NDArray[np.int64]:
        """Return one uniform column index from each Merkle tree, so no index repeats."""
        query_count, tree_depth = self._parameters.query_count, self._parameters.tree_depth
        stream = blake3(compute_digest("range-proof/queries", self._state, nonce))
        words = np.frombuffer(stream.digest(2 * query_count), "<u2")
        queries = np.arange(query_count, dtype=np.int64) << tree_depth
        queries += words % (1 << tree_depth)
        return queries

    def _test_nonces(self, start: int, count: int) -> NDArray[np.bool_]:
        stream = blake3(b"range-proof/grinding", key=self._state)
        blocks = np.frombuffer(stream.digest(_TRIAL_SIZE * count, seek=_TRIAL_SIZE * start), "<u4")
        first_words: NDArray[np.uint32] = blocks.reshape(count, -1)[:, 0]
        return first_words < 1 << (32 - self._parameters.grinding_bits)

    def _draw_extension_vector(self, purpose: str, length: int) -> FieldMatrix:
        seed = compute_digest("range-proof/weights", self._state, purpose)
        return expand_seed(seed, EXTENSION_DEGREE * length).reshape(EXTENSION_DEGREE, length)
