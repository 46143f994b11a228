"""The bound on one member's shift costs the first mean of a thin lane little of format 5's accuracy."""

import numpy as np
import pytest

from peermean.frozen.version5.plan import Version5Plan
from peermean.testing import topic as topics
from tests.statistics.markets import compute_errors
from tests.statistics.pooling import create_topics, get_columns, run_sessions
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
