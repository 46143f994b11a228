"""Where a member moves a figure by over twice the honest range over the count; see journal/steering.md."""

import numpy as np
import pytest

from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.steering import search_shifts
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
