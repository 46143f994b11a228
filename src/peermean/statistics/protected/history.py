"""The bands that one session of a topic hands to the next, in a compact, versioned encoding.

A lane is identified by its name and range, so a range that an organizer narrows plants no center for a
wider one. The first entries are the lanes of the session's catalog, in order. The others were in earlier
catalogs.
"""

from functools import cached_property
from typing import Final, Literal

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.protected.bands import Bands, CapName
from peermean.statistics.protected.price_origins import (
    Origins,
    decode_origins,
    encode_origins,
    find_price_indexes,
)
from peermean.statistics.protected.substitutes import SubstituteRule
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec

# An entry that this many sessions have not confirmed is forgotten, except for its lane's last price.
MAX_AGE = 12
_MAX_RETIRED_LANE_COUNT = 50_000
_KEY_SIZE = 8
_MAX_PEAK_COUNT = 255
_MAX_COUNT = float(np.finfo(np.float16).max)
# `center` is in units of cost, so an entry outlives a change of `decimals`. A provisional band has a
# negative `count`.
ENTRY_TYPE = np.dtype(
    [("key", "<u8"), ("center", "<f4"), ("count", "<f2"), ("peak_count", "u1"), ("age", "u1")]
)
_VERSION: Final = 2
# Half of a fixed permutation's output hashes all ranges in one call.
_RANGE_CIPHER = Cipher(algorithms.AES(bytes(16)), modes.ECB())


class EncodedHistory(msgspec.Struct, array_like=True):
    """`caps` has a float32 per entry for each kind of weight, and `prices` a float64 unless it is empty."""

    version: Literal[1, 2]
    unused: bytes
    """Version 1 has a digest here."""
    entries: bytes
    caps: dict[CapName, bytes]
    prices: bytes = b""
    price_origins: bytes = b""
    price_conditions: bytes = b""

    def to_bytes(self) -> bytes:
        """Without `price_origins`, these are the bytes of release 0.3.0."""
        return msgspec.msgpack.encode(self if self.price_origins else msgspec.structs.astuple(self)[:-2])


_decoder = msgspec.msgpack.Decoder(EncodedHistory)


