"""Standing submissions: each open session of a rule's topic follows the rule's file until it closes.

`export_files` reads the file, and `export_decisions` decides whether it replaces the session's input. An
automatic input never replaces a manual one, undoes a withdrawal or overrides a differencing lock.

Whether an input is made or replaced must not depend on both the member's data and the organizer's choices
(see `consent`). If the period selects the rows, a session whose rows are missing or rejected therefore gets a
placeholder, an input without lanes. Only a period above a week waits for a file that predates its end,
because its session would otherwise have a result before the members' exports arrive.
"""

import asyncio
import contextlib
import math
import re
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from copy import copy
from dataclasses import dataclass
from datetime import UTC, date, datetime
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from peermean.api.config import StandingSubmission
from peermean.api.documents import SessionInfo
from peermean.crypto.hashing import compute_digest
from peermean.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RepeatedDataError,
    UnavailableError,
)
from peermean.files.costs.rolling_exports import combine_exports
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions, parse_read_options
from peermean.node.automation.export_decisions import (
    DAY_SECONDS,
    Decision,
    ExportSummary,
    SubmittedExport,
    compute_next_version_time,
    decide_export,
    has_dropped_first_rows,
    summarize_export,
)
from peermean.node.automation.export_files import ExportFile, ExportWatcher
from peermean.node.automation.export_periods import check_export_period
from peermean.node.automation.export_store import ExportStore, compute_loads_id
from peermean.node.owner.inputs import AutomaticInput
from peermean.node.owner.private_text import mark_private
from peermean.node.owner.sessions import SessionService
from peermean.statistics.periods import parse_period
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import Submission, create_empty_submission

MAX_QUEUE_SECONDS = 1.0
"""In one pass, no further session of an organizer and topic starts after its others have taken this long."""
CLOSING_MARGIN_SECONDS = 600.0
"""From this long before `closes_at`, no export is deferred."""
MAX_SILENT_PENDING_SECONDS = 20.0
"""An input that is pending for longer gets a warning."""
LOAD_RETENTION_SECONDS = 7 * DAY_SECONDS
"""The loads of a refused session stay this long, for a session that replaces it."""
_DEFAULT_OPTIONS = {"unknown_lanes": "skip", "rounding": "nearest"}
_SAFE_PERIOD = re.compile(r"\w[\w. -]*")
_EARLIER_EXPORT_COUNTS = "an earlier export counts"
_CONFIRMATION_HINT = "as after an incomplete transfer; if it is complete, save it again or submit it yourself"
_COMBINED_NOTICE = (
    f"{_EARLIER_EXPORT_COUNTS} for the period's first rows, which the latest lacks; submit the latest "
    "yourself if it deletes them as a correction"
)
_REJECTIONS = {
    Decision.REMAINDER: "the latest lacks the period's first rows; submit it yourself if it is a correction",
    Decision.TRUNCATED: f"the end of that export is missing from the latest, {_CONFIRMATION_HINT}",
}


class MissingExportError(FileNotFoundError):
    """The period's own file does not exist. That is normal until its export runs, so it raises no alert."""


def get_source_file(source: StandingSubmission, period: str) -> Path:
    """Return the file to submit. The organizer chooses `period`, so it must not name another directory."""
    if "{period}" in source.file.name and not _SAFE_PERIOD.fullmatch(period):
        raise InvalidInputError(f"period {period!r} cannot be part of a file name")
    return source.file.with_name(source.file.name.replace("{period}", period))


def get_action_name(session_id: str) -> str:
    return f"standing submission to session {session_id}"


def _compute_input_digest(submission: Submission) -> bytes:
    return compute_digest("stored input", submission.to_bytes())


class _Reading(NamedTuple):
    """`key` covers the file and the terms. `result` is the error of a rejected file."""

    key: bytes
    result: ParsedFile | InvalidInputError


