"""Standing submissions: each open session of a rule's topic follows the rule's file until it closes.

`export_files` reads the file, and `export_decisions` decides whether it is known to be the period's. If
not, the rule submits none of it and raises an error, which becomes an alert. An automatic input never follows
a manual one of its period, undoes a withdrawal or overrides a differencing lock.

Whether an input is made or replaced must not depend on both the member's data and the organizer's choices
(see `consent`). If the period selects the rows, a session whose rows are missing or rejected therefore gets a
placeholder, an input without lanes. Only a period above a week waits for a file that predates its end,
because its session would otherwise have a result before the members' exports arrive.
"""

import contextlib
import re
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from copy import copy
from dataclasses import dataclass
from datetime import UTC, date, datetime
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import msgspec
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
from peermean.files.costs.submissions import ParsedFile
from peermean.files.options import ReadOptions, parse_read_options
from peermean.owner.automation.export_decisions import (
    ExportSummary,
    SubmittedExport,
    check_first_undated_export,
    check_undated_correction,
    may_be_truncated,
    may_be_window,
    summarize_export,
)
from peermean.owner.automation.export_files import ExportFile, ExportOutline, ExportWatcher
from peermean.owner.automation.export_store import ExportStore
from peermean.owner.automation.sessions import AutomaticInput, AutomaticSessions
from peermean.owner.private_text import mark_private
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_session_name
from peermean.statistics.periods import parse_period
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.submission import Submission, create_empty_submission

MAX_QUEUE_SECONDS = 1.0
"""In one pass, no further session of an organizer and topic starts after its others have taken this long."""
MAX_SILENT_PENDING_SECONDS = 20.0
"""An input that is pending for longer gets a warning."""
_DEFAULT_OPTIONS = {"unknown_lanes": "skip", "rounding": "nearest"}
_SAFE_PERIOD = re.compile(r"\w[\w. -]*")
_CONFIRMATION_HINT = "as after an incomplete transfer; if it is complete, save it again or submit it yourself"
_UNKNOWN_ORIGIN_MESSAGE = (
    "the input does not follow the file, because the release that made it did not record whether it was "
    "automatic; submit any correction yourself"
)
_WINDOW_MESSAGE = (
    "the file may lack the period's first rows, as a rolling export does; export the whole period, "
    "or submit the file yourself if it is complete; if your loads can start after a period's first day, also "
    "export earlier rows, put {period} in the rule's file name, or set reuse_file if no export omits a load"
)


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


class _WindowError(InvalidInputError):
    """`is_input_partial` says that the file also has days of the period that the submitted export lacks."""

    def __init__(self, is_input_partial: bool) -> None:
        super().__init__(_WINDOW_MESSAGE)
        self.is_input_partial = is_input_partial


class _Reading(NamedTuple):
    """`key` covers the file and the terms. `result` is the error of a rejected file."""

    key: bytes
    result: ParsedFile | InvalidInputError


@dataclass
class _Follower:
    """A rule as it applies to one session. A restart recomputes its mutable fields."""

    session_id: str
    period: str
    rule: StandingSubmission
    attempted_seconds: float = 0.0
    reading: _Reading | None = None
    applied_version: bytes | None = None
    """The version of the file whose values the committed input is known to have."""
    settled_seconds: float = 0.0
    """The monotonic time of the latest pass without a pending input, or else of the first pass."""
    footerless_row_count: int | None = None
    """The number of selected rows in the latest export, if that had no footer."""

    @property
    def options(self) -> ReadOptions:
        return parse_read_options(_DEFAULT_OPTIONS | self.rule.read_options | {"saved_options": "ignore"})

    @property
    def options_digest(self) -> bytes:
        return compute_digest("read options", msgspec.json.encode(self.options))

    @property
    def selects_rows(self) -> bool:
        options = self.options
        return bool(options.date_column) and not (options.date_from and options.date_to)

    @property
    def selects_file(self) -> bool:
        return "{period}" in self.rule.file.name

    @property
    def selected_dates(self) -> tuple[date, date]:
        options = self.options
        first_date, last_date = parse_period(self.period) or options.date_range
        return (
            options.date_range[0] if options.date_from else first_date,
            options.date_range[1] if options.date_to else last_date,
        )

    @property
    def needs_approved_period_format(self) -> bool:
        """Whether the choice of the period can select another file, or test the dates of one file.

        A calendar period is compared with columns such as `Expires`, but only once if it names the file.
        """
        is_calendar_period = parse_period(self.period) is not None
        return self.selects_rows or self.selects_file != is_calendar_period

    def get_reading_terms(self, approved: SessionSpec) -> SessionSpec:
        affects_reading = self.selects_rows or parse_period(self.period) is not None
        return replace(approved, period=self.period if affects_reading else "", closes_at=None)

    def needs_placeholder(self, file: ExportFile) -> bool:
        """Return whether a missing input would show the dates of loads, and not just a pending export."""
        if not self.selects_rows or (dates := parse_period(self.period)) is None:
            return False
        export_date = datetime.fromtimestamp(file.modified_at, UTC).date()
        return (dates[1] - dates[0]).days < 7 or dates[1] < export_date


