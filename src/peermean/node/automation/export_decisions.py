"""Decides which export is a session's automatic input. Every function is pure (journal/standing-files.md).

`decide_export` compares an export with the one that the session has. `find_export_period` assigns a file to
a period if neither its name nor its rows do, and `may_be_next_export` tells its corrections from the next
period's export.
"""

import math
from collections.abc import Sequence
from datetime import UTC, date, datetime
from enum import Enum, auto
from typing import NamedTuple

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.files.costs.submissions import ParsedFile
from peermean.node.automation.export_files import ExportFile, ExportOutline, TailLine

DAY_SECONDS = 86_400.0
IMMEDIATE_VERSION_COUNT = 35
PACED_VERSION_COUNT = 10
"""Each version of an input costs network traffic. These two leave 5 of 50 for a period's final exports."""
MIN_EARLIER_EXPORT_AGE_SECONDS = DAY_SECONDS / 2
"""An unused export that precedes an announcement by less than this was made for that session."""
MAX_JOINT_ANNOUNCEMENT_SECONDS = 3600.0
"""Sessions that are announced within this time and overlap share a file: no export was due between them."""
MIN_EXPORT_INTERVAL_PERIODS = 0.75
"""This long after a session's first export, the next period's may be due."""
MAX_SERIES_GAP_PERIODS = 1 / 3
MIN_SERIES_VERSION_COUNT = 3
"""A job that runs several times in a period, such as weekly in a month, makes a series of exports."""
FINAL_EXPORT_DELAY_SECONDS = DAY_SECONDS / 2
"""The last export of a series may follow the period's end in UTC by this much, as a nightly job's does."""


class Decision(Enum):
    SUBMIT = auto()
    UNCHANGED = auto()
    """The input already has the export's values."""
    REMAINDER = auto()
    """A rolling export has dropped the first rows of the period."""
    TRUNCATED = auto()
    """The export lacks the final lines of the submitted one."""
    DEFERRED = auto()
    """The export is submitted at `compute_next_version_time`."""


class ExportSummary(msgspec.Struct, frozen=True):
    """An export as one session reads it. It is stored, so a new field needs a default.

    `input_digest` covers all approved lanes, so that no decision depends on those the organizer has kept.
    `row_count` covers the selected rows, of which `opening_row_count` have the earliest date, `opening_date`.
    `first_date` and `last_date` span the whole file. Without `date_column`, all dates are equal.
    """

    file_digest: bytes
    input_digest: bytes
    row_count: int
    tail: list[TailLine] = []
    opening_date: date = date.min
    opening_row_count: int = 0
    first_date: date = date.min
    last_date: date = date.min
    modified_at: float = 0.0
    outline: ExportOutline = ExportOutline()


class SubmittedExport(msgspec.Struct, frozen=True):
    """The source of a session's automatic input, which has had `version_count` versions with rows."""

    summary: ExportSummary
    file_version: bytes
    version_count: int
    first_submitted_at: float
    first_modified_at: float
    stored_digest: bytes = b""
    """That of the input on the session's lanes, which is undone unless it commits. Empty up to 0.4.0."""


class EarlierSession(NamedTuple):
    """A session of the same topic and another period. `ended_at` is infinite while it is unfinished."""

    period: str
    announced_at: float
    ended_at: float
    has_this_export: bool
    manually_submitted_at: float = -math.inf
    """The source of a manual input is unknown, so it may be any file that existed by then."""


def summarize_export(file: ExportFile, parsed: ParsedFile, first_selected_date: date) -> ExportSummary:
    date_counts = parsed.date_counts
    opening_date = min((day for day in date_counts if day >= first_selected_date), default=date.min)
    return ExportSummary(
        file_digest=file.digest,
        input_digest=compute_digest("standing input", parsed.submission.to_bytes()),
        row_count=parsed.report.row_count,
        tail=file.list_tail_lines(),
        opening_date=opening_date,
        opening_row_count=date_counts.get(opening_date, 0),
        first_date=min(date_counts, default=date.min),
        last_date=max(date_counts, default=date.min),
        modified_at=file.modified_at,
        outline=file.outline,
    )


