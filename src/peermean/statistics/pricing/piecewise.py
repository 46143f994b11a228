"""Piecewise linear functions through `(knots, values)`, with a row per knot and a column per lane.

Knots ascend and may repeat. A function is constant beyond its outermost knots.
"""

import math

import numpy as np

from peermean.crypto.modular import INPUT_FLOAT_MATRIX, compile_kernel
from peermean.statistics.spec import FloatArray, IntegerArray


def count_knots_below(knots: FloatArray, arguments: FloatArray) -> IntegerArray:
    """Return how many of each lane's `knots` are less than `arguments`, which have one or more rows."""
    shape = np.broadcast_shapes(np.shape(arguments), knots.shape[1:])
    rows = np.broadcast_to(arguments, shape).reshape(math.prod(shape[:-1]), shape[-1])
    matrices = (np.ascontiguousarray(matrix, np.float64) for matrix in (knots, rows))
    return _count_knots_below(*matrices).reshape(shape)


@compile_kernel(INPUT_FLOAT_MATRIX, INPUT_FLOAT_MATRIX)
def _count_knots_below(knots: FloatArray, arguments: FloatArray) -> IntegerArray:
    if knots.shape[1] != arguments.shape[1]:
        raise ValueError("knots and arguments need a column for each lane")
    counts = np.zeros(arguments.shape, np.int64)
    for index in range(len(arguments)):
        for row in range(len(knots)):
            for lane in range(knots.shape[1]):
                counts[index, lane] += knots[row, lane] < arguments[index, lane]
    return counts


def get_rows(table: FloatArray, rows: IntegerArray) -> FloatArray:
    """Return each lane's entry in `rows`, or in the nearest row that exists."""
    entries: FloatArray = table[np.clip(rows, 0, len(table) - 1), np.arange(table.shape[1])]
    return entries


def interpolate_values(knots: FloatArray, values: FloatArray, arguments: FloatArray) -> FloatArray:
    """Return the function's values at `arguments`. A repeated knot has the value of its first row."""
    rows = count_knots_below(knots, arguments)
    start, stop, first, last = (get_rows(table, rows + step) for table in (knots, values) for step in (-1, 0))
    fractions = (stop - arguments) / np.where(stop > start, stop - start, np.inf)
    interpolated: FloatArray = last - fractions * (last - first)
    return interpolated


def find_crossings(knots: FloatArray, values: FloatArray, levels: FloatArray | float) -> FloatArray:
    """Return the lowest and the highest argument at which nondecreasing `values` are nearest to `levels`."""
    levels = np.asarray(levels)
    lowest = interpolate_values(values, knots, levels)
    return np.stack([lowest, np.maximum(interpolate_values(-values[::-1], knots[::-1], -levels), lowest)])


def find_roots(knots: FloatArray, values: FloatArray, errors: FloatArray | float) -> FloatArray:
    """Return the ends of the interval in which nondecreasing `values` are within `errors` of 0."""
    return np.stack([find_crossings(knots, values, -errors)[0], find_crossings(knots, values, errors)[1]])
