"""The degree-4 extension F[X] / (X^4 - 11) of the BabyBear field, from which challenges are drawn.

An element is a vector of its 4 coordinates, lowest degree first. A vector of elements is a matrix
with 4 rows, one per coordinate.
"""

import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector, compute_inner_products
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MODULUS,
    add_elements,
    add_multiple,
    compile_inline,
    compile_kernel,
    multiply_elements,
)

EXTENSION_DEGREE = 4
EXTENSION_ORDER = MODULUS**EXTENSION_DEGREE
_NON_RESIDUE = 11


@compile_inline
def _add_product(
    total: FieldMatrix, start: int, elements: FieldMatrix, count: int, factor: FieldVector
) -> None:
    """Add `factor` times the first `count` of `elements` to `total`, from column `start` on."""
    for factor_degree in range(EXTENSION_DEGREE):
        for element_degree in range(EXTENSION_DEGREE):
            degree = factor_degree + element_degree
            scalar = multiply_elements(
                factor[factor_degree], _NON_RESIDUE if degree >= EXTENSION_DEGREE else 1
            )
            add_multiple(total[degree % EXTENSION_DEGREE, start:], elements[element_degree, :count], scalar)


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR)
def scale_extension_vector(elements: FieldMatrix, factor: FieldVector) -> FieldMatrix:
    """Multiply each of `elements` by the extension element `factor`."""
    products = np.zeros(elements.shape, np.uint32)
    _add_product(products, 0, elements, elements.shape[1], factor)
    return products


@compile_kernel(INPUT_VECTOR, INPUT_VECTOR)
def multiply_extension_elements(left: FieldVector, right: FieldVector) -> FieldVector:
    product = np.zeros(EXTENSION_DEGREE, np.uint32)
    for left_degree in range(EXTENSION_DEGREE):
        for right_degree in range(EXTENSION_DEGREE):
            degree = left_degree + right_degree
            term = multiply_elements(left[left_degree], right[right_degree])
            if degree >= EXTENSION_DEGREE:
                term = multiply_elements(term, _NON_RESIDUE)
            product[degree % EXTENSION_DEGREE] = add_elements(product[degree % EXTENSION_DEGREE], term)
    return product


@compile_kernel(INPUT_VECTOR, INTEGER)
def compute_extension_powers(base: FieldVector, count: int) -> FieldMatrix:
    """Return the powers 0 to `count` - 1 of `base`, doubling the known prefix in each step."""
    powers = np.zeros((EXTENSION_DEGREE, count), np.uint32)
    powers[0, :1] = 1
    factor = base.copy()
    known_count = 1
    while known_count < count:
        _add_product(powers, known_count, powers, min(known_count, count - known_count), factor)
        factor = multiply_extension_elements(factor, factor)
        known_count *= 2
    return powers


@compile_kernel(INPUT_VECTOR, INPUT_VECTOR)
def raise_extension_element(base: FieldVector, exponents: FieldVector) -> FieldMatrix:
    """Return the power of `base` for each of `exponents`."""
    powers = np.zeros((len(exponents), EXTENSION_DEGREE), np.uint32)
    powers[:, 0] = 1
    square = base.copy()
    bit = 1
    while bit <= exponents.max():
        for index in range(len(exponents)):
            if exponents[index] & bit:
                powers[index] = multiply_extension_elements(powers[index], square)
        square = multiply_extension_elements(square, square)
        bit *= 2
    return powers.T.copy()


def compute_extension_inner_product(left: FieldMatrix, right: FieldMatrix) -> FieldVector:
    """Return the inner product of two vectors of extension elements."""
    products = compute_inner_products(left, right).astype(np.uint64)
    coordinates = np.zeros(2 * EXTENSION_DEGREE, np.uint64)
    for degree, row in enumerate(products):
        coordinates[degree : degree + EXTENSION_DEGREE] += row
    low, high = coordinates.reshape(2, EXTENSION_DEGREE)
    inner_product: FieldVector = ((low + _NON_RESIDUE * high) % MODULUS).astype(np.uint32)
    return inner_product
