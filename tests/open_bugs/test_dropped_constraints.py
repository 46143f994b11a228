"""One member gets a linked lane withheld, which drops the constraints of all its other lanes."""

import numpy as np

from peermean.statistics.spec import Constraint
from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.statistics.curve_markets import CurveMarket
from tests.statistics.test_distant_corners import create_curve_spec

MEMBER_COUNT, LANE_COUNT, SPLIT_LANE_COUNT = 9, 60, 10


@parametrize_trigger("is_lying", False, True, "a lane with `conflicting_curves` has no substitute price")
def test_one_member_cannot_drop_a_budget(is_lying):
    shape = MEMBER_COUNT, LANE_COUNT
    costs = 200_000 * np.random.default_rng(1).lognormal(0, 0.06, shape)
    costs[:3, :SPLIT_LANE_COUNT] /= 2
    if is_lying:
        costs[-1, :SPLIT_LANE_COUNT] = 90_000
    market = CurveMarket(
        np.ones(shape, bool), np.rint(costs).astype(np.int64), *np.ones((2, *shape)), "linear"
    )
    budget = Constraint({f"L{index}": 1 for index in range(LANE_COUNT)}, max=1600 * LANE_COUNT)
    spec = create_curve_spec(LANE_COUNT, constraints=(budget,))
    prices = Topic().run_session(spec, market.create_submissions()).get_column("price")
    assert np.nanmean(prices) < 1700
