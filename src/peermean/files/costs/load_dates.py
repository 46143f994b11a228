"""Detects rows from outside the session's period in a file that is read without `date_column`."""

import calendar
import re
from collections.abc import Iterable, Sequence
from datetime import UTC, date, datetime, timedelta
from itertools import islice

from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import split_column_name
from peermean.files.costs.problems import Answer, create_meaning_answer
from peermean.files.costs.validity import VALIDITY_COLUMN, parse_limit
from peermean.files.costs.vocabulary import CALENDAR_COLUMN
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Record
from peermean.files.readers.dates import LOAD_YEARS, parse_possible_dates
from peermean.files.readers.numbers import is_number, is_placeholder
from peermean.statistics.periods import parse_period

DateRange = tuple[date, date]

_TIME_OF_DAY = re.compile(r"[ T][0-9]{1,2}:.*")
_TRIP_LIMIT_COLUMN = re.compile(r"(?:start|end|from|to)(?: (?:date|dt))?")
PICKUP_COLUMN = re.compile(
    r"date|(?:.* )?(?:(?:ship|pick|load)(?:p?ed|ment)?(?: ?up)?|pu)(?: ?(?:date|dt|time|at|on))*"
)
"""Of several columns of dates, such a one tells when a load ran."""
_COMPACT_MONTH = re.compile("(20[0-9]{2})([01][0-9])")
_UNIX_TIME = re.compile("([12][0-9]{9})(?:[0-9]{3})?")
_LETTER_BOUNDARY = re.compile("(?<=[0-9])(?=[A-Za-z]{3})|(?<=[A-Za-z]{3})(?=[0-9])")
_NAMED_YEAR = re.compile(r"(?:[^\W\d]+ ?)?(20[0-9]{2})")
_NUMBERED_UNIT = re.compile(r"[A-Za-z]{0,2} ?([0-9]{1,2})")
_MONTH_NAME = "|".join((*calendar.month_name[1:], *calendar.month_abbr[1:]))
_YEARLESS_DATE = re.compile(
    rf"(?:[0-9]{{1,2}}[ -])?(?:{_MONTH_NAME})(?: [0-9]{{1,2}})?|[0-9]{{1,2}}/[0-9]{{2}}", re.I
)
"""`3-5` and `1/2` are more often a range and a fraction."""
_TITLE_DATES = re.compile(r"(\S*[0-9]) (?:-|\w+) ([0-9]\S*)$|(?<![0-9] )\b([^\W\d]+ 20[0-9]{2})\b")
"""A range of days at the end of a title, or a month anywhere in it."""
_MAX_TESTED_COUNT, _MAX_WEEKS_PER_MONTH = 20, 5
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
    """Whether a heading is a day or a month outside `dates`."""
    distances = [] if is_number(text) else _count_days_outside("", text, dates)
    return bool(distances) and all(distances)


def _is_date(name: str, text: str, dates: DateRange) -> bool:
    distances = _count_days_outside(name, text, dates)
    if not is_number(text):
        return bool(distances or parse_possible_dates(text))
    is_near = bool(distances) and abs(distances[0]) < _MAX_NUMERIC_DATE_DISTANCE_DAYS
    is_day_number = len(text.partition(".")[0]) == len("46393")
    return bool(distances) and (bool(CALENDAR_COLUMN.search(name)) or (is_near and not is_day_number))


def _list_spans(name: str, text: str, dates: DateRange) -> list[DateRange]:
    """Return the days that `text` in the column `name` may stand for, with the month and the day first."""
    days = parse_possible_dates(text) or parse_possible_dates(_LETTER_BOUNDARY.sub(" ", text.split(" - ")[0]))
    if match := _UNIX_TIME.fullmatch(text):
        days = [datetime.fromtimestamp(int(match[1]), UTC).date()]
    if days:
        return [(day, day) for day in days]
    if match := _COMPACT_MONTH.fullmatch(text):
        text = "-".join(match.groups())
    spans = [span] if (span := find_period_range(text)) else []
    if match := _NAMED_YEAR.fullmatch(text):  # Of a month in an unknown language, only the year is known.
        return spans or list(filter(None, [parse_period(match[1])]))
    # `Dec 14` is a month or a day, and a text without a year is in the nearest one.
    for year in range(dates[0].year - 1, dates[1].year + 2):
        if match := _NUMBERED_UNIT.fullmatch(text):
            spans += filter(None, [_parse_numbered_unit(name, int(match[1]), year, dates)])
        elif _YEARLESS_DATE.fullmatch(text) or (CALENDAR_COLUMN.fullmatch(name) and "/" in text):
            spans += [(day, day) for day in parse_possible_dates(f"{text} {year}")]
            spans += filter(None, [find_period_range(f"{text} {year}")])
    return sorted(spans, key=lambda span: abs(_measure_distance(span, dates)))[:1]


def _parse_numbered_unit(name: str, number: int, year: int, dates: DateRange) -> DateRange | None:
    """Return the days of a week, month or quarter, by the `name` of its column."""
    match = CALENDAR_COLUMN.search(name)
    unit = match[0][0] if match and match[0] in name.split() else ""  # `Weekday` and `Months` are none.
    if unit == "w" and number <= _MAX_WEEKS_PER_MONTH:
        return dates  # The weeks may be numbered within the period.
    periods = {"w": f"{year}-W{number:02}", "m": f"{year}-{number:02}", "q": f"{year}-Q{number}"}
    return parse_period(periods.get(unit, ""))


