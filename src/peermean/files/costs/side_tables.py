"""Detects a second table beside the one that is read. Its lanes would be lost as unrequested columns.

A further lane in a row may also describe that row, as `Previous lane` does. It starts a table only if it is
set apart by a column without a name, or if the header assigns it an amount, as `Return cost` does, or if
a load's cost follows it. Such a table is an error if it may have a further cost, and is otherwise skipped.
"""

import re
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from decimal import Decimal
from itertools import groupby

from peermean.errors import InvalidInputError
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.matrices import COST_WORD
from peermean.files.costs.unread_rows import PIVOT_COLUMN, is_amount, is_other_quantity
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Record, Row, normalize_column_name, quote_cells
from peermean.files.readers.numbers import is_number, parse_possible_values
from peermean.files.readers.tables import Table
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec

_MAX_START_ROW_COUNT = 200
"""A table with names in the header starts within this many rows below it."""
_MAX_COLUMN_COUNT = 200
_WORD = re.compile(r"[^\W\d_]+|\d+")
_LANE_WORDS = {"lane", "origin", "destination"}
_END_WORDS = {"origin", "orig", "from", "destination", "dest", "to"}
_SECOND_TABLE_WORD = re.compile(r"\d+|return|backhaul|inbound|outbound")
_SUMMARY_WORDS = {"highest", "lowest", "cheapest", "average", "avg", "mean", "median", "max", "maximum"}
_RANGE_WORDS = ({"min", "minimum"}, {"max", "maximum"})


