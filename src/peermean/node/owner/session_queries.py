"""What the owner reads about sessions, across roster versions and fetched results."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from typing import TypeVar

import msgspec

from peermean.api.documents import (
    SessionInfo,
    SessionList,
    SessionListQuery,
)
from peermean.errors import (
    ConflictError,
    ForbiddenError,
    NotFoundError,
    UnavailableError,
)
from peermean.membership.policy import Policy, SessionPolicy
from peermean.membership.roster import Roster
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.archive.session_index import SessionIndex
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.workers.uploads import run_worker
from peermean.owner.sessions import MemberSessions, format_close_time
from peermean.protocol.status import SessionStatus
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.spec import SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission
from peermean.storage.store import Store

ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 120
_STORAGE_POLL_SECONDS = 1

T = TypeVar("T")


class SessionQueries(MemberSessions):
    """Methods raise the classes of `peermean.errors`."""

    def __init__(self, engines: EngineGroup, store: Store) -> None:
        self._engines = engines
        self._store = store
        self.earlier_results = EarlierResultStore(store)
        self._index = SessionIndex(engines, store)
        self._status_events: dict[str, asyncio.Event] = {}
        engines.status_listeners.append(self._handle_status_change)

    @property
    def store(self) -> Store:
        return self._store

    async def run_isolated(self, call: Callable[[], T]) -> T:
        return await run_worker(call)

    def holds_input(self, session_id: str, member_index: int) -> bool:
        return self._find_version(session_id).engine.owner.holds_input(session_id, member_index)

    def build_exposure_report(self) -> ExposureReport:
        self._check_loaded()
        if not self._engines.versions:
            raise ForbiddenError("no roster lists this member")
        return self._engines.versions[-1].engine.owner.build_exposure_report()

    def get_session_policy(self) -> SessionPolicy:
        return self.get_policy().session_policy

    def get_policy(self) -> Policy:
        if self._engines.latest_roster is None:
            raise UnavailableError("the node has no roster yet")
        return self._engines.latest_roster.policy

    def is_session_open(self, session_id: str) -> bool:
        return self._find_version(session_id).engine.owner.is_session_open(session_id)

    def get_roster(self, session_id: str) -> Roster:
        earlier = self.earlier_results.find_session(session_id)
        roster = self.earlier_results.find_roster(earlier.info.roster_version) if earlier else None
        return roster or self._find_version(session_id).roster

    def get_organizer(self, session_id: str) -> str:
        if earlier := self.earlier_results.find_session(session_id):
            return earlier.organizer
        return self._find_version(session_id).engine.owner.get_organizer(session_id)

    def get_spec(self, session_id: str) -> SessionSpec:
        if encoded_spec := self.earlier_results.read_encoded_spec(session_id):
            return decode_encoded_spec(encoded_spec)
        return self._find_version(session_id).engine.owner.get_spec(session_id)

    def has_owner_request(self, session_id: str) -> bool:
        """See `SubmissionStore.has_owner_request`."""
        return self._find_version(session_id).engine.owner.has_owner_request(session_id)

    def is_lost_input_current(self, session_id: str) -> bool:
        """See `SessionRecord.is_lost_input_current`."""
        registry = self._find_version(session_id).engine.lifecycle.registry
        return registry.read_required_record(bytes.fromhex(session_id)).is_lost_input_current

    def get_submission(self, session_id: str) -> Submission:
        submission = self._find_version(session_id).engine.owner.get_submission(session_id)
        if submission is None:
            raise NotFoundError(f"this node holds no input for session {session_id}")
        return submission

    def get_session(self, session_id: str) -> SessionInfo:
        if earlier := self.earlier_results.find_session(session_id):
            return earlier.info
        version = self._find_version(session_id)
        return _describe_session(version, version.engine.owner.get_status(session_id))

    def list_unfinished_sessions(self) -> list[SessionInfo]:
        self._check_loaded()
        return [
            _describe_session(version, status)
            for version in self._engines.versions
            for status in version.engine.owner.list_unfinished_sessions()
        ]

    def find_rows(self, query: SessionFilter) -> list[SessionRow]:
        self._check_loaded()
        return self._index.find_rows(query)

    def find_periods(self, query: PeriodRange) -> list[SessionRow]:
        self._check_loaded()
        return self._index.find_periods(query)

    def find_finished_rows(self, since_seconds: float = 0.0, limit: int | None = None) -> list[SessionRow]:
        """Return the last finished sessions of the roster versions that list this member."""
        versions = tuple(version.roster.version for version in self._engines.versions)
        rows = self.find_rows(SessionFilter(limit, finished_since=since_seconds, roster_versions=versions))
        return [row for row in rows if not self._is_fetched_copy(row)]

    def _is_fetched_copy(self, row: SessionRow) -> bool:
        return row.announced_at == row.finished_at and bool(self.earlier_results.find_session(row.id.hex()))

    def lacks_own_sessions(self) -> bool:
        return self._engines.current is not None and self._engines.current.engine.owner.lacks_own_sessions

    def count_by_status(self) -> Counter[str]:
        self._check_loaded()
        return self._index.count_by_status()

    async def get_session_page(
        self, query: SessionListQuery, roster_versions: tuple[int, ...] | None = None
    ) -> SessionList:
        if query.id_prefix and not self.find_rows(SessionFilter(limit=1, id_prefix=query.id_prefix)):
            self._check_not_fetching(query.id_prefix)
        return await super().get_session_page(query, roster_versions)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not self.get_session(session_id).is_final:
                    await self._status_events.setdefault(session_id, asyncio.Event()).wait()
        return self.get_session(session_id)

    def get_outcome(self, session_id: str) -> bytes:
        outcome = self.earlier_results.read_outcome(session_id)
        return outcome or self._find_version(session_id).engine.owner.get_outcome(session_id)

    async def compute_contribution(self, session_id: str) -> ContributionReport:
        if self.earlier_results.find_session(session_id):
            raise ConflictError(
                f"this node has only the fetched result of session {session_id}, and no input"
            )
        owner = self._find_version(session_id).engine.owner
        return await asyncio.to_thread(owner.prepare_contribution_report(session_id))

    async def wait_until_durable(self) -> None:
        future: asyncio.Future[None] = asyncio.Future()
        self._engines.scheduler.wake()
        self._store.call_when_durable(lambda: future.set_result(None))
        await self._wait_for_acknowledgement(future)

    def _find_version(self, session_id: str) -> RosterEngine:
        for version in reversed(self._engines.versions):
            if version.engine.owner.has_session(session_id):
                return version
        self._check_loaded()
        if self.earlier_results.find_session(session_id):
            raise NotFoundError(f"this node has only the fetched result of session {session_id}")
        raise NotFoundError(f"this node does not know session {session_id}")

    def _check_fetched(self, session_id: str) -> None:
        """Raise UnavailableError for an unknown session that a lost disk may have held."""
        try:
            self._find_version(session_id)
        except NotFoundError:
            self._check_not_fetching(session_id)
            raise

    def _check_not_fetching(self, unknown_id: str) -> None:
        if any(version.is_fetching_sessions for version in self._engines.versions):
            raise UnavailableError(
                f"this node is still fetching sessions, and does not know {unknown_id[:80]!r} yet; retry"
            ) from None

    def _handle_status_change(self, session_id: str) -> None:
        event = self._status_events.pop(session_id, None)
        if event is not None:
            event.set()

    def _check_loaded(self) -> None:
        if not self._engines.is_loaded:
            raise UnavailableError("the node is starting and has not loaded its sessions yet; retry")

    def _check_storage(self) -> None:
        if self._store.error is not None:
            raise UnavailableError(f"the node cannot write to its disk: {self._store.error}")

    async def _wait_for_acknowledgement(self, future: asyncio.Future[T]) -> T:
        for _ in range(ACKNOWLEDGEMENT_TIMEOUT_SECONDS // _STORAGE_POLL_SECONDS):
            await asyncio.wait([future], timeout=_STORAGE_POLL_SECONDS)
            if future.done():
                return future.result()
            self._check_storage()
        raise UnavailableError(
            f"the write was not durable within {ACKNOWLEDGEMENT_TIMEOUT_SECONDS} s; retry it"
        )


def _describe_session(version: RosterEngine, status: SessionStatus) -> SessionInfo:
    record = version.engine.lifecycle.registry.read_required_record(bytes.fromhex(status.id))
    return SessionInfo(
        *msgspec.structs.astuple(status),
        roster_version=version.roster.version,
        organizer=version.roster.members[record.organizer].name,
        closes_at=format_close_time(record.closes_at),
    )
