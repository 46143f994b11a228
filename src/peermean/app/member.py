"""A running member: its requests, and its work in the background."""

import asyncio
import math
import sqlite3
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, NoReturn, TypeVar

from msgspec.structs import replace

from peermean.api.config import NodeConfig
from peermean.api.documents import Health, NodeInfo, NodeQuery
from peermean.app.sessions import CachedSessions
from peermean.errors import PeermeanError, UnavailableError
from peermean.light.handlers import LightHandlers
from peermean.light.process import LightProcess
from peermean.light.state_copies import OLD_COPY_WARNING
from peermean.membership.protocol_reports import UpgradeNotice
from peermean.owner.automation.actions import ActionRunner
from peermean.owner.automation.standing import MissingExportError, StandingSubmitter, get_action_name
from peermean.owner.private_text import render_message
from peermean.owner.requests import Request
from peermean.protocol.status import FINAL_STATUSES
from peermean.session_rows import SessionFilter

ACTIVE_REFRESH_SECONDS = 1.5
IDLE_REFRESH_SECONDS = 15.0
"""Each refresh costs every gateway two queries, so the app is active only while something awaits a change."""
ACTIVITY_SECONDS = 10.0
"""The app stays active for this long after a request."""
STALE_READ_SECONDS = 0.2
"""The first read after an idle time waits this long for a refresh, and then uses the last listing."""
AUTOMATION_SECONDS = 2.0
PRELOADED_RESULT_COUNT = 64

T = TypeVar("T")


