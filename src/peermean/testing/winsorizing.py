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
        penalty: float = 1,
    ) -> None:
        self._knots, self._widths, self._core, self._count = knots, np.diff(knots), core, len(costs)
        fills = np.clip((costs[:, np.newaxis] - knots[:-1]) / np.maximum(self._widths, 1e-9), 0, 1)
        self._sums, self._penalty = fills.sum(axis=0).tolist(), penalty
        self._fills, self._min_magnitude = fills, min_magnitude
        if not core:
            first, third = (self._compute_quantile(fills.mean(axis=0), above) for above in (0.75, 0.25))
            min_magnitude = min(max(4 * (third - first), 8), min_magnitude)
        self._fitted_magnitude = min_magnitude
        preliminary = self._integrate(self._winsorize([0.48 * self._count] * len(self._widths)))
        midpoints = knots[:-1] + self._widths / 2
        magnitudes = np.maximum(np.abs(midpoints), min_magnitude) + max(abs(preliminary), min_magnitude)
        half_width = max(
            min(0.3 * math.sqrt(self._count / 20), 0.7), np.interp(self._count, (8, 10), (0.41, 0.3))
        )
        half_width *= 1 if penalty == 1 else 0.88
        distances = np.abs(midpoints - preliminary) / magnitudes * (2 + half_width) / half_width
        near_count = min(12, 0.45 * self._count)
        removed_counts = np.interp(
            distances, (0.86, 1.24, 2, 2.5), (0, near_count, near_count, 0.49 * self._count)
        )
        self._unweighted_shares = self._winsorize(removed_counts.tolist())
        shares = self._shares = self._unweighted_shares.copy()
        self.mean, self.weight = self._integrate(shares), volumes.sum()
        if not math.isnan(volume_cap):
            self.weight = max(
                self.weight, 0.6 * volume_cap * np.clip(14, 0.3 * self._count, 0.8 * self._count)
            )
            weights = volumes + (self.weight - volumes.sum()) / self._count
            shares[core] = weights @ fills[:, core] / self.weight
        self.weighted_mean = self._integrate(shares)

    def compute_penalty_price(self, prices: FloatArray) -> float:
        """`prices` are those at which the summed slope is tabulated."""
        weights, limits = self._limit_knots(self._shares)
        margins = prices[:, np.newaxis] - self._knots
        root = _find_cubic_root(prices, (margins * np.where(margins < 0, self._penalty, 1)) @ weights)
        return float(np.clip(root, *limits))

    def compute_curve_price(self, prices: FloatArray, shapes: FloatArray, steepness: FloatArray) -> float:
        """`prices` are the knots before the range cuts them. `shapes` has a row per member."""
        shares, count = self._unweighted_shares.copy(), self._count
        total = max(steepness.sum(), 0.6 * np.clip(14, 0.3 * count, 0.8 * count))
        deviations = self._fills[:, self._core] - shares[self._core]
        shares[self._core] += steepness.sum() / total * (steepness @ deviations) / total
        weights, limits = self._limit_knots(shares)
        trimmed_count = min(0.2 * count, 12)
        kept_shares: FloatArray = np.diff(
            np.clip(np.arange(count + 1.0), trimmed_count, count - trimmed_count)
        )
        shape = np.average(np.sort(shapes, axis=0), axis=0, weights=kept_shares) * (-1, -1, 1, 1)
        offsets = (prices[:, np.newaxis] - self._knots) / np.maximum(np.abs(self._knots), self._min_magnitude)
        slopes = np.interp(offsets, (-0.3, -0.1, 0, 0.1, 0.3), np.insert(shape, 2, 0)) @ weights
        return float(np.clip(find_root(prices, slopes), *limits))

    def has_conflict(self, shapes: FloatArray, minimum: float, maximum: float) -> bool:
        """Return whether a gap separates two halves, or a majority without minimizers from the others."""
        # Each member at a knot, in ascending order.
        costs = [self._knots[np.sum(np.rint(self._sums) >= rank)] for rank in range(self._count, 0, -1)]

        def compute_distance(start: float, stop: float) -> float:
            return (stop - start) / max(-start, stop, self._fitted_magnitude)

        for step in range(3, 14) if self._count > 2 else ():
            low_count, high_count = (max(item * self._count // 20, 2) + 1 for item in (step, 16 - step))
            start, stop = costs[low_count - 1], costs[-high_count]
            end_distance = compute_distance(minimum, start) if step > 8 else compute_distance(stop, maximum)
            is_flat = 5 * np.sum(shapes[:, 0 if step > 8 else -1] < 0.001) > 2 * self._count
            if compute_distance(start, stop) > 0.45 and (step == 8 or (is_flat and end_distance <= 0.2)):
                return True
        return False

    def _limit_knots(self, shares: FloatArray) -> tuple[FloatArray, tuple[float, float]]:
        """Return the weight of each knot after winsorizing at the limits of a price, and those limits."""
        first, median, third = (
            self._compute_quantile(self._unweighted_shares, above) for above in (0.75, 0.5, 0.25)
        )
        distance = 0.9 * (third - first) * np.clip(math.sqrt(self._count / 20), 1, 7 / 3)
        shortened = distance / (1 + (median > 0) * abs(distance) / max(median, self._min_magnitude))
        mean = self._integrate(shares)
        limits = min(median - shortened, mean), max(median + distance, mean)
        lower, upper = (
            np.clip((limit - self._knots[:-1]) / np.maximum(self._widths, 1e-9), 0, 1) for limit in limits
        )
        return -np.diff([1, *(lower + (upper - lower) * shares), 0]), limits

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


def _find_cubic_root(prices: FloatArray, slopes: FloatArray) -> float:
    """Return the root of the Fritsch-Carlson spline, rounded down to 2^-24 of its interval."""
    from scipy.interpolate import CubicHermiteSpline

    secants, derivatives = np.diff(slopes) / np.diff(prices), np.gradient(slopes, prices)
    derivatives[1:-1] = np.minimum(derivatives[1:-1], 3 * np.minimum(secants[:-1], secants[1:]))
    spline, index = CubicHermiteSpline(prices, slopes, derivatives), np.count_nonzero(slopes < 0)
    lower, upper = prices[index - 1 : index + 1]
    for _ in range(24):
        middle = (lower + upper) / 2
        lower, upper = (middle, upper) if spline(middle) < 0 else (lower, middle)
    return float(upper if upper == prices[index] else lower)
