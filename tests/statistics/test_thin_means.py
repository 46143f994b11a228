"""The bound on one member's shift costs the first mean of a thin lane little of format 5's accuracy."""

import numpy as np
import pytest

from peermean.frozen.version5.plan import Version5Plan
from peermean.testing import topic as topics
from tests.statistics.liars import Liar, claim_maximum
from tests.statistics.markets import compute_errors
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.steering import RANGES, generate_costs, generate_submissions
from tests.statistics.support import create_spec, create_submissions


def compare_errors(monkeypatch, spec, periods, expected):
    """Return the median error in the last of `periods`, relative to that of format 5."""

    def measure_error():
        copies = create_topics(8)
        *_, sessions = (run_sessions(copies, spec, submissions) for submissions in periods)
        return np.median(compute_errors(get_columns(sessions, "mean"), expected))

    error = measure_error()
    monkeypatch.setattr(topics, "Plan", Version5Plan)
    return error / measure_error()


def compare_first_errors(monkeypatch, member_count, lane_count):
    spec, generator = create_spec([(400, 12_000)] * lane_count, mode="protected"), np.random.default_rng(0)
    centers = generator.uniform(130_000, 240_000, lane_count)
    costs = np.rint(centers * generator.lognormal(0, 0.18, (member_count, lane_count)))
    return compare_errors(monkeypatch, spec, [create_submissions(costs)], costs.mean(axis=0) / 100)


@pytest.mark.parametrize("lane_count", [400, 600])
@pytest.mark.parametrize("member_count", [6, 8, 9, 10])
def test_first_mean_loses_at_most_a_fifth_of_its_accuracy(monkeypatch, member_count, lane_count):
    assert compare_first_errors(monkeypatch, member_count, lane_count) <= 1.2


@pytest.mark.parametrize("lane_count", [500, 600])
@pytest.mark.parametrize("range_name", RANGES)
def test_liar_moves_a_first_figure_by_at_most_its_influence(range_name, lane_count):
    generator, statistics = np.random.default_rng(lane_count), ("mean", "weighted_mean")
    present, costs = (rows[:14] for rows in generate_costs(generator, lane_count, RANGES[range_name]))
    present &= np.arange(14)[:, np.newaxis] < generator.integers(6, 15, lane_count)
    spec = create_spec(
        [RANGES[range_name]] * lane_count, mode="protected", statistics=statistics, max_volume=5000
    )
    submissions = generate_submissions(generator, "weighted price", present, costs)
    honest = topics.Topic().run_session(spec, submissions)
    for liar in (claim_maximum, Liar(0.3), Liar(0.8), Liar(1.3)):
        attacked = topics.Topic().run_session(spec, submissions, [liar])
        for name, bound_name in zip(statistics, ("influence", "weighted_mean_influence"), strict=True):
            shifts = np.abs(attacked.get_column(name) - honest.get_column(name))
            assert not np.any(shifts > attacked.get_column(bound_name) + 1e-6)
