"""The summed slopes of curves or of a penalty on one class of lanes, and the price at which they are zero.

Curves are summed as the lane's shape at each winsorized corner. A cost that is far steeper on one side has
its minimum near the most extreme member, which may be a liar. The corners are therefore winsorized again, at
limits that follow from their quartiles, and the table is shifted if rounding takes its root beyond those.
"""

from dataclasses import replace

import numpy as np

from peermean.statistics.protected.bands import BASE_HALF_WIDTH, WeightName, compute_half_widths
from peermean.statistics.protected.knots import LaneClass
from peermean.statistics.protected.shapes import (
    NEAR_OFFSET,
    SHAPE_OFFSETS,
    SHAPE_SLOPES,
    average_shapes,
    bound_shapes,
    compute_trimmed_counts,
    sum_side_slopes,
    sum_slopes,
)
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.slope_table import create_table, interpolate_slopes
from peermean.statistics.spec import FloatArray, Objective

# The largest distance from the median to a price, in interquartile ranges, on a lane with 10 to 20 members.
_MAX_SPREAD_COUNT = 0.9
_BISECTION_STEP_COUNT = 16
# How far the optimum of one-sided curves can be from that of their shapes: `NEAR_OFFSET`, and the noise of
# the most extreme member.
_CORNER_OFFSET = 0.12
# The shape of a curve that forbids prices below its minimizer.
_FLOOR_SHAPE = np.where(SHAPE_OFFSETS < 0, 2.0**20, 2.0**-20)


class _Variants:
    """The weighted `shares` of one level in each variant, winsorized at `limits` unless the format is legacy.

    The first *variant* has all members. With `has_bounds`, two more have the lowest and the highest price
    without one member. `limits` are the ends of each one's price, before the shift of a grid's weights.
    """

    def __init__(self, sums: ClassSums, weight_name: WeightName, has_bounds: bool) -> None:
        self.sums, lane_class = _list_variants(sums, has_bounds), sums.lane_class
        self.shares = np.array([item.compute_weighted_shares(weight_name) for item in self.sums])
        if lane_class.format.is_legacy:
            return
        if has_bounds:  # A member without weight still changes how much equal weight is added.
            unchanged = (replace(item, weights=sums.weights) for item in self.sums[1:])
            shares = np.array(
                [*self.shares, *(item.compute_weighted_shares(weight_name) for item in unchanged)]
            )
            self.shares[1:] = shares.min(axis=0), shares.max(axis=0)
        self.limits = self._compute_limits()
        offsets = self.limits[:, :, np.newaxis] - lane_class.knots[:-1]
        lower, upper = np.clip(offsets / np.maximum(lane_class.widths, 1e-9), 0, 1)
        self.shares = lower + (upper - lower) * self.shares

    def _compute_limits(self) -> FloatArray:
        lane_class = self.sums[0].encoded_class

        def estimate_quantiles(shares: FloatArray, share_above: float) -> FloatArray:
            return np.array([lane_class.estimate_quantiles(item, share_above) for item in shares])

        unweighted = np.array([item.winsorized / item.counts for item in self.sums])
        firsts, thirds = estimate_quantiles(unweighted, 0.75), estimate_quantiles(unweighted, 0.25)
        medians = estimate_quantiles(unweighted, 0.5)
        counts = np.array([item.counts for item in self.sums])
        factors = _MAX_SPREAD_COUNT * compute_half_widths(np.maximum(counts, 10)) / BASE_HALF_WIDTH
        # A variant's limit is at its extreme if the opposite quartile comes from the opposite variant.
        others = [0, 2, 1][: len(counts)]
        lower, upper = (
            medians - factors * (thirds[others] - firsts),
            medians + factors * (thirds - firsts[others]),
        )
        # Costs spread by factors, so a distance toward 0 is shorter.
        magnitudes = lane_class.compute_magnitudes(medians)
        lower = medians - (medians - lower) / (1 + (medians > 0) * np.abs(medians - lower) / magnitudes)
        means = np.array(list(map(lane_class.integrate_shares, self.shares)))
        return np.array([np.minimum(lower, means), np.maximum(upper, means)])


