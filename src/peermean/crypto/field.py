"""Vectors over the BabyBear field.

A `FieldVector` holds canonical elements (below `MODULUS`) as uint32. No function modifies its
arguments.
"""

from collections.abc import Iterable, Sequence
from itertools import accumulate

import numpy as np
from numpy import uint64
from numpy.typing import ArrayLike, NDArray

from peermean.crypto.batch_hashing import (
    BLOCK_WORD_COUNT,
    KEY_WORD_COUNT,
    compute_stream_blocks,
    create_state,
    decode_key,
)
from peermean.crypto.modular import (
    INPUT_INDEXES,
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    VECTOR,
    add_multiple,
    compile_kernel,
)
from peermean.crypto.modular import MODULUS as MODULUS
from peermean.crypto.simd import PACK_SIZE, load_pack, mask_words, store_words_below

FieldVector = NDArray[np.uint32]
FieldMatrix = NDArray[np.uint32]

ELEMENT_SIZE = 4
_WIRE_TYPE = np.dtype("<u4")
_MODULUS_SCALAR = np.uint32(MODULUS)


def reduce_integers(values: ArrayLike) -> FieldVector:
    """Map signed 64-bit integers to their canonical field elements."""
    return (np.asarray(values, dtype=np.int64) % MODULUS).astype(np.uint32)


def add_vectors(left: FieldVector, right: FieldVector) -> FieldVector:
    """Add elementwise, with numpy's broadcasting."""
    total = left + right
    np.minimum(total, total - _MODULUS_SCALAR, out=total)
    return total


def subtract_vectors(left: FieldVector, right: FieldVector) -> FieldVector:
    """Subtract elementwise, with numpy's broadcasting."""
    difference = left - right
    np.minimum(difference, difference + _MODULUS_SCALAR, out=difference)
    return difference


def multiply_vectors(left: FieldVector, right: FieldVector) -> FieldVector:
    """Multiply elementwise, with numpy's broadcasting."""
    return (left.astype(uint64) * right % uint64(MODULUS)).astype(np.uint32)


def sum_vectors(vectors: Iterable[FieldVector]) -> FieldVector:
    """Add one or more arrays of the same shape."""
    operands = list(vectors)
    return combine_vectors([1] * len(operands), operands)


def combine_vectors(
    coefficients: Sequence[int] | NDArray[np.integer], vectors: Sequence[FieldVector] | FieldMatrix
) -> FieldVector:
    """Return the linear combination of one or more arrays of the same shape."""
    if len(vectors) == 0:
        raise ValueError("vectors must not be empty")
    total = np.zeros(vectors[0].shape, np.uint32)
    flat_total = total.ravel()
    for coefficient, vector in zip(coefficients, vectors, strict=True):
        if vector.shape != total.shape:
            raise ValueError(f"vector has shape {vector.shape}, expected {total.shape}")
        _add_multiple(flat_total, vector.ravel(), int(coefficient) % MODULUS)
    return total


def compute_inner_products(left: FieldMatrix, right: FieldMatrix) -> FieldMatrix:
    """Return the matrix product of `left` and the transpose of `right`."""
    if left.shape[1] != right.shape[1]:
        raise ValueError(f"row lengths differ: {left.shape[1]} and {right.shape[1]}")
    return np.stack(list(multiply_matrices(right, left.T)), axis=1)


def multiply_matrices(left: FieldMatrix, right: FieldMatrix) -> FieldMatrix:
    """Return the matrix product. It is vectorized along the rows of `right`."""
    if left.shape[1] != len(right):
        raise ValueError(f"left has {left.shape[1]} columns, but right has {len(right)} rows")
    return _multiply_matrices(np.ascontiguousarray(left), np.ascontiguousarray(right))