class StandingSubmitter:
    def __init__(
        self, rules: Sequence[StandingSubmission], sessions: AutomaticSessions, exports: ExportStore
    ) -> None:
        self._rules = {rule.topic: rule for rule in rules}
        self._sessions = sessions
        self._exports = exports
        self._watcher = ExportWatcher()
        self._followers: dict[str, _Follower] = {}
        self._uncounted_ids: set[str] = set()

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
        self._exports.delete_exports(self._is_counted)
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

    async def list_awaiting_sessions(self) -> list[str]:
        """Return the open sessions whose input is not known to have the values of the rule's current file."""
        unfinished = self._sessions.list_unfinished_sessions() if self._rules else []
        session_ids = [session.id for session in unfinished if self._follows_file(session)]
        return [session_id for session_id in session_ids if not await self._is_applied(session_id)]

    async def _is_applied(self, session_id: str) -> bool:
        follower = self._followers.get(session_id)
        if follower is None or follower.applied_version is None:
            return False
        file = get_source_file(follower.rule, follower.period)
        return await self._watcher.read_current_version(file) == follower.applied_version

    def list_notices(self) -> dict[str, str]:
        """Describe the inputs that differ from their files."""
        notices = self._sessions.standing_notices.list_notices(self._rules)
        notices = {key: mark_private(text) for key, text in notices.items()}
        for session_id in self._sessions.list_inputs_without_origin(self._rules) if self._rules else ():
            notices[session_id] = _UNKNOWN_ORIGIN_MESSAGE
        return {key: f"{get_action_name(key)}: {text}" for key, text in notices.items()}

    def _follows_file(self, session: SessionInfo) -> bool:
        if session.status != "open" or session.topic not in self._rules:
            return False
        return self._sessions.accepts_automatic_input(session.id)

    def _is_counted(self, session_id: str) -> bool:
        """The record of any other finished session stays, because its period may get another session.

        An unknown session may belong to a roster version that is not loaded yet.
        """
        if session_id in self._followers or session_id in self._uncounted_ids:
            return False
        with contextlib.suppress(NotFoundError, UnavailableError):
            session = self._sessions.get_session(session_id)
            if session.is_final and not session.is_counted:
                self._uncounted_ids.add(session_id)
            return session.is_final and bool(session.is_counted)
        return False

    async def _follow_file(self, follower: _Follower) -> None:
        session_id = follower.session_id
        if self._sessions.has_automatic_call(session_id):
            follower.settled_seconds = follower.settled_seconds or time.monotonic()
            if time.monotonic() - follower.settled_seconds > MAX_SILENT_PENDING_SECONDS:
                raise UnavailableError("it is pending: too few members have stored it; keep the node running")
            return
        follower.settled_seconds = time.monotonic()
        await self._submit_pending_rows(follower)
        file = await self._read_export(follower)
        if file is None or file.version == follower.applied_version:
            return
        follower.applied_version = None  # The input may change, so the applied version may come back as new.
        approved = await self._select_terms(follower)
        earlier = self._find_earlier_export(follower)
        try:
            self._check_export(follower, earlier, file)
            await self._apply_export(follower, approved, earlier, file)
        except (InvalidInputError, RepeatedDataError) as error:
            await self._reject_export(follower, approved, file, error)
        if not self._sessions.has_automatic_call(session_id):  # Otherwise a later pass checks the result.
            follower.applied_version = file.version

    async def _read_export(self, follower: _Follower) -> ExportFile | None:
        try:
            return await self._watcher.read_export(get_source_file(follower.rule, follower.period))
        except FileNotFoundError as error:
            if follower.selects_file:
                raise MissingExportError(error.errno, error.strerror, error.filename) from error
            raise

    async def _select_terms(self, follower: _Follower) -> SessionSpec:
        await self._sessions.request_endorsement(follower.session_id)
        checks_period_format = follower.needs_approved_period_format
        return self._sessions.select_standing_terms(follower.session_id, checks_period_format)

    def _find_earlier_export(self, follower: _Follower) -> SubmittedExport | None:
        """Return the period's latest submitted export, which may be that of a refused session.

        Raise ConflictError if another session of the period has an input that no export accounts for.
        """
        if export := self._exports.read_export(follower.session_id):
            return export
        if self._exports.is_export_lost(follower.session_id):
            raise ConflictError("the record of the submitted export is damaged; submit later ones yourself")
        name = normalize_session_name(follower.rule.topic, follower.period)
        for row in sorted(self._sessions.find_rows(SessionFilter(normalized_name=name))):
            other_export = self._exports.read_export(other_id := row.id.hex())
            submission = self._read_input(other_id)
            if other_export is not None and other_export.is_overridden:
                is_manual = True
            elif other_id == follower.session_id and (follower.selects_rows or follower.selects_file):
                is_manual = False  # Release 0.4.0 made the input, and stored no export.
            elif submission is None:  # A session that ends during a request keeps none of the owner's inputs.
                is_manual = other_export is None and self._has_unknown_request(other_id)
            else:
                is_manual = bool(submission.present.any()) and not self._has_export(other_id, other_export)
            if is_manual:
                raise ConflictError(
                    f"your input to session {other_id}, which has the same topic and period, is not known to "
                    "come from the file; submit to this session yourself to be counted"
                )
            export = other_export or export
        return export

    def _has_unknown_request(self, session_id: str) -> bool:
        with contextlib.suppress(NotFoundError):  # A fetched result has no request.
            return not (
                self._sessions.accepts_automatic_input(session_id) or self._sessions.is_withdrawn(session_id)
            )
        return False

    def _check_export(self, follower: _Follower, earlier: SubmittedExport | None, file: ExportFile) -> None:
        """Raise InvalidInputError if the period or the end of `file` is in doubt. It reads no row."""
        if earlier and earlier.summary.file_digest == file.digest:
            return
        if not (follower.selects_rows or follower.selects_file):
            rows = self._sessions.find_rows(SessionFilter(topic=follower.rule.topic))
            own_row = next(row for row in rows if row.id.hex() == follower.session_id)
            if earlier:
                check_undated_correction(earlier, own_row, rows, time.time())
            elif not follower.rule.reuse_file:
                check_first_undated_export(own_row, rows)
        latest_use = self._exports.read_latest_use(follower.rule.topic)
        if file.may_end_inside_row and not (latest_use and latest_use.file_digest == file.digest):
            raise InvalidInputError(
                "the file may end inside a row, as after an incomplete transfer or on a full volume; "
                "if it is complete, end it with a line break or submit it yourself"
            )
        if latest_use and not earlier and file.is_start_of(latest_use.outline):
            raise InvalidInputError(
                f"the file lacks the last rows of the previous export, {_CONFIRMATION_HINT}"
            )

    async def _apply_export(
        self, follower: _Follower, approved: SessionSpec, earlier: SubmittedExport | None, file: ExportFile
    ) -> None:
        """Give the input the values of `file`, or raise why they do not count."""
        parsed = await self._parse_file(follower, file, follower.get_reading_terms(approved))
        dates, previous = follower.selected_dates, earlier.summary if earlier else None
        if previous and previous.options_digest not in (b"", follower.options_digest):
            previous = None  # Other options select other rows, so the file is checked like a first one.
        unstated_dates = None if follower.selects_file else dates
        if may_be_window(previous, parsed.date_counts, unstated_dates, follower.rule.reuse_file):
            last_date = earlier.summary.last_date if earlier else date.max
            raise _WindowError(any(last_date < day <= dates[1] for day in parsed.date_counts))
        summary = summarize_export(file, parsed, dates[0], follower.options_digest)
        if previous and summary.row_count > (follower.footerless_row_count or summary.row_count):
            previous = replace(previous, footer=None)  # Exports without it keep growing, so it was removed.
        follower.footerless_row_count = None if summary.footer else summary.row_count
        if previous and may_be_truncated(previous, summary, file, parsed.row_keys):
            raise InvalidInputError(
                f"the file lacks the last row of the submitted export, {_CONFIRMATION_HINT}"
            )
        submitted = self._exports.read_export(follower.session_id)
        export = SubmittedExport(summary, earlier.first_submitted_at if earlier else time.time())
        if (
            submitted is None
            or submitted.is_emptied
            or submitted.summary.input_digest != summary.input_digest
            or not self._has_export(follower.session_id, submitted)
        ):
            await self._submit_rows(follower, approved, parsed, export, file.outline)
        elif summary != submitted.summary:
            export = replace(submitted, summary=summary)
            self._exports.save_export(follower.rule.topic, follower.session_id, export, file.outline)
            await self._sessions.wait_until_durable()

    async def _reject_export(
        self,
        follower: _Follower,
        approved: SessionSpec,
        file: ExportFile,
        error: InvalidInputError | RepeatedDataError,
    ) -> NoReturn:
        """Raise `error` with what counts instead. An input that is known to lack days is emptied."""
        session_id, placeholder = follower.session_id, ParsedFile(create_empty_submission(approved))
        submission, submitted = self._read_input(session_id), self._exports.read_export(session_id)
        if submission is None:
            if not follower.needs_placeholder(file):
                raise error
            await self._sessions.submit_automatic_input(
                session_id, AutomaticInput(approved, placeholder, follower.rule.max_repeats)
            )
        elif submitted and isinstance(error, _WindowError) and error.is_input_partial:
            # Whether the input has lanes must not decide this, because that depends on the catalog.
            if not (submitted.is_emptied and self._has_export(session_id, submitted)):
                export = replace(submitted, is_emptied=True)
                await self._submit_rows(follower, approved, placeholder, export, ExportOutline())
        elif submission.present.any():
            raise InvalidInputError(f"an earlier export counts; the latest is rejected: {error}") from error
        raise InvalidInputError(f"the input has no lanes until this is resolved: {error}") from error

    def _read_input(self, session_id: str) -> Submission | None:
        try:
            return self._sessions.get_submission(session_id)
        except NotFoundError:
            return None

    def _has_export(self, session_id: str, export: SubmittedExport | None) -> bool:
        """Return whether the session's input is that of `export`. A failed call has undone it."""
        submission = self._read_input(session_id)
        if export is None or submission is None:
            return False
        return export.stored_digest in (b"", _compute_input_digest(submission))

    async def _submit_rows(
        self,
        follower: _Follower,
        approved: SessionSpec,
        parsed: ParsedFile,
        export: SubmittedExport,
        outline: ExportOutline,
    ) -> None:
        def save_export(submission: Submission) -> None:
            stored = replace(export, stored_digest=_compute_input_digest(submission))
            self._exports.save_export(follower.rule.topic, follower.session_id, stored, outline)

        automatic = AutomaticInput(approved, parsed, follower.rule.max_repeats, on_stored=save_export)
        await self._sessions.submit_automatic_input(follower.session_id, automatic)

    async def _submit_pending_rows(self, follower: _Follower) -> None:
        """Submit the rows that release 0.4.0 held back. Their dates are unknown, so assume the earliest."""
        session_id = follower.session_id
        if not self._exports.has_pending_rows(session_id):
            return
        approved = await self._select_terms(follower)
        terms = replace(approved, period=follower.period if follower.selects_rows else "", closes_at=None)
        if parsed := self._exports.read_pending_rows(session_id, follower.rule, terms):
            first_date, last_date = follower.selected_dates
            summary = ExportSummary(b"", b"", parsed.report.row_count, [], first_date, 1, last_date)
            export = SubmittedExport(summary, time.time())
            with contextlib.suppress(RepeatedDataError):  # The file or a placeholder counts instead.
                await self._submit_rows(follower, approved, parsed, export, ExportOutline())
        await self._sessions.wait_until_durable()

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
