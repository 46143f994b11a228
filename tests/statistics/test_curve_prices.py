"""Protected prices from asymmetric costs, in any unit: their accuracy, and what one liar gains."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import generate_market, list_liars
from tests.statistics.markets import compute_errors
from tests.statistics.pooling import create_topics, get_columns
from tests.statistics.support import create_spec, create_submissions

pytestmark = pytest.mark.usefixtures("publish_unstable_prices")

LANE_COUNT = 60
LIARS = list_liars(190_000)


def create_curve_spec(max_slope=50):
    return create_spec(
        [(400, 6000)] * LANE_COUNT, mode="protected", objective=Objective("curve", max_slope=max_slope)
    )


def run_prices(spec, periods, liars=()):
    """Return the prices of each period. `periods` has their submissions."""
    topic = Topic()
    return [topic.run_session(spec, submissions, liars).get_column("price") for submissions in periods]


def compute_worst_shifts(spec, periods):
    """Return the median shift in each period, under the worst liar."""
    honest = run_prices(spec, periods)
    runs = (run_prices(spec, periods, [liar]) for liar in LIARS)
    return np.max([list(map(np.median, map(compute_errors, run, honest))) for run in runs], axis=0)


@pytest.mark.parametrize("spread", [0.03, 0.15])
@pytest.mark.parametrize("ratio", [1, 10, 100, 0.01])
@pytest.mark.parametrize("shape", ["linear", "quadratic"])
def test_one_liar_barely_moves_a_price_from_asymmetric_curves(shape, ratio, spread):
    submissions = generate_market(shape, ratio, spread, LANE_COUNT).create_submissions()
    first, *_, twelfth = compute_worst_shifts(create_curve_spec(), [submissions] * 12)
    assert 0.5 < first <= 3.5
    assert 0.5 < twelfth <= (3 if ratio == 1 else 3.5)


@pytest.mark.parametrize("spread", [0.03, 0.15])
@pytest.mark.parametrize("penalty", [10, 100, 0.01])
def test_one_liar_barely_moves_a_price_with_a_large_penalty(penalty, spread):
    market = generate_market("quadratic", 1, spread, LANE_COUNT)
    spec = create_spec(
        [(400, 6000)] * LANE_COUNT, mode="protected", objective=Objective("quadratic", penalty)
    )
    shifts = compute_worst_shifts(spec, [create_submissions(market.costs, present=market.present)] * 12)
    assert 1 < shifts.min() <= shifts.max() <= 4.5


@pytest.mark.parametrize("factor", [1e-4, 0.01, 1 / 3, 100])
def test_a_change_of_unit_neither_moves_the_price_nor_helps_a_liar(factor):
    market, spec = generate_market("linear", 1, lane_count=LANE_COUNT), create_curve_spec(1000)
    periods = [market.create_submissions()] * 2 + [market.scale_slopes(factor).create_submissions()] * 4
    assert compute_worst_shifts(spec, periods).max() <= 3.5
    for prices in run_prices(spec, periods):
        errors = compute_errors(prices, market.compute_prices() / 100)
        assert (len(errors), np.median(errors) < 3, errors.max() < 15) == (LANE_COUNT, True, True)


@pytest.mark.parametrize(
    ("unit", "max_slope"), [(1, 50), (1, 1e9), (1e-13, 1e-12), (1e-9, 1e18), (1e16, 1e18)]
)
@pytest.mark.parametrize(("ratio", "max_error"), [(1, 2.5), (3, 3), (100, 7), (0.01, 7)])
def test_without_liars_a_price_is_near_the_exact_one_in_any_unit(ratio, max_error, unit, max_slope):
    market = generate_market("linear", ratio, 0.1, LANE_COUNT).scale_slopes(unit)
    for prices in run_prices(create_curve_spec(max_slope), [market.create_submissions()] * 3):
        errors = compute_errors(prices, market.compute_prices() / 100)
        assert len(errors) == LANE_COUNT
        assert np.median(errors) <= max_error
        costs = np.where(market.present, market.costs, np.nan) / 100
        assert np.all((0.9 * np.nanmin(costs, axis=0) < prices) & (prices < 1.1 * np.nanmax(costs, axis=0)))


@pytest.mark.parametrize(("factor", "period_count"), [(1, 0), (1e-3, 2), (100, 5)])
def test_steepness_counts_again_soon_after_a_change_of_unit(factor, period_count):
    market, spec = (
        generate_market("quadratic", 1, lane_count=LANE_COUNT, slope_spread=0),
        create_curve_spec(1e6),
    )
    weights = np.where(market.costs < np.median(market.costs, axis=0), 1.0, 0.1)
    weighted = replace(market, falling_slopes=weights, rising_slopes=weights)
    periods = [weighted.create_submissions()] + [
        weighted.scale_slopes(factor).create_submissions()
    ] * period_count
    errors = compute_errors(run_prices(spec, periods)[-1], weighted.compute_prices() / 100)
    unweighted_errors = compute_errors(market.compute_prices(), weighted.compute_prices())
    assert np.median(errors) < 0.75 * np.median(unweighted_errors)


def test_margin_covers_the_optimum_from_which_the_limit_keeps_a_price():
    """One seed's median margin has a deviation of 1.2% of the price, so this pools many."""
    markets = [generate_market("linear", 10, lane_count=LANE_COUNT, seed=seed) for seed in range(32)]
    topics, optima = create_topics(len(markets)), np.array([market.compute_prices() for market in markets])
    for _ in range(2):
        sessions = [
            topic.run_session(create_curve_spec(), market.create_submissions())
            for topic, market in zip(topics, markets, strict=True)
        ]
        prices, margins = get_columns(sessions, "price"), get_columns(sessions, "price_margin")
        assert np.mean(np.abs(prices - optima / 100) <= margins) >= 0.95
        assert np.median(margins / prices) < 0.2
