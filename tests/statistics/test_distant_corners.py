"""Protected prices from curves that have a corner far from their minimizer."""

from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
import pytest

from peermean.network.limits import MAX_FRAME_SIZE
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.projection import project_submission
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import list_liars
from tests.statistics.markets import compute_errors
from tests.statistics.support import create_spec
from tests.statistics.test_random_sessions import compute_contributed_prices

pytestmark = pytest.mark.usefixtures("publish_unstable_prices")

LANE_COUNT, MEMBER_COUNT = 30, 20
COSTS = np.rint(1900 * np.random.default_rng(1).lognormal(0, 0.15, (MEMBER_COUNT, LANE_COUNT)))
PRICES = np.arange(400, 6001, 5.0)
# A curve is its corners, as multiples of the member's cost, and the slopes around them.
SYMMETRIC, FLOOR = ([1], [-1, 1]), ([1], [-1, 0])
# Two curves, and how many of 10 members have the first.
MARKETS = {
    "mostly wide bottoms": (([1, 2.4], [-1, 0, 1]), SYMMETRIC, 7),
    "nearly only wide bottoms": (([1, 3], [-1, 0, 1]), SYMMETRIC, 8),
    "falling and wide bottoms": (([0.5, 1], [-1, -0.05, 1]), SYMMETRIC, 5),
    "barriers": (([1, 2], [-1, 1, 100]), SYMMETRIC, 5),
    "only rising": (([1], [0.1, 1]), FLOOR, 10),
    "only falling": (([1], [-1, -0.1]), FLOOR, 10),
}
# It is a curve with a barrier in another unit, so its member cannot tell that the corner decides.
AMBIGUOUS_CURVE = [0.3, 1], [-0.01, 0.01, 1]


def create_curve_spec(lane_count=LANE_COUNT, **fields):
    objective = Objective("curve", max_slope=500, **fields)
    return create_spec([(400, 6000)] * lane_count, mode="protected", objective=objective)


def evaluate_curve(curve, cost, prices):
    corners, slopes = curve
    steps = zip(np.diff(slopes), corners, strict=True)
    return slopes[0] * prices + sum(step * np.maximum(prices - cost * corner, 0) for step, corner in steps)


def list_points(curve, cost):
    prices = np.array([1, *np.multiply(cost, curve[0]), 20_000])
    return list(zip(prices, evaluate_curve(curve, cost, prices), strict=True))


def list_curves(market):
    return [market[member % 10 >= market[2]] for member in range(MEMBER_COUNT)]


def create_submissions(market):
    spec = create_curve_spec()
    return [
        tabulate_curves(
            spec, dict(zip(spec.lane_names, map(partial(list_points, curve), costs), strict=True))
        )
        for curve, costs in zip(list_curves(market), COSTS, strict=True)
    ]


def find_nearest_optima(market, prices):
    totals = sum(map(partial(evaluate_curve, prices=PRICES), list_curves(market), COSTS[..., np.newaxis]))
    is_optimal = totals <= totals.min(axis=1, keepdims=True) + 1e-6
    return np.clip(
        prices, PRICES[is_optimal.argmax(axis=1)], PRICES[::-1][is_optimal[:, ::-1].argmax(axis=1)]
    )


def run_sessions(submissions, liars=()):
    topic = Topic()
    return [topic.run_session(create_curve_spec(), submissions, liars) for _ in range(3)]


@pytest.mark.parametrize("market", MARKETS.values(), ids=MARKETS)
def test_price_is_near_the_optimum_and_one_liar_barely_moves_it(market):
    submissions = create_submissions(market)
    honest = [session.get_column("price") for session in run_sessions(submissions)]
    for prices in honest:
        errors = compute_errors(prices, find_nearest_optima(market, prices))
        assert (len(errors), np.median(errors) <= 6) == (LANE_COUNT, True)
    for liar in list_liars(190_000):
        for session, prices in zip(run_sessions(submissions, [liar]), honest, strict=True):
            assert np.median(compute_errors(session.get_column("price"), prices)) <= 5.5


@pytest.mark.parametrize(
    "market",
    [
        *MARKETS.values(),
        (AMBIGUOUS_CURVE, FLOOR, 7),
        (AMBIGUOUS_CURVE, FLOOR, 8),
        (FLOOR, FLOOR, 0),
        (([1], [-1, 0.1]), FLOOR, 10),
        (([1, 1.35], [-1, 0.1, 100]), FLOOR, 10),
        (([0.7, 1, 1.4], [-1, -0.01, 0.01, 1]), FLOOR, 10),
    ],
)
def test_margin_covers_the_optimum_of_the_true_curves(market):
    is_covered = []
    for session in run_sessions(create_submissions(market)):
        prices = session.get_column("price")
        is_covered.append(
            np.abs(prices - find_nearest_optima(market, prices)) <= session.get_column("price_margin")
        )
    assert np.mean(is_covered) >= 0.95


