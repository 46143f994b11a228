"""Protected prices of two distant groups of curves, whose optimum depends on the slopes that the cap cuts."""

import msgspec
import numpy as np
import pytest

from peermean.statistics.projection import project_submission
from peermean.statistics.spec import Constraint
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import list_liars
from tests.statistics.markets import compute_errors
from tests.statistics.test_distant_corners import (
    AMBIGUOUS_CURVE,
    COSTS,
    FLOOR,
    LANE_COUNT,
    SYMMETRIC,
    create_curve_spec,
    create_submissions,
    find_nearest_optima,
    run_sessions,
)
from tests.statistics.test_linked_steering import read_protections

pytestmark = pytest.mark.usefixtures("publish_unstable_prices")

MARKETS = {
    "ambiguous curves and floors": (AMBIGUOUS_CURVE, FLOOR, 5),
    "flat curves and floors": (([0.3], [-0.01, 0.01]), FLOOR, 5),
    "rising ceilings and floors": (([1], [0.1, 1.1]), FLOOR, 5),
    "mostly rising ceilings": (([1], [0.01, 1.01]), FLOOR, 7),
    "mostly rising": (([1], [0.1, 1]), SYMMETRIC, 8),
    "mostly falling": (([1], [-1, -0.1]), SYMMETRIC, 7),
    "no minimizers": (([1], [0.02, 1]), ([1], [-1, -0.05]), 3),
}
EQUAL_HALVES = ([0.35], [-1, 1]), SYMMETRIC, 5


def run_periods(market, repeat_count):
    """Return a session on a band around the first curves of `market`, the next one, and a first period."""
    lanes, topic = np.arange(repeat_count * LANE_COUNT) % LANE_COUNT, Topic()
    earlier, submissions = (
        [project_submission(submission, lanes) for submission in create_submissions(item)]
        for item in ((*market[:2], 10), market)
    )
    spec = create_curve_spec(len(lanes))
    topic.run_session(spec, earlier)
    return [item.run_session(spec, submissions) for item in (topic, topic, Topic())]


@pytest.mark.parametrize("repeat_count", [1, 17])
@pytest.mark.parametrize("market", MARKETS.values(), ids=MARKETS)
def test_price_of_conflicting_curves_is_withheld_with_a_reason(market, repeat_count):
    for session in run_periods(market, repeat_count):
        spec, lanes = session.plan.spec, msgspec.to_builtins(session.lanes)
        prices = session.get_column("price").reshape(-1, LANE_COUNT)
        assert np.mean(np.abs(prices / find_nearest_optima(market, prices) - 1) > 0.2) <= 0.05
        withheld = [lane for lane in lanes if lane["withheld_reason"] == "conflicting_curves"]
        assert len(withheld) >= 0.9 * len(lanes)
        for lane in withheld:
            assert all((value is None) == name.startswith("price") for name, value in lane.items())
        by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
        assert list(check_contributions(spec, lanes, by_lane)) == []
        withheld[0]["price"] = 1900
        assert len(list(check_contributions(spec, lanes, by_lane))) == 1


@pytest.mark.parametrize("repeat_count", [1, 17])
@pytest.mark.parametrize(
    "market",
    [
        (([0.3], [-0.01, 0.01]), FLOOR, 7),
        (([2], [-0.01, 0.01]), ([0.4], [0, 1]), 7),
        (([1], [0.02, 1]), SYMMETRIC, 9),
        (([1], [-1, -0.02]), SYMMETRIC, 9),
    ],
)
def test_margin_covers_the_optimum_of_a_distant_steeper_group(market, repeat_count):
    for session in run_periods(market, repeat_count):
        prices, margins = (
            session.get_column(name).reshape(-1, LANE_COUNT) for name in ("price", "price_margin")
        )
        assert np.mean(np.abs(prices - find_nearest_optima(market, prices)) <= margins) >= 0.95


