"""Finds the markets of the postal codes and towns that a member's export names."""

import re
from collections.abc import Sequence
from functools import lru_cache

from peermean.files.costs.states import find_zip_digits
from peermean.statistics.markets import Market
from peermean.statistics.names import normalize_location

_MAX_NAME_LENGTH = 200
_ZIP_CODE = re.compile("[0-9]{5}")
_TOWN_AND_ZIP_CODE = re.compile(r"([^0-9]*[^\W0-9])[\s,.]+([0-9]{4,5}(?:[ -]?[0-9]{4})?)")
_ZIP_CODE_SUFFIX = re.compile(r"(?<=[0-9]{5})-[0-9]{4}(?![0-9])")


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

    def find_markets(self, ends: Sequence[str]) -> tuple[str, str] | None:
        """Return the origin's and the destination's market. All splits of a single name must agree."""
        splits = [ends] if len(ends) == 2 else self._list_splits(ends[0])
        pairs = {
            (origin, destination)
            for origin, destination in (map(self.find_market, split) for split in splits)
            if origin and destination
        }
        return pairs.pop() if len(pairs) == 1 else None

    def _list_splits(self, name: str) -> list[Sequence[str]]:
        """`30303-1234` is one ZIP+4 code, and not the lane to 01234."""
        return [
            (name[: match.start()], name[match.end() :])
            for match in (self._separators.finditer(name) if len(name) <= 2 * _MAX_NAME_LENGTH else ())
            if not _ZIP_CODE_SUFFIX.match(name, match.start())
        ]

    def _find_market(self, text: str) -> str | None:
        """A listed ZIP code precedes its prefix, and either precedes the town before it."""
        if not self._markets or len(text) > _MAX_NAME_LENGTH:
            return None
        location = normalize_location(text)
        if market := self._markets.get(location):
            return market
        if _ZIP_CODE.fullmatch(location):
            return self._markets.get(location[:3])
        match = _TOWN_AND_ZIP_CODE.fullmatch(text.strip())
        if match is None or self._has_several_stops(town := match[1]):
            return None
        # Without its state, the number may be a store's or a Mexican postal code.
        is_zip_code = normalize_location(match[2])[0] in find_zip_digits(town)
        return (self._find_market(match[2]) if is_zip_code else None) or self._find_market(town)

    def _has_several_stops(self, town: str) -> bool:
        """`Winston-Salem, NC` is one town, and `Dallas, TX-Chicago, IL` is not."""
        for match in self._separators.finditer(town):
            first = town[: match.start()]
            if (
                match[0] not in "-/"
                or first.endswith(" ")
                or find_zip_digits(first)
                or self.find_market(first)
            ):
                return True
        return False
