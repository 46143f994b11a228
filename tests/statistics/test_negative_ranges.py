"""Protected sessions whose ranges have a negative part that is far larger than the costs."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar, claim_maximum
from tests.statistics.pooling import compute_coverage, create_topics, get_columns, run_sessions
from tests.statistics.support import create_spec, create_submissions

WIDE_RANGE = (-5000, 100_000)
MARKETS = [
    (WIDE_RANGE, 500),
    (WIDE_RANGE, -500),
    (WIDE_RANGE, 0),
    ((-50_000, 50_000), 500),
    ((-100_000, 0), -500),
]


def generate_costs(center, lane_count):
    """Return cents with a standard deviation of 15% of 500."""
    return np.rint(100 * np.random.default_rng(1).normal(center, 75, (15, lane_count)))


@pytest.mark.parametrize("lane_count", [100, 600])
@pytest.mark.parametrize(("bounds", "center"), MARKETS)
def test_accuracy_and_the_shift_by_a_liar_follow_the_costs_and_not_the_range(bounds, center, lane_count):
    spec, costs = create_spec([bounds] * lane_count, mode="protected"), generate_costs(center, lane_count)
    topics, submissions = create_topics(24), create_submissions(costs)
    attacks, expected = [(Topic(), claim_maximum), (Topic(), Liar(-1000))], costs.mean(axis=0) / 100
    for _ in range(3):
        sessions = run_sessions(topics, spec, submissions)
        means = get_columns(sessions, "mean")
        assert np.median(np.abs(means - expected)) < 0.02 * 500
        assert compute_coverage(sessions, expected) >= 0.93
        for attacked_topic, liar in attacks:
            shifts = attacked_topic.run_session(spec, submissions, [liar]).get_column("mean") - means[0]
            assert np.median(np.abs(shifts)) < 0.03 * 500


@pytest.mark.parametrize(("bounds", "center"), MARKETS)
@pytest.mark.usefixtures("publish_unstable_prices")
def test_figures_follow_from_the_contributions_and_move_by_at_most_their_influence(bounds, center):
    fields = {"statistics": ("quartiles",), "objective": Objective("quadratic", 3)}
    spec, topic = create_spec([bounds] * 60, mode="protected", **fields), Topic()
    submissions = create_submissions(generate_costs(center, 60))
    for _ in range(2):
        attacked = replace(topic).run_session(spec, submissions, [claim_maximum])
        reduced = replace(topic).run_session(spec, submissions[:-1])
        session = topic.run_session(spec, submissions)
        by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
        assert list(check_contributions(spec, msgspec.to_builtins(session.lanes), by_lane)) == []
        for larger, smaller in ((attacked, session), (session, reduced)):
            for name, prefix in (("mean", ""), ("median", "median_"), ("price", "price_")):
                shifts = np.abs(larger.get_column(name) - smaller.get_column(name))
                assert np.all(shifts <= larger.get_column(f"{prefix}influence") + 1e-6), name


def test_a_band_of_format_3_that_is_wider_than_its_costs_is_replaced():
    spec, costs = create_spec([WIDE_RANGE] * 100, mode="protected"), generate_costs(500, 100)
    history = (Path(__file__).parents[1] / "upgrade/fixtures/version3-wide-bands.history").read_bytes()
    sessions = run_sessions(create_topics(16, history=history), spec, create_submissions(costs))
    means = get_columns(sessions, "mean")
    assert np.median(np.abs(means - costs.mean(axis=0) / 100)) < 0.02 * 500


def test_a_mean_in_a_coarse_step_near_zero_is_withheld():
    spec, costs = create_spec([WIDE_RANGE] * 21_000, mode="protected"), generate_costs(500, 21_000) // 10
    session = Topic(15).run_session(spec, create_submissions(costs))
    assert np.mean([lane.withheld_reason == "coarse_grid" for lane in session.lanes]) > 0.9
