"""Finds the rows that a later version of their load replaces, in an export with one row per change."""

import re
from collections import defaultdict
from collections.abc import Sequence
from datetime import time
from decimal import Decimal

from peermean.errors import InvalidInputError
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.loads import is_load_number
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, quote_cell
from peermean.files.readers.dates import DateFormatError, DateParser, parse_possible_dates
from peermean.files.readers.numbers import parse_possible_values

_TIME = re.compile(r"[ T]([0-9]{1,2}):([0-9]{2})(?::([0-9]{2})(\.[0-9]{1,9})?)? ?([ap]m)?", re.I)


def find_replaced_rows(source: CostTable, options: ReadOptions) -> set[int]:
    """Return the numbers of the rows whose load has a higher value in the column of versions.

    With `load_amounts=repeated`, a load's amounts can differ only between versions. So the only column of
    timestamps is that column, if nothing but the amount changes with it.
    """
    if not options.load_column or not (options.version_column or options.load_amounts == "repeated"):
        return set()
    table, column = source.table, options.version_column
    index = table.get_index(column) if column else _find_timestamp_column(source)
    if index is None:
        return set()
    load_index = table.get_index(options.load_column)
    other_indexes = [other for other in range(len(table.names)) if other not in (index, *source.cost_indexes)]
    loads: dict[str, list[tuple[int, Cell, int, int]]] = defaultdict(list)
    for row_number, row in table.read_rows():
        cells = [*row, *[""] * (len(table.names) - len(row))]
        if is_load_number(load_id := str(cells[load_index]).strip(), has_codes=True):
            amounts, others = _hash_cells(cells, source.cost_indexes), _hash_cells(cells, other_indexes)
            loads[load_id].append((row_number, cells[index], amounts, others))
    dates = DateParser((row[1] for rows in loads.values() for row in rows), options.date_order)
    replaced: set[int] = set()
    for rows in loads.values():
        row_numbers, version_cells, amount_hashes, other_hashes = zip(*rows, strict=True)
        if len(rows) == 1 or not (column or len(set(amount_hashes)) > 1 == len(set(other_hashes))):
            continue
        versions = [_parse_version(*item, dates) for item in zip(row_numbers, version_cells, strict=True)]
        latest = max(versions)
        replaced.update(row for row, version in zip(row_numbers, versions, strict=True) if version < latest)
    return replaced


def _hash_cells(cells: Sequence[Cell], indexes: Sequence[int]) -> int:
    return hash(tuple(str(cells[index]).strip() for index in indexes))


def _find_timestamp_column(source: CostTable) -> int | None:
    indexes = {
        index
        for cells in source.table.first_rows
        for index, cell in enumerate(cells[: len(source.table.names)])
        if _TIME.search(text := str(cell).strip()[:64]) and parse_possible_dates(text)
    }
    return indexes.pop() if len(indexes) == 1 else None


def _parse_version(row_number: int, cell: Cell, dates: DateParser) -> tuple[Decimal, time, float]:
    """Return a key that sorts numbers, dates and timestamps. A time zone is ignored."""
    if numbers := parse_possible_values(cell):
        return min(numbers), time.min, 0
    try:
        day = Decimal(dates.parse_cell(cell).toordinal())
        if not (match := _TIME.search(str(cell))):
            return day, time.min, 0
        hour = int(match[1]) % 12 + 12 * (match[5].lower() == "pm") if match[5] else int(match[1])
        return day, time(hour, int(match[2]), int(match[3] or 0)), float(match[4] or 0)
    except ValueError as error:
        problem = str(error) if isinstance(error, DateFormatError) else "has no valid time"
        raise InvalidInputError(f"row {row_number}: the version {quote_cell(cell)} {problem}") from None
