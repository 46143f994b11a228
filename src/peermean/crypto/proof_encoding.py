"""The wire format of a range proof: the fields of `Proof` in order, as little-endian 32-bit words.

A proof contains no lengths or indexes. Every shape follows from the parameters of the circuit.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT, WordMatrix
from peermean.crypto.extension import EXTENSION_DEGREE
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, decode_vector, encode_vector
from peermean.crypto.proof_parameters import SALT_WORD_COUNT, ProofParameters


class Proof(NamedTuple):
    """`response` has one row per coefficient; `columns` and `salts` have one row per query."""

    test_fingerprint: FieldVector
    response: FieldMatrix
    columns: FieldMatrix
    salts: WordMatrix
    paths: NDArray[np.uint32]
    nonce: NDArray[np.uint32]


def encode_proof(proof: Proof) -> bytes:
    return b"".join(map(encode_vector, proof))


def decode_proof(parameters: ProofParameters, data: bytes) -> Proof:
    """Raise ValueError if `data` has the wrong length or a field element is not canonical."""
    if len(data) != parameters.proof_size:
        raise ValueError(f"proof has {len(data)} bytes, expected {parameters.proof_size}")
    element_shapes = [
        (EXTENSION_DEGREE,),
        (parameters.dimension, EXTENSION_DEGREE),
        (parameters.query_count, parameters.committed_row_count),
    ]
    word_shapes = [
        (parameters.query_count, SALT_WORD_COUNT),
        (parameters.tree_depth, parameters.query_count, DIGEST_WORD_COUNT),
        (1,),
    ]
    element_count = sum(map(math.prod, element_shapes))
    elements = decode_vector(memoryview(data)[: ELEMENT_SIZE * element_count], element_count)
    words = np.frombuffer(data, elements.dtype, offset=elements.nbytes)
    return Proof(*_split_words(elements, element_shapes), *_split_words(words, word_shapes))


def _split_words(words: NDArray[np.uint32], shapes: list[tuple[int, ...]]) -> list[NDArray[np.uint32]]:
    arrays = []
    for shape in shapes:
        size = math.prod(shape)
        arrays.append(words[:size].reshape(shape))
        words = words[size:]
    return arrays
