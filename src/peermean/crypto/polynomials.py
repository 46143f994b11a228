"""Evaluation and interpolation of the rows of a matrix as polynomials, by number-theoretic transforms.

Points are addressed by index into one infinite sequence, the roots of unity in bit-reversed order. For
a power of two `size`, points 0 to `size` - 1 are the subgroup of that order, and each further aligned
range of `size` points is a coset of it. Coset i consists of the roots of X^size - c, where c is point i.
A butterfly splits it into the roots of X^(size / 2) - sqrt(c) and of X^(size / 2) + sqrt(c).

The transforms have constant geometry (Pease): a buffer holds the remainders of one polynomial modulo several
cosets, ordered by degree and then by coset, and each stage combines its two halves and interleaves the
results. Every stage therefore works on whole packs. Sizes are at least 2 * `PACK_SIZE`.
"""

import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector, combine_vectors, subtract_vectors
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MODULUS,
    add_elements,
    allocate_matrix,
    compile_inline,
    compile_kernel,
    compute_shoup_quotient,
    multiply_shoup,
    subtract_elements,
)
from peermean.crypto.simd import PACK_SIZE, Words, deinterleave_packs, interleave_packs, load_pack, store_pack

_GENERATOR = 31
_LOG_POINT_COUNT = 16
_LOG_PACK_SIZE = PACK_SIZE.bit_length() - 1


def _compute_points(generator: int) -> FieldVector:
    points = np.ones(1, np.uint32)
    for log_order in range(1, _LOG_POINT_COUNT + 1):
        root = pow(generator, (MODULUS - 1) >> log_order, MODULUS)
        points = np.concatenate((points, combine_vectors([root], [points])))
    points.flags.writeable = False
    return points


_POINTS, _INVERSE_POINTS = _compute_points(_GENERATOR), _compute_points(pow(_GENERATOR, -1, MODULUS))


def get_points(count: int, is_inverse: bool = False) -> FieldVector:
    """Return the first `count` points, or their inverses."""
    if count > len(_POINTS):
        raise ValueError(f"count is {count}, the maximum is {len(_POINTS)}")
    return (_INVERSE_POINTS if is_inverse else _POINTS)[:count]


