"""Finds the header among the first rows of a grid, and a column in the header.

The header is the first row, or pair of rows, that has every requested column. In a pair, a name in the upper
row applies to the columns up to the next name: `Origin` over `City` and `State` gives `origin city` and
`origin state`.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import takewhile, zip_longest

from peermean.files.readers.cells import Cell, DateText, Row, normalize_column_name
from peermean.files.readers.currencies import find_currency_code
from peermean.files.readers.dates import format_date_cell, is_same_date
from peermean.files.readers.numbers import is_number, is_placeholder

MAX_HEADER_ROW = 50

RowPredicate = Callable[[Sequence[Cell]], bool]

_POSITION = re.compile("[1-9][0-9]{0,2}")
_QUARTER = re.compile("Q[1-4]", re.I)  # `Q` is also the sign of the quetzal.
_PERIOD_NAME = re.compile(rf"{_QUARTER.pattern}|20[0-9]{{2}}", re.I)
_NAME_WITH_UNIT = re.compile(r"(?P<name>.+?) ?(?: in | |\(|\[)(?P<unit>[^ ()\[\]]+)[)\]]?")


@dataclass(frozen=True)
class Header:
    """One or two `rows` of equal length, of which the last has `row_number`.

    With `accepts_positions`, a number from 1 also names a column.
    """

    row_number: int
    rows: Sequence[Sequence[Cell]]
    accepts_positions: bool = False

    @cached_property
    def _row_names(self) -> list[list[str]]:
        return [list(map(_format_name, cells)) for cells in self.rows]

    @cached_property
    def names(self) -> list[str]:
        return [" ".join(dict.fromkeys(filter(None, parts))) for parts in zip(*self._row_names, strict=True)]

    def find_column(self, column: str) -> list[int]:
        """Return the indexes of `column`: by full name, as a group's cost, in one row, or as a date."""
        name = normalize_column_name(column)
        indexes = _find_name(self.names, name)
        if not indexes and len(self.rows) > 1:
            indexes = _find_name(self.names, f"{name} cost") or sorted(
                {index for names in self._row_names for index in _find_name(names, name)}
            )
        if not indexes and self.accepts_positions and is_position(name) and int(name) <= len(self.names):
            return [int(name) - 1]
        return indexes or [index for index, cell in self._dates if is_same_date(cell, name)]

    def get_label(self, index: int) -> str:
        """Return the name of column `index` as the file spells it."""
        cells = (row[index] for row in self.rows)
        texts = (format_date_cell(cell) if isinstance(cell, DateText) else str(cell) for cell in cells)
        return " ".join(" ".join(dict.fromkeys(texts)).split())

    def get_reference(self, index: int) -> str:
        """Return how an option names column `index`: by its position if it has no name of its own."""
        label = self.get_label(index)
        return label if label and self.find_column(label) == [index] else str(index + 1)

    def has_ambiguous_group(self, index: int, requested_indexes: Sequence[int]) -> bool:
        """Whether the groups' names may be centered, so that column `index` belongs to the next group.

        The sign is an earlier column of the same name that has no group, or that of a column like the lane.
        """
        groups, names = self._row_names[0], self._row_names[-1]
        if len(self.rows) == 1 or not index or not groups[index] or groups[index] != groups[index - 1]:
            return False
        other_groups = {
            groups[other] for other in requested_indexes if not names[other] or names.count(names[other]) == 1
        }
        return any(
            names[other] == names[index] and groups[other] in {"", *other_groups} for other in range(index)
        )

    @cached_property
    def _dates(self) -> list[tuple[int, DateText]]:
        return [(index, cell) for index, cell in enumerate(self.rows[-1]) if isinstance(cell, DateText)]


@dataclass(frozen=True)
class HeaderMatch:
    """A candidate `header`, and the closest of the requested lists of `columns`."""

    header: Header
    columns: Sequence[str]
    missing_columns: list[str]

    @property
    def rank(self) -> tuple[bool, int, int, int]:
        matched_count = len(self.columns) - len(self.missing_columns)
        name_count = sum(map(bool, self.header.names))
        return not self.missing_columns, matched_count, -len(self.missing_columns), name_count


def is_position(column: str) -> bool:
    return _POSITION.fullmatch(column) is not None


def find_header(
    rows: Iterator[Row], column_lists: Sequence[Sequence[str]], is_data_row: RowPredicate | None
) -> HeaderMatch:
    """Return the first header with all columns of one list, or else the closest single row."""
    best = HeaderMatch(Header(0, [[]]), column_lists[0], list(column_lists[0]))
    previous: Sequence[Cell] = []
    for row_number, cells in takewhile(lambda row: row[0] <= MAX_HEADER_ROW, rows):
        match = _match_columns(Header(row_number, [cells]), column_lists)
        if not match.missing_columns:
            if len(match.header.find_column(match.columns[0])) > 1:
                return _match_pair(previous, (row_number, cells), column_lists) or match
            pair = _match_pair(cells, lower := next(rows, (0, [])), column_lists)
            if pair and _subdivides_columns(pair, match) and not (is_data_row and is_data_row(lower[1])):
                return pair
            return match
        if pair := _match_pair(previous, (row_number, cells), column_lists):
            return pair
        best = max(best, match, key=lambda candidate: candidate.rank)
        previous = cells
    return best


