"""Parses the dates of a load export."""

import contextlib
import re
from collections.abc import Iterable
from datetime import date, timedelta
from functools import cached_property, lru_cache

from peermean.files.options import DateOrder
from peermean.files.readers.cells import Cell, DateText

LOAD_YEARS = range(1971, 2079)
"""A database's default for a missing date, such as 1900-01-01, 1970-01-01 or 9999-12-31, is outside."""
LOAD_DATE_RANGE = date(LOAD_YEARS[0], 1, 1), date(LOAD_YEARS[-1], 12, 31)
_MONTH_NAMES = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH_COUNT = len(_MONTH_NAMES)
_TIME = r"(?:,?[t ] ?(?:[0-9]{1,2}(?:[:.h][0-9]| ?[ap]m)|[0-2][0-9][0-5][0-9]).*)?"
_DATE = re.compile(
    r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?"
    rf"([0-9]{{1,4}}|[a-z]{{3,9}})[-/., ]+([0-9]{{1,2}}|[a-z]{{3,9}})[-/., ]+([0-9]{{1,4}}){_TIME}"
)
_COMPACT_DATE = re.compile(rf"([12][0-9]{{3}})([0-9]{{2}})([0-9]{{2}})(?:[0-9]{{4}}|[0-9]{{6}})?{_TIME}")
_SERIAL_DATE = re.compile(r"[3-6][0-9]{4}(?:[.,][0-9]+)?")  # A spreadsheet's day number, from 1982 to 2091.
_SERIAL_EPOCH = date(1899, 12, 30)
_FORMAT_TOKEN = re.compile(r'\[[^\]]*\]|"([^"]*)"|\\(.)|(y+|m+|d+)')
_ORDERS: tuple[DateOrder, ...] = ("mdy", "dmy")


class DateFormatError(ValueError):
    """The message continues a sentence whose subject is the cell."""


def format_date_cell(cell: DateText) -> str:
    """Return the date as a spreadsheet program displays it in English, without a time of day."""
    value = date.fromisoformat(cell[:10])
    codes = {"yy": "%y", "yyyy": "%Y", "mm": "%m", "mmm": "%b", "mmmm": "%B", "dd": "%d", "ddd": "%a"}
    codes |= {"dddd": "%A", "m": str(value.month), "d": str(value.day)}
    pattern = re.split(r";| h", cell.format_code.lower())[0]
    return _FORMAT_TOKEN.sub(
        lambda match: match[1] or match[2] or value.strftime(codes.get(match[3], "")), pattern
    )


def parse_possible_dates(text: str) -> list[date]:
    return list(_parse_readings(text[:64]).values())


def parse_month(text: str) -> date | None:
    """Return the first day of a month such as `Jun-26`, `June 2026`, `06/2026` or `2026-06`."""
    if re.fullmatch(r"[0-9]{4}[-/.][0-9]{1,2}", text):
        return _parse_readings(f"{text}-1").get("dmy")
    is_month = re.fullmatch(r"[a-z]{3,9}[-/. ]+[0-9]{2,4}|[0-9]{1,2}[-/.][0-9]{4}", text.lower())
    return _parse_readings(f"1 {text}").get("dmy") if is_month else None


def is_same_date(cell: DateText, text: str) -> bool:
    return date.fromisoformat(cell[:10]) in parse_possible_dates(text)


@lru_cache(maxsize=4096)
def _parse_readings(text: str) -> dict[DateOrder, date]:
    """Return the date under each order that fits `text`. A time of day and its zone are ignored."""
    if _SERIAL_DATE.fullmatch(text):
        return dict.fromkeys(_ORDERS, _SERIAL_EPOCH + timedelta(days=int(text[:5])))
    match = _COMPACT_DATE.fullmatch(text.lower()) or _DATE.fullmatch(text.lower())
    if match is None:
        return {}
    first, second, third = match.groups()
    readings = {}
    for order in _ORDERS:
        if first.isdigit() and len(first) == 4:
            year, month, day = first, second, third
        elif second.isalpha() or (order == "dmy" and first.isdigit()):
            year, month, day = third, second, first
        else:
            year, month, day = third, first, second
        with contextlib.suppress(ValueError):
            month_number = _MONTH_NAMES.index(month[:3]) + 1 if month.isalpha() else int(month)
            if len(year) in (2, 4):
                readings[order] = date(int(year) + 2000 * (len(year) == 2), month_number, int(day))
    return readings


@lru_cache(maxsize=4096)
def _parse_year_first(text: str) -> date | None:
    """Return the reading of a date such as `27-01-05` as year, month and day."""
    match = _DATE.fullmatch(text.lower())
    if match and all(len(part) == 2 and part.isdigit() for part in match.groups()):
        with contextlib.suppress(ValueError):
            return date(2000 + int(match[1]), int(match[2]), int(match[3]))
    return None


def _get_date_text(cell: Cell) -> str:
    return str(cell).strip()[:64]


class DateParser:
    """Parses the dates of one column, which share an order of month and day."""

    def __init__(self, cells: Iterable[Cell], order: DateOrder | None) -> None:
        """`cells` is consumed only if a cell turns out to be ambiguous."""
        self._cells = cells
        self._order = order

    def parse_cell(self, cell: Cell) -> date:
        text = _get_date_text(cell)
        readings = _parse_readings(text)
        if not readings:
            raise DateFormatError("is not a date")
        dates = set(readings.values())
        order = self._order or (next(iter(readings)) if len(dates) == 1 else self._inferred_order)
        if order is None:
            candidates = " or ".join(map(str, sorted(dates)))
            raise DateFormatError(f"is ambiguous ({candidates}); set date_order to mdy or dmy")
        if order not in readings:
            raise DateFormatError(f"is not a date with date_order {order}")
        value = readings[order]
        if not self._order and _parse_year_first(text) not in (None, value) and self._may_start_with_year:
            raise DateFormatError("may start with its year; write years with four digits, or set date_order")
        may_be_swapped = isinstance(cell, DateText) and value.month != value.day <= _MONTH_COUNT
        if may_be_swapped and self._is_half_converted:
            raise DateFormatError(
                "may have its day and month swapped, because the column's dates with a day above 12 are "
                "text and the others date cells; import the column again, as text or in its own date order"
            )
        return value

    @cached_property
    def _column(self) -> dict[tuple[str, bool], dict[DateOrder, date]]:
        """The readings of the column's distinct dates, by their text and whether they are date cells."""
        keys = {(_get_date_text(cell), isinstance(cell, DateText)) for cell in self._cells}
        return {key: readings for key in keys if (readings := _parse_readings(key[0]))}

    @cached_property
    def _inferred_order(self) -> DateOrder | None:
        """The order that the column's unambiguous dates use, or None if they use neither or both."""
        orders = {order for readings in self._column.values() if len(readings) == 1 for order in readings}
        return orders.pop() if len(orders) == 1 else None

    @cached_property
    def _may_start_with_year(self) -> bool:
        """Whether all dates also read with the year first, and then span fewer years."""
        dates = [_parse_year_first(text) for text, _ in self._column]
        years = {value.year for readings in self._column.values() for value in readings.values()}
        return all(dates) and len({value.year for value in dates if value}) < len(years)

    @cached_property
    def _is_half_converted(self) -> bool:
        """Whether a program with the other order converted the dates that it could, and left the rest."""
        return not all(is_date_cell for _, is_date_cell in self._column) and all(
            readings["mdy"].day <= _MONTH_COUNT if is_date_cell else len(readings) == 1
            for (_, is_date_cell), readings in self._column.items()
        )
