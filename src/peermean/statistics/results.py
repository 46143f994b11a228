"""The published figures of one lane, and the bounds that accompany every statistic.

Each statistic X comes with up to four bounds, all derived from an interval that contains the exact X of
the honest members when at most b of the lane's contributors lie:

    X_tolerance         b = 0: the largest numerical or discretization error
    X_influence         b = 1: the largest distance from X, which is what one member can have changed
    X_lower, X_upper    b = min(byzantine_bound, count - 1)

The bounds of `mean` have no prefix. Figures use only correctly rounded IEEE 754 operations in a fixed
order, so every machine computes the same bits.
"""

from collections.abc import Callable

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType

from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

Figure = float | UnsetType | None
Interval = tuple[FloatArray, FloatArray]
Columns = dict[str, FloatArray]


class LaneResult(msgspec.Struct, frozen=True, gc=False):
    """A figure is None on a withheld lane, and UNSET (absent from JSON) if the session does not have it."""

    lane: str
    count: int
    mean: float | None = None
    influence: float | None = None
    lower: float | None = None
    upper: float | None = None
    weighted_mean: Figure = UNSET
    weighted_mean_influence: Figure = UNSET
    weighted_mean_lower: Figure = UNSET
    weighted_mean_upper: Figure = UNSET
    trimmed_mean: Figure = UNSET
    trimmed_mean_tolerance: Figure = UNSET
    trimmed_mean_influence: Figure = UNSET
    trimmed_mean_lower: Figure = UNSET
    trimmed_mean_upper: Figure = UNSET
    median: Figure = UNSET
    median_tolerance: Figure = UNSET
    median_influence: Figure = UNSET
    median_lower: Figure = UNSET
    median_upper: Figure = UNSET
    first_quartile: Figure = UNSET
    first_quartile_tolerance: Figure = UNSET
    first_quartile_influence: Figure = UNSET
    first_quartile_lower: Figure = UNSET
    first_quartile_upper: Figure = UNSET
    third_quartile: Figure = UNSET
    third_quartile_tolerance: Figure = UNSET
    third_quartile_influence: Figure = UNSET
    third_quartile_lower: Figure = UNSET
    third_quartile_upper: Figure = UNSET
    price: Figure = UNSET
    price_tolerance: Figure = UNSET
    price_influence: Figure = UNSET
    price_lower: Figure = UNSET
    price_upper: Figure = UNSET


class SessionResult(msgspec.Struct, frozen=True):
    """The result of a session, identical on every honest node. `excluded` maps members to reasons."""

    id: str
    topic: str
    period: str
    counted: list[str]
    excluded: dict[str, str]
    lanes: list[LaneResult]


def describe_statistic(
    name: str,
    values: FloatArray,
    compute_interval: Callable[[IntegerArray], Interval],
    counts: IntegerArray,
    byzantine_bound: int,
    has_tolerance: bool = True,
) -> Columns:
    """Return the columns of statistic `name`. `compute_interval` takes the number of liars per lane."""

    def compute_bounds(liar_count: int) -> Interval:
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
    names: list[str], counts: IntegerArray, is_published: BooleanArray, columns: Columns
) -> list[LaneResult]:
    """Return `columns` by lane, with None on withheld lanes and for NaN. Adding 0.0 turns -0.0 into 0.0."""
    fields = LaneResult.__struct_fields__[2:]
    last_index = max(map(fields.index, columns))
    figures = [
        np.where(is_published & ~np.isnan(columns[field]), columns[field] + 0.0, np.array(None)).tolist()
        if field in columns
        else [default] * len(names)
        for field, default in zip(fields[: last_index + 1], LaneResult.__struct_defaults__, strict=False)
    ]
    return list(map(LaneResult, names, counts.tolist(), *figures))
