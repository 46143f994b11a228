"""Standing submissions: which session gets which file, and when.

A standing submission never replaces a cost, undoes a withdrawal or overrides a differencing lock. Whether it
is made must not depend on both the member's data and the organizer's choices (see `consent`). If the period
selects the rows, a session whose rows are missing or rejected therefore gets an input without lanes. The rows
take its place once they are acceptable. Only a period above a week waits for a file that predates its end,
because its session would otherwise have a result before the members' exports arrive.

A cost is never replaced, so the rows of a period in progress wait for a later export or for `closes_at`.
Meanwhile the session has no input, whatever the rows. Of the accepted exports with the most rows, the latest
counts, always with a notice. The node stores its rows, and submits those in place of a rejected file only
once the file has moved on to later dates, or the wait ends.
"""

import os.path
import re
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from copy import copy
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from peermean.api.config import StandingSubmission
from peermean.api.documents import SessionInfo
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError, RepeatedDataError
from peermean.files.costs.filters import PeriodPassedError
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions, parse_read_options
from peermean.files.readers.dates import parse_period
from peermean.node.owner.sessions import SessionService
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import create_empty_submission

MIN_FILE_AGE_SECONDS = 2.0
"""A file that changed more recently may be incomplete."""
MAX_CLOCK_LAG_SECONDS = 3600.0
"""A file server has its own clock, so only this node's observations show the age of a younger file."""
MAX_QUEUE_SECONDS = 1.0
"""In one pass, no further session of an organizer and topic starts after its others have taken this long."""
CLOSING_MARGIN_SECONDS = 3600.0
"""This long before `closes_at`, the rows of a period in progress are submitted as they are."""
MAX_EXPORT_DELAY_SECONDS = 86_400.0
"""This long after a period's end, an earlier export counts as its last."""
_DEFAULT_OPTIONS = {"unknown_lanes": "skip", "rounding": "nearest"}
_STORED_ROWS_NOTICE = "an earlier export counts, without the rows or corrections of any shorter one"
_SAFE_PERIOD = re.compile(r"\w[\w. -]*")


def get_source_file(source: StandingSubmission, period: str) -> Path:
    """Return the file to submit. The organizer chooses `period`, so it must not name another directory."""
    if "{period}" in source.file.name and not _SAFE_PERIOD.fullmatch(period):
        raise InvalidInputError(f"period {period!r} cannot be part of a file name")
    return source.file.with_name(source.file.name.replace("{period}", period))


def get_action_name(session_id: str) -> str:
    return f"standing submission to session {session_id}"


def _needs_placeholder(period: str, file: Path) -> bool:
    """Return whether a missing input would show the dates of loads, and not just a pending export."""
    if (dates := parse_period(period)) is None:
        return False
    export_date = datetime.fromtimestamp(file.stat().st_mtime, UTC).date()
    return (dates[1] - dates[0]).days < 7 or dates[1] < export_date


def compute_submission_time(period: str, closes_at: float | None, exported_at: float) -> float:
    """Return the Unix time before which a later export may add rows of `period` in time for its session."""
    if closes_at is None or (dates := parse_period(period)) is None:
        return 0.0
    starts_at, last_day_at = (datetime(*day.timetuple()[:3], tzinfo=UTC).timestamp() for day in dates)
    ends_at = last_day_at + timedelta(days=1).total_seconds()
    if closes_at <= starts_at or exported_at >= ends_at:
        return 0.0
    return min(closes_at - CLOSING_MARGIN_SECONDS, ends_at + MAX_EXPORT_DELAY_SECONDS)


def _compute_rule_digest(source: StandingSubmission, terms: SessionSpec) -> bytes:
    """Cover only what selects and interprets the rows."""
    file = os.path.normpath(source.file)  # It has `..` if the path of the configuration file does.
    selection = msgspec.json.encode([file, source.read_options], enc_hook=str, order="sorted")
    return compute_digest("standing rule", selection, encode_spec(terms))


class _Reading(NamedTuple):
    """`key` covers the file and the terms. `result` is the error of a rejected file."""

    key: bytes
    result: ParsedFile | InvalidInputError


