"""Reads a session's markets from an organizer's table of locations."""

import re
from collections.abc import Mapping

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.alignment import check_quoting
from peermean.files.options import DEFAULT_OPTIONS
from peermean.files.readers.grids import TableNotFoundError, open_grids
from peermean.files.readers.tables import find_tables
from peermean.statistics.markets import MAX_LOCATION_COUNT, Market
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec

_COLUMN_LISTS = (("market", "location"), ("market", "zip"), ("market", "city", "state"))
_ZIP_CODE_PATTERN = re.compile(r"[0-9]{3}(?:[0-9]{2})? ?[-\u2013] ?[0-9]{3}(?:[0-9]{2})?|[0-9]+[x*]+", re.I)
_WORD = re.compile(r"[^\W_]+")


def read_markets(data: bytes) -> list[Market]:
    """Return the markets of a CSV or xlsx file, in their order. No other column is published."""
    try:
        [table] = find_tables(open_grids(data, DEFAULT_OPTIONS), _COLUMN_LISTS, DEFAULT_OPTIONS)
    except TableNotFoundError:
        raise InvalidInputError(
            "no header row has the columns 'market' and 'location' (or 'zip', or 'city' and 'state')"
        ) from None
    locations: dict[str, dict[str, None]] = {}
    for row_count, (row_number, cells) in enumerate(item for item in table.read_rows() if any(item[1])):
        if row_count >= MAX_LOCATION_COUNT:
            raise LimitExceededError(f"the file has more than {MAX_LOCATION_COUNT:,} locations")
        check_quoting(table, row_number, cells)
        if table.delimiter is not None and len(cells) != len(table.names):
            raise InvalidInputError(
                f"row {row_number} has {len(cells)} fields, but the header has {len(table.names)}; "
                f"quote any value that contains {table.delimiter!r}"
            )
        texts = [str(cells[index]).strip() if index < len(cells) else "" for index in table.indexes]
        if not all(texts):
            raise InvalidInputError(f"row {row_number}: {table.columns[texts.index('')]} is empty")
        if _ZIP_CODE_PATTERN.fullmatch(texts[1]):
            raise InvalidInputError(
                f"row {row_number}: {texts[1][:40]!r} is a range or pattern; "
                "give each three-digit prefix or ZIP code its own row"
            )
        locations.setdefault(texts[0], {})[", ".join(texts[1:])] = None
    if not locations:
        raise InvalidInputError("the table of locations has no rows")
    _check_prefixes({name: market for market, names in locations.items() for name in names})
    return [Market(market, tuple(names)) for market, names in locations.items()]


def _check_prefixes(markets_by_location: Mapping[str, str]) -> None:
    """A spreadsheet saves the ZIP code 00501 of New York as 501, which is a prefix in Iowa."""
    codes = {name: market for name, market in markets_by_location.items() if name.isdecimal()}
    if not any(len(code) == 4 for code in codes):
        return
    markets_by_prefix: dict[str, set[str]] = {}
    for code, market in codes.items():
        if len(code) == 5:
            markets_by_prefix.setdefault(code[:3], set()).add(market)
    for prefix, markets in markets_by_prefix.items():
        if (
            prefix >= "501" and prefix in codes and codes[prefix] not in markets
        ):  # No ZIP code is below 00501.
            raise InvalidInputError(
                f"the location {prefix!r} may be the ZIP code 00{prefix} or a prefix, because the file has "
                "lost leading zeros; write every ZIP code with five digits"
            )


def check_markets_used(spec: SessionSpec) -> None:
    """Raise InvalidInputError if no market is named as in the lanes, so that no location could match."""
    words = {word for name in spec.lane_names for word in _WORD.findall(normalize_name(name))}
    if words and not any(
        words.issuperset(_WORD.findall(normalize_name(item.market))) for item in spec.markets
    ):
        raise InvalidInputError(
            f"no market is an origin or destination of a lane; the first market is "
            f"{spec.markets[0].market[:40]!r}, and the first lane {spec.lane_names[0][:40]!r}"
        )
