"""The winsorized mean of two groups meets the bound on one member's shift at every count."""

import numpy as np
import pytest

from peermean.statistics.protected.knots import LaneClass, LaneFormat
from peermean.statistics.protected.winsorizing import winsorize_segments

MAX_COUNT = 200


def compute_means(knots, segments, count):
    """`segments` has a row per segment and a column per lane."""
    lane_count = segments.shape[1]
    lane_format = LaneFormat((1,) * len(segments), range(0), MAX_COUNT, (), is_folded=False)
    prices, ones = np.outer(knots, np.ones(lane_count)), np.ones(lane_count)
    lane_class = LaneClass(lane_format, np.arange(lane_count), prices, prices[[0, -1]], 8 * ones)
    winsorized = winsorize_segments(lane_class, count * ones, 0 * ones, segments, 8 * ones)
    return lane_class.integrate_shares(winsorized / count)


@pytest.mark.parametrize("liar_count", [1, 2])
@pytest.mark.parametrize("ratio", [1.05, 1.2, 1.5, 2, 3, 10, 100])
def test_liars_move_the_mean_of_two_groups_by_at_most_twice_their_distance_over_the_count(ratio, liar_count):
    knots = 1000 * np.array([0, 1, ratio, 1000 * ratio])
    for count in range(5, MAX_COUNT):
        high_counts = np.arange(count + 1.0)
        segments = np.stack([0 * high_counts + count, high_counts, 0 * high_counts])
        honest_means = compute_means(knots, segments, count)
        max_shifts = 2 * liar_count * (knots[2] - knots[1]) / count
        for level in range(len(knots)):
            added = liar_count * (np.arange(3) < level)[:, np.newaxis]
            means = compute_means(knots, segments + added, count + liar_count)
            assert np.abs(means - honest_means).max() <= max_shifts, (count, level)
