"""Proposes the next period's ranges from published results. A narrow range limits every liar's influence.

The proposal uses only public figures, so it reveals nothing new.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from decimal import ROUND_CEILING, ROUND_FLOOR, Context, Decimal
from typing import Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec

DEFAULT_RATIO = 2.0
# In order of preference: those that a liar moves least come first.
_CENTER_FIELDS = ("trimmed_mean", "median", "mean", "weighted_mean", "price")
# Tukey's outer fences: costs within this many interquartile ranges of the quartiles stay in range.
_FENCE_FACTOR = 3
_SIGNIFICANT_DIGITS = 3


def propose_ranges(
    spec: SessionSpec, results: Iterable[Mapping[str, Any]], ratio: float = DEFAULT_RATIO
) -> SessionSpec:
    """Return `spec` with ranges that extend by the factor `ratio` around each lane's figures in `results`.

    `results` are result documents. A lane keeps its range if none of them has a positive figure for it, or
    if its minimum is negative. A range includes the lane's `default_price`. `closes_at` is cleared; the
    caller sets the new period.
    """
    if not 1 < ratio <= 1000:
        raise InvalidInputError(f"ratio must be above 1 and at most 1000, not {ratio}")
    covered_costs: dict[str, list[float]] = defaultdict(list)
    try:
        for result in results:
            for figures in result["lanes"]:
                covered_costs[figures["lane"]] += _list_covered_costs(figures, ratio)
    except (KeyError, TypeError, AttributeError) as error:
        raise InvalidInputError(f"a result is not a result document with lanes: {error!r}") from error
    lanes = tuple(_propose_lane(lane, covered_costs[lane.lane], spec.decimals) for lane in spec.lanes)
    return msgspec.structs.replace(spec, lanes=lanes, closes_at=None)


def _list_covered_costs(figures: Mapping[str, Any], ratio: float) -> list[float]:
    center = next((figures[field] for field in _CENTER_FIELDS if figures.get(field) is not None), 0)
    if not 0 < center < math.inf:
        return []
    costs = [center / ratio, center * ratio]
    first, third = figures.get("first_quartile"), figures.get("third_quartile")
    if first is not None and third is not None and first > 0:
        # The fences are drawn on a logarithmic scale, as costs are skewed, and at most square the ratio.
        spread = min(third / first, ratio) ** _FENCE_FACTOR
        costs += [max(first / spread, center / ratio**2), min(third * spread, center * ratio**2)]
    return costs


def _propose_lane(lane: LaneSpec, costs: list[float], decimals: int) -> LaneSpec:
    if not costs or lane.min < 0:
        return lane
    if lane.default_price is not None:
        costs = [*costs, lane.default_price]
    return msgspec.structs.replace(
        lane,
        min=_round_bound(min(costs), decimals, ROUND_FLOOR),
        max=_round_bound(max(costs), decimals, ROUND_CEILING),
    )


def _round_bound(value: float, decimals: int, rounding: str) -> float:
    rounded = Context(_SIGNIFICANT_DIGITS, rounding).create_decimal(repr(value))
    return float(rounded.scaleb(decimals).to_integral_value(rounding) / Decimal(10) ** decimals)
