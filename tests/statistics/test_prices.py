"""Prices against independent solvers that see the pooled data."""

import asyncio

import numpy as np
import pytest
from scipy import optimize

from peermean.errors import InvalidInputError
from peermean.node.workers.solver_worker import SolverWorker
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Constraint, Coupling, Objective
from peermean.statistics.submission import create_extreme_submission
from peermean.statistics.validation import validate_spec
from tests.statistics.support import (
    aggregate_submissions,
    create_spec,
    create_submissions,
    generate_costs,
    get_column,
)

MAX_VOLUME = 1000
SLSQP_ERROR = 1e-3


def create_price_spec(lane_count, statistics=(), noise=0.0, **objective_fields):
    objective = Objective(**{"type": "quadratic", **objective_fields})
    ranges = [(400, 6000)] * lane_count
    return create_spec(ranges, statistics=statistics, objective=objective, max_volume=MAX_VOLUME, noise=noise)


def generate_inputs(seed, lane_count, member_count=15):
    generator = np.random.default_rng(seed)
    costs = generate_costs(generator, member_count, lane_count)
    return costs, generator.integers(1, MAX_VOLUME, costs.shape, endpoint=True)


def compute_slopes(prices, costs, volumes, penalty):
    margins = prices - costs / 100
    return (np.where(margins < 0, penalty, 1) * volumes * margins).sum(axis=0)


def solve_separately(costs, volumes, penalty):
    return np.array(
        [
            optimize.brentq(compute_slopes, 400, 6000, (lane_costs, lane_volumes, penalty), xtol=1e-10)
            for lane_costs, lane_volumes in zip(costs.T, volumes.T, strict=True)
        ]
    )


def solve_jointly(spec, costs, volumes):
    """Solve with scipy's SLSQP, in thousands of dollars."""
    penalty, weights = spec.objective.below_cost_penalty, volumes / volumes.sum()

    def compute_cost(prices):
        margins = prices - costs / 1e5
        gradients = np.where(margins < 0, penalty, 1) * weights * margins
        return (gradients * margins).sum() / 2, gradients.sum(axis=0)

    rows = [Constraint({**item.terms, item.lane: -1}, 0, 0) for item in spec.objective.couplings]
    constraints = [
        optimize.LinearConstraint(
            [row.terms.get(name, 0) for name in spec.lane_names],
            -np.inf if row.min is None else row.min / 1000,
            np.inf if row.max is None else row.max / 1000,
        )
        for row in [*rows, *spec.objective.constraints]
    ]
    bounds = [(lane.min / 1000, lane.max / 1000) for lane in spec.lanes]
    solution = optimize.minimize(
        compute_cost, costs.mean(axis=0) / 1e5, jac=True, bounds=bounds, constraints=constraints, tol=1e-15
    )
    return solution.x * 1000


def generate_constraints(generator, lane_count, row_count):
    """Return constraints that a random price vector satisfies."""
    feasible_prices = generator.uniform(1200, 2600, lane_count)
    constraints = []
    for _ in range(row_count):
        indexes = generator.choice(lane_count, generator.integers(1, 5), replace=False)
        coefficients = generator.choice([-2, -1, 0.5, 1, 3], len(indexes))
        value = float(coefficients @ feasible_prices[indexes])
        limits = [(value, value), (value - 20, None), (None, value + 20), (value - 50, value + 50)]
        terms = {f"L{index}": float(factor) for index, factor in zip(indexes, coefficients, strict=True)}
        constraints.append(Constraint(terms, *limits[generator.integers(4)]))
    return tuple(constraints)


def test_quadratic_price_is_the_weighted_mean_without_a_solver():
    costs, volumes = generate_inputs(1, 40)
    result = aggregate_submissions(create_price_spec(40), create_submissions(costs, volumes))
    lanes = result.decode_lanes()
    assert not result.layout.needs_price_agreement
    assert result.stage_count == 1
    expected = (costs * volumes).sum(axis=0) / volumes.sum(axis=0) / 100
    assert get_column(lanes, "price") == pytest.approx(expected, rel=1e-14)
    assert get_column(lanes, "price_tolerance").max() < 1e-8


@pytest.mark.parametrize("penalty", [0.2, 3, 20])
def test_asymmetric_price_is_accurate_and_within_its_tolerance(penalty):
    costs, volumes = generate_inputs(2, 100)
    spec = create_price_spec(100, ("mean",), below_cost_penalty=penalty)
    result = aggregate_submissions(spec, create_submissions(costs, volumes))
    lanes = result.decode_lanes()
    expected = solve_separately(costs, volumes, penalty)
    errors = np.abs(get_column(lanes, "price") - expected)
    assert np.all(errors <= get_column(lanes, "price_tolerance"))
    assert np.median(errors / expected) < (0.005 if penalty < 10 else 0.01)
    assert result.opened_groups.reshape(-1, 100)[1:].sum(axis=0).max() <= 6