class StandingSubmitter:
    def __init__(self, sources: Sequence[StandingSubmission], sessions: SessionService) -> None:
        self._sources = {source.topic: source for source in sources}
        self._sessions = sessions
        self._readings: dict[str, _Reading] = {}
        self._attempt_times: dict[str, float] = {}
        self._file_versions: dict[Path, tuple[tuple[int, int], float]] = {}
        """For a young file: its modification time and size, and when they were first seen."""

    def list_due_sessions(self) -> list[SessionInfo]:
        """Return the sessions that await a file, and forget the readings of all others."""
        sessions = [
            session
            for session in (self._sessions.list_unfinished_sessions() if self._sources else ())
            if session.status == "open" and session.topic in self._sources
            if self._sessions.awaits_standing_input(session.id, self._may_be_placeholder(session))
        ]
        self._readings = {item.id: self._readings[item.id] for item in sessions if item.id in self._readings}
        self._attempt_times = {item.id: self._attempt_times.get(item.id, 0.0) for item in sessions}
        self._sessions.pending_exports.delete_other_exports(self._attempt_times.keys())
        return sessions

    def schedule_actions(
        self, sessions: Sequence[SessionInfo]
    ) -> Iterator[tuple[str, Callable[[], Coroutine[Any, Any, None]]]]:
        """Yield the named actions of one pass, least recently tried first. Run each before the next."""
        elapsed_seconds: dict[tuple[str, str], float] = defaultdict(float)
        for session in sorted(sessions, key=lambda item: self._attempt_times[item.id]):
            queue = self._sessions.get_organizer(session.id), session.topic
            if elapsed_seconds[queue] < MAX_QUEUE_SECONDS:
                self._attempt_times[session.id] = start_seconds = time.monotonic()
                yield get_action_name(session.id), partial(self._submit_file, session)
                elapsed_seconds[queue] += time.monotonic() - start_seconds

    def list_notices(self) -> dict[str, str]:
        """Describe the inputs that differ from their files."""
        notices = self._sessions.standing_notices.list_notices(self._sources)
        return {key: f"{get_action_name(key)}: {text}" for key, text in notices.items()}

    def _may_be_placeholder(self, session: SessionInfo) -> bool:
        return session.has_input and "date_column" in self._sources[session.topic].read_options

    async def _submit_file(self, session: SessionInfo) -> None:
        source = self._sources[session.topic]
        options = parse_read_options(_DEFAULT_OPTIONS | source.read_options | {"saved_options": "ignore"})
        file = get_source_file(source, session.period)
        await self._sessions.request_endorsement(session.id)
        # An OSError after the approval's write would count as an incomplete job, so the read comes first.
        try:
            exported_at = file.stat().st_mtime  # Before the read, so that it is not that of a later export.
            data = self._read_complete_file(file)
        except OSError as error:
            if await self._submit_stored_rows(session, error):
                return
            raise
        if data is None:
            return
        selects_rows = bool(options.date_column) and not (options.date_from and options.date_to)
        selects_file = file != source.file and parse_period(session.period) is None
        needs_placeholder = selects_rows and _needs_placeholder(session.period, file)
        approved = self._sessions.select_standing_terms(session.id, selects_rows or selects_file)
        terms = msgspec.structs.replace(
            approved, period=session.period if selects_rows else "", closes_at=None
        )
        closes_at = self._sessions.get_spec(session.id).closes_at if selects_rows else None
        if time.time() < (submits_at := compute_submission_time(session.period, closes_at, exported_at)):
            message = (
                f"the file predates the end of period {session.period!r}, so its rows wait for a later "
                f"export, or until {datetime.fromtimestamp(submits_at, UTC):%Y-%m-%d %H:%M} UTC; submit "
                "the file yourself if the session may be closed early"
            )
            try:
                parsed = await self._parse_file(session.id, data, terms, options)
            except InvalidInputError as error:
                has_rows = self._read_stored_rows(session, approved) is not None
                detail = "the rows of an earlier export are stored, and now" if has_rows else "so far,"
                raise InvalidInputError(f"{message}; {detail} {error}") from error
            stored = self._read_stored_rows(session, approved)
            if stored is None or parsed.report.row_count >= stored.report.row_count:
                rule_digest = _compute_rule_digest(source, terms)
                self._sessions.pending_exports.save_export(session.id, rule_digest, parsed)
            await self._sessions.wait_until_durable()
            raise InvalidInputError(message)
        try:
            try:
                parsed = await self._parse_file(session.id, data, terms, options)
            except InvalidInputError as error:
                if await self._submit_stored_rows(session, error):
                    return
                raise
            stored, notice = self._read_stored_rows(session, approved), ""
            if stored is not None and parsed.report.row_count < stored.report.row_count:
                parsed, notice = (
                    stored,
                    f"{_STORED_ROWS_NOTICE}; submit the latest yourself if it is complete",
                )
            elif stored is not None:
                notice = "only the latest export counts, without any rows that only earlier ones had"
            await self._submit_parsed(session, approved, parsed, notice)
        except (InvalidInputError, RepeatedDataError) as error:
            if not needs_placeholder:
                raise
            await self._submit_parsed(session, approved, ParsedFile(create_empty_submission(approved)))
            raise type(error)(f"the input has no lanes until this is resolved: {error}") from error

    def _read_stored_rows(self, session: SessionInfo, approved: SessionSpec) -> ParsedFile | None:
        terms = msgspec.structs.replace(approved, period=session.period, closes_at=None)
        rule_digest = _compute_rule_digest(self._sources[session.topic], terms)
        return self._sessions.pending_exports.read_export(session.id, rule_digest)

    async def _submit_stored_rows(self, session: SessionInfo, file_error: Exception) -> bool:
        """Return False if there are none, or if the export that raised `file_error` may yet be corrected."""
        if not self._sessions.pending_exports.has_export(session.id):
            return False
        closes_at = self._sessions.get_spec(session.id).closes_at
        is_waiting = time.time() < compute_submission_time(session.period, closes_at, exported_at=0)
        if is_waiting and not isinstance(file_error, PeriodPassedError):
            return False
        approved = self._sessions.select_standing_terms(session.id, True)
        if (stored := self._read_stored_rows(session, approved)) is None:
            return False
        notice = f"{_STORED_ROWS_NOTICE}; the latest is rejected: {file_error}"
        await self._submit_parsed(session, approved, stored, notice)
        return True

    async def _submit_parsed(
        self, session: SessionInfo, approved: SessionSpec, parsed: ParsedFile, notice: str = ""
    ) -> None:
        max_repeats = self._sources[session.topic].max_repeats
        await self._sessions.submit_standing_input(session.id, approved, parsed, max_repeats, notice)

    async def _parse_file(
        self, session_id: str, data: bytes, terms: SessionSpec, options: ReadOptions
    ) -> ParsedFile:
        key = compute_digest("standing file", data, encode_spec(terms))
        reading = next((item for item in self._readings.values() if item.key == key), None)
        if reading is None:
            try:
                reading = _Reading(
                    key, await self._sessions.uploads.parse_upload(data, terms, options, terms.catalog.bounds)
                )
            except InvalidInputError as error:
                reading = _Reading(key, copy(error))  # A copy has no traceback, which would hold `data`.
        self._readings[session_id] = reading
        if isinstance(reading.result, InvalidInputError):
            raise copy(reading.result)
        return reading.result

    def _read_complete_file(self, file: Path) -> bytes | None:
        """Return None if the file may have changed in the last MIN_FILE_AGE_SECONDS."""
        data, status = file.read_bytes(), file.stat()
        age_seconds = time.time() - status.st_mtime
        if age_seconds < MAX_CLOCK_LAG_SECONDS:
            version = status.st_mtime_ns, status.st_size
            if file not in self._file_versions or self._file_versions[file][0] != version:
                self._file_versions[file] = version, time.monotonic()
            age_seconds = time.monotonic() - self._file_versions[file][1]
        return data if age_seconds >= MIN_FILE_AGE_SECONDS else None
