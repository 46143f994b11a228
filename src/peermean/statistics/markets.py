"""The markets of a session: the postal codes and towns that belong to each end of its lanes."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, overload

import msgspec

from peermean.decoding import check_value_count
from peermean.errors import LimitExceededError

MAX_LOCATION_COUNT = 100_000
MAX_MARKET_BYTES = 4 * 2**20


class Market(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`market` is an origin or destination in the lanes' names. A three-digit location is a ZIP prefix."""

    market: str
    locations: tuple[str, ...]


_decoder = msgspec.msgpack.Decoder(tuple[Market, ...])


class EncodedMarkets(Sequence[Market]):
    """Decodes on first use, because only the file reader and the validation need the locations."""

    def __init__(self, data: bytes | memoryview) -> None:
        self._data = data

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle rejects a memoryview."""
        return EncodedMarkets, (bytes(self._data),)

    @cached_property
    def _markets(self) -> tuple[Market, ...]:
        if len(self._data) > MAX_MARKET_BYTES:
            raise LimitExceededError(f"the markets exceed the limit of {MAX_MARKET_BYTES:,} bytes")
        check_value_count(self._data)
        return _decoder.decode(self._data)

    def __bool__(self) -> bool:
        return len(self._data) > 1  # An empty array has one byte.

    def __len__(self) -> int:
        return len(self._markets)

    @overload
    def __getitem__(self, index: int) -> Market: ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[Market]: ...

    def __getitem__(self, index: int | slice) -> Market | Sequence[Market]:
        return self._markets[index]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, EncodedMarkets | tuple) and self._markets == tuple(other)

    def __hash__(self) -> int:
        return hash(self._markets)


def encode_markets(markets: Sequence[Market]) -> bytes:
    return msgspec.msgpack.encode(tuple(markets)) if markets else b""
