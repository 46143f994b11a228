"""Limits that release 0.5.0 met, and that the bound on one member's shift costs; see journal/steering.md."""

import numpy as np
import pytest

from peermean.testing.topic import Topic
from tests.open_bugs.support import expect_failure
from tests.statistics.liars import compute_worst_shifts
from tests.statistics.markets import generate_table
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.support import create_submissions
from tests.statistics.test_protected_sessions import create_protected_spec, generate_close_costs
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


@expect_failure("the trim moves a first mean to the grid's nearest knot, and few units give coarse steps")
def test_first_mean_of_costs_of_20_units_is_within_3_percent():
    costs, spec = generate_close_costs(9, 30, 20), create_protected_spec([(0, 100)] * 30, decimals=0)
    sessions = run_sessions(create_topics(40), spec, create_submissions(costs))
    assert np.nanmedian(np.abs(get_columns(sessions, "mean") - costs.mean(axis=0))) <= 0.03 * 20


@expect_failure("omitted members count at the ends of the range")
def test_bounds_for_two_liars_are_narrow_in_an_ordinary_range():
    table = generate_table(lane_count=1000)
    spec = table.create_spec()
    session = Topic().run_session(spec, table.create_submissions(spec))
    lower, upper, means = map(session.get_column, ("honest_lower", "honest_upper", "mean"))
    assert 0.68 < np.nanmedian(lower / means) < np.nanmedian(upper / means) < 1.48
