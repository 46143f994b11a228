"""The public prices, knots and cap of each lane's table. They depend only on the catalog and the history.

With hints, the table is fine around the previous price and coarse elsewhere, and its slopes are in the
members' own unit. Without, it is a grid over the whole range, and every curve is scaled to a steepness of 1.
"""

from dataclasses import dataclass

import numpy as np

from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.price_table.axis import convert_to_locations, convert_to_prices
from peermean.statistics.price_table.statement import TableFormat, choose_level_count
from peermean.statistics.spec import BooleanArray, FloatArray

BASE_RADIUS = 0.28
"""The distance of locations that a lane's stretch multiplies."""
EXCESS_CAP, FAR_SLOPE_CAP = 20, 3
"""The largest excess, and the largest of `Curves.far_slopes`, in caps."""
FLAT_KNOT_COUNT = 2
"""This many of the steepness knots from a hint are far below its unit."""

# In radii from the center. A small catalog affords more points, which follow larger moves.
_OFFSETS, _LONG_OFFSETS = (0.42, 0.85, 1.35, 2.1, 3.4), (0.42, 0.85, 1.35, 1.9, 2.6, 3.6, 5.4)
_EXCESS_OFFSETS = (0.35, 1.1, 2.6)
# A busy lane's price has less noise, and needs fewer points.
_BUSY_FINE_POINT_COUNT, _FINE_POINT_COUNT, _LONG_FINE_POINT_COUNT = 12, 17, 26
# The middle of such a step is under 0.5% from both ends.
_FINE_STEP = 0.0098
_MAX_MIDPOINT_COUNT = 40
# In units. Curves count with at least the first steepness, so the table survives a fall of the unit.
_STEEPNESS_KNOTS = np.array([1 / 8, 0.32, 0.65, 1.15, 2.2, 6, 20, 100])
_STEEPNESS_GRID_STEP = 0.9
# The cap in units on a lane with this many members. It grows with the square root of their number.
_CAP_FACTOR, _BASE_COUNT = 1.38, 17
# A grid's cap is lower, because a liar also has a part in the shift for the weights.
_GRID_CAP = 1.3
# In caps. A steeper curve would show its minimizer as a step in the summed table.
_MAX_STEEPNESS = 3
_MAX_LEVEL_COUNT, _MAX_GRID_LEVEL_COUNT = 31, 15
_SHORT_LEVEL_COUNT, _SHORT_KNOT_COUNT = 7, 13
# A grid's table has two points per knot of the survey, or this many beyond one per knot.
_MAX_EXTRA_POINT_COUNT = 35
# The largest distance between a grid's knots. A range that needs more gets a wider linear part around 0.
_MAX_GRID_STEP = 0.2


@dataclass(frozen=True)
class Hints:
    """What the topic's history says about each lane. A wrong hint widens the bounds, and makes none false.

    `units` are the typical steepness, and `stretches` the minimizers' spread over an ordinary one, from 1.
    """

    centers: FloatArray
    min_magnitudes: FloatArray
    stretches: FloatArray
    counts: FloatArray
    units: FloatArray
    prices: FloatArray


@dataclass(frozen=True)
class TableParameters:
    """A curve is scaled to a steepness within the two rows of `steepness_limits`, and then cut to `caps`."""

    format: TableFormat
    bounds: FloatArray
    points: FloatArray
    excess_points: FloatArray
    minimizer_knots: FloatArray
    steepness_knots: FloatArray
    steepness_limits: FloatArray
    caps: FloatArray
    has_midpoint_prices: BooleanArray | bool = True
    """The middle of a fine step halves the tolerance. On a busy lane, a jump by a step is too large."""


def create_hinted_format(capacity: int, is_long: bool, is_busy: bool = False) -> TableFormat:
    offsets, excess_offsets = _list_offsets(is_long)
    fine_count = (
        _LONG_FINE_POINT_COUNT if is_long else _BUSY_FINE_POINT_COUNT if is_busy else _FINE_POINT_COUNT
    )
    return TableFormat(
        True,
        len(offsets) - 1 + fine_count,
        len(excess_offsets),
        choose_level_count(capacity, _MAX_LEVEL_COUNT),
        len(offsets),
        len(_STEEPNESS_KNOTS),
    )


