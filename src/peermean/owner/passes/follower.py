"""A member's part in the later passes: it answers each open one, and notices a stalled organizer."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from functools import partial

from peermean.api.config import StandingSubmission
from peermean.api.passes import PriceReport
from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.owner.automation.actions import Action, ActionGuard, ActionRunner
from peermean.owner.automation.sessions import AutomaticSessions
from peermean.owner.passes.answers import PassAnswerer
from peermean.owner.passes.progress import Progress, ProgressReader
from peermean.statistics.spec import SessionSpec

POLL_SECONDS = 0.5
MAX_WAIT_FACTOR = 10
"""A pass with too few answers closes, and is refused, after this many times `pass_seconds`."""
STALL_SLACK_SECONDS = 30.0
"""A session is `stalled` once the organizer's next step has taken this much longer than the longest pass."""
_MAX_RECENT_COUNT = 64


class PassFollower(ActionRunner):
    """None of its `errors` quotes a private value."""

    def __init__(
        self,
        sessions: AutomaticSessions,
        identity: Identity,
        rules: Sequence[StandingSubmission],
        guard: ActionGuard,
    ) -> None:
        super().__init__(guard)
        self._sessions = sessions
        self._progress = ProgressReader(sessions)
        self.answerer = PassAnswerer(sessions, self._progress, identity, rules)
        self._recent_ids: list[str] = []
        """The first sessions of which this process has seen an open pass, and not yet the end."""
        self._changed_ids: set[str] = set()
        self._change_event = asyncio.Event()
        self._open_passes: dict[str, tuple[str, float]] = {}
        """Each open pass's first session, and the monotonic time at which this process first saw it."""
        self._tasks: dict[str, asyncio.Task[Exception | None]] = {}
        self._start_seconds = time.monotonic()

    async def read_report(self, session_id: str) -> PriceReport:
        report = await self._progress.read_report(session_id, self._describe_stall)
        if not report.is_final:
            self.handle_status_change(report.id)
        return report

    async def list_awaiting_sessions(self) -> list[str]:
        """Return the first sessions whose remaining passes this member must answer."""
        session_ids = []
        for first_id in list(self._recent_ids):
            with contextlib.suppress(PeermeanError):
                report = await self._progress.read_report(first_id, self._describe_stall)
                session = self._sessions.get_session(first_id)
                if report.is_final and first_id in self._recent_ids:
                    self._recent_ids.remove(first_id)
                elif report.status in ("open", "running") and report.pass_count > 1 and session.has_input:
                    session_ids.append(first_id)
        return session_ids

    async def run(self) -> None:
        """Start the due actions until cancelled. Without a profit session, it waits for a status change."""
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

    def handle_status_change(self, session_id: str) -> None:
        self._changed_ids.add(session_id)
        self._change_event.set()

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

    def _inspect_session(self, session_id: str) -> None:
        if not self._sessions.is_session_open(session_id):
            self._open_passes.pop(session_id, None)
        elif first_id := find_first_pass(session_id, self._sessions.get_spec(session_id)):
            if first_id not in self._recent_ids:
                self._add_recent_session(first_id)
            if first_id != session_id:
                self._open_passes.setdefault(session_id, (first_id, time.monotonic()))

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

    def _list_actions(self) -> dict[str, Callable[[], Action]]:
        return {
            f"answer to a pass of session {first_id}": partial(self.answerer.answer_due_pass, first_id)
            for first_id, _ in self._open_passes.values()
        }

    def _start_actions(self) -> bool:
        """Return whether any action is due. Each has its own task, because a poll can wait for seconds."""
        self.start_round(actions := self._list_actions())
        self._tasks = {name: task for name, task in self._tasks.items() if not task.done()}
        for name in actions.keys() - self._tasks.keys():
            self._tasks[name] = asyncio.create_task(self.run_action(name, actions[name](), lambda _: True))
        return bool(actions)


def find_first_pass(session_id: str, spec: SessionSpec) -> str | None:
    """Return the ID of the first pass, or None unless the session with `spec` is a pass."""
    if spec.later_pass:
        return spec.later_pass.first_session
    return session_id if spec.needs_fleet else None
