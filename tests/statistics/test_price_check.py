"""Whatever a coordinator proposes and however wide the ranges are, accepted prices are near the optimum."""

import itertools

import numpy as np
import pytest

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.pricing import constraints, linked_margins
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import Solution, decode_solution
from peermean.statistics.pricing.solver import is_feasible
from peermean.statistics.spec import Constraint, Objective, SessionSpec
from peermean.testing.topic import Topic
from tests.statistics.support import create_submissions, get_column

MEMBER_COUNT = 9
SCALE = 100
WIDEST_MAXIMUM = 99_999_999_999


def create_spec(lane_count, rows, maximum=6000, minimum=400, mode="exact", penalty=1):
    lanes = [LaneSpec(f"L{index}", minimum, maximum, {}) for index in range(lane_count)]
    objective = Objective("quadratic", penalty, constraints=tuple(rows))
    return SessionSpec("topic", "period", lanes, statistics=(), objective=objective, mode=mode)


def create_budget(lane_count, limit):
    return Constraint({f"L{index}": 1 for index in range(lane_count)}, max=limit)


class LinkedSession:
    def __init__(self, spec, seed, min_center=1000):
        generator = np.random.default_rng(seed)
        centers = generator.uniform(min_center, 2500, spec.lane_count)
        costs = np.rint(centers * generator.uniform(0.9, 1.1, (MEMBER_COUNT, spec.lane_count)))
        self.means = costs.mean(axis=0)
        submissions = create_submissions((SCALE * costs).astype(np.int64), None, np.ones(costs.shape, bool))
        self.finished = Topic(MEMBER_COUNT, seed=seed).run_session(spec, submissions)
        self.layout, totals = self.finished.plan.layout, self.finished.totals
        self.sums = totals.total, totals.opened_groups
        self.problem = self.layout._read_cost(*self.sums).get_problem(None)
        self.solution = decode_solution(self.problem.constraints, self.layout.propose_prices(*self.sums))

    def is_accepted(self, solution):
        return self.layout.check_prices(*self.sums, solution.to_bytes())

    def read_columns(self, solution, *names):
        lanes = self.finished.plan.decode_lanes(self.finished.totals, 2, solution.to_bytes())
        return [get_column(lanes, name) for name in names]

    def find_furthest_accepted(self, direction):
        """Return the accepted proposal that is furthest along `direction`, within a factor of 1.2."""
        steps = 1.2 ** -np.arange(200)
        proposals = (
            Solution(self.solution.prices + step * direction, self.solution.multipliers) for step in steps
        )
        return next(filter(self.is_accepted, proposals))


EQUAL_PAIRS = list(itertools.combinations(range(5), 2))
EQUAL_PRICES = [Constraint({f"L{first}": 1, f"L{second}": -1}, 0, 0) for first, second in EQUAL_PAIRS]


def forge_equal_prices(session, price, large_multiplier):
    """On lane 0, the dependent rows (0, 2), (0, 3) and (2, 3) can absorb the multiplier of row (0, 1)."""
    cost = session.layout._read_cost(*session.sums)
    slopes = cost.weights * (price - cost.estimate_minimizers()) / session.problem.cost_scales
    shifts = -slopes / session.problem.constraints.coefficients[0]
    multipliers = {(lane, 4): shifts[lane] for lane in (0, 2, 3)}
    multipliers[1, 4] = -shifts[4] - sum(multipliers.values())
    multipliers[0, 1] = multipliers[1, 4] - shifts[1]
    multipliers |= {(0, 2): large_multiplier, (0, 3): -large_multiplier, (2, 3): large_multiplier}
    return Solution(np.full(5, price), np.array([multipliers.get(pair, 0.0) for pair in EQUAL_PAIRS]))


