"""One or two members neither drop a constraint of a protected session nor steer its linked prices."""

from itertools import product

import msgspec
import numpy as np
import pytest

from peermean.statistics.protected.bands import compute_half_widths
from peermean.statistics.spec import Constraint, Coupling, Objective
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import CurveLiar, CurveMarket, generate_market, list_liars
from tests.statistics.liars import claim_maximum
from tests.statistics.steering import create_budgets, search_shifts
from tests.statistics.support import create_spec, create_submissions, generate_costs
from tests.statistics.test_distant_corners import FLOOR, SYMMETRIC, create_curve_spec
from tests.statistics.test_distant_corners import create_submissions as create_curves


def create_budget(lane_count, mean_price):
    return (Constraint({f"L{index}": 1 for index in range(lane_count)}, max=mean_price * lane_count),)


def add_default_prices(spec, prices):
    pairs = zip(spec.lanes, np.broadcast_to(prices, spec.lane_count).tolist(), strict=True)
    lanes = tuple(msgspec.structs.replace(lane, default_price=price) for lane, price in pairs)
    return msgspec.structs.replace(spec, lanes=lanes)


def read_protections(session):
    prices = session.plan.layout.propose_prices(session.totals.total, session.totals.opened_groups)
    return session.plan.describe_protections(session.totals, prices)


def read_entered_prices(session):
    """Return the price at which each lane entered the constraints, or NaN."""
    substitutes = read_protections(session).substitute_prices
    return np.array([substitutes.get(lane.lane, lane.price) for lane in session.lanes], float)


def list_reasons(session):
    return [lane.withheld_reason for lane in session.lanes]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("shape", "mean_price"), [("linear", 1600), ("linear", 1800), ("quadratic", 1600)])
def test_member_that_causes_conflicting_curves_does_not_drop_a_budget(shape, mean_price, seed):
    size, spec = (9, 60), create_curve_spec(60, constraints=create_budget(60, mean_price))
    costs = np.rint(200_000 * np.random.default_rng(seed).lognormal(0, 0.06, size)).astype(np.int64)
    costs[:3, :10] //= 2
    costs[-1, :10] = 90_000
    submissions = CurveMarket(np.ones(size, bool), costs, *np.ones((2, *size)), shape).create_submissions()
    honest, attacked = (
        Topic(seed=seed).run_session(spec, items) for items in (submissions[:-1], submissions)
    )
    assert "conflicting_curves" in list_reasons(attacked)
    assert read_entered_prices(attacked).mean() == pytest.approx(mean_price)
    assert not np.any(np.abs(attacked.get_column("price") / honest.get_column("price") - 1) > 0.1)


@pytest.mark.parametrize("member_count", [7, 20])
@pytest.mark.parametrize("curve", [SYMMETRIC, FLOOR], ids=["V-shaped", "floors"])
def test_unstable_lane_does_not_drop_its_budget(curve, member_count):
    spec, submissions = (
        create_curve_spec(constraints=create_budget(30, 1650)),
        create_curves((curve, FLOOR, 10)),
    )
    for liar in list_liars(190_000):
        session = Topic().run_session(spec, submissions[:member_count], [liar])
        assert read_entered_prices(session).mean() == pytest.approx(1650)


def test_two_members_that_withhold_the_mean_of_a_folded_lane_do_not_drop_its_budget():
    objective = Objective("quadratic", constraints=create_budget(501, 1200))
    spec = create_spec([(500, 6000)] * 501, mode="protected", objective=objective)
    session = Topic(contributor_threshold=3).run_session(
        spec, create_submissions(np.full((7, 501), 135_000)), [claim_maximum] * 2
    )
    assert "coarse_grid" in list_reasons(session)
    assert read_entered_prices(session).mean() == pytest.approx(1200)


def run_with_thin_lane(carrier_count, mean_price, default_price=None, other_constraints=(), penalty=1):
    """L0 to L2 share a budget, and L3 and L4 another. Only `carrier_count` members serve L0."""
    constraints = *create_budget(3, mean_price), Constraint({"L3": 1, "L4": 1}, max=3000), *other_constraints
    objective = Objective("quadratic", penalty, constraints=constraints)
    spec = create_spec([(400, 6000)] * 5, mode="protected", objective=objective)
    lanes = [msgspec.structs.replace(spec.lanes[0], default_price=default_price), *spec.lanes[1:]]
    present = np.ones((20, 5), bool)
    present[carrier_count:, 0] = False
    submissions = create_submissions(np.full((20, 5), 200_000), present=present)
    session = Topic().run_session(msgspec.structs.replace(spec, lanes=lanes), submissions)
    assert session.lanes[0].count == carrier_count
    if not other_constraints:
        assert session.get_column("price")[3:].sum() == pytest.approx(3000)
    return session


