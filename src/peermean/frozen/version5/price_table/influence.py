"""Bounds a table's price without any one member.

The price is a root plus shifts, clipped to a window, so it does not fall when any of these rises. Each gets
its own extreme. On a grid, the member also changes the minimum magnitude, which defines the axis of the
window and of the scaling bias. Those two are evaluated at both ends of its interval and at its own value.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from peermean.frozen.version5.price_table.opened import MAX_FINE_STEP, OpenedTable
from peermean.statistics.price_table.axis import SIGNS, convert_to_locations
from peermean.statistics.pricing.piecewise import find_roots
from peermean.statistics.spec import FloatArray


def bound_prices_without_one(
    table: OpenedTable, magnitude_bounds: Sequence[FloatArray], has_scaling_bias: bool
) -> FloatArray:
    """Return the lowest and the highest price. `magnitude_bounds` is empty if the axis is public."""
    variants = [table, *(_replace_magnitudes(table, magnitudes) for magnitudes in magnitude_bounds)]
    roots = find_roots(table.parameters.points, table.slopes, 1 + 1e-9)
    magnitudes = np.maximum(np.abs(roots), np.max([item.min_magnitudes for item in variants], axis=0))
    roots += table.shifts + SIGNS * (table.shift_influences + 0.51 * MAX_FINE_STEP * magnitudes)
    if has_scaling_bias:
        roots += _bound_scaling_bias(variants) - table.estimate_scaling_bias()
    ends = []
    for root, direction in zip(roots, (-1, 1), strict=True):
        lower, upper = (
            direction
            * np.max([direction * item.compute_window(direction, widening)[row] for item in variants], 0)
            for row, widening in enumerate((-direction, direction))
        )
        ends.append(np.sort([lower, root, upper], axis=0)[1])
    return np.array(ends)


def _bound_scaling_bias(variants: Sequence[OpenedTable]) -> FloatArray:
    """The bias is monotonic in the median and in the spread, so its extremes are at those of both."""
    biases = [
        item.estimate_scaling_bias(direction, widening)
        for item in variants
        for direction in (-1, 1)
        for widening in (-1, 1)
    ]
    return np.stack([np.min(biases, axis=0), np.max(biases, axis=0)])


def _replace_magnitudes(table: OpenedTable, min_magnitudes: FloatArray) -> OpenedTable:
    locations = convert_to_locations(table.parameters.minimizer_knots, min_magnitudes)
    survey = replace(table.survey, minimizers=replace(table.survey.minimizers, locations=locations))
    return replace(table, min_magnitudes=min_magnitudes, survey=survey)
