"""After a result, a member's limits are those that the result applied."""

import numpy as np
import pytest

from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions, generate_costs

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
    assert [(limit.field, limit.submitted) for limit in first_limits] == [("cost", 2300), ("volume", 500)]
    assert 1800 <= first_limits[0].limited < 2300
    assert 10 <= first_limits[1].limited <= 100
    assert not any(other_limits)
    submissions[:1] = create_submissions([[230_000]], [[int(first_limits[1].limited)]])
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


def run_thin_lanes(lane_count, period_count):
    spec, topic = create_spec([(400, 12_000)] * lane_count, mode="protected"), Topic()
    submissions = create_submissions(generate_costs(np.random.default_rng(0), 8, lane_count))
    return [topic.run_session(spec, submissions) for _ in range(period_count)][-1]


@pytest.mark.parametrize(("lane_count", "period_count"), [(400, 1), (600, 1), (400, 2)])
def test_mean_without_limited_members_is_that_of_the_contributions(lane_count, period_count):
    session = run_thin_lanes(lane_count, period_count)
    costs, counts = (
        np.array([getattr(item, name) for item in session.list_contributions()])
        for name in ("costs", "counts")
    )
    is_unlimited = session.get_column("outside_count") == 0
    assert is_unlimited.any()
    expected = np.mean(costs, axis=0, where=counts > 0) / 100
    assert session.get_column("mean")[is_unlimited] == pytest.approx(expected[is_unlimited], rel=1e-3)


def test_limits_of_a_first_period_account_for_the_trim():
    """Each member's contribution is treated as its cost, so that noise has no part in the difference."""
    session = run_thin_lanes(400, 1)
    layout, contributions = session.plan.layout, session.list_contributions()
    classes = layout.open_classes(session.totals.total, session.totals.opened_groups)
    costs = np.rint([item.costs for item in contributions])
    for row, submission in zip(costs, create_submissions(costs), strict=True):
        for limit in layout.list_limits(submission, classes):
            row[layout.spec.lane_indexes[limit.lane]] = 100 * limit.limited
    means = np.mean(costs, axis=0, where=[item.counts > 0 for item in contributions]) / 100
    assert np.mean(np.abs(means / session.get_column("mean") - 1) < 1e-3) > 0.99