@pytest.mark.parametrize("market", [*MARKETS.values(), EQUAL_HALVES], ids=[*MARKETS, "equal halves"])
def test_one_liar_does_not_steer_the_price_of_conflicting_curves(market):
    """On a lane without an honest price, the shift is measured from the optimum."""
    submissions = create_submissions(market)
    honest = np.array([session.get_column("price") for session in run_sessions(submissions)])
    for liar in list_liars(190_000):
        sessions = run_sessions(submissions, [liar])
        prices, margins = (
            np.array([session.get_column(name) for session in sessions]) for name in ("price", "price_margin")
        )
        optima = find_nearest_optima(market, prices)
        assert np.mean(np.abs(prices / np.where(np.isnan(honest), optima, honest) - 1) > 0.055) <= 0.1
        assert not np.any(np.abs(prices - optima) > margins)


@pytest.mark.parametrize(
    "market", [(([0.27, 1], [-1, 0, 1]), ([1, 2.6], [-1, 0, 1]), 5), (([0.3, 1], [-1, 0.01, 1]), FLOOR, 5)]
)
def test_one_liar_barely_moves_the_published_prices_of_flat_bottoms_that_meet(market):
    submissions = create_submissions(market)
    honest = [session.get_column("price") for session in run_sessions(submissions)]
    assert np.mean(np.abs(honest / find_nearest_optima(market, np.array(honest)) - 1) <= 0.2) >= 0.95
    for liar in list_liars(190_000):
        for session, prices in zip(run_sessions(submissions, [liar]), honest, strict=True):
            assert np.median(compute_errors(session.get_column("price"), prices)) <= 5.5


@pytest.mark.parametrize(("member_count", "liar_count"), [(8, 2), (20, 10)])
def test_minority_of_liars_gets_no_price_withheld(member_count, liar_count):
    submissions = create_submissions((SYMMETRIC, FLOOR, 10))[:member_count]
    for liar in list_liars(190_000):
        sessions = run_sessions(submissions, [liar] * liar_count)
        assert not np.isnan([session.get_column("price") for session in sessions]).any()


def test_lane_without_a_price_enters_a_constraint_with_its_own_cost():
    spec, topic = create_curve_spec(constraints=(Constraint({"L0": 1, "L1": 1}, max=2600),)), Topic()
    ordinary = create_submissions((SYMMETRIC, FLOOR, 10))
    topic.run_session(spec, ordinary)
    submissions = create_submissions((AMBIGUOUS_CURVE, FLOOR, 5))
    for submission, source in zip(submissions, ordinary, strict=True):
        submission.costs[1], submission.slopes[1] = source.costs[1], source.slopes[1]
    for _ in range(2):
        session = topic.run_session(spec, submissions)
        first, second, *_ = session.lanes
        assert (first.withheld_reason, first.price) == ("conflicting_curves", None)
        assert read_protections(session).substitute_prices["L0"] + second.price == pytest.approx(2600)


@pytest.mark.parametrize(("factor", "outside_count"), [(0.24, 0), (2.8, 0), (2.9, 1)])
def test_majority_with_minimizers_near_an_end_of_the_range_keeps_its_price(factor, outside_count):
    """A majority whose median is beyond the range has no minimum in it, so that lane may be withheld."""
    market = ([factor], [-1, 1]), SYMMETRIC, 7
    medians = factor * np.median(COSTS[np.arange(len(COSTS)) % 10 < 7], axis=0)
    inside_lanes = np.flatnonzero((medians > 400) & (medians < 6000))
    assert len(inside_lanes) == LANE_COUNT - outside_count
    for session in run_sessions(create_submissions(market)):
        prices, lanes = session.get_column("price"), msgspec.to_builtins(session.lanes)
        assert "conflicting_curves" not in [lanes[index]["withheld_reason"] for index in inside_lanes]
        assert np.mean(np.abs(prices / find_nearest_optima(market, prices) - 1) <= 0.15) >= 0.9
        by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
        assert list(check_contributions(session.plan.spec, lanes, by_lane)) == []


def test_one_liar_does_not_set_the_tolerance_of_a_price_near_an_end_of_the_range():
    submissions = create_submissions((([2.8], [-1, 1]), FLOOR, 10))
    liar = create_submissions((([0.22], [-1, 1]), FLOOR, 10))[0]
    for session in run_sessions([*submissions, liar]):
        assert np.median(session.get_column("price_tolerance") / session.get_column("price")) <= 0.2
