"""The opened histograms of a table's minimizers and of their steepness."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.spec import FloatArray

QUARTILE_DISTANCE = 1.35
"""The interquartile range of a normal distribution, in standard deviations."""
# An interquartile range of locations, with noise and rounding.
_ORDINARY_SPREAD, _MAX_STRETCH = 0.33, 2
# The unit winsorizes steepness at the first quantile, or at this multiple of the second, which a minority of
# liars cannot reach.
_UNIT_QUANTILE, _ROBUST_QUANTILE, _MAX_QUANTILE_RATIO = 0.6, 0.45, 2


@dataclass(frozen=True)
class Survey:
    """`minimizers` are locations. `steepness_counts` members are on each of `steepness_knots`.

    The last two fields are the means of the members' `Curves.sharpness` and `Curves.growth`.
    """

    minimizers: Distribution
    steepness_knots: FloatArray
    steepness_counts: FloatArray
    corner_shares: FloatArray
    growth_shares: FloatArray

    @property
    def counts(self) -> FloatArray:
        return self.minimizers.totals

    @cached_property
    def medians(self) -> FloatArray:
        return self.compute_quantiles(0.5)

    def compute_quantiles(self, share: float, direction: int = 0) -> FloatArray:
        """With a `direction` of 1 or -1, return the highest or the lowest value without any one member."""
        if not direction:
            return self.minimizers.compute_quantile(share)
        return self.minimizers.compute_quantile(
            (share * (self.counts - 1) + (direction > 0) + 1e-9 * direction) / self.counts
        )

    def compute_spreads(self, widening: int = 0) -> FloatArray:
        """Return the interquartile range, or with a `widening` its bound without any one member."""
        return np.maximum(self.compute_quantiles(0.75, widening) - self.compute_quantiles(0.25, -widening), 0)

    @cached_property
    def units(self) -> FloatArray:
        """The members' typical steepness."""
        distribution = Distribution(compute_logarithms(self.steepness_knots), self.steepness_counts)
        upper, lower = (
            compute_exponentials(distribution.compute_quantile(share))
            for share in (_UNIT_QUANTILE, _ROBUST_QUANTILE)
        )
        limits = np.minimum(upper, _MAX_QUANTILE_RATIO * lower)
        return distribution.compute_average(np.minimum(self.steepness_knots, limits))

    def locate_extremes(self, ignored_count: FloatArray | int) -> FloatArray:
        """Return the lowest and the highest knot with a member, without `ignored_count` on each side."""
        cumulative_counts = np.cumsum(self.minimizers.counts, axis=0)
        ignored_counts = np.minimum(ignored_count, (self.counts - 1) // 2)
        rows = [
            (cumulative_counts <= rank).sum(axis=0)
            for rank in (ignored_counts, self.counts - 1 - ignored_counts)
        ]
        return np.take_along_axis(self.minimizers.locations, np.array(rows), 0)


def compute_stretches(spreads: FloatArray) -> FloatArray:
    """Return the ratio of interquartile ranges to an ordinary one, from 1 to `_MAX_STRETCH`."""
    return np.clip(spreads / _ORDINARY_SPREAD, 1, _MAX_STRETCH)
