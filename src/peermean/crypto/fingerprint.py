"""Linear fingerprints of field vectors.

The fingerprint of `x` is the sum of x[i] * z^i at a challenge point z in the degree-4 extension. It
is linear over the base field.

Binding: two different vectors that are fixed before the challenge have the same fingerprint with
probability below length / 2^122.

Hiding: z lies in no proper subfield, so its minimal polynomial has degree 4, and a fingerprint is
the remainder of `x` modulo that polynomial. By the Chinese remainder theorem, 4 * m consecutive
uniform elements in `x` make its fingerprints under any m challenges independent of the other
elements, even if an adversary chooses the challenges.

The coefficients are a tensor product at every offset and row length: z^(offset + i) is
z^offset * z^i. The range proof relies on that to fingerprint rows that start at any output position.
"""

import numpy as np

from peermean.crypto.extension import (
    EXTENSION_DEGREE,
    compute_extension_powers,
    multiply_extension_elements,
)
from peermean.crypto.field import FieldMatrix, FieldVector, expand_seed
from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    add_elements,
    compile_kernel,
    compute_inner_product,
)

FINGERPRINT_LENGTH = EXTENSION_DEGREE
DEFAULT_ROW_LENGTH = 256


def derive_point(seed: bytes) -> FieldVector:
    """Return the challenge point z that `seed` selects."""
    point = expand_seed(compute_digest("fingerprint-point", seed), EXTENSION_DEGREE)
    # The proper subfields contain only elements of the form a + b * X^2.
    point[1] = point[1] or 1
    return point


class Challenge:
    """The fingerprint function that `seed` selects, for vectors of `length` elements.

    `row_length` is the number of powers of z that are precomputed. It trades construction time
    and memory against evaluation time, and has no effect on the fingerprints.
    """

    def __init__(self, seed: bytes, length: int, row_length: int = DEFAULT_ROW_LENGTH) -> None:
        self.length = length
        self._powers = compute_extension_powers(derive_point(seed), max(min(row_length, length), 1) + 1)

    def compute_fingerprint(self, vector: FieldVector) -> FieldVector:
        """Return the 4 coordinates of the fingerprint of `vector`."""
        if vector.shape != (self.length,):
            raise ValueError(f"vector has shape {vector.shape}, expected length {self.length}")
        return _evaluate_vector(np.ascontiguousarray(vector), self._powers)

    def compute_fingerprints(self, matrix: FieldMatrix) -> FieldMatrix:
        """Return the fingerprint of each row of `matrix`, as a row of 4 coordinates."""
        if matrix.shape[1:] != (self.length,):
            raise ValueError(f"matrix has shape {matrix.shape}, expected rows of length {self.length}")
        return _evaluate_rows(np.ascontiguousarray(matrix), self._powers)


@compile_kernel(INPUT_VECTOR, INPUT_MATRIX)
def _evaluate_vector(vector: FieldVector, powers: FieldMatrix) -> FieldVector:
    """Apply Horner's rule to segments of `vector`; the last column of `powers` is the multiplier."""
    segment_length = powers.shape[1] - 1
    multiplier = powers[:, segment_length].copy()
    last_start = (len(vector) - 1) // segment_length * segment_length
    fingerprint = np.zeros(EXTENSION_DEGREE, np.uint32)
    for start in range(last_start, -1, -segment_length):
        segment = vector[start : start + segment_length]
        if start < last_start:
            fingerprint = multiply_extension_elements(fingerprint, multiplier)
        for coordinate in range(EXTENSION_DEGREE):
            segment_value = compute_inner_product(segment, powers[coordinate])
            fingerprint[coordinate] = add_elements(fingerprint[coordinate], segment_value)
    return fingerprint


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX)
def _evaluate_rows(matrix: FieldMatrix, powers: FieldMatrix) -> FieldMatrix:
    fingerprints = np.empty((len(matrix), EXTENSION_DEGREE), np.uint32)
    for row_index in range(len(matrix)):
        fingerprints[row_index] = _evaluate_vector(matrix[row_index], powers)
    return fingerprints
