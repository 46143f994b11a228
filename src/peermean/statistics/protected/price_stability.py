"""Estimates how far one or two members may have steered a price.

A root of summed slopes has no bound on one member's effect: between two groups, or beyond the last corner of
very asymmetric curves, the sum is flat. So the price is computed again without the members that matter most.
"""

from dataclasses import replace
from functools import reduce

import numpy as np

from peermean.statistics.price_table.axis import convert_to_prices
from peermean.statistics.price_table.cost import PriceShifts
from peermean.statistics.price_table.opened import OpenedTable
from peermean.statistics.pricing.linked_shifts import MAX_SHIFT_FACTOR
from peermean.statistics.protected.bands import compute_half_widths
from peermean.statistics.spec import FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT

# The window follows the quartiles and the median. Members at these quantiles change them most.
_REMOVED_QUANTILES: dict[int, list[tuple[float, ...]]] = {
    1: [(0,), (0.5,), (1,)],
    2: [(0, 0), (0.5, 0.5), (1, 1), (0, 1)],
}


def estimate_price_shifts(table: OpenedTable) -> PriceShifts:
    rows = []
    for count, removals in _REMOVED_QUANTILES.items():
        # Members with a corner at the price make the sum steep there, which can hide that the lane is split.
        slopes = table.slopes - count * np.sign(table.parameters.points - table.prices)
        lower, upper = replace(table, slopes=np.maximum.accumulate(slopes)).window
        shifts = [lower - table.prices, table.prices - upper]
        for quantiles in removals:
            reduced = reduce(_remove_minimizer, quantiles, table)
            for slope in (-count, count):
                shifts.append(np.abs(replace(reduced, slopes=table.slopes - slope).prices - table.prices))
        rows.append(np.max(shifts, axis=0))
    return PriceShifts(np.array(rows), _compute_max_shifts(table))


def _compute_max_shifts(table: OpenedTable) -> FloatArray:
    """Return `2 * k * range / count` for `k` of 1 and 2.

    The range is the least that the other members' minimizers can have. It counts as at least a band's
    half-width, or parabolas with nearly equal minimizers would never get a price.
    """
    survey, rows = table.survey, []
    min_ranges = compute_half_widths(survey.counts) * np.maximum(np.abs(table.prices), table.min_magnitudes)
    extremes = np.stack([survey.locate_extremes(count) for count in range(LIAR_BOUND_COUNT + 1)], axis=1)
    lowest, highest = convert_to_prices(extremes, table.min_magnitudes)
    for count in _REMOVED_QUANTILES:
        ranges = np.maximum((highest[count::-1] - lowest[: count + 1]).min(axis=0), min_ranges)
        rows.append(MAX_SHIFT_FACTOR * count * ranges / np.maximum(survey.counts - count, 1))
    return np.array(rows)


def _remove_minimizer(table: OpenedTable, quantile: float) -> OpenedTable:
    minimizers = table.survey.minimizers
    removed_counts = np.minimum(1, minimizers.totals - 1)
    first_ranks = np.floor(quantile * (minimizers.totals - removed_counts))
    removed_below = np.clip(np.cumsum(minimizers.counts, axis=0) - first_ranks, 0, removed_counts)
    minimizers = replace(minimizers, counts=minimizers.counts - np.diff(removed_below, axis=0, prepend=0))
    return replace(table, survey=replace(table.survey, minimizers=minimizers))
