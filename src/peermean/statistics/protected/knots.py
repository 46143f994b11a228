"""Divides each lane's costs into segments, and the lanes into classes with one vector format each.

A lane with a band has a *core* of finely divided segments around its center, and coarse outer segments. A
lane without one has a grid over its whole range. A member contributes one *level*: the number of steps
below its cost, counted through all segments.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from peermean.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    WeightName,
    compute_half_widths,
    compute_min_magnitudes,
    compute_powers,
    count_tiers,
    list_weight_ranges,
)
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

# A smaller catalog affords more segments, which follow larger moves.
_SMALL_LANE_COUNT = 500
# The outer knots, relative to the edge of the core.
_SHORT_RATIOS = (1.27, 1.82)
_MEDIUM_RATIOS = (1.14, 1.3, 1.55, 1.85, 2.7)
_LONG_RATIOS = (1.14, 1.3, 1.55, 1.85, 2.4, 3.4)
# Up to this peak count, a folded band is sized for the contributors that fit in one element.
_MAX_COMPACT_PEAK_COUNT, _COMPACT_CAPACITY = 80, 106
_PRICE_SEGMENT_COUNT = 6
# A penalty multiplies a liar's effect on the price, and a narrower band offsets that.
_PENALTY_WIDTH_FACTOR = 0.88
_RANGE_TOLERANCE = 0.08

# The ratio of adjacent grid knots, and the largest one at the low end of a range with too few knots.
_GRID_RATIO, _COARSE_GRID_RATIO = 1.18, 2.7
# The waves of `tiers` need a period that is wider than a lane's costs.
_MIN_WEIGHTED_GRID_RATIO = 1.12
_GRID_SIZES = (18, 24, 36, 54, 84, 162)
_MAX_GRID_SEGMENTS, _MIN_LIMITED_GRID_SIZE = 84_000, 54


@dataclass(frozen=True)
class LaneFormat:
    """`steps` has the step count of each segment: 2^k - 1, and 1 in the first and the last segment.

    The sums of a lane are readable if it has at most `capacity` contributors. `core` is empty for a grid.
    """

    steps: tuple[int, ...]
    core: range
    capacity: int
    cap_counts: tuple[tuple[WeightName, int], ...]
    """Under how many caps a member sends each kind of weight."""
    has_slopes: bool
    is_folded: bool

    @property
    def has_public_count(self) -> bool:
        """Whether the lane's counter has all contributors, or only those between the outermost knots."""
        return self.is_folded or not self.core

    @property
    def weight_steps(self) -> int:
        return 7 if self.core else 3

    def count_products(self, name: WeightName) -> int:
        """A weight multiplies a grid's two waves, or the core's segments. Slopes include their steepness."""
        return len(self.core) * (name == "volume") if self.core else 2


@dataclass(frozen=True)
class LaneClass:
    """The catalog indexes `lanes`. `prices` has a row per knot, ascends strictly and may exceed `bounds`."""

    format: LaneFormat
    lanes: IntegerArray
    prices: FloatArray
    bounds: FloatArray
    min_magnitudes: FloatArray
    width_factor: float = 1
    """Multiplies the half-widths that follow from the counts."""

    @cached_property
    def knots(self) -> FloatArray:
        knots: FloatArray = np.minimum(np.maximum(self.prices, self.bounds[0]), self.bounds[1])
        return knots

    @cached_property
    def widths(self) -> FloatArray:
        return self.knots[1:] - self.knots[:-1]

    @cached_property
    def steps(self) -> FloatArray:
        return np.array(self.format.steps, np.float64)[:, np.newaxis]

    @property
    def core_rows(self) -> slice:
        return slice(self.format.core.start, self.format.core.stop)

    def compute_band_ends(self, centers: FloatArray, counts: FloatArray) -> FloatArray:
        """Return the two ends of the core of a band around `centers`."""
        half_widths = self.width_factor * compute_half_widths(counts)
        offsets = _compute_band_offsets(half_widths, (), 1, _find_signed_ranges(self.bounds))
        return np.clip(centers + offsets * self.compute_magnitudes(centers), *self.bounds)

    def count_distant_members(
        self, centers: FloatArray, counts: FloatArray, segments: FloatArray
    ) -> FloatArray:
        """Return how many members a band around `centers` would have well outside one end of its core."""
        offsets = _compute_band_offsets(
            compute_half_widths(counts), _SHORT_RATIOS[:1], 1, _find_signed_ranges(self.bounds)
        )
        ends = centers + offsets * self.compute_magnitudes(centers)
        # Members in one step around the center may differ only in their rounding.
        is_counted = (self.steps > 1) | (self.knots[1:] <= centers) | (self.knots[:-1] >= centers)
        below, above = (
            add_rows(np.diff(np.clip(self.knots, start, stop), axis=0) * rows * is_counted) / (stop - start)
            for (start, stop), rows in ((ends[:2], counts - segments), (ends[2:], segments))
        )
        distant_counts: FloatArray = np.maximum(below, above)
        return distant_counts

    def compute_magnitudes(self, costs: FloatArray) -> FloatArray:
        return np.maximum(np.abs(costs), self.min_magnitudes)

    def locate_costs(self, costs: FloatArray) -> FloatArray:
        """Return the fractional level of each cost."""
        offsets = costs - self.knots[:-1]
        is_above = offsets >= self.widths
        # Where the range cuts an outermost segment, a cost that noise may have taken beyond it is inside.
        tolerances = _RANGE_TOLERANCE * np.abs(costs)
        is_above[0] |= (self.widths[0] == 0) & (offsets[0] >= -tolerances)
        shares = np.maximum(np.minimum(offsets / np.maximum(self.widths, 1e-9), 1), is_above)
        shares[-1] *= (self.widths[-1] > 0) | (offsets[-1] > tolerances)
        return add_rows(shares * self.steps)

    def compute_shares(self, levels: IntegerArray) -> FloatArray:
        """Return the share of each segment that lies below `levels`."""
        return np.clip((levels - np.cumsum(self.steps, axis=0)) / self.steps + 1, 0, 1)

    def integrate_shares(self, shares: FloatArray) -> FloatArray:
        """Return the mean of the costs whose mean shares are `shares`."""
        means: FloatArray = self.knots[0] + add_rows(self.widths * shares)
        return means


