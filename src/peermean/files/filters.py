"""Selects the rows of a table by the options' filters and date range."""

from collections.abc import Sequence
from datetime import date

from peermean.errors import InvalidInputError
from peermean.files.cells import Cell, normalize_text
from peermean.files.dates import DateParser, parse_period
from peermean.files.options import ReadOptions
from peermean.files.tables import Table


def list_filter_columns(options: ReadOptions) -> list[str]:
    return [column for column, _ in options.filters] + ([options.date_column] if options.date_column else [])


class RowFilter:
    """A row must match every filtered column. Several values for one column are alternatives."""

    def __init__(self, table: Table, options: ReadOptions, period: str) -> None:
        self._options = options
        indexes = dict(zip(table.columns, table.indexes, strict=True))
        self._filters = [(indexes[column], normalize_text(value)) for column, value in options.filters]
        self._values: dict[int, set[str]] = {}
        for index, value in self._filters:
            self._values.setdefault(index, set()).add(value)
        self._unmatched = set(self._filters)
        self.date_index = date_index = indexes[options.date_column] if options.date_column else None
        self._date_range = _select_date_range(options, period)
        date_cells = (
            cells[date_index]
            for _, cells in table.read_rows()
            if date_index in range(len(cells)) and date_index is not None
        )
        self._date_parser = DateParser(date_cells, options.date_order)

    @property
    def column_indexes(self) -> set[int]:
        return set(self._values)

    def matches_values(self, cells: Sequence[Cell]) -> bool:
        is_match = True
        for index, values in self._values.items():
            value = normalize_text(str(cells[index]))
            self._unmatched.discard((index, value))
            is_match = is_match and value in values
        return is_match

    def matches_date(self, cells: Sequence[Cell]) -> bool:
        """Raise DateFormatError if the row's date cannot be read."""
        if self.date_index is None:
            return True
        return (
            self._date_range[0] <= self._date_parser.parse_cell(cells[self.date_index]) <= self._date_range[1]
        )

    def create_no_match_error(self) -> InvalidInputError:
        """Name the condition that left no row."""
        conditions = []
        for (column, value), key in zip(self._options.filters, self._filters, strict=True):
            if key in self._unmatched:
                return InvalidInputError(f"no row has filter_value {value!r} in column {column!r}")
            conditions.append(f"{value!r} in column {column!r}")
        if self.date_index is not None:
            first_date, last_date = self._date_range
            conditions.append(
                f"a date from {first_date} to {last_date} in column {self._options.date_column!r}"
            )
        return InvalidInputError(f"no row has {' and '.join(conditions)}")


def _select_date_range(options: ReadOptions, period: str) -> tuple[date, date]:
    has_range = bool(options.date_from or options.date_to)
    if has_range and not options.date_column:
        raise InvalidInputError("date_from and date_to need date_column")
    if not options.date_column or (options.date_from and options.date_to):
        return options.date_range
    period_range = parse_period(period)
    if period_range is None:
        if not has_range:
            raise InvalidInputError(f"period {period!r} is not a calendar period; set date_from and date_to")
        return options.date_range
    first_date = options.date_range[0] if options.date_from else period_range[0]
    last_date = options.date_range[1] if options.date_to else period_range[1]
    if first_date > last_date:
        raise InvalidInputError(
            f"the date range from {first_date} to {last_date} is empty, because one end defaults to that of "
            f"period {period!r}; set both date_from and date_to"
        )
    return first_date, last_date