@pytest.mark.parametrize("default_price", [None, 5000], ids=["no substitute", "infeasible substitute"])
@pytest.mark.parametrize("carrier_count", [3, 4])
def test_prices_are_withheld_if_two_absent_members_can_have_dropped_their_budget(
    carrier_count, default_price
):
    session = run_with_thin_lane(carrier_count, 1600, default_price)
    assert list_reasons(session) == ["too_few_contributors", "unstable_price", "unstable_price", None, None]
    assert read_protections(session).unapplied_constraints == ("constraints[0]",)


@pytest.mark.parametrize(
    ("arguments", "expected_price"),
    [((2, 1600), 2000), ((4, 4000), 2000), ((4, 1600, 1600), 1600)],
    ids=["two members cannot open the lane", "the budget cannot bind", "a substitute applies"],
)
def test_prices_are_published_if_no_member_decides_whether_a_budget_binds(arguments, expected_price):
    assert run_with_thin_lane(*arguments).get_column("price")[1:3] == pytest.approx(
        [expected_price] * 2, rel=0.05
    )


@pytest.mark.parametrize("seed", range(3))
def test_bound_holds_for_floors_under_a_budget_that_does_not_bind(seed):
    spec, submissions = (
        create_curve_spec(constraints=create_budget(30, 30_000)),
        create_curves((FLOOR, FLOOR, 0)),
    )
    honest, attacked = (
        Topic(seed=seed).run_session(spec, submissions, liars) for liars in ([], [CurveLiar(1e9, 1)])
    )
    ranges = np.ptp([item.costs for item in honest.list_contributions()], axis=0) / spec.scale
    shifts = np.abs(attacked.get_column("price") - honest.get_column("price"))
    assert not np.any(shifts > 2 * ranges / honest.get_column("count"))


@pytest.mark.parametrize("kind", ["linear curves", "quadratic curves"])
def test_members_rarely_exceed_the_bound_under_binding_budgets(kind):
    results = search_shifts(kind, "wide", 200, False, seed=100, claim_count=5, budget=(10, 0.8))
    ratios = np.concatenate([item.compute_adjusted_ratios(kind) for item in results])
    assert np.mean(~np.isnan(ratios)) > 0.2
    assert np.mean(ratios[~np.isnan(ratios)] > 2) < 0.05


@pytest.mark.parametrize("factor", [0.7, 0.9])
def test_most_prices_of_parabolas_are_published_under_a_budget(factor):
    market = generate_market("quadratic", 1, lane_count=60)
    spec = create_curve_spec(60, constraints=create_budget(60, factor * market.compute_prices().mean() / 100))
    sessions = [Topic(seed=seed).run_session(spec, market.create_submissions()) for seed in range(4)]
    assert np.isnan([session.get_column("price") for session in sessions]).mean() < 0.3


@pytest.mark.parametrize("penalty", [1, 2])
@pytest.mark.parametrize("default_price", [400, 1600, 2800], ids=["slack budget", "binding budget", "high"])
@pytest.mark.parametrize("carrier_count", [5, 6])
def test_prices_are_withheld_if_members_can_have_replaced_a_distant_substitute_in_their_budget(
    carrier_count, default_price, penalty
):
    session = run_with_thin_lane(carrier_count, 1600, default_price, penalty=penalty)
    assert list_reasons(session)[1:] == ["unstable_price", "unstable_price", None, None]
    assert run_with_thin_lane(7, 1600, default_price, penalty=penalty).lanes[1].price is not None


@pytest.mark.parametrize("penalty", [1, 2])
@pytest.mark.parametrize("carrier_count", [3, 4, 5, 6])
def test_thin_lane_with_an_accurate_substitute_withholds_no_price(carrier_count, penalty):
    default_price = run_with_thin_lane(5, 1850, penalty=penalty).lanes[0].price
    session = run_with_thin_lane(carrier_count, 1850, round(default_price), penalty=penalty)
    assert list_reasons(session)[1:] == [None] * 4