@pytest.mark.parametrize("mode", ["exact", "protected"])
@pytest.mark.parametrize("seed", range(3))
def test_multipliers_of_dependent_rows_do_not_hide_a_gap(mode, seed, monkeypatch):
    # Each lane's magnitude is then its maximum, so all rows have one scale.
    session = LinkedSession(create_spec(5, EQUAL_PRICES, maximum=2800, mode=mode), seed, min_center=2000)
    for price, exponent in itertools.product((500.0, 2750.0), range(0, 31, 2)):
        assert not session.is_accepted(forge_equal_prices(session, SCALE * price, 10.0**exponent))
    monkeypatch.setattr(constraints, "_ROUNDING_UNIT", 0.0)
    assert session.is_accepted(forge_equal_prices(session, SCALE * 2750.0, 1e25))


@pytest.mark.parametrize("maximum", [6000, 100_000, WIDEST_MAXIMUM])
@pytest.mark.parametrize("seed", range(4))
def test_every_accepted_price_is_within_its_tolerance_of_the_optimum(maximum, seed):
    lane_count, limit = 200, 200 * 1600
    session = LinkedSession(create_spec(lane_count, [create_budget(lane_count, limit)], maximum), seed)
    optimum = session.means - (session.means.sum() - limit) / lane_count
    generator = np.random.default_rng(seed)
    random_direction, pair_direction = generator.normal(size=lane_count), np.zeros(lane_count)
    pair_direction[generator.choice(lane_count, 2, replace=False)] = 1, -1
    for direction in (pair_direction, random_direction - random_direction.mean(), -np.ones(lane_count)):
        proposal = session.find_furthest_accepted(1000 * SCALE * direction)
        prices, tolerances = session.read_columns(proposal, "price", "price_tolerance")
        assert (np.abs(prices - optimum) <= tolerances).all()
        assert (np.abs(prices / optimum - 1) < 1e-3).all()


@pytest.mark.parametrize("mode", ["exact", "protected"])
@pytest.mark.parametrize("maximum", [10**9, WIDEST_MAXIMUM])
def test_slack_constraint_on_wide_ranges_moves_no_price(mode, maximum):
    session = LinkedSession(create_spec(20, [create_budget(20, 80_000)], maximum, mode=mode), seed=1)
    free_prices = session.layout._read_cost(*session.sums).estimate_minimizers()
    assert session.solution.prices == pytest.approx(free_prices, rel=1e-4)
    protections = session.finished.plan.describe_protections(
        session.finished.totals, session.solution.to_bytes()
    )
    assert protections.binding_constraints == ()


def test_margin_includes_what_the_proposer_has_moved(monkeypatch):
    session = LinkedSession(create_spec(200, [create_budget(200, 10**6)], mode="protected"), seed=2)
    proposal = session.find_furthest_accepted(1000 * SCALE * np.eye(200)[0])
    optimum = session.layout._read_cost(*session.sums).estimate_minimizers()[0] / SCALE
    prices, margins = session.read_columns(proposal, "price", "price_margin")
    monkeypatch.setattr(linked_margins, "_estimate_solver_errors", lambda *_: 0)
    (other_margins,) = session.read_columns(proposal, "price_margin")
    assert margins[0] - other_margins[0] >= 0.999 * (prices[0] - optimum) > 0.01


def test_constraint_can_force_prices_far_beyond_the_costs():
    constraint = Constraint({"L0": 1, "L1": 1}, min=10**10)
    session = LinkedSession(create_spec(2, [constraint], WIDEST_MAXIMUM), seed=3)
    assert session.solution.prices / SCALE == pytest.approx([5e9, 5e9], rel=1e-4)


@pytest.mark.parametrize(("limit", "expected"), [(1.9, False), (2, True), (2.1, True)])
def test_feasibility_does_not_depend_on_the_width_of_the_ranges(limit, expected):
    spec = create_spec(2, [create_budget(2, limit)], WIDEST_MAXIMUM, minimum=1)
    assert is_feasible(PriceConstraints(spec)) == expected
