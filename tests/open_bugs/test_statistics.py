"""Open bugs in figures, histories and the rules for a session's fields. Each test states the promise."""

import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.files.submissions import read_submission
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Constraint, Coupling, Objective, SessionSpec
from peermean.statistics.validation import validate_spec
from peermean.testing.simulator import Simulation
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import generate_market
from tests.statistics.support import create_spec, create_submissions

RANGE = (400, 6000)
BUDGET = Objective("quadratic", constraints=(Constraint({"L0": 1, "L1": 1}, max=3000),))


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_inputs(lane_count, served_count=None, cost=180_000):
    """Return 12 submissions that serve the first `served_count` lanes."""
    costs = np.full((12, lane_count), cost) + 1000 * np.arange(12)[:, np.newaxis]
    present = np.tile(np.arange(lane_count) < (served_count or lane_count), (12, 1))
    return create_submissions(costs, np.ones_like(costs), present)


def list_substitutes(session):
    prices = session.plan.layout.propose_prices(session.totals.total, session.totals.opened_groups)
    return session.plan.describe_protections(session.totals, prices).substitute_prices


def is_accepted(check, *arguments):
    with contextlib.suppress(InvalidInputError):
        check(*arguments)
        return True
    return False


@expect_failure("a further statistic discards every lane's band")
def test_lanes_keep_their_history_if_a_session_adds_weighted_mean():
    spec, topic = create_spec([RANGE] * 10, mode="protected"), Topic()
    topic.run_session(spec, create_inputs(10))
    weighted = replace(spec, statistics=("mean", "weighted_mean"), max_volume=100)
    assert topic.create_plan(weighted).layout.bands.has_band.all()


@expect_failure("the last price is stored under the lane's range")
def test_changed_range_keeps_the_substitute_price():
    topic = Topic()
    topic.run_session(create_spec([RANGE] * 2, mode="protected", objective=BUDGET), create_inputs(2))
    spec = create_spec([RANGE, (400, 6500)], mode="protected", objective=BUDGET)
    assert "L1" in list_substitutes(topic.run_session(spec, create_inputs(2, served_count=1)))


@expect_failure("a substitute is the price that an earlier session's constraints forced")
def test_constraint_of_an_earlier_session_does_not_set_a_substitute_price():
    topic, forced = Topic(), Objective("quadratic", constraints=(Constraint({"L1": 1}, max=500),))
    topic.run_session(create_spec([RANGE] * 2, mode="protected", objective=forced), create_inputs(2))
    spec = create_spec([RANGE] * 2, mode="protected", objective=BUDGET)
    assert list_substitutes(topic.run_session(spec, create_inputs(2, served_count=1))).get("L1", 1800) > 1000


@expect_failure("only one of two sessions that close together becomes the topic's history")
def test_sessions_of_one_topic_that_close_together_both_leave_history():
    simulation, members = Simulation(9, seed=1), range(9)
    closes_at = simulation.nodes[0].host.get_unix_seconds() + 20
    specs = [
        SessionSpec("topic", period, [LaneSpec(name, *RANGE) for name in names], closes_at=closes_at)
        for period, names in (("1", "AB"), ("2", "CD"), ("3", "ABCD"))
    ]
    session_ids = list(map(simulation.announce, specs[:2]))
    for index, session_id in enumerate(session_ids):
        for member in members:
            simulation.submit(member, session_id, create_inputs(2, cost=180_000 + 90_000 * index)[member])
    for session_id in session_ids:
        simulation.wait_until_final(session_id, members)
    simulation.run_for(5)
    histories = simulation.nodes[0].engine.lifecycle.histories
    history = histories.read_history("topic", histories.get_latest_id("topic"))
    assert Topic(9, history=history.summary).create_plan(specs[2]).layout.bands.has_band.all()


@expect_failure("the rule checks only the name mean")
@pytest.mark.parametrize(
    "fields",
    [
        {"statistics": ("weighted_mean", "trimmed_mean"), "max_volume": 1},
        {"statistics": ("trimmed_mean",), "objective": Objective("quadratic")},
    ],
)
def test_exact_mean_is_rejected_beside_trim_count_1_under_any_name(fields):
    assert not is_accepted(validate_spec, create_spec([RANGE], trim_count=1, **fields), 100)


@expect_failure("a curve file has no volumes")
def test_curve_session_with_weighted_mean_is_rejected_or_accepts_a_file():
    objective = Objective("curve", max_slope=50)
    spec = create_spec([RANGE], statistics=("weighted_mean",), max_volume=500, objective=objective)
    data = b"lane,price,cost,volume\nL0,1200,900,5\nL0,1800,0,5\nL0,2600,400,5\n"
    assert not is_accepted(validate_spec, spec, 100) or is_accepted(read_submission, data, spec)


@expect_failure("with a cycle, couplings are resolved in their listed order")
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


@expect_failure("the limit against liars draws the price toward the median")
def test_price_of_curves_with_slopes_of_ten_to_one_is_near_the_optimum():
    market = generate_market("linear", 10)
    spec = create_spec([RANGE] * 60, mode="protected", objective=Objective("curve", max_slope=50))
    prices = Topic().run_session(spec, market.create_submissions()).get_column("price")
    assert np.median(np.abs(100 * prices / market.compute_prices() - 1)) < 0.03
