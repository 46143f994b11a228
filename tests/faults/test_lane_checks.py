"""The checker requires an interval for each price, unless a documented reason withholds it."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.lane_checks import PublishedLanes
from peermean.testing.reference import extract_rows
from peermean.testing.simulator import Simulation
from tests.statistics.support import create_spec, create_submissions


@pytest.mark.parametrize(
    ("mode", "reason", "expected"),
    [
        ("protected", "conflicting_curves", []),
        ("protected", "outside_table", []),
        ("protected", None, ["bound"]),
        ("exact", "conflicting_curves", ["bound"]),
    ],
)
def test_lane_without_a_price_needs_a_reason(mode, reason, expected):
    spec = create_spec([(0, 1000)], mode=mode, statistics=(), objective=Objective("quadratic"))
    rows = np.vstack([extract_rows(item) for item in create_submissions(np.full((5, 1), 100))])
    lane = {"lane": "L0", "count": 5, "mean": 1.0, "lower": 0.0, "upper": 1000.0, "withheld_reason": reason}
    lanes = PublishedLanes(Simulation(9, seed=1).roster, spec, [lane], np.full(1, np.nan))
    assert [check for check, _ in lanes.check_bounds(rows)] == expected
