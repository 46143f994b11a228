"""The lanes of a session. They are stored by column, so that a node needs no object per lane."""

import math
import re
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from typing import Any, Self, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.decoding import check_value_count
from peermean.errors import LimitExceededError

MAX_ATTRIBUTE_COUNT = 8
MAX_ATTRIBUTE_BYTES = 4 * 2**20
DISTANCE_ATTRIBUTES = ("miles", "mi", "kilometers", "kilometres", "km")
"""The attributes that are the unit of a rate by default."""

AttributeColumns = dict[str, list[str | float | None]]

_UNPRINTABLE = re.compile(
    r"[\x00-\x1f\x7f-\xa0\xad\u0600-\u0605\u061c\u06dd\u070f\u0890\u0891\u08e2\u1680\u180e\u2000-\u200f"
    r"\u2028-\u202f\u205f-\u206f\u3000\ud800-\uf8ff\ufdd0-\ufdef\ufeff\ufff0-\ufffb\ufffe\uffff\U000110bd"
    r"\U000110cd\U00013430-\U0001343f\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e00ff"
    r"\U000f0000-\U0010ffff]"
)
"""Controls, format and private characters, and separators other than the space, as of Unicode 16."""

_names_decoder = msgspec.msgpack.Decoder(list[str])
_attributes_decoder = msgspec.msgpack.Decoder(AttributeColumns)


class LaneSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """One lane, the inclusive range of its costs, and `attributes` such as miles. All are public.

    While the lane is withheld and its topic has published no price for it, constraints use `default_price`.
    """

    lane: str
    min: float
    max: float
    attributes: dict[str, str | float] = {}
    default_price: float | None = None


class LaneNames:
    """A decoded list of names. Catalogs with equal names share one, so it must not be modified."""

    def __init__(self, encoded_names: bytes, lane_count: int) -> None:
        check_value_count(encoded_names)
        self.names = _names_decoder.decode(encoded_names)
        if len(self.names) != lane_count:
            raise ValueError(f"the catalog has {len(self.names)} names for {lane_count} ranges")

    @cached_property
    def indexes(self) -> dict[str, int]:
        """It has fewer entries than `names` if a name is repeated."""
        return dict(zip(self.names, range(len(self.names)), strict=True))

    @cached_property
    def max_length(self) -> int:
        return max(map(len, self.names), default=0)

    @cached_property
    def are_printable(self) -> bool:
        """Whether no name is blank or has an unprintable character."""
        return all(map(str.strip, self.names)) and is_printable("".join(self.names))


decode_lane_names = lru_cache(maxsize=2)(LaneNames)
"""A session is decoded for each file and result, and topics often have the same lanes."""