@pytest.mark.parametrize("penalty", [1, 3])
@pytest.mark.parametrize("mean_price", [1750, 2100], ids=["binding budget", "slack budget"])
def test_member_that_joins_closed_lanes_gets_few_prices_withheld(mean_price, penalty):
    costs, present = generate_costs(np.random.default_rng(0), 12, 60), np.ones((12, 60), bool)
    present[2:-1, :8] = False
    objective = Objective("quadratic", penalty, constraints=create_budget(60, mean_price))
    spec = add_default_prices(create_spec([(400, 12_000)] * 60, mode="protected", objective=objective), 1850)
    reasons = list_reasons(Topic().run_session(spec, create_submissions(costs, present=present)))
    assert reasons.count("too_few_contributors") == 8
    assert reasons.count("unstable_price") <= 10


@pytest.mark.parametrize("penalty", [1, 3])
@pytest.mark.parametrize("row_kind", ["pairs", "budgets", "overlapping budgets", "chains", "couplings"])
def test_members_that_open_lanes_rarely_move_a_linked_price_beyond_the_bound(row_kind, penalty):
    generator, lane_count = np.random.default_rng(0), 120
    costs = generate_costs(generator, 30, lane_count)
    means, is_thin = costs.mean(axis=0) / 100, generator.random(lane_count) < 0.2
    counts = np.where(is_thin, generator.integers(3, 5, lane_count), generator.integers(8, 31, lane_count))
    budgets, couplings = create_budgets(means, 2 if row_kind == "pairs" else 4, 0.95), ()
    present = np.arange(30)[:, np.newaxis] < counts
    ranges = np.max(costs, axis=0, where=present, initial=0) - np.min(
        costs, axis=0, where=present, initial=10**6
    )
    bounds = 2 * np.maximum(ranges / 100, compute_half_widths(counts) * means) / counts
    if row_kind == "overlapping budgets":
        budgets += create_budgets(means, 6, 0.95)
    elif row_kind == "chains":
        budgets = tuple(
            Constraint({f"L{index + 1}": 1, f"L{index}": -1}, step, step)
            for index, step in enumerate(np.diff(means).tolist())
            if index % 10 != 9
        )
    elif row_kind == "couplings":
        names = np.char.add("L", np.arange(lane_count).astype(str)).reshape(-1, 3).tolist()
        budgets, couplings = (), tuple(Coupling(name, dict.fromkeys(terms, 0.5)) for name, *terms in names)
        bounds[::3] += (bounds[1::3] + bounds[2::3]) / 2
    objective = Objective("quadratic", penalty, constraints=budgets, couplings=couplings)
    spec = create_spec([(400, 6000)] * lane_count, mode="protected", objective=objective)
    spec = add_default_prices(spec, np.rint(means * generator.uniform(0.5, 1.5, lane_count)))
    submissions = create_submissions(costs, present=present)
    prices = Topic().run_session(spec, submissions).get_column("price")
    assert np.mean(~np.isnan(prices)) > (0.2 if row_kind == "chains" else 0.6)
    ratios = np.zeros(lane_count)
    for liar_count, claim, lanes in product((1, 2), (40_000, 600_000), (is_thin, counts > 0)):
        claims = create_submissions(np.full((liar_count, lane_count), claim), present=[lanes] * liar_count)
        shifts = np.abs(Topic().run_session(spec, submissions + claims).get_column("price") - prices)
        ratios = np.fmax(ratios, shifts / (liar_count * bounds))
    assert np.mean(ratios > 1) < 0.05
    assert ratios.max() <= 2.5


@pytest.mark.parametrize("penalty", [1, 3])
def test_dropped_constraint_keeps_most_prices_of_a_budget_that_it_touches(penalty):
    costs, present = generate_costs(np.random.default_rng(0), 12, 100), np.ones((12, 100), bool)
    present[3:, 0] = False
    constraints = *create_budget(100, 1800), Constraint({"L0": 1, "L1": -1}, min=2000)
    spec = create_spec(
        [(400, 6000)] * 100,
        mode="protected",
        objective=Objective("quadratic", penalty, constraints=constraints),
    )
    session = Topic().run_session(add_default_prices(spec, 1850), create_submissions(costs, present=present))
    assert read_protections(session).unapplied_constraints == ("constraints[1]",)
    assert session.lanes[1].withheld_reason == "unstable_price"
    assert list_reasons(session).count("unstable_price") < 50


