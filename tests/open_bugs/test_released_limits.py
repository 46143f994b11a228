"""Limits that release 0.5.0 met, and that the bound on one member's shift costs; see journal/steering.md."""

import numpy as np
import pytest

from tests.open_bugs.support import expect_failure
from tests.statistics.liars import compute_worst_shifts
from tests.statistics.test_protection_targets import (
    SHIFT_SEED_COUNT,
    compute_error_ratios,
    measure_withheld_shares,
)


@expect_failure("a rule with that bound resists only about a third of a lane")
def test_ten_liars_barely_move_the_mean():
    assert max(map(np.median, compute_worst_shifts("mean", 10, SHIFT_SEED_COUNT, lane_count=800))) <= 30


@expect_failure("one or two members in an outer segment of a band look like liars, and are trimmed")
@pytest.mark.parametrize("factor", [0.75, 1.3, 1.6])
def test_means_are_as_accurate_as_in_format_3_in_the_period_of_a_move(factor):
    assert compute_error_ratios(factor).max() < 1.04


@expect_failure("a folded grid withholds a lane on which most members cancel")
@pytest.mark.parametrize(("end_index", "liar_count"), [(0, 5), (0, 10), (1, 10)])
def test_liars_at_an_end_of_the_range_do_not_withhold_a_lane_that_gets_its_first_carriers(
    end_index, liar_count
):
    assert measure_withheld_shares(end_index, liar_count)[0] <= 0.01
