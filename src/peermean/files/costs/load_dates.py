"""Detects rows from outside the session's period in a file that is read without `date_column`."""

import calendar
import re
from collections.abc import Iterable, Sequence
from datetime import date
from itertools import islice

from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import split_column_name
from peermean.files.costs.problems import Answer, create_meaning_answer
from peermean.files.costs.validity import VALIDITY_COLUMN, parse_limit
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record
from peermean.files.readers.dates import LOAD_YEARS, parse_possible_dates
from peermean.files.readers.numbers import is_number, is_placeholder
from peermean.files.readers.tables import Table
from peermean.statistics.periods import parse_period

DateRange = tuple[date, date]

_TIME_OF_DAY = re.compile(r"[ T][0-9]{1,2}:.*")
_TRIP_LIMIT_COLUMN = re.compile(r"(?:start|end|from|to)(?: (?:date|dt))?")
_COMPACT_MONTH = re.compile("(20[0-9]{2})([01][0-9])")
_MONTH_NAMES = {name.lower() for name in (*calendar.month_name[1:], *calendar.month_abbr[1:])}
_MAX_TESTED_COUNT = 20
_MAX_LEAD_DAYS = 14
_MAX_NUMERIC_DATE_DISTANCE_DAYS = 400
"""A number is a date by its value alone only near the period. Other numbers are IDs or ZIP codes."""


def find_period_range(period: str) -> DateRange | None:
    """Like `parse_period`, and also for `Jan 2027` and `Q1 2027`."""
    limits = parse_limit(period, False), parse_limit(period, True)
    return (limits[0][0], limits[1][0]) if len(set(limits[0])) == len(set(limits[1])) == 1 else None


def list_date_options(column: str, period: str, dates: DateRange) -> tuple[tuple[str, str], ...]:
    """Return the options that select the rows of `period`, whose first and last day are `dates`."""
    limits = () if parse_period(period) else (("date_from", str(dates[0])), ("date_to", str(dates[1])))
    return (("date_column", column), *limits)


def has_dates(name: str, texts: Iterable[str], dates: DateRange) -> bool:
    """Whether most of the first `texts` in the column `name` are days or months."""
    values = list(islice((text for text in texts if text and not is_placeholder(text)), _MAX_TESTED_COUNT))
    return 2 * sum(_is_date(name, text, dates) for text in values) > len(values)


def is_outside_period(text: str, dates: DateRange) -> bool:
    distances = _count_days_outside(text, dates)
    return bool(distances) and all(distances)


def _is_date(name: str, text: str, dates: DateRange) -> bool:
    distances = _count_days_outside(text, dates)
    if not is_number(text):
        return bool(distances or parse_possible_dates(text))
    is_compact = text.isdigit() and len(text) >= len("202701")
    is_near = bool(distances) and abs(distances[0]) < _MAX_NUMERIC_DATE_DISTANCE_DAYS
    return bool(distances) and ("date" in name or (is_compact and is_near))


def _parse_span(text: str, dates: DateRange) -> DateRange | None:
    """Return the days of a month, quarter or week. A month without a year is in that of `dates`."""
    if text.lower() in _MONTH_NAMES:
        text = f"{text} {dates[0].year}"
    elif match := _COMPACT_MONTH.fullmatch(text):
        text = "-".join(match.groups())
    return None if text.isdigit() or parse_possible_dates(text) else find_period_range(text)


def _count_days_outside(text: str, dates: DateRange) -> list[int]:
    """Return the distance from `dates`, negative before them, with the month first and with the day first."""
    spans = [(day, day) for day in parse_possible_dates(text)] or filter(None, [_parse_span(text, dates)])
    distances = [
        max((start - dates[1]).days, 0) + min((end - dates[0]).days, 0)
        for start, end in spans
        if start.year in LOAD_YEARS
    ]
    return [distances[0], distances[-1]] if distances else []


