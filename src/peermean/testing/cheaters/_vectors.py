"""The error that cheaters try to add to the sum."""

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, decode_vector, encode_vector

OFFSET = 1_000_000


def add_offset(vector: FieldVector) -> FieldVector:
    return add_vectors(vector, np.full_like(vector, OFFSET))


def add_offset_to_payload(payload: bytes, length: int) -> bytes:
    return encode_vector(add_offset(decode_vector(payload, length)))
