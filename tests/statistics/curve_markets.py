"""Markets of convex cost curves with any asymmetry and unit, their exact prices, and liars in them."""

from dataclasses import dataclass, replace

import numpy as np

from peermean.statistics.grids import compute_relative_grid
from peermean.statistics.submission import Submission

# The absolute slope of each curve at a relative distance from its minimizer. It is about 1 at 0.3.
SHAPES = {
    "linear": np.sign,
    "quadratic": lambda distances: np.minimum(distances / 0.3, 10),
    "smooth": lambda distances: 1.4 * distances / np.hypot(distances, 0.3),
}


@dataclass(frozen=True)
class CurveMarket:
    """The arrays have a row per member and a column per lane. `costs` are minimizers in fixed-point units."""

    present: np.ndarray
    costs: np.ndarray
    falling_slopes: np.ndarray
    rising_slopes: np.ndarray
    shape: str

    def scale_slopes(self, factor):
        return replace(
            self, falling_slopes=factor * self.falling_slopes, rising_slopes=factor * self.rising_slopes
        )

    def compute_slopes(self, prices):
        offsets = prices / self.costs - 1
        factors = np.where(offsets < 0, -self.falling_slopes, self.rising_slopes)
        return self.present * factors * SHAPES[self.shape](np.abs(offsets))

    def compute_prices(self):
        return find_roots(lambda prices: self.compute_slopes(prices).sum(axis=0), 0, self.costs.max(axis=0))

    def create_submissions(self):
        grid = compute_relative_grid(self.costs.ravel().astype(float), 65).reshape(-1, *self.costs.shape)
        slopes = np.moveaxis(self.compute_slopes(grid), 0, -1)
        return [
            Submission(*row[:2], slopes=row[2]) for row in zip(self.present, self.costs, slopes, strict=True)
        ]


def find_roots(compute_slopes, lower, upper):
    for _ in range(60):
        middle = (lower + upper) / 2
        is_below = compute_slopes(middle) < 0
        lower, upper = np.where(is_below, middle, lower), np.where(is_below, upper, middle)
    return upper


def generate_market(shape, ratio, spread=0.15, lane_count=60, center=190_000, seed=0, slope_spread=0.3):
    """Lanes have 10 to 30 carriers, whose falling slope is about `ratio` times the rising one."""
    generator, size = np.random.default_rng(seed), (30, lane_count)
    present = np.arange(30)[:, np.newaxis] < generator.integers(10, 31, lane_count)
    costs = center * generator.uniform(0.8, 1.2, lane_count) * generator.lognormal(0, spread, size)
    falling, rising = generator.lognormal(0, slope_spread, size) * generator.lognormal(
        0, slope_spread / 2, (2, *size)
    )
    return CurveMarket(
        present, np.rint(costs).astype(np.int64), falling * min(ratio, 1), rising / max(ratio, 1), shape
    )


@dataclass(frozen=True)
class CurveLiar:
    """Claims `costs` with the largest weight, and a slope at the cap that leads in `direction`."""

    costs: np.ndarray | float
    direction: int

    def create_levels(self, layout):
        all_levels = layout.create_levels(self.costs)
        for levels, extreme in zip(all_levels, layout.create_levels(self.direction * np.inf), strict=True):
            for kind in levels.table.keys() & {"slope", "excess"}:
                levels.table[kind] = extreme.table[kind]
        return all_levels

    def __call__(self, layout):
        return layout.encode_levels(self.create_levels(layout))


def list_liars(center):
    return [CurveLiar(center * factor, 1 if factor > 1 else -1) for factor in (-1, 0.65, 1.45, 1e6)]
