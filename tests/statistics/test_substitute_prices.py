"""A withheld lane's substitute is its last published price, whatever the range and the constraints were."""

from peermean.statistics.spec import Constraint, Coupling, Objective
from peermean.testing.topic import Topic
from tests.open_bugs.test_statistics import BUDGET, RANGE, create_inputs
from tests.statistics.support import create_spec


def list_substitutes(session):
    prices = session.plan.layout.propose_prices(session.totals.total, session.totals.opened_groups)
    return session.plan.describe_protections(session.totals, prices).substitute_prices


def test_changed_range_keeps_the_substitute_price():
    topic = Topic()
    topic.run_session(create_spec([RANGE] * 2, mode="protected", objective=BUDGET), create_inputs(2))
    spec = create_spec([RANGE, (400, 6500)], mode="protected", objective=BUDGET)
    assert "L1" in list_substitutes(topic.run_session(spec, create_inputs(2, served_count=1)))


def test_constraint_on_a_lane_bounds_a_substitute_that_an_earlier_constraint_forced():
    topic, forced = Topic(), Objective("quadratic", constraints=(Constraint({"L1": 1}, max=500),))
    topic.run_session(create_spec([RANGE] * 2, mode="protected", objective=forced), create_inputs(2))
    spec = create_spec([RANGE] * 2, mode="protected", objective=BUDGET)
    inputs = create_inputs(2, served_count=1)
    assert list_substitutes(topic.run_session(spec, inputs)) == {"L1": 500}
    objective = Objective("quadratic", constraints=(*BUDGET.constraints, Constraint({"L1": 1}, min=1500)))
    spec = create_spec([RANGE] * 2, mode="protected", objective=objective)
    assert list_substitutes(topic.run_session(spec, inputs)) == {"L1": 1500}


def test_cycle_among_other_couplings_leaves_no_feasible_constraint_unapplied():
    terms = {"L5": {"L4": 1, "L0": 1}, "L4": {"L0": 1, "L1": 1}, "L2": {"L3": 1}, "L3": {"L2": 1}}
    objective = Objective(
        "quadratic",
        couplings=tuple(Coupling(lane=lane, terms=item) for lane, item in terms.items()),
        constraints=(Constraint({"L5": 1, "L1": 1}, max=3000),),
    )
    inputs = create_inputs(6, served_count=4, cost=100_000)
    prices = Topic().run_session(create_spec([RANGE] * 6, objective=objective), inputs).get_column("price")
    assert 2 * prices[:2].sum() <= 3000.01
