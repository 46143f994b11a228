"""The wire format of a range proof: the fields of `Proof` in order, as little-endian 32-bit words.

A proof contains no lengths or indexes. Every shape follows from the parameters of the circuit.
"""

import math
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from peermean.crypto.batch_hashing import DIGEST_WORD_COUNT, WordMatrix, WordVector
from peermean.crypto.extension import EXTENSION_DEGREE
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, decode_vector, encode_vector
from peermean.crypto.proof_parameters import ProofParameters


class Proof(NamedTuple):
    """`response` is an extension vector of coefficients; `columns` and `paths` have one column per query."""

    test_fingerprint: FieldVector
    response: FieldMatrix
    columns: FieldMatrix
    paths: WordMatrix
    nonce: WordVector


def encode_proof(proof: Proof) -> bytes:
    return b"".join(map(encode_vector, proof))


def decode_proof(parameters: ProofParameters, data: bytes) -> Proof:
    """Raise ValueError if `data` has the wrong length or a field element is not canonical."""
    if len(data) != parameters.proof_size:
        raise ValueError(f"proof has {len(data)} bytes, expected {parameters.proof_size}")
    element_count, fields = _locate_fields(parameters)
    elements = decode_vector(memoryview(data)[: ELEMENT_SIZE * element_count], element_count)
    return Proof(*[np.ndarray(shape, elements.dtype, data, offset) for shape, offset in fields])


@lru_cache(maxsize=64)
def _locate_fields(parameters: ProofParameters) -> tuple[int, list[tuple[tuple[int, ...], int]]]:
    """Return the number of leading words that are field elements, and each field's shape and byte offset."""
    element_shapes = [
        (EXTENSION_DEGREE,),
        (EXTENSION_DEGREE, parameters.dimension),
        (parameters.row_count, parameters.query_count),
    ]
    shapes = [*element_shapes, (parameters.tree_depth * DIGEST_WORD_COUNT, parameters.query_count), (1,)]
    offsets = accumulate((ELEMENT_SIZE * math.prod(shape) for shape in shapes[:-1]), initial=0)
    return sum(map(math.prod, element_shapes)), list(zip(shapes, offsets, strict=True))
