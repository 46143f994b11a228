"""The solver finds accepted prices for large catalogs and for badly scaled coefficients."""

import asyncio

import numpy as np
import pytest

from peermean.crypto.field import sum_vectors
from peermean.errors import PeermeanError
from peermean.node.workers.uploads import run_worker
from peermean.statistics.pricing import solver
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import Solution
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.topic import Topic, open_groups
from tests.statistics import test_price_check as price_check
from tests.statistics.curve_markets import generate_market
from tests.statistics.steering import create_budgets
from tests.statistics.support import create_spec, create_submissions, generate_costs
from tests.statistics.test_distant_corners import create_curve_spec


def is_solved_by_worker(market, constraints):
    """Return whether a process with a node's limits finds accepted prices for the curves of `market`."""
    topic = Topic(30)
    layout = topic.create_plan(create_curve_spec(market.costs.shape[1], constraints=constraints)).layout
    outputs = (
        layout.circuit.compute_output(layout.build_witness(submission, *topic.derive_secrets(member)))
        for member, submission in enumerate(market.create_submissions()[:10])
    )
    totals, _ = open_groups(layout, sum_vectors(outputs))
    sums = totals.total, totals.opened_groups
    try:
        prices = asyncio.run(run_worker(layout.prepare_solver(*sums), [solver.__name__]))
    except PeermeanError:
        return False
    return layout.check_prices(*sums, prices)


def test_worker_solves_7000_linked_lanes_with_curves_within_its_memory():
    market = generate_market("quadratic", 1, lane_count=7000)
    assert is_solved_by_worker(market, create_budgets(market.compute_prices() / 100, 7000, 0.9))


@pytest.mark.parametrize("group_size", [2, 60])
@pytest.mark.parametrize("shape", ["linear", "quadratic"])
def test_narrow_windows_reach_accepted_prices(monkeypatch, shape, group_size):
    market, variable_counts, run_solver = generate_market(shape, 3), [], solver._run_solver

    def count_variables(problem, knots, *arguments):
        variable_counts.append(np.count_nonzero(np.diff(knots, axis=0)))
        return run_solver(problem, knots, *arguments)

    monkeypatch.setattr(solver, "_run_solver", count_variables)
    monkeypatch.setattr(solver, "_MAX_VARIABLE_COUNT", 240)
    monkeypatch.setattr(solver, "_WINDOW_VARIABLE_COUNT", 240)
    prices = market.compute_prices() / 100
    constraints = *create_budgets(prices, group_size, 0.8), Constraint({"L0": 1}, 500, round(prices[0]))
    spec, topic = create_curve_spec(60, constraints=constraints), Topic()
    for _ in range(2):  # A grid, and then bands. `run_session` checks the prices.
        topic.run_session(spec, market.create_submissions())
    assert len(variable_counts) >= 4
    assert max(variable_counts) <= 240


def generate_scaled_constraints(generator, lane_count, max_exponent):
    """Return constraints that a random price vector satisfies, with coefficients up to `10**max_exponent`."""
    prices, constraints = generator.uniform(1200, 2600, lane_count), []
    for _ in range(generator.integers(1, 2 * lane_count)):
        lanes = generator.choice(lane_count, generator.integers(2, 5), replace=False)
        coefficients = generator.choice([-1, 1], len(lanes))
        coefficients = coefficients * 10 ** generator.uniform(-max_exponent, max_exponent, len(lanes))
        value, slack = float(coefficients @ prices[lanes]), float(0.01 * np.abs(coefficients) @ prices[lanes])
        limits = [(value, value), (value - slack, None), (None, value + slack), (value, None)]
        terms = dict(zip((f"L{lane}" for lane in lanes), coefficients.tolist(), strict=True))
        constraints.append(Constraint(terms, *limits[generator.integers(4)]))
    return tuple(constraints)


@pytest.mark.parametrize(("max_exponent", "seed"), [(2, 14), (4, 51), (4, 191), (6, 4), (6, 54), (6, 106)])
def test_badly_scaled_constraints_get_accepted_prices(max_exponent, seed):
    generator = np.random.default_rng(seed)
    lane_count = int(generator.choice([6, 12, 40]))
    constraints = generate_scaled_constraints(generator, lane_count, max_exponent)
    objective = Objective("quadratic", (1, 3)[seed // 2 % 2], constraints=constraints)
    spec = create_spec([(400, 6000)] * lane_count, mode=("exact", "protected")[seed % 2], objective=objective)
    assert solver.is_feasible(PriceConstraints(spec))
    session = Topic(12).run_session(spec, create_submissions(generate_costs(generator, 10, lane_count)))
    assert {lane.withheld_reason for lane in session.lanes} <= {None, "unstable_price"}


def test_violated_rows_do_not_permit_any_multiplier():
    """Opposite rows that are both violated within the tolerance have multipliers that cancel."""
    terms = {"L0": 1, "L1": 1}
    rows = Constraint(terms, max=3000 - 1e-5), Constraint(terms, min=3000 + 1e-5)
    session = price_check.LinkedSession(price_check.create_spec(2, rows), seed=0)
    prices = session.solution.prices + (300_000 - session.solution.prices.sum()) / 2
    multipliers = np.array([session.solution.multipliers.sum(), 0])
    assert session.is_accepted(Solution(prices, multipliers + 1e3 * np.array([1, -1])))
    assert not session.is_accepted(Solution(prices, multipliers + 1e8 * np.array([1, -1])))
