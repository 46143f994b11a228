"""Divides each lane's costs into segments, and the lanes into classes with one vector format each.

A lane with a band has a *core* of finely divided segments around its center, and coarse outer segments. A
lane without one has a grid over its whole range, and a *provisional* band is a finer part of that. A member
contributes one *level*: the number of steps below its cost, counted through all segments.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, partial

import numpy as np

from peermean.statistics.price_table.parameters import create_grid_format, create_hinted_format
from peermean.statistics.price_table.statement import TableFormat
from peermean.statistics.protected.bands import (
    MIN_MAGNITUDE,
    Bands,
    WeightName,
    compute_half_widths,
    compute_min_magnitudes,
    compute_powers,
    count_tiers,
    get_unit_name,
    has_price_table,
    list_weight_ranges,
)
from peermean.statistics.protected.geometry import (
    compute_band_prices,
    compute_fractional_levels,
    compute_grid_prices,
    compute_mirrored_prices,
    count_members_beyond,
    integrate_segments,
)
from peermean.statistics.protected.member_curves import compute_steepness_range
from peermean.statistics.protected.volume_survey import count_volume_knots
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.channels import compute_counter_multipliers

# A smaller catalog affords more segments, which follow larger moves.
_SMALL_LANE_COUNT = 500
# The outer knots, relative to the edge of the core.
_SHORT_RATIOS = (1.27, 1.82)
_MEDIUM_RATIOS = (1.14, 1.3, 1.55, 1.85, 2.7)
_LONG_RATIOS = (1.14, 1.3, 1.55, 1.85, 2.4, 3.4)
# Up to each peak count, a folded band is sized for this many contributors. Its sums then fit in one element,
# or those of a price table in fewer.
_CAPACITIES, _TABLE_CAPACITIES = {80: 106}, {40: 63, 140: 210}
# A quartile is the mean cost of this share of the members around it, so that it moves continuously.
_QUARTILE_WINDOW = 0.3

# A band shows how many costs are beyond its outermost knots by each of these multiples of their magnitude,
# unless the range ends within `_MIN_TAIL_RATIO` of them. Only the margin uses that.
TAIL_RATIOS, _MIN_TAIL_RATIO = (0.4, 2, 8), 1.5

# A provisional band divides this many segments of the grid into this many parts each.
_FINE_SEGMENT_COUNT, _FINE_STEP_COUNT = 5, 3
# The ratio of adjacent grid knots.
_GRID_RATIO = 1.18
# The waves of `tiers` need a period that is wider than a lane's costs.
_MIN_WEIGHTED_GRID_RATIO = 1.12
_MIN_MIRRORED_GRID_RATIO = 1.001
# The last size covers every valid range from 0.
_GRID_SIZES = (18, 24, 36, 54, 72, 84, 108, 132, 180)
# The largest ratio of a range's ends that each size but the last covers.
_GRID_REACHES = np.cumprod(np.full(_GRID_SIZES[-1], _GRID_RATIO))[np.array(_GRID_SIZES[:-1]) - 3]
# The segments of all wide lanes together, unless the minimum size gives more.
_MAX_GRID_SEGMENTS, _MIN_LIMITED_GRID_SIZE = 1_440_000, 54
# A catalog whose lanes would have more segments together keeps the plain grid for its provisional bands.
_MAX_FINE_SEGMENTS = 2_400_000
# The caps of one kind of weight on all lanes with a price table. This keeps every dealing within a frame.
_MAX_TABLE_TIERS = 150_000
# So does this limit on their other elements. In sums of one bit, a lane's table and level take at most the
# second number per segment, plus the third.
_MAX_TABLE_ELEMENTS, _TABLE_SUMS_PER_SEGMENT, _TABLE_SUMS_PER_LANE = 1_850_000, 7, 32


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
    is_folded: bool
    fine_rows: range = range(0)
    """The segments of a grid that a provisional band has divided into thirds."""
    tail_count: int = 0
    """How many of `TAIL_RATIOS` a band compares a cost with."""
    table: TableFormat | None = None
    volume_knot_count: int = 1
    """The size of the histogram of volumes, from which a weighted price's margin derives."""
    has_distant_volumes: bool = False
    """Only outcome format 5 sets it, because that sum shows where the largest carriers are."""

    @property
    def distant_threshold_count(self) -> int:
        """A band repeats the volumes' thresholds but the lowest, for the members far from its center."""
        return max(self.volume_knot_count - 2, 0) if self.core and self.has_distant_volumes else 0

    @property
    def grid_positions(self) -> FloatArray:
        """The position of each knot of a grid, in undivided segments."""
        thirds = [1 if row in self.fine_rows else _FINE_STEP_COUNT for row in range(len(self.steps))]
        positions: FloatArray = np.cumsum([0.0, *thirds]) / _FINE_STEP_COUNT
        return positions

    @property
    def has_public_count(self) -> bool:
        """Whether the lane's counter has all contributors, or only those between the outermost knots."""
        return self.is_folded or not self.core

    @property
    def weight_steps(self) -> int:
        return 7 if self.core else 3

    @property
    def product_count(self) -> int:
        """A weight multiplies the core's segments, or a grid's two waves."""
        return len(self.core) or 2


