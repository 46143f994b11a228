"""A plain reference for folding and withholding. `levels` are those of one lane's contributors."""

import statistics

from peermean.statistics.protected.knots import LaneFormat


def estimate_levels(lane_format: LaneFormat, levels: list[int]) -> list[int]:
    """Return the levels at which the contributors count."""
    max_level = sum(lane_format.steps)
    if not lane_format.is_folded:
        return levels
    if not lane_format.core:
        remaining = _cancel_pairs(levels, max_level)
        median = min(max(statistics.median_low(remaining.values() or [0]), 1), max_level - 1)
        return [remaining.get(index, median) for index in range(len(levels))]
    low, high, step_count = _split_sides(levels, max_level)
    estimates = [min(max(level, 2), max_level - 2) for level in levels]
    for side, other_side, direction in ((low, high, -1), (high, low, 1)):
        for index in (side * 2)[: max(step_count - 2 * len(other_side), 0)]:
            estimates[index] += direction
    return estimates


def is_publishable(lane_format: LaneFormat, levels: list[int], threshold: int) -> bool:
    count, max_level, estimates = len(levels), sum(lane_format.steps), estimate_levels(lane_format, levels)
    inside_count = count - estimates.count(0) - estimates.count(max_level)
    if not threshold <= (count if lane_format.has_public_count else inside_count) <= lane_format.capacity:
        return False
    outermost_count = max(estimates.count(0), estimates.count(max_level))
    if lane_format.is_folded and lane_format.core:
        low, high, step_count = _split_sides(levels, max_level)
        outermost_count = min(step_count // 2, max(len(low), len(high)))
    elif lane_format.is_folded:
        if not (remaining := _cancel_pairs(levels, max_level)):
            return False
        outermost_count += (count - len(remaining)) // 2
    has_enough_inside = min(inside_count, count - outermost_count) >= threshold
    return outermost_count <= 0.6 * count or (has_enough_inside and outermost_count <= 14)


def _split_sides(levels: list[int], max_level: int) -> tuple[list[int], list[int], int]:
    """Return the indexes at or beyond the first outer knot of each side, and their steps beyond it."""
    low = [index for index, level in enumerate(levels) if level <= 2]
    high = [index for index, level in enumerate(levels) if level >= max_level - 2]
    return low, high, sum(max(2 - level, level + 2 - max_level, 0) for level in levels)


def _cancel_pairs(levels: list[int], max_level: int) -> dict[int, int]:
    """Return the remaining levels by their index."""
    groups = [[index for index, item in enumerate(levels) if item == level] for level in range(max_level + 1)]
    middle = len(groups) // 2
    for lower, upper in zip(groups[:middle], groups[middle:], strict=True):
        pair_count = min(len(lower), len(upper))
        del lower[:pair_count], upper[:pair_count]
    return {index: level for level, indexes in enumerate(groups) for index in indexes}
