"""Markets of convex costs with known optima, and a topic that prices them over four periods.

Arrays have a row per member and a column per lane. Prices are in cents.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import product

import msgspec
import numpy as np

from peermean.statistics.grids import compute_relative_grid
from peermean.statistics.protected.functions import select_minimizer
from peermean.statistics.spec import Constraint, Objective, SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.freight import MAX_VOLUME
from peermean.testing.topic import Topic
from tests.statistics.curve_markets import CurveLiar, find_roots, generate_market
from tests.statistics.markets import generate_table
from tests.statistics.support import create_spec

# A curve is its corners, as multiples of the member's cost, and the slopes around them.
SYMMETRIC, FLOOR = ([1], [-1, 1]), ([1], [-1, 0])
WEIGHTED_MARKETS = ("weighted price", "penalty price", "curve price")
SHAPE_MARKETS = ("quadratic 1", "quadratic 10", "linear 1", "linear 3", "linear 10", "linear 100")
# Two curves, and how many of 10 members have the first.
CORNER_MARKETS = {
    "floors": (FLOOR, FLOOR, 0),
    "bottoms that meet": (([0.27, 1], [-1, 0, 1]), ([1, 2.6], [-1, 0, 1]), 5),
    "flat bottoms": (([0.85, 1.15], [-1, 0, 1]), FLOOR, 10),
    "wide bottoms": (([1, 2.4], [-1, 0, 1]), SYMMETRIC, 7),
    "barrier at +35%": (([1, 1.35], [-1, 0.1, 100]), FLOOR, 10),
    "distant steep 10%": (([3], [-20, 20]), SYMMETRIC, 1),
    "distant steep 30%": (([0.3, 1], [-0.01, 0.01, 1]), FLOOR, 7),
    "distant halves": (([0.35], [-1, 1]), SYMMETRIC, 5),
}
# Another market, and the factors on the costs and the slopes of its first two members, or of each.
MINORITY_MARKETS = {
    "distant steep parabolas": ("quadratic 1", 2.5, 30),
    "cheap steep minority": ("linear 1", 0.35, 20),
    "steep minority at +90%": ("linear 1", 1.9, 20),
    "distant large volumes": ("weighted price", 2.2, 30),
    "steep parabolas at -35%": ("quadratic 1", 0.65, 10),
    "large volumes at +50%": ("even volumes", 1.5, 20),
    "steep parabolas at +30%": ("quadratic 1", 1.3, 10),
    "steep parabolas at +50%": ("quadratic 1", 1.5, 10),
    "large volumes at +30%": ("even volumes", 1.3, 100),
    "large volumes at -35%": ("even volumes", 0.65, 20),
    "one large volume at +50%": ("even volumes", (1.5, 1), (20, 1)),
    "one steep parabola at +50%": ("quadratic 1", (1.5, 1), (20, 1)),
    "two dominant carriers": ("linear 3", 1, 15),
}
MARKETS = (*WEIGHTED_MARKETS, *SHAPE_MARKETS, *CORNER_MARKETS, *MINORITY_MARKETS)
# The liars' multiple of the honest center in the survey, and their direction in earlier tables and the last.
STRATEGIES = list(product((-1, 100), (-1, 1), (-1, 1)))
PERIOD_COUNT = 4


@dataclass(frozen=True)
class PriceMarket:
    """`compute_slopes` returns each member's true slope, given a price per lane."""

    spec: SessionSpec
    present: np.ndarray
    minimizers: np.ndarray
    compute_slopes: Callable[[np.ndarray], np.ndarray]
    volumes: np.ndarray | None = None

    def create_submissions(self):
        costs = np.rint(self.minimizers).astype(np.int64)
        if not self.spec.needs_curves:
            return list(map(Submission, self.present, costs, self.volumes))
        grid = compute_relative_grid(self.minimizers.ravel() * 1.0, 69).reshape(-1, *costs.shape)
        slopes = np.stack(
            [self.compute_slopes(row - 1e-6) + self.compute_slopes(row + 1e-6) for row in grid], -1
        )
        return [
            Submission(*row[:2], slopes=row[2] / 2) for row in zip(self.present, costs, slopes, strict=True)
        ]

    def find_optimum(self, multiplier=0):
        """Return the extreme minimizers of the summed cost plus `multiplier` times the price."""

        def sum_slopes(offset, prices):
            return self.compute_slopes(prices).sum(axis=0) + multiplier + offset

        return np.array([find_roots(partial(sum_slopes, item), *self.spec.bounds) for item in (1e-9, -1e-9)])

    def add_budget(self, share):
        """Return the market whose prices add up to at most `share` of the free ones, and its optimum."""
        budget = share * self.find_optimum()[0].sum()
        lower, upper = 0, -self.compute_slopes(self.spec.minimums).sum(axis=0).min()
        for _ in range(30):
            middle = (lower + upper) / 2
            lower, upper = (middle, upper) if self.find_optimum(middle)[0].sum() > budget else (lower, middle)
        constraint = Constraint(dict.fromkeys(self.spec.lane_names, 1), max=float(budget / 100))
        objective = msgspec.structs.replace(self.spec.objective, constraints=(constraint,))
        optimum = np.array([self.find_optimum(upper)[0], self.find_optimum(lower)[1]])
        return replace(self, spec=msgspec.structs.replace(self.spec, objective=objective)), optimum


