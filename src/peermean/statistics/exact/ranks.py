"""Trimmed mean, median and quartiles from cumulative bucket counts.

A member contributes one bit per inner bucket edge: whether its cost is at least that edge. It proves
that the bits never rise. Several adjacent counters share an element, and each element is a group.
Opening starts at one element and moves outward, one stage per step, until the ranks that the statistics
need are enclosed. Counts beyond the last element stay masked.

With the c costs sorted, the i-th covers the ranks (i - 1, i]. Every statistic is the mean cost over a
window of ranks: (t, c - t] for the trimmed mean, and (q(c - 1), q(c - 1) + 1] for the q-quantile, which
is the usual linear interpolation. The estimate spreads a bucket's costs evenly over the bucket.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from peermean.crypto.circuit import Witness
from peermean.crypto.expression import Variable
from peermean.statistics.exact.means import MeanSums
from peermean.statistics.grids import compute_grid
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.vector.channels import Channel, compute_counter_multipliers
from peermean.statistics.vector.columns import Columns, Interval, LiarCounts, describe_statistic
from peermean.statistics.vector.component import Inputs, LayoutDraft, Totals
from peermean.statistics.vector.gadgets import LaneBlock

# A small alliance could pack more, but would then open the counts far beyond the trim points.
MAX_EDGES_PER_ELEMENT = 3

# Maps the number of costs on each lane to the first and last rank of a window.
WindowFunction = Callable[[IntegerArray], Interval]


def compute_trimmed_window(trim_count: int, counts: IntegerArray) -> Interval:
    starts = np.minimum(trim_count, (counts - 1) // 2).astype(np.float64)
    return starts, counts - starts


def compute_quantile_window(fraction: float, counts: IntegerArray) -> Interval:
    starts = fraction * (counts - 1.0)
    return starts, starts + 1


def select_windows(spec: SessionSpec) -> dict[str, WindowFunction]:
    """Return the window of each result field that `spec` asks for."""
    windows: dict[str, WindowFunction] = {}
    if "trimmed_mean" in spec.statistics:
        windows["trimmed_mean"] = partial(compute_trimmed_window, spec.trim_count)
    if "median" in spec.statistics or "quartiles" in spec.statistics:
        windows["median"] = partial(compute_quantile_window, 0.5)
    if "quartiles" in spec.statistics:
        windows["first_quartile"] = partial(compute_quantile_window, 0.25)
        windows["third_quartile"] = partial(compute_quantile_window, 0.75)
    return windows


def describe_ranks(
    spec: SessionSpec,
    edges: FloatArray,
    ranks: Interval,
    noise: IntegerArray | int,
    byzantine_bound: LiarCounts,
) -> Columns:
    """Return the columns of the rank statistics, given the fewest and the most costs below each edge."""
    fewest_below, most_below = ranks
    counts = most_below[-1].astype(np.int64)

    def compute_interval(compute_window: WindowFunction, liar_counts: IntegerArray) -> Interval:
        """The honest members' window starts at the bottom if all liars are above it, and vice versa."""
        start, stop = compute_window(counts - liar_counts)
        lower = _average_window(most_below, edges[:-1], edges[:-1], start, stop)
        upper = _average_window(fewest_below, edges[1:], edges[1:], start + liar_counts, stop + liar_counts)
        return np.maximum(lower - noise, edges[0]), np.minimum(upper + noise, edges[-1])

    columns: Columns = {}
    for name, compute_window in select_windows(spec).items():
        values = _average_window(fewest_below, edges[:-1], edges[1:], *compute_window(counts))
        values = np.clip(values, edges[0], edges[-1])
        columns |= describe_statistic(
            name, values, partial(compute_interval, compute_window), counts, byzantine_bound
        )
    return columns


def list_edge_elements(spec: SessionSpec, member_count: int) -> IntegerArray:
    """Return the index of the element that holds each inner edge's counter."""
    return np.arange(spec.bucket_count - 1) // len(_compute_multipliers(member_count))