def _measure_distance(span: DateRange, dates: DateRange) -> int:
    """Return the days between `span` and `dates`, negative if it precedes them."""
    return max((span[0] - dates[1]).days, 0) + min((span[1] - dates[0]).days, 0)


def _count_days_outside(name: str, text: str, dates: DateRange) -> list[int]:
    """Return the distance from `dates` with the month first and with the day first, or nothing."""
    spans = _list_spans(name, text, dates)
    distances = [_measure_distance(span, dates) for span in spans if span[0].year in LOAD_YEARS]
    return [distances[0], distances[-1]] if distances else []


class LoadDateChecker:
    """Each column of dates must be within the period, unless the pickup's column is.

    The other columns then have the dates of an order, a delivery or a payment.
    """

    def __init__(
        self,
        source: CostTable,
        load_index: int | None,
        options: ReadOptions,
        meanings: ValueMeanings,
        period: str,
    ) -> None:
        self._table = table = source.table
        self._period, self._meanings, self._has_loads = period, meanings, options.has_loads
        self._dates = None if options.date_column else find_period_range(period)
        self._rows: dict[int, dict[str, int]] = {}
        """By column, the first row with each date."""
        self._record_count = 0
        read_indexes = {*source.value_indexes, *source.lane_indexes, load_index}
        for index in sorted(set(range(len(table.names))) - read_indexes):
            name = split_column_name(table, index)
            is_trip_limit = (load_index is not None or options.has_loads) and _TRIP_LIMIT_COLUMN.fullmatch(
                name
            )
            texts = dict.fromkeys(
                str(cells[index]).strip() for cells in table.first_rows if index < len(cells)
            )
            is_validity = VALIDITY_COLUMN.fullmatch(name) and not is_trip_limit
            if self._dates and not is_validity and has_dates(name, texts, self._dates):
                self._rows[index] = {}

    def add_record(self, record: Record, texts: Sequence[str]) -> None:
        if self._rows and record.cost and "skip" not in record.marks.kinds:
            self._record_count += 1
            self._has_loads |= bool(record.load_id)
            for index, rows in self._rows.items():
                rows.setdefault(_TIME_OF_DAY.sub("", texts[index][:64]), record.row_number)

    def report_suspects(self, findings: Findings) -> None:
        if self._dates is None:
            return
        if not self._rows and self._has_loads:
            self._check_titles(self._dates, findings)
        columns = {index: self._measure_distances(index, self._dates) for index in self._rows}
        inside_indexes = [
            index
            for index, distances in columns.items()
            if distances and not any(distances.values()) and len(distances) >= min(2, self._record_count)
        ]
        if any(PICKUP_COLUMN.fullmatch(split_column_name(self._table, index)) for index in inside_indexes):
            return
        outside_cells = []
        for index, distances in columns.items():
            # One day on all rows is that of an export, or the issue of a rate sheet.
            is_constant = len(distances) == 1 < self._record_count and all(
                map(parse_possible_dates, distances)
            )
            if not any(distances.values()) or (is_constant and (inside_indexes or not self._has_loads)):
                continue
            name = self._table.get_name(index)
            findings.add_load_date(self._dates[1] + timedelta(max(distances.values())), name)
            outside_cells += [
                (index, text)
                for text, distance in distances.items()
                if distance and not self._meanings.find_column_meaning(name, text)
            ]
        if outside_cells:
            self._report_row(*outside_cells[0], columns, self._dates, findings)

    def _check_titles(self, dates: DateRange, findings: Findings) -> None:
        """Without a column of dates, only a title can show that the loads are of another period."""
        for row_number, cells in self._table.read_title_rows():
            title = " ".join(filter(None, (str(cell).strip() for cell in cells)))[:MAX_QUOTED_LENGTH]
            for match in _TITLE_DATES.finditer(title):
                texts = [text for text in match.groups() if text]
                is_span = all(map(parse_possible_dates, texts)) if match[1] else find_period_range(match[3])
                is_outside = is_span and any(is_outside_period(text, dates) for text in texts)
                if is_outside and not self._meanings.find_column_meaning("caption", title):
                    entry = f"caption:{title}=count"
                    findings.add_error(
                        f"row {row_number}: the title {title!r} has a date outside period {self._period!r}; "
                        f"export only its loads, or set value_meaning to {entry!r} if all rows are of it",
                        [create_meaning_answer(f"All rows are of {self._period}", entry)],
                    )

    def _measure_distances(self, index: int, dates: DateRange) -> dict[str, int]:
        """Return each date's distance from the period, under the order of month and day that fits best."""
        name = split_column_name(self._table, index)
        readings = {
            text: distances
            for text in self._rows[index]
            if (distances := _count_days_outside(name, text, dates))
        }
        order = min((0, 1), key=lambda order: sum(abs(distances[order]) for distances in readings.values()))
        return {text: distances[order] for text, distances in readings.items()}

    def _report_row(
        self, index: int, text: str, columns: dict[int, dict[str, int]], dates: DateRange, findings: Findings
    ) -> None:
        name, answers = self._table.get_name(index), []
        for other, distances in columns.items():
            column, reference = self._table.get_name(other), self._table.header.get_reference(other)
            label = f"Read only the rows of {self._period}, by column {column!r}"
            if all(map(parse_possible_dates, distances)):
                answers.append(Answer(label, list_date_options(reference, self._period, dates)))
            elif any(distances.values()) and (values := [key for key, days in distances.items() if not days]):
                pairs = [(("filter_column", reference), ("filter_value", value)) for value in values]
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
