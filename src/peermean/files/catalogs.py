"""Reads a session's lanes from an organizer's spreadsheet."""

import contextlib
import re
from collections.abc import Container, Sequence

from peermean.errors import InvalidInputError
from peermean.files.costs.currency_columns import CurrencyColumns
from peermean.files.costs.lane_tables import (
    check_hidden_cells,
    check_unread_rows,
    parse_number_cell,
    read_table_rows,
)
from peermean.files.costs.side_tables import check_catalog_side_table
from peermean.files.costs.totals import find_total_label
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Grid, quote_cells
from peermean.files.readers.grids import open_grids
from peermean.files.readers.numbers import NumberParser, has_currency, is_number
from peermean.files.readers.tables import Table, TableNotFoundError, find_tables, normalize_column_name
from peermean.statistics.catalog import DISTANCE_ATTRIBUTES, LaneSpec
from peermean.statistics.names import normalize_name

DEFAULT_ATTRIBUTES = (*DISTANCE_ATTRIBUTES, "equipment")
"""Any other column is published only on request, because it may hold the organizer's own costs."""

_RANGE_COLUMNS = (("min", "max"), ("minimum", "maximum"))
_LANE_COLUMNS = (("lane",), ("origin", "destination"))
_DEFAULT_PRICE = re.compile("default[ -]?price")
_JSON_OBJECT_START = re.compile(rb"(?:\xef\xbb\xbf|\xff\xfe|\xfe\xff)?[\s\0]*+\{")  # In UTF-8 or UTF-16.
_AMOUNT_TEXT = re.compile(r"[$€£]|[0-9][.,][0-9]{2}")
_LENGTH = re.compile(r"[0-9]{2} ?ft\.?", re.I)  # `Ft` is also the sign of the forint.


def is_session_document(data: bytes) -> bool:
    return _JSON_OBJECT_START.match(data) is not None


def split_names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",") if name.strip()]


def read_catalog(
    data: bytes, attribute_names: Sequence[str] | None, options: ReadOptions, currency: str | None = None
) -> list[LaneSpec]:
    """Return the lanes of a CSV or xlsx file. None selects the `DEFAULT_ATTRIBUTES` that it has."""
    grids = open_grids(data, options)
    table = _find_catalog(grids, options)
    check_unread_rows(table, grids)
    rows = read_table_rows(table)
    attribute_indexes = _find_attributes(table, attribute_names)
    if attribute_names is None:
        _check_default_attributes(table, attribute_indexes, rows)
    minimum_index, maximum_index, *name_indexes = table.indexes
    price_indexes = _find_price_column(table, rows, attribute_indexes.values())
    number_indexes = (minimum_index, maximum_index, *price_indexes, *attribute_indexes.values())

    def create_parser() -> NumberParser:
        cells = (row[index] for row in rows.values() for index in number_indexes)
        return NumberParser(cells, options.decimal_separator or None, currency)

    check_hidden_cells(table, [*number_indexes, *name_indexes], rows)
    parser = create_parser()
    currencies = CurrencyColumns(table, [minimum_index, maximum_index, *price_indexes])

    def parse_amount(row_number: int, column: str, index: int) -> float:
        cells = rows[row_number]
        return parse_number_cell(
            parser, row_number, column, cells[index], currencies.get_currency(cells, index)
        )

    columns = {
        name: _read_attribute(name, rows, index, create_parser()) for name, index in attribute_indexes.items()
    }
    lanes = []
    for row_number, cells in rows.items():
        parts = [str(cells[index]) for index in name_indexes]
        if not all(parts):
            raise InvalidInputError(f"row {row_number}: {table.columns[2 + parts.index('')]} is empty")
        if label := find_total_label(parts):
            raise InvalidInputError(
                f"row {row_number}: {label!r} may be a total; remove the row, or announce a JSON document"
            )
        minimum = parse_amount(row_number, table.columns[0], minimum_index)
        maximum = parse_amount(row_number, table.columns[1], maximum_index)
        attributes = {name: values[row_number] for name, values in columns.items() if row_number in values}
        prices = [
            parse_amount(row_number, "default_price", index) for index in price_indexes if cells[index] != ""
        ]
        lanes.append(LaneSpec(options.lane_separator.join(parts), minimum, maximum, attributes, *prices))
    check_catalog_side_table(table, {normalize_name(lane.lane) for lane in lanes}, options.lane_separator)
    return lanes


def _find_price_column(
    table: Table, rows: dict[int, list[Cell]], attribute_indexes: Container[int]
) -> list[int]:
    """Return the index of `default_price`, if the table has that column."""
    indexes = table.header.find_column("default_price")
    if len(indexes) > 1:
        raise InvalidInputError(f"the header has {len(indexes)} columns for default_price")
    for index, name in enumerate(() if indexes else table.names):
        is_candidate = _DEFAULT_PRICE.match(name) and index not in attribute_indexes
        if is_candidate and any(is_number(cells[index]) for cells in rows.values()):
            raise InvalidInputError(
                f"column {name!r} may hold the default prices; rename it to default_price, or remove it"
            )
    return indexes


def _find_catalog(grids: Sequence[Grid], options: ReadOptions) -> Table:
    column_lists = [(*bounds, *names) for names in _LANE_COLUMNS for bounds in _RANGE_COLUMNS]
    try:
        [table] = find_tables(grids, column_lists, options)
    except TableNotFoundError:
        raise InvalidInputError(
            "no header row has the columns 'lane' (or 'origin' and 'destination'), 'min' and 'max'"
        ) from None
    return table


def _check_default_attributes(table: Table, indexes: dict[str, int], rows: dict[int, list[Cell]]) -> None:
    """Raise InvalidInputError if a column that the organizer did not request may hold its own costs."""
    for name, index in indexes.items():
        cells = (row[index] for row in rows.values())
        is_amount = has_currency if name in DISTANCE_ATTRIBUTES else _is_equipment_cost
        if table.has_group_name(index) or any(map(is_amount, cells)):
            raise InvalidInputError(
                f"column {name!r} has amounts or a further name above it, so it may hold your own costs; "
                "set attributes to the columns that all members may see, or rename the column"
            )


def _is_equipment_cost(cell: Cell) -> bool:
    return bool(_AMOUNT_TEXT.search(str(cell))) or (is_number(cell) and not _LENGTH.fullmatch(str(cell)))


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
            row_number: parse_number_cell(parser, row_number, name, cell)
            for row_number, cell in cells.items()
        }

    if name in DISTANCE_ATTRIBUTES:
        return parse_numbers()
    if not any(re.match("0[0-9]", str(cell)) for cell in cells.values()):
        with contextlib.suppress(InvalidInputError):
            return parse_numbers()
    return {row_number: str(cell) for row_number, cell in cells.items()}
