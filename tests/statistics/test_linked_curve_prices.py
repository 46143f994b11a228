"""Protected prices from curves under budgets that take them far from the members' minimizers."""

import numpy as np
import pytest

from peermean.statistics.spec import Constraint, Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import find_roots, generate_market, list_liars
from tests.statistics.markets import compute_errors
from tests.statistics.support import create_spec

pytestmark = pytest.mark.usefixtures("publish_unstable_prices")

LANE_COUNT, MIN_PRICE, MAX_PRICE = 40, 400, 6000


def create_budget_case(shape, ratio, factor):
    """Return the specification, submissions and optimum. Pairs of lanes get `factor` times their prices."""
    market = generate_market(shape, ratio, lane_count=LANE_COUNT)
    budgets = factor * market.compute_prices().reshape(-1, 2).sum(axis=1) / 100

    def complete_prices(first_prices):
        return np.stack([first_prices, budgets - first_prices], axis=1).ravel()

    def compute_gradients(first_prices):
        return market.compute_slopes(100 * complete_prices(first_prices)).sum(axis=0).reshape(-1, 2) @ (1, -1)

    ends = np.clip([budgets - MAX_PRICE, budgets - MIN_PRICE], MIN_PRICE, MAX_PRICE)
    constraints = tuple(
        Constraint({f"L{2 * index}": 1, f"L{2 * index + 1}": 1}, budget, budget)
        for index, budget in enumerate(budgets.tolist())
    )
    objective = Objective("curve", max_slope=500, constraints=constraints)
    spec = create_spec([(MIN_PRICE, MAX_PRICE)] * LANE_COUNT, mode="protected", objective=objective)
    return spec, market.create_submissions(), complete_prices(find_roots(compute_gradients, *ends))


@pytest.mark.parametrize(
    ("shape", "factor", "max_error"),
    [
        ("quadratic", 0.5, 8),
        ("quadratic", 0.7, 4),
        ("quadratic", 1.5, 4),
        ("linear", 1.5, 4),
        ("smooth", 0.5, 8),
    ],
)
@pytest.mark.parametrize("ratio", [1, 3])
def test_linked_prices_are_near_the_optimum(shape, ratio, factor, max_error):
    (spec, submissions, expected), topic = create_budget_case(shape, ratio, factor), Topic()
    for _ in range(3):
        session = topic.run_session(spec, submissions)
        prices = session.get_column("price")
        assert np.median(compute_errors(prices, expected)) <= max_error
        assert np.mean(np.abs(prices - expected) <= session.get_column("price_margin")) >= 0.95


@pytest.mark.parametrize("factor", [0.7, 1.5])
def test_one_liar_moves_linked_prices_by_at_most_its_influence(factor):
    spec, submissions, _ = create_budget_case("quadratic", 1, factor)
    honest = Topic().run_session(spec, submissions).get_column("price")
    for liar in list_liars(190_000):
        session = Topic().run_session(spec, submissions, [liar])
        assert np.median(compute_errors(session.get_column("price"), honest)) <= 3
        assert np.all(np.abs(session.get_column("price") - honest) <= session.get_column("price_influence"))