@dataclass
class _Follower:
    """A rule as it applies to one session. Its mutable fields only save work."""

    session_id: str
    period: str
    rule: StandingSubmission
    attempted_seconds: float = 0.0
    reading: _Reading | None = None
    applied_version: bytes | None = None
    """The version of the file whose values the committed input is known to have."""
    settled_seconds: float = 0.0
    """The monotonic time of the latest pass without a pending input, or else of the first pass."""

    @property
    def options(self) -> ReadOptions:
        return parse_read_options(_DEFAULT_OPTIONS | self.rule.read_options | {"saved_options": "ignore"})

    @property
    def selects_rows(self) -> bool:
        options = self.options
        return bool(options.date_column) and not (options.date_from and options.date_to)

    @property
    def selects_file(self) -> bool:
        return "{period}" in self.rule.file.name

    @property
    def first_selected_date(self) -> date:
        dates = parse_period(self.period)
        return dates[0] if dates and not self.options.date_from else self.options.date_range[0]

    def get_reading_terms(self, approved: SessionSpec) -> SessionSpec:
        return replace(approved, period=self.period if self.selects_rows else "", closes_at=None)

    def needs_placeholder(self, file: ExportFile) -> bool:
        """Return whether a missing input would show the dates of loads, and not just a pending export."""
        if not self.selects_rows or (dates := parse_period(self.period)) is None:
            return False
        export_date = datetime.fromtimestamp(file.modified_at, UTC).date()
        return (dates[1] - dates[0]).days < 7 or dates[1] < export_date