class LoadDateChecker:
    """A file passes if one column shows that it was exported for the period.

    That column has several dates, all within the period. A column to its right may then have later dates, as
    those of a delivery or a payment, or slightly earlier ones, as those of an order.
    """

    def __init__(
        self,
        table: Table,
        load_index: int | None,
        options: ReadOptions,
        meanings: ValueMeanings,
        period: str,
    ) -> None:
        self._table, self._period, self._meanings = table, period, meanings
        self._has_loads = options.has_loads
        dates = None if options.date_column else find_period_range(period)
        self._dates = dates or (date.min, date.max)
        self._rows: dict[int, dict[str, int]] = {}
        """By column, the first row with each date."""
        self._record_count = 0
        for index, name in enumerate(table.names if dates else ()):
            if index in (*table.indexes, load_index) or meanings.covers_column(table.get_name(index)):
                continue
            is_trip_limit = (load_index is not None or options.has_loads) and _TRIP_LIMIT_COLUMN.fullmatch(
                name
            )
            texts = dict.fromkeys(
                str(cells[index]).strip() for cells in table.first_rows if index < len(cells)
            )
            is_validity = VALIDITY_COLUMN.fullmatch(split_column_name(table, index)) and not is_trip_limit
            if not is_validity and has_dates(name, texts, self._dates):
                self._rows[index] = {}

    def add_record(self, record: Record, texts: Sequence[str]) -> None:
        if self._rows and record.cost and "skip" not in record.marks.kinds:
            self._record_count += 1
            self._has_loads |= bool(record.load_id)
            for index, rows in self._rows.items():
                rows.setdefault(_TIME_OF_DAY.sub("", texts[index][:64]), record.row_number)

    def report_suspects(self, findings: Findings) -> None:
        columns = {index: self._measure_distances(index) for index in self._rows}
        inside_indexes = [
            index
            for index, distances in columns.items()
            if distances and not any(distances.values()) and len(distances) >= min(2, self._record_count)
        ]
        for index, distances in columns.items():
            text = max(distances, key=lambda item: abs(distances[item]), default="")
            if not distances.get(text):
                continue
            is_recent = min(distances.values()) >= -_MAX_LEAD_DAYS
            # One day on all rows is that of an export, or the issue of a rate sheet.
            is_constant = len(distances) == 1 < self._record_count and bool(parse_possible_dates(text))
            if inside_indexes and ((inside_indexes[0] < index and is_recent) or is_constant):
                continue
            if not is_constant or self._has_loads:
                self._report_row(index, text, columns, findings)
                return

    def _measure_distances(self, index: int) -> dict[str, int]:
        """Return each date's distance from the period, under the order of month and day that fits best."""
        name = self._table.get_name(index)
        readings = {
            text: distances
            for text in self._rows[index]
            if (distances := _count_days_outside(text, self._dates))
            and not self._meanings.find_column_meaning(name, text)
        }
        order = min((0, 1), key=lambda order: sum(abs(distances[order]) for distances in readings.values()))
        return {text: distances[order] for text, distances in readings.items()}

    def _report_row(
        self, index: int, text: str, columns: dict[int, dict[str, int]], findings: Findings
    ) -> None:
        name, answers = self._table.get_name(index), []
        for other, distances in columns.items():
            column, reference = self._table.get_name(other), self._table.header.get_reference(other)
            label = f"Read only the rows of {self._period}, by column {column!r}"
            if all(map(parse_possible_dates, distances)):
                answers.append(Answer(label, list_date_options(reference, self._period, self._dates)))
            elif months := [month for month, distance in distances.items() if not distance]:
                pairs = [(("filter_column", reference), ("filter_value", month)) for month in months]
                answers.append(Answer(label, tuple(pair for item in pairs for pair in item)))
        label = f"Column {name!r} does not tell when a load ran"
        option = "date_column" if parse_possible_dates(text) else "filter_column and filter_value"
        findings.add_error(
            f"row {self._rows[index][text]}: {text!r} in column {name!r} is outside period {self._period!r}; "
            f"set {option} to read only the period's rows, or value_meaning to {f'{name}:*=count'!r} if the "
            "column does not tell when a load ran",
            [*answers, create_meaning_answer(label, f"{name}:*=count")],
            name,
        )
