"""The error that cheaters try to add to the sum."""

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors

OFFSET = 1_000_000


def add_offset(vector: FieldVector) -> FieldVector:
    return add_vectors(vector, np.full_like(vector, OFFSET))
