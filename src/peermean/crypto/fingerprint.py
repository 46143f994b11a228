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

from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.extension import (
    EXTENSION_DEGREE,
    compute_extension_powers,
    multiply_extension_elements,
)
from peermean.crypto.field import FieldMatrix, FieldVector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.modular import (
    BYTES,
    INPUT_INDEXES,
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MODULUS,
    MONTGOMERY_RADIX,
    add_elements,
    compile_kernel,
    compute_inner_product,
)
from peermean.crypto.simd import PACK_SIZE, accumulate_products, broadcast_word, load_pack, store_pack

FINGERPRINT_LENGTH = EXTENSION_DEGREE
_POINT_KEY = compute_digest("fingerprint point")


def derive_point(seed: bytes) -> FieldVector:
    """Return the challenge point z that `seed` selects."""
    return _reduce_digest(hash_seed(seed), 0)


@compile_kernel(INTEGER)
def choose_row_length(length: int) -> int:
    """Balance the cost of the powers against that of each segment's reduction."""
    return min(length, 512 if length < 2**14 else 2048)


class Challenge:
    """The fingerprint function that `seed` selects, for vectors of `length` elements.

    `row_length` is the number of powers of z that are precomputed. It trades construction time
    and memory against evaluation time, and has no effect on the fingerprints.
    """

    def __init__(self, seed: bytes, length: int, row_length: int | None = None) -> None:
        self.length = length
        self._powers = _compute_powers(
            hash_seed(seed), 0, min(row_length or choose_row_length(length), length)
        )

    def compute_fingerprint(self, vector: FieldVector) -> FieldVector:
        """Return the 4 coordinates of the fingerprint of `vector`."""
        if vector.shape != (self.length,):
            raise ValueError(f"vector has shape {vector.shape}, expected length {self.length}")
        return evaluate_vector(np.ascontiguousarray(vector), self._powers)

    def compute_fingerprints(self, matrix: FieldMatrix) -> FieldMatrix:
        """Return the fingerprint of each row of `matrix`, as a row of 4 coordinates."""
        if matrix.shape[1:] != (self.length,):
            raise ValueError(f"matrix has shape {matrix.shape}, expected rows of length {self.length}")
        return _evaluate_rows(np.ascontiguousarray(matrix), self._powers)


def compute_segment_fingerprints(
    matrix: FieldMatrix, bounds: NDArray[np.intp], seeds: Sequence[bytes]
) -> NDArray[np.uint32]:
    """Return the fingerprints by row of `matrix`, segment, point of one of `seeds`, and coordinate.

    Segment i has the columns from `bounds[i]` to `bounds[i + 1]`.
    """
    return evaluate_segments(np.ascontiguousarray(matrix), bounds, b"".join(map(hash_seed, seeds)))


def hash_seed(seed: bytes) -> bytes:
    """Return the digest from which `_reduce_digest` derives the point of `seed`."""
    return blake3(seed, key=_POINT_KEY).digest()


@compile_kernel(BYTES, INTEGER)
def _reduce_digest(digests: bytes, digest_index: int) -> FieldVector:
    """Reduce 64 bits to each coordinate. No value is more likely than another by a factor above 1 + 2^-33."""
    words = np.frombuffer(digests, np.uint32)[2 * EXTENSION_DEGREE * digest_index :]
    point = np.empty(EXTENSION_DEGREE, np.uint32)
    for index in range(EXTENSION_DEGREE):
        integer = np.uint64(words[2 * index + 1]) << np.uint64(32) | np.uint64(words[2 * index])
        point[index] = integer % np.uint64(MODULUS)
    # The proper subfields contain only elements of the form a + b * X^2.
    point[1] = max(point[1], 1)
    return point


@compile_kernel(BYTES, INTEGER, INTEGER)
def _compute_powers(digests: bytes, digest_index: int, row_length: int) -> FieldMatrix:
    return compute_extension_powers(_reduce_digest(digests, digest_index), max(row_length, 1) + 1)


@compile_kernel(INPUT_VECTOR, INPUT_MATRIX)
def evaluate_vector(vector: FieldVector, powers: FieldMatrix) -> FieldVector:
    """Apply Horner's rule to segments of `vector`; the last column of `powers` is the multiplier."""
    segment_length = powers.shape[1] - 1
    multiplier = powers[:, segment_length].copy()
    last_start = (len(vector) - 1) // segment_length * segment_length
    fingerprint = np.zeros(EXTENSION_DEGREE, np.uint32)
    sums = np.empty((EXTENSION_DEGREE, PACK_SIZE), np.uint32)
    for start in range(last_start, -1, -segment_length):
        segment = vector[start : start + segment_length]
        if start < last_start:
            fingerprint = multiply_extension_elements(fingerprint, multiplier)
        packed_length = len(segment) - len(segment) % PACK_SIZE
        a = b = c = d = broadcast_word(0)
        for index in range(0, packed_length, PACK_SIZE):
            pack = load_pack(segment, index)
            a = accumulate_products(a, pack, load_pack(powers, (0, index)), MODULUS)
            b = accumulate_products(b, pack, load_pack(powers, (1, index)), MODULUS)
            c = accumulate_products(c, pack, load_pack(powers, (2, index)), MODULUS)
            d = accumulate_products(d, pack, load_pack(powers, (3, index)), MODULUS)
        for coordinate, pack in enumerate((a, b, c, d)):
            store_pack(sums, (coordinate, 0), pack)
        for coordinate in range(EXTENSION_DEGREE):
            total = np.uint64(0)
            for index in range(0, PACK_SIZE, 2):
                total += np.uint64(sums[coordinate, index + 1]) * np.uint64(MONTGOMERY_RADIX)
                total += np.uint64(sums[coordinate, index])
            if packed_length < len(segment):
                total += compute_inner_product(segment[packed_length:], powers[coordinate, packed_length:])
            fingerprint[coordinate] = add_elements(fingerprint[coordinate], total % np.uint64(MODULUS))
    return fingerprint


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX)
def _evaluate_rows(matrix: FieldMatrix, powers: FieldMatrix) -> FieldMatrix:
    fingerprints = np.empty((len(matrix), EXTENSION_DEGREE), np.uint32)
    for row_index in range(len(matrix)):
        fingerprints[row_index] = evaluate_vector(matrix[row_index], powers)
    return fingerprints


@compile_kernel(INPUT_MATRIX, INPUT_INDEXES, BYTES)
def evaluate_segments(matrix: FieldMatrix, bounds: NDArray[np.intp], digests: bytes) -> NDArray[np.uint32]:
    """Like `compute_segment_fingerprints`, given the concatenated `hash_seed` of each seed."""
    segment_count, point_count = len(bounds) - 1, len(digests) // DIGEST_SIZE
    fingerprints = np.empty((len(matrix), segment_count, point_count, FINGERPRINT_LENGTH), np.uint32)
    for point in range(point_count):
        powers = _compute_powers(digests, point, choose_row_length(matrix.shape[1] // segment_count))
        for row in range(len(matrix)):
            for index in range(segment_count):
                fingerprint = evaluate_vector(matrix[row][bounds[index] : bounds[index + 1]], powers)
                for coordinate in range(FINGERPRINT_LENGTH):
                    fingerprints[row, index, point, coordinate] = fingerprint[coordinate]
    return fingerprints
