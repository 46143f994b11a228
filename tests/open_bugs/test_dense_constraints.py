"""The organizer's check accepts these constraints, because it has one variable per lane."""

import numpy as np

from peermean.statistics.spec import Constraint
from tests.open_bugs.support import expect_failure
from tests.statistics.curve_markets import generate_market
from tests.statistics.test_solver_limits import is_solved_by_worker

LANE_COUNT = 9200


@expect_failure("the factors of overlapping constraints are dense, and exceed the worker's limits")
def test_worker_solves_curves_under_thousands_of_overlapping_constraints():
    market, generator = generate_market("quadratic", 1, lane_count=LANE_COUNT), np.random.default_rng(0)
    prices = market.compute_prices() / 100
    groups = (generator.choice(LANE_COUNT, 3, replace=False) for _ in range(LANE_COUNT))
    constraints = tuple(
        Constraint({f"L{lane}": 1 for lane in lanes}, max=float(0.9 * prices[lanes].sum()))
        for lanes in groups
    )
    assert is_solved_by_worker(market, constraints)
