"""Computes the figures that `results` defines, as one array over all lanes for each field."""

from collections.abc import Callable
from itertools import repeat
from typing import NamedTuple

import numpy as np

from peermean.statistics.results import LaneResult, WithheldReason
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

Interval = tuple[FloatArray, FloatArray]
Columns = dict[str, FloatArray]
LiarCounts = int | IntegerArray
"""One number for all lanes, or one for each."""

LIAR_BOUND_COUNT = 2
"""The full members for whose lies `liar_bound` and its relatives allow, besides the light ones."""


class LaneColumns(NamedTuple):
    """The arguments of `build_lane_results` after `names`."""

    counts: IntegerArray
    is_published: BooleanArray
    columns: Columns
    withheld_reasons: list[WithheldReason | None]


def describe_statistic(
    name: str,
    values: FloatArray,
    compute_interval: Callable[[IntegerArray], Interval],
    counts: IntegerArray,
    byzantine_bound: LiarCounts,
    has_tolerance: bool = True,
) -> Columns:
    """Return the columns of statistic `name`. `compute_interval` takes the number of liars per lane."""

    def compute_bounds(liar_count: LiarCounts) -> Interval:
        return compute_interval(np.minimum(liar_count, counts - 1))

    def compute_distance(liar_count: int) -> FloatArray:
        lower, upper = compute_bounds(liar_count)
        return np.maximum(values - lower, upper - values)

    prefix = "" if name == "mean" else f"{name}_"
    columns = {name: values, f"{prefix}influence": compute_distance(1)}
    columns[f"{prefix}lower"], columns[f"{prefix}upper"] = compute_bounds(byzantine_bound)
    if has_tolerance:
        columns[f"{prefix}tolerance"] = compute_distance(0)
    return columns


def build_lane_results(
    names: list[str],
    counts: IntegerArray,
    is_published: BooleanArray,
    columns: Columns,
    withheld_reasons: list[WithheldReason | None],
) -> list[LaneResult]:
    """Return `columns` by lane, with None on withheld lanes and for NaN. Adding 0 turns -0.0 into 0.0."""
    figures = {
        field: np.where(is_published & ~np.isnan(column), column + 0, np.array(None)).tolist()
        for field, column in columns.items()
    }
    figures["withheld_reason"] = withheld_reasons
    defaults = zip(LaneResult.__struct_fields__[2:], LaneResult.__struct_defaults__, strict=True)
    values = [figures.get(field) or repeat(default) for field, default in defaults]
    return list(map(LaneResult, names, counts.tolist(), *values))
