"""Reads a table with one row per lane, as a catalog and a fleet have. The first bad row rejects it."""

from collections.abc import Iterable, Sequence

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.alignment import check_quoting
from peermean.files.readers.cells import Cell, Grid, quote_cell, quote_cells
from peermean.files.readers.numbers import NumberFormatError, NumberParser, is_number
from peermean.files.readers.tables import Table
from peermean.statistics.validation import MAX_LANE_COUNT


def check_unread_rows(table: Table, grids: Sequence[Grid]) -> None:
    """Raise InvalidInputError if a row above the header or on another worksheet may be a lane."""

    def has_range(cells: Sequence[Cell]) -> bool:
        return sum(map(is_number, cells)) >= 2 and sum(map(bool, cells)) >= 3

    for row_number, cells in table.read_title_rows():
        if has_range(cells):
            raise InvalidInputError(
                f"row {row_number} ({quote_cells(cells[:10])}) may be a lane, but is above the header in "
                f"row {table.header.row_number}; move it below the header, or remove it"
            )
    for grid in grids:
        for row_number, cells in grid.read_rows() if grid.title != table.grid.title else ():
            if has_range(cells):
                raise InvalidInputError(
                    f"sheet {grid.title!r} may have a lane in row {row_number}; move all lanes to sheet "
                    f"{table.grid.title!r}, or set sheet to read only that one"
                )


def check_hidden_cells(table: Table, column_indexes: Sequence[int], row_numbers: Iterable[int]) -> None:
    hidden = table.grid.find_hidden_cells()
    names = [f"column {table.names[index]!r}" for index in column_indexes if index in hidden.column_indexes]
    names += [f"row {row_number}" for row_number in row_numbers if row_number in hidden.row_numbers]
    if names:
        raise InvalidInputError(f"{', '.join(names[:5])}: hidden in the worksheet; unhide or remove it")


def read_table_rows(table: Table) -> dict[int, list[Cell]]:
    """Return the non-empty rows by row number, each with one cell per header cell."""
    rows, width = {}, len(table.names)
    for row_number, row in table.grid.read_rows():
        check_quoting(table, row_number, row)
        if row_number <= table.header.row_number:
            continue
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


def parse_number_cell(
    parser: NumberParser, row_number: int, column: str, cell: Cell, currency: str = ""
) -> float:
    try:
        return float(parser.parse_cell(cell, currency))
    except NumberFormatError as error:
        raise InvalidInputError(f"row {row_number}: {column} {quote_cell(cell)} {error}") from error
