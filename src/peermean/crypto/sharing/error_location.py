"""Reed-Solomon error location, by syndromes and the Berlekamp-Massey algorithm."""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.field import MODULUS, FieldMatrix, FieldVector, multiply_matrices, multiply_vectors
from peermean.crypto.modular import (
    INPUT_VECTOR,
    add_elements,
    compile_kernel,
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
    syndromes = _compute_syndromes(indexes, values, basis_size)
    if not syndromes.any():
        return list(indexes)
    locators = np.stack([_find_locator(row) for row in syndromes])
    is_correct = multiply_matrices(locators, _POWERS[indexes, : locators.shape[1]].T).all(axis=0)
    remaining: list[int] = np.array(indexes)[is_correct].tolist()
    if len(remaining) <= basis_size or _compute_syndromes(remaining, values[is_correct], basis_size).any():
        return []
    return remaining


def _compute_syndromes(indexes: Sequence[int], values: FieldMatrix, basis_size: int) -> FieldMatrix:
    """Return a row for each column of `values`. It is zero exactly if the column is a codeword."""
    weighted = multiply_vectors(values.T, compute_barycentric_weights(indexes))
    return multiply_matrices(weighted, _POWERS[indexes, : len(indexes) - basis_size])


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
