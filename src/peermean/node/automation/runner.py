"""Recurring sessions and standing submissions, which the owner enables, and resubmissions.

All are derived from the node's sessions on every run, so a restart neither repeats nor skips an action.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Coroutine, Iterable
from datetime import UTC, datetime
from functools import partial
from typing import Any

import msgspec

from peermean.api.config import NodeConfig, RecurringSession
from peermean.api.documents import Schedule, SessionInfo
from peermean.errors import ConflictError, PeermeanError
from peermean.node.automation.resubmission import Resubmitter
from peermean.node.automation.schedules import ScheduleStore, check_open_hours, check_period
from peermean.node.monitoring.alerts import STANDING_FAILURE_REASON, AlertMonitor
from peermean.node.monitoring.clock_monitor import ClockMonitor
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.guarded_tasks import run_guarded
from peermean.owner.automation.actions import ActionRunner
from peermean.owner.automation.export_store import ExportStore
from peermean.owner.automation.file_access import FileAccess
from peermean.owner.automation.standing import MissingExportError, StandingSubmitter, get_action_name
from peermean.statistics.data_age import compute_earliest_time
from peermean.statistics.spec import LEGACY_ENCODING_VERSION, decode_spec

_FAST_CLOCK_MESSAGE = (
    "it is skipped, because closes_at has passed on this node's clock, which is fast; synchronize the clock"
)


class Automation(ActionRunner):
    """`errors` describes each action that is due and has failed, or that did not submit a file as it is."""

    def __init__(
        self,
        config: NodeConfig,
        engines: EngineGroup,
        sessions: SessionService,
        schedules: ScheduleStore,
        exports: ExportStore,
        alerts: AlertMonitor,
        clock: ClockMonitor,
    ) -> None:
        super().__init__(lambda name, action: run_guarded(engines.scheduler.guard, action, ("action", name)))
        self._config = config
        self._engines = engines
        self._sessions = sessions
        self._schedules = schedules
        self._alerts = alerts
        self._clock = clock
        self._standing = StandingSubmitter(config.standing_submissions, sessions, exports)
        sessions.manual_input_listeners.append(exports.mark_overridden)
        self._resubmitter = Resubmitter(
            engines, sessions, {rule.topic for rule in config.standing_submissions}
        )
        self._file_access = FileAccess()
        self._announcement_task: asyncio.Task[None] | None = None

    async def run_due_actions(self, can_announce: bool) -> None:
        """`can_announce` is whether the newest roster version is ready. A submission needs only its own.

        An announcement can wait long for neighbors, so announcements run in a task that outlasts the call.
        """
        actions: dict[str, Callable[[], Coroutine[Any, Any, None]]] = {}
        for rule in self._config.recurring_sessions if can_announce else ():
            name = f"recurring session {rule.spec_file} (every {rule.every}, {rule.open_hours:g} hours)"
            actions[name] = partial(self._announce_period, rule)
        for schedule in self._schedules.list_schedules() if can_announce else ():
            actions[f"schedule of topic {schedule.topic!r}"] = partial(self._announce_period, schedule)
        ready_versions = {
            item.roster.version for item in self._engines.versions if item.engine.owner.accepts_submissions
        }
        sessions = [
            session
            for session in self._standing.list_due_sessions()
            if can_announce or session.roster_version in ready_versions
        ]
        resubmissions = {
            f"resubmission to session {session_id}": partial(
                self._resubmitter.submit_stored_input, session_id, lost_id
            )
            for session_id, lost_id in (self._resubmitter.list_due_sessions() if can_announce else ())
        }
        due_names = {*actions, *resubmissions, *(get_action_name(session.id) for session in sessions)}
        self.start_round(due_names)
        self.errors |= self._standing.list_notices()
        if actions and (self._announcement_task is None or self._announcement_task.done()):
            self._announcement_task = asyncio.create_task(self._run_actions(actions.items()))
        await self._run_actions(resubmissions.items())
        for session in self._list_skipped_sessions():
            name = get_action_name(session.id)
            self.errors[name] = f"{name}: {_FAST_CLOCK_MESSAGE}"
            self._alerts.record_failure(session.id, STANDING_FAILURE_REASON)
        for session_id, action in self._standing.schedule_actions(sessions):
            is_expected = partial(self._is_expected_wait, session_id)
            error = await self.run_action(get_action_name(session_id), action(), is_expected)
            if error is None or is_expected(error):
                self._alerts.clear_failure(session_id, STANDING_FAILURE_REASON)
            else:
                self._alerts.record_failure(session_id, STANDING_FAILURE_REASON)
        self.errors |= self._standing.list_notices()

    async def list_awaiting_sessions(self) -> list[str]:
        return await self._standing.list_awaiting_sessions()

    def stop(self) -> None:
        if self._announcement_task is not None:
            self._announcement_task.cancel()

    def _is_expected_wait(self, session_id: str, error: Exception) -> bool:
        """Return whether the submission only awaits its period's export, or `min_data_age_days`."""
        age_days = self._sessions.get_session_policy().min_data_age_days
        if age_days and isinstance(error, ConflictError):
            with contextlib.suppress(PeermeanError):
                period = self._sessions.get_session(session_id).period
                return time.time() < compute_earliest_time(period, age_days).timestamp()
        return isinstance(error, MissingExportError)

    def _list_skipped_sessions(self) -> list[SessionInfo]:
        """Return the sessions that would follow a file, but are closed only by this node's fast clock."""
        if self._clock.describe_wrong_clock() is None:
            return []
        topics = {rule.topic for rule in self._config.standing_submissions}
        alliance_time, own_time = self._clock.get_alliance_time(), time.time()
        return [
            session
            for session in self._sessions.list_unfinished_sessions()
            if session.topic in topics
            and alliance_time < (self._sessions.get_spec(session.id).closes_at or 0) <= own_time
            and self._sessions.accepts_automatic_input(session.id)
        ]

    async def _run_actions(
        self, actions: Iterable[tuple[str, Callable[[], Coroutine[Any, Any, None]]]]
    ) -> None:
        for name, action in actions:
            await self.run_action(name, action())

    async def _announce_period(self, rule: RecurringSession | Schedule) -> None:
        """A period gets one session, also if that one is refused or cancelled."""
        check_period(rule.every, self._sessions.get_session_policy().min_period_hours)
        if isinstance(rule, Schedule):
            spec = self._sessions.get_spec(rule.session)
        else:
            check_open_hours(rule, self._sessions.get_policy().organizer_limits.min_open_hours)
            data = await self._file_access.run_read(rule.spec_file, rule.spec_file.read_bytes)
            spec = decode_spec(data, {"period": "", "closes_at": None})
        now = datetime.now(UTC)
        run = self._schedules.find_next_run(rule, spec.topic, now)
        if now.timestamp() < run.opens_at or self._sessions.lacks_own_sessions():
            return
        if not await self._sessions.periods.has_unfetched_session(spec.topic, run.period):
            # A catalog of release 0.1.0 would keep its encoding, which takes no inputs.
            lanes = tuple(spec.lanes) if spec.encoding_version == LEGACY_ENCODING_VERSION else spec.lanes
            spec = msgspec.structs.replace(spec, lanes=lanes, period=run.period, closes_at=run.closes_at)
            await self._sessions.announce_session(spec, lambda: self._check_rule_current(rule))

    def _check_rule_current(self, rule: RecurringSession | Schedule) -> None:
        if isinstance(rule, Schedule) and rule not in self._schedules.list_schedules():
            raise ConflictError("the schedule was changed or deleted before its session was announced")
