"""The stored limits that a member's costs have met, and the search for similar costs among them.

Every catalog with new lanes or ranges adds a reading, and each input is compared with all of them. So a
reading has only its served lanes and is cached, and its limits are read only if it is similar.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numba
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.crypto.modular import INPUT_VECTOR, compile_kernel
from peermean.files.costs.file_records import RecordStore
from peermean.files.costs.lane_limits import SortedLanes, find_lane_indexes, sort_lanes
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.statistics.submission import Submission

MAX_CACHED_BYTES = 4 * 2**20
"""Further readings are read from the store for each input. An eviction would make a scan miss all of them."""
_CACHE_ENTRY_BYTES = 600
_LIMITS_PREFIX = "node/approved-limits/"
_READING_PREFIX = "node/limit-readings/"
_DIGEST_SIZE = 16
_MAX_LEVEL_DISTANCE = np.float32(math.log(1.2))
"""Between similar costs. A level is the signed logarithm of a cost."""

_fields_decoder = msgspec.msgpack.Decoder(list[bytes])


class Reading(NamedTuple):
    """Identifies the costs that have met some limits. It has the lanes with a known cost, by ascending ID."""

    file_digest: bytes
    lane_ids: NDArray[np.uint64]
    levels: NDArray[np.float32]


def create_reading(spec: SessionSpec, data: bytes, submission: Submission | None) -> Reading:
    """`submission` is None if the file `data` is unreadable."""
    lanes, levels = sort_lanes(get_lane_text(spec.catalog)), np.empty(0, np.float32)
    indexes = np.empty(0, np.intp)
    if submission is not None:
        indexes = np.flatnonzero(submission.present[lanes.order])
        costs = submission.unrounded_costs[lanes.order[indexes]] / spec.scale
        levels = np.arcsinh(costs * 1e9).astype(np.float32)
    return Reading(compute_digest("checked file", data)[:_DIGEST_SIZE], lanes.ids[indexes], levels)


class ReadingStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store
        self._cached_readings: dict[str, Reading] = {}
        self._cached_byte_count = 0

    def has_reading(self, spec: SessionSpec, limits: FloatArray) -> bool:
        return self._store.read(_get_reading_key(spec, _compute_limits_digest(spec, limits))) is not None

    def save_reading(
        self, spec: SessionSpec, limits: FloatArray, reading: Reading, is_dry_run: bool = False
    ) -> None:
        digest = _compute_limits_digest(spec, limits)
        if self._store.read(_LIMITS_PREFIX + digest) is None:
            self._store.write(
                _LIMITS_PREFIX + digest, _encode_limits(sort_lanes(get_lane_text(spec.catalog)), limits)
            )
        # A previewed or unreadable file has its own key, so that the topic's next file is still checked.
        covers_topic = len(reading.levels) > 0 and not is_dry_run
        key = _get_reading_key(spec, digest) + ("" if covers_topic else f"/{reading.file_digest.hex()}")
        if self._store.read(key) is None:
            arrays = reading.lane_ids.astype("<u8").data, reading.levels.astype("<f4").data
            self._store.write(key, msgspec.msgpack.encode((reading.file_digest, *arrays)))
            self._cached_readings.pop(key, None)  # The store has lost that value.

    def list_approved_limits(
        self, spec: SessionSpec, reading: Reading, is_partial: bool
    ) -> Iterator[FloatArray]:
        """Yield the limits that the same file or similar costs have met, on the lanes of `spec`."""
        lanes = sort_lanes(get_lane_text(spec.catalog))
        for key in self._store.list_keys(_READING_PREFIX):
            if (earlier := self._cached_readings.get(key) or self._load_reading(key)) is None:
                continue
            if earlier.file_digest == reading.file_digest:
                similar_ids = lanes.ids
            elif not len(similar_ids := _find_similar_lanes(*reading[1:], *earlier[1:], is_partial)):
                continue
            digest = key.removeprefix(_READING_PREFIX).partition("/")[0]
            if stored := self._store.read(_LIMITS_PREFIX + digest):
                yield _decode_limits(stored, lanes, similar_ids)

    def _load_reading(self, key: str) -> Reading | None:
        if not (stored := self._store.read(key)):
            return None
        file_digest, lane_ids, levels = _fields_decoder.decode(stored)
        reading = Reading(file_digest, np.frombuffer(lane_ids, "<u8"), np.frombuffer(levels, "<f4"))
        byte_count = self._cached_byte_count + len(stored) + _CACHE_ENTRY_BYTES
        if byte_count <= MAX_CACHED_BYTES:
            self._cached_readings[key], self._cached_byte_count = reading, byte_count
        return reading


def _encode_limits(lanes: SortedLanes, limits: FloatArray) -> bytes:
    """Store the lane IDs, and each row in their order. A row of equal values has only one."""
    rows = (row.tobytes() for row in limits.astype("<f8").take(lanes.order, axis=1))
    return msgspec.msgpack.encode(
        [lanes.ids.astype("<u8").data, *(row[:8] if row[8:] == row[:-8] else row for row in rows)]
    )


def _decode_limits(stored: bytes, lanes: SortedLanes, selected_ids: NDArray[np.uint64]) -> FloatArray:
    """Return a column per lane of `lanes`. It is NaN unless `stored` and `selected_ids` have the lane."""
    stored_ids, *rows = _fields_decoder.decode(stored)
    indexes = find_lane_indexes(np.frombuffer(stored_ids, "<u8"), selected_ids)
    columns = lanes.order[find_lane_indexes(lanes.ids, selected_ids[indexes >= 0])]
    indexes, limits = indexes[indexes >= 0], np.full((len(rows), len(lanes.ids)), np.nan)
    for values, row in zip(limits, rows, strict=True):
        values[columns] = np.frombuffer(row, "<f8").take(indexes, mode="clip")
    return limits


@compile_kernel(
    *[INPUT_VECTOR.copy(dtype=numba.uint64), INPUT_VECTOR.copy(dtype=numba.float32)] * 2, numba.boolean
)
def _find_similar_lanes(
    lane_ids: NDArray[np.uint64],
    levels: NDArray[np.float32],
    earlier_ids: NDArray[np.uint64],
    earlier_levels: NDArray[np.float32],
    is_partial: bool,
) -> NDArray[np.uint64]:
    """Return the IDs of the lanes on which two readings have the same data.

    Unrelated files have a few similar costs by chance. So three quarters of the shared lanes must match, and
    those must be half of the smaller file, unless the catalog has selected the rows or the costs are equal.
    """
    min_length = min(len(lane_ids), len(earlier_ids))
    similar_ids = np.empty(min_length, np.uint64)
    index = earlier_index = shared_count = similar_count = equal_count = 0
    while index < len(lane_ids) and earlier_index < len(earlier_ids):
        lane_id, earlier_id = lane_ids[index], earlier_ids[earlier_index]
        distance, is_shared = abs(levels[index] - earlier_levels[earlier_index]), lane_id == earlier_id
        similar_ids[similar_count] = lane_id
        shared_count += is_shared
        similar_count += is_shared & (distance <= _MAX_LEVEL_DISTANCE)
        equal_count += is_shared & (distance == 0)
        index += lane_id <= earlier_id
        earlier_index += lane_id >= earlier_id
        if 4 * (shared_count - similar_count) > min_length:
            break  # The remaining lanes cannot restore three quarters.
    has_enough_lanes = is_partial or 2 * equal_count >= shared_count or 2 * shared_count >= min_length
    return similar_ids[: similar_count if has_enough_lanes and 4 * similar_count >= 3 * shared_count else 0]


def _compute_limits_digest(spec: SessionSpec, limits: FloatArray) -> str:
    names = spec.catalog.encoded_names
    return compute_digest("lane limits", names, limits.data)[:_DIGEST_SIZE].hex()


def _get_reading_key(spec: SessionSpec, limits_digest: str) -> str:
    topic_digest = compute_digest("topic", normalize_name(spec.topic))[:_DIGEST_SIZE].hex()
    return f"{_READING_PREFIX}{limits_digest}/{topic_digest}"
