"""Detects rows of a text file whose cells a stray delimiter has shifted.

A row with a value beyond the header is always shifted. One that ends in extra empty fields may be, or its
exporter may end every row with a delimiter. That shows only at the end of the file. In a row of the
header's length, `1,873` is taken for one number if that fits the lane's range and the file's other costs.
`1873,25` is taken for one if no cost has decimals, and only such rows are full or a quantity would be `05`,
or every row has such a pair.
"""

import re
from collections.abc import Sequence
from itertools import pairwise
from statistics import median
from typing import cast

from peermean.errors import InvalidInputError
from peermean.files.costs.findings import MAX_REPORTED_ERRORS, Findings
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.readers.cells import Cell, Record, quote_cells
from peermean.files.readers.numbers import is_number
from peermean.files.readers.tables import Table
from peermean.statistics.catalog import LaneSpec

_SPLIT_THOUSANDS = re.compile(r"\D{0,4}[1-9][0-9]{0,2},[0-9]{3}(?:\.[0-9]+)?\D{0,4}")
_SPLIT_DECIMALS = re.compile(r"\D{0,4}[0-9][0-9. \u00a0]*,[0-9]{1,2}\D{0,4}")
_COUNT_WORDS = "volume|loads|shipments|count|qty|quantity"
_QUANTITY_COLUMN = re.compile(rf"\b(?:{_COUNT_WORDS}|miles|km|distance|weight)\b")
_SMALL_NUMBER_COLUMN = re.compile(
    rf"\b(?:{_COUNT_WORDS}|pallets|pieces|units|stops|weeks?|days?|hours|length|equipment|trailer|fsc|min)\b"
)
_MAX_MONTH = 12
_NON_NUMERIC = re.compile(r"[^0-9.]|\.(?![0-9])|(?<![0-9])\.")
_LINE_BREAK = re.compile(r"\r\n?|\n")
_MAX_SAMPLE_SIZE = 1000
NOTE_COLUMN = re.compile(r"notes?|comments?|remarks?")
_TEXT_COLUMN = re.compile(rf"|{NOTE_COLUMN.pattern}|description|customer|currency")


def describe_misaligned_row(row_number: int, cells: Sequence[Cell], width: int) -> str:
    hint = "; quote values that contain the delimiter" if len(cells) > width else ""
    fields = quote_cells(cells[:10])
    return f"row {row_number}: the header has {width} fields, this row {len(cells)} ({fields}){hint}"


def check_quoting(
    table: Table, row_number: int, cells: Sequence[Cell], lanes: LaneMatcher | None = None
) -> None:
    """Raise InvalidInputError if two stray quotes may have enclosed other rows in one field of `cells`."""
    if table.delimiter is None:
        return
    text = table.delimiter.join(cast(Sequence[str], cells))
    if "\n" not in text and "\r" not in text:
        return
    lines = [line.split(table.delimiter) for line in _LINE_BREAK.split(text)]
    amount_count = sum(len(line) >= len(table.names) and is_number(line[table.indexes[0]]) for line in lines)
    enclosed_fields = [
        line.split(table.delimiter)
        for cell in map(str, cells)
        if _LINE_BREAK.search(cell) and cell.count(table.delimiter) >= max(table.indexes)
        for line in _LINE_BREAK.split(cell)
    ]
    if amount_count > 1 or (lanes and any(map(lanes.find_lanes, enclosed_fields))):
        raise InvalidInputError(
            f"row {row_number}: a quoted field spans {len(lines)} lines that look like rows; remove the "
            "stray quotes or the line breaks, or save the file as xlsx"
        )