@pytest.mark.parametrize("penalty", [1, 3])
def test_bounds_on_one_lane_need_no_solver(penalty):
    costs, volumes = generate_inputs(3, 3)
    constraints = (Constraint({"L0": 1}, max=500.1), Constraint({"L1": -2}, max=-11_000))
    spec = create_price_spec(3, below_cost_penalty=penalty, constraints=constraints)
    result = aggregate_submissions(spec, create_submissions(costs, volumes))
    assert not result.layout.needs_price_agreement
    assert get_column(result.decode_lanes(), "price")[:2].tolist() == [500.1, 5500]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("penalty", [1, 3])
def test_constrained_prices_match_an_independent_solver(seed, penalty):
    costs, volumes = generate_inputs(seed, 20, member_count=10)
    constraints = generate_constraints(np.random.default_rng(seed), 20, 9)
    spec = create_price_spec(20, below_cost_penalty=penalty, constraints=constraints)
    lanes = aggregate_submissions(spec, create_submissions(costs, volumes)).decode_lanes()
    expected = solve_jointly(spec, costs, volumes)
    errors = np.abs(get_column(lanes, "price") - expected)
    assert np.all(errors <= get_column(lanes, "price_tolerance") + SLSQP_ERROR)
    assert (errors / expected).max() < 1e-6 if penalty == 1 else np.median(errors / expected) < 0.006


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("penalty", [1, 3])
@pytest.mark.parametrize("noise", [0, 0.02])
def test_bounds_contain_the_honest_prices_despite_liars(is_linked, penalty, noise):
    costs, volumes = generate_inputs(4, 6, member_count=80)
    constraints = (Constraint({"L0": 1, "L1": -1}, 100, 100),) if is_linked else ()
    spec = create_price_spec(6, noise=noise, below_cost_penalty=penalty, constraints=constraints)
    submissions = [*create_submissions(costs, volumes), create_extreme_submission(spec)]
    lanes = aggregate_submissions(spec, submissions, check_witness=False).decode_lanes(byzantine_bound=1)
    expected = solve_jointly(spec, costs, volumes)
    assert np.all(get_column(lanes, "price_lower") <= expected + SLSQP_ERROR)
    assert np.all(get_column(lanes, "price_upper") >= expected - SLSQP_ERROR)
    errors = np.abs(get_column(lanes, "price") - expected)
    assert np.all(errors <= get_column(lanes, "price_influence") + SLSQP_ERROR)
    assert get_column(lanes, "price_upper").max() < 6000


def create_coupled_spec():
    objective = Objective("quadratic", couplings=(Coupling("L2", {"L0": 1, "L1": -1}),))
    ranges = [(400, 6000), (400, 6000), (-3000, 3000)]
    return create_spec(ranges, statistics=(), objective=objective, max_volume=MAX_VOLUME)


def test_coupling_adds_a_private_cost_on_a_price_difference():
    costs, volumes = generate_inputs(5, 3)
    costs[:, 2] = np.arange(len(costs)) * 1000 + 70_000
    spec = create_coupled_spec()
    prices = get_column(
        aggregate_submissions(spec, create_submissions(costs, volumes)).decode_lanes(), "price"
    )
    assert prices == pytest.approx(solve_jointly(spec, costs, volumes), rel=1e-6)
    assert prices[0] - prices[1] == pytest.approx(prices[2], abs=1e-6)


def test_coupling_is_withheld_when_one_member_serves_only_one_of_its_terms():
    costs, volumes = generate_inputs(6, 3)
    costs[:, 2] = costs[:, 0] - costs[:, 1]
    present = np.ones(costs.shape, bool)
    present[0, 1:] = False
    result = aggregate_submissions(create_coupled_spec(), create_submissions(costs, volumes, present))
    lanes = result.decode_lanes()
    assert result.opened_groups.tolist() == [True, True, False]
    assert (lanes[2].count, lanes[2].price) == (14, None)
    assert lanes[0].price == pytest.approx(np.average(costs[:, 0], weights=volumes[:, 0]) / 100, rel=1e-6)


@pytest.mark.parametrize("penalty", [1, 3])
def test_a_cluster_of_withheld_lanes_still_has_a_valid_proposal(penalty):
    costs, volumes = generate_inputs(7, 2, member_count=3)
    spec = create_price_spec(
        2, below_cost_penalty=penalty, constraints=(Constraint({"L0": 1, "L1": 1}, 900),)
    )
    lanes = aggregate_submissions(spec, create_submissions(costs, volumes)).decode_lanes()
    assert [lane.price for lane in lanes] == [None, None]


