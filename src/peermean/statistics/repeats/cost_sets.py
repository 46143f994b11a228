"""Finds the lanes on which a submission repeats earlier sets of costs (journal/exposure-budget.md).

Two costs of a lane are close if they differ by at most TOLERANCE. Unrelated costs often are, so a close cost
is a repeat only if at least half of the set's shared lanes are close too, and one of these holds:

- The set matches: most shared lanes are close, and those are MIN_CLOSE_LANE_COUNT or most of the submission.
- The two costs are equal.
- The lane is close in MIN_CLOSE_SET_COUNT sets, and in most that have it and are not evidently unrelated.
- The same holds for MIN_CLOSE_USE_COUNT of those sets' contributions.

Under other lane names, round costs are often equal by chance, and the sorted costs of large files are often
close. So the set and the submission must have the same costs throughout, or agree in one of these ways more
than their density of costs explains:

- MIN_RENAMED_SHARE of the smaller one's distinct costs occur in both.
- They have as many lanes, and all their sorted costs are close.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.modular import compile_kernel
from peermean.statistics.repeats.differencing import decode_summary

TOLERANCE = 0.02
MIN_CLOSE_LANE_COUNT = 8
MIN_CLOSE_SET_COUNT = 6
MIN_CLOSE_USE_COUNT = 110
"""More than two weekly topics have in a year."""
MIN_RENAMED_SHARE = 0.8
MAX_RENAMED_CHANCE = 1e-12
MAX_SORTED_CHANCE = 1e-6
"""It is larger, because only sets of one size are compared."""
MIN_RENAMED_DIGIT_COUNT = 5
"""Significant digits, in all distinct costs of a file. Unrelated files often agree on fewer."""
SAMPLE_SIZE = 32
MAX_USE_COUNT = 255

RECORD_TYPE = np.dtype([("lane_key", "<u4"), ("cost", "<f4"), ("use_count", "u1")])
Records = NDArray[np.void]
"""One per lane. `use_count` is the number of the set's contributions with that lane, up to MAX_USE_COUNT."""

_UNKNOWN_COST = 1e30
_SLOTS_PER_LANE = 32
_COST_TABLE_SIZE = 262_139


class Comparison(NamedTuple):
    """`rows`, `lane_indexes` and `use_counts` have an item for each repeated lane of each set."""

    rows: NDArray[np.int32]
    lane_indexes: NDArray[np.int32]
    use_counts: NDArray[np.uint8]
    shared_counts: dict[int, int]
    """Per row of a matching set, the number of its records whose lane the submission serves."""


def create_records(summary: bytes) -> Records:
    """The costs determine the order, so an organizer cannot choose the lanes of a sample."""
    lane_keys, costs = decode_summary(summary)
    records = np.empty(len(costs), RECORD_TYPE)
    records["lane_key"], records["use_count"] = lane_keys, 1
    records["cost"] = np.where(np.isnan(costs), _UNKNOWN_COST, costs)
    multiplier = records["cost"].view(np.uint32).sum(dtype=np.uint32) | np.uint32(1)
    return records.take(np.argsort(lane_keys.astype(np.uint32) * multiplier))


def merge_records(records: Records, earlier: Records, is_earlier_sampled: bool) -> bytes:
    """Add the contribution `records` to the matching set `earlier`. A sample may have had any lane."""
    pairs, _, _ = _join_lanes(records, earlier.copy(), np.array([len(earlier)]))
    _, earlier_indexes, indexes, _ = pairs.T
    merged = records.copy()
    merged["use_count"] = MAX_USE_COUNT if is_earlier_sampled else 1
    merged["use_count"][indexes] = np.minimum(earlier["use_count"][earlier_indexes], MAX_USE_COUNT - 1) + 1
    return merged.tobytes() + np.delete(earlier, earlier_indexes).tobytes()


class CostSetIndex:
    """Holds the records of `row_count` sets in one buffer."""

    def __init__(self, row_count: int) -> None:
        self.sizes = np.zeros(row_count, np.int64)
        self._use_counts = np.zeros(row_count, np.int64)
        self._buffer = bytearray()
        self._row_end = 0
        """The rows from this one on have never had records."""

    def set_records(self, row: int, encoded_records: bytes, use_count: int) -> None:
        self._use_counts[row], self._row_end = use_count, max(self._row_end, row + 1)
        start = int(self.sizes[:row].sum()) * RECORD_TYPE.itemsize
        self._buffer[start : start + self.sizes.item(row) * RECORD_TYPE.itemsize] = encoded_records
        self.sizes[row] = len(encoded_records) // RECORD_TYPE.itemsize

    def compare_submission(self, submitted: Records) -> Comparison:
        records, sizes = np.frombuffer(self._buffer, RECORD_TYPE), self.sizes[: self._row_end]
        pairs, shared_counts, close_counts = _join_lanes(submitted, records, sizes)
        rows, indexes, lanes, is_close = pairs.T
        is_match = (2 * close_counts > shared_counts) & (
            (close_counts >= MIN_CLOSE_LANE_COUNT) | (2 * close_counts > len(submitted))
        )
        use_counts = np.minimum(records["use_count"][indexes], self._use_counts[rows])
        is_recurring = _find_majorities(lanes, is_close, np.sign(use_counts), MIN_CLOSE_SET_COUNT)
        is_recurring |= _find_majorities(lanes, is_close, use_counts, MIN_CLOSE_USE_COUNT)
        is_repeat = (
            is_match[rows] | (records["cost"][indexes] == submitted["cost"][lanes]) | is_recurring[lanes]
        )
        is_repeat &= (is_close > 0) & (2 * close_counts >= shared_counts)[rows]
        may_be_renamed = ~is_match & (2 * close_counts >= shared_counts)
        repeats: list[np.ndarray] = [
            pairs[is_repeat, :3],
            *_join_costs(submitted, records, sizes),
            *_join_sorted_costs(submitted, records, sizes, may_be_renamed),
        ]
        rows, indexes, lanes = np.concatenate(repeats, dtype=np.int32).T
        return Comparison(
            rows,
            lanes,
            records["use_count"][indexes],
            {row: shared_counts.item(row) for row in np.flatnonzero(is_match).tolist()},
        )