def expand_seed(seed: bytes, length: int) -> FieldVector:
    """Derive `length` uniform elements from a 32-byte `seed`; a shorter result is a prefix.

    The elements are the 31-bit words below `MODULUS` of the BLAKE3 output stream with the key `seed`. Each
    group of 16 blocks of 16 words is read in transposed order.
    """
    elements = np.empty(length + PACK_SIZE, np.uint32)
    _sample_elements(elements, length, decode_key(seed))
    return elements[:length]


def expand_seeds(seeds: Sequence[bytes], length: int) -> FieldMatrix:
    """Return a row with `expand_seed(seed, length)` for each of `seeds`."""
    return expand_segments(seeds, np.arange(len(seeds) + 1) * length).reshape(len(seeds), length)


def compute_bounds(lengths: Iterable[int]) -> NDArray[np.intp]:
    """Return the start of each of consecutive segments with `lengths`, and then the end of the last."""
    return np.array([0, *accumulate(lengths)], np.intp)


def expand_segments(seeds: Sequence[bytes], bounds: NDArray[np.intp]) -> FieldVector:
    """Return a vector with the expansion of seed i from `bounds[i]` to `bounds[i + 1]`."""
    keys = np.frombuffer(b"".join(seeds), _WIRE_TYPE).reshape(len(bounds) - 1, KEY_WORD_COUNT)
    elements = np.empty(bounds[-1] + PACK_SIZE, np.uint32)
    _sample_segments(elements, bounds, keys)
    return elements[:-PACK_SIZE]


def encode_vector(vector: FieldVector) -> bytes:
    """Serialize as little-endian 32-bit words, in row-major order."""
    return vector.astype(_WIRE_TYPE, copy=False).tobytes()


def decode_vector(data: bytes | memoryview, length: int) -> FieldVector:
    """Return a read-only view of `data`; raise ValueError unless it is `length` canonical elements."""
    if len(data) != ELEMENT_SIZE * length:
        raise ValueError(f"vector has {len(data)} bytes, expected {ELEMENT_SIZE * length}")
    vector = np.frombuffer(data, _WIRE_TYPE)
    if _find_maximum(vector) >= MODULUS:
        raise ValueError(f"vector has an element that is not below the modulus {MODULUS}")
    return vector


@compile_kernel(INPUT_VECTOR)
def _find_maximum(vector: FieldVector) -> np.uint32:
    maximum = np.uint32(0)
    for index in range(len(vector)):
        maximum = max(maximum, vector[index])
    return maximum


@compile_kernel(VECTOR, INPUT_VECTOR, INTEGER)
def _add_multiple(total: FieldVector, vector: FieldVector, factor: int) -> None:
    add_multiple(total, vector, factor)


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX)
def _multiply_matrices(left: FieldMatrix, right: FieldMatrix) -> FieldMatrix:
    product = np.zeros((len(left), right.shape[1]), np.uint32)
    for inner_index in range(len(right)):
        for row_index in range(len(left)):
            if left[row_index, inner_index]:
                add_multiple(product[row_index], right[inner_index], left[row_index, inner_index])
    return product


@compile_kernel(VECTOR, INTEGER, INPUT_VECTOR)
def _sample_elements(elements: FieldVector, length: int, key: FieldVector) -> None:
    """Fill the first `length` of `elements`, and overwrite at most `PACK_SIZE` more."""
    state = create_state()
    filled_count = block_index = 0
    while filled_count < length:
        compute_stream_blocks(state, key, block_index)
        block_index += PACK_SIZE
        for word in range(BLOCK_WORD_COUNT):
            if filled_count < length:
                candidates = mask_words(load_pack(state, (word, 0)), 0x7FFFFFFF)
                filled_count += store_words_below(elements, filled_count, candidates, MODULUS)


@compile_kernel(VECTOR, INPUT_INDEXES, INPUT_MATRIX)
def _sample_segments(elements: FieldVector, bounds: NDArray[np.intp], keys: FieldMatrix) -> None:
    for index in range(len(keys)):
        _sample_elements(elements[bounds[index] :], bounds[index + 1] - bounds[index], keys[index])
