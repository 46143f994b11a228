"""Protected prices of linked piecewise linear curves, against a linear program of the true curves."""

from functools import partial

import numpy as np
import pytest
from scipy.optimize import LinearConstraint, milp

from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import Constraint
from peermean.testing.topic import Topic
from tests.statistics.test_distant_corners import (
    COSTS,
    LANE_COUNT,
    SYMMETRIC,
    create_curve_spec,
    create_submissions,
    evaluate_curve,
    list_points,
)

pytestmark = pytest.mark.usefixtures("publish_unstable_prices")

MIN_PRICE, MAX_PRICE = 400, 6000
FLAT_BOTTOM = [0.85, 1.15], [-1, 0, 1]
CURVES = [
    SYMMETRIC,
    FLAT_BOTTOM,
    ([0.8, 1, 1.2], [-3, -1, 1, 3]),
    ([0.65, 1], [-100, -1, 1]),
    ([1, 1.35], [-1, 0.1, 100]),
]


def create_budget(lanes, factor, limit="max"):
    terms = {f"L{lane}": 1 + lane % 3 for lane in lanes}
    return Constraint(terms, **{limit: factor * 1900 * sum(terms.values())})


ALL_LANES, PAIRS = range(LANE_COUNT), [(lane, lane + 1) for lane in range(0, LANE_COUNT, 2)]
CONSTRAINTS = {
    "half budget": [create_budget(ALL_LANES, 0.5)],
    "nearly full budget": [create_budget(ALL_LANES, 0.97)],
    "minimum": [create_budget(ALL_LANES, 1.5, "min")],
    "pair budgets": [create_budget(pair, 0.8) for pair in PAIRS],
    "pair minimums": [create_budget(pair, 1.3, "min") for pair in PAIRS],
    "opposed rows": [create_budget(ALL_LANES, 1), create_budget(range(10), 1.3, "min")],
    "ratios": [Constraint({f"L{first}": 1, f"L{second}": -1.4}, 0, 0) for first, second in PAIRS],
    "chain": [Constraint({f"L{lane}": 1, f"L{lane + 1}": -1}, max=-30) for lane in ALL_LANES[:-1]],
}


def solve_linear_program(curves, constraints):
    """A variable is the part of a lane's price between two corners."""
    lanes, widths, slopes = [], [], []
    for lane, (curve, costs) in enumerate(zip(curves, COSTS.T, strict=True)):
        knots = np.unique([MIN_PRICE, *np.outer(costs, curve[0]).ravel().round(6), MAX_PRICE])
        lanes += [f"L{lane}"] * (len(knots) - 1)
        widths += list(np.diff(knots))
        slopes += list(
            np.diff(evaluate_curve(curve, costs[:, np.newaxis], knots).sum(axis=0)) / np.diff(knots)
        )
    rows = []
    for item in constraints:
        limits = -np.inf if item.min is None else item.min, np.inf if item.max is None else item.max
        offset = MIN_PRICE * sum(item.terms.values())
        rows.append(
            LinearConstraint([item.terms.get(lane, 0) for lane in lanes], *np.subtract(limits, offset))
        )
    parts = milp(slopes, bounds=(0, widths), constraints=rows).x
    return MIN_PRICE + np.bincount([int(lane[1:]) for lane in lanes], parts)


def run_periods(curves, constraints):
    """Return the prices and the margins, with a row per period."""
    spec, topic = create_curve_spec(constraints=tuple(constraints)), Topic()
    points = (dict(zip(spec.lane_names, map(list_points, curves, costs), strict=True)) for costs in COSTS)
    submissions = list(map(partial(tabulate_curves, spec), points))
    sessions = [topic.run_session(spec, submissions) for _ in range(3)]
    return np.array([[item.get_column(name) for item in sessions] for name in ("price", "price_margin")])


@pytest.mark.parametrize("constraints", CONSTRAINTS.values(), ids=CONSTRAINTS)
def test_margin_covers_the_optimum_of_lanes_with_different_curves(constraints):
    curves = [CURVES[lane % len(CURVES)] for lane in ALL_LANES]
    prices, margins = run_periods(curves, constraints)
    assert np.mean(np.abs(prices - solve_linear_program(curves, constraints)) <= margins) >= 0.95


@pytest.mark.parametrize(
    "lane_sets", [[ALL_LANES], [ALL_LANES, range(10)]], ids=["one row", "overlapping rows"]
)
def test_budgets_that_do_not_bind_leave_the_margin_narrow(lane_sets):
    prices, margins = run_periods([SYMMETRIC] * LANE_COUNT, [create_budget(item, 1.5) for item in lane_sets])
    assert np.median(margins / prices, axis=1).max() < 0.25


def test_overlapping_equalities_near_the_free_prices_do_not_give_the_whole_range():
    rows = [Constraint({"L0": 0.5, f"L{lane}": 0.5, f"L{lane + 1}": -1}, 0, 0) for lane in (1, 3)]
    prices, margins = run_periods([SYMMETRIC] * LANE_COUNT, rows)[..., :5]
    assert np.all(prices + margins < MAX_PRICE - 1000)


def check_prices_under_half_budget(curve):
    arguments = [curve] * LANE_COUNT, CONSTRAINTS["half budget"]
    prices, _ = run_periods(*arguments)
    assert np.median(np.abs(prices / solve_linear_program(*arguments) - 1), axis=1).max() <= 0.08


def test_half_budget_gives_the_optimum_of_flat_bottoms():
    check_prices_under_half_budget(FLAT_BOTTOM)


def test_tight_budget_gives_the_optimum_of_piecewise_linear_curves():
    """Far below all corners, the lanes have equal slopes, so L1 takes the cut until its range ends."""
    spec = create_curve_spec(constraints=(Constraint({"L0": 1, "L1": 1.5}, max=1700),))
    session = Topic().run_session(spec, create_submissions((FLAT_BOTTOM, FLAT_BOTTOM, 0)))
    assert session.get_column("price")[:2] == pytest.approx([1100, 400], rel=0.08)


def test_maximum_on_one_lane_does_not_give_its_cluster_the_whole_range():
    rows = [Constraint({f"L{lane}": 1, f"L{lane + 1}": -2}, max=0) for lane in range(4)]
    rows += [Constraint({"L0": 1}, max=1400), Constraint({"L1": 1, "L3": -1.2}, max=0)]
    prices, margins = run_periods([SYMMETRIC] * LANE_COUNT, rows)[..., :5]
    assert np.all(prices + margins < MAX_PRICE - 1000)
    assert np.all(np.abs(prices - solve_linear_program([SYMMETRIC] * LANE_COUNT, rows)[:5]) <= margins)


def test_half_budget_gives_the_optimum_of_slopes_of_one_and_three():
    check_prices_under_half_budget(([0.8, 1, 1.2], [-3, -1, 1, 3]))
