"""A withheld lane's substitute is its last price, without the effects of other constraints and ranges."""

import msgspec
import numpy as np
import pytest

from peermean.frozen.version5.plan import Version5Plan
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.protected.history_merging import merge_histories
from peermean.statistics.spec import Constraint, Coupling, Objective
from peermean.testing.topic import Topic
from tests.open_bugs.test_statistics import BUDGET, RANGE, create_inputs
from tests.statistics.support import create_spec, create_submissions

FREE = Objective("quadratic")


def create_price_spec(objective, lane_count=2, mode="protected"):
    return create_spec([RANGE] * lane_count, mode=mode, objective=objective)


def list_substitutes(session):
    prices = session.plan.layout.propose_prices(session.totals.total, session.totals.opened_groups)
    return session.plan.describe_protections(session.totals, prices).substitute_prices


def test_changed_range_keeps_the_substitute_price():
    topic = Topic()
    topic.run_session(create_spec([RANGE] * 2, mode="protected", objective=BUDGET), create_inputs(2))
    spec = create_spec([RANGE, (400, 6500)], mode="protected", objective=BUDGET)
    assert "L1" in list_substitutes(topic.run_session(spec, create_inputs(2, served_count=1)))


def test_constraint_on_a_lane_bounds_its_substitute():
    topic = Topic()
    topic.run_session(create_price_spec(FREE), create_inputs(2))
    objective = Objective("quadratic", constraints=(*BUDGET.constraints, Constraint({"L1": 1}, max=1500)))
    session = topic.run_session(create_price_spec(objective), create_inputs(2, served_count=1))
    assert list_substitutes(session) == {"L1": 1500}


@pytest.mark.parametrize("penalty", [1, 3])
@pytest.mark.parametrize(
    "constraint", [Constraint({"L1": 1}, max=500), Constraint({"L0": 1, "L1": 1}, max=1000)]
)
def test_other_constraints_do_not_set_a_substitute(constraint, penalty):
    topic = Topic()
    topic.run_session(
        create_price_spec(Objective("quadratic", penalty, constraints=(constraint,))), create_inputs(2)
    )
    session = topic.run_session(create_price_spec(BUDGET), create_inputs(2, served_count=1))
    assert list_substitutes(session) == pytest.approx({"L1": 1855}, rel=0.1)


def test_range_of_a_linked_lane_does_not_set_a_substitute():
    topic, spec = Topic(), create_spec([(2500, 6000), RANGE], objective=BUDGET)
    assert topic.run_session(spec, create_inputs(2, cost=250_000)).lanes[1].price == pytest.approx(500)
    session = topic.run_session(create_price_spec(BUDGET, mode="exact"), create_inputs(2, served_count=1))
    assert list_substitutes(session) == {"L1": 2555}


@pytest.mark.parametrize(("bounds", "cost"), [((400, 500), 50_000), ((5000, 6000), 500_000)])
@pytest.mark.parametrize("has_earlier_price", [True, False])
def test_other_range_overrides_neither_an_earlier_price_nor_a_default(bounds, cost, has_earlier_price):
    topic, costs = Topic(), np.tile([180_000, cost], (12, 1))
    if has_earlier_price:
        topic.run_session(create_price_spec(FREE), create_inputs(2))
    topic.run_session(
        create_spec([RANGE, bounds], mode="protected", objective=FREE), create_submissions(costs)
    )
    lanes = LaneSpec("L0", *RANGE), LaneSpec("L1", *RANGE, default_price=1200)
    spec = msgspec.structs.replace(create_price_spec(BUDGET), lanes=lanes)
    session = topic.run_session(spec, create_inputs(2, served_count=1))
    assert list_substitutes(session) == pytest.approx({"L1": 1855 if has_earlier_price else 1200}, rel=0.1)