class RunningMember(LightHandlers):
    """It lasts until `process.failure` is done. The store then drops the writes since its last commit."""

    _sessions: CachedSessions

    def __init__(self, process: LightProcess, config: NodeConfig) -> None:
        super().__init__(
            process, CachedSessions(process), config, lambda _, action: self._run_guarded(action)
        )
        self._sessions.status_listeners.append(self.passes.handle_status_change)
        self._standing = StandingSubmitter(
            config.standing_submissions, self._sessions, self._sessions.exports
        )
        self._actions = ActionRunner(lambda _, action: self._run_guarded(action))
        self._operation_count = 0
        self._request_count = 0
        self._requested_at_seconds = -math.inf
        self._request_event = asyncio.Event()

    @property
    def is_ready(self) -> bool:
        return self._sessions.error is None

    @property
    def upgrade_notice(self) -> UpgradeNotice | None:
        return self._process.rosters.find_upgrade_notice()

    @property
    def health(self) -> Health:
        if (notice := self.upgrade_notice) and notice.is_excluded:
            return Health("outdated")
        return Health("ready" if self.is_ready else "starting")

    @property
    def alliance(self) -> str:
        return self._process.rosters.latest.draft.alliance

    async def start(self) -> None:
        """Return after the first refresh, even if that has failed."""
        await self._run_guarded(self._sessions.refresh_listing())

    async def run(self) -> NoReturn:
        """Raise the first unexpected error of any work."""
        async with asyncio.TaskGroup() as tasks:
            for coroutine in (
                self._refresh_listings(),
                self._run_automation(),
                self._resume_requests(),
                self._preload_results(),
            ):
                tasks.create_task(coroutine)
            tasks.create_task(self.passes.run())
            await self._process.failure
            raise UnavailableError("the light member has stopped")

    async def handle_request(self, operation: str, request: Request) -> object:
        task = asyncio.create_task(self._run_guarded(self._refresh_and_handle(operation, request)))
        futures: list[asyncio.Future[Any]] = [task, self._process.failure]
        try:
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        finally:
            is_unfinished = task.cancel()
        if is_unfinished:
            raise UnavailableError("the app is restarting after an error of its disk or of a job; retry")
        return task.result()

    async def get_node(self, request: Request) -> NodeInfo:
        shows_own_costs, node = request.parse_query(NodeQuery).own_costs, await super().get_node(request)
        warnings = [str(self._sessions.error)] if self._sessions.error else []
        warnings += dict.fromkeys(
            render_message(text, shows_own_costs) for text in self._actions.errors.values()
        )
        warnings += [OLD_COPY_WARNING.removeprefix("warning: ")] * self._sessions.has_noticed_copy
        sessions = self._sessions.list_unfinished_sessions()
        pending_ids = [info.id for info in sessions if info.input_state == "pending"]
        pending_ids += (
            await self._standing.list_awaiting_sessions() + await self.passes.list_awaiting_sessions()
        )
        return replace(
            node,
            ready=self.is_ready,
            warnings=[*warnings, *node.warnings, *self.passes.errors.values()],
            pending_inputs=list(dict.fromkeys(pending_ids)),
        )

    async def _refresh_and_handle(self, operation: str, request: Request) -> object:
        was_in_use = self._is_in_use()
        self._request_count += 1
        self._request_event.set()
        try:
            if self._needs_refresh(operation, request):
                await self._sessions.refresh_listing()
                if operation != "get_node":
                    self._sessions.check_refreshed()
            elif (
                not was_in_use
                and time.monotonic() - self._sessions.refreshed_at_seconds > ACTIVE_REFRESH_SECONDS
            ):
                await self._sessions.wait_for_refresh(STALE_READ_SECONDS)
            return await super().handle_request(operation, request)
        finally:
            self._request_count -= 1
            self._requested_at_seconds = time.monotonic()

    def _needs_refresh(self, operation: str, request: Request) -> bool:
        """A change of an input needs the newest roster version, and so may a session that is not listed."""
        if request.headers.get("Cache-Control") == "no-cache" and operation != "get_prices":  # It is polled.
            return True
        is_unknown = bool(request.session_id) and not self._sessions.has_session(request.session_id)
        return is_unknown or operation in ("submit_input", "withdraw_input")

    async def _run_guarded(self, operation: Coroutine[Any, Any, T]) -> T:
        """Commit after `operation`. An unexpected error after a part of its writes ends the run."""
        self._operation_count += 1
        try:
            try:
                result = await operation
            except (PeermeanError, OSError):
                await self._sessions.wait_until_durable()  # A rejection also has records to keep.
                raise
            await self._sessions.wait_until_durable()
            return result
        except (PeermeanError, OSError):
            raise
        except Exception as error:
            # After its own error, SQLite may have undone writes that the engines still have in memory.
            has_writes = isinstance(error, sqlite3.Error) or self._process.store.has_uncommitted_writes
            if has_writes and not self._process.failure.done():
                self._process.failure.set_exception(error)
            if isinstance(error, sqlite3.Error):
                raise UnavailableError(f"cannot use this member's state: {error}") from error
            raise
        finally:
            self._operation_count -= 1

    def _is_in_use(self) -> bool:
        return self._request_count > 0 or time.monotonic() - self._requested_at_seconds < ACTIVITY_SECONDS

    async def _refresh_listings(self) -> None:
        while True:
            await asyncio.sleep(ACTIVE_REFRESH_SECONDS)
            self._request_event.clear()
            profit_ids = await self._run_guarded(self.passes.list_awaiting_sessions())
            if not (self._is_in_use() or profit_ids or self._sessions.has_queued_requests):
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._request_event.wait(), IDLE_REFRESH_SECONDS)
            await self._run_guarded(self._sessions.refresh_listing())

    async def _run_automation(self) -> None:
        while True:
            if not self._operation_count:
                self._sessions.discard_idle_engines()
            if self.is_ready:
                await self._follow_files()
            await asyncio.sleep(AUTOMATION_SECONDS)

    async def _resume_requests(self) -> None:
        """One more call follows the last commit, and leaves its token."""
        had_requests = False
        while True:
            if self.is_ready and (had_requests or self._sessions.has_queued_requests):
                had_requests = self._sessions.has_queued_requests
                with suppress(PeermeanError):  # The request's state says why it waits.
                    await self._run_guarded(self._sessions.resume_requests())
            await asyncio.sleep(AUTOMATION_SECONDS)

    async def _follow_files(self) -> None:
        sessions = self._standing.list_due_sessions()
        self._actions.start_round({get_action_name(session.id) for session in sessions})
        for session_id, action in self._standing.schedule_actions(sessions):
            await self._actions.run_action(
                get_action_name(session_id), action(), lambda error: isinstance(error, MissingExportError)
            )
        self._actions.errors = self._standing.list_notices() | self._actions.errors

    async def _preload_results(self) -> None:
        """Fetch and verify the newest outcomes, so that no page waits for that. Repeat it after a failure."""
        while True:
            for row in reversed(self._sessions.find_rows(SessionFilter(PRELOADED_RESULT_COUNT))):
                if self.is_ready and row.status in FINAL_STATUSES:
                    with suppress(PeermeanError):
                        await self._run_guarded(self._sessions.load_session(row.id.hex()))
                    await asyncio.sleep(0)
            await asyncio.sleep(IDLE_REFRESH_SECONDS)
