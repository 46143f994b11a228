"""The bands that one session of a topic hands to the next, in a compact, versioned encoding.

A lane is identified by its name and range, so a range that an organizer narrows plants no center for a
wider one. The first entries are the lanes of the session's catalog, in order. The others were in earlier
catalogs.
"""

from dataclasses import replace
from functools import cached_property
from typing import Any, Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.frozen.statistics.spec import BooleanArray, SessionSpec
from peermean.frozen.statistics.version2.bands import Bands, WeightName

# An entry that this many sessions have not confirmed is forgotten.
MAX_AGE = 12
_MAX_RETIRED_LANE_COUNT = 50_000
_KEY_SIZE = 8
_MAX_COUNT = float(np.finfo(np.float16).max)
_MAX_STRETCH = 2**15
# `center` is in units of cost, so an entry outlives a change of `decimals`.
_ENTRY_TYPE = np.dtype(
    [
        ("key", "<u8"),
        ("center", "<f4"),
        ("count", "<f2"),
        ("inside_count", "<u2"),
        ("stretch", "<f2"),
        ("age", "u1"),
    ]
)


class _EncodedHistory(msgspec.Struct, array_like=True):
    """`caps` has a float32 per entry for each kind of weight."""

    version: Literal[1]
    catalog_digest: bytes
    entries: bytes
    caps: dict[WeightName, bytes]


_decoder = msgspec.msgpack.Decoder(_EncodedHistory)


class History:
    """`encoded` is empty or a result of `encode_update`, maybe for another catalog than that of `spec`."""

    def __init__(self, spec: SessionSpec, encoded: bytes) -> None:
        self._spec = spec
        stored = _decoder.decode(encoded) if encoded else _EncodedHistory(1, b"", b"", {})
        # A blank entry at index -1 stands for the unknown lanes.
        self._entries = np.frombuffer(stored.entries + bytes(_ENTRY_TYPE.itemsize), _ENTRY_TYPE)
        self._caps = {name: np.frombuffer(data + bytes(4), "<f4") for name, data in stored.caps.items()}
        self._catalog_digest = compute_digest("catalog", spec.lane_names, self._bounds.tobytes())
        self._has_same_catalog = stored.catalog_digest == self._catalog_digest
        self._indexes = np.arange(spec.lane_count)
        if not self._has_same_catalog:
            self._indexes[:] = -1
            if encoded:
                indexes = {key: index for index, key in enumerate(self._entries["key"][:-1].tolist())}
                self._indexes[:] = [indexes.get(key, -1) for key in self._keys.tolist()]

    @property
    def is_known(self) -> BooleanArray:
        """Whether each lane was in an earlier catalog, with or without a band."""
        return self._indexes >= 0

    def read_bands(self) -> Bands:
        spec = self._spec

        def read_column(column: NDArray[Any]) -> NDArray[np.float64]:
            return column[self._indexes].astype(np.float64)

        centers = np.rint(read_column(self._entries["center"]) * spec.scale)
        return Bands(
            np.clip(centers, spec.minimums, spec.maximums),
            read_column(self._entries["count"]),
            read_column(self._entries["inside_count"]),
            np.maximum(read_column(self._entries["stretch"]), 1),
            {name: read_column(caps) for name, caps in self._caps.items()},
        )

    def encode_update(self, bands: Bands, is_confirmed: BooleanArray) -> bytes:
        """Return the history after a session that ended with `bands` and opened the lanes `is_confirmed`."""
        ages = np.where(is_confirmed, 0, np.minimum(self._entries["age"][self._indexes] + 1, MAX_AGE))
        is_expired = ages >= MAX_AGE
        bands = replace(bands.remove_lanes(is_expired), stretches=np.where(is_expired, 1, bands.stretches))
        entries = np.zeros(self._spec.lane_count, _ENTRY_TYPE)
        entries["key"], entries["age"] = self._keys, ages
        entries["center"] = bands.centers / self._spec.scale
        entries["count"] = np.minimum(bands.counts, _MAX_COUNT)
        entries["inside_count"] = np.minimum(np.rint(bands.inside_counts), _MAX_COUNT)
        entries["stretch"] = np.minimum(bands.stretches, _MAX_STRETCH)
        is_retired = self._entries["age"] + 1 < MAX_AGE
        is_retired[self._indexes] = is_retired[-1] = False
        retired_indexes = np.flatnonzero(is_retired)[:_MAX_RETIRED_LANE_COUNT]
        retired = self._entries[retired_indexes]
        retired["age"] += 1
        caps: dict[WeightName, bytes] = {}
        for name in sorted(bands.caps):
            stored_caps = self._caps.get(name, np.zeros(len(self._entries)))
            caps[name] = np.append(bands.caps[name], stored_caps[retired_indexes]).astype("<f4").tobytes()
        encoded = _EncodedHistory(1, self._catalog_digest, entries.tobytes() + retired.tobytes(), caps)
        return msgspec.msgpack.encode(encoded)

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
