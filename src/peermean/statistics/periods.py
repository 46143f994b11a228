"""The dates of a calendar period."""

import calendar
import re
from datetime import date, timedelta

_PERIOD = re.compile(r"([0-9]{4})(?:[- ]?q([1-4])|-w([0-9]{2})|-([0-9]{2})(?:-([0-9]{2}))?)?")


def parse_period(period: str) -> tuple[date, date] | None:
    """Return the first and last day of `2027`, `2027-Q1`, `2027-01`, `2027-W05` or `2027-01-31`."""
    match = _PERIOD.fullmatch(period.strip().lower())
    if match is None:
        return None
    year, quarter, week, month, day = (int(group or 0) for group in match.groups())
    try:
        if match[3]:
            monday = date.fromisocalendar(year, week, 1)
            return monday, monday + timedelta(days=6)
        if match[5]:
            return date(year, month, day), date(year, month, day)
        first, last = (month, month) if match[4] else (3 * quarter - 2, 3 * quarter) if quarter else (1, 12)
        return date(year, first, 1), date(year, last, calendar.monthrange(year, last)[1])
    except (ValueError, OverflowError):
        return None
