"""Compares the figures and bounds of random protected sessions with independent computations."""

from dataclasses import dataclass, replace

import msgspec
import numpy as np
import pytest
from scipy.optimize import brentq

from peermean.statistics.spec import Constraint, Objective, SessionSpec
from peermean.statistics.validation import validate_spec
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import SHAPES, CurveLiar, CurveMarket, find_roots, generate_market
from tests.statistics.markets import compute_errors
from tests.statistics.support import create_spec, create_submissions

SEED_COUNT, PERIOD_COUNT, MEMBER_COUNT = 60, 3, 40
STATISTIC_NAMES = (
    "mean",
    "weighted_mean",
    "trimmed_mean",
    "first_quartile",
    "median",
    "third_quartile",
    "price",
)


@dataclass(frozen=True)
class Case:
    spec: SessionSpec
    market: CurveMarket
    volumes: np.ndarray
    liars: list[CurveLiar]

    def create_submissions(self):
        if not self.spec.needs_curves:
            return create_submissions(self.market.costs, self.volumes, self.market.present)
        submissions = self.market.create_submissions()
        return [replace(item, volumes=row) for item, row in zip(submissions, self.volumes, strict=True)]


def generate_case(seed):
    generator = np.random.default_rng(seed)

    def choose(*options):
        return options[generator.integers(len(options))]

    center, decimals, lane_count = choose(900, 190_000, 2 * 10**12), choose(0, 2, 6), choose(40, 40, 40, 510)
    ratio, unit = choose(1, 3, 20, 100, 0.1, 0.01), choose(1e-9, 1, 1e9)
    market = generate_market(choose(*SHAPES), ratio, choose(0.01, 0.1, 0.2), lane_count, center, seed)
    bounds = np.rint(center * np.array(choose((0.2, 4), (0, 4), (0, 8), (-0.01, 5), (0, 2**43 / center))))
    market = replace(market, costs=np.clip(market.costs, *bounds.astype(int))).scale_slopes(unit)
    constraints = choose((), (), (Constraint({"L0": 1, "L1": 1}, max=1.5 * center / 10**decimals),))
    objective = choose(
        Objective("curve", max_slope=unit * choose(100, 1e8), constraints=constraints),
        Objective("curve", max_slope=unit * 100),
        Objective("quadratic", constraints=constraints),
        Objective("quadratic", ratio, constraints=constraints),
    )
    statistics = choose((), ("quartiles",), ("trimmed_mean",), ("weighted_mean",))
    if objective.below_cost_penalty != 1 and statistics == ("weighted_mean",):
        statistics = ()
    max_volume = 50 if statistics == ("weighted_mean",) else choose(None, 50)
    fields = {
        "statistics": statistics,
        "objective": objective,
        "max_volume": max_volume,
        "decimals": decimals,
    }
    spec = create_spec([(bounds / 10**decimals).tolist()] * lane_count, mode="protected", **fields)
    validate_spec(spec, MEMBER_COUNT)
    liars = [CurveLiar(center * choose(-1, 0.6, 1.5, 1e15), choose(-1, 1)) for _ in range(choose(0, 0, 1, 2))]
    volumes = generator.integers(20, 50, market.costs.shape) if spec.needs_volumes else 1 + 0 * market.costs
    return Case(spec, market, volumes, liars)


def create_slope_function(spec, contributions):
    """Return the summed slope of `contributions` on each lane, as a function of a price for each."""
    counts, costs, volumes = (
        np.array([getattr(item, name) for item in contributions]) for name in ("counts", "costs", "volumes")
    )
    counts *= [item.present for item in contributions]
    if spec.objective.is_tabulated:
        tables = [
            (contributions[0].slope_prices[lane], column @ [item.slopes[lane] for item in contributions])
            for lane, column in enumerate(counts.T)
        ]
        return lambda prices: np.array(
            [np.interp(price, *table) for price, table in zip(prices, tables, strict=True)]
        )
    return lambda prices: (counts * volumes * (prices - costs)).sum(axis=0)


def compute_contributed_prices(session, contributions):
    """The first two lanes may share a budget."""
    spec, layout = session.plan.spec, session.plan.layout
    sum_slopes, units = create_slope_function(spec, contributions), np.ones(spec.lane_count)
    window, outer_slopes = spec.bounds.astype(float), np.zeros(spec.lane_count)
    for item in layout.open_classes(session.totals.total, session.totals.opened_groups):
        if item.table is not None:
            units[item.lanes] = item.table.caps / item.table.parameters.caps
            window[:, item.lanes], outer_slopes[item.lanes] = item.table.window, 0.05 * item.table.caps
        elif not item.encoding.has_band:
            units[item.lanes] = item.compute_weight_units("volume")

    def compute_slopes(prices):
        slopes = units * sum_slopes(prices)
        slopes = np.where(prices < window[0], np.minimum(slopes, -outer_slopes), slopes)
        return np.where(prices > window[1], np.maximum(slopes, outer_slopes), slopes)

    # Of several minimizers, the one nearest to the published price counts.
    published, errors = session.get_column("price") * spec.scale, np.outer([1e-9, -1e-9], outer_slopes)
    roots = [
        find_roots(lambda x, row=row: compute_slopes(x) + row, *spec.bounds.astype(float)) for row in errors
    ]
    prices = np.clip(published, *roots)
    if spec.objective.constraints and prices[:2].sum() > (
        budget := spec.objective.constraints[0].max * spec.scale
    ):

        def compute_gradient(price):
            return compute_slopes(np.array([price, budget - price, *prices[2:]]))[:2] @ (1, -1)

        prices[0] = brentq(compute_gradient, spec.minimums[0], budget - spec.minimums[1])
        prices[1] = budget - prices[0]
    return prices / spec.scale