@pytest.mark.parametrize("lane_count", [LANE_COUNT, 17 * LANE_COUNT])
@pytest.mark.parametrize("name", MARKETS)
def test_price_is_that_of_the_contributions_and_within_the_influence_of_each(name, lane_count):
    lanes = np.arange(lane_count) % LANE_COUNT
    submissions = [project_submission(item, lanes) for item in create_submissions(MARKETS[name])]
    spec, topic = create_curve_spec(lane_count), Topic()
    for _ in range(2):
        previous, session = replace(topic), topic.run_session(spec, submissions)
        contributions, prices = session.list_contributions(), session.get_column("price")
        by_lane = split_contributions(session.plan.layout, session.totals, contributions)
        assert list(check_contributions(spec, msgspec.to_builtins(session.lanes), by_lane)) == []
        for member in (0, 9):
            reduced = replace(previous).run_session(
                spec, [*submissions[:member], None, *submissions[member + 1 :]]
            )
            shifts = np.abs(prices - reduced.get_column("price"))
            assert not np.any(shifts > session.get_column("price_influence") + 1e-6)


@pytest.mark.parametrize("name", ["barriers", "mostly wide bottoms"])
def test_tolerance_of_linked_lanes_covers_the_price_of_the_contributions(name):
    spec, topic = create_curve_spec(constraints=(Constraint({"L0": 1, "L1": 1}, max=3300),)), Topic()
    for _ in range(2):
        session = topic.run_session(spec, create_submissions(MARKETS[name]))
        prices, expected = (
            session.get_column("price"),
            compute_contributed_prices(session, session.list_contributions()),
        )
        assert prices[:2].sum() == pytest.approx(3300)
        assert np.all(np.abs(prices - expected) <= session.get_column("price_tolerance") + 1e-6)


def test_sums_locate_the_only_distant_corner_no_better_than_a_coarse_step():
    """Corners that are 5% apart often give the same table. Like a cost, each also has its member's noise."""
    curve, topic = ([1], [-1, 0.2]), Topic()
    submissions = create_submissions((curve, curve, 0))
    topic.run_session(create_curve_spec(), submissions)
    tables = []
    for corner in (2, 2.1):
        submissions[0] = create_submissions((([1, corner], [-1, 0.2, 1]), curve, 1))[0]
        session = replace(topic).run_session(create_curve_spec(), submissions)
        (opened,) = session.plan.layout.open_classes(session.totals.total, session.totals.opened_groups)
        tables.append(opened.table.slopes)
    assert np.mean(np.equal(*tables).all(axis=0)) >= 0.3


@pytest.mark.parametrize(
    ("member_count", "lane_count"),
    [(9, 40_000), (1000, 40_000), (1000, 26_000), (2000, 40_000), (100_000, 9230)],
)
def test_dealing_of_the_largest_grid_fits_into_a_frame(member_count, lane_count):
    objective = Objective("curve", max_slope=50, grid_size=2)
    spec = create_spec([(-1e9, 1e9)] * lane_count, mode="protected", objective=objective)
    layout = Topic(member_count).create_plan(spec).layout
    assert 4 * layout.length + layout.circuit.parameters.proof_size < 0.75 * MAX_FRAME_SIZE


@pytest.mark.parametrize("curve", [([0.6, 0.8], [-1, 1, 100]), ([1.25, 1.85], [-100, -1, 1])])
def test_margin_covers_an_optimum_at_the_barrier_of_an_outlying_member(curve):
    test_margin_covers_the_optimum_of_the_true_curves((curve, SYMMETRIC, 1))


def test_price_of_flat_bottoms_that_meet_is_near_the_optimum():
    market = ([0.27, 1], [-1, 0, 1]), ([1, 2.6], [-1, 0, 1]), 5
    test_price_is_near_the_optimum_and_one_liar_barely_moves_it(market)


def test_three_distant_minimizers_among_forty_members_leave_the_tolerance_narrow():
    submissions = 2 * create_submissions((SYMMETRIC, FLOOR, 10))
    outliers = create_submissions((([3], [-1, 1]), FLOOR, 10))[:3]
    for session in run_sessions(submissions + outliers):
        assert np.median(session.get_column("price_tolerance") / session.get_column("price")) < 0.25


def test_margin_covers_the_optimum_of_two_distant_and_steep_members():
    test_margin_covers_the_optimum_of_the_true_curves((([3], [-20, 20]), SYMMETRIC, 1))