class SideTableChecker:
    """Rejects a second table of costs. It is reported as skipped if `options` name the lane's columns."""

    def __init__(
        self, source: CostTable, spec: SessionSpec, options: ReadOptions, findings: Findings
    ) -> None:
        self._source = source
        self._table = table = source.table
        self._findings = findings
        self._is_selected = bool({"lane_column", "origin_column"} & options.explicit_values.keys())
        self._cost_words = _split_words(table.names[source.cost_indexes[0]])
        self._unnamed_indexes = [index for index, name in enumerate(table.names) if not name]
        self._names: dict[int, str] = defaultdict(str, enumerate(table.names))
        self._spec = spec
        self._first_row: Row | None = None
        self._cost_rows: dict[tuple[int, frozenset[Decimal], bool], Row] = {}
        """The first row of a possible cost, by catalog index, its readings, and whether it is named so."""

    def check_row(self, row_number: int, cells: Sequence[Cell], lane_index: int | None) -> None:
        """`lane_index` is the row's own catalog lane."""
        unnamed_cells = [cells[index] for index in self._unnamed_indexes if index < len(cells)]
        has_unnamed_pair = sum(map(bool, (*unnamed_cells, *cells[len(self._table.names) :]))) > 1
        is_near_header = row_number <= self._table.header.row_number + _MAX_START_ROW_COUNT
        if not (is_near_header or has_unnamed_pair):
            return
        for indexes in _list_unrequested_runs(self._table, len(cells)):
            if not any(is_amount(cells[index]) for index in indexes):
                # The header of a table that starts in another row.
                self._names |= {
                    index: normalize_column_name(str(cells[index]))
                    for index in indexes
                    if cells[index] and not _has_name(self._table, index)
                }
            for window, other_index in self._find_other_lanes(cells, indexes, lane_index):
                for index in indexes:
                    if index not in window and is_amount(cells[index]):
                        self._check_amount((row_number, cells), index, window, other_index)

    def report_suspects(self, records: Mapping[int, Sequence[Record]]) -> None:
        """`records` were read from the table. An amount that repeats one of them may be a note.

        One with a cost's name may be a further load, so it must equal all costs of its lane.
        """
        lane_indexes = {lane_index for lane_index, _, _ in self._cost_rows}
        costs = {index: {record.cost for record in records.get(index, ())} for index in lane_indexes}
        for (lane_index, amounts, has_cost_name), (row_number, cells) in self._cost_rows.items():
            if not amounts & costs[lane_index] or (has_cost_name and len(costs[lane_index]) > 1):
                option = "lane_column" if len(self._source.lane_indexes) == 1 else "origin_column"
                self._findings.add_error(
                    f"row {row_number} ({quote_cells(cells[:10])}) has a lane and an amount of a second "
                    f"table beside the first; move its rows into the first, or set {option} to read only "
                    "one table"
                )
                return
        if self._first_row:
            self._findings.skip_row(*self._first_row, "a second table beside the one that is read")

    def _find_other_lanes(
        self, cells: Sequence[Cell], indexes: list[int], lane_index: int | None
    ) -> Iterator[tuple[list[int], int]]:
        """Yield the columns and the catalog index of each other lane among `indexes`."""
        lanes = self._source.lanes
        for width in {1, 2, len(self._source.lane_indexes)}:
            for stop in range(width, len(indexes) + 1):
                window = indexes[stop - width : stop]
                texts = [str(cells[index]).strip() for index in window]
                other_index = lanes.find_lane(texts) if all(texts) else None
                if other_index is not None and other_index != lane_index:
                    yield window, other_index

    def _check_amount(self, row: Row, index: int, window: list[int], lane_index: int) -> None:
        """Record the amount in column `index` if it forms a table with the lane in the columns `window`."""
        (row_number, cells), name, own_index = row, self._names[index], self._source.lane_indexes[0]
        first, last = min(index, window[0]), max(index, window[-1])
        gap = range(own_index + 1, first + 1) if own_index < index else range(last, own_index)
        lane_words = _split_words(" ".join(self._names[other] for other in window))
        has_other_locations = len(window) > 1 and lane_words and not lane_words & _END_WORDS
        is_other = is_other_quantity(name, "")
        has_cost_name = bool(COST_WORD.search(name) or _split_words(name) & self._cost_words) and not is_other
        has_same_layout = index == last and len(window) in (1, len(self._source.lane_indexes))
        is_cost = has_cost_name and _is_assigned(name, lane_words, has_same_layout)
        is_adjacent = all(_has_name(self._table, other) for other in gap)
        amounts, lane = parse_possible_values(cells[index]), self._spec.lanes[lane_index]
        if is_adjacent and (has_other_locations or not is_cost):
            # Under unrelated headers, the amount must follow its lane and have the size of a load's cost.
            own_cost = max(parse_possible_values(cells[self._source.cost_indexes[0]]), default=0)
            is_cost = any(max(lane.min, float(own_cost) / 2) <= item <= lane.max for item in amounts)
            is_own_total = len(window) > 1 and "total" in name and not has_other_locations  # After `To hub`.
            if not is_cost or is_other or is_own_total or window[-1] != index - 1:
                return
        elif has_same_layout and not has_other_locations and not is_other:
            is_cost = has_cost_name or not amounts or any(lane.min <= item <= lane.max for item in amounts)
        elif is_adjacent:  # `Deadhead from, Deadhead to, Deadhead cost` describes the row's own load.
            is_cost = any(map(_SECOND_TABLE_WORD.fullmatch, _split_words(name)))
        side_row = row_number, cells[first : last + 1]
        self._first_row = self._first_row or side_row
        label = "" if first == 0 or _has_name(self._table, first - 1) else str(cells[first - 1]).lower()
        is_summary = PIVOT_COLUMN.match(name) or _split_words(label) & _SUMMARY_WORDS
        if is_cost and not self._is_selected and not is_summary:
            is_named = has_cost_name and not _split_words(name) & _SUMMARY_WORDS
            self._cost_rows.setdefault((lane_index, amounts, is_named), side_row)


def _is_assigned(name: str, lane_words: set[str], has_same_layout: bool) -> bool:
    """Whether column `name` belongs to the lane whose columns have `lane_words`, and not to the row's own."""
    words = _split_words(name)
    if has_same_layout:
        return bool(words & lane_words or words <= {"cost", "rate", "price"})
    return bool(words & (lane_words - _LANE_WORDS - _END_WORDS))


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
