"""Integers that a member proves to be in range by their binary digits."""

import numpy as np

from peermean.crypto.circuit import Block
from peermean.crypto.expression import Expression
from peermean.crypto.field import FieldMatrix
from peermean.statistics.spec import IntegerArray


def add_integer(block: Block, maximum: int, gate: Expression) -> Expression:
    """Return an integer with as many binary digits as `maximum`. It is 0 unless the bit `gate` is 1."""
    digits = block.add_variables(maximum.bit_length())
    for digit in digits:
        block.require_zero(digit * (digit - gate))
    first, *others = (digit * (1 << index) for index, digit in enumerate(digits))
    return sum(others, first)


def split_digits(values: IntegerArray, maximum: int) -> FieldMatrix:
    """Return the witness rows of the variables from `add_integer`."""
    return (values >> np.arange(maximum.bit_length())[:, np.newaxis] & 1).astype(np.uint32)