def decide_export(
    submitted: SubmittedExport | None, summary: ExportSummary, file: ExportFile, now: float, final_at: float
) -> Decision:
    """Decide on `file`, which the session reads as `summary`. See `compute_next_version_time`."""
    if submitted is None:
        return Decision.SUBMIT
    earlier = submitted.summary
    if summary.file_digest != earlier.file_digest:
        if summary.row_count < earlier.row_count and has_dropped_first_rows(earlier, summary):
            return Decision.REMAINDER
        has_lost_data = (
            summary.row_count < earlier.row_count and file.lacks_lines(earlier.tail)
        ) or file.ends_inside_line(earlier.tail)
        if has_lost_data and not file.is_confirmed:
            return Decision.TRUNCATED
    if summary.input_digest == earlier.input_digest:
        return Decision.UNCHANGED
    return Decision.DEFERRED if now < compute_next_version_time(submitted, final_at) else Decision.SUBMIT


def has_dropped_first_rows(earlier: ExportSummary, later: ExportSummary) -> bool:
    """Return whether `later` starts after the first selected rows of `earlier`, as a moving window does."""
    if later.first_date == earlier.opening_date:  # A window can start at any time of that day.
        return later.opening_row_count < earlier.opening_row_count and later.last_date > earlier.last_date
    return later.first_date > earlier.opening_date


def compute_next_version_time(submitted: SubmittedExport, final_at: float) -> float:
    """Space the paced versions evenly until `final_at`, from which on any export may be the last."""
    paced_count = submitted.version_count + 1 - IMMEDIATE_VERSION_COUNT
    if paced_count <= 0:
        return 0.0
    interval_seconds = (final_at - submitted.first_submitted_at) / PACED_VERSION_COUNT
    if math.isinf(final_at):
        interval_seconds = DAY_SECONDS
    return min(submitted.first_submitted_at + paced_count * interval_seconds, final_at)


def may_be_next_export(
    submitted: SubmittedExport, modified_at: float, dates: tuple[date, date] | None, period_seconds: float
) -> bool:
    """Return whether a file without dates may be for a later period than `submitted`, and no correction.

    `dates` are the first and last day of a calendar period. The result depends on no row.
    """
    is_due = modified_at - submitted.first_modified_at >= MIN_EXPORT_INTERVAL_PERIODS * period_seconds
    if not is_due and submitted.version_count < MIN_SERIES_VERSION_COUNT:
        return False
    previous_at = max(submitted.summary.modified_at, submitted.first_submitted_at)
    if is_due and modified_at - previous_at > MAX_SERIES_GAP_PERIODS * period_seconds:
        return True
    if dates is None:
        return False
    first_count = _count_later_periods(submitted.first_submitted_at, *dates)
    delay_seconds = 0 if first_count else min(FINAL_EXPORT_DELAY_SECONDS, period_seconds / 10)
    return _count_later_periods(modified_at - delay_seconds, *dates) > first_count


def _count_later_periods(timestamp: float, first_day: date, last_day: date) -> int:
    """Return how many periods have begun between `last_day` and the Unix time `timestamp`."""
    day, day_count = datetime.fromtimestamp(timestamp, UTC).date(), (last_day - first_day).days + 1
    if day_count <= 7:
        return max(0, (day - first_day).days // day_count)
    month_count = 12 * (day.year - first_day.year) + day.month - first_day.month
    return max(0, month_count // (last_day.month - first_day.month + 1))


def find_export_period(
    modified_at: float, announced_at: float, sessions: Sequence[EarlierSession], static_age_seconds: float
) -> str | None:
    """Return the period that a file was written for, unless it is that of the session at `announced_at`.

    `sessions` are in announcement order. The result depends on no row. A file that was `static_age_seconds`
    old when a session arrived is no export for it, but a fixed table of costs, which suits every period.
    """
    for session in sessions:
        is_joint = announced_at < min(session.ended_at, session.announced_at + MAX_JOINT_ANNOUNCEMENT_SECONDS)
        if is_joint or modified_at < session.announced_at - static_age_seconds:
            continue
        if session.has_this_export or modified_at < session.manually_submitted_at:
            return session.period
        if session is sessions[-1] and announced_at - modified_at > MIN_EARLIER_EXPORT_AGE_SECONDS:
            # An export that has missed the previous session is nearer to that than to the next one.
            ended_at = min(session.ended_at, announced_at)
            distance_seconds = max(session.announced_at - modified_at, modified_at - ended_at)
            if distance_seconds < (announced_at - ended_at) / 2:
                return session.period
    return None
