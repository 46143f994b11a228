"""Where a member moves a figure by over twice the honest range over the count; see journal/steering.md."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.liars import claim_maximum
from tests.statistics.steering import create_budgets, search_shifts
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_linked_steering import run_with_thin_lane


def find_max_ratio(*arguments):
    return max(np.nanmax(item.compute_ratios()) for item in search_shifts(*arguments, seed=100))


@expect_failure("a band's sum hides a claim at its edge, which is far from nearly equal costs")
@pytest.mark.parametrize("kind", ["mean", "weighted price"])
def test_bound_holds_on_a_band(kind):
    assert find_max_ratio(kind, "wide", 500, True) <= 2


@expect_failure("the mean of a folded grid lacks the members that cancel, so each other one weighs more")
def test_bound_holds_on_a_folded_grid():
    assert find_max_ratio("mean", "narrow", 1500, False) <= 2


@expect_failure("a price is published if the bound holds for a range of a band's half-width")
def test_bound_holds_for_the_price_of_nearly_equal_costs():
    assert find_max_ratio("penalty price", "wide", 500, False) <= 2


@expect_failure("a budget passes the shift of a lane with widely spread costs on to one with close costs")
def test_bound_holds_for_linked_prices():
    results = search_shifts("weighted price", "wide", 100, False, seed=100, claim_count=4, budget=(2, 0.9))
    assert max(np.nanmax(item.compute_adjusted_ratios("weighted price")) for item in results) <= 4


@expect_failure("without its fifth carrier, a lane enters the budget at its default price")
def test_bound_holds_if_a_member_closes_a_lane_with_a_distant_substitute():
    opened, closed = (run_with_thin_lane(count, 1600, default_price=500).lanes[1] for count in (5, 4))
    assert closed.price is None or abs(closed.price / opened.price - 1) <= 0.05


@parametrize_trigger(
    "lane_count", 500, 600, "a lane enters its budget at the mean of the few members that do not cancel"
)
def test_bound_holds_if_a_linked_lane_is_withheld_as_coarse_grid(lane_count):
    """Pairs of lanes share a budget. The first of each has two groups, half of a folded grid apart."""
    costs = np.rint(190_000 * np.random.default_rng(0).lognormal(0, 0.1, (20, lane_count)))
    present = np.ones(costs.shape, bool)
    costs[:5, ::2], costs[5:, ::2], present[9:, ::2] = 50_000, 222_000, False
    objective = Objective("quadratic", constraints=create_budgets(np.full(lane_count, 1500), 2, 1))
    spec = create_spec([(500, 6000)] * lane_count, mode="protected", objective=objective)
    honest, attacked = (
        Topic().run_session(spec, create_submissions(costs, present=present), liars).get_column("price")[1::2]
        for liars in ([], [claim_maximum])
    )
    bounds = 2 * np.ptp(costs, axis=0) / present.sum(axis=0) / spec.scale
    assert not np.any(np.abs(attacked - honest) > bounds[::2] + bounds[1::2])
