"""Runs the later passes: the organizer's node announces and closes them, and each member's node answers.

Only the list of the organizer's unfinished profit sessions is stored. An organizer that loses it finds a
session again through its open pass, or when somebody requests its report.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine
from typing import Any

from peermean.api.config import NodeConfig
from peermean.api.passes import PriceReport
from peermean.errors import PeermeanError, UnavailableError
from peermean.membership.identity import Identity
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.owner.sessions import SessionService
from peermean.node.owner.turnout import TurnoutPoll
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.guarded_tasks import run_guarded
from peermean.owner.passes.answers import PassAnswerer
from peermean.owner.passes.progress import Progress, ProgressReader
from peermean.protocol.chain.refusals import compute_min_input_count
from peermean.storage.store import Store

POLL_SECONDS = 0.5
MAX_WAIT_FACTOR = 10
"""A pass with too few answers closes, and is refused, after this many times `pass_seconds`."""
STALL_SLACK_SECONDS = 30.0
"""A session is `stalled` once the organizer's next step has taken this much longer than the longest pass."""
_KEY_PREFIX = "node/profit-sessions/"
_MAX_RECENT_COUNT = 64

logger = logging.getLogger(__name__)


class PassRunner:
    """`errors` describes each action that is due and has failed. None of them quotes a private value."""

    def __init__(
        self,
        config: NodeConfig,
        identity: Identity,
        engines: EngineGroup,
        sessions: SessionService,
        turnout: TurnoutPoll,
        earlier_results: EarlierResultExchange,
        store: Store,
    ) -> None:
        self.errors: dict[str, str] = {}
        self._progress = ProgressReader(sessions)
        self.answerer = PassAnswerer(sessions, self._progress, identity, config.standing_submissions)
        self._own_name = identity.name
        self._engines = engines
        self._sessions = sessions
        self._turnout = turnout
        self._earlier_results = earlier_results
        self._store = store
        self._recent_ids: list[str] = []
        """The first sessions of which this process has seen an open pass, and not yet the end."""
        self._changed_ids: set[str] = set()
        self._change_event = asyncio.Event()
        self._open_passes: dict[str, tuple[str, float]] = {}
        """Each open pass's first session, and the monotonic time at which this process first saw it."""
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._start_seconds = time.monotonic()
        engines.status_listeners.append(self._handle_status_change)

    async def read_report(self, session_id: str) -> PriceReport:
        progress = await self._progress.read_progress(session_id)
        if progress and not progress.is_final and progress.current is None:
            with contextlib.suppress(UnavailableError):
                last_roster = self._sessions.get_roster(progress.passes[-1].session)
                await self._earlier_results.fetch_missed_passes(last_roster.version)
        report = await self._progress.read_report(session_id, self._describe_stall)
        if not report.is_final:
            self._handle_status_change(report.id)
        return report

    async def list_awaiting_sessions(self) -> list[str]:
        """Return the first sessions whose remaining passes this node must announce or answer."""
        session_ids = self._list_own_sessions()
        for first_id in [item for item in self._recent_ids if item not in session_ids]:
            with contextlib.suppress(PeermeanError):
                report = await self._progress.read_report(first_id, self._describe_stall)
                session = self._sessions.get_session(first_id)
                if report.is_final and first_id in self._recent_ids:
                    self._recent_ids.remove(first_id)
                elif report.status in ("open", "running") and report.pass_count > 1 and session.has_input:
                    session_ids.append(first_id)
        return session_ids

    def _list_own_sessions(self) -> list[str]:
        return [key.removeprefix(_KEY_PREFIX) for key in self._store.list_keys(_KEY_PREFIX)]

    async def run(self) -> None:
        """Start the due actions until cancelled. Without a profit session, it waits for a status change."""
        while not self._engines.is_loaded:
            await asyncio.sleep(POLL_SECONDS)
        self._changed_ids.update(session.id for session in self._sessions.list_unfinished_sessions())
        try:
            while True:
                self._change_event.clear()
                while self._changed_ids:
                    with contextlib.suppress(PeermeanError):
                        self._inspect_session(self._changed_ids.pop())
                has_actions = self._start_actions()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._change_event.wait(), POLL_SECONDS if has_actions else None)
        finally:
            for task in self._tasks.values():
                task.cancel()

    def _describe_stall(self, progress: Progress) -> str | None:
        """Return the organizer's overdue step. Time before this process started does not count.

        Only an organizer can announce or close a session, and no chain has a time. So the nodes cannot agree
        on a stop, and the passes continue if the organizer's node returns.
        """
        now_seconds = time.monotonic()
        if (current := progress.current) is None:
            sessions = map(self._sessions.get_session, (progress.passes[-1].session, *progress.refused_ids))
            finished_at = max(session.finished_at or 0.0 for session in sessions)
            action, idle_seconds = (
                "announce",
                min(time.time() - finished_at, now_seconds - self._start_seconds),
            )
        elif current.status == "open" and current.id in self._open_passes:
            action, idle_seconds = "close", now_seconds - self._open_passes[current.id][1]
        else:
            return None
        timeout_seconds = MAX_WAIT_FACTOR * progress.search.objective.pass_seconds + STALL_SLACK_SECONDS
        if idle_seconds < timeout_seconds:
            return None
        organizer = self._sessions.get_organizer(progress.passes[0].session)
        return (
            f"this node has not seen the organizer {organizer} {action} pass {len(progress.passes) + 1} "
            f"within {timeout_seconds:g} s"
        )

    def _handle_status_change(self, session_id: str) -> None:
        self._changed_ids.add(session_id)
        self._change_event.set()

    def _inspect_session(self, session_id: str) -> None:
        is_own = self._sessions.get_organizer(session_id) == self._own_name
        if not (is_own or session_id in self._open_passes or self._sessions.is_session_open(session_id)):
            return  # Every close and every result gets here, and a status is slow to build.
        session = self._sessions.get_session(session_id)
        if session.status != "open":
            self._open_passes.pop(session_id, None)
        if not (is_own or session.status == "open"):
            return
        spec = self._sessions.get_spec(session_id)
        first_id = spec.later_pass.first_session if spec.later_pass else session_id
        if not (spec.later_pass or spec.needs_fleet):
            return
        if first_id not in self._recent_ids:
            self._add_recent_session(first_id)
        if spec.later_pass and session.status == "open":
            self._open_passes.setdefault(session_id, (first_id, time.monotonic()))
        # The key precedes the first result, because a start inspects only unfinished sessions.
        if is_own and self._store.read(_KEY_PREFIX + first_id) is None:
            self._store.write(_KEY_PREFIX + first_id, b"1")

    def _add_recent_session(self, first_id: str) -> None:
        """Beyond `_MAX_RECENT_COUNT`, it replaces the oldest session that has no open pass."""
        if len(self._recent_ids) >= _MAX_RECENT_COUNT:
            active_ids = {item for item, _ in self._open_passes.values()}
            for item in self._recent_ids:
                with contextlib.suppress(PeermeanError):
                    if item in active_ids or self._sessions.is_session_open(item):
                        continue
                self._recent_ids.remove(item)
                break
        self._recent_ids.append(first_id)

    def _start_actions(self) -> bool:
        """Return whether any action is due. Each has its own task, because a poll can wait for seconds."""
        actions: dict[str, tuple[Callable[[str], Coroutine[Any, Any, None]], str]] = {}
        for first_id, _ in self._open_passes.values():
            actions[f"answer to a pass of session {first_id}"] = self.answerer.answer_due_pass, first_id
        for first_id in self._list_own_sessions():
            actions[f"next pass of session {first_id}"] = self._advance_session, first_id
        self.errors = {name: error for name, error in self.errors.items() if name in actions}
        self._tasks = {name: task for name, task in self._tasks.items() if not task.done()}
        for name in actions.keys() - self._tasks.keys():
            action, first_id = actions[name]
            self._tasks[name] = asyncio.create_task(self._run_action(name, action(first_id)))
        return bool(actions)

    async def _run_action(self, name: str, action: Coroutine[Any, Any, None]) -> None:
        try:
            await run_guarded(self._engines.scheduler.guard, action, ("action", name))
            self.errors.pop(name, None)
        except PeermeanError as error:
            self.errors[name] = f"{name}: {error}"
        except Exception:
            if name not in self.errors:
                logger.exception("automatic action failed", extra={"action": name})
            self.errors[name] = f"{name}: internal error; see the node's log"

    async def _advance_session(self, first_id: str) -> None:
        is_own = self._sessions.get_organizer(first_id) == self._own_name
        progress = await self._progress.read_progress(first_id) if is_own else None
        if is_own and progress is None and not self._sessions.get_session(first_id).is_final:
            return
        if progress is None or progress.is_final:
            self._store.delete_prefix(_KEY_PREFIX + first_id)
        elif progress.current is None:
            if not self._sessions.lacks_own_sessions():
                await self._sessions.announce_session(progress.next_spec)
        elif (pass_id := progress.current.id) in self._open_passes and progress.current.status == "open":
            search, start_seconds = progress.search, self._open_passes[pass_id][1]
            turnout = await self._turnout.estimate_turnout(pass_id)
            wait_factor = (time.monotonic() - start_seconds) / search.objective.pass_seconds
            min_count = compute_min_input_count(self._sessions.get_roster(pass_id), progress.next_spec)
            required_count = len(search.full_members) if wait_factor < 1 else min_count
            if turnout.submitted_count >= required_count or wait_factor >= MAX_WAIT_FACTOR:
                await self._sessions.close_session(pass_id)
