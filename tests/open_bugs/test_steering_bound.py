"""Where a member moves a figure by over twice the honest range over the count; see journal/steering.md."""

import numpy as np
import pytest

from peermean.statistics.spec import Constraint
from peermean.testing.topic import Topic
from tests.open_bugs.test_statistics import expect_failure
from tests.statistics.curve_markets import CurveLiar
from tests.statistics.steering import search_shifts
from tests.statistics.test_distant_corners import FLOOR, LANE_COUNT, create_curve_spec, create_submissions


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


@expect_failure("an unstable linked lane is not withheld, because that can drop its constraints")
def test_bound_holds_for_linked_prices():
    budget = Constraint({f"L{index}": 1 for index in range(LANE_COUNT)}, max=10**6)
    spec, submissions = create_curve_spec(constraints=(budget,)), create_submissions((FLOOR, FLOOR, 0))
    honest, attacked = (Topic().run_session(spec, submissions, liars) for liars in ([], [CurveLiar(1e9, 1)]))
    ranges = np.ptp([item.costs for item in honest.list_contributions()], axis=0) / spec.scale
    shifts = np.abs(attacked.get_column("price") - honest.get_column("price"))
    assert not np.any(shifts > 2 * ranges / honest.get_column("count"))
