"""The summed slopes of convex costs at some grid prices: interpolation, and bounds on the minimizer.

The estimate is the root of a monotone cubic through the opened slopes. The bounds use only convexity,
and for the asymmetric quadratic also the shape of its slope, so they hold however poor the estimate is.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.statistics.pricing.piecewise import get_rows
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray
from peermean.statistics.vector.columns import Interval

_BISECTION_STEP_COUNT = 24


@dataclass(frozen=True)
class SlopeTable:
    """`prices`, `slopes` and `is_opened` have a row per grid price; every array has a column per lane."""

    prices: FloatArray
    slopes: FloatArray
    is_opened: BooleanArray
    rounding_errors: FloatArray
    min_member_slopes: FloatArray
    max_member_slopes: FloatArray

    def find_bracket(self) -> tuple[IntegerArray, IntegerArray]:
        """Return the last opened row with a negative slope (or -1), and the next (or the row count)."""
        return self._find_rows(self.slopes < 0, self.slopes >= 0)

    def interpolate_slopes(self, cells: IntegerArray, fractions: FloatArray) -> FloatArray:
        """Return the slope at `fractions` of the way from row `cells` to the next row."""
        return _evaluate_cubic(self._get_coefficients(cells), fractions)

    def evaluate_slopes(self, prices: FloatArray) -> FloatArray:
        """Return the slope at `prices`, which have a column per lane and are clamped to the grid."""
        cells = (prices[:, np.newaxis] >= self.prices[1:-1]).sum(axis=1)
        starts, stops = get_rows(self.prices, cells), get_rows(self.prices, cells + 1)
        return self.interpolate_slopes(
            cells, np.clip((prices - starts) / np.maximum(stops - starts, 1e-9), 0, 1)
        )

    def estimate_minimizers(self) -> FloatArray:
        cells = np.clip(self.find_bracket()[0], 0, len(self.prices) - 2)
        coefficients = self._get_coefficients(cells)
        lower, upper = np.zeros(cells.shape), np.ones(cells.shape)
        for _ in range(_BISECTION_STEP_COUNT):
            middle = (lower + upper) / 2
            is_descending = _evaluate_cubic(coefficients, middle) < 0
            lower, upper = np.where(is_descending, middle, lower), np.where(is_descending, upper, middle)
        starts, stops = get_rows(self.prices, cells), get_rows(self.prices, cells + 1)
        return np.where(upper == 1, stops, starts + lower * (stops - starts))

    def bound_slopes(self, liar_counts: IntegerArray) -> Interval:
        """Bound the honest members' exact summed slope at each grid price."""
        return (
            self.slopes - self.rounding_errors - liar_counts * self.max_member_slopes,
            self.slopes + self.rounding_errors - liar_counts * self.min_member_slopes,
        )

    def bound_minimizers(self, liar_counts: IntegerArray) -> Interval:
        lowest_slopes, highest_slopes = self.bound_slopes(liar_counts)
        below, above = self._find_rows(highest_slopes < 0, lowest_slopes > 0)
        return get_rows(self.prices, below), get_rows(self.prices, above)

    def bound_root(self, is_concave: bool) -> Interval:
        """Bound the root of a slope that is a concave (or else convex) function of the price."""
        below, _ = self.find_bracket()
        rows = below + np.arange(-1, 3)[:, np.newaxis]
        prices, slopes = get_rows(self.prices, rows), get_rows(self.slopes, rows)
        if is_concave:
            return _bound_concave_root(prices, slopes, self.rounding_errors)
        lower, upper = _bound_concave_root(-prices[::-1], -slopes[::-1], self.rounding_errors)
        return -upper, -lower

    @cached_property
    def _curvatures(self) -> FloatArray:
        """The slope's derivative at each grid price: three-point estimates, limited as by Fritsch-Carlson."""
        widths = np.maximum(np.diff(self.prices, axis=0), 1e-9)
        secants = np.diff(self.slopes, axis=0) / widths
        inner = (widths[1:] * secants[:-1] + widths[:-1] * secants[1:]) / (widths[:-1] + widths[1:])
        return np.vstack(
            [secants[0], np.minimum(inner, 3 * np.minimum(secants[:-1], secants[1:])), secants[-1]]
        )

    def _get_coefficients(self, cells: IntegerArray) -> list[FloatArray]:
        """Return the Hermite cubic of `cells` as a polynomial in the fraction, highest power first."""
        widths = get_rows(self.prices, cells + 1) - get_rows(self.prices, cells)
        first_slopes = get_rows(self.slopes, cells)
        rises = get_rows(self.slopes, cells + 1) - first_slopes
        first, last = (widths * get_rows(self._curvatures, rows) for rows in (cells, cells + 1))
        return [first + last - 2 * rises, 3 * rises - 2 * first - last, first, first_slopes]

    def _find_rows(self, is_below: BooleanArray, is_above: BooleanArray) -> tuple[IntegerArray, IntegerArray]:
        rows = np.arange(len(self.prices))[:, np.newaxis]
        below = np.where(self.is_opened & is_below, rows, -1).max(axis=0)
        return below, np.where(self.is_opened & is_above, rows, len(rows)).min(axis=0)


def create_table(prices: FloatArray, slopes: FloatArray) -> SlopeTable:
    """Return the table of exactly known `slopes`."""
    zeros = np.zeros(prices.shape[1])
    return SlopeTable(prices, slopes, np.ones(slopes.shape, bool), zeros, zeros, zeros)


def interpolate_slopes(grid: FloatArray, slopes: FloatArray, prices: FloatArray) -> FloatArray:
    """Return the slopes at `prices` of the curves that have `slopes` at `grid`."""
    return create_table(grid, slopes).evaluate_slopes(prices)


def _evaluate_cubic(coefficients: list[FloatArray], fractions: FloatArray) -> FloatArray:
    cubic, quadratic, linear, constant = coefficients
    return ((cubic * fractions + quadratic) * fractions + linear) * fractions + constant


def _bound_concave_root(prices: FloatArray, slopes: FloatArray, errors: FloatArray) -> Interval:
    """Bound the root between rows 1 and 2: a concave function is above a chord and below its extensions."""
    low, high = slopes - errors, slopes + errors

    def find_root(row: int, value: FloatArray, other_row: int, other_value: FloatArray) -> FloatArray:
        """Return the root of the line through both points, or NaN unless that line rises."""
        run, rise = prices[other_row] - prices[row], other_value - value
        roots: FloatArray = prices[row] - value * run / np.where(run * rise > 0, rise, np.nan)
        return roots

    from_left = np.where(high[1] < 0, find_root(1, high[1], 0, low[0]), np.nan)
    from_right = np.minimum(find_root(2, high[2], 3, low[3]), prices[2])
    upper = np.where((low[1] < 0) & (low[2] > 0), find_root(1, low[1], 2, low[2]), np.nan)
    return np.fmax(np.fmax(from_left, from_right), -np.inf), np.fmin(upper, np.inf)
