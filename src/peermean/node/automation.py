"""Recurring sessions and standing submissions, which the owner enables.

Both are derived from the node's sessions on every run, so a restart neither repeats nor skips an action. A
standing submission never replaces an input, undoes a withdrawal or overrides a differencing lock.
"""

import logging
import re
import time
from collections.abc import Callable, Coroutine
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from peermean.api.config import NodeConfig, RecurringSession, StandingSubmission
from peermean.api.documents import Schedule, SessionInfo, SubmissionReceipt
from peermean.errors import InvalidInputError, PeermeanError, RepeatedDataError
from peermean.files.options import parse_read_options
from peermean.node.engines import EngineGroup
from peermean.node.guarded_tasks import run_guarded
from peermean.node.schedules import ScheduleStore, check_period
from peermean.node.sessions import SessionService
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.storage.session_table import SessionFilter

MIN_FILE_AGE_SECONDS = 2.0
"""A file that changed more recently may be incomplete."""
REPEATED_DATA_RETRY_SECONDS = 600.0
"""Unless the file changes. Otherwise an organizer's surplus sessions would keep the node parsing it."""
_STANDING_OPTIONS = {"saved_options": "ignore", "unknown_lanes": "skip", "rounding": "nearest"}
"""The organizer chooses the catalog and the decimals, so neither may decide whether a file is accepted."""
_MAX_LISTED_CHANGES = 10
_SAFE_PERIOD = re.compile(r"\w[\w. -]*")

logger = logging.getLogger(__name__)


def get_period(every: str, now: datetime) -> tuple[str, datetime]:
    """Return the name and the start of the day, ISO week, month or quarter that contains `now`."""
    midnight = now.replace(hour=0, minute=0, second=0, microsecond=0)
    if every == "day":
        return f"{now:%Y-%m-%d}", midnight
    if every == "week":
        return f"{now:%G-W%V}", midnight - timedelta(days=now.weekday())
    if every == "month":
        return f"{now:%Y-%m}", midnight.replace(day=1)
    quarter_index = (now.month - 1) // 3
    return f"{now.year}-Q{quarter_index + 1}", midnight.replace(month=3 * quarter_index + 1, day=1)


def get_source_file(source: StandingSubmission, period: str) -> Path:
    """Return the file to submit. The organizer chooses `period`, so it must not name another directory."""
    if "{period}" in source.file.name and not _SAFE_PERIOD.fullmatch(period):
        raise InvalidInputError(f"period {period!r} cannot be part of a file name")
    return source.file.with_name(source.file.name.replace("{period}", period))


class _Rejection(NamedTuple):
    message: str
    file_modified_at: float
    retry_at_seconds: float


