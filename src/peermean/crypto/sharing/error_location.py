"""Reed-Solomon error location, by syndromes and the Berlekamp-Massey algorithm."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector
from peermean.crypto.modular import (
    INPUT_INDEXES,
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    add_elements,
    add_multiple,
    compile_kernel,
    compute_inner_product,
    multiply_elements,
    subtract_elements,
)
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.crypto.sharing.shamir import compute_barycentric_weights

_POWERS = np.array(
    [[pow(index, exponent, MODULUS) for exponent in range(SHARE_COUNT)] for index in range(SHARE_COUNT)],
    np.uint32,
)


def find_consistent_indexes(indexes: Sequence[int], values: FieldMatrix, basis_size: int) -> list[int]:
    """Return share indexes whose rows of `values` lie on polynomials with `basis_size` coefficients.

    These are all correct rows if at most (len(`indexes`) - `basis_size`) / 2 are false.
    Otherwise the result may be empty.
    """
    consistent: list[int] = _remove_errors(np.array(indexes, np.intp), values, basis_size).tolist()
    return consistent


@compile_kernel(INPUT_INDEXES, INPUT_MATRIX, INTEGER)
def _compute_syndromes(indexes: NDArray[np.intp], values: FieldMatrix, basis_size: int) -> FieldMatrix:
    """Return a row for each column of `values`. It is zero exactly if the column is a codeword."""
    weights = compute_barycentric_weights(indexes)
    syndromes = np.zeros((values.shape[1], SHARE_COUNT), np.uint32)
    for row, index in enumerate(indexes):
        for column in range(len(syndromes)):
            add_multiple(
                syndromes[column], _POWERS[index], multiply_elements(values[row, column], weights[row])
            )
    return syndromes[:, : max(len(indexes) - basis_size, 0)].copy()


@compile_kernel(INPUT_VECTOR)
def _find_locator(syndromes: FieldVector) -> FieldVector:
    """Return the coefficients of the polynomial whose roots are the false indexes. It needs no inversion."""
    size = len(syndromes) + 1
    current, previous = np.zeros(size, np.uint32), np.zeros(size, np.uint32)
    current[0] = previous[0] = 1
    degree, shift, previous_discrepancy = 0, 1, np.uint32(1)
    for step in range(len(syndromes)):
        discrepancy = np.uint32(0)
        for index in range(degree + 1):
            discrepancy = add_elements(
                discrepancy, multiply_elements(current[index], syndromes[step - index])
            )
        updated = np.empty(size, np.uint32)
        for index in range(size):
            updated[index] = multiply_elements(current[index], previous_discrepancy)
            if index >= shift:
                correction = multiply_elements(previous[index - shift], discrepancy)
                updated[index] = subtract_elements(updated[index], correction)
        if discrepancy and 2 * degree <= step:
            degree, shift, previous, previous_discrepancy = step + 1 - degree, 0, current, discrepancy
        current, shift = updated, shift + 1
    locator = np.zeros(size, np.uint32)
    for index in range(degree + 1):
        locator[index] = current[degree - index]
    return locator


@compile_kernel(INPUT_INDEXES, INPUT_MATRIX, INTEGER)
def _remove_errors(indexes: NDArray[np.intp], values: FieldMatrix, basis_size: int) -> NDArray[np.intp]:
    is_correct = np.ones(len(indexes), np.bool_)
    for syndromes in _compute_syndromes(indexes, values, basis_size):
        locator = _find_locator(np.ascontiguousarray(syndromes))
        for row, index in enumerate(indexes):
            is_correct[row] &= compute_inner_product(locator, _POWERS[index]) != 0
    if _compute_syndromes(indexes[is_correct], values[is_correct], basis_size).any():
        is_correct[:] = False
    return indexes[is_correct]
