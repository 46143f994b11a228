"""Finds the tables in a file's grids, and streams their rows.

Rows above the header are a title. For text, the delimiter is the one under which a header exists.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import dropwhile, islice, takewhile

from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Grid, Row, normalize_column_name, quote_cells
from peermean.files.readers.grids import TableNotFoundError
from peermean.files.readers.headers import (
    MAX_HEADER_ROW,
    Header,
    HeaderMatch,
    RowPredicate,
    find_header,
    infer_header,
    is_position,
)

__all__ = ["Table", "TableNotFoundError", "find_tables", "normalize_column_name"]

SAMPLE_ROW_COUNT = 200


@dataclass(frozen=True)
class Table:
    """`indexes` locate `columns` among the header's normalized `names`. A worksheet has no `delimiter`."""

    names: list[str]
    columns: Sequence[str]
    indexes: list[int]
    delimiter: str | None
    header: Header
    grid: Grid

    def read_rows(self) -> Iterator[Row]:
        """Yield the rows below the header, with any number of cells each. Every call starts anew."""
        return dropwhile(lambda row: row[0] <= self.header.row_number, self.grid.read_rows())

    @cached_property
    def first_rows(self) -> list[Sequence[Cell]]:
        """The cells of the rows that checks take as a sample, because reading a worksheet again is slow."""
        return [cells for _, cells in islice(self.read_rows(), SAMPLE_ROW_COUNT)]

    def read_title_rows(self) -> Iterator[Row]:
        """Yield the rows above the header."""
        last_row_number = self.header.row_number - len(self.header.rows)
        return takewhile(lambda row: row[0] <= last_row_number, self.grid.read_rows())

    def has_group_name(self, index: int) -> bool:
        """Whether a text directly above the header may qualify the name of the unrequested column `index`."""
        start = max((other + 1 for other in self.indexes if other < index), default=0)
        end = min((other for other in self.indexes if other > index), default=None)
        rows = {row_number: cells for row_number, cells in self.read_title_rows() if any(cells)}
        row_numbers = range(self.header.row_number - len(self.header.rows), 0, -1)
        return any(any(rows[number][start:end]) for number in takewhile(rows.__contains__, row_numbers))

    def get_name(self, index: int) -> str:
        return self.names[index] or f"column {index + 1}"

    def get_index(self, column: str) -> int:
        return self.indexes[self.columns.index(column)]

    def repeats_header(self, texts: Sequence[str], indexes: Sequence[int]) -> bool:
        """Whether a row has the header's text at all `indexes`. A group's name covers later empty cells."""
        rows = self.header.rows
        for index in indexes:
            names = [normalize_column_name(str(cells[index])) for cells in rows]
            group = next(filter(None, texts[index::-1]), "") if len(rows) > 1 else texts[index]
            if normalize_column_name(texts[index]) not in names and normalize_column_name(group) != names[0]:
                return False
        return any(texts[index] for index in indexes)

    def has_columns(self, texts: Sequence[str]) -> bool:
        """Whether a row names all `columns`, in any order."""
        return all(map(Header(0, [texts]).find_column, self.columns))


def find_tables(
    grids: Sequence[Grid],
    column_lists: Sequence[Sequence[str]],
    options: ReadOptions,
    is_data_row: RowPredicate | None = None,
) -> list[Table]:
    """Return the table of each sheet that `options` name, or else the only table.

    A header has all columns of one of `column_lists`, the first if several fit. A named sheet without a
    header continues the table of the sheet before it.
    """
    tables: list[Table] = []
    failures = []
    for grid in grids:
        match = _match_positions(grid, column_lists, is_data_row) or find_header(
            grid.scan_rows(), column_lists, is_data_row
        )
        if not match.missing_columns:
            tables.append(_create_table(match, grid))
            if grid.delimiter:
                break
        elif grid.delimiter or len(options.sheets) < 2:
            failures.append(match)
        elif tables:
            tables.append(replace(tables[-1], header=replace(tables[-1].header, row_number=0), grid=grid))
        else:
            raise TableNotFoundError(
                f"sheet {grid.title!r}: {_create_header_error([match], column_lists[0])}"
            )
    if not tables:
        raise _create_header_error(failures, column_lists[0])
    if len(tables) > 1 and not options.sheets:
        titles = quote_cells(str(table.grid.title) for table in tables[:30])
        raise InvalidInputError(
            f"worksheets {titles} all have the columns; set sheet, once for each one to read"
        )
    return tables


def _match_positions(
    grid: Grid, column_lists: Sequence[Sequence[str]], is_data_row: RowPredicate | None
) -> HeaderMatch | None:
    """Return None unless a column is named by a number that is its position, and no name in the header."""
    if not any(map(is_position, column_lists[0])):
        return None
    named = find_header(grid.scan_rows(), column_lists, is_data_row)
    if not named.missing_columns and not all(map(is_position, named.columns)):
        return None
    header = infer_header(list(islice(grid.scan_rows(), 2 * MAX_HEADER_ROW)), is_data_row)
    matches = (columns for columns in column_lists if all(map(header.find_column, columns)))
    return next((HeaderMatch(header, columns, []) for columns in matches), None)


def _create_table(match: HeaderMatch, grid: Grid) -> Table:
    header, indexes = match.header, []
    for column in match.columns:
        candidates = header.find_column(column)
        if len(candidates) > 1:
            names = quote_cells(header.names[index] for index in candidates[:10])
            raise InvalidInputError(
                f"row {header.row_number}: the header has column {column!r} more than once ({names})"
            )
        indexes += candidates
    for index in indexes:
        if header.has_ambiguous_group(index, indexes):
            raise InvalidInputError(
                f"row {header.row_number}: column {index + 1} ({header.names[index]!r}) may belong to "
                "another group; write each group's name above the first of its columns"
            )
    return Table(header.names, match.columns, indexes, grid.delimiter, header, grid)


def _create_header_error(matches: Sequence[HeaderMatch], columns: Sequence[str]) -> InvalidInputError:
    match = max(matches, key=lambda candidate: candidate.rank, default=None)
    if match is None or not any(match.header.names):
        return InvalidInputError(f"the file is empty; expected a header row with {quote_cells(columns)}")
    found = [name[:40] for name in match.header.names if name][:30]
    hint = "; or set volume_source to rows, if each row is one load" * ("volume" in match.missing_columns)
    return TableNotFoundError(
        f"no header row has the column {quote_cells(match.missing_columns)}; row {match.header.row_number} "
        f"has {quote_cells(found)}. Rename the column, or set lane_column, cost_column or volume_column to a "
        f"name or a position from 1{hint}"
    )
