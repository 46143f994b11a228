"""The fields of an exact session's result, and the bands that it leaves to a protected session."""

import numpy as np
import pytest
from msgspec import UNSET

from peermean.testing.topic import Topic
from tests.statistics.liars import claim_maximum
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.support import create_spec, create_submissions


def create_inputs(member_count, lane_count):
    return create_submissions(np.linspace([180_000] * lane_count, 191_000, member_count).round())


@pytest.mark.parametrize("statistic", ["mean", "trimmed_mean", "median"])
@pytest.mark.parametrize(("maximum", "liar_count"), [(100_000, 1), (25_000, 2), (12_000, 10)])
def test_liars_in_an_exact_period_get_no_lane_of_the_next_withheld(maximum, liar_count, statistic):
    ranges, inputs, topics = [(0, maximum)] * 600, create_inputs(9, 600), create_topics(16)
    run_sessions(topics, create_spec(ranges, statistics=(statistic,)), inputs, [claim_maximum] * liar_count)
    sessions = run_sessions(topics, create_spec(ranges, mode="protected"), inputs)
    assert np.isnan(get_columns(sessions, "mean")).mean() <= 0.004


@pytest.mark.parametrize("statistic", ["mean", "median"])
def test_exact_center_that_ten_liars_cannot_displace_locates_a_band(statistic):
    ranges, topic = [(400, 6000)] * 3, Topic()
    topic.run_session(create_spec(ranges, statistics=(statistic,)), create_inputs(120, 3))
    assert topic.create_plan(create_spec(ranges, mode="protected")).layout.bands.has_core.all()


def test_unrequested_mean_is_unset():
    spec = create_spec([(400, 6000)], statistics=("median",))
    (lane,) = Topic().run_session(spec, create_inputs(12, 1)).lanes
    assert (lane.mean, lane.influence, lane.lower, lane.upper) == (UNSET,) * 4