class ClassTable:
    """Slopes are in weight units, and `minimizers` has the price of each variant of `_Variants`."""

    def __init__(self, objective: Objective, sums: ClassSums, row_count: int, has_bounds: bool) -> None:
        self._objective, self._sums, self._row_count = objective, sums, row_count
        self.weight_name: WeightName = "steepness" if objective.type == "curve" else "volume"
        self._sides = [_Variants(item, self.weight_name, has_bounds) for item in sums.corners or [sums]]
        self._shifts = np.array(
            [item.get_shifts(self.weight_name) + 0 * sums.counts for item in self._sides[0].sums]
        )
        self._is_legacy = sums.lane_class.format.is_legacy
        if not self._is_legacy:
            self.minimizers = self._limit_roots(has_bounds)
        self.prices = self._extend_knots(self._shifts[0])

    def tabulate_slopes(self) -> FloatArray:
        """Return the slopes of each variant at `prices`."""
        unshifted = self.prices - self._shifts[0]
        tables = self._tabulate_variants(unshifted)
        if self.weight_name in self._sums.tiers or not self._is_legacy:
            for index in range(1, len(tables)):
                tables[index] = interpolate_slopes(
                    unshifted + self._shifts[index], tables[index], self.prices
                )
        return np.array(tables)

    def bound_slopes(self) -> FloatArray:
        """Return the lowest and the highest summed slope of the contributed costs at `prices`."""
        return np.array([sum_slopes(self.prices, *curves) for curves in self._bound_curves()])

    def bound_minimizers(self) -> FloatArray:
        """Return the ends of the interval with the minimizer of the contributed costs."""
        ends = []
        for index, curves in enumerate(self._bound_curves()[::-1]):
            interval = self._sums.lane_class.knots[[0, -1]]
            for _ in range(_BISECTION_STEP_COUNT):
                middles = (interval[:1] + interval[1:]) / 2
                slopes = sum_slopes(middles, *curves)[0]
                is_below = slopes <= 0 if index else slopes < 0
                interval = np.where([is_below, ~is_below], middles, interval)
            ends.append(interval[index])
        if self._objective.type != "curve":
            return np.array(ends)
        # A shape rounds off a corner, which draws the price of asymmetric curves away from their steep side.
        sums = self._sums
        falling, rising = average_shapes(sums.slopes[2:4], sums.counts)
        magnitudes = sums.encoded_class.compute_magnitudes(ends[0])
        offsets = _CORNER_OFFSET * magnitudes * (falling - rising) / (falling + rising)
        # A contribution report has a curve only at the knots.
        knots = sums.lane_class.prices
        below, above = (
            np.where(knots <= ends[0], knots, knots[0]),
            np.where(knots >= ends[1], knots, knots[-1]),
        )
        return np.array(
            [
                np.minimum(below.max(axis=0), ends[0] + offsets),
                np.maximum(above.min(axis=0), ends[1] + offsets),
            ]
        )

    def _limit_roots(self, has_bounds: bool) -> FloatArray:
        """Shift each variant's root to its price, and return those prices."""
        lane_class, prices = self._sums.lane_class, self._extend_knots(0.0)
        tables = [create_table(prices, slopes) for slopes in self._tabulate_variants(prices)]
        estimates = roots = np.array([table.estimate_minimizers() for table in tables])
        if self._objective.type == "curve":  # At a corner, a higher slope can raise the root of a cubic.
            estimates = np.array([table.find_linear_roots() for table in tables])
        minimizers: FloatArray = np.clip(estimates, self._sides[0].limits[0], self._sides[-1].limits[1])
        minimizers += self._shifts
        if self._sums.corners:  # If the tilt outweighs one side, the members' own minimizers limit the price.
            variants = _list_variants(self._sums, has_bounds)
            medians = np.array(
                [lane_class.estimate_quantiles(item.winsorized / item.counts, 0.5) for item in variants]
            )
            minimizers = np.where(
                estimates < lane_class.prices[0], np.minimum(minimizers, medians), minimizers
            )
            minimizers = np.where(
                estimates > lane_class.prices[-1], np.maximum(minimizers, medians), minimizers
            )
        self._shifts = minimizers - roots
        return minimizers

    def _extend_knots(self, shifts: FloatArray | float) -> FloatArray:
        """Return `row_count` prices: the shifted knots, and further ones that reach past the range."""
        knots, (minimums, maximums) = self._sums.lane_class.prices + shifts, self._sums.lane_class.bounds
        padding_count = self._row_count - len(knots) - 1
        fractions = np.arange(1, padding_count + 1)[:, np.newaxis] / padding_count
        padding = knots[-1] + fractions * (np.maximum(maximums - knots[-1], 0) + 1)
        return np.vstack([np.minimum(knots[0], minimums) - 1, knots, padding])

    def _tabulate_variants(self, prices: FloatArray) -> list[FloatArray]:
        """`prices` are the result of `_extend_knots` minus its shifts."""
        lane_class, tables = self._sums.encoded_class, []
        for index, sums in enumerate(self._sides[0].sums):
            totals, slopes = sums.compute_total_weights(self.weight_name), sums.slopes
            if self._objective.type != "curve":
                shares, penalty = self._sides[0].shares[index], self._objective.below_cost_penalty
                tables.append(totals * _tabulate_penalty(lane_class, shares, prices, penalty))
                continue
            if lane_class.format.has_shapes:
                slopes = totals * self._tabulate_shapes(index)
            tables.append(_extend_curves(lane_class.prices, slopes, prices))
        return tables

    def _tabulate_shapes(self, index: int) -> FloatArray:
        """Return the mean slope at the knots in the variant `index`."""
        lane_class, (lower, upper) = self._sums.encoded_class, self._sides
        shapes = average_shapes(lower.sums[index].slopes, lower.sums[index].counts)
        magnitudes = lane_class.compute_magnitudes(lane_class.knots)
        # A large minority of corners counts in full where it is within the limits of the opposite corners.
        lows, highs = lower.sums[index], upper.sums[index]
        above = _trim_minorities(lows.segments, lows.counts)
        below = _trim_minorities(highs.counts - highs.segments, highs.counts)
        falling, rising = lower.shares[index], upper.shares[index]
        shares = (
            np.maximum(falling, np.minimum(above, rising)),
            np.minimum(rising, np.maximum(1 - below, falling)),
        )
        sides = [(lane_class.knots, magnitudes, _weigh_knots(item)) for item in shares]
        slopes = sum_side_slopes(lane_class.prices, sides, shapes[1:-1]) + (shapes[-1] - shapes[0])
        # The smallest slope selects the middle of a flat bottom.
        middles = (lower.limits[1, index] + upper.limits[0, index]) / 2
        offsets = (lane_class.prices - middles) / lane_class.compute_magnitudes(lane_class.prices)
        mean_slopes: FloatArray = slopes + SHAPE_SLOPES[0] * np.clip(offsets, -1, 1)
        return mean_slopes

    def _bound_curves(self) -> list[tuple[FloatArray, ...]]:
        """Return arguments of `sum_slopes` that give at most, and at least, the contributed slopes."""
        sums, lane_class = self._sides[0].sums[0], self._sums.lane_class
        (lower, upper), steps = sums.bound_contributed_shares(self.weight_name), lane_class.steps
        # A member within a segment moves to its end. It has filled the one before, and not entered the next.
        highest = np.minimum(steps * upper, np.vstack([np.ones_like(upper[0]), upper[:-1]]))
        lowest = np.maximum(1 - steps * (1 - lower), np.vstack([lower[1:], np.zeros_like(lower[0])]))
        growths = np.zeros((2, 2, len(sums.counts)))
        if (growth_counts := self._sums.growth_counts) is not None:
            magnitudes = sums.encoded_class.compute_magnitudes(lane_class.knots)
            shapes = bound_shapes(sums.slopes[1:-1], sums.counts)
            has_growth, is_unknown = growth_counts > 0
            growths[0, 0] = growths[1, 1] = has_growth
            # Any convex curves have their optimum between the lowest and the highest of their minimizers.
            min_segments, max_segments = self._sums.segment_bounds
            highest = np.where(is_unknown, max_segments > 0, highest)
            lowest = np.where(is_unknown, min_segments >= sums.counts, lowest)
            shapes = (
                np.where(is_unknown, _FLOOR_SHAPE, shapes[0]),
                np.where(is_unknown, _FLOOR_SHAPE[::-1], shapes[1]),
            )
        else:  # With these magnitudes, every price is within the linear part of the shape.
            span = self.prices[-1] - self.prices[0] + lane_class.bounds[1] - lane_class.bounds[0]
            magnitudes = np.tile(span / NEAR_OFFSET, (len(lane_class.knots), 1))
            shape = (
                magnitudes[0]
                * SHAPE_OFFSETS
                * np.where(SHAPE_OFFSETS < 0, -self._objective.below_cost_penalty, 1)
            )
            shapes = shape, shape
        totals = sums.get_contributed_weights(self.weight_name)
        return [
            (lane_class.knots, magnitudes, totals * _weigh_knots(shares), shape, growth)
            for shares, shape, growth in zip((highest, lowest), shapes, growths, strict=True)
        ]


