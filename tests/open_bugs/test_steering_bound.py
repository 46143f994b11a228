"""Where a member moves a figure by over twice the honest range over the count; see journal/steering.md."""

import numpy as np
import pytest

from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.steering import generate_cancelling_costs, search_shifts
from tests.statistics.test_folded_grids import search_weighted_ratios


def find_max_ratio(*arguments):
    return max(np.nanmax(item.compute_ratios()) for item in search_shifts(*arguments, seed=100))


@expect_failure("a band's sum hides a claim at its edge, which is far from nearly equal costs")
@pytest.mark.parametrize("kind", ["mean", "weighted price"])
def test_bound_holds_on_a_band(kind):
    assert find_max_ratio(kind, "wide", 500, True) <= 2


@expect_failure("the mean of a folded grid lacks the members that cancel, so each other one weighs more")
def test_bound_holds_on_a_folded_grid():
    assert find_max_ratio("mean", "narrow", 1500, False) <= 2


@expect_failure("the weights' shift comes on top of that of a folded grid's mean")
def test_bound_holds_for_a_weighted_price_of_groups_that_cancel():
    assert np.nanmax(search_weighted_ratios(100, generate_cancelling_costs)) <= 2


@expect_failure("a price is published if the bound holds for a range of a band's half-width")
def test_bound_holds_for_the_price_of_nearly_equal_costs():
    assert find_max_ratio("penalty price", "wide", 500, False) <= 2


@expect_failure("the check estimates the shifts, and counts three quarters of their sum")
def test_bound_holds_for_linked_prices():
    results = search_shifts("weighted price", "wide", 400, False, seed=100, claim_count=6, budget=(2, 0.9))
    assert max(np.nanmax(item.compute_adjusted_ratios("weighted price")) for item in results) <= 2
