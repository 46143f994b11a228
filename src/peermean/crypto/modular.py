"""Arithmetic modulo the BabyBear prime, for use inside numba kernels.

Every function is branch-free and inlined. Those on `Words` accept both single elements and SIMD packs.
Operands and results are canonical (below `MODULUS`) unless stated otherwise.

Numba's cache tracks only the file that defines a kernel: after editing a function that the kernels of
another module call, delete the package's `__pycache__` directory.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy import uint32, uint64
from numpy.typing import NDArray

from peermean.crypto.simd import (
    PACK_SIZE,
    Words,
    add_words,
    load_pack,
    multiply_high,
    multiply_low,
    select_minimum,
    store_pack,
    subtract_words,
)
from peermean.kernel_cache import ensure_cache_directory

ensure_cache_directory()

MODULUS = 15 * 2**27 + 1
MONTGOMERY_RADIX = 2**32 % MODULUS
_MODULUS_INVERSE = pow(MODULUS, -1, 2**32)
_RADIX_SHOUP_QUOTIENT = (MONTGOMERY_RADIX << 32) // MODULUS

# Argument types of kernels. Inputs are read-only so that they accept views of `bytes`.
VECTOR = numba.types.Array(numba.uint32, 1, "C")
MATRIX = numba.types.Array(numba.uint32, 2, "C")
INPUT_VECTOR = VECTOR.copy(readonly=True)
INPUT_MATRIX = MATRIX.copy(readonly=True)
INPUT_BYTES = INPUT_VECTOR.copy(dtype=numba.uint8)
INPUT_INDEXES = INPUT_VECTOR.copy(dtype=numba.intp)
INPUT_FLAGS = INPUT_VECTOR.copy(dtype=numba.boolean)
INPUT_FLOATS = INPUT_VECTOR.copy(dtype=numba.float64)
INPUT_FLOAT_MATRIX = INPUT_MATRIX.copy(dtype=numba.float64)
INTEGER = numba.int64
BYTES = numba.types.Bytes(numba.uint8, 1, "C", readonly=True)

_Function = TypeVar("_Function", bound=Callable[..., Any])


def compile_kernel(*argument_types: object, **options: object) -> Callable[[_Function], _Function]:
    """Compile a function for `argument_types` at import time, through the on-disk cache."""
    decorator = numba.njit([argument_types], cache=True, error_model="numpy", **options)
    return cast(Callable[[_Function], _Function], decorator)


def compile_inline(function: _Function) -> _Function:
    """Compile `function` into each kernel that calls it."""
    return cast(_Function, numba.njit(forceinline=True, error_model="numpy")(function))


@compile_inline
def allocate_matrix(row_count: int, column_count: int) -> NDArray[uint32]:
    """Allocate without initializing, and aligned so that no pack spans two cache lines."""
    words = np.empty(row_count * column_count + PACK_SIZE, uint32)
    start = -np.int64(words.ctypes.data) // words.itemsize % PACK_SIZE
    return words[start : start + row_count * column_count].reshape(row_count, column_count)


@compile_inline
def reduce_once(value: Words) -> Words:
    """Reduce `value`, which is below 2 * MODULUS after truncation to 32 bits."""
    return select_minimum(value, subtract_words(value, MODULUS))


@compile_inline
def add_elements(left: Words, right: Words) -> Words:
    return reduce_once(add_words(left, right))


@compile_inline
def subtract_elements(left: Words, right: Words) -> Words:
    difference = subtract_words(left, right)
    return select_minimum(difference, add_words(difference, MODULUS))


@compile_inline
def multiply_elements(left: Any, right: Any) -> uint32:
    """Multiply with a 64-bit remainder, which does not vectorize."""
    return uint32(uint64(left) * uint64(right) % uint64(MODULUS))


@compile_inline
def multiply_shoup(value: Words, factor: Words, shoup_quotient: Words) -> Words:
    """Multiply any 32-bit `value` by `factor`, given `compute_shoup_quotient(factor)`."""
    quotient = multiply_high(value, shoup_quotient)
    return reduce_once(subtract_words(multiply_low(value, factor), multiply_low(quotient, MODULUS)))


@compile_inline
def compute_shoup_quotient(factor: Words) -> Words:
    """Return factor * 2^32 // MODULUS, by subtracting the remainder and dividing exactly modulo 2^32."""
    return multiply_low(multiply_shoup(factor, MONTGOMERY_RADIX, _RADIX_SHOUP_QUOTIENT), -_MODULUS_INVERSE)


@compile_inline
def multiply_montgomery(left: Words, right: Words) -> Words:
    """Return left * right / MONTGOMERY_RADIX."""
    quotient = multiply_low(multiply_low(left, right), _MODULUS_INVERSE)
    return subtract_elements(multiply_high(left, right), multiply_high(quotient, MODULUS))


@compile_inline
def compute_inner_product(left: NDArray[uint32], right: NDArray[uint32]) -> uint32:
    """Return the inner product of `left` and the prefix of `right` of the same length.

    The loop only accumulates the products modulo 2^64 and their upper halves; both determine the sum.
    """
    wrapped_sum = high_sum = uint64(0)
    for index in range(len(left)):
        product = uint64(left[index]) * uint64(right[index])
        wrapped_sum += product
        high_sum += product >> uint64(32)
    low_sum = wrapped_sum - (high_sum << uint64(32))
    return uint32((high_sum % uint64(MODULUS) * uint64(MONTGOMERY_RADIX) + low_sum) % uint64(MODULUS))


@compile_inline
def add_multiple(total: NDArray[uint32], vector: NDArray[uint32], factor: Any) -> None:
    """Add `factor` times `vector` to the prefix of `total` of the same length."""
    shoup_quotient = compute_shoup_quotient(factor)
    packed_length = len(vector) - len(vector) % PACK_SIZE
    for index in range(0, packed_length, PACK_SIZE):
        product = multiply_shoup(load_pack(vector, index), factor, shoup_quotient)
        store_pack(total, index, add_elements(load_pack(total, index), product))
    for index in range(packed_length, len(vector)):
        total[index] = add_elements(total[index], multiply_shoup(vector[index], factor, shoup_quotient))
