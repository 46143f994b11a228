"""The summed slopes of curves or of a penalty on one class of lanes, and the price at which they are zero.

Curves are summed as the lane's shape at each winsorized minimizer. A cost that is far steeper on one side has
its minimum near the most extreme member, which may be a liar. The minimizers are therefore winsorized again,
at limits that follow from their quartiles, and the table is shifted if rounding takes its root beyond those.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from peermean.frozen.statistics.pricing.slope_table import create_table, interpolate_slopes
from peermean.frozen.statistics.protected.bands import BASE_HALF_WIDTH, WeightName, compute_half_widths
from peermean.frozen.statistics.protected.gaps import find_gaps, locate_extremes
from peermean.frozen.statistics.protected.knots import LaneClass
from peermean.frozen.statistics.protected.shapes import (
    NEAR_OFFSET,
    SHAPE_OFFSETS,
    average_shapes,
    bound_convex_slopes,
    bound_shapes,
    sum_distant_slopes,
    sum_slopes,
    sum_step_slopes,
)
from peermean.frozen.statistics.protected.sums import ClassSums
from peermean.frozen.statistics.spec import FloatArray, Objective

# The largest distance from the median to a price, in interquartile ranges, on a lane with 10 to 20 members.
_MAX_SPREAD_COUNT = 0.9
_BISECTION_STEP_COUNT = 16
# How far noise and rounding take the minimizers that decide a price, relative to their magnitude.
_NOISE_OFFSET = 0.06
# The wider the minimizers spread, the coarser are the outer knots and the farther out is an omitted member.
# Each end of the distant corners' interval therefore moves outward by this share of its width.
_TAIL_SHARE = 0.3


class ClassTable:
    """Slopes are in weight units, and `minimizers` has the price of each variant.

    The first *variant* has all members. With `has_bounds`, two more have the lowest and the highest price
    without one member.
    """

    def __init__(self, objective: Objective, sums: ClassSums, row_count: int, has_bounds: bool) -> None:
        self._objective, self._sums, self._row_count = objective, sums, row_count
        self.weight_name: WeightName = "steepness" if objective.type == "curve" else "volume"
        self._variants = [sums]
        self._variants += [sums.remove_members(1, are_highest) for are_highest in (True, False) if has_bounds]
        self._shifts = np.array(
            [item.get_shifts(self.weight_name) + 0 * sums.counts for item in self._variants]
        )
        self._shares = np.array([item.compute_weighted_shares(self.weight_name) for item in self._variants])
        self._is_legacy = sums.lane_class.format.is_legacy
        if not self._is_legacy:
            self.minimizers = self._limit_variants()
        self.prices = self._extend_knots(self._shifts[0])

    def tabulate_slopes(self) -> FloatArray:
        """Return the slopes of each variant at `prices`."""
        unshifted = self.prices - self._shifts[0]
        tables = self._tabulate_variants(unshifted)
        for index, table in enumerate(tables) if self._sums.lane_class.format.has_shapes else ():
            table += self._tabulate_distant_slopes(index, unshifted)
        if self.weight_name in self._sums.tiers or not self._is_legacy:
            for index in range(1, len(tables)):
                tables[index] = interpolate_slopes(
                    unshifted + self._shifts[index], tables[index], self.prices
                )
        return np.array(tables)

    def bound_slopes(self) -> FloatArray:
        """Return the lowest and the highest summed slope of the contributed costs at `prices`.

        Beyond `bound_distant_corners`, the members' own curves can be steeper.
        """
        tables = []
        for sign, (knots, magnitudes, weights, shapes) in zip((-1, 1), self._bound_curves(), strict=True):
            tables.append(sum_slopes(self.prices, knots, magnitudes, weights, shapes))
            if self._objective.type == "curve":
                step_slopes = sum_step_slopes(self.prices, *self._bound_true_curves(sign))
                tables[-1] = sign * np.maximum(sign * tables[-1], sign * step_slopes)
                # The steeper side may grow in proportion beyond the shape.
                shapes = shapes * (sign * SHAPE_OFFSETS > NEAR_OFFSET) * (1 - NEAR_OFFSET / BASE_HALF_WIDTH)
                tables[-1] += sum_distant_slopes(self.prices, knots, magnitudes, weights, shapes)
        return np.array(tables)

    def bound_minimizers(self) -> FloatArray:
        """Return the ends of the interval with the minimizer of the contributed costs.

        For curves, it also allows for what their shapes do not show.
        """
        bounds = self._bound_curves()
        ends = self._bound_roots(sum_slopes, bounds)
        if self._objective.type != "curve":
            return ends
        # A contribution report has a curve only at the knots.
        knots = self._sums.lane_class.prices
        tables = (create_table(knots, sum_slopes(knots, *curves)) for curves in bounds[::-1])
        reported_ends = np.array([table.find_linear_roots() for table in tables])
        true_ends = self._bound_roots(sum_step_slopes, list(map(self._bound_true_curves, (-1, 1))))
        return join_intervals(ends, reported_ends, true_ends, self.bound_distant_corners())

    def bound_distant_corners(self) -> FloatArray:
        """Return the lowest price to which slopes beyond the shapes can take the optimum, and the highest.

        A curve can be arbitrarily steep there. The first exceeds the second if the minimizers are close.
        """
        sums, extremes = self._sums, locate_extremes(self._sums)
        distances = BASE_HALF_WIDTH * sums.encoded_class.compute_magnitudes(extremes)
        corners = extremes + distances * [[1], [-1]]
        corners += _TAIL_SHARE * np.maximum(corners[1] - corners[0], 0) * [[-1], [1]]
        # The shapes do not reach across a gap, and the caps hide which group is steeper.
        return np.where(find_gaps(sums), self._bound_members(), corners)

    def _bound_roots(
        self, compute_slopes: Callable[..., FloatArray], bounds: list[tuple[FloatArray, ...]]
    ) -> FloatArray:
        """`bounds` has the arguments of `compute_slopes` for the lowest slopes and for the highest."""
        ends = []
        for index, curves in enumerate(bounds[::-1]):
            interval = self._sums.lane_class.knots[[0, -1]]
            for _ in range(_BISECTION_STEP_COUNT):
                middles = (interval[:1] + interval[1:]) / 2
                slopes = compute_slopes(middles, *curves)[0]
                is_below = slopes <= 0 if index else slopes < 0
                interval = np.where([is_below, ~is_below], middles, interval)
            ends.append(interval[index])
        return np.array(ends)

    def _bound_true_curves(self, sign: int) -> tuple[FloatArray, ...]:
        """Return arguments of `sum_step_slopes` for the lowest slopes (`sign` -1) or the highest.

        They allow for the noise of the minimizers, and for a corner anywhere between two offsets.
        """
        sums, knots = self._sums, self._sums.lane_class.knots
        magnitudes = sums.encoded_class.compute_magnitudes(knots)
        weights = sums.get_contributed_weights(self.weight_name) * _weigh_knots(sums.segments / sums.counts)
        steps = bound_convex_slopes(average_shapes(sums.slopes, sums.counts), sign)
        return knots - sign * _NOISE_OFFSET * magnitudes, magnitudes, weights, steps

    def _bound_members(self) -> FloatArray:
        """Bound the members' own minimizers, between which any convex curves have their optimum."""
        sums, lane_class = self._sums, self._sums.lane_class
        lower, upper = sums.segment_bounds
        rows = np.array([(lower >= sums.counts).sum(axis=0), (upper > 0).sum(axis=0)])
        # Noise and rounding can cross a knot, and a minimizer at an outermost one can be anywhere beyond it.
        knots = np.vstack([lane_class.bounds[0], lane_class.knots, lane_class.bounds[1]])
        return np.take_along_axis(knots, np.add(rows, [[0], [2]]), 0)

    def _limit_variants(self) -> FloatArray:
        """Winsorize the shares at the limits, shift each root to its price, and return those prices."""
        sums, lane_class = self._sums, self._sums.lane_class
        if len(self._variants) > 1:  # A member without weight still changes how much equal weight is added.
            unchanged = (replace(item, weights=sums.weights) for item in self._variants[1:])
            shares = np.array(
                [*self._shares, *(item.compute_weighted_shares(self.weight_name) for item in unchanged)]
            )
            self._shares[1:] = shares.min(axis=0), shares.max(axis=0)
        limits, prices = self._compute_limits(), self._extend_knots(0.0)
        offsets = limits[:, :, np.newaxis] - lane_class.knots[:-1]
        lower, upper = np.clip(offsets / np.maximum(lane_class.widths, 1e-9), 0, 1)
        self._shares = lower + (upper - lower) * self._shares
        tables = [create_table(prices, slopes) for slopes in self._tabulate_variants(prices)]
        estimates = roots = np.array([table.estimate_minimizers() for table in tables])
        if self._objective.type == "curve":  # At a corner, a higher slope can raise the root of a cubic.
            estimates = np.array([table.find_linear_roots() for table in tables])
        minimizers: FloatArray = np.clip(estimates, *limits) + self._shifts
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
        for sums, shares in zip(self._variants, self._shares, strict=True):
            totals, slopes = sums.compute_total_weights(self.weight_name), sums.slopes
            if self._objective.type != "curve":
                tables.append(
                    totals * _tabulate_penalty(lane_class, shares, prices, self._objective.below_cost_penalty)
                )
                continue
            if lane_class.format.has_shapes:
                curves = (
                    lane_class.knots,
                    lane_class.compute_magnitudes(lane_class.knots),
                    totals * _weigh_knots(shares),
                )
                slopes = sum_slopes(lane_class.prices, *curves, average_shapes(slopes, sums.counts))
            tables.append(_extend_curves(lane_class.prices, slopes, prices))
        return tables

    def _tabulate_distant_slopes(self, index: int, prices: FloatArray) -> FloatArray:
        """Return what the curves of the variant `index` add beyond their shapes, relative to its root.

        Only a constraint that links lanes takes a price so far from the members' minimizers.
        """
        lane_class, sums = self._sums.encoded_class, self._variants[index]
        slopes = sum_distant_slopes(
            np.vstack([self.minimizers[index] - self._shifts[index], prices]),
            lane_class.knots,
            lane_class.compute_magnitudes(lane_class.knots),
            sums.compute_total_weights(self.weight_name) * _weigh_knots(self._shares[index]),
            average_shapes(sums.slopes, sums.counts),
        )
        return np.maximum.accumulate(slopes[1:] - slopes[0])

    def _compute_limits(self) -> FloatArray:
        """Return the lowest and the highest price of each variant, before the shift of a grid's weights."""
        lane_class = self._sums.encoded_class

        def estimate_quantiles(shares: FloatArray, share_above: float) -> FloatArray:
            return np.array([lane_class.estimate_quantiles(item, share_above) for item in shares])

        unweighted = np.array([item.winsorized / item.counts for item in self._variants])
        firsts, thirds = estimate_quantiles(unweighted, 0.75), estimate_quantiles(unweighted, 0.25)
        medians = estimate_quantiles(unweighted, 0.5)
        counts = np.array([item.counts for item in self._variants])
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
        means = np.array(list(map(lane_class.integrate_shares, self._shares)))
        return np.array([np.minimum(lower, means), np.maximum(upper, means)])

    def _bound_curves(self) -> list[tuple[FloatArray, ...]]:
        """Return arguments of `sum_slopes` that give at most, and at least, the contributed slopes."""
        sums, lane_class = self._sums, self._sums.lane_class
        (lower, upper), steps = sums.bound_contributed_shares(self.weight_name), lane_class.steps
        # A member within a segment moves to its end. It has filled the one before, and not entered the next.
        highest = np.minimum(steps * upper, np.vstack([np.ones_like(upper[0]), upper[:-1]]))
        lowest = np.maximum(1 - steps * (1 - lower), np.vstack([lower[1:], np.zeros_like(lower[0])]))
        if self._objective.type == "curve":
            magnitudes = sums.encoded_class.compute_magnitudes(lane_class.knots)
            shapes = bound_shapes(sums.slopes, sums.counts)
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
            (lane_class.knots, magnitudes, totals * _weigh_knots(shares), shape)
            for shares, shape in zip((highest, lowest), shapes, strict=True)
        ]


def join_intervals(*intervals: FloatArray) -> FloatArray:
    """Return the lowest first row of `intervals`, and the highest second one."""
    return np.array([np.min(intervals, axis=0)[0], np.max(intervals, axis=0)[1]])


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
