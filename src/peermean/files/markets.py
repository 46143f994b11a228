"""Reads a session's markets from an organizer's table of locations."""

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.alignment import check_quoting
from peermean.files.options import DEFAULT_OPTIONS
from peermean.files.readers.grids import TableNotFoundError, open_grids
from peermean.files.readers.tables import find_tables
from peermean.statistics.markets import MAX_LOCATION_COUNT, Market

_COLUMN_LISTS = (("market", "location"), ("market", "zip"), ("market", "city", "state"))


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
        locations.setdefault(texts[0], {})[", ".join(texts[1:])] = None
    if not locations:
        raise InvalidInputError("the table of locations has no rows")
    return [Market(market, tuple(names)) for market, names in locations.items()]
