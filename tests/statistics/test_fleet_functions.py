"""A member's own cost function must be convex."""

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.node.test_pass_order import SPEC

FLEET = Fleet([FleetLane("A-B", 1500, 40, 2200, 3), FleetLane("B-A", 1450, 20, 1800, 3)])


@pytest.mark.parametrize(
    "linked_cost",
    [
        lambda loads: -10 * loads[0] ** 2,
        lambda loads: 900 * np.sqrt(loads.sum()),
        lambda loads: loads[0] * loads[1],
        lambda loads: min(100 * loads[1], 2200),
    ],
)
def test_concave_cost_function_is_rejected(linked_cost):
    with pytest.raises(InvalidInputError, match="linked_cost is not convex"):
        FLEET.create_submission(SPEC, linked_cost)


@pytest.mark.parametrize(
    "linked_cost",
    [
        lambda loads: 0.0,
        lambda loads: 1e9 + 0.1 * loads[0] - 0.3 * loads[1],
        lambda loads: 0.1 * loads[0] - 0.2 * loads[1],
        lambda loads: 10 * (loads[0] - loads[1]) ** 2,
        lambda loads: 300 * max(loads.sum() - 70, 0),
    ],
)
def test_convex_cost_function_is_accepted(linked_cost):
    assert FLEET.create_submission(SPEC, linked_cost).present.all()
