"""The summed table of one class of lanes: its window, its root, and the bounds on that root."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.price_table.axis import convert_to_locations, convert_to_prices
from peermean.statistics.price_table.parameters import (
    EXCESS_CAP,
    FAR_SLOPE_CAP,
    FLAT_KNOT_COUNT,
    TableParameters,
)
from peermean.statistics.price_table.survey import QUARTILE_DISTANCE, Survey, compute_stretches
from peermean.statistics.price_table.window import WindowRule
from peermean.statistics.pricing.hidden_weights import CappedWeights
from peermean.statistics.pricing.piecewise import find_crossings, get_rows
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

MAX_FINE_STEP = 0.011
"""In a step of up to this relative width, the price is the middle, which halves the tolerance."""
# With a larger share of the members far below the hinted unit, one at the cap would outweigh too many others.
_MAX_FLAT_SHARE = 0.65
# Without hints, the shifts account for the weights up to this many units.
_SHIFTED_WEIGHT = 2.5
# What a grid's knots add to the variance of the minimizers.
_ROUNDING_VARIANCE = 0.006
# Liars can raise the standard deviation of the minimizers, so it counts only up to this.
_MAX_BIAS_DEVIATION = 0.17


@dataclass(frozen=True)
class OpenedTable:
    """Slopes and `excesses` are the members' sums in caps. Locations are linear within `min_magnitudes`.

    A table without hints weighs all members equally. `shifts` then estimate what their weights add to the
    price, and `shift_influences` are one member's part of that. `hidden_shifts` estimate what the weights
    above the cap would add, and enter only the margin.
    """

    parameters: TableParameters
    min_magnitudes: FloatArray
    survey: Survey
    slopes: FloatArray
    excesses: FloatArray
    far_slopes: FloatArray
    shifts: FloatArray | float = 0.0
    shift_influences: FloatArray | float = 0.0
    hidden_shifts: FloatArray | float = 0.0

    @classmethod
    def from_sums(
        cls,
        parameters: TableParameters,
        min_magnitudes: FloatArray,
        counts: FloatArray,
        read_sums: Callable[[str], FloatArray],
    ) -> Self:
        """`read_sums` returns the rows of one kind of `TableFormat.field_counts`. `counts` are positive."""
        minimizer_counts, steepness_counts = (
            -np.diff(read_sums(kind), axis=0, prepend=[counts], append=0)
            for kind in ("minimizer", "steepness knot")
        )
        survey = Survey(
            Distribution(convert_to_locations(parameters.minimizer_knots, min_magnitudes), minimizer_counts),
            parameters.steepness_knots,
            steepness_counts,
            read_sums("corner")[0] / counts,
            np.vstack([read_sums("lower growth"), read_sums("upper growth")]) / counts,
        )
        level_count = parameters.format.level_count
        slopes, excesses, far_slopes = (
            (read_sums(kind) - level_count * counts) / level_count
            for kind in ("slope", "excess", "far slope")
        )
        return cls(
            parameters, min_magnitudes, survey, slopes, EXCESS_CAP * excesses, FAR_SLOPE_CAP * far_slopes
        )

    def locate_prices(self, prices: FloatArray) -> FloatArray:
        return convert_to_locations(prices, self.min_magnitudes)

    @cached_property
    def weights(self) -> CappedWeights:
        """The members' steepness, with the limit up to which it counts."""
        survey, parameters = self.survey, self.parameters
        limits = (
            parameters.steepness_limits[1] if parameters.format.has_hints else _SHIFTED_WEIGHT * survey.units
        )
        return CappedWeights(Distribution(survey.steepness_knots, survey.steepness_counts), limits)

    @property
    def caps(self) -> FloatArray:
        """The cap in the members' unit of slopes."""
        return self.parameters.caps * (1 if self.parameters.format.has_hints else self.weights.counted_means)

    @property
    def next_units(self) -> FloatArray:
        """The next session's hint. It is 0, which asks for a grid, if the knots have missed the unit."""
        is_missed = self._find_majorities(self.survey.steepness_counts).any(axis=0)
        return np.where(is_missed, 0, self.survey.units)

    @property
    def next_stretches(self) -> FloatArray:
        return compute_stretches(self.survey.compute_spreads())

    def find_flat_lanes(self, slack: int = 0) -> BooleanArray:
        """Return the lanes whose unit has fallen so far that the price is the median of the minimizers."""
        flat_counts = self.survey.steepness_counts[:FLAT_KNOT_COUNT].sum(axis=0)
        lanes: BooleanArray = (
            flat_counts + slack > _MAX_FLAT_SHARE * self.survey.counts
        ) & self.parameters.format.has_hints
        return lanes

    @property
    def is_outside(self) -> BooleanArray:
        """Whether most minimizers are beyond an end of the table that is no end of the range."""
        parameters = self.parameters
        ends = parameters.points[[0, -1]]
        is_open_end = (ends != parameters.bounds) & (ends == parameters.minimizer_knots[[0, -1]])
        lanes: BooleanArray = (self._find_majorities(self.survey.minimizers.counts) & is_open_end).any(axis=0)
        return lanes

    @property
    def has_conflict(self) -> BooleanArray:
        return self._window_rule.find_conflicts(self.find_flat_lanes())

    @cached_property
    def _window_rule(self) -> WindowRule:
        return WindowRule(self.survey, self.parameters.points, self.slopes, self.min_magnitudes)

    @cached_property
    def window(self) -> FloatArray:
        """The lowest and the highest price."""
        return self.compute_window(0, 0)

    @property
    def median_prices(self) -> FloatArray:
        return convert_to_prices(self.survey.medians, self.min_magnitudes)

    @cached_property
    def prices(self) -> FloatArray:
        """The minimizers within the window. Of several, the one nearest to the median counts."""
        points, medians, slopes = self.parameters.points, self.median_prices, self.slopes
        rows = np.clip((points < medians).sum(axis=0), (slopes < 0).sum(axis=0), (slopes <= 0).sum(axis=0))
        lower, upper = get_rows(points, rows - 1), get_rows(points, rows)
        is_fine = self.locate_prices(upper) - self.locate_prices(lower) <= MAX_FINE_STEP
        roots = np.where(is_fine, (lower + upper) / 2, np.clip(medians, *find_crossings(points, slopes, 0)))
        return np.clip(roots + self.shifts, *self.window)

    def estimate_scaling_bias(self, direction: int = 0, widening: int = 0) -> FloatArray:
        """Return how far equal parabolas' optimum moves toward 0 if each is scaled to a steepness of 1.

        That weighs each by the inverse of its minimizer's magnitude, which gives their harmonic mean.
        `direction` and `widening` select a bound on the median and on the spread, as in `Survey`.
        """
        medians, spreads = (
            self.survey.compute_quantiles(0.5, direction),
            self.survey.compute_spreads(widening),
        )
        variances = np.square(np.minimum(spreads / QUARTILE_DISTANCE, _MAX_BIAS_DEVIATION))
        prices = convert_to_prices(medians, self.min_magnitudes)
        biases: FloatArray = np.maximum(variances - _ROUNDING_VARIANCE, 0) * (np.abs(medians) > 1) * prices
        return biases

    def bound_minimizers(self, liar_counts: IntegerArray) -> FloatArray:
        """Return an interval with the minimizers within the window of all but `liar_counts` members.

        Without liars, it has only the minimizer that is nearest to the price. This uses only convexity.
        """
        bounds, slopes = self.parameters.bounds, self.slopes
        points = np.vstack([bounds[0], self.parameters.points, bounds[1]])
        rows = np.stack([(slopes < -liar_counts).sum(axis=0), (slopes <= liar_counts).sum(axis=0) + 1])
        if not liar_counts.any():
            stops = np.clip((points < self.prices).sum(axis=0), rows[0] + 1, rows[1])
            rows = np.stack([stops - 1, stops])
        return np.clip(get_rows(points, rows), *self.window)

    def compute_window(self, direction: int, widening: int) -> FloatArray:
        """Return `WindowRule.compute_window` within the range."""
        ends = self._window_rule.compute_window(~self.find_flat_lanes(-widening), direction, widening)
        return np.clip(ends, *self.parameters.bounds)

    def _find_majorities(self, knot_counts: FloatArray) -> BooleanArray:
        """Return whether most members are on the lowest knot from the hints, and on the highest."""
        return (2 * knot_counts[[0, -1]] > self.survey.counts) & self.parameters.format.has_hints