def _list_variants(sums: ClassSums, has_bounds: bool) -> list[ClassSums]:
    return [sums, *(sums.remove_members(1, are_highest) for are_highest in (True, False) if has_bounds)]


def _trim_minorities(minorities: FloatArray, counts: FloatArray) -> FloatArray:
    """Return their shares of `counts`: 0 up to the trimmed count of a shape, and in full from twice that."""
    shares: FloatArray = np.clip(2 * (minorities - compute_trimmed_counts(counts)), 0, minorities) / counts
    return shares


def _weigh_knots(shares: FloatArray) -> FloatArray:
    """Return the share of the weight at each knot, given that above each segment."""
    weights: FloatArray = -np.diff(shares, axis=0, prepend=1, append=0)
    return weights


def _tabulate_penalty(
    lane_class: LaneClass, shares: FloatArray, prices: FloatArray, penalty: float
) -> FloatArray:
    """The segments above a knot add up to the mean excess of the costs over it."""
    means, excesses = lane_class.integrate_shares(shares), np.zeros_like(prices)
    parts = lane_class.widths * shares
    excesses[1 : len(parts) + 1] = np.add.accumulate(parts[::-1])[::-1]
    slopes: FloatArray = prices - means - (penalty - 1) * np.maximum(excesses, means - prices)
    return slopes


def _extend_curves(knots: FloatArray, slopes: FloatArray, prices: FloatArray) -> FloatArray:
    """Continue the slopes in a straight line beyond the knots. Liars can break their order."""
    slopes = np.maximum.accumulate(slopes)
    curvatures = np.maximum(slopes[-1] - slopes[0], 1) / (knots[-1] - knots[0])
    above = slopes[-1] + curvatures * (prices[len(knots) + 1 :] - knots[-1])
    return np.vstack([slopes[0] + curvatures * (prices[0] - knots[0]), slopes, above])
