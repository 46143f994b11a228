"""What an organizer's choice of objective or range gains in a protected session."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.membership.policy import SessionPolicy
from peermean.statistics.policy import check_policy
from peermean.statistics.protected.encoding import SLOPE_POINT_COUNT
from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.liars import BandLiar, run_periods
from tests.statistics.markets import PENALTY, compute_errors, generate_table
from tests.statistics.support import create_spec


def measure_highest_cost_error():
    """Derive each lane's highest cost from a first session's slopes. Return the median error in percent."""
    table = generate_table()
    spec = table.create_spec("unweighted price", objective=Objective("quadratic", PENALTY))
    session = Topic().run_session(spec, table.create_submissions(spec))
    layout, totals = session.plan.get_last_layout(session.passes), session.passes[-1]
    sums, encoding = layout.vector.read_sums(totals.total, totals.opened_groups), layout.encoding
    slopes = encoding.slope_units * [sums[f"slope {index}"] for index in range(SLOPE_POINT_COUNT)]
    grid, counts = (
        encoding.compute_grid(SLOPE_POINT_COUNT),
        layout.read_counts(totals.total) + sums["outside"],
    )
    cost_sums = counts * encoding.bands.centers + sums["cost"] / encoding.cost_scale.multipliers
    estimates = grid + (counts * grid - cost_sums - slopes) / (PENALTY - 1)
    second_highest, highest = np.sort(table.costs * table.present, axis=0)[-2:]
    is_alone = (second_highest < grid) & (grid < highest) & (highest < grid[-1])
    return np.median(compute_errors(estimates, highest).reshape(grid.shape)[is_alone])


def test_penalty_in_a_first_session_hides_the_highest_cost(monkeypatch):
    assert measure_highest_cost_error() > 1
    monkeypatch.setattr("peermean.statistics.protected.encoding._PENALTY_JITTER", 0)
    assert measure_highest_cost_error() < 0.01


def test_very_wide_range_is_accepted_only_if_protected_and_not_negative():
    check_policy(create_spec([(0, 10**11)], mode="protected"), SessionPolicy(), 1000)
    for bounds, mode in (((0, 10**11), "exact"), ((-1, 10**11), "protected")):
        with pytest.raises(InvalidInputError, match="too wide"):
            check_policy(create_spec([bounds], mode=mode), SessionPolicy(allow_exact=True), 1000)


@pytest.mark.parametrize("direction", [1, -1])
def test_very_wide_range_does_not_let_a_liar_displace_the_bands(direction):
    table = generate_table()
    table = replace(table, ranges=np.full_like(table.ranges, (0, 10**11)))
    strategy = BandLiar(direction, is_counted=True), BandLiar(direction)
    (honest,), (attacked,) = (
        run_periods(table, "mean", strategy, liar_count, period_count=1, is_first_session=False)
        for liar_count in (0, 1)
    )
    shifts = compute_errors(attacked, honest)
    assert len(shifts) > 0.99 * len(table.ranges)
    assert np.quantile(shifts, 0.95) < 7
