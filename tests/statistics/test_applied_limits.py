"""After a result, a member's limits are those that the result applied."""

import pytest

from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions

RANGES = [(400, 6000)]


def list_applied_limits(session):
    """Return the limits of each member."""
    layout = session.plan.layout
    classes = layout.open_classes(session.totals.total, session.totals.opened_groups)
    return [layout.list_limits(submission, classes) for submission, *_ in session.contribution_arguments]


def test_volume_cap_of_a_first_period_is_reported():
    spec = create_spec(RANGES, mode="protected", statistics=("weighted_mean",), max_volume=500)
    submissions = create_submissions([[230_000]] + [[180_000]] * 11, [[500]] + [[10]] * 11)
    first_limits, *other_limits = list_applied_limits(session := Topic().run_session(spec, submissions))
    assert [(limit.field, limit.submitted) for limit in first_limits] == [("volume", 500)]
    assert 10 <= first_limits[0].limited <= 100
    assert not any(other_limits)
    submissions[:1] = create_submissions([[230_000]], [[int(first_limits[0].limited)]])
    assert Topic().run_session(spec, submissions).lanes == session.lanes


@pytest.mark.parametrize("cost", [280_000, 115_000])
def test_costs_that_moved_with_the_market_are_not_limited(cost):
    spec, topic = create_spec(RANGES, mode="protected"), Topic()
    topic.run_session(spec, create_submissions([[180_000]] * 12))
    session = topic.run_session(spec, create_submissions([[cost + 1000 * index] for index in range(12)]))
    assert session.lanes[0].outside_count == 0
    assert not any(list_applied_limits(session))


def test_capped_steepness_is_a_slope_near_the_minimizer():
    spec, topic = (
        create_spec(RANGES, mode="protected", objective=Objective("curve", max_slope=12000)),
        Topic(),
    )
    submissions = [
        tabulate_curves(spec, {"L0": lambda price, factor=factor: factor * (price - 1900) ** 2})
        for factor in [0.005] + [0.001] * 11
    ]
    topic.run_session(spec, submissions)
    (limit,) = list_applied_limits(topic.run_session(spec, submissions))[0]
    assert limit.limited < limit.submitted == pytest.approx(0.01 * 0.29 * 1900, rel=0.01)
