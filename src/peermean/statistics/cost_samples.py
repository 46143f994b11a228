"""Recognizes nearly equal sets of costs from a sample of each one's lanes (journal/exposure-budget.md).

A summary from `differencing` matches a sample if most of the sampled lanes that it serves have a cost within
TOLERANCE. These must be at least MIN_CLOSE_COUNT, or most lanes of the smaller set, so that unrelated sets do
not match by chance. Fewer lanes count too if their costs are equal within 0.2% and they are at least half of
the served ones, so that small parts of a catalog, which share few sampled lanes, still add up.
"""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import compile_kernel
from peermean.statistics.differencing import decode_summary

TOLERANCE = 0.02
SAMPLE_SIZE = 32
MIN_CLOSE_COUNT = 8

_TOLERANCE_LEVELS = 10
"""A level is a cost's logarithm, in steps of TOLERANCE / _TOLERANCE_LEVELS. Level 0 marks an absent lane."""
_MAX_LEVEL = 30_000
_UNKNOWN_LEVEL = _MAX_LEVEL + 1000
_MIN_COST = 1e-9
_SLOTS_PER_LANE = 32
_SAMPLE_TYPE = np.dtype([("lane_key", "<u4"), ("level", "<i2")])


class Match(NamedTuple):
    row: int
    served_share: float
    """The share of the sample's lanes that the compared set serves."""


class CostTable:
    """A hash table of one submission's levels. About 2% of the lanes collide, which a majority tolerates."""

    def __init__(self, summary: bytes) -> None:
        lane_keys, costs = decode_summary(summary)
        self.lane_count = len(costs)
        self.lane_keys = lane_keys.astype(np.uint32)
        logarithms = np.log(np.maximum(np.abs(costs), 2 * _MIN_COST) / _MIN_COST)
        levels = np.copysign(np.minimum(logarithms * (_TOLERANCE_LEVELS / TOLERANCE), _MAX_LEVEL), costs)
        self._levels = np.where(np.isnan(costs), _UNKNOWN_LEVEL, levels).astype(np.int16)
        self.slots = np.zeros(2 ** max(15, (_SLOTS_PER_LANE * self.lane_count).bit_length()), np.int16)
        self.slots[self.lane_keys & (len(self.slots) - 1)] = self._levels

    def create_sample(self) -> bytes:
        """The costs select the lanes, so an organizer cannot drop the sampled ones from a catalog."""
        sample = np.empty(min(SAMPLE_SIZE, self.lane_count), _SAMPLE_TYPE)
        indexes = np.arange(len(sample)) * self.lane_count // len(sample) + int(self._levels.sum())
        sample["lane_key"] = self.lane_keys[indexes % self.lane_count]
        return self.update_sample(sample.tobytes())

    def update_sample(self, encoded_sample: bytes) -> bytes:
        """Return `encoded_sample` with this table's costs on the lanes that it serves."""
        sample = np.frombuffer(encoded_sample, _SAMPLE_TYPE).copy()
        levels = self.slots[sample["lane_key"] & (len(self.slots) - 1)]
        sample["level"][levels != 0] = levels[levels != 0]
        return sample.tobytes()


class SampleIndex:
    """Holds up to `row_count` samples. The memory of a row is mapped when it is first set."""

    def __init__(self, row_count: int) -> None:
        self._lane_keys = np.zeros((row_count, SAMPLE_SIZE), np.uint32)
        self._levels = np.zeros((row_count, SAMPLE_SIZE), np.int16)
        self._sizes = np.zeros(row_count, np.uint8)

    def set_sample(self, row: int, encoded_sample: bytes) -> None:
        sample = np.frombuffer(encoded_sample, _SAMPLE_TYPE)
        self._lane_keys[row, : len(sample)] = sample["lane_key"]
        self._levels[row, : len(sample)] = sample["level"]
        self._sizes[row] = len(sample)

    def find_matches(self, table: CostTable) -> list[Match]:
        counts = _count_served_lanes(table.slots, table.lane_keys, self._lane_keys, self._levels, self._sizes)
        rows = np.flatnonzero(counts).tolist()
        return [Match(row, counts.item(row) / self._sizes.item(row)) for row in rows]


@compile_kernel(
    numba.int16[::1], numba.uint32[::1], numba.uint32[:, ::1], numba.int16[:, ::1], numba.uint8[::1]
)
def _count_served_lanes(
    slots: NDArray[np.int16],
    served_keys: NDArray[np.uint32],
    lane_keys: NDArray[np.uint32],
    levels: NDArray[np.int16],
    sizes: NDArray[np.uint8],
) -> NDArray[np.uint8]:
    """Return for each sample the number of its lanes that count as served, or 0 if it does not match."""
    served_counts = np.zeros(len(sizes), np.uint8)
    mask = np.uint32(len(slots) - 1)
    for row, size in enumerate(sizes):
        served_count = close_count = 0
        for column in range(size):
            level = slots[lane_keys[row, column] & mask]
            served_count += level != 0
            close_count += abs(level - levels[row, column]) <= _TOLERANCE_LEVELS
        is_significant = close_count >= MIN_CLOSE_COUNT or 2 * close_count > min(size, len(served_keys))
        if is_significant and 2 * close_count > served_count:
            served_counts[row] = served_count
        elif 2 * close_count >= served_count > 0:
            equal_count = 0
            for column in range(size):
                key = lane_keys[row, column]
                # No majority outweighs a colliding slot here.
                if slots[key & mask] == levels[row, column] and key in served_keys:
                    equal_count += 1
            served_counts[row] = equal_count * (2 * equal_count >= served_count)
    return served_counts
