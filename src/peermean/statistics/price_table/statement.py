"""The witness of one lane's table, and the constraints that make it one member's convex, capped cost.

A table's levels run from 0, the cap's negative, to `2 * level_count`, the cap. The witness has the binary
digits of their increments, including those before the first level and after the last. The proof shows that
the increments add up to the whole span if the member is counted, and that every digit is 0 otherwise.
"""

from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from peermean.crypto.circuit import Block
from peermean.crypto.expression import Expression
from peermean.crypto.field import MODULUS, FieldMatrix
from peermean.statistics.histogram.thresholds import add_thresholds, encode_thresholds
from peermean.statistics.spec import IntegerArray
from peermean.statistics.vector.digits import add_integer, split_digits

# With fewer levels on each side of 0, rounding would add over 0.4% to a price's standard deviation.
_MIN_LEVEL_COUNT = 10
_TABLE_KINDS, _HISTOGRAM_KINDS = (
    ("slope", "excess", "far slope"),
    ("minimizer", "steepness knot", "corner", "lower growth", "upper growth"),
)
_FAR_KINDS = ("far slope", "lower growth", "upper growth")

TableLevels = dict[str, IntegerArray]
"""One member's integers by kind: a row of levels per point of a table, or the knot index in a histogram."""


@dataclass(frozen=True)
class TableFormat:
    """The number of points of both tables, of levels on each side of 0, and of the survey's knots."""

    has_hints: bool
    point_count: int
    excess_point_count: int
    level_count: int
    minimizer_knot_count: int
    steepness_knot_count: int
    has_far_slopes: bool = False
    """Only the solver for linked lanes needs the sums of `_FAR_KINDS`."""

    @property
    def field_counts(self) -> dict[str, int]:
        """The number of sums of each kind. Each of the last three kinds is one bit of a curve's shape."""
        threshold_counts = self.minimizer_knot_count - 1, self.steepness_knot_count - 1, 1, 1, 1
        counts = self.point_count, self.excess_point_count, 2, *threshold_counts
        pairs = zip(_TABLE_KINDS + _HISTOGRAM_KINDS, counts, strict=True)
        return {kind: count for kind, count in pairs if self.has_far_slopes or kind not in _FAR_KINDS}

    def add_fields(self, block: Block, counted: Expression) -> list[tuple[tuple[str, int], Expression, int]]:
        """Add the constraints to `block`. Return each sum's name, a member's part of it and that maximum."""
        span, fields = 2 * self.level_count, list[tuple[tuple[str, int], Expression, int]]()
        for kind, field_count in self.field_counts.items():
            if kind in _TABLE_KINDS:
                *levels, total = accumulate(add_integer(block, span, counted) for _ in range(field_count + 1))
                block.require_zero(total - counted * span)
                fields += [((kind, index), level, span) for index, level in enumerate(levels)]
            else:
                bits = add_thresholds(block, counted, field_count)
                fields += [((kind, index), bit, 1) for index, bit in enumerate(bits)]
        return fields

    def build_witness_rows(self, levels: TableLevels) -> list[FieldMatrix]:
        """Return the values of the variables from `add_fields`, for a member that is counted everywhere."""
        span, rows = 2 * self.level_count, []
        for kind, field_count in self.field_counts.items():
            if kind in _TABLE_KINDS:
                rows += [
                    split_digits(row, span) for row in np.diff(levels[kind], axis=0, prepend=0, append=span)
                ]
            else:
                rows.append(encode_thresholds(levels[kind], np.ones(1, bool), field_count))
        return rows


def choose_level_count(capacity: int, max_level_count: int) -> int:
    """Return the most levels that fit as many sums of `capacity` members in an element as the fewest do."""

    def count_sums(level_count: int) -> int:
        return sum((2 * level_count * capacity + 1) ** exponent <= MODULUS for exponent in (1, 2, 3))

    candidates = range(_MIN_LEVEL_COUNT, max_level_count + 1)
    return max(count for count in candidates if count_sums(count) == count_sums(_MIN_LEVEL_COUNT))
