"""The knots of a lane's histogram, and the figures that follow from its opened counts."""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

BASE_HALF_WIDTH = 0.28
_GRID_STEP, _MAX_GRID_RATIO = 0.145, 4096
# A band ends this far beyond the range, which a persistent factor can exceed by 10%.
_RANGE_SLACK = 0.11
# This many members do not count in the spread, so that liars cannot widen the band of an ordinary lane.
_SPREAD_DISCOUNT, _ORDINARY_SPREAD, _MAX_STRETCH = 5, 0.19, 2
_CENTER_OMISSION_RATE = 0.5
_MAX_DISTANT_SHARE = 0.14


@dataclass(frozen=True)
class Knots:
    """`locations` are logarithms. A member on a lane's knot `center_indexes` may omit itself."""

    locations: FloatArray
    center_indexes: IntegerArray
    omission_rates: FloatArray

    @classmethod
    def create(cls, locations: FloatArray, centers: FloatArray, hinted_counts: FloatArray) -> "Knots":
        center_indexes = np.abs(locations - compute_logarithms(np.maximum(centers, 1))).argmin(axis=0)
        return cls(locations, center_indexes, _CENTER_OMISSION_RATE * np.clip((hinted_counts - 6) / 4, 0, 1))


def compute_grid_locations(bounds: FloatArray) -> FloatArray:
    lower, upper = _compute_range_locations(bounds)
    step_count = max(2 * int(np.ceil(np.median(upper - lower) / _GRID_STEP / 2)), 10)
    return lower + (np.arange(step_count + 1) / step_count)[:, np.newaxis] * (upper - lower)


def compute_band_locations(
    bounds: FloatArray, centers: FloatArray, stretches: FloatArray, offsets: tuple[float, ...]
) -> FloatArray:
    """`offsets` are those of the knots above the center, in half-widths."""
    signed_offsets = np.array([*(-offset for offset in reversed(offsets)), 0, *offsets])[:, np.newaxis]
    locations = compute_logarithms(np.maximum(centers, 1)) + signed_offsets * BASE_HALF_WIDTH * stretches
    lower, upper = _compute_range_locations(bounds)
    return np.clip(locations, lower - _RANGE_SLACK, upper + _RANGE_SLACK)


def _compute_range_locations(bounds: FloatArray) -> FloatArray:
    return compute_logarithms(np.maximum(bounds, bounds[1] / _MAX_GRID_RATIO))


class Estimate:
    """The figures of the lanes with `opened_counts` members on `knots`. Every lane has a member."""

    def __init__(self, knots: Knots, opened_counts: IntegerArray) -> None:
        self.knots, self.opened_counts = knots, opened_counts
        self.prices = compute_exponentials(knots.locations)
        self._centers = knots.center_indexes, np.arange(opened_counts.shape[1])
        counts = opened_counts.astype(np.float64)
        counts[self._centers] /= 1 - knots.omission_rates
        self._distribution = distribution = Distribution(knots.locations, counts)
        self.estimated_counts = distribution.totals
        self.stretches = np.clip(self._compute_spreads() / _ORDINARY_SPREAD, 1, _MAX_STRETCH)
        thinness = np.clip((11 - distribution.totals) / 4, 0, 1)
        thickness = np.clip((distribution.totals - 20) / 60, 0, 1)
        ratios = compute_exponentials(self.stretches * (BASE_HALF_WIDTH + 0.07 * thinness + 0.22 * thickness))
        means = self.compute_quantile(0.5)
        for _ in range(2):
            means = distribution.compute_average(np.clip(self.prices, means / ratios, means * ratios))
        self.means, self.plain_means = means, distribution.compute_average(self.prices)

    def compute_quantile(self, share: float) -> FloatArray:
        return compute_exponentials(self._distribution.compute_quantile(share))

    def find_wide_lanes(self) -> BooleanArray:
        """Return the lanes with too many members beyond a band around the mean."""
        distances = np.abs(self.knots.locations - compute_logarithms(self.means))
        distant_counts = (self.opened_counts * (distances > 3 * BASE_HALF_WIDTH * self.stretches)).sum(axis=0)
        return distant_counts > np.maximum(_MAX_DISTANT_SHARE * self._distribution.totals, 0.5)

    def bound_honest_means(self, bounds: FloatArray, amplitude: float, liar_count: int) -> FloatArray:
        """Enclose the honest members' true mean. A persistent factor is within `1 ± amplitude`."""
        floors = np.clip(np.vstack([bounds[0], (self.prices[:-1] - 1) / (1 + amplitude)]), *bounds)
        ceilings = np.clip(np.vstack([(self.prices[1:] + 1) / (1 - amplitude), bounds[1]]), *bounds)
        honest_counts = np.maximum(self.opened_counts.sum(axis=0) - liar_count, 1)

        def average_first_members(values: FloatArray, counts: IntegerArray) -> FloatArray:
            taken_counts = np.diff(np.minimum(np.cumsum(counts, axis=0), honest_counts), axis=0, prepend=0)
            return np.cumsum(taken_counts * values, axis=0)[-1] / honest_counts

        lower = average_first_members(floors, self.opened_counts)
        upper = average_first_members(ceilings[::-1], self.opened_counts[::-1])
        hull = np.minimum(lower, floors[self._centers]), np.maximum(upper, ceilings[self._centers])
        return np.where(self.knots.omission_rates > 0, hull, (lower, upper))

    def _compute_spreads(self) -> FloatArray:
        """Return the scaled median absolute deviation without the `_SPREAD_DISCOUNT` farthest members."""
        distribution, locations = self._distribution, self.knots.locations
        medians = distribution.compute_quantile(0.5)
        shares = 0.5 * np.maximum(1 - _SPREAD_DISCOUNT / distribution.totals, 0)
        lower, upper = np.zeros_like(medians), locations[-1] - locations[0]
        for _ in range(12):
            radii = (lower + upper) / 2
            below, above = (distribution.compute_share_below(medians + item) for item in (-radii, radii))
            lower, upper = np.where(above - below < shares, (radii, upper), (lower, radii))
        return 1.48 * upper
