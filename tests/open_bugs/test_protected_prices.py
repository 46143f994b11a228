"""Open bugs of protected prices. Each test states the promise; journal/price-review.md has the figures."""

from dataclasses import replace

import numpy as np

from peermean.testing.topic import Topic
from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.curve_markets import generate_market
from tests.statistics.price_markets import create_market, run_topic, score_session
from tests.statistics.test_price_margins import (
    create_curve_market,
)


def measure_margin_ratio(session, optimum):
    scores = score_session(session, optimum)
    return np.nanmedian(scores["margin"]) / np.nanquantile(scores["error"], 0.95)


@expect_failure("a linked lane's margin is wider than a free one's, although a budget cancels common errors")
def test_margin_under_a_mild_budget_is_narrow():
    market, optimum = create_market("quadratic 1", 401, lane_count=100).add_budget(0.9)
    assert measure_margin_ratio(Topic().run_session(market.spec, market.create_submissions()), optimum) <= 1.5


@expect_failure("no sum of a band shows whether the largest carriers have moved")
def test_margin_of_a_weighted_price_is_narrow_in_a_calm_period():
    market = create_market("weighted price", 401)
    _, session = run_topic(market, [market.create_submissions()] * 2, 401)
    assert measure_margin_ratio(session, market.find_optimum()) <= 1.5


@expect_failure("a cost at a band's outermost knot is taken to be at the end of the range")
def test_margin_of_a_weighted_price_is_narrow_after_a_move_by_60_percent():
    market = create_market("weighted price", 401)
    submissions = market.create_submissions()
    earlier = [replace(item, costs=item.costs * 5 // 8) for item in submissions]
    _, session = run_topic(market, [earlier, submissions], 401)
    assert measure_margin_ratio(session, market.find_optimum()) <= 1.5


@expect_failure("the table of the excess has only the steepest members")
def test_sums_do_not_show_on_which_side_the_steepest_member_is():
    curves = generate_market("quadratic", 1, lane_count=200, seed=401)
    market = create_curve_market(curves.scale_slopes(np.where(np.arange(30)[:, np.newaxis], 1, 30)))
    _, session = run_topic(market, [market.create_submissions()] * 2, 401)
    is_above, guesses = curves.costs[0] > 100 * session.get_column("mean"), np.zeros(200, bool)
    for item in session.plan.layout.open_classes(session.totals.total, session.totals.opened_groups):
        guesses[item.lanes] = np.median(item.table.excesses, axis=0) < 0
    assert np.mean(guesses == is_above) <= 0.6
