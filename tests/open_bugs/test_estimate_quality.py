"""Targets for protected figures that the bound on one member's shift costs; see journal/steering.md."""

from dataclasses import replace

import numpy as np

from peermean.testing.topic import Topic
from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.curve_markets import list_liars
from tests.statistics.markets import generate_table
from tests.statistics.price_markets import create_market
from tests.statistics.steering import search_shifts
from tests.statistics.test_thin_means import compare_errors, compare_first_errors


@expect_failure("trimming two members on each side leaves three")
def test_first_mean_of_seven_carriers_loses_at_most_a_fifth_of_its_accuracy(monkeypatch):
    assert compare_first_errors(monkeypatch, 7, 400) <= 1.2


@expect_failure("the trim also removes members that a coarse outer segment has rounded outward")
def test_mean_after_a_move_loses_at_most_a_fifth_of_its_accuracy(monkeypatch):
    table = generate_table(lane_count=1000)
    spec, moved = table.create_spec(), table.scale_costs(1.6)
    periods = [item.create_submissions(spec) for item in (table, moved)]
    assert compare_errors(monkeypatch, spec, periods, moved.compute_statistic()) <= 1.2


@expect_failure("a liar can move the root to a gap between corners, where it is unstable")
def test_one_liar_gets_few_further_prices_withheld():
    market, topic = create_market("linear 3", 401, lane_count=200), Topic()
    submissions = market.create_submissions()
    topic.run_session(market.spec, submissions)
    honest, *attacked = (
        np.isnan(replace(topic).run_session(market.spec, submissions, liars).get_column("price"))
        for liars in ([], *zip(list_liars(190_000)))
    )
    assert np.mean(attacked & ~honest, axis=1).max() <= 0.003


@expect_failure("omitted members count at the end of the range")
def test_bounds_for_two_liars_are_narrow_in_a_wide_range():
    table = generate_table(lane_count=1000).replace_ranges(0, 100_000)
    spec = table.create_spec()
    session = Topic().run_session(spec, table.create_submissions(spec))
    assert np.nanmedian(session.get_column("honest_upper") / session.get_column("mean")) < 1.48


@expect_failure("a grid's shift for the weights lets a member pull as if it were a third away")
def test_shift_of_a_first_weighted_figure_is_at_most_twice_the_range_over_the_count():
    results = search_shifts("weighted price", "wide", 500, False, seed=100)
    assert max(np.nanmax(item.compute_ratios()) for item in results) <= 2
