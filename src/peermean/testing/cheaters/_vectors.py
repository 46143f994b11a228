"""The error that cheaters try to add to the sum."""

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, encode_vector
from peermean.protocol.dealing.items import Payload, expand_payload

OFFSET = 1_000_000


def add_offset(vector: FieldVector) -> FieldVector:
    return add_vectors(vector, np.full_like(vector, OFFSET))


def add_offset_to_payload(payload: Payload, length: int) -> bytes:
    return encode_vector(add_offset(expand_payload(payload, length)))
