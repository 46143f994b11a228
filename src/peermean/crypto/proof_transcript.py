"""The verifier's challenges in a range proof, derived by the Fiat-Shamir transform.

Each challenge hashes the statement, the parameters and every earlier message.
The prover and the verifier call the methods of `Transcript` in the order of their definition.
"""

import numpy as np
from blake3 import blake3

from peermean.crypto.batch_hashing import WordMatrix, WordVector, decode_key, find_stream_block
from peermean.crypto.circuit import Circuit
from peermean.crypto.extension import EXTENSION_DEGREE, evaluate_extension_polynomial
from peermean.crypto.field import FieldMatrix, FieldVector, encode_vector, expand_seed
from peermean.crypto.fingerprint import derive_point
from peermean.crypto.hashing import compute_digest
from peermean.crypto.polynomials import evaluate_polynomials

_WORD_RANGE = 2**32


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
        self._point = derive_point(challenge_seed)
        self.output_weights = system.compute_row_weights(self._point)
        weights = expand_seed(self._state, EXTENSION_DEGREE * (system.row_count + system.constraint_count))
        self.row_weights = weights[: EXTENSION_DEGREE * system.row_count].reshape(EXTENSION_DEGREE, -1)
        self.constraint_weights = weights[self.row_weights.size :].reshape(EXTENSION_DEGREE, -1)

    def compute_slot_fingerprint(self, polynomial: FieldMatrix) -> FieldVector:
        """Fingerprint the values that an extension polynomial takes on the slots."""
        slot_values = evaluate_polynomials(polynomial, 0, self._parameters.row_length)
        return evaluate_extension_polynomial(slot_values, self._point)

    def draw_output_factor(self, test_fingerprint: FieldVector) -> FieldVector:
        """Absorb the first message, and return the factor of the output polynomial in the response."""
        self._state = compute_digest("range-proof/test", self._state, encode_vector(test_fingerprint))
        return expand_seed(self._state, EXTENSION_DEGREE)

    def absorb_response(self, response: FieldMatrix) -> None:
        self._state = compute_digest("range-proof/response", self._state, encode_vector(response))

    def find_nonce(self) -> int:
        """Return the first valid nonce, after 2^grinding_bits trials on average."""
        return self._search_nonces(0, _WORD_RANGE)

    def verify_nonce(self, nonce: int) -> bool:
        return self._search_nonces(nonce, nonce + 1) == nonce

    def draw_queries(self, nonce: int) -> WordVector:
        """Return one uniform column index from each Merkle tree, so no index repeats."""
        query_count, leaf_count = self._parameters.query_count, 1 << self._parameters.tree_depth
        stream = blake3(compute_digest("range-proof/queries", self._state, nonce))
        queries = np.arange(0, query_count * leaf_count, leaf_count, dtype=np.uint32)
        queries += np.frombuffer(stream.digest(queries.nbytes), "<u4") & leaf_count - 1
        return queries

    def _search_nonces(self, start: int, stop: int) -> int:
        """A nonce selects one block of a BLAKE3 output stream, so each trial costs one compression."""
        return find_stream_block(
            decode_key(self._state), _WORD_RANGE >> self._parameters.grinding_bits, start, stop
        )