def create_grid_format(
    capacity: int, knot_count: int, steepness_range: tuple[float, float], is_short: bool
) -> TableFormat:
    """The survey has `knot_count` knots. A huge catalog needs a table that `is_short`."""
    step_count = int(compute_logarithms(steepness_range[1] / steepness_range[0]) / _STEEPNESS_GRID_STEP) + 1
    if is_short:
        return TableFormat(
            False,
            knot_count - 2,
            knot_count // 4,
            _SHORT_LEVEL_COUNT,
            knot_count,
            min(step_count + 1, _SHORT_KNOT_COUNT),
        )
    point_count = knot_count + min(knot_count - 2, _MAX_EXTRA_POINT_COUNT)
    level_count = choose_level_count(capacity, _MAX_GRID_LEVEL_COUNT)
    return TableFormat(False, point_count, point_count // 2, level_count, knot_count, step_count + 1)


def place_hinted_table(table_format: TableFormat, bounds: FloatArray, hints: Hints) -> TableParameters:
    is_long = table_format.excess_point_count > 2 * len(_EXCESS_OFFSETS)
    offsets, excess_offsets = _list_offsets(is_long)
    fine_count = table_format.point_count - len(offsets) + 1
    fine_offsets = _FINE_STEP * (np.arange(fine_count)[:, np.newaxis] - (fine_count - 1) / 2)

    def place_points(centers: FloatArray, distances: FloatArray) -> FloatArray:
        locations = convert_to_locations(centers, hints.min_magnitudes) + distances
        return convert_to_prices(locations, hints.min_magnitudes)

    radii = BASE_RADIUS * hints.stretches
    knots = place_points(hints.centers, offsets * radii)
    coarse_points = np.delete(knots, len(knots) // 2, 0)  # The fine points are usually around the center.
    points = np.sort(np.vstack([coarse_points, place_points(hints.prices, fine_offsets)]), axis=0)
    caps = _compute_cap_factors(hints.counts) * hints.units
    steepness_knots = _STEEPNESS_KNOTS[:, np.newaxis] * hints.units
    return TableParameters(
        table_format,
        bounds,
        np.clip(points, *bounds),
        np.clip(place_points(hints.centers, excess_offsets * radii), *bounds),
        knots,
        steepness_knots,
        np.stack([steepness_knots[0], _MAX_STEEPNESS * caps]),
        caps,
        hints.counts <= _MAX_MIDPOINT_COUNT,
    )


def place_grid_table(
    table_format: TableFormat, bounds: FloatArray, min_magnitude: float, steepness_range: tuple[float, float]
) -> TableParameters:
    """The survey has a knot beyond each end of the range, for the minimizers that noise took there."""
    ones, step_count = np.ones(bounds.shape[1]), table_format.minimizer_knot_count - 3
    magnitudes = min_magnitude * ones
    while True:
        start, stop = convert_to_locations(bounds, magnitudes)
        is_coarse = stop - start > _MAX_GRID_STEP * step_count
        if not is_coarse.any():
            break
        magnitudes[is_coarse] *= 2

    def place_points(fractions: FloatArray) -> FloatArray:
        return convert_to_prices(
            start + fractions[:, np.newaxis] * np.maximum(stop - start, 1e-6), magnitudes
        )

    def divide_range(point_count: int) -> FloatArray:
        inner_points = place_points(np.arange(1, point_count - 1) / (point_count - 1))
        return np.vstack([bounds[0], np.clip(inner_points, *bounds), bounds[1]])

    (min_steepness, max_steepness), knot_count = steepness_range, table_format.steepness_knot_count
    exponents = compute_logarithms(max_steepness / min_steepness) * (
        np.arange(knot_count) / (knot_count - 1) - 1
    )
    return TableParameters(
        table_format,
        bounds,
        divide_range(table_format.point_count),
        divide_range(table_format.excess_point_count),
        place_points(np.arange(-1, step_count + 2) / step_count),
        max_steepness * compute_exponentials(exponents)[:, np.newaxis] * ones,
        np.stack([ones, ones]),
        _GRID_CAP * ones,
    )


def _list_offsets(is_long: bool) -> tuple[FloatArray, ...]:
    """Return columns with the offsets of the coarse points and of the excess points."""
    coarse = np.array(_LONG_OFFSETS if is_long else _OFFSETS)
    excess = coarse if is_long else np.array(_EXCESS_OFFSETS)
    columns = (
        np.concatenate([-coarse[::-1], [0], coarse]),
        np.concatenate([-excess[::-1], excess]),
    )
    return tuple(column[:, np.newaxis] for column in columns)


def _compute_cap_factors(counts: FloatArray) -> FloatArray:
    factors: FloatArray = _CAP_FACTOR * np.sqrt(np.clip(counts / _BASE_COUNT, 0.5, 16))
    return factors
