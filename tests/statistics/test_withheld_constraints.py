"""A constraint holds on the published prices, or the result says that it does not apply."""

import numpy as np
import pytest

from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.spec import Constraint, Coupling, Objective
from tests.statistics.support import aggregate_submissions, create_spec, create_submissions, get_column

COSTS = np.tile([200_000, 300_000, 250_000], (8, 1))


def compute_prices(penalty=1, **objective_fields):
    """Lane L2 is withheld. Return the prices of L0 and L1, and the rows that do not apply."""
    objective = Objective("quadratic", penalty, **objective_fields)
    spec = create_spec([(400, 6000)] * 3, statistics=(), objective=objective, mode="exact")
    present = np.ones(COSTS.shape, bool)
    present[2:, 2] = False
    result = aggregate_submissions(spec, create_submissions(COSTS, None, present))
    protections = Plan(spec, 1000, 5, b"", 0).describe_protections(
        PassTotals(result.total, result.opened_groups)
    )
    return get_column(result.decode_lanes(), "price")[:2], list(protections.unapplied_constraints)


@pytest.mark.parametrize("penalty", [1, 3])
def test_constraint_with_a_withheld_lane_is_reported_and_moves_no_price(penalty):
    prices, unapplied = compute_prices(
        penalty, constraints=(Constraint({"L0": 1, "L1": 1, "L2": 1}, max=4000),)
    )
    assert unapplied == ["constraints[0]"]
    assert prices == pytest.approx(compute_prices(penalty)[0], rel=0.01)


def test_other_constraints_still_hold():
    constraints = (Constraint({"L0": 1, "L2": 1}, max=1000), Constraint({"L0": 1, "L1": 1}, max=4800))
    prices, unapplied = compute_prices(constraints=constraints)
    assert unapplied == ["constraints[0]"]
    assert prices == pytest.approx([1900, 2900])


def test_withheld_coupling_lane_has_the_price_of_its_published_terms():
    prices, unapplied = compute_prices(
        couplings=(Coupling("L2", {"L0": 1, "L1": 1}),), constraints=(Constraint({"L2": 1}, max=4800),)
    )
    assert unapplied == []
    assert prices == pytest.approx([1900, 2900])
