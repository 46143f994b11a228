"""Markets whose optimum depends on heavy members or on a nearly flat summed cost."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.statistics.protected.history import EncodedHistory
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import CurveLiar, generate_market
from tests.statistics.price_markets import PriceMarket, create_market, run_topic, score_session
from tests.statistics.support import create_spec


def create_curve_market(curves, bounds=(400, 8000)):
    objective = Objective("curve", max_slope=500)
    spec = create_spec([bounds] * curves.costs.shape[1], mode="protected", objective=objective)
    return PriceMarket(spec, curves.present, curves.costs, curves.compute_slopes)


def create_halves(factor, max_count=30):
    """Return V-shaped curves, of which every second has its minimizer multiplied by `factor`."""
    curves, members = generate_market("linear", 1, lane_count=400, seed=401), np.arange(30)[:, np.newaxis]
    costs = np.rint(curves.costs * np.where(members % 2, factor, 1))
    return create_curve_market(replace(curves, costs=costs, present=curves.present & (members < max_count)))


def measure_coverage(market, period_count, seed=0):
    """Return the share of each period's published lanes on which `price_margin` covers the optimum."""
    topic, submissions, optimum = Topic(seed=seed), market.create_submissions(), market.find_optimum()
    scores = [
        score_session(topic.run_session(market.spec, submissions), optimum) for _ in range(period_count)
    ]
    return [score["is_covered"][~np.isnan(score["error"])].mean() for score in scores]


def measure_steered_share(market):
    """Return the share of all lanes on which one liar moves a first period's price by over 25%."""
    submissions = market.create_submissions()
    honest, *attacked = (
        Topic().run_session(market.spec, submissions, liars).get_column("price")
        for liars in ([], *([CurveLiar(cost, direction)] for cost in (0, 1e9) for direction in (-1, 1)))
    )
    return (np.abs(attacked / honest - 1) > 0.25).any(axis=0).mean()


@pytest.mark.parametrize(
    "name", ["steep parabolas at -35%", "steep minority at +90%", "cheap steep minority"]
)
def test_margin_covers_the_optimum_of_two_steep_members(name):
    assert min(measure_coverage(create_market(name, 401), 2)) >= 0.93


@pytest.mark.parametrize(
    "name",
    [
        "large volumes at +50%",
        "large volumes at +30%",
        "large volumes at -35%",
        "one large volume at +50%",
        "one steep parabola at +50%",
    ],
)
def test_margin_covers_the_optimum_of_heavy_members_in_every_period(name):
    coverages = [measure_coverage(create_market(name, seed), 3, seed) for seed in range(401, 407)]
    assert np.mean(coverages, axis=0).min() >= 0.93


@pytest.mark.parametrize(
    ("name", "factor", "member_count"),
    [
        ("large volumes at +50%", 1.5, 2),
        ("large volumes at +30%", 1.3, 2),
        ("large volumes at -35%", 0.65, 2),
        ("one large volume at +50%", 1.5, 1),
    ],
)
def test_margin_covers_large_carriers_that_move_after_the_first_period(name, factor, member_count):
    coverages = []
    for seed in range(401, 405):
        market = create_market(name, seed)
        submissions = market.create_submissions()
        earlier = [replace(item, costs=np.rint(item.costs / factor).astype(np.int64)) for item in submissions]
        _, session = run_topic(
            market, [earlier[:member_count] + submissions[member_count:], submissions], seed
        )
        coverages.append(score_session(session, market.find_optimum())["is_covered"].mean())
    assert np.mean(coverages) >= 0.93


@pytest.mark.parametrize("factor", [0.7, 1.3, 1.6, 2.2])
def test_margin_covers_one_dominant_carrier_that_moves_after_the_first_period(factor):
    coverages = []
    for seed in range(401, 405):
        market = create_market("even volumes", seed)
        market.volumes[0] = np.minimum(100 * market.volumes[0], market.spec.max_volume)
        earlier = market.create_submissions()
        costs = market.minimizers.copy()
        costs[0] = np.minimum(np.rint(factor * costs[0]), market.spec.maximums)
        submissions = replace(market, minimizers=costs).create_submissions()
        _, session = run_topic(market, [earlier, submissions], seed)
        optimum = np.average(costs, axis=0, weights=market.volumes)
        coverages.append(score_session(session, (optimum, optimum))["is_covered"].mean())
    assert np.mean(coverages) >= 0.93


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("lane_count", [200, 520])
@pytest.mark.parametrize(
    ("carrier_count", "volume_factor", "cost_factor"), [(1, 2, 2.8), (1, 3, 0.4), (1, 5, 2.2), (2, 3, 2.8)]
)
def test_margin_covers_distant_carriers_with_a_few_times_the_volume(
    carrier_count, volume_factor, cost_factor, lane_count, has_history
):
    coverages = []
    for seed in range(401, 407):
        market = create_market("even volumes", seed, lane_count)
        market.volumes[:carrier_count] *= volume_factor
        costs = market.minimizers.copy()
        costs[:carrier_count] = np.clip(np.rint(cost_factor * costs[:carrier_count]), *market.spec.bounds)
        periods = [market] * has_history + [replace(market, minimizers=costs)]
        *_, session = run_topic(market, [item.create_submissions() for item in periods], seed)
        optimum = np.average(costs, axis=0, weights=market.volumes)
        coverages.append(score_session(session, (optimum, optimum))["is_covered"].mean())
    assert np.mean(coverages) >= 0.93


def test_margin_covers_large_volumes_if_the_history_has_no_measured_shift():
    market, topic = create_market("large volumes at +50%", 401), Topic()
    topic.run_session(market.spec, market.create_submissions())
    history = msgspec.msgpack.decode(topic.history, type=EncodedHistory)
    del history.caps["heavy_shift"]
    session = Topic(history=history.to_bytes()).run_session(market.spec, market.create_submissions())
    assert score_session(session, market.find_optimum())["is_covered"].mean() >= 0.93


def test_margin_covers_the_optimum_between_two_halves_that_have_a_price():
    assert min(measure_coverage(create_halves(1.7), 2)) >= 0.93


@pytest.mark.usefixtures("publish_unstable_prices")
def test_margin_covers_the_rounding_of_slopes_in_a_very_wide_range():
    curves = generate_market("quadratic", 1, lane_count=510, seed=401)
    assert min(measure_coverage(create_curve_market(curves, (-(10**6), 10**6)), 1)) >= 0.93


def test_one_liar_rarely_steers_a_price_between_two_distant_halves():
    assert measure_steered_share(create_halves(2.5)) <= 0.14  # The share in release 0.4.0.


def test_one_liar_rarely_steers_a_price_between_groups_of_three_and_two():
    assert measure_steered_share(create_halves(2.5, max_count=5)) <= 0.14


def test_margin_covers_ordinary_lanes_that_share_a_budget_with_steep_minorities():
    """The minorities' lanes would yield less than their capped slopes say, so the others would yield more."""
    coverages = []
    for seed in range(401, 404):
        curves = generate_market("linear", 1, lane_count=96, seed=seed)
        is_minority = (np.arange(30)[:, np.newaxis] < 2) & (np.arange(96) % 2 == 1)
        curves = replace(curves, costs=np.rint(curves.costs * np.where(is_minority, 1.9, 1)))
        market = create_curve_market(curves.scale_slopes(np.where(is_minority, 20, 1)), (400, 6000))
        market, optimum = market.add_budget(0.65)
        session = Topic(seed=seed).run_session(market.spec, market.create_submissions())
        coverages.append(score_session(session, optimum)["is_covered"].mean())
    assert np.mean(coverages) >= 0.93