class AlignmentChecker:
    def __init__(
        self, table: Table, findings: Findings, cost_indexes: Sequence[int], has_decimal_point: bool
    ) -> None:
        self._table = table
        self._findings = findings
        self._width = len(table.names)
        self._cost_indexes = cost_indexes
        self._cost_index = max(cost_indexes)
        next_names = table.names[self._cost_index + 1 : self._cost_index + 2]
        self._is_next_column_unused = bool(next_names) and self._cost_index + 1 not in table.indexes
        self._is_next_column_text = self._is_next_column_unused and bool(
            _TEXT_COLUMN.fullmatch(next_names[0])
        )
        self._is_next_column_note = self._is_next_column_text and bool(NOTE_COLUMN.fullmatch(next_names[0]))
        self._is_next_column_quantity = any(map(_QUANTITY_COLUMN.search, next_names))
        self._has_decimal_point = has_decimal_point
        self._split_decimals: dict[int, Sequence[Cell]] = {}
        self._has_zero_padded_quantity = False
        self._max_unsplit_length = 0
        self._intact_costs: list[float] = []
        self._split_costs: list[tuple[int, Sequence[Cell], float, float]] = []
        self._lengths: set[int] = set()
        self._has_intact_long_row = False
        self._suspects: list[tuple[int, Sequence[Cell]]] = []

    def check_row(self, row_number: int, cells: Sequence[Cell]) -> bool:
        """Return False, after adding an error, if the row is certainly shifted."""
        self._lengths.add(len(cells))
        if len(cells) > self._width:
            if any(str(cell).strip() for cell in cells[self._width :]):
                self._findings.add_error(describe_misaligned_row(row_number, cells, self._width))
                return False
            is_split = self._is_cost_displaced(cells) or any(map(self._is_split_number, pairwise(cells)))
            self._has_intact_long_row |= not is_split
            # If the last column is in use, an intact value in it shows that nothing has shifted.
            is_suspect = is_split or self._width - 1 not in self._table.indexes
        elif self._is_next_column_text and (self._is_cost_displaced(cells) or self._is_cost_in_note(cells)):
            self._findings.add_error(self._describe_displaced_cost(row_number, self._get_cost_pair(cells)))
            return False
        else:
            is_suspect = self._is_next_column_unused and self._is_split_number(self._get_cost_pair(cells))
        if is_suspect and len(self._suspects) < MAX_REPORTED_ERRORS + len(self._lengths):
            self._suspects.append((row_number, cells))
        return True

    def check_record(self, record: Record, cells: Sequence[Cell], row_length: int, lane: LaneSpec) -> None:
        """Note whether a cost and the next field also read as one number of at most `lane.max`."""
        self._has_decimal_point |= "." in str(record.cost)
        if not self._has_decimal_point:
            self._check_decimal_comma(record.row_number, cells, row_length)
        for index in self._cost_indexes:
            pair = cells[index : index + 2]
            if self._is_split_number(pair) and "," not in f"{pair[0]}{pair[1]}":
                joined_cost = float(_NON_NUMERIC.sub("", f"{pair[0]}{pair[1]}"))
                is_range_start = self._table.names[index + 1] == "min" and (
                    float(_NON_NUMERIC.sub("", str(pair[1]))) == lane.min
                )
                if joined_cost <= lane.max and not is_range_start:
                    self._split_costs.append((record.row_number, pair, float(record.cost), joined_cost))
                    return
        if len(self._intact_costs) < _MAX_SAMPLE_SIZE:
            self._intact_costs.append(float(record.cost))

    def report_suspects(self) -> None:
        """Add an error for each row that a stray delimiter explains, given the file's other rows."""
        typical_cost = median(self._intact_costs or [float("inf")])
        errors = {
            row_number: self._describe_displaced_cost(row_number, pair)
            for row_number, pair, cost, joined_cost in self._split_costs
            if cost * joined_cost < typical_cost**2  # By ratio, joined_cost is the closer one.
        }
        is_split_row_longer = 0 < self._max_unsplit_length < max(self._lengths, default=0)
        may_be_cents = is_split_row_longer or self._has_zero_padded_quantity or self._has_only_cents()
        if not self._has_decimal_point and may_be_cents:
            for row_number, pair in self._split_decimals.items():
                errors[row_number] = (
                    f"row {row_number}: fields {quote_cells(pair)} may be one {self._table.columns[0]} with "
                    "a decimal comma; quote such values, or set decimal_separator to '.' if they are two"
                )
        is_uniform = len(self._lengths) == 1
        for row_number, cells in self._suspects:
            if len(cells) > self._width and not (is_uniform and self._has_intact_long_row):
                errors[row_number] = describe_misaligned_row(row_number, cells, self._width)
            elif len(cells) > min(self._lengths):
                errors[row_number] = self._describe_displaced_cost(row_number, self._get_cost_pair(cells))
        for row_number in sorted(errors):
            self._findings.add_error(errors[row_number])

    def _has_only_cents(self) -> bool:
        """Whether every cost precedes only one or two digits, in an unused column not named for those."""
        values = {int(_NON_NUMERIC.sub("", str(pair[1]))) for pair in self._split_decimals.values()}
        return (
            self._is_next_column_unused
            and not _SMALL_NUMBER_COLUMN.search(self._table.names[self._cost_index + 1])
            and all(str(pair[1]).strip().isdigit() for pair in self._split_decimals.values())
            and not self._max_unsplit_length
            and len(values) > 1
            and max(values) > _MAX_MONTH
        )

    def _check_decimal_comma(self, row_number: int, cells: Sequence[Cell], row_length: int) -> None:
        pair = self._get_cost_pair(cells)
        if len(pair) < 2 or not _SPLIT_DECIMALS.fullmatch(f"{pair[0]},{pair[1]}"):
            self._max_unsplit_length = max(self._max_unsplit_length, row_length)
            return
        self._has_zero_padded_quantity |= self._is_next_column_quantity and bool(
            re.match("0[0-9]", str(pair[1]))
        )
        if len(self._split_decimals) < MAX_REPORTED_ERRORS:
            self._split_decimals[row_number] = pair

    def _is_cost_in_note(self, cells: Sequence[Cell]) -> bool:
        """Whether a split number in an earlier column may have shifted the cost into a column of notes."""
        end = self._cost_index + 1
        has_numeric_note = self._is_next_column_note and end < len(cells) and is_number(cells[end])
        return has_numeric_note and any(map(self._is_split_number, pairwise(cells[:end])))

    def _get_cost_pair(self, cells: Sequence[Cell]) -> Sequence[Cell]:
        return cells[self._cost_index : self._cost_index + 2]

    def _is_split_number(self, pair: Sequence[Cell]) -> bool:
        is_comma_separated = self._table.delimiter == "," and len(pair) == 2
        return is_comma_separated and bool(_SPLIT_THOUSANDS.fullmatch(",".join(map(str, pair))))

    def _is_cost_displaced(self, cells: Sequence[Cell]) -> bool:
        """Whether the cost, or its end, may be in the next field."""
        pair = self._get_cost_pair(cells)
        if len(pair) < 2 or pair[1] == "":
            return False
        if pair[0] == "":
            return is_number(pair[1])
        has_split_decimals = self._table.delimiter == "," and _SPLIT_DECIMALS.fullmatch(
            f"{pair[0]},{pair[1]}"
        )
        return bool(has_split_decimals) or self._is_split_number(pair)

    def _describe_displaced_cost(self, row_number: int, pair: Sequence[Cell]) -> str:
        return (
            f"row {row_number}: a stray delimiter may have moved the {self._table.columns[0]} (fields "
            f"{quote_cells(pair)}); quote values that contain the delimiter, or save "
            "the file as xlsx"
        )