class BucketCounts:
    """The component behind the rank statistics. `means` locates the first element to open, if given."""

    def __init__(self, draft: LayoutDraft, means: MeanSums | None) -> None:
        self._spec = draft.spec
        self._means = means
        self._windows = select_windows(draft.spec)
        self._radix = draft.member_count + 1
        self._multipliers = _compute_multipliers(draft.member_count)
        self._edge_elements = list_edge_elements(draft.spec, draft.member_count)
        self._element_count = int(self._edge_elements[-1]) + 1
        self.slots = draft.allocate_slots(self._element_count)
        self._indicators = [(block, self._add_indicators(block)) for block in draft.blocks]
        self._elements = [
            [self._build_channel(block, indicators, index) for block, indicators in self._indicators]
            for index in range(self._element_count)
        ]
        self.channels = [channel for element in self._elements for channel in element]

    def assign_witness(self, witness: Witness, inputs: Inputs) -> None:
        is_above = inputs.present & (inputs.costs >= self._compute_edges()[1:-1])
        for block, indicators in self._indicators:
            for indicator, row in zip(indicators, is_above[:, block.lanes], strict=True):
                witness[indicator] = row

    def select_groups(self, totals: Totals) -> BooleanArray:
        is_opened = totals.is_opened[self.slots]
        indexes = np.arange(self._element_count)[:, np.newaxis]
        if not is_opened.any():
            return self._select_first_groups(totals, indexes)
        ranks, _ = self._read_ranks(totals)
        is_edge_opened = is_opened[self._edge_elements]
        lowest_rank = np.where(is_edge_opened, ranks[1:-1], np.inf).min(axis=0)
        highest_rank = np.where(is_edge_opened, ranks[1:-1], -np.inf).max(axis=0)
        first_rank, last_rank = self._compute_needed_ranks(totals.counts)
        first_index = is_opened.argmax(axis=0)
        is_needed: BooleanArray = (indexes == first_index - 1) & (lowest_rank > first_rank)
        is_needed |= (indexes == first_index + is_opened.sum(axis=0)) & (highest_rank < last_rank)
        return is_needed

    def compute_columns(self, totals: Totals, byzantine_bound: LiarCounts) -> Columns:
        edges, noise = self._compute_edges(), self._spec.noise_amplitudes
        return describe_ranks(self._spec, edges, self._read_ranks(totals), noise, byzantine_bound)

    def _add_indicators(self, block: LaneBlock) -> list[Variable]:
        indicators = block.block.add_variables(len(self._edge_elements))
        for indicator, previous in zip(indicators, [block.presence, *indicators], strict=False):
            block.block.require_zero(indicator * (indicator - previous))
        return indicators

    def _build_channel(self, block: LaneBlock, indicators: list[Variable], index: int) -> Channel:
        packed = indicators[index * len(self._multipliers) :][: len(self._multipliers)]
        expression = block.combine_digits(packed, np.array(self._multipliers)[:, np.newaxis])
        return Channel(block, expression, self.slots.start + index, len(block.lanes))

    def _compute_edges(self) -> FloatArray:
        return compute_grid(self._spec, self._spec.bucket_count + 1)

    def _select_first_groups(self, totals: Totals, indexes: IntegerArray) -> BooleanArray:
        """Start at the published mean, which rarely lies among the trimmed costs, or else in the middle."""
        edge_indexes = np.full(self._spec.lane_count, len(self._edge_elements) // 2)
        if self._means is not None:
            if not totals.is_opened[self._means.slots].any():
                return np.zeros_like(totals.is_opened[self.slots])
            means = self._means.read_mean(totals).compute_values()
            edge_indexes = np.abs(self._compute_edges()[1:-1] - means).argmin(axis=0)
        is_needed: BooleanArray = indexes == self._edge_elements[edge_indexes]
        return is_needed

    def _compute_needed_ranks(self, counts: IntegerArray) -> Interval:
        """Enclose every window, and its variants without one member unless they reach an extreme cost."""
        starts = []
        for compute_window in self._windows.values():
            starts.append(compute_window(counts)[0])
            starts.append(
                np.maximum(compute_window(counts - 1)[0], np.minimum(self._spec.trim_count, counts))
            )
        first_ranks = np.min(starts, axis=0)
        return first_ranks, counts - first_ranks

    def _read_ranks(self, totals: Totals) -> Interval:
        """Return the fewest and the most costs below each edge; they are equal where it is opened."""
        elements = np.stack([totals.read_sum(channels) for channels in self._elements]).astype(np.int64)
        multipliers = np.resize(self._multipliers, len(self._edge_elements))[:, np.newaxis]
        below = totals.counts - elements[self._edge_elements] // multipliers % self._radix
        is_opened = totals.is_opened[self.slots][self._edge_elements]
        zeros = np.zeros(self._spec.lane_count)
        fewest = np.vstack([zeros, np.where(is_opened, below, 0), totals.counts])
        most = np.vstack([zeros, np.where(is_opened, below, totals.counts), totals.counts])
        return np.maximum.accumulate(fewest), np.minimum.accumulate(most[::-1])[::-1]


def _compute_multipliers(member_count: int) -> list[int]:
    return compute_counter_multipliers(member_count)[:MAX_EDGES_PER_ELEMENT]


def _average_window(
    ranks: FloatArray, first_costs: FloatArray, last_costs: FloatArray, start: FloatArray, stop: FloatArray
) -> FloatArray:
    """Average the ranks from `start` to `stop`. Bucket j has `ranks[j]` to `ranks[j + 1]`, evenly spread."""
    clipped = np.clip(ranks, start, stop)
    fractions = ((clipped[:-1] + clipped[1:]) / 2 - ranks[:-1]) / np.maximum(np.diff(ranks, axis=0), 1)
    parts = np.diff(clipped, axis=0) * (first_costs + fractions * (last_costs - first_costs))
    averages: FloatArray = np.add.accumulate(parts)[-1] / (stop - start)
    return averages
