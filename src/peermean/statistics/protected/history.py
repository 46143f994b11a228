"""The bands that one session of a topic hands to the next, in a compact, versioned encoding.

A lane is identified by its name and range, so a range that an organizer narrows plants no center for a
wider one. The first entries are the lanes of the session's catalog, in order. The others were in earlier
catalogs.
"""

from functools import cached_property
from typing import Final, Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.statistics.protected.bands import Bands, WeightName
from peermean.statistics.spec import BooleanArray, SessionSpec

# An entry that this many sessions have not confirmed is forgotten.
MAX_AGE = 12
_MAX_RETIRED_LANE_COUNT = 50_000
_KEY_SIZE = 8
_MAX_PEAK_COUNT = 255
_MAX_COUNT = float(np.finfo(np.float16).max)
# `center` is in units of cost, so an entry outlives a change of `decimals`.
_COMMON_FIELDS = [("key", "<u8"), ("center", "<f4"), ("count", "<f2")]
_ENTRY_TYPES = {
    1: np.dtype([*_COMMON_FIELDS, ("unused", "V4"), ("age", "u1")]),
    2: np.dtype([*_COMMON_FIELDS, ("peak_count", "u1"), ("age", "u1")]),
}
_VERSION: Final = 2


class _EncodedHistory(msgspec.Struct, array_like=True):
    """`caps` has a float32 per entry for each kind of weight, and `prices` a float64 unless it is empty."""

    version: Literal[1, 2]
    catalog_digest: bytes
    entries: bytes
    caps: dict[WeightName, bytes]
    prices: bytes = b""


_decoder = msgspec.msgpack.Decoder(_EncodedHistory)


class History:
    """`encoded` is empty or a result of `encode_update`, maybe for another catalog than that of `spec`."""

    def __init__(self, spec: SessionSpec, encoded: bytes) -> None:
        self._spec = spec
        stored = _decoder.decode(encoded) if encoded else _EncodedHistory(_VERSION, b"", b"", {})
        self._entries = _decode_entries(stored)
        self._prices = np.full(len(self._entries), np.nan)
        self._prices[: len(stored.prices) // 8] = np.frombuffer(stored.prices, "<f8")
        self._caps = {name: np.frombuffer(data + bytes(4), "<f4") for name, data in stored.caps.items()}
        self._catalog_digest = compute_digest("catalog", spec.lane_names, self._bounds.tobytes())
        self._has_same_catalog = stored.catalog_digest == self._catalog_digest
        self._indexes = np.arange(spec.lane_count)
        if not self._has_same_catalog:
            self._indexes[:] = -1
            if encoded:
                indexes = {key: index for index, key in enumerate(self._entries["key"][:-1].tolist())}
                self._indexes[:] = [indexes.get(key, -1) for key in self._keys.tolist()]

    def read_bands(self) -> Bands:
        spec, entries = self._spec, self._entries[self._indexes]
        return Bands(
            np.clip(np.rint(entries["center"].astype(np.float64) * spec.scale), spec.minimums, spec.maximums),
            entries["count"].astype(np.float64),
            entries["peak_count"].astype(np.float64),
            {name: caps[self._indexes].astype(np.float64) for name, caps in self._caps.items()},
            self._prices[self._indexes] * spec.scale,
        )

    def encode_update(self, bands: Bands, is_confirmed: BooleanArray) -> bytes:
        """Return the history after a session that ended with `bands` and opened the lanes `is_confirmed`."""
        ages = np.where(is_confirmed, 0, np.minimum(self._entries["age"][self._indexes] + 1, MAX_AGE))
        entries = np.zeros(self._spec.lane_count, _ENTRY_TYPES[_VERSION])
        entries["key"], entries["age"] = self._keys, ages
        entries["center"] = bands.centers / self._spec.scale
        entries["count"] = np.minimum(bands.counts, _MAX_COUNT) * (ages < MAX_AGE)
        entries["peak_count"] = np.minimum(np.rint(bands.peak_counts), _MAX_PEAK_COUNT)
        is_retired = self._entries["age"] + 1 < MAX_AGE
        is_retired[self._indexes] = is_retired[-1] = False
        retired_indexes = np.flatnonzero(is_retired)[:_MAX_RETIRED_LANE_COUNT]
        retired = self._entries[retired_indexes]
        retired["age"] += 1
        caps: dict[WeightName, bytes] = {}
        for name in sorted(bands.caps):
            stored_caps = self._caps.get(name, np.zeros(len(self._entries)))
            caps[name] = np.append(bands.caps[name], stored_caps[retired_indexes]).astype("<f4").tobytes()
        prices = np.append(bands.prices / self._spec.scale, self._prices[retired_indexes])
        # The bits of a computed NaN differ between machines.
        is_unknown = np.isnan(prices)
        encoded_prices = (
            b"" if is_unknown.all() else np.where(is_unknown, np.nan, prices).astype("<f8").tobytes()
        )
        encoded_entries = entries.tobytes() + retired.tobytes()
        return msgspec.msgpack.encode(
            _EncodedHistory(_VERSION, self._catalog_digest, encoded_entries, caps, encoded_prices)
        )

    @cached_property
    def _bounds(self) -> NDArray[np.float64]:
        """A row per lane with its minimum and maximum in units of cost."""
        return np.ascontiguousarray((self._spec.bounds / self._spec.scale).T, "<f8")

    @cached_property
    def _keys(self) -> NDArray[np.uint64]:
        if self._has_same_catalog:
            return self._entries["key"][self._indexes]
        ranges = self._bounds.view("V16").ravel().tolist()
        keys = [
            blake3(bounds + name.encode()).digest(_KEY_SIZE)
            for name, bounds in zip(self._spec.lane_names, ranges, strict=True)
        ]
        return np.frombuffer(b"".join(keys), "<u8")


def _decode_entries(stored: _EncodedHistory) -> NDArray[np.void]:
    """Return the entries in the current version, with a blank one at index -1 for the unknown lanes."""
    entry_type = _ENTRY_TYPES[stored.version]
    entries = np.frombuffer(stored.entries + bytes(entry_type.itemsize), entry_type)
    if stored.version == _VERSION:
        return entries
    converted = np.zeros(len(entries), _ENTRY_TYPES[_VERSION])
    for name in ("key", "center", "count", "age"):
        converted[name] = entries[name]
    # By default, a session serves as history if it counts half of the members.
    converted["peak_count"] = np.minimum(2 * entries["count"].astype(np.float64), _MAX_PEAK_COUNT)
    return converted
