"""Turns a file's rows into numeric records grouped by catalog lane, and collects the errors on the way."""

from collections.abc import Sequence
from decimal import Decimal
from functools import cached_property

from peermean.errors import InvalidInputError
from peermean.files.export import TEXT_PREFIX
from peermean.files.numbers import NumberFormatError, NumberParser
from peermean.files.options import DecimalSeparator, ReadOptions
from peermean.files.tables import Row, normalize_name, read_columns
from peermean.files.workbooks import Cell
from peermean.statistics.spec import SessionSpec

MAX_REPORTED_ERRORS = 20
MAX_QUOTED_LENGTH = 80

Record = tuple[int, list[Decimal]]
"""A row number, and that row's numbers in the order of the value columns."""


def describe_rows(records: Sequence[Record]) -> str:
    numbers = ", ".join(str(row_number) for row_number, _ in records[:5])
    if len(records) == 1:
        return f"row {numbers}"
    return f"rows {numbers}" + (f" and {len(records) - 5} more" if len(records) > 5 else "")


def quote_cell(cell: Cell) -> str:
    return repr(str(cell)[:MAX_QUOTED_LENGTH])


class ErrorList:
    """Collects the errors of a file, so that its owner can correct them together."""

    def __init__(self) -> None:
        self._messages: list[str] = []

    def add_error(self, message: str) -> None:
        self._messages.append(message)

    def raise_errors(self) -> None:
        if not self._messages:
            return
        lines = self._messages[:MAX_REPORTED_ERRORS]
        if len(self._messages) > len(lines):
            lines.append(f"and {len(self._messages) - len(lines):,} more errors")
        raise InvalidInputError("\n".join(lines))


class RecordReader:
    """Reads the columns `value_columns`. A row whose first value is empty does not serve its lane."""

    def __init__(
        self, spec: SessionSpec, options: ReadOptions, value_columns: Sequence[str], errors: ErrorList
    ) -> None:
        self._spec = spec
        self._options = options
        self._value_columns = value_columns
        self._errors = errors
        self.row_count = 0
        self.skipped_row_count = 0

    def read_records(self, data: bytes) -> dict[int, list[Record]]:
        """Return the records of each served lane, by catalog index, in file order."""
        rows = self._read_rows(data)
        self.row_count = len(rows)
        value_count = len(self._value_columns)
        lane_slice = slice(value_count, value_count + len(self._options.lane_columns))
        value_cells = (cell for _, cells in rows for cell in cells[:value_count])
        parser = NumberParser(value_cells, self._select_decimal_separator(data))
        records: dict[int, list[Record]] = {}
        for row_number, cells in rows:
            if cells[0] == "":
                continue
            lane_index = self._resolve_lane(row_number, cells[lane_slice], cells[0])
            if lane_index is None:
                continue
            values = self._parse_values(row_number, lane_index, parser, cells[:value_count])
            if values is not None:
                records.setdefault(lane_index, []).append((row_number, values))
        return records

    def _read_rows(self, data: bytes) -> list[Row]:
        options = self._options
        columns = [*self._value_columns, *options.lane_columns]
        if options.filter_column is None or options.filter_value is None:
            return read_columns(data, columns, options)
        expected_value = normalize_name(options.filter_value)
        rows = read_columns(data, [*columns, options.filter_column], options)
        rows = [row for row in rows if normalize_name(str(row[1][-1])) == expected_value]
        if not rows:
            raise InvalidInputError(
                f"no row has filter_value {options.filter_value!r} in column {options.filter_column!r}"
            )
        return rows

    def _resolve_lane(self, row_number: int, lane_cells: list[Cell], first_value: Cell) -> int | None:
        name = self._options.lane_separator.join(map(str, lane_cells))
        index = self._spec.lane_indexes.get(name)
        if index is None:
            index = self._spec.lane_indexes.get(name.removeprefix(TEXT_PREFIX))
        if index is None:
            index = self._normalized_indexes.get(normalize_name(name))
        if index is not None:
            return index
        if "" in lane_cells:
            problem = f"{self._options.lane_columns[lane_cells.index('')]} is empty"
        elif self._options.unknown_lanes == "skip":
            self.skipped_row_count += 1
            return None
        else:
            problem = "the lane is not in the session's catalog; correct it, or set unknown_lanes to skip"
        self._errors.add_error(
            f"row {row_number}, lane {quote_cell(name)}, "
            f"{self._value_columns[0]} {quote_cell(first_value)}: {problem}"
        )
        return None

    @cached_property
    def _normalized_indexes(self) -> dict[str, int | None]:
        """None marks a normalized name that several catalog lanes share; those must match exactly."""
        indexes: dict[str, int | None] = {}
        for index, name in enumerate(map(normalize_name, self._spec.lane_names)):
            indexes[name] = None if name in indexes else index
        return indexes

    def _select_decimal_separator(self, data: bytes) -> DecimalSeparator | None:
        """In an unquoted `lane,cost` file, `1.234` is a fraction if the session admits three decimals."""
        is_plain_csv = data.startswith(b"lane,cost") and b'"' not in data
        return self._options.decimal_separator or ("." if is_plain_csv and self._spec.decimals >= 3 else None)

    def _parse_values(
        self, row_number: int, lane_index: int, parser: NumberParser, cells: list[Cell]
    ) -> list[Decimal] | None:
        values: list[Decimal] = []
        try:
            for cell in cells:
                values.append(parser.parse_cell(cell))
        except NumberFormatError as error:
            self._errors.add_error(
                f"row {row_number}, lane {self._spec.lane_names[lane_index]!r}: "
                f"{self._value_columns[len(values)]} {quote_cell(cells[len(values)])} {error}"
            )
            return None
        return values
