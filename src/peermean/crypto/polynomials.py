"""Evaluation and interpolation of many polynomials at once, by number-theoretic transforms.

Points are addressed by index into one infinite sequence, the roots of unity in bit-reversed order. For
a power of two `size`, points 0 to `size` - 1 are the subgroup of that order, and each further aligned
range of `size` points is a coset of it. The points of a coset are the roots of X^size - c, which a
butterfly splits into X^(size / 2) - sqrt(c) and X^(size / 2) + sqrt(c).

Matrices have one column per polynomial, and one row per coefficient or point. All butterflies of one
split then share a twiddle factor and form one contiguous loop.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import FieldMatrix, FieldVector, combine_vectors
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MATRIX,
    MODULUS,
    add_elements,
    add_multiple,
    compile_inline,
    compile_kernel,
    compute_shoup_quotient,
    multiply_elements,
    multiply_shoup,
    subtract_elements,
)

_GENERATOR = 31


def get_points(count: int) -> FieldVector:
    """Return at least the first `count` points."""
    return _compute_points((count - 1).bit_length(), _GENERATOR)


def evaluate_polynomials(coefficients: FieldMatrix, start: int, count: int, coset_size: int) -> FieldMatrix:
    """Evaluate on points `start` to `start` + `count` - 1; `start` is a multiple of `coset_size`."""
    coset_count = -(-count // coset_size)
    values = np.empty((coset_count * coset_size, coefficients.shape[1]), np.uint32)
    points = get_points(start + len(values))
    _evaluate_cosets(values, np.ascontiguousarray(coefficients), points, start // coset_size, coset_size)
    return values[:count]


def evaluate_samples(
    coefficients: FieldMatrix,
    indexes: NDArray[np.int64],
    coset_size: int,
    stratum_size: int,
    run_size: int = 1,
) -> FieldMatrix:
    """Evaluate on the aligned run of `run_size` points around each of `indexes`.

    The indexes ascend, with at most one in each aligned range of `stratum_size` points. The transform is
    pruned: inside a stratum, it follows only the half that contains the run.
    """
    points = get_points((int(indexes[-1]) // coset_size + 1) * coset_size)
    coefficients = np.ascontiguousarray(coefficients)
    return _evaluate_samples(
        coefficients, points, indexes.astype(np.uint32), coset_size, stratum_size, run_size
    )


def interpolate_polynomials(values: FieldMatrix, start: int = 0) -> FieldMatrix:
    """Return the coefficients of the polynomials with `values` on the coset that begins at `start`."""
    size = len(values)
    coefficients = combine_vectors([pow(size, -1, MODULUS)], [values])
    inverse_points = _compute_points((start + size - 1).bit_length(), pow(_GENERATOR, -1, MODULUS))
    _interpolate_coset(coefficients, inverse_points, start // size)
    return coefficients


@lru_cache(maxsize=32)
def _compute_points(log_count: int, generator: int) -> FieldVector:
    points = np.ones(1, np.uint32)
    for log_order in range(1, log_count + 1):
        root = pow(generator, (MODULUS - 1) >> log_order, MODULUS)
        points = np.concatenate((points, combine_vectors([root], [points])))
    points.flags.writeable = False
    return points


@compile_inline
def _split_coset(
    data: FieldVector, coefficients: FieldVector, points: FieldVector, coset: int, part_count: int
) -> None:
    """Set each of `part_count` parts of `data` to the remainders modulo that part of `coset`.

    Both arrays are flattened matrices. With one part per point, the remainders are the values.
    """
    for index in range(min(len(data), len(coefficients))):
        data[index] = coefficients[index]
    data[len(coefficients) :] = 0
    factor = points[coset]
    for start in range(len(data), len(coefficients), len(data)):
        add_multiple(data, coefficients[start : start + len(data)], factor)
        factor = multiply_elements(factor, points[coset])
    split_count = 1
    while split_count < part_count:
        half = len(data) // (2 * split_count)
        for split in range(split_count):
            twiddle = points[2 * (coset * split_count + split)]
            shoup_quotient = compute_shoup_quotient(twiddle)
            low, high = data[2 * split * half :], data[(2 * split + 1) * half :]
            for index in range(half):
                product = multiply_shoup(high[index], twiddle, shoup_quotient)
                high[index] = subtract_elements(low[index], product)
                low[index] = add_elements(low[index], product)
        split_count *= 2


@compile_kernel(MATRIX, INPUT_MATRIX, INPUT_VECTOR, INTEGER, INTEGER)
def _evaluate_cosets(
    values: FieldMatrix, coefficients: FieldMatrix, points: FieldVector, first_coset: int, coset_size: int
) -> None:
    cosets = values.reshape(-1, coset_size * values.shape[1])
    for index in range(len(cosets)):
        _split_coset(cosets[index], coefficients.reshape(-1), points, first_coset + index, coset_size)


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INPUT_VECTOR, INTEGER, INTEGER, INTEGER)
def _evaluate_samples(
    coefficients: FieldMatrix,
    points: FieldVector,
    indexes: FieldVector,
    coset_size: int,
    stratum_size: int,
    run_size: int,
) -> FieldMatrix:
    width = coefficients.shape[1]
    runs = np.empty((len(indexes), run_size * width), np.uint32)
    data = np.empty(coset_size * width, np.uint32)
    for sample, index in enumerate(indexes):
        if sample == 0 or index // coset_size != indexes[sample - 1] // coset_size:
            _split_coset(
                data, coefficients.reshape(-1), points, index // coset_size, coset_size // stratum_size
            )
        remainder = data[index % coset_size // stratum_size * stratum_size * width :]
        half = stratum_size // 2
        while half >= run_size:
            add_multiple(remainder, remainder[half * width : 2 * half * width], points[index // half])
            half //= 2
        _split_coset(runs[sample], remainder[: run_size * width], points, index // run_size, run_size)
    return runs.reshape(-1, width)


@compile_kernel(MATRIX, INPUT_VECTOR, INTEGER)
def _interpolate_coset(values: FieldMatrix, inverse_points: FieldVector, coset: int) -> None:
    """Invert the butterflies of `_split_coset` in place, up to a factor of the coset's size."""
    data = values.reshape(-1)
    split_count = len(values) // 2
    while split_count:
        half = len(data) // (2 * split_count)
        for split in range(split_count):
            twiddle = inverse_points[2 * (coset * split_count + split)]
            shoup_quotient = compute_shoup_quotient(twiddle)
            low, high = data[2 * split * half :], data[(2 * split + 1) * half :]
            for index in range(half):
                difference = subtract_elements(low[index], high[index])
                low[index] = add_elements(low[index], high[index])
                high[index] = multiply_shoup(difference, twiddle, shoup_quotient)
        split_count //= 2
