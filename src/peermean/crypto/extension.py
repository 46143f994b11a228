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
    add_multiple,
    compile_inline,
    compile_kernel,
    compute_inner_product,
    multiply_elements,
)

EXTENSION_DEGREE = 4
EXTENSION_ORDER = MODULUS**EXTENSION_DEGREE
_NON_RESIDUE = 11


@compile_inline
def _add_monomial(total: FieldVector, coefficient: np.uint32, degree: int) -> None:
    """Add `coefficient` * X^`degree` to the element `total`, for a `degree` below 8."""
    if degree >= EXTENSION_DEGREE:
        coefficient = multiply_elements(coefficient, _NON_RESIDUE)
    total[degree % EXTENSION_DEGREE] = add_elements(total[degree % EXTENSION_DEGREE], coefficient)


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
            term = multiply_elements(left[left_degree], right[right_degree])
            _add_monomial(product, term, left_degree + right_degree)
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


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR)
def evaluate_extension_polynomial(coefficients: FieldMatrix, point: FieldVector) -> FieldVector:
    """Return the sum of `coefficients`[i] * `point`^i."""
    powers = compute_extension_powers(point, coefficients.shape[1])
    value = np.zeros(EXTENSION_DEGREE, np.uint32)
    for left_degree in range(len(coefficients)):
        for right_degree in range(len(powers)):
            term = compute_inner_product(coefficients[left_degree], powers[right_degree])
            _add_monomial(value, term, left_degree + right_degree)
    return value
