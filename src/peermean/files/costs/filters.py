"""Selects the rows of a table by the options' filters and date range."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from datetime import date

from peermean.errors import InvalidInputError
from peermean.files.costs.findings import Findings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, normalize_text
from peermean.files.readers.dates import LOAD_YEARS, DateParser
from peermean.files.readers.tables import Table
from peermean.statistics.periods import parse_period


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
        self.seen_values: set[str] = set()
        self.date_counts: Counter[date] = Counter()
        self.last_date: date | None = None
        """The latest date within the range."""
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
            self.seen_values.add(value)
            is_match = is_match and value in values
        return is_match

    def matches_cell(self, index: int, text: str) -> bool:
        return normalize_text(text) in self._values[index]

    def find_mismatch(self, texts: Sequence[str]) -> int:
        """Return the first column by which `matches_values` excludes the row."""
        return next(index for index in self._values if not self.matches_cell(index, texts[index]))

    def matches_date(self, cells: Sequence[Cell], has_cost: bool = False) -> bool:
        """Raise DateFormatError if the row's date cannot be read.

        Outside the range, only a cost with a real date shows that the export reaches that far.
        """
        if self.date_index is None:
            return True
        row_date = self._date_parser.parse_cell(cells[self.date_index])
        is_match = self._date_range[0] <= row_date <= self._date_range[1]
        if is_match:
            self.last_date = max(row_date, self.last_date or row_date)
        if is_match or (has_cost and row_date.year in LOAD_YEARS):
            self.date_counts[row_date] += 1
        return is_match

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


class FilterGapChecker:
    """Detects rows that an empty filter cell excludes, although it may stand for the value of another row.

    That is so within one load, and in an outline, which never has one value on two adjacent rows. A column
    with a single recurring value is a flag, whose empty cells mean what they say.
    """

    def __init__(self, table: Table, row_filter: RowFilter, load_index: int | None) -> None:
        self._table = table
        self._filter = row_filter
        self._load_index = load_index
        self._previous_texts: Sequence[str] = []
        self._last_values: dict[int, str] = {}
        self._value_counts: dict[int, Counter[str]] = defaultdict(Counter)
        self._outline_indexes = row_filter.column_indexes
        self._outline_gaps: dict[int, int] = {}
        self._load_gaps: dict[str, tuple[int, int]] = {}
        self._selected_loads: set[str] = set()

    def add_row(self, row_number: int, texts: Sequence[str], is_selected: bool) -> None:
        """Take the next row that has a catalog lane and a cost."""
        indexes = self._filter.column_indexes
        for index in indexes:
            # An outline starts with a value, and does not repeat it.
            is_repeated = bool(self._previous_texts) and texts[index] == self._previous_texts[index]
            if is_repeated if texts[index] else not self._previous_texts:
                self._outline_indexes.discard(index)
            if texts[index] and index in self._outline_indexes:
                self._last_values[index] = texts[index]
                self._value_counts[index][texts[index]] += 1
        self._previous_texts = texts
        load_id = "" if self._load_index is None else texts[self._load_index]
        if is_selected:
            self._selected_loads.add(load_id)
            return
        gaps = [index for index in indexes if not self._filter.matches_cell(index, texts[index])]
        if any(texts[index] for index in gaps):
            return
        if load_id:
            self._load_gaps.setdefault(load_id, (gaps[0], row_number))
        if all(self._filter.matches_cell(index, self._last_values.get(index, "")) for index in gaps):
            self._outline_gaps.setdefault(gaps[0], row_number)

    def report_suspects(self, findings: Findings) -> None:
        gaps = {gap for load_id, gap in self._load_gaps.items() if load_id in self._selected_loads}
        for index, row_number in self._outline_gaps.items():
            counts = self._value_counts[index]
            if index in self._outline_indexes and (len(counts) > 1 or counts.total() == 1):
                gaps.add((index, row_number))
        for index, row_number in sorted(gaps):
            findings.add_error(
                f"row {row_number}: filter_column {self._table.names[index]!r} is empty, and may stand for "
                "the value of its load or of the rows above; give each row its own value"
            )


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