def _join_costs(
    submitted: Records, records: Records, sizes: NDArray[np.int64]
) -> Iterator[NDArray[np.int64]]:
    """For each set that `submitted` repeats under any names, yield rows and indexes like `_join_lanes`."""
    costs, sorted_costs = submitted["cost"], np.sort(submitted["cost"])
    distinct_count = len(costs) - int(np.count_nonzero(sorted_costs[1:] == sorted_costs[:-1]))
    for row in _list_candidate_rows(submitted, records, sizes, distinct_count).tolist():
        start = sizes[:row].sum()
        indexes, lanes = _pair_equal_costs(records["cost"][start : start + sizes[row]], costs)
        yield np.column_stack([np.full(len(lanes), row), start + indexes, lanes])


def _pair_equal_costs(
    earlier: NDArray[np.float32], costs: NDArray[np.float32]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the indexes of the repeated costs in `earlier` and in `costs`."""
    if len(earlier) == len(costs) and np.array_equal(np.sort(earlier), np.sort(costs)):
        mantissas = (
            np.format_float_scientific(abs(cost)).partition("e")[0]
            for cost in np.unique(costs)[:MIN_RENAMED_DIGIT_COUNT]
        )
        if len("".join(mantissas).replace(".", "")) >= MIN_RENAMED_DIGIT_COUNT:
            return earlier.argsort(), costs.argsort()
    distinct_costs = (np.unique(item[item != np.float32(_UNKNOWN_COST)]) for item in (earlier, costs))
    smaller, larger = sorted(distinct_costs, key=len)
    shared, _, positions = np.intersect1d(smaller, larger, assume_unique=True, return_indices=True)
    if len(shared) >= max(MIN_RENAMED_SHARE * len(smaller), MIN_CLOSE_LANE_COUNT):
        densities = max(_find_resolution(shared), _find_resolution(larger)) / np.gradient(larger)[positions]
        log_chance = np.log(densities.clip(max=1)).sum() + math.log(math.comb(len(smaller), len(shared)))
        if log_chance < math.log(MAX_RENAMED_CHANCE):
            indexes, order = np.flatnonzero(np.isin(costs, shared)), earlier.argsort()
            return order[earlier.searchsorted(costs[indexes], sorter=order)], indexes
    return positions[:0], positions[:0]


def _join_sorted_costs(
    submitted: Records, records: Records, sizes: NDArray[np.int64], is_candidate: NDArray[np.bool_]
) -> Iterator[NDArray[np.int64]]:
    """Like `_join_costs`, for the sets whose sorted costs are close to those of `submitted`."""
    rows = np.flatnonzero(is_candidate & (sizes == len(submitted)))
    if len(submitted) < 2 or not len(rows):
        return
    lanes = submitted["cost"].argsort()
    indexes = (np.cumsum(sizes) - sizes)[rows, np.newaxis] + np.arange(len(lanes))
    costs, earlier = submitted["cost"][lanes], np.sort(records["cost"][indexes])
    for position in np.flatnonzero((np.abs(earlier - costs) <= TOLERANCE * np.abs(earlier)).all(axis=1)):
        if _estimate_sorted_chance(earlier[position], costs) < MAX_SORTED_CHANCE:
            order = records["cost"][indexes[position]].argsort()
            yield np.column_stack([np.full(len(lanes), rows[position]), indexes[position, order], lanes])


def _estimate_sorted_chance(earlier: NDArray[np.float32], costs: NDArray[np.float32]) -> float:
    """Estimate the chance that the gaps between unrelated sorted costs agree as well, apart from a factor."""
    is_usable = (earlier != 0) & (np.maximum(earlier, costs) != np.float32(_UNKNOWN_COST))
    earlier, costs = earlier[is_usable], costs[is_usable]
    if len(costs) < 2:
        return 1.0
    resolution = max(_find_resolution(earlier), _find_resolution(costs))
    widths = np.maximum(np.ptp(costs / earlier) * np.abs(earlier[1:]), resolution, dtype=np.float64)
    return float((widths / np.maximum(np.diff(earlier), widths)).prod())


def _find_resolution(costs: NDArray[np.float32]) -> float:
    """Return the mean step between the values that `costs` can take. Not all may be 0.

    That is the common divisor of their differences to 6 digits, or more if few endings such as 99 recur.
    """
    unit = 10.0 ** (math.floor(math.log10(np.abs(costs).max())) - 5)
    values = np.unique(np.rint(costs.astype(np.float64) / unit).astype(np.int64))
    step = float(max(np.gcd.reduce(np.diff(values)), np.gcd.reduce(values)))
    for period in 10 ** np.arange(1, 6):
        if 2 * (ending_count := len(np.unique(values % period))) <= len(values):
            step = max(step, period / ending_count)
    return unit * step


def _find_majorities(
    lanes: NDArray[np.int32], is_close: NDArray[np.int32], weights: NDArray[np.int64], minimum: int
) -> NDArray[np.bool_]:
    """Return for each lane whether its close items have most of its weight, and at least `minimum`."""
    close_weights = np.bincount(lanes, weights * is_close)
    return (close_weights >= minimum) & (2 * close_weights > np.bincount(lanes, weights))


@compile_kernel(*[numba.from_dtype(RECORD_TYPE)[::1]] * 2, numba.int64[::1])
def _join_lanes(
    submitted: Records, records: Records, sizes: NDArray[np.int64]
) -> tuple[NDArray[np.int32], NDArray[np.int32], NDArray[np.int32]]:
    """Return the shared lanes, and each set's numbers of shared and of close ones.

    A shared lane has its set's row, its indexes in `records` and `submitted`, and whether it is close. The
    lanes of a set that is evidently unrelated are omitted.
    """
    keys, costs = records["lane_key"], records["cost"]
    submitted_keys, submitted_costs = submitted["lane_key"], submitted["cost"]
    mask = (1 << int(np.log2(_SLOTS_PER_LANE * max(len(submitted), 256)))) - 1
    slots = np.full(mask + len(submitted) + 1, -1, np.int32)
    for submitted_index, submitted_key in enumerate(submitted_keys):
        free_slot = submitted_key & mask
        while slots[free_slot] >= 0:
            free_slot += 1
        slots[free_slot] = submitted_index
    shared_counts, close_counts = np.zeros(len(sizes), np.int32), np.zeros(len(sizes), np.int32)
    pairs = np.empty((len(records), 4), np.int32)
    pair_count = 0
    for row, stop in enumerate(np.cumsum(sizes)):
        shared_count, close_count = 0, 0
        for index in range(stop - sizes[row], stop):
            slot = keys[index] & mask
            while slots[slot] >= 0 and submitted_keys[slots[slot]] != keys[index]:
                slot += 1
            lane = slots[slot]
            if lane >= 0:
                is_close = abs(submitted_costs[lane] - costs[index]) <= TOLERANCE * abs(costs[index])
                end = pair_count + shared_count
                pairs[end, 0], pairs[end, 1], pairs[end, 2], pairs[end, 3] = row, index, lane, is_close
                shared_count += 1
                close_count += is_close
                if shared_count - 3 * close_count >= 2 * MIN_CLOSE_LANE_COUNT:
                    break  # In a random order, a set with half of its lanes close gets here once in 2,000.
        shared_counts[row], close_counts[row] = shared_count, close_count
        if shared_count < MIN_CLOSE_LANE_COUNT or 2 * close_count >= shared_count:
            pair_count += shared_count
    return pairs[:pair_count], shared_counts, close_counts


@compile_kernel(*[numba.from_dtype(RECORD_TYPE)[::1]] * 2, numba.int64[::1], numba.int64)
def _list_candidate_rows(
    submitted: Records, records: Records, sizes: NDArray[np.int64], distinct_count: int
) -> NDArray[np.int64]:
    """Return the rows of the sets in which enough costs have the hash of a submitted cost."""
    table = np.zeros(_COST_TABLE_SIZE // 8 + 1, np.uint8)
    for cost in submitted["cost"]:
        if cost != np.float32(_UNKNOWN_COST):
            slot = np.float32(cost).view(np.uint32) % _COST_TABLE_SIZE
            table[slot >> 3] |= 1 << (slot & 7)
    costs, rows, row_count, stop = records["cost"], np.empty(len(sizes), np.int64), 0, 0
    for row, size in enumerate(sizes):
        stop += size
        allowed_miss_count = size - math.ceil(max(MIN_RENAMED_SHARE * min(size, distinct_count), 1))
        for index in range(stop - size, stop):
            slot = np.float32(costs[index]).view(np.uint32) % _COST_TABLE_SIZE
            allowed_miss_count -= 1 - (table[slot >> 3] >> (slot & 7) & 1)
            if allowed_miss_count < 0:
                break
        if allowed_miss_count >= 0:
            rows[row_count] = row
            row_count += 1
    return rows[:row_count]
