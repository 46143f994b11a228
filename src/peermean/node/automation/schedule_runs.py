"""The period, the announcement time and the closing time of each run of a recurring session."""

import itertools
from collections.abc import Iterator
from datetime import datetime, timedelta

from peermean.api.config import RecurringSession
from peermean.api.documents import Schedule, ScheduledRun


def get_period(every: str, now: datetime, offset: int = 0) -> tuple[str, datetime]:
    """Return the name and start of the day, ISO week, month or quarter `offset` after the one with `now`."""
    midnight = now.replace(hour=0, minute=0, second=0, microsecond=0)
    if every == "day":
        start = midnight + timedelta(days=offset)
        return f"{start:%Y-%m-%d}", start
    if every == "week":
        start = midnight + timedelta(weeks=offset, days=-now.weekday())
        return f"{start:%G-W%V}", start
    month_count = 1 if every == "month" else 3
    year, index = divmod(((12 * now.year + now.month - 1) // month_count + offset) * month_count, 12)
    start = midnight.replace(year=year, month=index + 1, day=1)
    return f"{start:%Y-%m}" if every == "month" else f"{year}-Q{index // 3 + 1}", start


def list_runs(rule: RecurringSession | Schedule, now: datetime) -> Iterator[ScheduledRun]:
    """Yield the run that was last due unless it has closed, and then all later ones."""
    due_time = now - timedelta(hours=rule.delay_hours)
    for offset in itertools.count():
        start = get_period(rule.every, due_time, offset)[1].timestamp()
        period, _ = get_period(rule.every, due_time, offset + rule.period_offset)
        run = ScheduledRun(period, start + 3600 * rule.delay_hours, start + 3600 * rule.open_hours)
        if now.timestamp() < run.closes_at:
            yield run
