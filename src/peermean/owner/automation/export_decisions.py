"""Decides whether an export is known to be a period's. Every function is pure.

The period comes from the file's name, from its rows' dates or from `reuse_file`, and never from a file's
times. An export counts whole or not at all. journal/standing-provenance.md has the reasons.
"""

from collections.abc import Sequence
from datetime import date

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import ParsedFile
from peermean.owner.automation.export_files import TAIL_LINE_COUNT, ExportFile, TailLine
from peermean.session_rows import SessionRow

CORRECTION_WINDOW_SECONDS = 3600.0
"""After a period's first submission, an undated file may change for this long. The shortest period is a day,
so no scheduled job writes the next period's export that soon."""
_PERIOD_HINT = "put {period} in the rule's file name or set date_column"


class ExportSummary(msgspec.Struct, frozen=True):
    """An export as one session reads it. It is stored, so a new field needs a default.

    `input_digest` covers all approved lanes, so that no decision depends on those the organizer has kept.
    `row_count` covers the selected rows, of which `opening_row_count` have the earliest date, `opening_date`.
    `last_date` is that of the whole file. Without `date_column`, both dates are `date.min`. `tail` ends
    with the last selected cost, because a footer or another period's row below it may change in every export.
    """

    file_digest: bytes
    input_digest: bytes
    row_count: int
    tail: list[TailLine] = []
    opening_date: date = date.min
    opening_row_count: int = 0
    last_date: date = date.min
    footer: TailLine | None = None
    options_digest: bytes = b""
    """That of the rule's `read_options`, on which the rows and dates depend. Empty up to 0.5.0."""
    tail_keys: list[tuple[int, int]] = []
    """The last of `ParsedFile.row_keys`, each with its count. They survive a change of other columns."""


class SubmittedExport(msgspec.Struct, frozen=True):
    """The source of a session's automatic input. `first_submitted_at` is the Unix time of its first one."""

    summary: ExportSummary
    first_submitted_at: float
    stored_digest: bytes = b""
    """That of the input on the session's lanes, which is undone unless it commits. Empty up to 0.4.0."""
    is_emptied: bool = False
    """An input without lanes has replaced it, because a later export had days that it lacks."""
    is_overridden: bool = False
    """The owner has submitted to the session since, possibly the same values."""


def summarize_export(
    file: ExportFile, parsed: ParsedFile, first_selected_date: date, options_digest: bytes
) -> ExportSummary:
    date_counts = parsed.date_counts
    opening_date = min((day for day in date_counts if day >= first_selected_date), default=date.min)
    return ExportSummary(
        file_digest=file.digest,
        input_digest=compute_digest("standing input", parsed.submission.to_bytes()),
        row_count=parsed.report.row_count,
        tail=file.list_tail_lines(parsed.trailing_row_count),
        opening_date=opening_date,
        opening_row_count=date_counts.get(opening_date, 0),
        last_date=max(date_counts, default=date.min),
        footer=next(reversed(file.list_tail_lines()), None) if parsed.has_footer else None,
        options_digest=options_digest,
        tail_keys=[(key, parsed.row_keys.count(key)) for key in parsed.row_keys[-TAIL_LINE_COUNT:]],
    )


def check_first_undated_export(own_row: SessionRow, topic_rows: Sequence[SessionRow]) -> None:
    """Raise InvalidInputError if the topic has another period, whose early or late export the file may be."""
    if other := next((row for row in topic_rows if row.normalized_name != own_row.normalized_name), None):
        raise InvalidInputError(
            f"neither the file's name nor its rows show whether it is for this period or for "
            f"{other.period!r}; submit it yourself, and {_PERIOD_HINT}, or set reuse_file if it is a table "
            "that holds for every period"
        )


def check_undated_correction(
    earlier: SubmittedExport, own_row: SessionRow, topic_rows: Sequence[SessionRow], now: float
) -> None:
    """Raise InvalidInputError if a change of the file may be a later period's export."""
    if now - earlier.first_submitted_at > CORRECTION_WINDOW_SECONDS or any(
        row.position > own_row.position and row.normalized_name != own_row.normalized_name
        for row in topic_rows
    ):
        raise InvalidInputError(
            "the file has changed, and may be for a later period; submit it yourself if it is a correction, "
            f"and {_PERIOD_HINT}"
        )


def may_be_window(
    earlier: ExportSummary | None,
    date_counts: dict[date, int],
    dates: tuple[date, date] | None,
    is_declared_complete: bool,
) -> bool:
    """Return whether an export with `date_counts` may be a rolling window that has left the period's start.

    A correction that deletes rows of the first day looks the same, and so does a first export whose loads
    start late. `dates` are the first and last selected day, or None if the file's name states its period.
    With `is_declared_complete`, a late start is suspect only in an export that also has later rows.
    """
    if not date_counts:
        return False
    if earlier is not None:
        return date_counts.get(earlier.opening_date, 0) < earlier.opening_row_count
    if dates is None or min(date_counts) <= dates[0]:
        return False
    return not is_declared_complete or dates[1] < max(date_counts)


def may_be_truncated(
    earlier: ExportSummary, summary: ExportSummary, file: ExportFile, row_keys: Sequence[int]
) -> bool:
    """Return whether `file` lacks the end of `earlier`, as after an aborted transfer or a deletion."""
    if file.is_confirmed or summary.file_digest == earlier.file_digest or not earlier.tail:
        return False
    if file.ends_inside_line(earlier.tail):
        return True
    if earlier.footer and not summary.footer and file.lacks_line(earlier.footer):
        return True
    *other_lines, last_line = earlier.tail
    has_grown = (
        summary.last_date > earlier.last_date and summary.row_count > earlier.row_count - TAIL_LINE_COUNT
    )
    has_rows = [row_keys.count(key) >= count for key, count in earlier.tail_keys]
    if has_grown and (any(has_rows) or any(b"\n" + line.text in file.data for line in other_lines)):
        return False  # It reaches the earlier end and has later days, so a missing last row was deleted.
    if summary.tail_keys and summary.tail_keys[-1:] == earlier.tail_keys[-1:]:
        return False
    has_other_end = any(line.text != last_line.text for line in summary.tail[-1:])
    lacks_last_row = not any(has_rows[-1:]) and file.lacks_line(last_line)
    return lacks_last_row or (has_other_end and summary.row_count < earlier.row_count)
