"""Averages and quantiles of an opened histogram."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.statistics.spec import FloatArray


@dataclass(frozen=True)
class Distribution:
    """`counts` members are on each of the ascending `locations`, and every lane has some.

    For quantiles, a knot's members are spread evenly over its cell, which reaches halfway to the adjacent
    knots. Logarithms as `locations` give geometric cells.
    """

    locations: FloatArray
    counts: FloatArray

    @property
    def totals(self) -> FloatArray:
        totals: FloatArray = self._cumulative_counts[-1]
        return totals

    def compute_average(self, values: FloatArray) -> FloatArray:
        """Return the members' average of `values`, which has a row per knot."""
        sums: FloatArray = np.cumsum(self.counts * values, axis=0)[-1]  # `np.sum` has no fixed order.
        return sums / self.totals

    def compute_share_below(self, locations: FloatArray) -> FloatArray:
        widths = np.maximum(np.diff(self._edges, axis=0), 1e-12)
        return self.compute_average(np.clip((locations - self._edges[:-1]) / widths, 0, 1))

    def compute_quantile(self, share: FloatArray | float) -> FloatArray:
        """Return the location with `share` of the members below it, or the middle of an interval of those."""
        missing_counts = share * self.totals - (self._cumulative_counts - self.counts)
        fills = (1 + np.sign(missing_counts)) / 2
        np.divide(missing_counts, self.counts, out=fills, where=self.counts > 0)
        lengths = np.clip(fills, 0, 1) * np.diff(self._edges, axis=0)
        quantiles: FloatArray = self._edges[0] + np.cumsum(lengths, axis=0)[-1]
        return quantiles

    @cached_property
    def _cumulative_counts(self) -> FloatArray:
        return np.cumsum(self.counts, axis=0)

    @cached_property
    def _edges(self) -> FloatArray:
        locations = self.locations
        return np.vstack([locations[0], (locations[:-1] + locations[1:]) / 2, locations[-1]])