@dataclass(frozen=True, eq=False)
class LaneClass:
    """The catalog indexes `lanes`. `prices` has a row per knot, ascends strictly and may exceed `bounds`."""

    format: LaneFormat
    lanes: IntegerArray
    prices: FloatArray
    bounds: FloatArray
    min_magnitudes: FloatArray

    @property
    def knots(self) -> FloatArray:
        return _compute_segments(self)[0]

    @property
    def widths(self) -> FloatArray:
        return _compute_segments(self)[1]

    @cached_property
    def steps(self) -> FloatArray:
        return np.array(self.format.steps, np.float64)[:, np.newaxis]

    @property
    def outermost_magnitudes(self) -> FloatArray:
        return self.compute_magnitudes(np.maximum(-self.prices[0], self.prices[-1]))

    @property
    def core_rows(self) -> slice:
        return slice(self.format.core.start, self.format.core.stop)

    def select_lanes(self, is_selected: BooleanArray, lane_format: LaneFormat) -> "LaneClass":
        if is_selected.all():
            return LaneClass(lane_format, self.lanes, self.prices, self.bounds, self.min_magnitudes)
        prices, bounds, min_magnitudes = (
            item.compress(is_selected, -1) for item in (self.prices, self.bounds, self.min_magnitudes)
        )
        return LaneClass(lane_format, self.lanes[is_selected], prices, bounds, min_magnitudes)

    def compute_band_ends(self, centers: FloatArray, counts: FloatArray) -> FloatArray:
        """Return the two ends of the core of a band around `centers`."""
        half_widths = compute_half_widths(counts)
        return np.clip(self._compute_band(centers, half_widths, ()), *self.bounds)

    def count_distant_members(
        self, centers: FloatArray, counts: FloatArray, segments: FloatArray
    ) -> FloatArray:
        """Return how many members a band around `centers` would have well outside one end of its core."""
        ends = self._compute_band(centers, compute_half_widths(counts), _SHORT_RATIOS[:1])
        return count_members_beyond(self.knots, self.steps.ravel(), ends, centers, counts, segments)

    def compute_magnitudes(self, costs: FloatArray) -> FloatArray:
        return np.maximum(np.abs(costs), self.min_magnitudes)

    def compute_tail_distances(self) -> FloatArray:
        ratios = np.array(TAIL_RATIOS[: self.format.tail_count], np.float64)[:, np.newaxis]
        distances: FloatArray = ratios * self.outermost_magnitudes
        return distances

    def count_exceeded_tails(self, costs: FloatArray) -> IntegerArray:
        distances = np.maximum(self.prices[0] - costs, costs - self.prices[-1])
        counts: IntegerArray = (distances > self.compute_tail_distances()).sum(axis=0)
        return counts

    def locate_costs(self, costs: FloatArray) -> FloatArray:
        """Return the fractional level of each cost."""
        return compute_fractional_levels(
            self.prices, self.bounds, self.steps.ravel(), np.ascontiguousarray(costs, np.float64)
        )

    def compute_shares(self, levels: IntegerArray) -> FloatArray:
        """Return the share of each segment that lies below `levels`."""
        return np.clip((levels - np.cumsum(self.steps, axis=0)) / self.steps + 1, 0, 1)

    def integrate_shares(self, shares: FloatArray) -> FloatArray:
        """Return the mean of the costs whose mean shares are `shares`."""
        if shares.shape != (len(self.steps), len(self.lanes)):
            raise ValueError(
                f"shares has shape {shares.shape}, expected a row per segment and a column per lane"
            )
        return integrate_segments(self.knots, np.ascontiguousarray(shares))

    def estimate_quantiles(self, shares: FloatArray, share_above: float) -> FloatArray:
        return self.integrate_shares(np.clip((shares - share_above) / _QUARTILE_WINDOW + 0.5, 0, 1))

    def _compute_band(
        self, centers: FloatArray, half_widths: FloatArray, ratios: tuple[float, ...]
    ) -> FloatArray:
        is_signed = _find_symmetric_bands(self.bounds, centers, self.min_magnitudes)
        factors = np.array([1.0, *ratios])
        return compute_band_prices(centers, self.min_magnitudes, half_widths, is_signed, factors, 1)