def add_rows(rows: FloatArray) -> FloatArray:
    """Add in order. `np.sum` leaves the order to the implementation."""
    total: FloatArray = sum(rows[1:], rows[0])
    return total


def classify_lanes(spec: SessionSpec, member_count: int, bands: Bands) -> list[LaneClass]:
    bounds, min_magnitudes = spec.bounds.astype(np.float64), compute_min_magnitudes(spec)
    has_penalty = spec.objective is not None and spec.objective.below_cost_penalty != 1
    width_factor = _PENALTY_WIDTH_FACTOR if has_penalty else 1
    half_widths = width_factor * compute_half_widths(bands.counts)
    classes = []
    for is_selected, ratios, lane_format in _list_band_formats(spec, member_count, bands):
        if len(lanes := np.flatnonzero(is_selected & bands.has_band)):
            centers, is_signed = bands.centers[lanes], _find_signed_ranges(bounds)[lanes]
            offsets = _compute_band_offsets(half_widths[lanes], ratios, len(lane_format.core), is_signed)
            prices = centers + offsets * np.maximum(np.abs(centers), min_magnitudes[lanes])
            classes.append(
                LaneClass(
                    lane_format, lanes, prices, bounds.take(lanes, 1), min_magnitudes[lanes], width_factor
                )
            )
    for lanes, even_size in _list_grid_sizes(bounds, np.flatnonzero(~bands.has_band)):
        lane_bounds = bounds.take(lanes, 1)
        # Ranks need the exact segments. On a linear grid or a finer one, honest members would cancel.
        needs_exact_sums = spec.needs_buckets or _find_signed_ranges(lane_bounds).any()
        is_folded = spec.lane_count > _SMALL_LANE_COUNT and not needs_exact_sums
        size, ranges = even_size - is_folded, list_weight_ranges(spec)
        min_ratio = _GRID_RATIO if is_folded else _MIN_WEIGHTED_GRID_RATIO if ranges else 1
        cap_counts = tuple((name, count_tiers(ends, is_folded)) for name, ends in ranges.items())
        lane_format = LaneFormat(
            (1,) * size, range(0), member_count, cap_counts, spec.needs_curves, is_folded
        )
        prices = _compute_grid(lane_bounds, size, min_ratio)
        classes.append(
            LaneClass(lane_format, lanes, prices, lane_bounds, min_magnitudes[lanes], width_factor)
        )
    return classes


