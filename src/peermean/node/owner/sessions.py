"""The owner's operations on sessions: an organizer's, besides those of `inputs` and `session_queries`."""

import asyncio
import math
import time
from collections.abc import Callable
from datetime import UTC, datetime

from peermean.errors import (
    ForbiddenError,
    InvalidInputError,
    OverloadError,
    UnavailableError,
)
from peermean.membership.roster import Roster
from peermean.node.owner.inputs import (
    PERIOD_CHECK_TIMEOUT_SECONDS,
    PERIOD_POLL_SECONDS,
    WITNESS_TIMEOUT_SECONDS,
    InputService,
)
from peermean.node.runtime.engines import EngineGroup
from peermean.node.workers.solver_worker import SolverWorker
from peermean.owner.period_sessions import check_period_is_free, check_series_is_ordered
from peermean.protocol.chain.announcement_throttle import HISTORY_SECONDS
from peermean.protocol.sessions.deadlines import ENFORCED_OPEN_SHARE, compute_min_open_seconds
from peermean.protocol.sessions.replication import REPLICA_COUNT
from peermean.statistics.spec import SessionSpec
from peermean.storage.store import Store

NEW_CHAIN_TIMEOUT_SECONDS = 10
"""An announcement waits this long for the chain that an amendment has started."""
OVERLOAD_TIMEOUT_SECONDS = 2 * HISTORY_SECONDS
"""It waits this long for the throttle, but for at most half of its time until `closes_at`."""
OVERLOAD_POLL_SECONDS = 0.2


class SessionService(InputService):
    def __init__(self, engines: EngineGroup, store: Store) -> None:
        super().__init__(engines, store)
        self.announcement_lock = asyncio.Lock()
        """Held while a thread decodes or validates a document. Several would starve the event loop."""
        self._solver = SolverWorker()

    async def announce_session(
        self,
        spec: SessionSpec,
        check_current: Callable[[], None] = lambda: None,
        allow_repeat: bool = False,
        is_manual: bool = False,
    ) -> str:
        """Announce `spec` under the newest roster and return its ID. See `InputRequest.check_current`.

        Only an announcement that `is_manual` is checked against open sessions and `min_open_hours`.
        """
        self._check_loaded()
        if (version := self._engines.current) is None:
            roster = self._engines.latest_roster
            if roster is not None and roster.find_index(self._engines.own_name) is not None:
                raise UnavailableError(
                    f"roster version {roster.version} lists a key of this member that the node has not "
                    "loaded; retry once key_file holds it"
                )
            raise ForbiddenError("the newest roster does not list this member")
        owner, deadline = version.engine.owner, time.monotonic() + NEW_CHAIN_TIMEOUT_SECONDS
        is_amended = version.is_first_run and version is not self._engines.versions[0]
        while is_amended and not owner.is_ready and time.monotonic() < deadline:
            await asyncio.sleep(PERIOD_POLL_SECONDS)
        async with self.announcement_lock:
            encoded_spec, spec = await asyncio.to_thread(owner.check_announcement, spec)
        if earlier_id := await self.periods.find_earlier_announcement(version, spec):
            await self._wait_until_replicated(earlier_id, "announcement")
            return earlier_id
        await self._solver.check_feasibility(spec)
        deadline = time.monotonic() + PERIOD_CHECK_TIMEOUT_SECONDS
        while not owner.check_own_period(spec) and time.monotonic() < deadline:
            await asyncio.sleep(PERIOD_POLL_SECONDS)
        future: asyncio.Future[str] = asyncio.Future()
        open_seconds = math.inf if spec.closes_at is None else spec.closes_at - time.time()
        deadline = time.monotonic() + min(OVERLOAD_TIMEOUT_SECONDS, open_seconds / 2)
        while True:
            self._engines.lineage.request_renewal()
            while self._engines.holds_announcements:
                await asyncio.sleep(PERIOD_POLL_SECONDS)
                self._engines.lineage.request_renewal()  # A recovery may have ended with a gap.
            self._check_storage()
            if self._engines.current is not version:
                return await self.announce_session(spec, check_current, allow_repeat, is_manual)
            if not owner.has_announced(spec):  # A repeated announcement stays idempotent.
                _check_close_time(spec, compute_min_open_seconds(version.roster, spec) * is_manual)
                if is_manual and not allow_repeat:
                    self._check_open_sessions(spec, self._engines.latest_roster or version.roster)
            check_current()
            self._engines.scheduler.wake()
            try:
                owner.announce_checked_session(encoded_spec, spec, future.set_result)
                break
            except OverloadError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(OVERLOAD_POLL_SECONDS)
        session_id = await self._wait_for_acknowledgement(future)
        await self._wait_until_replicated(session_id, "announcement")
        return session_id

    async def close_session(self, session_id: str) -> None:
        self._check_storage()
        self._check_fetched(session_id)
        self._find_version(session_id).engine.owner.close_session(session_id)
        await self._wait_until_replicated(session_id, "close")

    async def cancel_session(self, session_id: str) -> None:
        self._check_storage()
        self._check_fetched(session_id)
        owner = self._find_version(session_id).engine.owner
        owner.cancel_session(session_id)
        await self._wait_until_replicated(session_id, "cancellation")
        owner.cancel_session(session_id)  # It raises ConflictError if the result has won meanwhile.

    def _check_open_sessions(self, spec: SessionSpec, roster: Roster) -> None:
        check_period_is_free(self, spec, roster)
        if compute_min_open_seconds(roster, spec):
            own_state = "open", self._engines.own_name
            sessions = self.list_unfinished_sessions()
            check_series_is_ordered(
                (item for item in sessions if (item.status, item.organizer) == own_state), spec
            )

    async def _wait_until_replicated(self, session_id: str, request_name: str) -> None:
        """Wait until the organizer's request is durable here and at an honest neighbor."""
        replicated = asyncio.Event()
        self._find_version(session_id).engine.owner.call_when_replicated(session_id, replicated.set)
        await self.wait_until_durable()
        try:
            await asyncio.wait_for(replicated.wait(), WITNESS_TIMEOUT_SECONDS)
        except TimeoutError:
            members = (
                "no quorum" if request_name == "cancellation" else f"fewer than {REPLICA_COUNT} neighbors"
            )
            raise UnavailableError(
                f"the {request_name} of session {session_id} is stored and will spread, but {members} "
                f"confirmed it within {WITNESS_TIMEOUT_SECONDS} s, so it may not take effect; retry"
            ) from None


def _check_close_time(spec: SessionSpec, min_open_seconds: float) -> None:
    """Reject a session that would close at once, or that the members would keep open beyond `closes_at`."""
    now_seconds = time.time()
    if (
        spec.closes_at is None
        or not 0 <= spec.closes_at <= now_seconds + ENFORCED_OPEN_SHARE * min_open_seconds
    ):
        return
    close_time = f"closes_at {datetime.fromtimestamp(spec.closes_at, UTC):%Y-%m-%d %H:%M:%S} UTC"
    if spec.closes_at <= now_seconds:
        raise InvalidInputError(f"{close_time} is in the past")
    raise InvalidInputError(
        f"{close_time} is too soon for the roster's policy, which sets "
        f"min_open_hours to {min_open_seconds / 3600:g}"
    )