class Catalog(Sequence[LaneSpec]):
    """`encoded_names` is a MessagePack array. `scaled_bounds` is `bounds` times `scale`.

    `is_legacy` marks a catalog that was decoded from version 1 of the specification's encoding.
    `encoded_attributes` is empty, or MessagePack of `attributes`. Only reports and validation decode it.
    `default_prices` has NaN for a lane without one.
    """

    def __init__(
        self,
        encoded_names: bytes | memoryview,
        scaled_bounds: NDArray[Any],
        scale: int = 1,
        is_legacy: bool = False,
        encoded_attributes: bytes | memoryview = b"",
        default_prices: NDArray[np.float64] | None = None,
    ) -> None:
        self.encoded_names = encoded_names
        self._scaled_bounds = scaled_bounds
        self._scale = scale
        self.is_legacy = is_legacy
        self._encoded_attributes = encoded_attributes
        self.default_prices = np.broadcast_to(np.nan, len(self)) if default_prices is None else default_prices
        if len(self.default_prices) != len(self):
            raise ValueError(
                f"the catalog has {len(self.default_prices)} default prices for {len(self)} ranges"
            )

    def __getstate__(self) -> dict[str, object]:
        """The solver's worker receives a pickled catalog, and pickle rejects a memoryview."""
        return {
            key: bytes(item) if isinstance(item, memoryview) else item for key, item in vars(self).items()
        }

    @classmethod
    def from_lanes(cls, lanes: Sequence[LaneSpec]) -> Self:
        bounds = np.array([[lane.min for lane in lanes], [lane.max for lane in lanes]], np.float64)
        names = sorted({name for lane in lanes for name in lane.attributes})
        if len(names) > MAX_ATTRIBUTE_COUNT:
            raise LimitExceededError(
                f"{len(names)} lane attributes exceed the limit of {MAX_ATTRIBUTE_COUNT}"
            )
        columns = {name: [lane.attributes.get(name) for lane in lanes] for name in names}
        encoded_names = msgspec.msgpack.encode([lane.lane for lane in lanes])
        prices = np.array([lane.default_price for lane in lanes], np.float64)
        return cls(
            encoded_names, bounds, encoded_attributes=_encode_attributes(columns), default_prices=prices
        )

    @property
    def bounds(self) -> NDArray[np.float64]:
        """The minimum costs in row 0 and the maximum costs in row 1."""
        return self._scaled_bounds.astype(np.float64) / self._scale

    @cached_property
    def shared_names(self) -> LaneNames:
        return decode_lane_names(bytes(self.encoded_names), len(self))

    @property
    def names(self) -> list[str]:
        return self.shared_names.names

    @cached_property
    def attributes(self) -> AttributeColumns:
        """Each attribute's value on every lane, or None."""
        if len(self._encoded_attributes) > MAX_ATTRIBUTE_BYTES:
            raise LimitExceededError(f"the lane attributes exceed the limit of {MAX_ATTRIBUTE_BYTES:,} bytes")
        check_value_count(self._encoded_attributes)
        columns = _attributes_decoder.decode(self._encoded_attributes) if self._encoded_attributes else {}
        if len(columns) > MAX_ATTRIBUTE_COUNT or any(len(column) != len(self) for column in columns.values()):
            raise ValueError(
                f"the catalog needs at most {MAX_ATTRIBUTE_COUNT} attributes, of {len(self)} lanes"
            )
        return columns

    def encode_attributes(self) -> bytes:
        """Return the canonical encoding of `attributes`."""
        return _encode_attributes(self.attributes)

    def encode_default_prices(self) -> bytes:
        """Return the canonical encoding of `default_prices`, which is empty if no lane has one."""
        is_missing = np.isnan(self.default_prices)
        prices = np.where(is_missing, np.nan, self.default_prices + 0.0)
        return b"" if is_missing.all() else prices.astype("<f8").tobytes()

    def get_attributes(self, index: int) -> dict[str, str | float]:
        return {
            name: value for name, column in self.attributes.items() if (value := column[index]) is not None
        }

    def __len__(self) -> int:
        return len(self._scaled_bounds[0])

    @overload
    def __getitem__(self, index: int) -> LaneSpec: ...

    @overload
    def __getitem__(self, index: slice) -> list[LaneSpec]: ...

    def __getitem__(self, index: int | slice) -> LaneSpec | list[LaneSpec]:
        if isinstance(index, slice):
            return list(self)[index]
        minimum, maximum = self._scaled_bounds[:, index].tolist()
        price = _replace_nan(self.default_prices.item(index))
        return LaneSpec(
            self.names[index], minimum / self._scale, maximum / self._scale, self.get_attributes(index), price
        )

    def __iter__(self) -> Iterator[LaneSpec]:
        attributes = map(self.get_attributes, range(len(self)))
        prices = map(_replace_nan, self.default_prices.tolist())
        return map(LaneSpec, self.names, *self.bounds.tolist(), attributes, prices)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Catalog | tuple) and tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return hash(tuple(self.names))

    def __repr__(self) -> str:
        return repr(tuple(self))


def is_printable(text: str) -> bool:
    """Unlike `str.isprintable`, it accepts unassigned characters, and so is the same on every Python."""
    return text.isprintable() if text.isascii() else _UNPRINTABLE.search(text) is None


def _encode_attributes(columns: AttributeColumns) -> bytes:
    return msgspec.msgpack.encode(columns, order="deterministic") if columns else b""


def _replace_nan(price: float) -> float | None:
    return None if math.isnan(price) else price
