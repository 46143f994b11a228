"""A plain reference for the winsorized figures of one lane, as docs/protected-sessions.md defines them."""

import math

import numpy as np

from peermean.statistics.spec import FloatArray


class WinsorizedLane:
    """`core` has the segments that are never winsorized. `volume_cap` is NaN without weights."""

    def __init__(
        self,
        knots: FloatArray,
        min_magnitude: float,
        core: range,
        costs: FloatArray,
        volumes: FloatArray,
        volume_cap: float,
    ) -> None:
        self._knots, self._widths, self._core, self._count = knots, np.diff(knots), core, len(costs)
        fills = np.clip((costs[:, np.newaxis] - knots[:-1]) / np.maximum(self._widths, 1e-9), 0, 1)
        self._sums = fills.sum(axis=0).tolist()
        if not core:
            first, third = (self._compute_quantile(fills.mean(axis=0), above) for above in (0.75, 0.25))
            min_magnitude = min(max(4 * (third - first), 8), min_magnitude)
        preliminary = self._integrate(self._winsorize([0.48 * self._count] * len(self._widths)))
        midpoints = knots[:-1] + self._widths / 2
        magnitudes = np.maximum(np.abs(midpoints), min_magnitude) + max(abs(preliminary), min_magnitude)
        half_width = max(
            min(0.3 * math.sqrt(self._count / 20), 0.7), np.interp(self._count, (8, 10), (0.41, 0.3))
        )
        distances = np.abs(midpoints - preliminary) / magnitudes * (2 + half_width) / half_width
        near_count = min(12, 0.45 * self._count)
        removed_counts = np.interp(
            distances, (0.86, 1.24, 2, 2.5), (0, near_count, near_count, 0.49 * self._count)
        )
        shares = self._winsorize(removed_counts.tolist())
        self.mean, self.weight = self._integrate(shares), volumes.sum()
        if not math.isnan(volume_cap):
            self.weight = max(
                self.weight, 0.6 * volume_cap * np.clip(14, 0.3 * self._count, 0.8 * self._count)
            )
            weights = volumes + (self.weight - volumes.sum()) / self._count
            shares[core] = weights @ fills[:, core] / self.weight
        self.weighted_mean = self._integrate(shares)

    def _compute_quantile(self, shares: FloatArray, above: float) -> float:
        return self._integrate(np.interp(shares, (above - 0.15, above + 0.15), (0, 1)))

    def _integrate(self, shares: FloatArray) -> float:
        return float(self._knots[0] + self._widths @ shares)

    def _winsorize(self, removed_counts: list[float]) -> FloatArray:
        count, shares = self._count, []
        for index, (total, removed) in enumerate(zip(self._sums, removed_counts, strict=True)):
            minority = min(total, count - total)
            if index not in self._core:
                minority = min(minority, max(minority - removed, 0) * max(2, count / (count - 2 * removed)))
            shares.append(minority / count if total < count / 2 else 1 - minority / count)
        return np.array(shares)


def find_root(prices: FloatArray, slopes: FloatArray) -> float:
    return float(np.interp(0, np.maximum.accumulate(slopes), prices))