class StandingSubmitter:
    def __init__(
        self, rules: Sequence[StandingSubmission], sessions: SessionService, exports: ExportStore
    ) -> None:
        self._rules = {rule.topic: rule for rule in rules}
        self._sessions = sessions
        self._exports = exports
        self._watcher = ExportWatcher()
        self._followers: dict[str, _Follower] = {}

    def list_due_sessions(self) -> list[SessionInfo]:
        """Return the sessions that follow a file, and forget the state of all others."""
        unfinished = self._sessions.list_unfinished_sessions() if self._rules else []
        sessions = list(filter(self._follows_file, unfinished))
        self._followers = {
            item.id: self._followers.get(item.id) or _Follower(item.id, item.period, self._rules[item.topic])
            for item in sessions
        }
        files = set()
        for follower in self._followers.values():
            with contextlib.suppress(InvalidInputError):
                files.add(get_source_file(follower.rule, follower.period))
        self._watcher.forget_other_files(files)
        self._exports.delete_exports(self._is_finished)
        self._exports.delete_loads(self._has_released_loads)
        return sessions

    def schedule_actions(
        self, sessions: Sequence[SessionInfo]
    ) -> Iterator[tuple[str, Callable[[], Coroutine[Any, Any, None]]]]:
        """Yield each session's ID and action, least recently tried first. Run each before the next."""
        elapsed_seconds: dict[tuple[str, str], float] = defaultdict(float)
        followers = (self._followers[session.id] for session in sessions)
        for follower in sorted(followers, key=lambda item: item.attempted_seconds):
            queue = self._sessions.get_organizer(follower.session_id), follower.rule.topic
            if elapsed_seconds[queue] < MAX_QUEUE_SECONDS:
                follower.attempted_seconds = time.monotonic()
                yield follower.session_id, partial(self._follow_file, follower)
                elapsed_seconds[queue] += time.monotonic() - follower.attempted_seconds

    def list_notices(self) -> dict[str, str]:
        """Describe the inputs that differ from their files."""
        notices = self._sessions.standing_notices.list_notices(self._rules)
        return {key: f"{get_action_name(key)}: {mark_private(text)}" for key, text in notices.items()}

    def _follows_file(self, session: SessionInfo) -> bool:
        if session.status != "open" or session.topic not in self._rules:
            return False
        return self._sessions.accepts_automatic_input(session.id)

    def _is_finished(self, session_id: str) -> bool:
        """An unknown session may belong to a roster version that is not loaded yet."""
        with contextlib.suppress(NotFoundError, UnavailableError):
            return session_id not in self._followers and self._sessions.get_session(session_id).is_final
        return False

    def _has_released_loads(self, session_id: str) -> bool:
        if not self._is_finished(session_id):
            return False
        session = self._sessions.get_session(session_id)
        return (
            session.status != "refused" or time.time() > (session.finished_at or 0) + LOAD_RETENTION_SECONDS
        )

    async def _follow_file(self, follower: _Follower) -> None:
        session_id = follower.session_id
        if self._sessions.has_automatic_call(session_id):
            follower.settled_seconds = follower.settled_seconds or time.monotonic()
            if time.monotonic() - follower.settled_seconds > MAX_SILENT_PENDING_SECONDS:
                raise UnavailableError("it is pending: too few members have stored it; keep the node running")
            return
        follower.settled_seconds = time.monotonic()
        await self._submit_pending_rows(follower)
        # An OSError after a write in the same step would count as an incomplete job, so the read comes first.
        file = self._read_export(follower)
        if file is None or file.version == follower.applied_version:
            return
        if file.is_truncated_at_block():
            raise ConflictError(f"the file ends inside a row and on a block boundary, {_CONFIRMATION_HINT}")
        if file.has_truncated_field:
            raise ConflictError(f"the file ends with an unusually short value, {_CONFIRMATION_HINT}")
        approved = await self._select_terms(follower)
        has_rows = self._exports.read_export(session_id) is not None
        if not has_rows and self._exports.is_export_lost(session_id):
            raise ConflictError("the record of the submitted export is damaged; submit later ones yourself")
        if not (follower.selects_rows or follower.selects_file):
            check_export_period(self._sessions, self._exports, follower.rule, session_id, file)
        latest_use = None if has_rows else self._exports.read_latest_use(follower.rule.topic)
        if latest_use and file.is_start_of(latest_use.outline):
            raise ConflictError(f"the file lacks the last rows of the previous export, {_CONFIRMATION_HINT}")
        try:
            await self._apply_export(follower, approved, file)
        except (InvalidInputError, RepeatedDataError) as error:
            if has_rows:
                raise type(error)(f"{_EARLIER_EXPORT_COUNTS}; the latest is rejected: {error}") from error
            if not follower.needs_placeholder(file):
                raise
            if not self._sessions.get_session(session_id).has_input:
                placeholder = ParsedFile(create_empty_submission(approved))
                await self._sessions.submit_automatic_input(
                    session_id, AutomaticInput(approved, placeholder, follower.rule.max_repeats)
                )
            raise type(error)(f"the input has no lanes until this is resolved: {error}") from error
        if not self._sessions.has_automatic_call(session_id):  # Otherwise a later pass checks the result.
            follower.applied_version = file.version

    def _read_export(self, follower: _Follower) -> ExportFile | None:
        try:
            return self._watcher.read_export(get_source_file(follower.rule, follower.period))
        except FileNotFoundError as error:
            if follower.selects_file:
                raise MissingExportError(error.errno, error.strerror, error.filename) from error
            raise

    async def _select_terms(self, follower: _Follower) -> SessionSpec:
        await self._sessions.request_endorsement(follower.session_id)
        may_select_other_file = follower.selects_file and parse_period(follower.period) is None
        checks_period_format = follower.selects_rows or may_select_other_file
        return self._sessions.select_standing_terms(follower.session_id, checks_period_format)

    async def _apply_export(self, follower: _Follower, approved: SessionSpec, file: ExportFile) -> None:
        """Give the input the values of `file`, or raise why it keeps its own."""
        terms = follower.get_reading_terms(approved)
        parsed = await self._parse_file(follower, file, terms)
        loads_id = compute_loads_id(follower.rule, terms, follower.period)
        combined = await self._combine_exports(follower, self._exports.read_loads(loads_id), parsed, terms)
        parsed, notice = combined or parsed, _COMBINED_NOTICE if combined else ""
        summary = summarize_export(file, parsed, follower.first_selected_date)
        submitted = self._exports.read_export(follower.session_id)
        final_at = self._compute_final_time(follower)
        decision = decide_export(submitted, summary, file, time.time(), final_at)
        if submitted and decision is Decision.UNCHANGED and self._is_undone(follower.session_id, submitted):
            decision = Decision.SUBMIT
        if decision not in _REJECTIONS:  # The next export may already lack the rows of a deferred one.
            self._exports.save_loads(follower.session_id, loads_id, parsed.encoded_loads)
        if submitted is None or decision is Decision.SUBMIT:
            await self._submit_rows(follower, approved, parsed, summary, file.version, notice)
        elif decision is Decision.UNCHANGED:
            export = replace(submitted, summary=summary, file_version=file.version)
            if export != submitted:
                self._exports.save_export(follower.rule.topic, follower.session_id, export)
            await self._sessions.wait_until_durable()
            if notice:
                raise ConflictError(notice)
        elif decision is Decision.DEFERRED:
            await self._sessions.wait_until_durable()
            next_time = datetime.fromtimestamp(compute_next_version_time(submitted, final_at), UTC)
            raise ConflictError(
                f"{_EARLIER_EXPORT_COUNTS} until {next_time:%Y-%m-%d %H:%M} UTC, because the input has had "
                f"{submitted.version_count} versions; submit the latest yourself if the session closes before"
            )
        else:
            raise ConflictError(f"{_EARLIER_EXPORT_COUNTS}, because {_REJECTIONS[decision]}")

    async def _combine_exports(
        self, follower: _Follower, earlier_loads: bytes, parsed: ParsedFile, terms: SessionSpec
    ) -> ParsedFile | None:
        if not (earlier_loads and parsed.encoded_loads) or earlier_loads == parsed.encoded_loads:
            return None
        try:
            return await asyncio.to_thread(combine_exports, earlier_loads, parsed, terms, follower.options)
        except InvalidInputError as error:
            raise InvalidInputError(mark_private(str(error))) from None

    def _is_undone(self, session_id: str, submitted: SubmittedExport) -> bool:
        """Return whether the session lacks the input of `submitted`, because its call has failed."""
        try:
            stored_digest = _compute_input_digest(self._sessions.get_submission(session_id))
        except NotFoundError:
            return bool(submitted.stored_digest)
        return submitted.stored_digest not in (b"", stored_digest)

    async def _submit_rows(
        self,
        follower: _Follower,
        approved: SessionSpec,
        parsed: ParsedFile,
        summary: ExportSummary,
        file_version: bytes,
        notice: str = "",
    ) -> None:
        export = SubmittedExport(summary, file_version, 1, time.time(), summary.modified_at)
        if earlier := self._exports.read_export(follower.session_id):
            export = replace(
                earlier, summary=summary, file_version=file_version, version_count=earlier.version_count + 1
            )
            are_dates_known = bool(earlier.file_version)  # See `_submit_pending_rows`.
            if are_dates_known and has_dropped_first_rows(earlier.summary, summary):
                notice = "only the latest export counts, without the first rows of an earlier one"

        def save_export(submission: Submission) -> None:
            stored = replace(export, stored_digest=_compute_input_digest(submission))
            self._exports.save_export(follower.rule.topic, follower.session_id, stored)

        automatic = AutomaticInput(approved, parsed, follower.rule.max_repeats, notice, save_export)
        await self._sessions.submit_automatic_input(follower.session_id, automatic)

    async def _submit_pending_rows(self, follower: _Follower) -> None:
        """Submit the rows that release 0.4.0 held back. Their dates are unknown, so assume the earliest."""
        session_id = follower.session_id
        if not self._exports.has_pending_rows(session_id):
            return
        approved = await self._select_terms(follower)
        terms = follower.get_reading_terms(approved)
        if parsed := self._exports.read_pending_rows(session_id, follower.rule, terms):
            row_count, day = parsed.report.row_count, follower.first_selected_date
            summary = ExportSummary(b"", b"", row_count, opening_date=day, opening_row_count=row_count)
            with contextlib.suppress(RepeatedDataError):  # The file or a placeholder counts instead.
                await self._submit_rows(follower, approved, parsed, summary, file_version=b"")
        await self._sessions.wait_until_durable()

    def _compute_final_time(self, follower: _Follower) -> float:
        """Return the Unix time from which an export may be the session's last, or infinity if unknown."""
        closes_at = self._sessions.get_spec(follower.session_id).closes_at
        final_at = math.inf if closes_at is None else closes_at - CLOSING_MARGIN_SECONDS
        if dates := parse_period(follower.period):
            last_day = datetime.combine(dates[1], datetime.min.time(), UTC)
            final_at = min(final_at, last_day.timestamp() + DAY_SECONDS)
        return final_at

    async def _parse_file(self, follower: _Follower, file: ExportFile, terms: SessionSpec) -> ParsedFile:
        """Sessions with equal terms share one reading."""
        key = compute_digest("standing file", file.digest, encode_spec(terms))
        readings = (item.reading for item in self._followers.values() if item.reading)
        reading = next((item for item in readings if item.key == key), None)
        if reading is None:
            arguments = file.data, terms, follower.options, terms.catalog.bounds
            try:
                reading = _Reading(key, await self._sessions.uploads.parse_upload(*arguments))
            except InvalidInputError as error:
                # A new exception has no traceback, which would hold the file's content.
                reading = _Reading(key, InvalidInputError(mark_private(str(error))))
        follower.reading = reading
        if isinstance(reading.result, InvalidInputError):
            raise copy(reading.result)
        return reading.result
