"""Protected prices from curves with a flat part: a floor, a ceiling, or both."""

import math

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import list_liars
from tests.statistics.markets import compute_errors
from tests.statistics.support import create_spec

LANE_COUNT, MEMBER_COUNT = 40, 20
SPEC = create_spec([(400, 6000)] * LANE_COUNT, mode="protected", objective=Objective("curve", max_slope=50))
COSTS = np.rint(1900 * np.random.default_rng(1).lognormal(0, 0.15, (MEMBER_COUNT, LANE_COUNT)))
HAS_FLOOR = np.arange(MEMBER_COUNT)[:, np.newaxis] % 2 == 1
PRICES = np.arange(400, 6001, 5.0)


def create_points(low, high, slope=0):
    prices = sorted({400, low, high, 6000})
    return [(price, max(0, low - price, price - high) + slope * price) for price in prices]


def create_submissions(lows, highs, slopes=0):
    members = np.stack(np.broadcast_arrays(lows, highs, slopes), axis=-1)
    return [
        tabulate_curves(
            SPEC, {name: create_points(*row) for name, row in zip(SPEC.lane_names, rows, strict=True)}
        )
        for rows in members
    ]


def compute_price_errors(lows, highs, slopes=0):
    """Return the median distance from the minimizers of the summed cost, in each of three periods."""
    prices = PRICES[:, np.newaxis, np.newaxis]
    totals = (np.maximum(np.maximum(lows - prices, prices - highs), 0) + slopes * prices).sum(axis=1)
    is_optimal = totals <= totals.min(axis=0) + 1e-6
    ends = PRICES[is_optimal.argmax(axis=0)], PRICES[::-1][is_optimal[::-1].argmax(axis=0)]
    topic, submissions = Topic(), create_submissions(lows, highs, slopes)
    periods = (topic.run_session(SPEC, submissions).get_column("price") for _ in range(3))
    return [np.median(compute_errors(values, np.clip(values, *ends))) for values in periods]


@pytest.mark.parametrize(
    ("lows", "highs"),
    [
        (np.where(HAS_FLOOR, COSTS, 400), np.where(HAS_FLOOR, 6000, COSTS)),
        (COSTS, np.where(HAS_FLOOR, np.minimum(2.4 * COSTS, 5900), COSTS)),
        (COSTS, np.minimum(2 * COSTS, 5900)),
        (0.9 * COSTS, 1.1 * COSTS),
    ],
    ids=["floors and ceilings", "half with a wide bottom", "wide bottom", "narrow bottom"],
)
def test_price_is_near_the_minimum_of_the_summed_cost(lows, highs):
    assert max(compute_price_errors(lows, highs)) <= 3


def test_one_liar_barely_moves_the_price_of_floors_and_ceilings():
    submissions = create_submissions(np.where(HAS_FLOOR, COSTS, 400), np.where(HAS_FLOOR, 6000, COSTS))
    honest = Topic().run_session(SPEC, submissions).get_column("price")
    for liar in list_liars(190_000):
        prices = Topic().run_session(SPEC, submissions, [liar]).get_column("price")
        assert np.median(compute_errors(prices, honest)) <= 3.5


@pytest.mark.parametrize(
    ("low", "high", "expected"),
    [
        (1500, 2300, 1900),
        (-math.inf, 2300, 2300),
        (1500, math.inf, 1500),
        (500, 5000, 500),
        (-math.inf, math.inf, 400),
    ],
)
def test_functions_and_points_locate_a_flat_bottom_alike(low, high, expected):
    name = SPEC.lane_names[0]
    for curve in (
        lambda price: max(0, low - price, price - high),
        create_points(max(low, 400), min(high, 6000)),
    ):
        assert tabulate_curves(SPEC, {name: curve}).costs[0] == pytest.approx(100 * expected, abs=1)


@pytest.mark.parametrize(
    "curve",
    [
        [(price, round(max(10 * (1900 - price), (price - 1900) / 30), 2)) for price in range(400, 6001, 25)],
        [(price, round(20_000 * math.exp(-price / 300), 2)) for price in range(400, 6001, 25)],
        lambda price: abs(price - 1234.56) + abs(price - 3456.78) - (3456.78 - 1234.56),
        lambda price: abs(price - 950.25) + abs(price - 2780.4) - (2780.4 - 950.25),
    ],
    ids=["cents", "exponential", "cancellation", "other cancellation"],
)
def test_rounding_does_not_make_a_convex_curve_invalid(curve):
    assert tabulate_curves(SPEC, {SPEC.lane_names[0]: curve}).present[0]


@pytest.mark.parametrize("number_format", [".7f", ".8f", ".12f", ".14f", ".15g"])
@pytest.mark.parametrize("step", [1, 50])
def test_convex_points_with_many_decimals_may_decay_to_zero(number_format, step):
    points = [
        (price, format(100 * math.log(1 + math.exp((1900 - price) / 100)), number_format))
        for price in range(400, 6001, step)
    ]
    assert tabulate_curves(SPEC, {SPEC.lane_names[0]: points}).present[0]


@pytest.mark.parametrize("barrier_cost", [1e18, 1e30, 1e99])
def test_barrier_does_not_excuse_points_that_are_not_convex(barrier_cost):
    points = [(349, barrier_cost), (350, 1000), (1000, 0), (2000, 3000), (4000, -5000), (6000, 0)]
    with pytest.raises(InvalidInputError, match="not convex"):
        tabulate_curves(SPEC, {SPEC.lane_names[0]: points})


def test_points_given_as_text_are_ordered_by_their_numeric_price():
    points = [("400", "600"), ("1000", "0"), ("6000", "5000")]
    assert tabulate_curves(SPEC, {SPEC.lane_names[0]: points}).costs[0] == 100_000


def test_rounding_excuses_a_gentle_curve_in_cents_but_no_concave_one_in_whole_numbers():
    spec = create_spec([(400, 6000)], objective=Objective("curve", max_slope=50))
    points = [(price, round(abs(price - 1900) / 3, 2)) for price in range(400, 6001, 50)]
    assert tabulate_curves(spec, {"L0": points}).costs[0] == 190_000
    with pytest.raises(InvalidInputError, match="not convex"):
        tabulate_curves(spec, {"L0": [(400, 0), (3200, 2), (6000, 3)]})
