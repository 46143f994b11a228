"""Convex costs as tables of slopes, and the price at which the summed slope is zero.

A member contributes its cost's slope at each grid price, rounded to an integer level from 0 to
`max_level`. It proves that the steps from 0 through the levels to `max_level` are not negative, which
bounds the slope and enforces convexity. Each grid price is a group. A lane whose price is independent is
searched by bisection, so only the probes and the four prices around the minimum are opened. The solver
needs the whole table of a lane that constraints link to others.

With a penalty the summed slope bends at each member's cost, and a whole table would show the bends that
lie alone between grid prices. On a linked lane a member therefore takes each slope at a random distance
from its grid price, which buries the bends in the noise of all members.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np

from peermean.crypto.expression import Variable
from peermean.frozen.statistics.grids import compute_grid
from peermean.frozen.statistics.pricing.slope_table import SlopeTable
from peermean.frozen.statistics.spec import LEGACY_ENCODING_VERSION, BooleanArray, FloatArray, Objective
from peermean.frozen.statistics.vector.channels import Channel, compute_capacity
from peermean.frozen.statistics.vector.component import LayoutDraft, Totals
from peermean.frozen.statistics.vector.gadgets import LaneBlock

MAX_LEVEL_BIT_COUNT = 20
# The largest such distance, as a fraction of the lane's width.
_JITTER = 1 / 256


@dataclass(frozen=True)
class _Levels:
    """The variables of one block: a level per grid price, and the digits of the steps around them."""

    block: LaneBlock
    levels: list[Variable]
    step_digits: list[list[Variable]]


class SlopeSums:
    """The component behind curves and the asymmetric quadratic."""

    def __init__(self, draft: LayoutDraft, objective: Objective, is_linked: BooleanArray) -> None:
        self._spec = draft.spec
        self._objective = objective
        self._is_linked = is_linked
        has_jitter = objective.type == "quadratic" and draft.spec.encoding_version != LEGACY_ENCODING_VERSION
        # A larger `noise` moves the bends themselves.
        self._jitters = is_linked * (has_jitter and draft.spec.noise < _JITTER) * _JITTER
        self._max_level = min(compute_capacity(draft.member_count), 2**MAX_LEVEL_BIT_COUNT - 1)
        # The steepest descent is `penalty` times the steepest ascent. One level of margin at each end.
        penalty = objective.below_cost_penalty
        self._zero_level = int((self._max_level - 2) * penalty / (1 + penalty)) + 1
        self._level_sizes = self._compute_max_slopes() * (1 + penalty) / (self._max_level - 2)
        self.slots = draft.allocate_slots(objective.grid_size)
        self._tables = [self._add_levels(block) for block in draft.blocks]
        self._points = [
            [
                Channel(table.block, table.levels[index], self.slots.start + index, len(table.block.lanes))
                for table in self._tables
            ]
            for index in range(objective.grid_size)
        ]
        self.channels = [channel for point in self._points for channel in point]

    def select_groups(self, totals: Totals) -> BooleanArray:
        below, above = self.read_table(totals).find_bracket()
        indexes = np.arange(self._objective.grid_size)[:, np.newaxis]
        is_around_minimum = (below - 1 <= indexes) & (indexes <= above + 1)
        is_needed = np.where(above - below > 1, indexes == (below + above) // 2, is_around_minimum)
        return np.logical_or(is_needed, self._is_linked)

    def read_table(self, totals: Totals) -> SlopeTable:
        levels = np.stack([totals.read_sum(channels) for channels in self._points])
        slopes = (levels - totals.counts * self._zero_level) * self._level_sizes
        errors = totals.counts * 0.501 * self._level_sizes
        # The slope's rise over the range bounds the total volume, and so what jitter can have changed.
        penalty, rises = self._objective.below_cost_penalty, slopes[-1] - slopes[0] + 2 * errors
        errors += self._jitters / (1 - 2 * self._jitters) * max(penalty, 1 / penalty) * rises
        return SlopeTable(
            prices=self._grid,
            slopes=slopes,
            is_opened=totals.is_opened[self.slots],
            rounding_errors=errors,
            min_member_slopes=-self._zero_level * self._level_sizes,
            max_member_slopes=(self._max_level - self._zero_level) * self._level_sizes,
        )

    @cached_property
    def _grid(self) -> FloatArray:
        return compute_grid(self._spec, self._objective.grid_size)

    def _compute_max_slopes(self) -> FloatArray:
        spec = self._spec
        if self._objective.max_slope is not None:
            return np.full(spec.lane_count, float(self._objective.max_slope))
        distances = np.maximum(spec.maximums - spec.minimums + spec.noise_amplitudes, 1)
        return distances.astype(np.float64) * (spec.max_volume or 1)

    def _add_levels(self, block: LaneBlock) -> _Levels:
        levels = block.block.add_variables(self._objective.grid_size)
        step_digits = []
        for previous, level in pairwise([0 * block.presence, *levels, self._max_level * block.presence]):
            step_digits.append(block.add_digits(self._max_level.bit_length()))
            block.block.require_zero(block.combine_digits(step_digits[-1]) + previous - level)
        return _Levels(block, levels, step_digits)
