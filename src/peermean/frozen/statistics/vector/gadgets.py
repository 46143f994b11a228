"""Circuit fragments over a block of lanes. Each declares its constraints.

Every digit satisfies `digit * (digit - presence) = 0`, so all values are zero on a lane that the member
does not claim.
"""

import numpy as np

from peermean.crypto.circuit import CircuitBuilder
from peermean.crypto.expression import Coefficient, Expression, Monomial, Variable
from peermean.crypto.field import MODULUS
from peermean.frozen.statistics.spec import IntegerArray

# Integers of this many bits are below the field's modulus, so field equations on them hold exactly.
EXACT_BIT_COUNT = 30


class LaneBlock:
    """A circuit block for the catalog indexes `lanes`, with one presence bit for each."""

    def __init__(self, builder: CircuitBuilder, lanes: IntegerArray) -> None:
        self.lanes = lanes
        self.block = builder.add_block(len(lanes))
        self.presence = self.block.add_variable()
        self.block.require_zero(self.presence * (self.presence - 1))

    def add_digits(self, count: int) -> list[Variable]:
        digits = self.block.add_variables(count)
        for digit in digits:
            # The terms of digit * (digit - presence), without the cost of the operators.
            square, product = (digit.index, digit.index), (self.presence.index, digit.index)
            self.block.require_zero(self._create_expression({square: 1, product: MODULUS - 1}))
        return digits

    def combine_digits(self, digits: list[Variable], weights: IntegerArray | None = None) -> Expression:
        """Return the sum of `digits` times `weights` (a row per digit; powers of two by default)."""
        if weights is None:
            return self._create_expression(
                {(digit.index,): pow(2, index, MODULUS) for index, digit in enumerate(digits)}
            )
        terms: dict[Monomial, Coefficient] = {}
        weights = weights[: len(digits)]
        extremes = weights.min(axis=1).tolist(), weights.max(axis=1).tolist()
        for digit, row, smallest, largest in zip(digits, weights.astype(np.uint32), *extremes, strict=True):
            if smallest < 0 or largest >= MODULUS:
                raise ValueError(f"weights range from {smallest} to {largest}, expected field elements")
            if largest:
                terms[(digit.index,)] = largest if smallest == largest else row
        return self._create_expression(terms)

    def add_alias(self, expression: Expression) -> Variable:
        """Return a new variable that is constrained to equal `expression`."""
        variable = self.block.add_variable()
        self.block.require_zero(expression - variable)
        return variable

    def _create_expression(self, terms: dict[Monomial, Coefficient]) -> Expression:
        return Expression(self.block.index, self.block.lane_count, terms)


def compute_bit_lengths(values: IntegerArray) -> IntegerArray:
    """Return `int.bit_length` of each value below 2^53."""
    return np.frexp(values)[1].astype(np.int64)


class BoundedInteger:
    """A private integer from 0 to `maximums`, inclusive.

    The digits weigh 1, 2, 4, ... and the last one weighs what is left of the lane's maximum, so every
    assignment of the digits is in range.
    """

    def __init__(self, block: LaneBlock, maximums: IntegerArray) -> None:
        self.maximums = maximums
        self._binary_digit_counts = np.maximum(compute_bit_lengths(maximums) - 1, 0).astype(np.int8)
        self.digits = block.add_digits(max(int(maximums.max()).bit_length(), 1))

    def compute_weights(self) -> IntegerArray:
        """Return the weight of each digit (row) on each lane (column)."""
        binary_sums = self._compute_binary_sums()
        weights: IntegerArray = binary_sums & (1 << np.arange(len(self.digits)))[:, np.newaxis]
        weights[-1] = self.maximums - binary_sums
        return weights

    def _compute_binary_sums(self) -> IntegerArray:
        """Return the total weight of all digits but the last, on each lane."""
        return (1 << self._binary_digit_counts.astype(np.int64)) - 1


class Product:
    """The binary digits of `factor * integer`, a product that may exceed the field's modulus.

    This is long multiplication. `integer` is split into limbs, lowest first. Each partial product, plus
    the carry, fits in EXACT_BIT_COUNT bits and is decomposed; its low digits are final.
    """

    def __init__(
        self, block: LaneBlock, factor: Expression, max_factor: int, integer: BoundedInteger
    ) -> None:
        self._integer = integer
        # A limb is below 2^(limb_bit_count + 1), because the last digit's weight overlaps the others.
        self._limb_bit_count = EXACT_BIT_COUNT - 2 - max_factor.bit_length()
        self._steps: list[tuple[Variable, list[Variable]]] = []
        self.digits: list[Variable] = []
        carry_digits: list[Variable] = []
        max_carry = 0
        for weights in self._split_weights():
            limb = block.add_alias(block.combine_digits(integer.digits, weights))
            max_partial = max_factor * int(weights.sum(axis=0).max()) + max_carry
            partial_digits = block.add_digits(max(max_partial.bit_length(), self._limb_bit_count))
            partial = factor * limb + block.combine_digits(carry_digits)
            block.block.require_zero(partial - block.combine_digits(partial_digits))
            self._steps.append((limb, partial_digits))
            self.digits += partial_digits[: self._limb_bit_count]
            carry_digits = partial_digits[self._limb_bit_count :]
            max_carry = max_partial >> self._limb_bit_count
        self.digits += carry_digits

    def _split_weights(self) -> list[IntegerArray]:
        weights = self._integer.compute_weights()
        mask = (1 << self._limb_bit_count) - 1
        return [(weights >> shift) & mask for shift in range(0, len(weights), self._limb_bit_count)]
