"""Keeps a file whose name and rows show no period from counting for the wrong one.

The checks use only the file's version and the times of the topic's sessions, never a row.
"""

import contextlib

from peermean.api.config import StandingSubmission
from peermean.errors import ConflictError, NotFoundError
from peermean.files.periods import sort_period_indexes
from peermean.node.automation.export_decisions import (
    DAY_SECONDS,
    EarlierSession,
    find_export_period,
    may_be_next_export,
)
from peermean.node.automation.export_files import ExportFile
from peermean.node.automation.export_store import ExportStore
from peermean.node.owner.sessions import SessionService
from peermean.statistics.periods import parse_period
from peermean.storage.session_table import SessionFilter, SessionRow

MIN_STATIC_AGE_DAYS = 100
"""Longer than a quarter, for periods whose names show no length. See `find_export_period`."""
_COMPARED_SESSION_COUNT = 8
_MIN_ESTIMATED_PERIOD_DAYS, _DEFAULT_PERIOD_DAYS = 7, 28


def check_export_period(
    sessions: SessionService,
    exports: ExportStore,
    rule: StandingSubmission,
    session_id: str,
    file: ExportFile,
) -> None:
    """Raise ConflictError if `file` may have been exported for another period than the session's."""
    [own_row] = sessions.find_rows(SessionFilter(id_prefix=session_id))
    rows = sessions.find_rows(SessionFilter(_COMPARED_SESSION_COUNT, topic=rule.topic))
    if latest_use := exports.read_latest_use(rule.topic):
        rows = sessions.find_rows(SessionFilter(id_prefix=latest_use.session_id)) + rows
    rows = [row for row in rows if row.normalized_name != own_row.normalized_name]
    dates = parse_period(own_row.period)
    if submitted := exports.read_export(session_id):
        if submitted.file_version == file.version:
            return
        later = next((f"period {row.period!r}" for row in rows if _is_later_period(row, own_row)), None)
        if later or may_be_next_export(
            submitted, file.modified_at, dates, _estimate_period_seconds(own_row, rows)
        ):
            raise ConflictError(
                f"an earlier export counts, because the latest may be for {later or 'the next period'}; "
                "submit it yourself if it is a correction"
            )
    elif not rule.reuse_file:
        static_age_seconds = DAY_SECONDS * max(
            MIN_STATIC_AGE_DAYS, (dates[1] - dates[0]).days if dates else 0
        )
        used_id = latest_use.session_id if latest_use and latest_use.file_version == file.version else None
        earlier_sessions = [
            _describe_session(sessions, row, has_read_export=row.id.hex() == used_id)
            for row in sorted(set(rows))
            if row.position < own_row.position or row.id.hex() == used_id
        ]
        period = find_export_period(
            file.modified_at, own_row.announced_at, earlier_sessions, static_age_seconds
        )
        if period is not None:
            raise ConflictError(
                f"it waits for a new export, because the file was written for period {period!r}; "
                "if your costs are unchanged, save the file again or set the rule's reuse_file"
            )


def _estimate_period_seconds(own_row: SessionRow, rows: list[SessionRow]) -> float:
    """If the period's name shows no length, use the time since the topic's previous announcement."""
    if dates := parse_period(own_row.period):
        return ((dates[1] - dates[0]).days + 1) * DAY_SECONDS
    intervals = (own_row.announced_at - row.announced_at for row in rows if row.position < own_row.position)
    interval_seconds = min(intervals, default=_DEFAULT_PERIOD_DAYS * DAY_SECONDS)
    return max(interval_seconds, _MIN_ESTIMATED_PERIOD_DAYS * DAY_SECONDS)


def _is_later_period(row: SessionRow, own_row: SessionRow) -> bool:
    if row.status == "refused" or row.finished_at < own_row.announced_at:
        return False
    pair = sorted([row, own_row])
    return pair[sort_period_indexes([item.period for item in pair])[-1]] is row


def _describe_session(sessions: SessionService, row: SessionRow, has_read_export: bool) -> EarlierSession:
    """A refused session has used no file."""
    session = EarlierSession(row.period, row.announced_at, row.finished_at, has_this_export=False)
    if row.status == "refused":
        return session
    with contextlib.suppress(NotFoundError):
        if (submitted_at := sessions.get_manual_submission_time(row.id.hex())) is not None:
            session = session._replace(manually_submitted_at=submitted_at)
    return session._replace(has_this_export=has_read_export)
