"""Detects a second table beside the one that is read. Its lanes would be lost as unrequested columns.

A further lane in a row may also describe that row, as `Previous lane` does. It starts a table only if it is
set apart by a column without a name, or if the header assigns it an amount, as `Return cost` does.
"""

import re
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from itertools import groupby

from peermean.errors import InvalidInputError
from peermean.files.cells import Cell, normalize_column_name, quote_cells
from peermean.files.cost_tables import CostTable
from peermean.files.findings import Findings
from peermean.files.matrices import COST_WORD
from peermean.files.numbers import is_number
from peermean.files.options import ReadOptions
from peermean.files.tables import Table
from peermean.files.unread_rows import PIVOT_COLUMN, is_amount, is_other_quantity
from peermean.statistics.names import normalize_name

_MAX_START_ROW_COUNT = 200
"""A table with names in the header starts within this many rows below it."""
_MAX_COLUMN_COUNT = 200
_WORD = re.compile(r"[^\W\d_]+|\d+")
_LANE_WORDS = {"lane", "origin", "destination"}
_END_WORDS = {"origin", "orig", "from", "destination", "dest", "to"}
_RANGE_WORDS = ({"min", "minimum"}, {"max", "maximum"})


class SideTableChecker:
    """Rejects a second table of costs. It is reported as skipped if `options` name the lane's columns."""

    def __init__(self, source: CostTable, options: ReadOptions, findings: Findings) -> None:
        self._source = source
        self._table = table = source.table
        self._findings = findings
        self._is_selected = bool({"lane_column", "origin_column"} & options.explicit_values.keys())
        self._cost_words = _split_words(table.names[source.cost_indexes[0]])
        self._unnamed_indexes = [index for index, name in enumerate(table.names) if not name]
        self._names: dict[int, str] = defaultdict(str, enumerate(table.names))
        self._has_reported = False
        self._has_rejected = False

    def check_row(self, row_number: int, cells: Sequence[Cell], lane_index: int | None) -> None:
        """`lane_index` is the row's own catalog lane."""
        unnamed_cells = [cells[index] for index in self._unnamed_indexes if index < len(cells)]
        has_unnamed_pair = sum(map(bool, (*unnamed_cells, *cells[len(self._table.names) :]))) > 1
        is_near_header = row_number <= self._table.header.row_number + _MAX_START_ROW_COUNT
        if self._has_rejected or not (is_near_header or has_unnamed_pair):
            return
        for indexes in _list_unrequested_runs(self._table, len(cells)):
            if not any(is_amount(cells[index]) for index in indexes):
                # The header of a table that starts in another row.
                self._names |= {
                    index: normalize_column_name(str(cells[index]))
                    for index in indexes
                    if cells[index] and not _has_name(self._table, index)
                }
            for window, amount_indexes in self._find_other_lanes(cells, indexes, lane_index):
                for index in amount_indexes:
                    if self._is_cost_column(index, window):
                        self._report_table(row_number, cells[window[0] : index + 1], index)

    def _find_other_lanes(
        self, cells: Sequence[Cell], indexes: list[int], lane_index: int | None
    ) -> Iterator[tuple[list[int], list[int]]]:
        """Yield the columns of each other catalog lane among `indexes`, and those of the amounts after it."""
        lanes = self._source.lanes
        for width in {1, len(self._source.lane_indexes)}:
            for stop in range(width, len(indexes)):
                window = indexes[stop - width : stop]
                texts = [str(cells[index]).strip() for index in window]
                name = texts[0] if width == 1 else lanes.join_name(texts)
                if all(texts) and lanes.find_lane(name) not in (None, lane_index):
                    yield window, [index for index in indexes[stop:] if is_amount(cells[index])]

    def _is_cost_column(self, index: int, window: list[int]) -> bool:
        name, own_index = self._names[index], self._source.lane_indexes[0]
        gap = range(own_index + 1, window[0] + 1) if own_index < index else range(index, own_index)
        lane_words = _split_words(" ".join(self._names[other] for other in window))
        has_other_locations = len(window) > 1 and lane_words and not lane_words & _END_WORDS
        if has_other_locations or is_other_quantity(name, ""):
            return False
        if not all(_has_name(self._table, other) for other in gap):
            return True
        words = _split_words(name)
        is_cost = bool(COST_WORD.search(name) or words & self._cost_words)
        return is_cost and bool(words & lane_words or words <= {"cost", "rate", "price"})

    def _report_table(self, row_number: int, cells: Sequence[Cell], amount_index: int) -> None:
        if self._is_selected or PIVOT_COLUMN.match(self._names[amount_index]):
            if not self._has_reported:
                self._findings.skip_row(row_number, cells, "a second table beside the one that is read")
            self._has_reported = True
        elif not self._has_rejected:
            self._has_rejected = True
            option = "lane_column" if len(self._source.lane_indexes) == 1 else "origin_column"
            self._findings.add_error(
                f"row {row_number} ({quote_cells(cells[:10])}) has a lane and an amount of a second table "
                f"beside the first; move its rows into the first, or set {option} to read only one table"
            )


def check_catalog_side_table(table: Table, lane_names: Container[str], separator: str) -> None:
    """Raise InvalidInputError if unrequested columns have a range for none of the normalized `lane_names`."""
    column_lists = _find_range_tables(table)
    for row_number, row in table.read_rows():
        cells = [*row, *[""] * (len(table.names) - len(row))]
        unnamed_cells = [cell for index, cell in enumerate(cells) if not _has_name(table, index)]
        texts = [str(cell) for cell in unnamed_cells if cell and not is_number(cell)]
        names = [separator.join(texts[:2])] if texts and sum(map(is_number, unnamed_cells)) >= 2 else []
        for indexes in column_lists:
            parts = [str(cells[index]).strip() for index in indexes]
            names += [separator.join(parts)] if all(parts) else []
        for name in names:
            if normalize_name(name) not in lane_names:
                raise InvalidInputError(
                    f"row {row_number}: {name[:80]!r} may be a lane of a second table beside the first; "
                    "move its rows into the first, or remove its columns"
                )


def _find_range_tables(table: Table) -> list[list[int]]:
    """Return the lane columns of each set such as `Return lane`, `Return min` and `Return max`."""
    runs = _list_unrequested_runs(table, len(table.names))
    words = {index: _split_words(table.names[index]) for indexes in runs for index in indexes}
    minimums, maximums = (
        {frozenset(item - bound_words) for item in words.values() if item & bound_words}
        for bound_words in _RANGE_WORDS
    )
    qualifiers = {index: item - _LANE_WORDS for index, item in words.items() if item & _LANE_WORDS}
    column_lists = (
        [index for index, item in qualifiers.items() if item and item <= qualifier]
        for qualifier in minimums & maximums
    )
    return list(filter(None, column_lists))


def _list_unrequested_runs(table: Table, column_count: int) -> list[list[int]]:
    groups = groupby(range(min(column_count, _MAX_COLUMN_COUNT)), table.indexes.__contains__)
    return [list(indexes) for is_requested, indexes in groups if not is_requested]


def _has_name(table: Table, index: int) -> bool:
    return index < len(table.names) and bool(table.names[index])


def _split_words(name: str) -> set[str]:
    return set(_WORD.findall(name))
