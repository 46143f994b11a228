"""Shamir sharing of the columns of a matrix, packed (4 rows, degree 19) or unpacked (1 row, degree 16).

Share index i is the evaluation point i, and secret row r is the point -1 - r. The *basis* of a sharing is its
secret rows followed by 16 uniform shares; it determines all other shares.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector
from peermean.crypto.modular import (
    BYTES,
    INPUT_INDEXES,
    INPUT_MATRIX,
    INTEGER,
    MONTGOMERY_RADIX,
    add_elements,
    add_multiple,
    allocate_matrix,
    compile_kernel,
    compute_shoup_quotient,
    multiply_elements,
    multiply_shoup,
)
from peermean.crypto.sharing.parameters import ROW_COUNT, SHARE_COUNT
from peermean.crypto.simd import (
    PACK_SIZE,
    accumulate_products,
    broadcast_word,
    deinterleave_packs,
    load_pack,
    store_pack,
)

_MAX_DISTANCE = SHARE_COUNT + ROW_COUNT
# The inverse of each difference of two points. That of 0 is 1, so that products can include it.
_INVERSES = np.array(
    [pow(value or 1, -1, MODULUS) for value in range(-_MAX_DISTANCE, _MAX_DISTANCE)], np.uint32
)


def list_secret_points(row_count: int) -> list[int]:
    return [-1 - row for row in range(row_count)]


def interpolate_rows(sources: Sequence[int], values: FieldMatrix, targets: Sequence[int]) -> FieldMatrix:
    """Return the rows at the points `targets` of the polynomials that have the rows `values` at `sources`."""
    if len(values) != len(sources):
        raise ValueError(f"values has {len(values)} rows, expected {len(sources)}")
    matrix = _build_lagrange_matrix(_convert_points(sources), _convert_points(targets))
    return _multiply_dense(matrix, np.ascontiguousarray(values))


def _convert_points(points: Sequence[int]) -> NDArray[np.intp]:
    if len(set(points)) < len(points) or min(points) < -ROW_COUNT or max(points) >= SHARE_COUNT:
        raise ValueError(f"points must be distinct and from {-ROW_COUNT} to {SHARE_COUNT - 1}: {points}")
    return np.array(points, np.intp)


@compile_kernel(INPUT_INDEXES)
def compute_barycentric_weights(points: NDArray[np.intp]) -> FieldVector:
    """Return, for each of `points`, the inverse of the product of its differences from the others."""
    weights = np.ones(len(points), np.uint32)
    for other in points:
        for index, point in enumerate(points):
            weights[index] = multiply_elements(weights[index], _INVERSES[point - other + _MAX_DISTANCE])
    return weights


@compile_kernel(INPUT_INDEXES, INPUT_INDEXES)
def _build_lagrange_matrix(sources: NDArray[np.intp], targets: NDArray[np.intp]) -> FieldMatrix:
    weights = compute_barycentric_weights(sources)
    matrix = np.empty((len(targets), len(sources)), np.uint32)
    for row, target in enumerate(targets):
        product = np.uint32(1)
        for source in sources:
            product = multiply_elements(product, target - source + MODULUS)
        for column, source in enumerate(sources):
            quotient = multiply_elements(product, _INVERSES[target - source + _MAX_DISTANCE])
            matrix[row, column] = 1 if source == target else multiply_elements(quotient, weights[column])
    return matrix


@compile_kernel(INPUT_MATRIX, BYTES, INTEGER)
def interpolate_share(basis: FieldMatrix, stream_indexes: bytes, share_index: int) -> FieldVector:
    """Return the row of `share_index`, given the secret rows and those of the valid `stream_indexes`."""
    row_count = len(basis) - len(stream_indexes)
    points = np.empty(len(basis), np.intp)
    for row in range(len(basis)):
        points[row] = -1 - row if row < row_count else stream_indexes[row - row_count]
    factors = _build_lagrange_matrix(points, np.full(1, share_index, np.intp))[0]
    share = np.zeros(basis.shape[1], np.uint32)
    for row in range(len(basis)):
        add_multiple(share, basis[row], factors[row])
    return share


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX)
def _multiply_dense(left: FieldMatrix, right: FieldMatrix) -> FieldMatrix:
    """Return the matrix product, with 64-bit sums in registers and one reduction per element.

    `accumulate_products` adds adjacent words, so both operands are rearranged in pairs of inner indexes.
    """
    (inner_count, column_count), pair_count = right.shape, (len(right) + 1) // 2
    factors = allocate_matrix(len(left), pair_count * PACK_SIZE)
    tile = allocate_matrix(pair_count, 2 * PACK_SIZE)
    factors[:] = 0
    tile[:] = 0
    for row in range(len(left)):
        for inner in range(inner_count):
            for word in range(0, PACK_SIZE, 2):
                factors[row, (inner >> 1) * PACK_SIZE + word + (inner & 1)] = left[row, inner]
    product, tail = np.empty((len(left), column_count), np.uint32), np.empty(PACK_SIZE, np.uint32)
    for start in range(0, column_count, PACK_SIZE):
        width = min(PACK_SIZE, column_count - start)
        for inner in range(inner_count):
            for column in range(width):
                tile[inner >> 1, 2 * column + (inner & 1)] = right[inner, np.uint64(start + column)]
        for row in range(len(left)):
            first = second = broadcast_word(0)
            for pair in range(pair_count):
                factor = load_pack(factors, (row, pair * PACK_SIZE))
                first = accumulate_products(first, factor, load_pack(tile, (pair, 0)), MODULUS)
                second = accumulate_products(second, factor, load_pack(tile, (pair, PACK_SIZE)), MODULUS)
            low, high = deinterleave_packs(first, second)
            total = add_elements(
                multiply_shoup(low, 1, compute_shoup_quotient(1)),
                multiply_shoup(high, MONTGOMERY_RADIX, compute_shoup_quotient(MONTGOMERY_RADIX)),
            )
            if width == PACK_SIZE:
                store_pack(product, (row, start), total)
            else:
                store_pack(tail, 0, total)
                for column in range(width):
                    product[row, start + column] = tail[column]
    return product
