"""Reads a session's lanes from an organizer's spreadsheet."""

import contextlib
import re
from collections.abc import Sequence

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.cells import Cell, quote_cell, quote_cells
from peermean.files.numbers import NumberFormatError, NumberParser
from peermean.files.options import ReadOptions
from peermean.files.tables import Table, TableNotFoundError, normalize_column_name, open_table
from peermean.statistics.catalog import DISTANCE_ATTRIBUTES, LaneSpec
from peermean.statistics.validation import MAX_LANE_COUNT

DEFAULT_ATTRIBUTES = (*DISTANCE_ATTRIBUTES, "equipment")
"""Any other column is published only on request, because it may hold the organizer's own costs."""

_RANGE_COLUMNS = (("min", "max"), ("minimum", "maximum"))
_LANE_COLUMNS = (("lane",), ("origin", "destination"))


def read_catalog(data: bytes, attribute_names: Sequence[str] | None, options: ReadOptions) -> list[LaneSpec]:
    """Return the lanes of a CSV or xlsx file. None selects the `DEFAULT_ATTRIBUTES` that it has."""
    table = _open_catalog(data, options)
    rows = _read_rows(table)
    attribute_indexes = _find_attributes(table, attribute_names)
    minimum_index, maximum_index, *name_indexes = table.indexes
    price_indexes = [index for index, name in enumerate(table.names) if name == "default price"]
    if len(price_indexes) > 1:
        raise InvalidInputError(f"the header has {len(price_indexes)} columns for default_price")
    number_indexes = (minimum_index, maximum_index, *price_indexes, *attribute_indexes.values())

    def create_parser() -> NumberParser:
        cells = (row[index] for row in rows.values() for index in number_indexes)
        return NumberParser(cells, options.decimal_separator)

    parser = create_parser()
    columns = {
        name: _read_attribute(name, rows, index, create_parser()) for name, index in attribute_indexes.items()
    }
    lanes = []
    for row_number, cells in rows.items():
        parts = [str(cells[index]) for index in name_indexes]
        if not all(parts):
            raise InvalidInputError(f"row {row_number}: {table.columns[2 + parts.index('')]} is empty")
        minimum = _parse_number(parser, row_number, table.columns[0], cells[minimum_index])
        maximum = _parse_number(parser, row_number, table.columns[1], cells[maximum_index])
        attributes = {name: values[row_number] for name, values in columns.items() if row_number in values}
        prices = [
            _parse_number(parser, row_number, "default_price", cells[index])
            for index in price_indexes
            if cells[index] != ""
        ]
        lanes.append(LaneSpec(options.lane_separator.join(parts), minimum, maximum, attributes, *prices))
    return lanes


def _open_catalog(data: bytes, options: ReadOptions) -> Table:
    try:
        return open_table(
            data, [(*bounds, *names) for names in _LANE_COLUMNS for bounds in _RANGE_COLUMNS], options
        )
    except TableNotFoundError:
        raise InvalidInputError(
            "no header row has the columns 'lane' (or 'origin' and 'destination'), 'min' and 'max'"
        ) from None


def _read_rows(table: Table) -> dict[int, list[Cell]]:
    """Return the non-empty rows by row number, each with one cell per header cell."""
    rows, width = {}, len(table.names)
    for row_number, row in table.read_rows():
        cells = [cell.strip() if isinstance(cell, str) else cell for cell in row]
        if table.delimiter is not None and len(cells) != width and any(cells):
            raise InvalidInputError(
                f"row {row_number} has {len(cells)} fields, but the header has {width}; "
                f"quote any value that contains {table.delimiter!r}"
            )
        if any(cells):
            rows[row_number] = [*cells[:width], *[""] * (width - len(cells))]
        if len(rows) > MAX_LANE_COUNT:
            raise LimitExceededError(f"the file has more than {MAX_LANE_COUNT:,} lanes")
    return rows


def _find_attributes(table: Table, attribute_names: Sequence[str] | None) -> dict[str, int]:
    if attribute_names is None:
        attribute_names = [name for name in DEFAULT_ATTRIBUTES if name in table.names]
    names = [normalize_column_name(name) for name in attribute_names]
    for name in names:
        if table.names.count(name) != 1:
            header = quote_cells(table.names[:30])
            raise InvalidInputError(
                f"the attribute {name!r} needs exactly one column; the header has {header}"
            )
    return {name: table.names.index(name) for name in names}


def _read_attribute(
    name: str, rows: dict[int, list[Cell]], index: int, parser: NumberParser
) -> dict[int, str | float]:
    """A distance must be numeric. Another column is text unless all its cells are numbers, and not codes."""
    cells = {row_number: row[index] for row_number, row in rows.items() if row[index] != ""}

    def parse_numbers() -> dict[int, str | float]:
        return {
            row_number: _parse_number(parser, row_number, name, cell) for row_number, cell in cells.items()
        }

    if name in DISTANCE_ATTRIBUTES:
        return parse_numbers()
    if not any(re.match("0[0-9]", str(cell)) for cell in cells.values()):
        with contextlib.suppress(InvalidInputError):
            return parse_numbers()
    return {row_number: str(cell) for row_number, cell in cells.items()}


def _parse_number(parser: NumberParser, row_number: int, column: str, cell: Cell) -> float:
    try:
        return float(parser.parse_cell(cell))
    except NumberFormatError as error:
        raise InvalidInputError(f"row {row_number}: {column} {quote_cell(cell)} {error}") from error