def create_market(name, seed, lane_count=520):
    """A catalog of over 500 lanes has the shorter table. Weighted markets have about `lane_count` lanes."""
    name, *minority_factors = MINORITY_MARKETS.get(name, (name, 1, 1))
    cost_factors, slope_factors = factors = np.ones((2, 30, 1))
    factors[:, :2, 0] = np.reshape(minority_factors, (2, -1))
    if name == "even volumes":
        generator, size = np.random.default_rng(seed), (21, lane_count)
        costs, volumes = (
            np.rint(center * generator.lognormal(0, spread, size) * factor[:21])
            for center, spread, factor in ((170_000, 0.13, cost_factors), (12, 0.4, slope_factors))
        )
        spec = create_spec(
            [(400, 6000)] * lane_count, mode="protected", max_volume=5000, objective=Objective("quadratic")
        )
        return PriceMarket(
            spec,
            np.ones(size, bool),
            costs,
            lambda prices: volumes * (prices - costs),
            volumes.astype(np.int64),
        )
    if name in WEIGHTED_MARKETS:
        table = generate_table(lane_count=lane_count * 8 // 5, seed=seed)
        cost_factors, slope_factors = factors[:, : len(table.costs)]
        volumes = np.minimum(table.volumes * slope_factors, MAX_VOLUME).astype(np.int64)
        table = replace(table, volumes=volumes).scale_costs(cost_factors)
        slopes = partial(table._compute_slopes, name)
        return PriceMarket(table.create_spec(name), table.present, table.costs, slopes, table.volumes)
    spec = create_spec(
        [(400, 6000)] * lane_count, mode="protected", objective=Objective("curve", max_slope=500)
    )
    if name not in CORNER_MARKETS:
        shape, ratio = name.split()
        market = generate_market(shape, float(ratio), lane_count=lane_count, seed=seed)
        market = replace(market, costs=np.rint(market.costs * cost_factors))
        market = market.scale_slopes(slope_factors)
        return PriceMarket(spec, market.present, market.costs, market.compute_slopes)
    *pair, first_count = CORNER_MARKETS[name]
    curves = [pair[member % 10 >= first_count] for member in range(20)]
    costs = 100 * np.rint(1900 * np.random.default_rng(seed).lognormal(0, 0.15, (20, lane_count)))

    def compute_slopes(prices):
        rows = zip(curves, prices / costs, strict=True)
        return np.stack([np.take(slopes, np.searchsorted(corners, row)) for (corners, slopes), row in rows])

    minimizers = costs * np.array([[locate_bottom(*curve)] for curve in curves])
    return PriceMarket(spec, np.ones(costs.shape, bool), minimizers, compute_slopes)


def locate_bottom(corners, slopes):
    ends = [-np.inf, *corners, np.inf]
    return select_minimizer(*(ends[np.searchsorted(slopes, 0, side)] for side in ("left", "right")))


def create_periods(market, seed):
    """Return each period's submissions. Before the last, costs drift by 2.2% and 5% of the inputs lack."""
    generator, submissions = np.random.default_rng(seed + 2000), market.create_submissions()

    def change_submission(item, factors):
        is_kept = generator.random(len(factors)) >= 0.05
        return replace(
            item, present=item.present & is_kept, costs=np.rint(item.costs * factors).astype(np.int64)
        )

    drifts = generator.lognormal(0, 0.022, (PERIOD_COUNT - 1, market.spec.lane_count)).cumprod(0)[::-1]
    return [[change_submission(item, factors) for item in submissions] for factors in drifts] + [submissions]


def run_topic(market, periods, seed, strategy=(1, 1, 1), liar_count=0):
    """Return the last of `periods` as a topic's first session, and after the other periods."""
    factor, *directions = strategy
    centers = np.mean(market.minimizers, axis=0, where=market.present)
    earlier_liars, last_liars = ([CurveLiar(factor * centers, item)] * liar_count for item in directions)
    topic = Topic(seed=seed)
    first = replace(topic).run_session(market.spec, periods[-1], last_liars)
    for submissions in periods[:-1]:
        topic.run_session(market.spec, submissions, earlier_liars)
    return first, topic.run_session(market.spec, periods[-1], last_liars)


def score_session(session, optimum):
    """Return each lane's error, margin and tolerance in percent, and whether the margin covers `optimum`."""
    prices, margins, tolerances = (
        100 * session.get_column(name) for name in ("price", "price_margin", "price_tolerance")
    )
    expected = np.clip(prices, *optimum)
    return {
        "error": 100 * np.abs(prices / expected - 1),
        "margin": 100 * margins / prices,
        "tolerance": 100 * tolerances / prices,
        "is_covered": ~(np.abs(prices - expected) > margins),
    }


def pool_scores(scores):
    return {name: np.concatenate([item[name] for item in scores]) for name in scores[0]}