def test_check_prices_rejects_every_kind_of_wrong_proposal():
    costs, volumes = generate_inputs(8, 2)
    spec = create_price_spec(2, constraints=(Constraint({"L0": 1, "L1": 1}, min=8000),))
    result = aggregate_submissions(spec, create_submissions(costs, volumes))
    values = np.frombuffer(result.layout.propose_prices(result.total, result.opened_groups))

    def check_values(proposal):
        return result.layout.check_prices(result.total, result.opened_groups, np.array(proposal).tobytes())

    unconstrained = (costs * volumes).sum(axis=0) / volumes.sum(axis=0)
    assert check_values(values)
    assert not check_values(values + np.array([100, -100, 0])), "feasible, but 1.00 from the optimum"
    assert not check_values(values + np.array([100, 100, 0])), "slack in a priced constraint"
    assert not check_values([*unconstrained, 0]), "infeasible"
    assert not check_values(values * [1, 1, -1]), "a multiplier for a limit that does not exist"
    assert not check_values([700_000.0, 100_000.0, values[2]]), "out of range"
    for value in (np.nan, np.inf, 1e308):
        assert not check_values([*values[:2], value])
    assert not check_values(values[:2])
    assert not check_values([])


@pytest.mark.parametrize(
    "constraints",
    [
        [Constraint({"L0": 1}, min=6000.01)],
        [Constraint({"L0": 1, "L1": 1}, min=12_000.01)],
        [Constraint({"L0": 1, "L1": 1}, 3000, 2000)],
        [Constraint({"L0": 1, "L1": -1}, min=1), Constraint({"L0": -1, "L1": 1}, min=1)],
        [Constraint({"L0": 1, "L1": 1}, 1e20, 1e20)],
    ],
)
def test_infeasible_constraints_are_reported_when_the_session_is_created(constraints):
    def check_announcement(spec):
        validate_spec(spec, 100)
        asyncio.run(SolverWorker().check_feasibility(spec))

    with pytest.raises(InvalidInputError, match="infeasible"):
        check_announcement(create_price_spec(2, constraints=tuple(constraints)))


@pytest.mark.parametrize("penalty", [1, 3])
@pytest.mark.parametrize(
    ("constraints", "expected"),
    [
        ([Constraint({"L0": 1, "L1": 1}, min=12_000)], [6000, 6000]),
        ([Constraint({"L0": 1, "L1": 1}, 5000, 5000)] * 2 + [Constraint({"L0": 1}, 900, 900)], [900, 4100]),
        ([Constraint({"L0": 1, "L1": 1}, max=800), Constraint({"L0": 1, "L1": -1}, max=0)], [400, 400]),
    ],
)
def test_degenerate_constraints_are_solved(penalty, constraints, expected):
    spec = create_price_spec(2, below_cost_penalty=penalty, constraints=tuple(constraints))
    lanes = aggregate_submissions(spec, create_submissions(*generate_inputs(9, 2))).decode_lanes()
    assert get_column(lanes, "price") == pytest.approx(expected, rel=1e-7)


CURVE_FAMILIES = {
    "exponential": lambda price, cost: np.exp(2 - 2 * price / cost) * cost / 2 + price,
    "hyperbolic": lambda price, cost: cost * cost / price + price,
    "huber": lambda price, cost: np.hypot(price - cost, 300),
}


@pytest.mark.parametrize("family", CURVE_FAMILIES)
@pytest.mark.parametrize("form", ["function", "points"])
def test_curve_prices_are_accurate_and_within_their_tolerance(family, form):
    compute_cost = CURVE_FAMILIES[family]
    costs = generate_costs(np.random.default_rng(10), 12, 30) / 100
    spec = create_spec([(400, 6000)] * 30, objective=Objective("curve", max_slope=300))
    point_prices = np.linspace(400, 6000, 113)

    def create_function(cost):
        if form == "function":
            return lambda price: compute_cost(price, cost)
        return lambda price: np.interp(price, point_prices, compute_cost(point_prices, cost))

    def create_curve(cost):
        points = list(zip(point_prices, compute_cost(point_prices, cost), strict=True))
        return create_function(cost) if form == "function" else points

    submissions = [
        tabulate_curves(spec, dict(zip(spec.lane_names, map(create_curve, row), strict=True)))
        for row in costs
    ]
    lanes = aggregate_submissions(spec, submissions).decode_lanes()
    for lane, lane_costs in zip(lanes, costs.T, strict=True):
        assert lane.mean == pytest.approx(lane_costs.mean(), abs=0.02 if form == "function" else 25)
    prices = np.linspace(400, 6000, 11_201)
    expected = [prices[sum(create_function(cost)(prices) for cost in column).argmin()] for column in costs.T]
    errors = np.abs(get_column(lanes, "price") - expected)
    assert np.all(errors <= get_column(lanes, "price_tolerance") + 0.5)
    # Points are 50.00 apart, and the exact minimizer is one of them.
    assert np.median(errors / expected) < (0.005 if form == "function" else 0.01)


def test_linked_prices_are_withheld_without_an_agreed_proposal():
    spec = create_price_spec(3, ("mean",), constraints=(Constraint({"L0": 1, "L1": 1}, min=8000),))
    result = aggregate_submissions(spec, create_submissions(*generate_inputs(11, 3)))
    lanes = result.layout.decode_lanes(result.total, result.opened_groups, 2)
    assert [lane.price is None for lane in lanes] == [True, True, False]
    assert all(lane.mean is not None for lane in lanes)
