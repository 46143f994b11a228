"""A plain reference for the winsorized figures of one lane, as docs/protected-sessions.md defines them."""

import math

import numpy as np

from peermean.statistics.spec import FloatArray


class WinsorizedLane:
    """`core` has the segments that are never winsorized. `volume_cap` is NaN without weights.

    `located_members` are the indexes of the costs that a folded grid does not cancel, by default all.
    """

    def __init__(
        self,
        knots: FloatArray,
        min_magnitude: float,
        core: range,
        costs: FloatArray,
        volumes: FloatArray,
        volume_cap: float,
        located_members: list[int] | None = None,
    ) -> None:
        self._knots, self._widths, self._core, self._count = knots, np.diff(knots), core, len(costs)
        fills = np.clip((costs[:, np.newaxis] - knots[:-1]) / np.maximum(self._widths, 1e-9), 0, 1)
        if not core:
            first, third = (self._compute_quantile(fills.mean(axis=0), above) for above in (0.75, 0.25))
            min_magnitude = min(max(4 * (third - first), 8), min_magnitude)
        self._located_fills = fills[list(range(self._count) if located_members is None else located_members)]
        count = max(len(self._located_fills), 1)
        half_width = max(
            min(0.3 * math.sqrt(self._count / 20), 0.7), np.interp(self._count, (8, 10), (0.41, 0.3))
        )
        min_trim = min(float(np.interp(self._count, (3, 5, 6, 7), (0, 1, 1.25, 2))), (count - 1) / 2)
        shares, totals = self._trim(min_trim), self._located_fills.sum(axis=0)
        inner_counts = np.clip(np.minimum(totals, count - totals) - min_trim, 0, 2)
        inner_counts[core] = 0
        radius = np.interp(count, (8, 11), (0.25, 0)) * (self._widths @ inner_counts) / count
        distance = abs(self._integrate(totals / count) - self._integrate(shares))
        shares += min(radius / max(distance, 1e-9), 1) * (totals / count - shares)
        for trim in (max(min(limit, 0.28 * count), min_trim) for limit in (5, 12, count)):
            trimmed = self._trim(trim)
            center = self._integrate(trimmed)
            radius = trim / count * half_width * max(abs(center), min_magnitude / 4)
            if (distance := abs(self._integrate(shares) - center)) > radius:
                shares = trimmed + radius / distance * (shares - trimmed)
        self.mean, self.weight = self._integrate(shares), volumes.sum()
        if not math.isnan(volume_cap):
            self.weight = max(self.weight, volume_cap * self._count / 2)
            weights = volumes + (self.weight - volumes.sum()) / self._count
            shares[core] = weights @ fills[:, core] / self.weight
        self.weighted_mean = self._integrate(shares)

    def _compute_quantile(self, shares: FloatArray, above: float) -> float:
        return self._integrate(np.interp(shares, (above - 0.15, above + 0.15), (0, 1)))

    def _integrate(self, shares: FloatArray) -> float:
        return float(self._knots[0] + self._widths @ shares)

    def _trim(self, removed: float) -> FloatArray:
        count, shares = max(len(self._located_fills), 1), []
        for index, total in enumerate(self._located_fills.sum(axis=0).tolist()):
            minority = min(total, count - total)
            if index not in self._core:
                minority = min(minority, max(minority - removed, 0) * max(2, count / (count - 2 * removed)))
            shares.append(minority / count if total < count / 2 else 1 - minority / count)
        return np.array(shares)


def find_root(prices: FloatArray, slopes: FloatArray) -> float:
    return float(np.interp(0, np.maximum.accumulate(slopes), prices))
