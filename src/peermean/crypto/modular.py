"""Scalar arithmetic modulo the BabyBear prime, for use inside numba kernels.

Every function is branch-free and inlined, so that LLVM vectorizes the calling loop. Numba widens
32-bit operands to 64 bits; the explicit `uint32` casts let LLVM narrow them again. Operands and
results are canonical (below `MODULUS`) unless stated otherwise.

Numba's cache tracks only the file that defines a kernel: after editing this module, delete the
package's `__pycache__` directory.
"""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numpy import uint32, uint64
from numpy.typing import NDArray

MODULUS = 15 * 2**27 + 1
MONTGOMERY_RADIX = 2**32 % MODULUS
_MODULUS_INVERSE = pow(MODULUS, -1, 2**32)

# Argument types of kernels. Inputs are read-only so that they accept views of `bytes`.
VECTOR = numba.types.Array(numba.uint32, 1, "C")
MATRIX = numba.types.Array(numba.uint32, 2, "C")
INPUT_VECTOR = VECTOR.copy(readonly=True)
INPUT_MATRIX = MATRIX.copy(readonly=True)
INTEGER = numba.int64

_Function = TypeVar("_Function", bound=Callable[..., Any])


def compile_kernel(*argument_types: object) -> Callable[[_Function], _Function]:
    """Compile a function for `argument_types` at import time, through the on-disk cache."""
    decorator = numba.njit([argument_types], cache=True, error_model="numpy")
    return cast(Callable[[_Function], _Function], decorator)


def compile_inline(function: _Function) -> _Function:
    """Compile `function` into each kernel that calls it."""
    return cast(_Function, numba.njit(forceinline=True, error_model="numpy")(function))


@compile_inline
def reduce_once(value: Any) -> uint32:
    """Reduce `value`, which is below 2 * MODULUS after truncation to 32 bits."""
    return min(uint32(value), uint32(uint32(value) - uint32(MODULUS)))


@compile_inline
def add_elements(left: Any, right: Any) -> uint32:
    return reduce_once(uint32(left) + uint32(right))


@compile_inline
def subtract_elements(left: Any, right: Any) -> uint32:
    difference = uint32(uint32(left) - uint32(right))
    return min(difference, uint32(difference + uint32(MODULUS)))


@compile_inline
def multiply_elements(left: Any, right: Any) -> uint32:
    """Multiply with a 64-bit remainder, which does not vectorize."""
    return uint32(uint64(left) * uint64(right) % uint64(MODULUS))


@compile_inline
def compute_shoup_quotient(factor: Any) -> uint32:
    return uint32((uint64(factor) << uint64(32)) // uint64(MODULUS))


@compile_inline
def multiply_shoup(value: Any, factor: Any, shoup_quotient: Any) -> uint32:
    """Multiply any 32-bit `value` by `factor`, given `compute_shoup_quotient(factor)`."""
    quotient = uint32((uint64(value) * uint64(shoup_quotient)) >> uint64(32))
    return reduce_once(uint32(uint32(value) * uint32(factor)) - uint32(quotient * uint32(MODULUS)))


@compile_inline
def multiply_montgomery(left: Any, right: Any) -> uint32:
    """Return left * right / MONTGOMERY_RADIX."""
    product = uint64(left) * uint64(right)
    quotient = uint32(uint32(product) * uint32(_MODULUS_INVERSE))
    return subtract_elements(product >> uint64(32), (uint64(quotient) * uint64(MODULUS)) >> uint64(32))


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
    for index in range(len(vector)):
        total[index] = add_elements(total[index], multiply_shoup(vector[index], factor, shoup_quotient))
