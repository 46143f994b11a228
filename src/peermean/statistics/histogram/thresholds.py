"""The thermometer code with which a member proves that it is on exactly one knot of a lane, or absent.

Threshold `j` is 1 if the member's knot index exceeds `j`. The sums of the thresholds give the histogram.
"""

import numpy as np

from peermean.crypto.circuit import Block
from peermean.crypto.expression import Expression, Variable
from peermean.crypto.field import FieldMatrix
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray


def add_thresholds(block: Block, presence: Expression, threshold_count: int) -> list[Variable]:
    """Add bits of which each is 0 unless the one before it is 1. The bit `presence` precedes the first."""
    thresholds = block.add_variables(threshold_count)
    for previous, threshold in zip([presence, *thresholds], thresholds, strict=False):
        block.require_zero(threshold * (threshold - previous))
    return thresholds


def round_to_knots(knots: FloatArray, values: FloatArray, fractions: FloatArray | float) -> IntegerArray:
    """Return the index of a knot adjacent to each value, or of an outermost one for a value beyond it.

    With `fractions` uniform from 0 up to 1, the expected knot is the value. With 0.5 it is the nearest.
    """
    indexes: IntegerArray = (values > knots[:-1] + fractions * np.diff(knots, axis=0)).sum(axis=0)
    return indexes


def encode_thresholds(
    knot_indexes: IntegerArray, is_present: BooleanArray, threshold_count: int
) -> FieldMatrix:
    """Return the witness rows of the variables from `add_thresholds`."""
    return ((np.arange(threshold_count)[:, np.newaxis] < knot_indexes) & is_present).astype(np.uint32)


def decode_thresholds(counts: IntegerArray, threshold_sums: IntegerArray) -> IntegerArray:
    """Return the number of members on each knot, given the sums of their presence bits and thresholds."""
    return -np.diff(threshold_sums, axis=0, prepend=[counts], append=0)