def _match_columns(header: Header, column_lists: Sequence[Sequence[str]]) -> HeaderMatch:
    matches = []
    for columns in column_lists:
        match = HeaderMatch(header, columns, [column for column in columns if not header.find_column(column)])
        if not match.missing_columns:
            return match
        matches.append(match)
    return max(matches, key=lambda candidate: candidate.rank)


def _match_pair(
    upper: Sequence[Cell], lower: Row, column_lists: Sequence[Sequence[str]]
) -> HeaderMatch | None:
    cells = lower[1]
    # A cost of 2027 has its lane beside it, so a row with years is a header only if it has nothing else.
    has_only_periods = all(_PERIOD_NAME.fullmatch(str(cell).strip()) for cell in cells if cell)
    values = [cell for cell in cells if not has_only_periods and not _QUARTER.fullmatch(str(cell))]
    if not any(upper) or not any(cells) or any(is_number(cell) or is_placeholder(cell) for cell in values):
        return None
    match = _match_columns(_combine_rows(upper, lower), column_lists)
    return None if match.missing_columns else match


def _combine_rows(upper: Sequence[Cell], lower: Row) -> Header:
    groups: list[Cell] = []
    names: list[Cell] = []
    for group, name in zip_longest(upper, lower[1], fillvalue=""):
        groups.append(groups[-1] if not group and name and names and names[-1] else group)
        names.append(name)
    return Header(lower[0], [groups, names])


def infer_header(rows: Sequence[Row], is_data_row: RowPredicate | None) -> Header:
    """Return the widest row of names above the first data row, whatever the names are.

    A table without such a row gets empty names, in the row above its first.
    """
    min_width = max((sum(map(bool, cells)) for _, cells in rows), default=0) / 2
    data_rows = [
        (row_number, cells)
        for row_number, cells in rows
        if _count_numbers(cells) and sum(map(bool, cells)) >= min_width and not _has_only_periods(cells)
    ]
    first_row = next((row for row in data_rows if is_data_row and is_data_row(row[1])), None)
    first_row_number = (first_row or next(iter(data_rows), (MAX_HEADER_ROW + 1, ())))[0]
    candidates = [
        (sum(map(bool, cells)), row_number, position)
        for position, (row_number, cells) in enumerate(rows)
        if row_number < min(first_row_number, MAX_HEADER_ROW + 1)
        and (not _count_numbers(cells) or _has_only_periods(cells))
    ]
    name_count, row_number, position = max(candidates, default=(0, 0, 0))
    if name_count < 2:
        width = max((len(cells) for _, cells in rows), default=0)
        return Header(data_rows[0][0] - 1 if data_rows else 0, [[""] * width], accepts_positions=True)
    header = Header(row_number, [rows[position][1]])
    names = list(filter(None, header.names))
    if len(set(names)) < len(names) and position and sum(map(bool, rows[position - 1][1])) > 1:
        header = _combine_rows(rows[position - 1][1], rows[position])
    return replace(header, accepts_positions=True)


def _count_numbers(cells: Sequence[Cell]) -> int:
    return sum(map(is_number, cells[:100]))


def _has_only_periods(cells: Sequence[Cell]) -> bool:
    """Whether the numbers in a row are several years or quarters, as in a header."""
    return 1 < _count_numbers(cells) == sum(bool(_PERIOD_NAME.fullmatch(str(cell))) for cell in cells[:100])


def _subdivides_columns(pair: HeaderMatch, upper: HeaderMatch) -> bool:
    """Whether the row below a complete header splits a requested column, or completes a preferred list."""
    groups = pair.header.rows[0]
    indexes = [upper.header.find_column(column)[0] for column in upper.columns]
    return pair.columns != upper.columns or any(
        groups[index] in groups[index + 1 : index + 2] for index in indexes
    )


def _format_name(cell: Cell) -> str:
    return normalize_column_name(format_date_cell(cell) if isinstance(cell, DateText) else str(cell))


def _find_name(names: Sequence[str], expected_name: str) -> list[int]:
    """Return the indexes of `expected_name`, or else of that name and a currency, as in `Cost (USD)`."""
    return [index for index, name in enumerate(names) if name == expected_name] or [
        index
        for index, name in enumerate(names)
        if name.startswith(expected_name)
        and (match := _NAME_WITH_UNIT.fullmatch(name[:200]))
        and match["name"] == expected_name
        and find_currency_code(match["unit"])
    ]
