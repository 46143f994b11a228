"""The interval to which a lane's price is limited, from the survey and the summed slopes.

A cost that is far steeper on one side has its minimum near the most extreme member, which may be a liar. So
the window follows the median and the spread of the minimizers, and the slopes move or extend it only where
more members pull than a few liars could.
"""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.price_table.axis import SIGNS, convert_to_locations, convert_to_prices
from peermean.statistics.price_table.parameters import BASE_RADIUS
from peermean.statistics.price_table.survey import Survey, compute_stretches
from peermean.statistics.pricing.piecewise import find_roots, interpolate_values
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.vector.columns import LIAR_BOUND_COUNT

# The radius is at most this multiple of the interquartile range, without the part from noise and rounding.
_SPREAD_FACTOR, _NOISE_SPREAD = 1.5, 0.115
_MIN_RADIUS, _SPLIT_RADIUS = 0.06, 0.1
# A lane with more members than this affords a wider window, up to this factor.
_BASE_COUNT, _MAX_COUNT_FACTOR = 30, 1.8
# A summed slope of this many caps per member decides against the minimizers.
_DECISIVE_SHARE = 0.35
# A lane is split if this many caps, or this many per member, move its root over this distance.
_SPLIT_CAP_COUNT, _SPLIT_CAP_SHARE, _SPLIT_DISTANCE = 3, 0.2, 0.4
# Up to this count, one liar gives two distant members the majority, so those are a group. On a larger lane,
# two liars would only gain by passing for one.
_MAX_THIN_COUNT = 7
# Groups can conflict beyond this distance.
_CONFLICT_DISTANCE = 0.6
# Two groups that each have more than this share of the members are halves. A smaller group than the second
# share does not conflict with any majority.
_HALF_SHARE, _MINORITY_SHARE = 0.4, 0.15
# Halves that are closer than `_CONFLICT_DISTANCE` conflict if the summed cost is nearly flat over this
# distance. It exceeds the inner steps of the widest survey, because one group can have both knots of a step.
_FLAT_GAP_DISTANCE = 0.45
# The most that noise and rounding take a minimizer from an end of the range.
_MAX_END_DISTANCE = 0.2
# If the slope there rises by fewer caps per member, those curves have no minimizer in the range.
_FLAT_END_SHARE = 0.15
# Beyond its window, a linked lane's slope leads back with at least this many caps. Rows can still move the
# price out of the window, but a liar alone cannot.
_MIN_OUTER_SLOPE = 0.05


def apply_window(window: FloatArray, prices: FloatArray, slopes: FloatArray) -> FloatArray:
    """Return the solver's slopes at `prices`, in caps."""
    slopes = np.where(prices < window[0], np.minimum(slopes, -_MIN_OUTER_SLOPE), slopes)
    return np.where(prices > window[1], np.maximum(slopes, _MIN_OUTER_SLOPE), slopes)


@dataclass(frozen=True)
class WindowRule:
    """`slopes` are the sums at `points`, in caps. Locations are linear within `min_magnitudes`."""

    survey: Survey
    points: FloatArray
    slopes: FloatArray
    min_magnitudes: FloatArray

    def compute_window(self, has_radius: BooleanArray, direction: int = 0, widening: int = 0) -> FloatArray:
        """Return the lowest and the highest price.

        The other two arguments bound the window without any one member. A `direction` of 1 or -1 moves it as
        far as that can, and a `widening` of 1 or -1 makes it as wide or as narrow.
        """
        survey, spreads = self.survey, self.survey.compute_spreads(widening)
        factors = (
            np.clip(np.sqrt((survey.counts - (widening < 0)) / _BASE_COUNT), 1, _MAX_COUNT_FACTOR)
            * has_radius
        )
        max_radii = factors * BASE_RADIUS * compute_stretches(spreads)
        limits = self._locate_roots(_DECISIVE_SHARE * survey.counts, (1 + _DECISIVE_SHARE) * direction)
        centers = np.clip(survey.compute_quantiles(0.5, direction), *limits + SIGNS * _SPLIT_RADIUS)
        max_radii = np.where(self._find_split_lanes(-widening), factors * _SPLIT_RADIUS, max_radii)
        radii = _SPREAD_FACTOR * np.sqrt(np.maximum(np.square(spreads) - _NOISE_SPREAD * _NOISE_SPREAD, 0))
        pulls = SIGNS * (self._locate_roots(LIAR_BOUND_COUNT, direction)[::-1] - centers)
        radii = np.minimum(np.maximum(factors * np.maximum(radii, _MIN_RADIUS), pulls), max_radii)
        return convert_to_prices(centers + SIGNS * radii, self.min_magnitudes)

    def find_conflicts(self, is_flat: BooleanArray) -> BooleanArray:
        """Return the lanes on which the caps, and not the members' costs, would choose between two groups.

        The groups are distant halves, or the larger one has no minimizer inside the range, or most curves
        are too flat for the table.
        """
        survey = self.survey
        lower, upper = survey.locate_extremes(
            np.maximum(np.floor(_HALF_SHARE * survey.counts), LIAR_BOUND_COUNT)
        )
        slopes = interpolate_values(
            self.points, self.slopes, convert_to_prices((lower + upper) / 2, self.min_magnitudes)
        )
        has_halves = (upper - lower > _CONFLICT_DISTANCE) & (
            np.abs(slopes) < _DECISIVE_SHARE * survey.counts - 1e-9
        )
        levels = np.minimum(_SPLIT_CAP_COUNT, _SPLIT_CAP_SHARE * survey.counts)
        start, stop = np.clip(self._locate_roots(levels + 1e-9, 0), lower, upper)
        has_halves |= stop - start > _FLAT_GAP_DISTANCE
        ends = convert_to_locations(self.points[[0, -1]], self.min_magnitudes)
        is_at_end = SIGNS * (ends - survey.medians) <= _MAX_END_DISTANCE
        inner_prices = convert_to_prices(ends - SIGNS * 2 * _MAX_END_DISTANCE, self.min_magnitudes)
        rises = np.abs(self.slopes[[0, -1]] - interpolate_values(self.points, self.slopes, inner_prices))
        is_at_end &= rises < _FLAT_END_SHARE * survey.counts - 1e-9
        lower, upper = survey.locate_extremes(
            np.maximum(np.floor(_MINORITY_SHARE * survey.counts), LIAR_BOUND_COUNT)
        )
        lanes: BooleanArray = has_halves | (is_at_end.any(axis=0) | is_flat) & (
            upper - lower > _CONFLICT_DISTANCE
        )
        return lanes

    def _find_split_lanes(self, slack: int) -> BooleanArray:
        """Return where the summed cost is nearly flat between two distant groups."""
        levels = (
            np.minimum(_SPLIT_CAP_COUNT, _SPLIT_CAP_SHARE * self.survey.counts)
            + (1 + _SPLIT_CAP_SHARE) * slack
        )
        is_thin = self.survey.counts - (slack > 0) <= _MAX_THIN_COUNT
        extremes = self.survey.locate_extremes(np.where(is_thin, 1.0, LIAR_BOUND_COUNT) + (slack < 0))
        lower, upper = np.clip(self._locate_roots(levels, 0), *extremes)
        lanes: BooleanArray = upper - lower > _SPLIT_DISTANCE
        return lanes

    def _locate_roots(self, errors: FloatArray | float, level: float) -> FloatArray:
        return convert_to_locations(find_roots(self.points, self.slopes - level, errors), self.min_magnitudes)
