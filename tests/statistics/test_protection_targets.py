"""What protected sessions promise against liars and subtraction. Exact sessions are the positive controls."""

from dataclasses import replace
from functools import cache

import msgspec
import numpy as np
import pytest

from peermean.statistics.protected.search_layout import SearchLayout
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic
from tests.statistics.liars import BandLiar, claim_maximum, run_periods
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.subtraction import attack_member

MAX_INPUT = (claim_maximum, claim_maximum)
# The worst of `list_strategies` in benchmarks/statistics_protection.py.
WORST_FOR_MEANS = [(BandLiar(-1), BandLiar(-1)), (BandLiar(1), BandLiar(1))]
WORST_FOR_WEIGHTS = [(BandLiar(sign, has_weight=True), BandLiar(sign)) for sign in (1, -1)]


@cache
def run_honest_periods(kind, **table_options):
    return run_periods(generate_table(**table_options), kind)


@pytest.mark.parametrize("strategy", [MAX_INPUT, *WORST_FOR_MEANS])
@pytest.mark.parametrize(("liar_count", "max_error"), [(1, 2.5), (2, 5)])
def test_liars_barely_move_the_mean_in_the_first_and_the_twelfth_period(strategy, liar_count, max_error):
    table = generate_table()
    results = run_periods(table, "mean", strategy, liar_count)
    for means, honest_means in zip(results, run_honest_periods("mean"), strict=True):
        shifts = compute_errors(means, honest_means)
        assert 1 < np.median(shifts) <= max_error
        assert liar_count > 1 or np.quantile(shifts, 0.95) <= 5
        assert np.median(compute_errors(means, table.compute_statistic())) <= max_error


@pytest.mark.parametrize("strategy", [MAX_INPUT, *WORST_FOR_WEIGHTS])
@pytest.mark.parametrize("kind", ["weighted price", "penalty price", "curve price"])
def test_a_liar_barely_moves_a_weighted_price(kind, strategy):
    table = generate_table(lane_count=600)
    for prices, honest_prices in zip(
        run_periods(table, kind, strategy, 1), run_honest_periods(kind, lane_count=600), strict=True
    ):
        assert 1 < np.median(compute_errors(prices, honest_prices)) <= 4


@pytest.mark.parametrize(
    ("kind", "min_error"), [("mean", 10), ("weighted price", 50), ("penalty price", 50), ("curve price", 25)]
)
def test_a_liar_steers_an_exact_session(kind, min_error):
    table = generate_table(lane_count=600)
    (values,) = run_periods(table, kind, MAX_INPUT, 1, period_count=1, mode="exact")
    assert np.median(compute_errors(values, table.compute_statistic(kind))) > min_error


@pytest.mark.parametrize(
    ("kind", "max_error"),
    [
        ("mean", 0.8),
        ("unweighted price", 0.8),
        ("trimmed mean", 1.6),
        ("median", 2.2),
        ("weighted mean", 5.5),
    ],
)
def test_without_liars_a_figure_is_near_the_plain_one(kind, max_error):
    table = generate_table()
    for values in run_periods(table, kind, period_count=3):
        assert np.median(compute_errors(values, table.compute_statistic(kind))) <= max_error


@pytest.mark.parametrize("kind", ["weighted mean", "weighted price", "penalty price", "curve price"])
def test_weights_within_the_cap_count_in_full(kind):
    table = generate_table(100, 1000)
    is_cheap = table.costs < np.nanmedian(np.where(table.present, table.costs, np.nan), axis=0)
    table = replace(table, volumes=np.where(is_cheap, 300, 100))
    expected = table.compute_statistic(kind)
    assert (
        np.median(
            compute_errors(replace(table, volumes=table.volumes * 0 + 1).compute_statistic(kind), expected)
        )
        > 4
    )
    for values in run_periods(table, kind, period_count=3):
        assert np.median(compute_errors(values, expected)) < 1


def test_published_changes_follow_the_true_ones():
    table, generator = generate_table(100, 1000), np.random.default_rng(0)
    spec, topic, published, expected = table.create_spec(), Topic(), [], []
    for _ in range(4):
        table = table.scale_costs(generator.normal(1, 0.01, len(table.ranges)))
        published.append(topic.run_session(spec, table.create_submissions(spec)).get_column("mean"))
        expected.append(table.compute_statistic())
    assert np.corrcoef([np.diff(np.log(item), axis=0).ravel() for item in (published, expected)])[0, 1] > 0.9


@pytest.mark.parametrize("factor", [1.1, 1.25, 0.75, 2])
def test_the_mean_follows_a_market_jump(factor):
    table = generate_table()
    spec, topic, moved = table.create_spec(), Topic(), table.scale_costs(factor)
    topic.run_session(spec, table.create_submissions(spec))
    for max_error in (1.5, 1):
        means = topic.run_session(spec, moved.create_submissions(spec)).get_column("mean")
        assert np.isnan(means).mean() < 0.03
        assert np.median(compute_errors(means, moved.compute_statistic())) < max_error


@pytest.mark.parametrize(("participation", "skipped_count"), [([1, 0], 0), ([0, 1], 0), ([1, 1, 1, 0], 2)])
def test_subtraction_reveals_little_about_an_absent_or_new_member(participation, skipped_count):
    table = generate_table(lane_count=8000)
    exact, protected = (
        attack_member(table, participation, mode=mode, skipped_count=skipped_count)
        for mode in ("exact", "protected")
    )
    assert (exact.median_error < 1e-6, exact.lane_accuracy) == (True, 1)
    assert protected.rms_error >= 0.7
    assert protected.lane_accuracy <= 0.7


@pytest.mark.parametrize(("member_count", "liar_count"), [(12, 0), (40, 1), (300, 6)])
def test_a_topic_takes_one_pass_and_publishes_its_lanes_month_after_month(member_count, liar_count):
    market, generator, topic = (
        generate_market(member_count, 500, 2),
        np.random.default_rng(0),
        Topic(member_count),
    )
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("t", "p", mode="protected")))
    for period in range(8):
        members = np.flatnonzero(generator.random(member_count - liar_count) >= 0.05).tolist()
        submissions = list(map(market.get_submission, members))
        session = topic.run_session(spec, submissions, [claim_maximum] * liar_count)
        counts, is_published = sum(item.present * 1 for item in submissions), session.get_column("mean") > 0
        assert len(session.passes) == 1 or period == 0
        assert is_published[counts >= 8].mean() >= 0.97
        assert not is_published[counts + liar_count < 5].any()
        market = market.advance_period()


def test_a_mean_with_history_takes_fewer_elements_than_an_exact_one():
    table = generate_table(0, 1000)
    spec, topic = table.create_spec(), Topic()
    for _ in range(2):
        session = topic.run_session(spec, table.create_submissions(spec)[:9])
    assert [len(item.total) for item in session.passes] == [2000 + 667 + 16]


def test_liars_that_are_counted_only_in_the_search_do_not_widen_most_bands():
    table = generate_table(6, 9, lane_count=600, member_count=32)
    spec, topic = table.create_spec(), Topic(is_first_session=False)

    def claim_search_only(layout):
        return BandLiar(1, is_counted=isinstance(layout, SearchLayout))(layout)

    session = topic.run_session(spec, table.create_submissions(spec), [claim_search_only] * 2)
    assert np.median(session.plan.get_last_layout(session.passes).encoding.bands.stretches) == 1
