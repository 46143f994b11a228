"""The degree-4 extension F[X] / (X^4 - 11) of the BabyBear field, from which challenges are drawn.

An element is a vector of its 4 coordinates, lowest degree first. A vector of elements is a matrix
with 4 rows, one per coordinate.
"""

import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MODULUS,
    add_elements,
    allocate_matrix,
    compile_inline,
    compile_kernel,
    compute_inner_product,
    compute_shoup_quotient,
    multiply_elements,
    multiply_shoup,
)
from peermean.crypto.simd import PACK_SIZE, broadcast_word, load_pack, store_pack

EXTENSION_DEGREE = 4
EXTENSION_ORDER = MODULUS**EXTENSION_DEGREE
_NON_RESIDUE = 11

# Inside a kernel, a tuple stays in registers, whereas a vector would be allocated.
_Element = tuple[np.uint32, np.uint32, np.uint32, np.uint32]
_ONE: _Element = (np.uint32(1), np.uint32(0), np.uint32(0), np.uint32(0))


@compile_inline
def _get_element(vector: FieldVector) -> _Element:
    return vector[0], vector[1], vector[2], vector[3]


@compile_inline
def _get_column(elements: FieldMatrix, index: int) -> _Element:
    return elements[0, index], elements[1, index], elements[2, index], elements[3, index]


@compile_inline
def _sum_products(left: _Element, right: _Element) -> np.uint32:
    """Four products of canonical elements add up to less than 2^64."""
    total = np.uint64(0)
    for degree in range(EXTENSION_DEGREE):
        total += np.uint64(left[degree]) * np.uint64(right[degree])
    return np.uint32(total % np.uint64(MODULUS))


@compile_inline
def _build_multiplication_matrix(factor: _Element) -> tuple[_Element, _Element, _Element, _Element]:
    """Return the matrix that maps the coordinates of an element to those of its product with `factor`."""
    a, b, c, d = factor
    wrapped_b, wrapped_c = multiply_elements(b, _NON_RESIDUE), multiply_elements(c, _NON_RESIDUE)
    wrapped_d = multiply_elements(d, _NON_RESIDUE)
    return (
        (a, wrapped_d, wrapped_c, wrapped_b),
        (b, a, wrapped_d, wrapped_c),
        (c, b, a, wrapped_d),
        (d, c, b, a),
    )


@compile_inline
def _multiply_tuples(left: _Element, right: _Element) -> _Element:
    a, b, c, d = _build_multiplication_matrix(right)
    return _sum_products(left, a), _sum_products(left, b), _sum_products(left, c), _sum_products(left, d)


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR)
def scale_extension_vector(elements: FieldMatrix, factor: FieldVector) -> FieldMatrix:
    """Multiply each of `elements` by the extension element `factor`."""
    products = np.empty(elements.shape, np.uint32)
    for index in range(elements.shape[1]):
        for degree, value in enumerate(_multiply_tuples(_get_column(elements, index), _get_element(factor))):
            products[degree, index] = value
    return products


@compile_kernel(INPUT_VECTOR, INPUT_VECTOR)
def multiply_extension_elements(left: FieldVector, right: FieldVector) -> FieldVector:
    return np.array(_multiply_tuples(_get_element(left), _get_element(right)), np.uint32)


@compile_kernel(INPUT_VECTOR, INTEGER)
def compute_extension_powers(base: FieldVector, count: int) -> FieldMatrix:
    """Return the powers 0 to `count` - 1 of `base`. Each pack is a multiple of the one before it."""
    powers = allocate_matrix(EXTENSION_DEGREE, count)
    # Power PACK_SIZE is the multiplier, and whole packs must remain.
    scalar_count = min(count, PACK_SIZE + 1 + (count - 1) % PACK_SIZE)
    power = _ONE
    for index in range(scalar_count):
        for degree, value in enumerate(power):
            powers[degree, index] = value
        power = _multiply_tuples(power, _get_element(base))
    if scalar_count == count:
        return powers
    matrix = np.array(_build_multiplication_matrix(_get_column(powers, PACK_SIZE)))
    for index in range(scalar_count, count, PACK_SIZE):
        for degree in range(EXTENSION_DEGREE):
            total = broadcast_word(0)
            for source in range(EXTENSION_DEGREE):
                pack, factor = load_pack(powers, (source, index - PACK_SIZE)), matrix[degree, source]
                total = add_elements(total, multiply_shoup(pack, factor, compute_shoup_quotient(factor)))
            store_pack(powers, (degree, index), total)
    return powers


@compile_kernel(INPUT_VECTOR, INPUT_VECTOR)
def raise_extension_element(base: FieldVector, exponents: FieldVector) -> FieldMatrix:
    """Return the power of `base` for each of `exponents`."""
    powers = np.empty((EXTENSION_DEGREE, len(exponents)), np.uint32)
    for index in range(len(exponents)):
        power, square, exponent = _ONE, _get_element(base), np.int64(exponents[index])
        while exponent:
            if exponent & 1:
                power = _multiply_tuples(power, square)
            square, exponent = _multiply_tuples(square, square), exponent >> 1
        for degree, value in enumerate(power):
            powers[degree, index] = value
    return powers


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR)
def evaluate_extension_polynomial(coefficients: FieldMatrix, point: FieldVector) -> FieldVector:
    """Return the sum of `coefficients`[i] * `point`^i."""
    powers = compute_extension_powers(point, coefficients.shape[1])
    value = np.zeros(EXTENSION_DEGREE, np.uint32)
    for left_degree in range(len(coefficients)):
        for right_degree in range(len(powers)):
            term = compute_inner_product(coefficients[left_degree], powers[right_degree])
            wraps, degree = divmod(left_degree + right_degree, EXTENSION_DEGREE)
            value[degree] = add_elements(value[degree], multiply_elements(term, _NON_RESIDUE if wraps else 1))
    return value