def _list_band_formats(
    spec: SessionSpec, member_count: int, bands: Bands
) -> Iterator[tuple[BooleanArray | bool, tuple[float, ...], LaneFormat]]:
    """Yield the lanes and the outer ratios of each format."""
    cap_counts = tuple((name, 1) for name in list_weight_ranges(spec))
    is_small = spec.lane_count <= _SMALL_LANE_COUNT
    has_table = spec.objective is not None and spec.objective.is_tabulated
    is_folded = not (is_small or has_table or spec.needs_buckets)
    ratios = _SHORT_RATIOS if is_folded else _LONG_RATIOS if is_small else _MEDIUM_RATIOS

    def create_format(core_steps: tuple[int, ...], capacity: int = member_count) -> LaneFormat:
        outer_steps, core = (1,) * len(ratios), range(len(ratios), len(ratios) + len(core_steps))
        steps = outer_steps + core_steps + outer_steps
        return LaneFormat(steps, core, capacity, cap_counts, spec.needs_curves, is_folded)

    if is_folded:
        is_compact = (bands.peak_counts <= _MAX_COMPACT_PEAK_COUNT) | (member_count <= _COMPACT_CAPACITY)
        yield is_compact, ratios, create_format((15,), min(member_count, _COMPACT_CAPACITY))
        yield ~is_compact, ratios, create_format((31,))
    elif spec.needs_buckets:
        yield True, ratios, create_format((1,) * spec.bucket_count)
    else:
        yield True, ratios, create_format((3,) * _PRICE_SEGMENT_COUNT if has_table else (31,))


def _find_signed_ranges(bounds: FloatArray) -> BooleanArray:
    """Return the ranges of which over a sixteenth is negative. Their knots are spaced linearly."""
    is_signed: BooleanArray = -16 * bounds[0] > bounds[1] - bounds[0]
    return is_signed


def _compute_band_offsets(
    half_widths: FloatArray, ratios: tuple[float, ...], core_count: int, is_signed: BooleanArray
) -> FloatArray:
    """Return each knot's relative distance from the center. Costs that can be negative get symmetric ones."""
    upper_edges = 1 + half_widths
    roots = np.sqrt(np.sqrt(upper_edges))
    # The power -11/8 makes the core about symmetric, and keeps it positive.
    lower_edges = 1 / (upper_edges * roots * np.sqrt(roots))
    factors = np.array([1, *ratios])[:, np.newaxis]
    upper = upper_edges * factors - 1
    lower = np.where(is_signed, -upper, lower_edges / factors - 1)
    fractions = np.arange(1, core_count)[:, np.newaxis] / core_count
    return np.vstack([lower[::-1], lower[0] + fractions * (upper[0] - lower[0]), upper])


def _list_grid_sizes(bounds: FloatArray, lanes: IntegerArray) -> Iterator[tuple[IntegerArray, int]]:
    """Yield at most two classes, because each takes its own rows of the proof."""
    if not len(lanes):
        return
    minimums, maximums = bounds[:, lanes]
    reaches = np.cumprod(np.full(_GRID_SIZES[-1], _GRID_RATIO))[np.array(_GRID_SIZES[:-1]) - 3]
    indexes = np.searchsorted(reaches, (maximums + MIN_MAGNITUDE) / (np.abs(minimums) + MIN_MAGNITUDE))
    indexes[_find_signed_ranges(bounds)[lanes]] = 2
    if (indexes == 0).any():
        yield lanes[indexes == 0], _GRID_SIZES[0]
    if wide_count := int(np.count_nonzero(indexes)):
        max_size = max(_MAX_GRID_SEGMENTS // wide_count, _MIN_LIMITED_GRID_SIZE)
        yield lanes[indexes > 0], max(size for size in _GRID_SIZES[: indexes.max() + 1] if size <= max_size)


def _compute_grid(bounds: FloatArray, size: int, min_ratio: float) -> FloatArray:
    """Return geometric knots, or linear ones for negative costs. The first and last are outside the range."""
    minimums, maximums = bounds[0], np.maximum(bounds[1], bounds[0] + 1)
    is_linear, offsets = _find_signed_ranges(bounds), np.maximum(-4 * minimums, MIN_MAGNITUDE)
    starts = minimums + offsets
    stops = starts + (maximums - minimums)
    ratios = np.clip(compute_powers(stops / starts, 1 / (size - 2)), min_ratio, _GRID_RATIO)
    coarse_powers = np.cumprod(np.full(size, _COARSE_GRID_RATIO))
    prices = np.zeros((size + 1, len(starts)))
    for row in range(size - 2, 1, -1):
        stops = stops / ratios
        prices[row] = np.minimum(stops, starts * coarse_powers[row - 2]) - offsets
    if is_linear.any():
        fractions = np.arange(-1, size)[:, np.newaxis] / (size - 2)
        prices[:, is_linear] = minimums[is_linear] + fractions * (maximums - minimums)[is_linear]
    prices[1], prices[-2] = minimums, maximums
    # Knots that `min_ratio` has pushed below the range.
    is_below, substitutes = prices <= minimums, minimums.copy()
    for row in np.flatnonzero(is_below.any(axis=1))[::-1].tolist():
        np.copyto(prices[row], substitutes, where=is_below[row])
        substitutes -= is_below[row]
    prices[0], prices[-1] = 2 * prices[1] - prices[2], 2 * prices[-2] - prices[-3]
    return prices
