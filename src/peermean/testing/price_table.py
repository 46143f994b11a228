"""A plain reference for one lane's price from a table of capped slopes (docs/protected-sessions.md)."""

import math
from dataclasses import dataclass

import numpy as np

from peermean.statistics.spec import FloatArray

# In caps. Adding the contributions' slopes as floats leaves such errors.
_SLOPE_ERROR = 1e-9


@dataclass(frozen=True)
class LaneTable:
    """`slopes` are the contributors' sums at `prices` in caps, and `minimizers` their knots in the survey."""

    prices: FloatArray
    slopes: FloatArray
    minimizers: FloatArray
    min_magnitude: float
    median: float
    shift: float
    is_flat: bool
    has_midpoint_price: bool
    free_price: float
    member_shift: float
    pair_shift: float
    """The product's estimates of how far one member, and two, may have moved `free_price`."""

    def find_nearest_root(self, price: float) -> float:
        ends = np.interp([-_SLOPE_ERROR, _SLOPE_ERROR], np.maximum.accumulate(self.slopes), self.prices)
        return float(np.clip(price, *ends))

    def compute_price(self) -> float:
        """Return the price before the window applies."""
        slopes = np.where(np.abs(self.slopes) <= _SLOPE_ERROR, 0, self.slopes)
        index = int(np.sum((slopes < 0) | (slopes == 0) & (self.prices < self.median)))
        rows = [max(index - 1, 0), min(index, len(slopes) - 1)]
        (lower, upper), (first, last) = self.prices[rows], slopes[rows]
        if self.has_midpoint_price and self._measure_distance(lower, upper) <= 0.011:
            return float((lower + upper) / 2 + self.shift)
        return float(
            self.shift + (lower + (upper - lower) * first / (first - last) if first < last else self.median)
        )

    def has_conflict(self) -> bool:
        count, minimizers = len(self.minimizers), np.sort(self.minimizers)
        decisive_slope = 0.35 * count - _SLOPE_ERROR

        def find_gap(share: float, min_distance: float = 0.6) -> FloatArray | None:
            ignored_count = min(max(int(share * count), 2), (count - 1) // 2)
            ends = minimizers[[ignored_count, -1 - ignored_count]]
            return ends if self._measure_distance(*ends) > min_distance else None

        ends = find_gap(0.4)
        if ends is not None and abs(self._get_slope(sum(map(self._locate_price, ends)) / 2)) < decisive_slope:
            return True
        levels = np.array([-1, 1]) * (min(3, 0.2 * count) + _SLOPE_ERROR)
        roots = np.interp(levels, np.maximum.accumulate(self.slopes), self.prices)
        ends = find_gap(0.4, 0)
        if ends is not None and self._measure_distance(*np.clip(roots, *ends)) > 0.45:
            return True
        if find_gap(0.15) is None:
            return False
        for sign, row in ((-1, 0), (1, -1)):
            rise = abs(self.slopes[row] - self._get_slope(self._locate_price(self.prices[row]) - 0.4 * sign))
            if (
                sign * self._measure_distance(self.median, self.prices[row]) <= 0.2
                and rise < 0.15 * count - _SLOPE_ERROR
            ):
                return True
        return self.is_flat

    def is_outside(self) -> bool:
        """Return whether most minimizers are at or beyond one end of the table."""
        counts = np.sum(self.minimizers <= self.prices[0]), np.sum(self.minimizers >= self.prices[-1])
        return bool(2 * max(counts) > len(self.minimizers))

    def may_be_unstable(self) -> bool:
        """Return whether a shift exceeds twice the others' range over their count, per member."""
        count, minimizers = len(self.minimizers), np.sort(self.minimizers)
        half_width = max(min(0.3 * math.sqrt(count / 20), 0.7), np.interp(count, (8, 10), (0.41, 0.3)))
        for removed_count, shift in enumerate((self.member_shift, self.pair_shift), 1):
            ranks = np.minimum(np.arange(removed_count + 1), (count - 1) // 2)
            cost_range = (minimizers[-1 - ranks[::-1]] - minimizers[ranks]).min()
            cost_range = max(cost_range, half_width * max(abs(self.free_price), self.min_magnitude))
            if shift > (1 - 1e-6) * 2 * removed_count * cost_range / max(count - removed_count, 1):
                return True
        return False

    def _get_slope(self, location: float) -> float:
        ratio = math.copysign(math.exp(abs(location) - 1), location) if abs(location) > 1 else location
        return float(np.interp(ratio * self.min_magnitude, self.prices, self.slopes))

    def _measure_distance(self, start: float, stop: float) -> float:
        return self._locate_price(stop) - self._locate_price(start)

    def _locate_price(self, price: float) -> float:
        ratio = abs(price) / self.min_magnitude
        return math.copysign(1 + math.log(ratio) if ratio > 1 else ratio, price)