def compute_true_prices(case):
    market = case.market
    if case.spec.needs_curves:
        return market.compute_prices() / case.spec.scale
    penalty, weights, costs = (
        case.spec.objective.below_cost_penalty,
        market.present * case.volumes,
        market.costs,
    )

    def compute_slopes(prices):
        return (weights * (prices - costs) * np.where(prices < costs, penalty, 1)).sum(axis=0)

    return find_roots(compute_slopes, 0, costs.max(axis=0)) / case.spec.scale


def iterate_sessions(seed):
    """Yield the case, the topic before each session, and the session."""
    case, topic = generate_case(seed), Topic(MEMBER_COUNT, seed=seed)
    submissions = case.create_submissions()
    for _ in range(PERIOD_COUNT):
        yield case, replace(topic), topic.run_session(case.spec, submissions, case.liars)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.usefixtures("publish_unstable_prices")
def test_figures_are_those_of_the_contributions_within_their_tolerances(seed):
    for case, _, session in iterate_sessions(seed):
        spec, layout, is_present = case.spec, session.plan.layout, np.ones(case.spec.lane_count, bool)
        honest = session.list_contributions()
        contributions = honest + [
            layout.describe_levels(liar.create_levels(layout), is_present) for liar in case.liars
        ]
        by_lane = split_contributions(layout, session.totals, contributions)
        assert list(check_contributions(spec, msgspec.to_builtins(session.lanes), by_lane)) == []
        prices, tolerances = session.get_column("price"), session.get_column("price_tolerance")
        assert np.isnan(prices).mean() < 0.05
        assert not np.any(
            np.abs(prices - compute_contributed_prices(session, contributions)) > tolerances + 1e-12 * prices
        )
        assert case.liars or np.nanmedian(tolerances / prices) < 0.25
        is_counted = [item.present & (item.counts > 0) for item in honest]
        honest_means = np.mean([item.costs for item in honest], axis=0, where=is_counted) / spec.scale
        means = session.get_column("mean")
        assert not np.any(np.abs(means - honest_means) > session.get_column("liar_bound") + 1e-9 * means)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_figures_are_near_those_of_the_true_costs(seed):
    for case, _, session in iterate_sessions(seed):
        means, lower, upper, margins = map(session.get_column, ("mean", "lower", "upper", "margin"))
        expected = np.mean(case.market.costs, axis=0, where=case.market.present) / case.spec.scale
        assert not np.any((expected < lower) | (upper < expected))
        assert case.liars or np.mean(np.abs(means - expected) <= margins) >= 0.85
        assert np.median(compute_errors(means, expected)) <= 3 + 2.5 * len(case.liars)
        errors = compute_errors(session.get_column("price"), compute_true_prices(case))[2:]
        assert np.median(errors) <= 16 + 3 * len(case.liars)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_member_changes_a_figure_by_more_than_its_influence(seed):
    for case, topic, session in iterate_sessions(seed):
        submissions = case.create_submissions()
        inputs = [
            ([*submissions[:member], None, *submissions[member + 1 :]], case.liars) for member in range(3)
        ]
        for arguments in inputs + [(submissions, case.liars[1:])] * bool(case.liars):
            reduced = replace(topic).run_session(case.spec, *arguments)
            for name in STATISTIC_NAMES:
                if getattr(session.lanes[0], name) is not msgspec.UNSET:
                    shifts = np.abs(session.get_column(name) - reduced.get_column(name))
                    influences = session.get_column("influence" if name == "mean" else f"{name}_influence")
                    assert np.nanmax(shifts / (influences + 1e-9 * session.get_column(name))) <= 1, name


@pytest.mark.parametrize(
    "objective", [Objective("quadratic"), Objective("quadratic", 3), Objective("curve", max_slope=100)]
)
@pytest.mark.usefixtures("publish_unstable_prices")
def test_checker_rejects_a_price_that_is_one_cent_off(objective):
    market, topic = generate_market("smooth", 3, lane_count=20), Topic()
    spec = create_spec([(400, 6000)] * 20, mode="protected", objective=objective)
    for _ in range(2):
        session = topic.run_session(spec, Case(spec, market, 1 + 0 * market.costs, []).create_submissions())
        by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
        lanes = [lane | {"price": lane["price"] + 0.01} for lane in msgspec.to_builtins(session.lanes)]
        assert len(list(check_contributions(spec, lanes, by_lane))) >= spec.lane_count
