"""What the table of capped slopes promises: its length, its bounds, its margin and its reasons."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.crypto.field import combine_vectors
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import CurveLiar
from tests.statistics.markets import generate_table
from tests.statistics.price_markets import (
    CORNER_MARKETS,
    SHAPE_MARKETS,
    WEIGHTED_MARKETS,
    create_market,
    create_periods,
    pool_scores,
    run_topic,
    score_session,
)
from tests.statistics.support import create_spec, create_submissions


@pytest.mark.parametrize("name", [*WEIGHTED_MARKETS, *SHAPE_MARKETS, *CORNER_MARKETS])
@pytest.mark.usefixtures("publish_unstable_prices")
def test_margin_covers_the_true_optimum_or_the_price_is_withheld(name):
    scores = []
    for seed in range(201, 205):
        market = create_market(name, seed, lane_count=100)
        sessions = run_topic(market, create_periods(market, seed)[-2:], seed)
        scores.append([score_session(session, market.find_optimum()) for session in sessions])
    for period in map(pool_scores, zip(*scores, strict=True)):
        assert period["is_covered"].mean() >= 0.93
        assert name == "distant halves" or np.isnan(period["error"]).mean() < 0.03


def test_later_periods_of_2000_lanes_have_at_most_35000_elements():
    table, topic = generate_table(0, 1000), Topic()
    spec = table.create_spec("penalty price")
    topic.run_session(spec, table.create_submissions(spec)[:160])  # More carriers give no longer format.
    assert topic.create_plan(spec).layout.length <= 35_000


@pytest.mark.parametrize("member_count", [9, 63, 1000, 10_000])
@pytest.mark.parametrize("has_history", [False, True])
def test_no_sum_wraps_when_every_member_has_the_same_curve(member_count, has_history):
    spec = create_spec([(400, 6000)] * 3, mode="protected", objective=Objective("quadratic", 3))
    topic = Topic(member_count)
    if has_history:
        topic.run_session(spec, create_submissions(np.full((9, 3), 190_000)))
    layout = topic.create_plan(spec).layout
    for cost in (0, 180_000, 10**7):
        output = layout.circuit.compute_output(layout.encode_levels(layout.create_levels(cost)))
        (opened,) = layout.open_classes(combine_vectors([member_count], [output]), np.ones(3, bool))
        points = opened.table.parameters.points
        assert np.array_equal(opened.table.slopes, np.where(points > cost, member_count, -member_count))


@pytest.mark.parametrize("levels", [(1, 0), (0, 10**6)], ids=["falling", "beyond the cap"])
def test_only_ascending_slopes_within_the_cap_satisfy_the_constraints(levels):
    layout = Topic().create_plan(create_market("linear 1", 0, lane_count=3).spec).layout
    (forged,) = layout.create_levels(np.inf)
    assert layout.circuit.is_satisfied(layout.encode_levels([forged]))
    forged.table["slope"][-2:, 0] = (
        levels[0],
        min(levels[1], 2 * layout.encodings[0].table.format.level_count + 1),
    )
    assert not layout.circuit.is_satisfied(layout.encode_levels([forged]))


@pytest.mark.parametrize("direction", [-1, 1])
@pytest.mark.usefixtures("publish_unstable_prices")
def test_price_liar_bound_covers_the_root_of_the_honest_members_with_two_liars(direction):
    market, topic = create_market("linear 3", 0, lane_count=60), Topic()
    for _ in range(2):
        session = topic.run_session(market.spec, market.create_submissions(), [CurveLiar(1e9, direction)] * 2)
        contributions = session.list_contributions()
        for index, lane in enumerate(session.lanes):
            slopes = sum(
                item.present[index] * item.counts[index] * item.slopes[index] for item in contributions
            )
            root = np.interp(0, slopes, contributions[0].slope_prices[index]) / 100
            honest_price = np.clip(root, lane.price_window_min, lane.price_window_max)
            assert abs(lane.price - honest_price) <= lane.price_liar_bound


def test_lower_and_upper_enclose_a_true_optimum_outside_the_window():
    spec = create_spec([(400, 6000)], mode="protected", objective=Objective("quadratic", 100))
    costs = np.array([[100_000]] * 8 + [[550_000]])
    (lane,) = Topic().run_session(spec, create_submissions(costs)).lanes
    optimum = (8 * 1000 + 100 * 5500) / 108
    assert lane.price_window_max < optimum
    assert lane.price_lower <= optimum <= lane.price_upper


@pytest.mark.parametrize("mode", ["protected", "exact"])
def test_result_names_the_binding_constraints_and_a_failed_solve(mode):
    constraints = (
        Constraint({"L0": 1, "L1": 1}, max=3000),
        Constraint({"L0": 1, "L1": 2}, max=9000),
        Constraint({"L2": 1}, min=2500),
        Constraint({"L3": 1}, min=500),
    )
    spec = create_spec(
        [(400, 6000)] * 4, mode=mode, objective=Objective("quadratic", 3, constraints=constraints)
    )
    session = Topic().run_session(spec, create_submissions(np.full((12, 4), 190_000)))
    plan, totals = session.plan, session.totals
    prices = plan.layout.propose_prices(totals.total, totals.opened_groups)
    assert plan.describe_protections(totals, prices).binding_constraints == (
        "constraints[0]",
        "constraints[2]",
    )
    assert np.all(session.get_column("price_margin") >= 0)
    unsolved = replace(session, lanes=plan.decode_lanes(totals, 2))
    assert [lane.withheld_reason for lane in unsolved.lanes] == ["solver_failed"] * 2 + [None] * 2
    assert np.isnan(unsolved.get_column("price")).tolist() == [True, True, False, False]