@lru_cache(maxsize=16)
def _compute_segments(lane_class: LaneClass) -> tuple[FloatArray, FloatArray]:
    """Return the knots and their distances. The layouts of 40 open sessions would retain 22 MB of them."""
    knots = np.minimum(np.maximum(lane_class.prices, lane_class.bounds[0]), lane_class.bounds[1])
    return knots, knots[1:] - knots[:-1]


def add_rows(rows: FloatArray) -> FloatArray:
    """Add in order. `np.sum` leaves the order to the implementation."""
    total: FloatArray = sum(rows[1:], rows[0])
    return total


def classify_lanes(spec: SessionSpec, member_count: int, bands: Bands) -> list[LaneClass]:
    bounds, min_magnitudes = spec.bounds.astype(np.float64), compute_min_magnitudes(spec)
    half_widths, band_magnitudes = (
        compute_half_widths(bands.counts),
        bands.scale_min_magnitudes(min_magnitudes),
    )
    is_signed = _find_symmetric_bands(bounds, bands.centers, band_magnitudes)
    size_limit = _compute_size_limit(spec, member_count)
    classes: list[LaneClass] = []
    for is_selected, ratios, lane_format in _list_band_formats(spec, member_count, bands):
        if len(lanes := np.flatnonzero(is_selected & bands.has_core)):
            columns = bands.centers[lanes], band_magnitudes[lanes], half_widths[lanes], is_signed[lanes]
            prices = compute_band_prices(*columns, np.array([1.0, *ratios]), len(lane_format.core))
            band = LaneClass(lane_format, lanes, prices, bounds.take(lanes, 1), band_magnitudes[lanes])
            classes += [band] if size_limit == _GRID_SIZES[0] else _split_by_tail(band)
    for all_lanes, size in _list_grid_sizes(bounds, np.flatnonzero(~bands.has_core), size_limit):
        for has_history in (False, True):
            if not len(lanes := all_lanes[bands.has_band[all_lanes] == has_history]):
                continue
            create_grid = partial(
                _create_grid, spec, member_count, lanes, bounds.take(lanes, 1), min_magnitudes[lanes], size
            )
            # Together with the sums of weights, divided segments would reveal too much to subtraction.
            is_divided = has_history and not (list_weight_ranges(spec) or has_price_table(spec))
            grid = _divide_grid(create_grid(can_fold=False), bands.centers[lanes]) if is_divided else None
            if grid is None or len(grid.format.steps) > min(
                size_limit, _MAX_FINE_SEGMENTS // spec.lane_count
            ):
                grid = create_grid(can_fold=spec.lane_count > _SMALL_LANE_COUNT)
            classes += _split_by_hints(grid, has_history & (bands.get_caps(get_unit_name(spec))[lanes] > 0))
    return (
        list(map(_add_far_slopes, classes)) if has_price_table(spec) and _has_linked_lanes(spec) else classes
    )


def _has_linked_lanes(spec: SessionSpec) -> bool:
    objective = spec.objective
    return bool(
        objective and (objective.couplings or any(len(row.terms) > 1 for row in objective.constraints))
    )


def _add_far_slopes(lane_class: LaneClass) -> LaneClass:
    table = lane_class.format.table and replace(lane_class.format.table, has_far_slopes=True)
    return replace(lane_class, format=replace(lane_class.format, table=table))


def _split_by_tail(band: LaneClass) -> Iterator[LaneClass]:
    reaches = np.maximum(band.prices[0] - band.bounds[0], band.bounds[1] - band.prices[-1])
    has_tail = reaches > _MIN_TAIL_RATIO * band.outermost_magnitudes
    for tail_count, is_selected in ((0, ~has_tail), (len(TAIL_RATIOS), has_tail)):
        if is_selected.any():
            yield band.select_lanes(is_selected, replace(band.format, tail_count=tail_count))


def _split_by_hints(grid: LaneClass, has_hints: BooleanArray) -> Iterator[LaneClass]:
    """A provisional band can have a table with hints, whose slopes include the weights."""
    has_hints = has_hints & (grid.format.table is not None)
    if not has_hints.all():
        yield grid.select_lanes(~has_hints, grid.format)
    if has_hints.any():
        table = create_hinted_format(grid.format.capacity, is_long=False)
        yield grid.select_lanes(has_hints, replace(grid.format, cap_counts=(), table=table))