def evaluate_polynomials(coefficients: FieldMatrix, start: int, size: int) -> FieldMatrix:
    """Evaluate on the coset of `size` points that begins at `start`."""
    return _evaluate_coset(coefficients, get_points(start + size), start // size, _count_stages(size))


def evaluate_samples(
    coefficients: FieldMatrix, start: int, offsets: FieldVector, log_stratum_size: int
) -> FieldMatrix:
    """Evaluate at the points `start` + `offsets`.

    Offset i lies in stratum i, the i-th range of 2^`log_stratum_size` points. Each `PACK_SIZE` strata must
    form a coset. The transform is pruned: inside a stratum, it follows only the half that has the point.
    """
    if len(offsets) % PACK_SIZE:
        raise ValueError(f"offsets has length {len(offsets)}, expected a multiple of {PACK_SIZE}")
    points = get_points(start + (len(offsets) << log_stratum_size))
    return _evaluate_samples(coefficients, points, start, offsets, log_stratum_size)


def interpolate_polynomials(values: FieldMatrix, start: int = 0) -> FieldMatrix:
    """Return the coefficients of the polynomials with `values` on the coset that begins at `start`."""
    size = values.shape[1]
    inverse_points = get_points(start + size, is_inverse=True)
    return _interpolate_coset(values, inverse_points, start // size, _count_stages(size))


def interpolate_on_two_cosets(
    first_values: FieldMatrix, second_values: FieldMatrix, start: int
) -> FieldMatrix:
    """Interpolate on the coset that begins at `start` and on the one after it, which may be smaller.

    The result is first + (X^size - c) * correction. That factor is zero on the first coset, and constant on
    the second.
    """
    size, second_size = first_values.shape[1], second_values.shape[1]
    first = interpolate_polynomials(first_values, start)
    constant, next_constant = get_points(start + 2 * size)[start // size :][:2].tolist()
    errors = subtract_vectors(second_values, evaluate_polynomials(first, start + size, second_size))
    factor = pow(next_constant - constant, -1, MODULUS)
    correction = combine_vectors([factor], [interpolate_polynomials(errors, start + size)])
    first[:, :second_size] = combine_vectors([1, -constant], [first[:, :second_size], correction])
    return np.concatenate((first, correction), axis=1)


def _count_stages(size: int) -> int:
    if size <= PACK_SIZE or size.bit_count() != 1:
        raise ValueError(f"size is {size}, expected a power of two above {PACK_SIZE}")
    return size.bit_length() - 1


@compile_inline
def _build_twiddles(points: FieldVector, coset: int, stage_count: int) -> FieldMatrix:
    """Return two rows for each stage that splits `coset`: the twiddle factors and their Shoup quotients.

    A stage has one factor for each coset that it splits. Fewer than `PACK_SIZE` are repeated to fill a pack.
    """
    twiddles = allocate_matrix(2 * stage_count, max(1 << stage_count >> 1, PACK_SIZE))
    for stage in range(stage_count):
        count = max(1 << stage, PACK_SIZE)
        for index in range(count):
            twiddles[2 * stage, index] = points[2 * ((coset << stage) + (index & (1 << stage) - 1))]
        for index in range(0, count, PACK_SIZE):
            quotients = compute_shoup_quotient(load_pack(twiddles, (2 * stage, index)))
            store_pack(twiddles, (2 * stage + 1, index), quotients)
    return twiddles


@compile_inline
def _multiply_twiddles(pack: Words, twiddles: FieldMatrix, stage: int, index: int) -> Words:
    return multiply_shoup(
        pack, load_pack(twiddles, (2 * stage, index)), load_pack(twiddles, (2 * stage + 1, index))
    )


@compile_inline
def _reduce_polynomial(buffers: FieldMatrix, coefficients: FieldMatrix, row: int, constant: int) -> None:
    """Set row 0 of `buffers`, of length n, to polynomial `row` modulo X^n - `constant`, by Horner's rule."""
    size, coefficient_count = buffers.shape[1], coefficients.shape[1]
    shoup_quotient = compute_shoup_quotient(constant)
    packed_count = coefficient_count - coefficient_count % PACK_SIZE
    for index in range(0, size, PACK_SIZE):
        store_pack(buffers, (0, index), 0)
    for index in range(packed_count, coefficient_count):
        buffers[0, index & size - 1] = coefficients[row, index]
    for index in range(packed_count - PACK_SIZE, -1, -PACK_SIZE):
        pack, target = load_pack(coefficients, (row, index)), (0, index & size - 1)
        if index + size < coefficient_count:
            pack = add_elements(pack, multiply_shoup(load_pack(buffers, target), constant, shoup_quotient))
        store_pack(buffers, target, pack)


@compile_inline
def _split_cosets(buffers: FieldMatrix, twiddles: FieldMatrix) -> int:
    """Apply the stages of `twiddles` to row 0 of `buffers`; return the row of the result."""
    source, size = 0, buffers.shape[1]
    for stage in range(len(twiddles) // 2):
        index_mask = (1 << stage) - 1
        for index in range(0, size // 2, PACK_SIZE):
            low, high = load_pack(buffers, (source, index)), load_pack(buffers, (source, size // 2 + index))
            product = _multiply_twiddles(high, twiddles, stage, index & index_mask)
            first, second = interleave_packs(add_elements(low, product), subtract_elements(low, product))
            store_pack(buffers, (1 - source, 2 * index), first)
            store_pack(buffers, (1 - source, 2 * index + PACK_SIZE), second)
        source = 1 - source
    return source


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INTEGER, INTEGER)
def _evaluate_coset(
    coefficients: FieldMatrix, points: FieldVector, coset: int, stage_count: int
) -> FieldMatrix:
    size = 1 << stage_count
    values, buffers = allocate_matrix(len(coefficients), size), allocate_matrix(2, size)
    twiddles = _build_twiddles(points, coset, stage_count)
    for row in range(len(coefficients)):
        _reduce_polynomial(buffers, coefficients, row, points[coset])
        source = _split_cosets(buffers, twiddles)
        for index in range(0, size, PACK_SIZE):
            store_pack(values, (row, index), load_pack(buffers, (source, index)))
    return values


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INTEGER, INPUT_VECTOR, INTEGER)
def _evaluate_samples(
    coefficients: FieldMatrix, points: FieldVector, start: int, offsets: FieldVector, log_stratum_size: int
) -> FieldMatrix:
    size = PACK_SIZE << log_stratum_size
    values, buffers = allocate_matrix(len(coefficients), len(offsets)), allocate_matrix(2, size)
    # Row i holds the constants of the cosets of 2^i points that contain the samples.
    constants = allocate_matrix(log_stratum_size, PACK_SIZE)
    for first in range(0, len(offsets), PACK_SIZE):
        for sample in range(PACK_SIZE):
            point_index = start + offsets[first + sample]
            for level in range(log_stratum_size):
                constants[level, sample] = points[point_index >> level]
        coset = start // size + first // PACK_SIZE
        stratum_twiddles = _build_twiddles(points, coset, _LOG_PACK_SIZE)
        for row in range(len(coefficients)):
            _reduce_polynomial(buffers, coefficients, row, points[coset])
            source = _split_cosets(buffers, stratum_twiddles)
            for level in range(log_stratum_size - 1, -1, -1):
                half, factors = PACK_SIZE << level, load_pack(constants, (level, 0))
                quotients = compute_shoup_quotient(factors)
                for index in range(0, half, PACK_SIZE):
                    product = multiply_shoup(load_pack(buffers, (source, half + index)), factors, quotients)
                    store_pack(
                        buffers, (source, index), add_elements(load_pack(buffers, (source, index)), product)
                    )
            store_pack(values, (row, first), load_pack(buffers, (source, 0)))
    return values


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INTEGER, INTEGER)
def _interpolate_coset(
    values: FieldMatrix, inverse_points: FieldVector, coset: int, stage_count: int
) -> FieldMatrix:
    """Invert the stages of `_split_cosets`, each up to a factor of 2, and divide by the coset's size."""
    size = 1 << stage_count
    coefficients, buffers = allocate_matrix(len(values), size), allocate_matrix(2, size)
    twiddles = _build_twiddles(inverse_points, coset, stage_count)
    inverse_size = MODULUS - (MODULUS - 1) // size
    shoup_quotient = compute_shoup_quotient(inverse_size)
    for row in range(len(values)):
        for index in range(0, size, PACK_SIZE):
            store_pack(buffers, (stage_count % 2, index), load_pack(values, (row, index)))
        for stage in range(stage_count - 1, -1, -1):
            source, index_mask = 1 - stage % 2, (1 << stage) - 1
            for index in range(0, size // 2, PACK_SIZE):
                even, odd = deinterleave_packs(
                    load_pack(buffers, (source, 2 * index)),
                    load_pack(buffers, (source, 2 * index + PACK_SIZE)),
                )
                high = _multiply_twiddles(subtract_elements(even, odd), twiddles, stage, index & index_mask)
                store_pack(buffers, (1 - source, index), add_elements(even, odd))
                store_pack(buffers, (1 - source, size // 2 + index), high)
        for index in range(0, size, PACK_SIZE):
            pack = multiply_shoup(load_pack(buffers, (0, index)), inverse_size, shoup_quotient)
            store_pack(coefficients, (row, index), pack)
    return coefficients