class Automation:
    """`errors` describes each action that is due and has failed, or that did not submit a file as it is."""

    def __init__(
        self, config: NodeConfig, engines: EngineGroup, sessions: SessionService, schedules: ScheduleStore
    ) -> None:
        self.errors: dict[str, str] = {}
        self._config = config
        self._engines = engines
        self._sessions = sessions
        self._schedules = schedules
        self._previous_errors: dict[str, str] = {}
        self._notices: dict[str, str] = {}
        """Per topic, how its latest standing submission differs from the file."""
        self._rejections: dict[str, _Rejection] = {}

    async def run_due_actions(self, can_announce: bool) -> None:
        """`can_announce` is whether the newest roster version is ready. A submission needs only its own."""
        self._previous_errors, self.errors = self.errors, {}
        schedules = self._schedules.list_schedules()
        if not (schedules or self._config.recurring_sessions or self._config.standing_submissions):
            return
        for rule in self._config.recurring_sessions if can_announce else ():
            action = self._announce_period(rule, partial(_read_spec_file, rule.spec_file))
            await self._run_action(f"recurring session {rule.spec_file}", action)
        for schedule in schedules if can_announce else ():
            action = self._announce_period(schedule, partial(self._sessions.get_spec, schedule.session))
            await self._run_action(f"schedule of topic {schedule.topic!r}", action)
        now_seconds = time.monotonic()
        self._rejections = {
            key: item for key, item in self._rejections.items() if item.retry_at_seconds > now_seconds
        }
        sources = {source.topic: source for source in self._config.standing_submissions}
        ready_versions = {
            item.roster.version for item in self._engines.versions if item.engine.owner.accepts_submissions
        }
        for session in self._sessions.list_unfinished_sessions():
            if session.roster_version not in ready_versions and not can_announce:
                continue
            if session.status == "open" and not session.has_input and session.topic in sources:
                action = self._submit_file(sources[session.topic], session)
                await self._run_action(f"standing submission to session {session.id}", action)
        self.errors |= self._notices

    async def _run_action(self, name: str, action: Coroutine[Any, Any, None]) -> None:
        try:
            await run_guarded(self._engines.scheduler.guard, action, ("action", name))
        except (PeermeanError, OSError) as error:
            self.errors[name] = f"{name}: {error}"
            if self._previous_errors.get(name) != self.errors[name]:
                # The message can quote a cost, so it goes to the API and not to the log.
                logger.warning("automatic action failed; see `peermean node status`", extra={"action": name})
        except Exception:  # The other actions must still run.
            self.errors[name] = f"{name}: internal error; see the node's log"
            if self._previous_errors.get(name) != self.errors[name]:
                logger.exception("automatic action failed", extra={"action": name})

    async def _announce_period(
        self, rule: RecurringSession | Schedule, read_spec: Callable[[], SessionSpec]
    ) -> None:
        """A period gets one session, also if that one is refused or cancelled."""
        check_period(rule.every, self._sessions.get_session_policy().min_period_hours)
        spec = read_spec()
        now = datetime.now(UTC)
        period, start = get_period(rule.every, now)
        closes_at = start + timedelta(hours=rule.open_hours)
        query = SessionFilter(normalized_name=normalize_session_name(spec.topic, period))
        if now >= closes_at or self._sessions.find_rows(query) or self._sessions.lacks_own_sessions():
            return
        if not await self._sessions.periods.has_unfetched_session(spec.topic, period):
            spec = msgspec.structs.replace(spec, period=period, closes_at=closes_at.timestamp())
            await self._sessions.announce_session(spec)

    async def _submit_file(self, source: StandingSubmission, session: SessionInfo) -> None:
        if self._sessions.has_owner_request(session.id):
            return
        file = get_source_file(source, session.period)
        modified_at, rejection = file.stat().st_mtime, self._rejections.get(session.id)
        if rejection is not None and rejection.file_modified_at == modified_at:
            raise RepeatedDataError(rejection.message)
        data = file.read_bytes()
        if abs(time.time() - file.stat().st_mtime) < MIN_FILE_AGE_SECONDS:
            return
        options = parse_read_options(source.read_options | _STANDING_OPTIONS)
        try:
            receipt, unapproved_count = await self._sessions.submit_standing_file(
                session.id, data, options, source.max_repeats
            )
        except RepeatedDataError as error:
            retry_at_seconds = time.monotonic() + REPEATED_DATA_RETRY_SECONDS
            self._rejections[session.id] = _Rejection(str(error), modified_at, retry_at_seconds)
            raise
        self._notices.pop(source.topic, None)
        if changes := describe_changes(receipt, unapproved_count):
            self._notices[source.topic] = f"standing submission to session {session.id}: {changes}"


def _read_spec_file(path: Path) -> SessionSpec:
    return decode_spec(path.read_bytes(), {"period": "", "closes_at": None})


def describe_changes(receipt: SubmissionReceipt, unapproved_count: int) -> str:
    """Describe the values and rows that do not count as the file has them; empty if there are none."""
    changes = []
    if unapproved_count:
        changes.append(
            f"{unapproved_count} new or changed lanes are omitted, as if they were not in the catalog, "
            "until you submit to the topic yourself"
        )
    changes += [
        f"lane {limit.lane!r}: {limit.field} {limit.submitted:.15g} counts as {limit.limited:.15g}"
        for limit in receipt.limits
    ]
    changes += [f"row {row.row} was skipped: {row.reason}" for row in receipt.skipped_rows]
    changes += [f"row {outlier.row} is an outlier" for outlier in receipt.outliers if outlier.is_counted]
    unlisted_count = (
        len(changes[_MAX_LISTED_CHANGES:]) + receipt.skipped_row_count - len(receipt.skipped_rows)
    )
    return "; ".join(changes[:_MAX_LISTED_CHANGES] + [f"and {unlisted_count} more"] * (unlisted_count > 0))
