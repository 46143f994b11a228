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
        self._min_magnitude, plain = min_magnitude / 4, self._located_fills.sum(axis=0) / count
        smallest = self._trim(min_trim)
        shares = self._restore_band(smallest, plain, 1.2 * half_width)
        extra = self._bound_extra_shares(smallest, plain, min_trim)
        lending_counts = count - self._located_fills.sum(axis=0)
        if self._integrate(shares) < self._integrate(smallest):
            extra = self._bound_extra_shares(1 - smallest, 1 - plain, min_trim)
            lending_counts = count - lending_counts
        radius = float(self._widths @ extra) + self._compute_lent_slack(lending_counts)
        shares = self._limit_distance(shares, smallest, radius)
        move = abs(self._widths[core] @ (plain[core] - 0.5))
        for trim, max_share, pulls in ((5, 0.5, (0.42, 0)), (12, 0.3, (1, 0.2)), (math.inf, 0.3, (1, 1))):
            share = min(trim / count, max_share)
            ratio = share * half_width * pulls[bool(core)]
            minorities, slope = np.minimum(plain, 1 - plain), 1.9 / (1 + ratio)
            floors = np.maximum(0.5 - 2 * slope * (0.25 - minorities**2), 0)
            kept = np.minimum(
                np.maximum(floors, slope * (minorities - trim / count)), np.minimum(smallest, 1 - smallest)
            )
            trimmed = np.where(plain < 0.5, kept, 1 - kept)
            trimmed[core] = plain[core]
            radius = ratio * self._compute_magnitude(trimmed) + 1.3 * share * move
            shares = self._limit_distance(shares, trimmed, radius)
        self.mean, self.weight = self._integrate(shares), volumes.sum()
        if not math.isnan(volume_cap):
            self.weight = max(self.weight, volume_cap * self._count / 2)
            weights = volumes + (self.weight - volumes.sum()) / self._count
            shares[core] = weights @ fills[:, core] / self.weight
        self.weighted_mean = self._integrate(shares)

    def _compute_magnitude(self, shares: FloatArray) -> float:
        return max(abs(self._integrate(shares)), self._min_magnitude)

    def _restore_band(self, trimmed: FloatArray, plain: FloatArray, half_width: float) -> FloatArray:
        """Undo the trim within `half_width` of its mean."""
        center, reach = self._integrate(trimmed), half_width * self._compute_magnitude(trimmed)
        overlaps = np.diff(np.clip(self._knots, center - reach, center + reach))
        shares: FloatArray = trimmed + overlaps / np.maximum(self._widths, 1e-9) * (plain - trimmed)
        return shares

    def _bound_extra_shares(self, trimmed: FloatArray, plain: FloatArray, removed: float) -> FloatArray:
        """Return how far each share can exceed `trimmed` within the bound on one member's shift."""
        count = max(len(self._located_fills), 1)
        ramps = 2 * (plain * count - removed) / max(count - 1, 1)
        limits = np.minimum(ramps, plain + (1 + np.minimum(plain, 1 - plain)) / (2 * count))
        extra: FloatArray = 0.95 * np.maximum(np.minimum(limits, 1) - trimmed, 0)
        extra[self._core] = 0
        return extra

    def _compute_lent_slack(self, lending_counts: FloatArray) -> float:
        """`lending_counts` are the members on the side of each segment from which the mean moves away."""
        count, group_width, single_width, opposite_width = len(self._located_fills), 0.0, 0.0, 0.0
        for width, side_count in zip(self._widths, np.rint(lending_counts), strict=True):
            if side_count == 1:
                single_width += width
            elif 2 <= side_count < count / 2:
                group_width += width * min(count / 2 - side_count, 1)
            elif 2 <= count - side_count < count / 2:
                opposite_width += width
        if self._core or not 7 <= count <= 10:
            return 0
        group_factor, single_factor = {7: (0.2, 2), 8: (1, 2), 9: (0.6, 1.2), 10: (0.5, 1)}[count]
        return (group_factor * group_width + single_factor * min(single_width, opposite_width)) / count

    def _limit_distance(self, shares: FloatArray, target: FloatArray, radius: float) -> FloatArray:
        distance = abs(self._integrate(shares) - self._integrate(target))
        return target + radius / distance * (shares - target) if distance > radius else shares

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