def test_merged_history_keeps_the_price_without_constraints():
    forced, other = Topic(), Topic()
    objective = Objective("quadratic", constraints=(Constraint({"L1": 1}, max=500),))
    forced.run_session(create_price_spec(objective), create_inputs(2))
    other.run_session(create_spec([RANGE], mode="protected"), create_inputs(1))
    topic = Topic(history=merge_histories([other.history, forced.history], [1, 1]))
    session = topic.run_session(create_price_spec(BUDGET), create_inputs(2, served_count=1))
    assert list_substitutes(session) == pytest.approx({"L1": 1855}, rel=0.1)


def measure_substitute_change(cost, spec, first_spec=None):
    """Return a lane's substitute over its last price, after the others' costs went from 900 to `cost`."""
    topic, first_spec = Topic(), first_spec or spec
    first = topic.run_session(first_spec, create_inputs(first_spec.lane_count, cost=90_000))
    for _ in range(3):
        topic.run_session(spec, create_inputs(spec.lane_count, min(spec.lane_count, 39), cost))
    return topic.create_plan(first_spec).layout.previous_prices[39] / 100 / first.lanes[39].price


@pytest.mark.parametrize("cost", [60_000, 180_000])
def test_substitute_follows_a_large_move_of_the_market(cost):
    change = measure_substitute_change(cost, create_price_spec(FREE, 40))
    assert change == pytest.approx((cost + 5500) / 95_500, rel=0.05)


def test_substitute_stays_the_published_price_in_a_calm_market():
    assert measure_substitute_change(93_000, create_price_spec(FREE, 40)) == pytest.approx(1)


@pytest.mark.parametrize(("lane_count", "mode"), [(12, "protected"), (40, "exact")])
def test_neither_a_selection_of_lanes_nor_an_exact_session_moves_a_substitute(lane_count, mode):
    specs = (create_price_spec(FREE, count, mode) for count in (lane_count, 40))
    assert measure_substitute_change(180_000, *specs) == pytest.approx(1)


def test_substitute_under_the_same_binding_budget_does_not_follow_the_market():
    budget = Constraint({f"L{index}": 1 for index in range(40)}, max=32_000)
    spec = create_price_spec(Objective("quadratic", constraints=(budget,)), 40)
    assert measure_substitute_change(120_000, spec) == pytest.approx(1)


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


def run_penalty_session(penalty):
    """Return the topic, the price of L1 and its mean cost."""
    topic, costs = Topic(), np.outer(np.linspace(120_000, 240_000, 12), np.ones(2))
    spec = create_price_spec(Objective("quadratic", penalty))
    return topic, topic.run_session(spec, create_submissions(costs)).lanes[1].price, costs.mean() / 100


@pytest.mark.parametrize("penalty", [1, 10])
def test_penalty_of_another_session_does_not_set_a_substitute(penalty):
    topic, _, mean = run_penalty_session(penalty)
    session = topic.run_session(create_price_spec(BUDGET), create_inputs(2, served_count=1))
    assert list_substitutes(session)["L1"] == pytest.approx(mean, rel=0.1)


def test_price_remains_the_substitute_under_the_same_penalty_and_in_format_5():
    topic, price, _ = run_penalty_session(10)
    spec = create_price_spec(msgspec.structs.replace(BUDGET, below_cost_penalty=10))
    for plan in (
        topic.create_plan(spec),
        Version5Plan(create_price_spec(BUDGET), 1000, 5, topic.history, 0.04),
    ):
        assert plan.layout.previous_prices[1] == pytest.approx(100 * price)


def test_default_price_replaces_that_of_another_penalty_on_a_lane_without_a_mean():
    topic, *_ = run_penalty_session(10)
    lanes = LaneSpec("L0", *RANGE), LaneSpec("L1", 400, 6500, default_price=1200)
    spec = msgspec.structs.replace(create_price_spec(BUDGET), lanes=lanes)
    assert list_substitutes(topic.run_session(spec, create_inputs(2, served_count=1))) == {"L1": 1200}
