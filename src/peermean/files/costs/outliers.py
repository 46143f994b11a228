"""Finds the rows whose cost is far from the other rows of the same member and lane.

The thresholds are ratios to the median. journal/input-files.md has their hit rates on public data.
"""

from collections.abc import Sequence
from decimal import Decimal
from typing import NamedTuple

OUTLIER_RATIO = 3
TYPO_RATIO = 5
CLUSTER_RATIO = 2
MAX_TYPO_SHARE = 0.25


class LaneOutliers(NamedTuple):
    """`indexes` are the outliers. `typo_indexes` are those that stand far apart from one tight cluster."""

    median: Decimal
    indexes: list[int]
    typo_indexes: list[int]


def find_outliers(costs: Sequence[Decimal]) -> LaneOutliers:
    """Of two rows, the higher is the outlier. A lane whose median is not positive has none."""
    median = sorted(costs)[(len(costs) - 1) // 2]

    def select_indexes(ratio: int) -> list[int]:
        low, high = median / ratio, median * ratio
        return [index for index, cost in enumerate(costs) if not low <= cost <= high]

    if median <= 0 or not (indexes := select_indexes(OUTLIER_RATIO)):
        return LaneOutliers(median, [], [])
    typo_indexes = select_indexes(TYPO_RATIO)
    is_rare = len(costs) > 2 and len(typo_indexes) <= max(1, MAX_TYPO_SHARE * len(costs))
    is_isolated = select_indexes(CLUSTER_RATIO) == typo_indexes
    return LaneOutliers(median, indexes, typo_indexes if is_rare and is_isolated else [])
