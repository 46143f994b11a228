"""Open bugs in figures, histories and the rules for a session's fields. Each test states the promise."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.statistics.spec import Constraint, Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import generate_market
from tests.statistics.support import create_spec, create_submissions

RANGE = (400, 6000)
BUDGET = Objective("quadratic", constraints=(Constraint({"L0": 1, "L1": 1}, max=3000),))


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_inputs(lane_count, served_count=None, cost=180_000):
    """Return 12 submissions that serve the first `served_count` lanes."""
    costs = np.full((12, lane_count), cost) + 1000 * np.arange(12)[:, np.newaxis]
    present = np.tile(np.arange(lane_count) < (served_count or lane_count), (12, 1))
    return create_submissions(costs, np.ones_like(costs), present)


@expect_failure("a further statistic discards every lane's band")
def test_lanes_keep_their_history_if_a_session_adds_weighted_mean():
    spec, topic = create_spec([RANGE] * 10, mode="protected"), Topic()
    topic.run_session(spec, create_inputs(10))
    weighted = replace(spec, statistics=("mean", "weighted_mean"), max_volume=100)
    assert topic.create_plan(weighted).layout.bands.has_band.all()


@expect_failure("the limit against liars draws the price toward the median")
def test_price_of_curves_with_slopes_of_ten_to_one_is_near_the_optimum():
    market = generate_market("linear", 10)
    spec = create_spec([RANGE] * 60, mode="protected", objective=Objective("curve", max_slope=50))
    prices = Topic().run_session(spec, market.create_submissions()).get_column("price")
    assert np.median(np.abs(100 * prices / market.compute_prices() - 1)) < 0.03
