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
    low, high, outermost_count = _split_sides(levels, max_level)
    estimates = [min(max(level, 1), max_level - 1) for level in levels]
    for side, other_side, level in ((low, high, 0), (high, low, max_level)):
        for index in side[: max(outermost_count - len(other_side), 0)]:
            estimates[index] = level
    return estimates


def list_located_members(lane_format: LaneFormat, levels: list[int]) -> list[int]:
    """Return the indexes of the contributors that no other one cancels."""
    if lane_format.is_folded and not lane_format.core:
        return sorted(_cancel_pairs(levels, sum(lane_format.steps)))
    return list(range(len(levels)))


def is_publishable(lane_format: LaneFormat, levels: list[int], threshold: int) -> bool:
    count, max_level, estimates = len(levels), sum(lane_format.steps), estimate_levels(lane_format, levels)
    inside_count = count - estimates.count(0) - estimates.count(max_level)
    if not threshold <= (count if lane_format.has_public_count else inside_count) <= lane_format.capacity:
        return False
    outermost_count = max(estimates.count(0), estimates.count(max_level))
    if lane_format.is_folded and lane_format.core:
        low, high, total_count = _split_sides(levels, max_level)
        outermost_count, inside_count = min(total_count, max(len(low), len(high))), count - total_count
    elif lane_format.is_folded:
        known = sorted(_cancel_pairs(levels, max_level).values())
        pair_count, rank = (count - len(known)) // 2, len(known) // 4
        spread = known[-1 - rank] - known[rank] if known else 0
        is_concentrated = len(known) >= max(7, count / 2) and spread <= 3
        if 2 * pair_count > max(2, min(4, count - 7), count / 5) and not is_concentrated:
            return False
        if pair_count and len(known) < 7 and spread >= 6:
            return False
        outermost_count, inside_count = outermost_count + pair_count, inside_count - pair_count
    return outermost_count <= 0.6 * count or (inside_count >= threshold and outermost_count <= 14)


def _split_sides(levels: list[int], max_level: int) -> tuple[list[int], list[int], int]:
    """Return the indexes that reach the first outer knot of each side, and the count at an outermost one."""
    low = [index for index, level in enumerate(levels) if level <= 1]
    high = [index for index, level in enumerate(levels) if level >= max_level - 1]
    return low, high, levels.count(0) + levels.count(max_level)


def _cancel_pairs(levels: list[int], max_level: int) -> dict[int, int]:
    """Return the remaining levels by their index."""
    groups = [[index for index, item in enumerate(levels) if item == level] for level in range(max_level + 1)]
    middle = len(groups) // 2
    for lower, upper in zip(groups[:middle], groups[middle:], strict=True):
        pair_count = min(len(lower), len(upper))
        del lower[:pair_count], upper[:pair_count]
    return {index: level for level, indexes in enumerate(groups) for index in indexes}
