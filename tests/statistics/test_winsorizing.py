"""The winsorized mean of two groups meets the bound on one member's shift at every count."""

from itertools import combinations_with_replacement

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


def list_segments(member_count, knot_count):
    """Return a column for each way to put the members on the knots."""
    levels = np.array(list(combinations_with_replacement(range(knot_count), member_count)))
    return (levels > np.arange(knot_count - 1)[:, np.newaxis, np.newaxis]).sum(axis=2).astype(float)


@pytest.mark.parametrize("count", range(5, 12))
@pytest.mark.parametrize("seed", [*range(6), 51])
def test_liars_move_no_thin_lane_by_over_twice_its_range_over_the_count(count, seed):
    """The inner steps are equal for even seeds, and from 0.1% to a factor of 3 wide."""
    generator = np.random.default_rng(seed)
    steps = np.exp(generator.uniform(-7, 0, 4)) if seed % 2 else [(0.01, 0.08, 0.17)[seed // 2]] * 4
    knots = 1000 * np.exp(np.cumsum([0, 0.7, *steps, 0.7]))
    segments = list_segments(count, len(knots))
    honest_means = compute_means(knots, segments, count)
    ranges = np.diff(knots) @ ((segments > 0) & (segments < count))
    for liar_count in (1, 2):
        for added in list_segments(liar_count, len(knots)).T:
            means = compute_means(knots, segments + added[:, np.newaxis], count + liar_count)
            assert np.all(np.abs(means - honest_means) <= 2 * liar_count * ranges / count + 1e-9), added
