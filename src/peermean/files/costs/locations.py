"""Finds the markets of the postal codes and towns that a member's export names."""

import re
from collections.abc import Iterator, Sequence
from functools import lru_cache

from peermean.statistics.markets import Market
from peermean.statistics.names import normalize_location

_MAX_NAME_LENGTH = 200
_ZIP_CODE = re.compile("[0-9]{5}")
_TOWN_AND_ZIP_CODE = re.compile(r"([^0-9]*[^\W0-9])[\s,.]+([0-9]{4,5}(?:[ -]?[0-9]{4})?)")


class LocationIndex:
    """`separator` joins a lane's origin and destination."""

    def __init__(self, markets: Sequence[Market], separator: str) -> None:
        self._markets = {
            normalize_location(location): item.market
            for item in markets
            for location in (item.market, *item.locations)
        }
        # A space or comma is no separator: `Portland, ME` must not be read as the town `Portland`.
        self._separators = re.compile(
            rf"-{{0,3}}>|{re.escape(separator)}|[-/\u2010-\u2015\u2192\u2794\u27f6]|\sto\s", re.I
        )
        self.find_market = lru_cache(maxsize=2**16)(self._find_market)

    def find_market_pairs(self, name: str) -> Iterator[tuple[str, str]]:
        """Yield the origin's and the destination's market for each way to split `name` into locations."""
        for match in self._separators.finditer(name) if len(name) <= 2 * _MAX_NAME_LENGTH else ():
            origin = self.find_market(name[: match.start()])
            if origin and (destination := self.find_market(name[match.end() :])):
                yield origin, destination

    def _find_market(self, text: str) -> str | None:
        """A listed ZIP code precedes its prefix, and either precedes the town before it."""
        if not self._markets or len(text) > _MAX_NAME_LENGTH:
            return None
        location = normalize_location(text)
        if market := self._markets.get(location):
            return market
        if _ZIP_CODE.fullmatch(location):
            return self._markets.get(location[:3])
        if match := _TOWN_AND_ZIP_CODE.fullmatch(text.strip()):
            return self._find_market(match[2]) or self._find_market(match[1])
        return None