def test_thin_lanes_withhold_few_prices_of_overlapping_budgets():
    generator, topic, lanes = np.random.default_rng(0), Topic(), np.arange(240).reshape(16, 15)
    costs = generate_costs(generator, 30, 240)
    means, present = costs.mean(axis=0) / 100, np.arange(30)[:, np.newaxis] < generator.integers(2, 31, 240)
    constraints = tuple(
        Constraint({f"L{lane}": 1 for lane in group}, max=0.95 * means[group].sum())
        for group in (*lanes, *lanes.T, lanes.ravel())
    )
    spec = create_spec(
        [(400, 6000)] * 240, mode="protected", objective=Objective("quadratic", constraints=constraints)
    )
    spec, submissions = add_default_prices(spec, np.rint(means)), create_submissions(costs, present=present)
    *_, session = (topic.run_session(spec, submissions) for _ in range(2))
    assert list_reasons(session).count("unstable_price") <= 24


def test_unstable_price_is_the_substitute_once_its_lane_closes():
    objective, topic = Objective("quadratic", constraints=create_budget(20, 1650)), Topic()
    spec = create_spec([(400, 6000)] * 20, mode="protected", objective=objective, max_volume=100)
    costs, volumes = generate_costs(np.random.default_rng(0), 12, 20), np.tile([10] + [50] * 19, (12, 1))
    first = topic.run_session(spec, create_submissions(costs, volumes))
    assert first.lanes[0].withheld_reason == "unstable_price"
    present = np.ones(costs.shape, bool)
    present[1:, 0] = False
    prices = read_entered_prices(topic.run_session(spec, create_submissions(costs, volumes, present)))
    assert prices[0] == pytest.approx(read_entered_prices(first)[0])
    assert prices.mean() == pytest.approx(1650)


def test_constraint_on_a_thin_lane_keeps_the_prices_of_its_budget():
    session = run_with_thin_lane(4, 1600, 1600, [Constraint({"L0": 1}, 1580, 1620)])
    assert session.get_column("price")[1:3] == pytest.approx([1600] * 2, rel=0.05)


@pytest.mark.parametrize("lane_count", [500, 600])
def test_bound_holds_if_a_linked_lane_is_withheld_as_coarse_grid(lane_count):
    """Pairs of lanes share a budget. The first of each has two groups, half of a folded grid apart."""
    costs = np.rint(190_000 * np.random.default_rng(0).lognormal(0, 0.1, (20, lane_count)))
    present = np.ones(costs.shape, bool)
    costs[:5, ::2], costs[5:, ::2], present[9:, ::2] = 50_000, 222_000, False
    objective = Objective("quadratic", constraints=create_budgets(np.full(lane_count, 1500), 2, 1))
    spec = create_spec([(500, 6000)] * lane_count, mode="protected", objective=objective)
    honest, attacked = (
        Topic().run_session(spec, create_submissions(costs, present=present), liars).get_column("price")[1::2]
        for liars in ([], [claim_maximum])
    )
    bounds = 2 * np.ptp(costs, axis=0) / present.sum(axis=0) / spec.scale
    assert not np.any(np.abs(attacked - honest) > bounds[::2] + bounds[1::2])


@pytest.mark.parametrize("has_history", [False, True])
@pytest.mark.parametrize("budget", [(2, 0.9), (10, 0.8)])
def test_budget_rarely_passes_more_than_the_bound_on_to_a_weighted_price(budget, has_history):
    results = search_shifts("weighted price", "wide", 100, has_history, 100, claim_count=4, budget=budget)
    ratios = np.concatenate([item.compute_adjusted_ratios("weighted price") for item in results])
    assert np.mean(~np.isnan(ratios)) > 0.4
    assert np.mean(ratios[~np.isnan(ratios)] > 2) < 0.03
    assert np.nanmax(ratios) <= 4


def test_coupled_difference_may_move_with_its_terms():
    objective = Objective("quadratic", couplings=(Coupling("L2", {"L0": 1, "L1": -1}),))
    spec = create_spec([(400, 6000), (400, 6000), (0, 2000)], mode="protected", objective=objective)
    submissions = create_submissions(np.outer(np.linspace(0.8, 1.2, 12), [220_000, 200_000, 20_000]))
    assert list_reasons(Topic().run_session(spec, submissions)) == [None] * 3


@pytest.mark.parametrize("penalty", [1, 2])
def test_prices_are_withheld_if_a_substitute_reaches_them_through_a_second_row(penalty):
    constraints = [Constraint({"L2": 1, "L3": -1}, 0, 0)]
    opened, closed = (run_with_thin_lane(count, 1600, 500, constraints, penalty) for count in (5, 4))
    assert closed.lanes[3].price is not None
    assert opened.lanes[3].withheld_reason == "unstable_price"
