"""The margin of a lane with a few costs far beyond an outermost knot of its band."""

import numpy as np
import pytest

from peermean.testing.topic import Topic
from tests.statistics.markets import generate_table
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.support import create_spec, create_submissions


@pytest.mark.parametrize("lane_count", [50, 600])
@pytest.mark.parametrize("first_period", [0, 2])
@pytest.mark.parametrize("distant_costs", [[2_000_000] * 2, [150_000]])
def test_margin_covers_the_mean_of_widely_spread_costs(distant_costs, first_period, lane_count):
    spec, topic = create_spec([(0, 100_000)] * lane_count, mode="protected"), Topic()
    for period in range(4):
        costs = np.outer([10_000] * 7 + distant_costs * (period >= first_period), np.ones(lane_count))
        session = topic.run_session(spec, create_submissions(costs))
        errors = np.abs(session.get_column("mean") - costs.mean(axis=0) / 100)
        assert period < 2 or np.mean(errors <= session.get_column("margin")) >= 0.9


@pytest.mark.parametrize("lane_count", [600, 2000])
def test_margins_of_an_ordinary_market_do_not_follow_a_wide_range(lane_count):
    table, topic = generate_table(lane_count=lane_count).replace_ranges(0, 100_000), Topic()
    spec, generator = table.create_spec(), np.random.default_rng(0)
    for _ in range(4):
        period = table.scale_costs(generator.lognormal(0, 0.1, table.costs.shape))
        session = topic.run_session(spec, period.create_submissions(spec))
        margins = session.get_column("margin") / session.get_column("mean")
        assert np.all(np.nanquantile(margins, (0.5, 0.99)) < (0.06, 0.3))


@pytest.mark.parametrize(
    ("maximum", "last_outlier"), [(100_000, 2_000_000), (100_000, 150_000), (590, 59_000)]
)
@pytest.mark.parametrize(("lane_count", "first_outlier"), [(50, 50_000), (600, 25_000)])
def test_margin_covers_an_outlier_that_grew_since_the_grid(lane_count, first_outlier, maximum, last_outlier):
    spec, topic = create_spec([(0, maximum)] * lane_count, mode="protected"), Topic()
    for outlier in (first_outlier, last_outlier):
        costs = np.outer([10_000] * 8 + [outlier], np.ones(lane_count))
        session = topic.run_session(spec, create_submissions(costs))
    errors = np.abs(session.get_column("mean") - costs.mean(axis=0) / 100)
    assert np.mean(errors <= session.get_column("margin")) >= 0.9


@pytest.mark.parametrize("lane_count", [100, 600])
@pytest.mark.parametrize(("minimum", "low_cost", "share"), [(0, 0, 0.2), (0, 0, 0.4), (-50_000, -2000, 0.1)])
def test_margin_covers_a_minority_far_below_the_band(minimum, low_cost, share, lane_count):
    spec, topics = create_spec([(minimum, 500)] * lane_count, mode="protected"), create_topics(24)
    generator, coverages = np.random.default_rng(1), []
    costs = np.rint(10_000 * generator.lognormal(0, 0.15, (16, lane_count)))
    costs[generator.random(costs.shape) < share] = 100 * low_cost
    for _ in range(4):
        sessions = run_sessions(topics, spec, create_submissions(costs))
        errors = np.abs(get_columns(sessions, "mean") - costs.mean(axis=0) / 100)
        coverages.append(np.mean(errors <= get_columns(sessions, "margin"), where=~np.isnan(errors)))
    assert np.mean(coverages[1:]) >= 0.92, coverages


@pytest.mark.parametrize(("last_center", "outlier"), [(142_500, 590_000), (250_000, 40_000)])
def test_margin_of_a_folded_band_covers_outliers_opposite_to_a_move(last_center, outlier):
    spec, topic = create_spec([(400, 6000)] * 1000, mode="protected"), Topic()
    generator = np.random.default_rng(1)
    for center in (190_000, 190_000, last_center):
        costs = np.rint(center * generator.lognormal(0, 0.15, (20, 1000)))
        costs[generator.random(costs.shape) < 0.05] = outlier
        session = topic.run_session(spec, create_submissions(costs))
    errors = np.abs(session.get_column("mean") - costs.mean(axis=0) / 100)
    assert np.mean(errors <= session.get_column("margin")) >= 0.93


@pytest.mark.parametrize("member_count", [6, 8, 12, 20, 40])
@pytest.mark.parametrize("distant_share", [0.15, 0.35, 0.6])
def test_margin_covers_the_first_mean_of_a_split_market(member_count, distant_share):
    spec, generator = create_spec([(400, 12_000)] * 400, mode="protected"), np.random.default_rng(0)
    costs = np.rint(
        generator.uniform(130_000, 240_000, 400) * generator.lognormal(0, 0.18, (member_count, 400))
    )
    costs *= np.where(np.random.default_rng(1).random(costs.shape) < distant_share, 4, 1)
    costs = np.minimum(costs, spec.maximums)
    sessions = run_sessions(create_topics(8), spec, create_submissions(costs))
    errors = np.abs(get_columns(sessions, "mean") - costs.mean(axis=0) / 100)
    assert np.isnan(errors).mean() < 0.03
    assert np.mean((errors <= get_columns(sessions, "margin"))[~np.isnan(errors)]) >= 0.93
    assert member_count < 8 or np.mean(errors <= get_columns(sessions, "margin")) >= 0.93
