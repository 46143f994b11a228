"""Noise widens nearly equal costs, which moves the optimum of a penalty."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.price_markets import PriceMarket, score_session
from tests.statistics.support import create_spec

LANE_COUNT = 100


@pytest.mark.parametrize(
    ("member_count", "spread", "penalty"), [(20, 0.01, 10), (20, 0.01, 0.1), (100, 0.05, 5), (100, 0.01, 30)]
)
def test_price_margin_covers_the_optimum_of_close_costs(member_count, spread, penalty):
    spec = create_spec(
        [(400, 6000)] * LANE_COUNT, mode="protected", objective=Objective("quadratic", penalty)
    )
    coverages = []
    for seed in range(8):
        generator, size, topic = np.random.default_rng(seed), (member_count, LANE_COUNT), Topic(seed=seed)
        costs = np.rint(
            generator.uniform(120_000, 250_000, LANE_COUNT) * generator.lognormal(0, spread, size)
        )

        def compute_slopes(prices, costs=costs):
            return (prices - costs) * np.where(prices < costs, penalty, 1)

        market = PriceMarket(spec, np.ones(size, bool), costs, compute_slopes, np.ones(size, np.int64))
        sessions = [topic.run_session(spec, market.create_submissions()) for _ in range(2)]
        coverages.append(
            [score_session(item, market.find_optimum())["is_covered"].mean() for item in sessions]
        )
    assert np.mean(coverages, axis=0).min() >= 0.93
