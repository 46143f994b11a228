"""One member moves a figure by at most twice the honest range over the count, and two by twice that."""

import msgspec
import numpy as np
import pytest

from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import CurveLiar, list_liars
from tests.statistics.liars import Liar
from tests.statistics.price_markets import create_market, pool_scores, score_session
from tests.statistics.steering import RANGES, search_shifts
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_distant_corners import FLOOR, SYMMETRIC, create_curve_spec
from tests.statistics.test_distant_corners import create_submissions as create_curves
from tests.statistics.test_price_margins import create_halves, measure_steered_share

MAX_RATIO = 2 + 1e-6
SEEDS = range(100, 104)


def search_ratios(kind, *arguments, seeds=SEEDS):
    """Return the ratios of one liar and of two, on all lanes with an honest figure."""
    results = (item for seed in seeds for item in search_shifts(kind, *arguments, seed))
    ratios = np.concatenate([item.compute_adjusted_ratios(kind) for item in results])
    assert np.mean(ratios > 0.5) > 0.1
    return ratios[~np.isnan(ratios)]


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("range_name", RANGES)
@pytest.mark.parametrize("kind", ["mean", "unweighted price"])
def test_no_market_lets_a_member_steer_a_mean(kind, range_name, has_history):
    """Only the part of a band beyond the honest costs comes on top, and a first period has no band."""
    ratios = search_ratios(kind, range_name, 500, has_history)
    assert ratios.max() <= MAX_RATIO


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("range_name", RANGES)
def test_folding_rarely_adds_to_the_shift_of_a_mean(range_name, has_history):
    ratios = search_ratios("mean", range_name, 501, has_history)
    assert np.mean(ratios > MAX_RATIO) < 0.02
    assert ratios.max() <= 2 * MAX_RATIO


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("kind", ["weighted price", "penalty price", "linear curves", "quadratic curves"])
def test_no_market_gives_a_member_a_jump_in_a_price(kind, has_history):
    ratios = search_ratios(kind, "wide", 500, has_history, seeds=SEEDS[:2])
    assert np.mean(ratios > MAX_RATIO) < 0.05
    assert ratios.max() <= 2 * MAX_RATIO


@pytest.mark.parametrize("lane_count", [100, 600])
def test_one_claim_does_not_choose_between_two_equal_groups(lane_count):
    centers = np.resize([150_000, 450_000], 12)[:, np.newaxis]
    submissions = create_submissions(centers * np.random.default_rng(0).lognormal(0, 0.08, (12, lane_count)))
    spec, topics = create_spec([(400, 9000)] * lane_count, mode="protected"), [Topic() for _ in range(3)]
    for _ in range(2):
        honest, *attacked = (
            topic.run_session(spec, submissions, liars).get_column("mean")
            for topic, liars in zip(topics, ([], [Liar(150 / 190)], [Liar(450 / 190)]), strict=True)
        )
        assert np.isnan(honest).mean() < 0.05
        assert np.nanmedian(np.abs(np.array(attacked) - honest), axis=1).max() <= 2 * 3000 / 12


@pytest.mark.parametrize("factor", [1.7, 2.5])
def test_one_liar_rarely_moves_a_price_between_two_thin_groups_by_a_quarter(factor):
    """Among 5 to 7 members, the bound itself can exceed a quarter."""
    assert measure_steered_share(create_halves(factor, max_count=9)) <= 0.03


def test_two_liars_do_not_steer_the_price_of_five_floors():
    submissions = create_curves((FLOOR, FLOOR, 0))[:5]
    honest = Topic().run_session(create_curve_spec(), submissions).get_column("price")
    for liar in [*list_liars(190_000), CurveLiar(300_000, 1)]:
        prices = Topic().run_session(create_curve_spec(), submissions, [liar] * 2).get_column("price")
        assert not np.any(np.abs(prices / honest - 1) > 0.45)


@pytest.mark.parametrize(
    ("name", "max_share"),
    [
        ("quadratic 1", 0.01),
        ("penalty price", 0.07),
        ("curve price", 0.07),
        ("linear 1", 0.2),
        ("linear 10", 0.5),
    ],
)
def test_smooth_curves_keep_their_prices_and_margins_cover_the_published_ones(name, max_share):
    scores = []
    for seed in range(201, 205):
        market, topic = create_market(name, seed, lane_count=100), Topic(seed=seed)
        sessions = [topic.run_session(market.spec, market.create_submissions()) for _ in range(2)]
        scores += [score_session(session, market.find_optimum()) for session in sessions]
    scores = pool_scores(scores)
    assert np.isnan(scores["error"]).mean() <= max_share
    assert scores["is_covered"][~np.isnan(scores["error"])].mean() >= 0.93


def test_unstable_price_keeps_its_mean_and_its_band():
    spec, topic = create_curve_spec(), Topic()
    lanes = topic.run_session(spec, create_curves((FLOOR, FLOOR, 0))).lanes
    assert {lane.withheld_reason for lane in lanes} - {None} == {"unstable_price"}
    assert all(lane.mean and (lane.price is None) == bool(lane.withheld_reason) for lane in lanes)
    assert topic.create_plan(spec).layout.bands.has_band.all()


@pytest.mark.parametrize("period_count", [1, 2])
def test_checker_accepts_unstable_price_only_on_the_lanes_that_have_it(period_count):
    spec, topic, submissions = create_curve_spec(), Topic(), create_curves((FLOOR, SYMMETRIC, 8))
    *_, session = (topic.run_session(spec, submissions) for _ in range(period_count))
    by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
    lanes = msgspec.to_builtins(session.lanes)
    assert {lane["withheld_reason"] for lane in lanes} == {None, "unstable_price"}
    assert list(check_contributions(spec, lanes, by_lane)) == []
    withheld_lanes = [lane | {"price": None, "withheld_reason": "unstable_price"} for lane in lanes]
    failures = list(check_contributions(spec, withheld_lanes, by_lane))
    assert len(failures) == sum(lane["price"] is not None for lane in lanes)
