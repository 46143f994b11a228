"""What a member remembers about the files that it has read: their first ranges, and each topic's options.

`node.owner.consent` has the reason for the first ranges.
"""

import contextlib
from collections.abc import Callable
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.errors import NotFoundError
from peermean.files.costs.saved_options import SavedOptions
from peermean.files.options import ReadOptions
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import FloatArray, SessionSpec

_CHECKED_FILE_PREFIX = "node/checked-files/"
_DIGEST_SIZE = 16
_SAVED_OPTIONS_PREFIX = "node/read-options/"
_SELECTING_OPTIONS = ("cost_column", "sheet", "filter_column", "filter_value")


class RecordStore(Protocol):
    def read(self, key: str) -> bytes | None: ...

    def write(self, key: str, value: bytes) -> None: ...


class FirstRanges(NamedTuple):
    """The last arguments of `parse_file`."""

    ranges: FloatArray | None
    has_raised_minimum: bool = False


class FirstRangeStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store

    def select_ranges(
        self, data: bytes, selection_digest: bytes, session_id: str, get_spec: Callable[[str], SessionSpec]
    ) -> FirstRanges:
        """Return no ranges under the file's first limits, or else each lane's first.

        The record of a file is the digest of its first limits, and the sessions that brought new lanes,
        each with its `selection_digest`. Another column or sheet of the file has first ranges of its own.
        """
        spec = get_spec(session_id)
        key = _CHECKED_FILE_PREFIX + compute_digest("checked file", data)[:_DIGEST_SIZE].hex()
        max_slope = spec.objective and spec.objective.max_slope
        limits = compute_digest("limits", spec.bounds.tobytes(), spec.decimals, spec.max_volume, max_slope)
        # The names tie each range to its lane.
        digest = compute_digest("lane limits", limits, spec.lane_names)[:_DIGEST_SIZE]
        record = self._store.read(key) or digest
        suffix, entries = f"/{selection_digest[:4].hex()}", record[_DIGEST_SIZE:].decode().split()
        earlier_ids = [entry.removesuffix(suffix) for entry in entries if entry.endswith(suffix)]
        if record.startswith(digest):
            ranges, has_new_lanes = FirstRanges(None), not earlier_ids
        else:
            ranges, has_new_lanes = _find_first_ranges(spec, earlier_ids, get_spec)
        if has_new_lanes:
            self._store.write(key, record + f"{session_id}{suffix} ".encode())
        return ranges


class SavedOptionStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store

    def compute_selection_digest(self, topic: str, options: ReadOptions) -> bytes:
        """Identify which costs of a file `options` select, together with the saved ones of `topic`."""
        saved = self.read_saved_options(topic)
        values = (saved.select_options(options) if saved else {}) | options.explicit_values
        selected = (values.get(name, getattr(options, name)) or () for name in _SELECTING_OPTIONS)
        names = [[item] if isinstance(item, str) else item for item in selected]
        return compute_digest("selection", msgspec.json.encode(names).lower())

    def save_options(self, topic: str, saved: SavedOptions) -> None:
        self._store.write(_get_options_key(topic), msgspec.json.encode(saved))

    def read_saved_options(self, topic: str) -> SavedOptions | None:
        stored = self._store.read(_get_options_key(topic))
        return msgspec.json.decode(stored, type=SavedOptions) if stored else None


def _find_first_ranges(
    spec: SessionSpec, earlier_ids: list[str], get_spec: Callable[[str], SessionSpec]
) -> tuple[FirstRanges, bool]:
    """Return each lane's range in the first session that has it, and whether some lane has only its own."""
    ranges, is_new = spec.catalog.bounds, np.ones(spec.lane_count, np.bool_)
    has_raised_minimum = False
    for session_id in earlier_ids:
        with contextlib.suppress(NotFoundError):
            earlier = get_spec(session_id)
            by_name = {normalize_name(name): index for name, index in earlier.lane_indexes.items()}
            by_name |= earlier.lane_indexes
            indexes = np.array(
                [by_name.get(name, by_name.get(normalize_name(name), -1)) for name in spec.lane_names]
            )
            is_found = is_new & (indexes >= 0)
            ranges[:, is_found] = earlier.catalog.bounds[:, indexes[is_found]]
            is_new &= ~is_found
            if normalize_name(earlier.topic) != normalize_name(spec.topic):
                minimums = spec.catalog.bounds[0]
                has_raised_minimum |= bool((is_found & (minimums >= 0) & (minimums > ranges[0])).any())
        if not is_new.any():
            break
    return FirstRanges(ranges, has_raised_minimum), bool(is_new.any())


def _get_options_key(topic: str) -> str:
    return _SAVED_OPTIONS_PREFIX + compute_digest("read-options", topic)[:16].hex()