def _compute_size_limit(spec: SessionSpec, member_count: int) -> int:
    if not has_price_table(spec):
        return _MAX_FINE_SEGMENTS
    sum_count = _MAX_TABLE_ELEMENTS * len(compute_counter_multipliers(member_count)[:3]) // spec.lane_count
    return max((sum_count - _TABLE_SUMS_PER_LANE) // _TABLE_SUMS_PER_SEGMENT, _GRID_SIZES[0])


def _create_grid(
    spec: SessionSpec,
    member_count: int,
    lanes: IntegerArray,
    bounds: FloatArray,
    min_magnitudes: FloatArray,
    even_size: int,
    can_fold: bool,
) -> LaneClass:
    # Ranks need the exact segments, and tables finer tiers. With both signs or on a finer grid, honest
    # members would cancel.
    has_both_signs = _find_mirrored_ranges(bounds)
    is_folded = can_fold and not (spec.needs_buckets or has_price_table(spec) or has_both_signs.any())
    size, ranges = even_size - is_folded, list_weight_ranges(spec)
    min_ratio = _GRID_RATIO if is_folded else _MIN_WEIGHTED_GRID_RATIO if ranges else 1
    max_count = _MAX_TABLE_TIERS // spec.lane_count if has_price_table(spec) else size
    cap_counts = tuple((name, min(count_tiers(ends, is_folded), max_count)) for name, ends in ranges.items())
    table = _create_table_format(spec, member_count, even_size) if has_price_table(spec) else None
    lane_format = LaneFormat(
        (1,) * size,
        range(0),
        member_count,
        cap_counts,
        is_folded,
        table=table,
        volume_knot_count=count_volume_knots(spec, has_band=False),
    )
    prices = _compute_grid(bounds, size, min_ratio)
    if has_both_signs.any():
        prices = np.where(has_both_signs, _compute_mirrored_grid(bounds, size, min_ratio), prices)
    return LaneClass(lane_format, lanes, prices, bounds, min_magnitudes)


def _create_table_format(spec: SessionSpec, member_count: int, size: int) -> TableFormat:
    """Return the price table of a grid with `size` segments."""
    is_short = _compute_size_limit(spec, member_count) == _GRID_SIZES[0]
    return create_grid_format(member_count, size + 1, compute_steepness_range(spec), is_short)


def _divide_grid(grid: LaneClass, centers: FloatArray) -> LaneClass:
    """Divide the segments around `centers`. Empty segments beyond the range give them the same rows."""
    size = len(grid.format.steps)
    starts = (grid.prices[1:-1] <= centers).sum(axis=0) - _FINE_SEGMENT_COUNT // 2
    starts = np.clip(starts, 1, size - 1 - _FINE_SEGMENT_COUNT)
    start, added_count = int(starts.max()), _FINE_SEGMENT_COUNT * (_FINE_STEP_COUNT - 1)
    lane_format = replace(
        grid.format,
        steps=(1,) * (size + start - int(starts.min()) + added_count),
        fine_rows=range(start, start + _FINE_SEGMENT_COUNT + added_count),
    )
    whole_positions, fractions = np.divmod(lane_format.grid_positions[:, np.newaxis], 1)
    rows = whole_positions.astype(np.int64) - (start - starts)
    lower, upper = (np.take_along_axis(grid.prices, np.clip(item, 0, size), 0) for item in (rows, rows + 1))
    prices = lower + fractions * (upper - lower) + (rows - np.clip(rows, 0, size))
    return replace(grid, format=lane_format, prices=prices)


def _list_band_formats(
    spec: SessionSpec, member_count: int, bands: Bands
) -> Iterator[tuple[BooleanArray | bool, tuple[float, ...], LaneFormat]]:
    """Yield the lanes and the outer ratios of each format."""
    has_table, is_small = has_price_table(spec), spec.lane_count <= _SMALL_LANE_COUNT
    # The slopes of a table include their weights.
    cap_counts = () if has_table else tuple((name, 1) for name in list_weight_ranges(spec))
    is_folded = not (is_small or spec.needs_buckets)
    ratios = _SHORT_RATIOS if is_folded else _LONG_RATIOS if is_small else _MEDIUM_RATIOS

    def create_format(
        core_steps: tuple[int, ...], capacity: int = member_count, is_busy: bool = False
    ) -> LaneFormat:
        outer_steps, core = (1,) * len(ratios), range(len(ratios), len(ratios) + len(core_steps))
        steps = outer_steps + core_steps + outer_steps
        table = create_hinted_format(capacity, is_small, is_busy) if has_table else None
        knot_count = count_volume_knots(spec, has_band=True)
        return LaneFormat(
            steps, core, capacity, cap_counts, is_folded, table=table, volume_knot_count=knot_count
        )

    if is_folded:
        is_left, is_busy = np.ones(spec.lane_count, bool), False
        for max_peak_count, capacity in (_TABLE_CAPACITIES if has_table else _CAPACITIES).items():
            is_compact = is_left & ((bands.peak_counts <= max_peak_count) | (member_count <= capacity))
            yield is_compact, ratios, create_format((15,), min(member_count, capacity), is_busy)
            is_left, is_busy = is_left & ~is_compact, True
        yield is_left, ratios, create_format((31,), is_busy=True)
    elif spec.needs_buckets:
        yield True, ratios, create_format((1,) * spec.bucket_count)
    else:
        yield True, ratios, create_format((31,))


def _find_signed_ranges(bounds: FloatArray) -> BooleanArray:
    """Return the ranges of which over a sixteenth is negative."""
    is_signed: BooleanArray = -16 * bounds[0] > bounds[1] - bounds[0]
    return is_signed


def _find_mirrored_ranges(bounds: FloatArray) -> BooleanArray:
    """Return the ranges whose grid is geometric on both sides of 0."""
    is_mirrored: BooleanArray = -4 * bounds[0] > MIN_MAGNITUDE
    return is_mirrored


def _find_symmetric_bands(
    bounds: FloatArray, centers: FloatArray, min_magnitudes: FloatArray
) -> BooleanArray:
    is_symmetric: BooleanArray = (bounds[0] < 0) & (2 * centers < min_magnitudes)
    return is_symmetric


def _compute_mirrored_spans(bounds: FloatArray, offsets: FloatArray | float) -> FloatArray:
    """Return the product of the ratios of all steps of a mirrored grid that is linear within `offsets`."""
    factors = 1 + np.abs(bounds) / offsets
    lower, upper = np.where(bounds < 0, 1 / factors, factors)
    spans: FloatArray = upper / lower
    return spans


def _list_grid_sizes(
    bounds: FloatArray, lanes: IntegerArray, size_limit: int
) -> Iterator[tuple[IntegerArray, int]]:
    """Yield at most two classes, because each takes its own rows of the proof."""
    if not len(lanes):
        return
    sizes = _GRID_SIZES
    indexes = _GRID_REACHES.searchsorted(_compute_mirrored_spans(bounds[:, lanes], MIN_MAGNITUDE))
    if (indexes == 0).any():
        yield lanes[indexes == 0], sizes[0]
    if wide_count := int(np.count_nonzero(indexes)):
        max_size = min(max(_MAX_GRID_SEGMENTS // wide_count, _MIN_LIMITED_GRID_SIZE), size_limit)
        yield lanes[indexes > 0], max(size for size in sizes[: indexes.max() + 1] if size <= max_size)


def _compute_grid(bounds: FloatArray, size: int, min_ratio: float) -> FloatArray:
    """Return geometric knots, or linear ones for negative costs. The first and last are outside the range."""
    minimums, maximums = bounds[0], np.maximum(bounds[1], bounds[0] + 1)
    is_linear, offsets = _find_signed_ranges(bounds), np.maximum(-4 * minimums, MIN_MAGNITUDE)
    starts = minimums + offsets
    stops = starts + (maximums - minimums)
    ratios = np.clip(compute_powers(stops / starts, 1 / (size - 2)), min_ratio, _GRID_RATIO)
    return compute_grid_prices(minimums, maximums, offsets, ratios, is_linear, size)


def _compute_mirrored_grid(bounds: FloatArray, size: int, min_ratio: float) -> FloatArray:
    """Like `_compute_grid`, on both sides of 0. Its linear part around 0 grows until `size` suffices."""
    bounds = np.stack([bounds[0], np.maximum(bounds[1], bounds[0] + 1)])
    offsets, reach = np.full(bounds.shape[1], MIN_MAGNITUDE), np.cumprod(np.full(size - 2, _GRID_RATIO))[-1]
    while ((spans := _compute_mirrored_spans(bounds, offsets)) > reach).any():
        offsets[spans > reach] *= 2
    ratios = np.maximum(compute_powers(spans, 1 / (size - 2)), max(min_ratio, _MIN_MIRRORED_GRID_RATIO))
    return compute_mirrored_prices(bounds[0], bounds[1], offsets, ratios, size)
