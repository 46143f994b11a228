"""Polynomials of degree at most 2 in the witness rows of one block, evaluated on each of its lanes.

Expressions are combined with `+`, `-` and `*`. The other operand is an expression of the same block,
an integer, or an integer array with one public constant per lane. A per-lane constant counts as a
factor: a term is `scalar * a * b`, `constant * a` or `constant`, never `constant * a * b`.
"""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS

# The indexes of the block's variables that a term multiplies, in ascending order.
Monomial: TypeAlias = tuple[int, ...]
# A canonical field element, or one for each lane.
Coefficient: TypeAlias = int | NDArray[np.uint32]
Operand: TypeAlias = "Expression | int | np.integer[Any] | NDArray[np.integer[Any]] | NDArray[np.bool_]"

MAX_DEGREE = 2


class Expression:
    """An immutable sum of terms over the block `block_index`, which has `lane_count` lanes."""

    # Makes `array * expression` call `__rmul__` instead of broadcasting.
    __array_ufunc__ = None

    def __init__(self, block_index: int, lane_count: int, terms: dict[Monomial, Coefficient]) -> None:
        self.block_index = block_index
        self.lane_count = lane_count
        self.terms = terms

    def __add__(self, other: Operand) -> "Expression":
        terms = dict(self.terms)
        for monomial, coefficient in self._get_operand_terms(other).items():
            _add_term(terms, monomial, coefficient)
        return Expression(self.block_index, self.lane_count, terms)

    def __mul__(self, other: Operand) -> "Expression":
        terms: dict[Monomial, Coefficient] = {}
        for right_monomial, right_coefficient in self._get_operand_terms(other).items():
            for left_monomial, left_coefficient in self.terms.items():
                monomial = tuple(sorted(left_monomial + right_monomial))
                coefficient = _multiply_coefficients(left_coefficient, right_coefficient)
                degree = len(monomial) + isinstance(coefficient, np.ndarray)
                if degree > MAX_DEGREE:
                    raise ValueError(
                        f"product has degree {degree}, counting a per-lane constant as a factor;"
                        f" the maximum is {MAX_DEGREE}"
                    )
                _add_term(terms, monomial, coefficient)
        return Expression(self.block_index, self.lane_count, terms)

    def __neg__(self) -> "Expression":
        return self * -1

    def __sub__(self, other: Operand) -> "Expression":
        return self + -Expression(self.block_index, self.lane_count, self._get_operand_terms(other))

    def __rsub__(self, other: Operand) -> "Expression":
        return -self + other

    __radd__ = __add__
    __rmul__ = __mul__

    def _get_operand_terms(self, operand: Operand) -> dict[Monomial, Coefficient]:
        if isinstance(operand, Expression):
            if operand.block_index != self.block_index:
                raise ValueError(f"operands belong to blocks {self.block_index} and {operand.block_index}")
            return operand.terms
        if not isinstance(operand, np.ndarray):
            return {(): int(operand) % MODULUS}
        if operand.shape != (self.lane_count,):
            raise ValueError(f"constant has shape {operand.shape}, expected ({self.lane_count},)")
        constants = operand.astype(np.int64, copy=False)
        if (constants == constants[0]).all():
            return {(): int(constants[0]) % MODULUS}
        return {(): (constants % MODULUS).astype(np.uint32)}


class Variable(Expression):
    """One witness row: a private value on each lane of a block."""

    def __init__(self, block_index: int, lane_count: int, index: int) -> None:
        super().__init__(block_index, lane_count, {(index,): 1})
        self.index = index


def _multiply_coefficients(left: Coefficient, right: Coefficient) -> Coefficient:
    if isinstance(left, int) and isinstance(right, int):
        return left * right % MODULUS
    product: NDArray[np.int64] = np.multiply(left, right, dtype=np.int64) % MODULUS
    return product.astype(np.uint32)


def _add_term(terms: dict[Monomial, Coefficient], monomial: Monomial, coefficient: Coefficient) -> None:
    terms[monomial] = (terms[monomial] + coefficient) % MODULUS if monomial in terms else coefficient
