"""Runs the later passes on a node: the organizer's announces and closes them, and each one answers.

Only the list of the organizer's unfinished profit sessions is stored. An organizer that loses it finds a
session again through its open pass, or when somebody requests its report.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial

from peermean.api.config import NodeConfig
from peermean.api.passes import PriceReport
from peermean.errors import UnavailableError
from peermean.membership.identity import Identity
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.owner.sessions import SessionService
from peermean.node.owner.turnout import TurnoutPoll
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.guarded_tasks import run_guarded
from peermean.owner.automation.actions import Action
from peermean.owner.passes.follower import MAX_WAIT_FACTOR, POLL_SECONDS, PassFollower, find_first_pass
from peermean.owner.passes.progress import Progress
from peermean.protocol.chain.refusals import compute_min_input_count
from peermean.storage.store import Store

LIGHT_ANSWER_SECONDS = 25.0
"""An idle app finds a pass and answers it in this time. Many apps are off, so a pass waits no longer."""
_KEY_PREFIX = "node/profit-sessions/"


class PassRunner(PassFollower):
    _sessions: SessionService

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
        super().__init__(
            sessions,
            identity,
            config.standing_submissions,
            lambda name, action: run_guarded(engines.scheduler.guard, action, ("action", name)),
        )
        self._own_name = identity.name
        self._engines = engines
        self._turnout = turnout
        self._earlier_results = earlier_results
        self._store = store
        engines.status_listeners.append(self.handle_status_change)

    async def read_report(self, session_id: str) -> PriceReport:
        progress = await self._progress.read_progress(session_id)
        if progress and not progress.is_final and progress.current is None:
            with contextlib.suppress(UnavailableError):
                last_roster = self._sessions.get_roster(progress.passes[-1].session)
                await self._earlier_results.fetch_missed_passes(last_roster.version)
        return await super().read_report(session_id)

    async def list_awaiting_sessions(self) -> list[str]:
        """Also return the first sessions whose remaining passes this node must announce."""
        return list(dict.fromkeys(self._list_own_sessions() + await super().list_awaiting_sessions()))

    async def run(self) -> None:
        while not self._engines.is_loaded:
            await asyncio.sleep(POLL_SECONDS)
        await super().run()

    def _inspect_session(self, session_id: str) -> None:
        super()._inspect_session(session_id)
        if self._sessions.get_organizer(session_id) != self._own_name:
            return
        # The key precedes the first result, because a start inspects only unfinished sessions.
        first_id = find_first_pass(session_id, self._sessions.get_spec(session_id))
        if first_id and self._store.read(_KEY_PREFIX + first_id) is None:
            self._store.write(_KEY_PREFIX + first_id, b"1")

    def _list_actions(self) -> dict[str, Callable[[], Action]]:
        return super()._list_actions() | {
            f"next pass of session {first_id}": partial(self._advance_session, first_id)
            for first_id in self._list_own_sessions()
        }

    def _list_own_sessions(self) -> list[str]:
        return [key.removeprefix(_KEY_PREFIX) for key in self._store.list_keys(_KEY_PREFIX)]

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
            is_due = turnout.submitted_count >= required_count or wait_factor >= MAX_WAIT_FACTOR
            if is_due and wait_factor < 1:
                names = _list_awaited_light_members(progress, time.monotonic() - start_seconds)
                is_due = await self._turnout.have_light_members_answered(pass_id, names)
            if is_due:
                await self._sessions.close_session(pass_id)


def _list_awaited_light_members(progress: Progress, open_seconds: float) -> list[str]:
    """After `LIGHT_ANSWER_SECONDS`, only those remain whose app has answered the previous pass."""
    names = set(progress.search.answering_members).difference(progress.search.full_members)
    if open_seconds >= LIGHT_ANSWER_SECONDS:
        names.intersection_update(progress.passes[-1].counted if len(progress.passes) > 1 else ())
    return sorted(names)
