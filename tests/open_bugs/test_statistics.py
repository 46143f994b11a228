"""Open bugs in figures, histories and the rules for a session's fields. Each test states the promise."""

import numpy as np
import pytest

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


@expect_failure("a distant minority sends what liars send")
def test_mean_of_widely_spread_costs_is_near_the_plain_mean():
    spec, costs = create_spec([(0, 100_000)] * 50, mode="protected"), [10_000] * 7 + [2_000_000] * 2
    means = Topic().run_session(spec, create_submissions(np.outer(costs, np.ones(50)))).get_column("mean")
    assert np.median(np.abs(100 * means / np.mean(costs) - 1)) < 0.1


@expect_failure("the limit against liars draws the price toward the median")
def test_price_of_curves_with_slopes_of_ten_to_one_is_near_the_optimum():
    market = generate_market("linear", 10)
    spec = create_spec([RANGE] * 60, mode="protected", objective=Objective("curve", max_slope=50))
    prices = Topic().run_session(spec, market.create_submissions()).get_column("price")
    assert np.median(np.abs(100 * prices / market.compute_prices() - 1)) < 0.03