class History:
    """`encoded` is empty or a result of `encode_update`, maybe for another catalog than that of `spec`."""

    def __init__(self, spec: SessionSpec, encoded: bytes) -> None:
        self._spec = spec
        stored = _decoder.decode(encoded) if encoded else EncodedHistory(_VERSION, b"", b"", {})
        self._name_keys = get_lane_text(spec.catalog).keys.copy()
        self._keys = _hash_ranges(spec) ^ self._name_keys
        if stored.version != _VERSION:
            raise ValueError("a history of outcome format 2 needs frozen.histories.convert_version2_summary")
        # A blank entry at index -1 stands for the unknown lanes.
        self._entries = np.frombuffer(stored.entries + bytes(ENTRY_TYPE.itemsize), ENTRY_TYPE)
        self._prices = np.full(len(self._entries), np.nan)
        self._prices[: len(stored.prices) // 8] = np.frombuffer(stored.prices, "<f8")
        self._caps = {name: np.frombuffer(data + bytes(4), "<f4") for name, data in stored.caps.items()}
        stored_keys = self._entries["key"]
        self._indexes = np.minimum(np.arange(spec.lane_count), len(stored_keys) - 1)
        if len(moved := np.flatnonzero(stored_keys[self._indexes] != self._keys)):
            # The other stored entries belong to the lanes at their own indexes.
            candidates = np.append(self._indexes[moved], np.arange(spec.lane_count, len(stored_keys)))
            order = candidates[np.argsort(stored_keys[candidates], kind="stable")]
            indexes = order.take(np.searchsorted(stored_keys[order], self._keys[moved]), mode="clip")
            self._indexes[moved] = np.where(stored_keys[indexes] == self._keys[moved], indexes, -1)
        self._encoded_origins = stored.price_origins, stored.price_conditions
        self._has_prices = bool(stored.prices)

    def read_bands(self) -> Bands:
        spec, entries = self._spec, self._entries.take(self._indexes)
        return Bands(
            np.clip(np.rint(entries["center"].astype(np.float64) * spec.scale), spec.minimums, spec.maximums),
            np.abs(entries["count"].astype(np.float64)),
            entries["peak_count"].astype(np.float64),
            {name: caps[self._indexes].astype(np.float64) for name, caps in self._caps.items()},
            self._read_substitutes() * spec.scale,
            is_provisional=entries["count"] < 0,
        )

    def encode_update(self, bands: Bands, is_confirmed: BooleanArray) -> bytes:
        """Return the history after a session that ended with `bands` and opened the lanes `is_confirmed`."""
        ages = np.where(is_confirmed, 0, np.minimum(self._entries["age"][self._indexes] + 1, MAX_AGE))
        entries = np.zeros(self._spec.lane_count, ENTRY_TYPE)
        entries["key"], entries["age"] = self._keys, ages
        entries["center"] = bands.centers / self._spec.scale
        entries["count"] = np.minimum(bands.counts, _MAX_COUNT) * (ages < MAX_AGE)
        entries["count"][(entries["count"] > 0) & bands.is_provisional] *= -1
        entries["peak_count"] = np.minimum(np.rint(bands.peak_counts), _MAX_PEAK_COUNT)
        is_retired = self._entries["age"] + 1 < MAX_AGE
        has_last_price = ~np.isnan(self._prices)
        has_last_price[self._indexes] = False
        if has_last_price.any():
            is_retired |= has_last_price & ~np.isin(self._origins["name_key"], self._name_keys)
        is_retired[self._indexes] = is_retired[-1] = False
        retired_indexes = np.flatnonzero(is_retired)[:_MAX_RETIRED_LANE_COUNT]
        retired = self._entries[retired_indexes]
        retired["age"] = np.minimum(retired["age"] + 1, MAX_AGE)
        retired["count"][retired["age"] == MAX_AGE] = 0
        caps: dict[CapName, bytes] = {}
        for name in sorted(bands.caps):
            stored_caps = self._caps.get(name, np.zeros(len(self._entries)))
            caps[name] = np.append(bands.caps[name], stored_caps[retired_indexes]).astype("<f4").tobytes()
        encoded_entries, prices = (
            entries.tobytes() + retired.tobytes(),
            self._encode_prices(bands, retired_indexes),
        )
        return EncodedHistory(_VERSION, b"", encoded_entries, caps, *prices).to_bytes()

    @cached_property
    def _origins(self) -> Origins:
        return decode_origins(*self._encoded_origins, self._prices, added_age=1)

    @cached_property
    def _price_indexes(self) -> IntegerArray:
        return find_price_indexes(self._name_keys, self._prices, self._origins, self._indexes)

    @cached_property
    def _substitute_rule(self) -> SubstituteRule:
        return SubstituteRule(self._spec, self._keys)

    def _read_substitutes(self) -> FloatArray:
        prices = self._prices[self._price_indexes if self._has_prices else self._indexes]
        if np.isnan(prices).all():
            return prices
        origins = self._origins[self._price_indexes]
        return self._replace_other_objectives(
            self._substitute_rule.compute_substitutes(prices, origins), origins
        )

    def _replace_other_objectives(self, prices: FloatArray, origins: Origins) -> FloatArray:
        """Another organizer chose such an objective, so the lane's last mean or its default applies."""
        entries, has_default = self._entries[self._indexes], ~np.isnan(self._spec.catalog.default_prices)
        means = np.where(entries["count"] != 0, entries["center"], np.where(has_default, np.nan, prices))
        return np.where(self._substitute_rule.find_other_objectives(origins), means, prices)

    def _encode_prices(self, bands: Bands, retired_indexes: NDArray[np.intp]) -> tuple[bytes, bytes, bytes]:
        """Return the fields `prices`, `price_origins` and `price_conditions`."""
        if bands.published_prices is None and np.isnan(self._prices).all():
            return b"", b"", b""
        indexes = np.append(self._price_indexes, retired_indexes)
        prices, origins = self._prices[indexes], self._origins[indexes]
        lane_count = self._spec.lane_count
        origins["name_key"][:lane_count] = self._name_keys
        if bands.published_prices is not None:
            self._substitute_rule.record_prices(bands.published_prices, prices, origins)
        # The bits of a computed NaN differ between machines.
        if (is_unknown := np.isnan(prices)).all():
            return b"", b"", b""
        encoded_prices = np.where(is_unknown, np.nan, prices).astype("<f8").tobytes()
        return encoded_prices, *encode_origins(origins)


def _hash_ranges(spec: SessionSpec) -> NDArray[np.uint64]:
    ranges = np.ascontiguousarray((spec.bounds / spec.scale).T, "<f8").tobytes()
    return np.frombuffer(_RANGE_CIPHER.encryptor().update(ranges), "<u8")[::2]
