"""What the owner reads about sessions, across roster versions and fetched results."""

import asyncio
import contextlib
import dataclasses
import re
from collections import Counter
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
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from peermean.membership.policy import SessionPolicy
from peermean.membership.roster import Roster
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.archive.session_index import SessionIndex
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.protocol.sessions.outcome import compute_result, render_result
from peermean.protocol.status import SessionStatus
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_session_name
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import SessionSpec, decode_encoded_spec
from peermean.statistics.submission import Submission
from peermean.storage.session_table import PeriodRange, SessionFilter, SessionRow
from peermean.storage.store import Store

ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 120
_STORAGE_POLL_SECONDS = 1
_LIST_BATCH_SIZE = 200
"""A loop over the stored sessions yields to the event loop after this many."""

T = TypeVar("T")


class SessionQueries:
    """Methods raise the classes of `peermean.errors`."""

    def __init__(self, engines: EngineGroup, store: Store) -> None:
        self._engines = engines
        self._store = store
        self.earlier_results = EarlierResultStore(store)
        self._index = SessionIndex(engines, store)
        self._status_events: dict[str, asyncio.Event] = {}
        engines.status_listeners.append(self._handle_status_change)

    def holds_input(self, session_id: str, member_index: int) -> bool:
        return self._find_version(session_id).engine.owner.holds_input(session_id, member_index)

    def build_exposure_report(self) -> ExposureReport:
        self._check_loaded()
        if not self._engines.versions:
            raise ForbiddenError("no roster lists this member")
        return self._engines.versions[-1].engine.owner.build_exposure_report()

    def get_session_policy(self) -> SessionPolicy:
        if self._engines.latest_roster is None:
            raise UnavailableError("the node has no roster yet")
        return self._engines.latest_roster.policy.session_policy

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
        """Return the newest `query.limit` matches before `query.cursor`, oldest first.

        A cursor is the ID of a page's oldest session, so later announcements do not shift the next pages.
        """
        if query.id_prefix and not self.find_rows(SessionFilter(limit=1, id_prefix=query.id_prefix)):
            self._check_not_fetching(query.id_prefix)
        selection = dataclasses.replace(self._create_filter(query), roster_versions=roster_versions)
        sessions: list[SessionInfo] = []
        while rows := self.find_rows(selection):
            for row in reversed(rows):
                if len(sessions) == query.limit:
                    return SessionList(sessions[::-1], next_cursor=sessions[-1].id)
                with contextlib.suppress(NotFoundError):  # This node no longer has that roster or its key.
                    sessions.append(self.get_session(row.id.hex()))
            if len(rows) != selection.limit:
                break
            selection = dataclasses.replace(selection, before=rows[0].position)
            await asyncio.sleep(0)
        return SessionList(sessions[::-1], next_cursor=msgspec.UNSET if query.limit is None else None)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        """Return the session's state once it is final, or after `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not self.get_session(session_id).is_final:
                    await self._status_events.setdefault(session_id, asyncio.Event()).wait()
        return self.get_session(session_id)

    def get_outcome(self, session_id: str) -> bytes:
        """Return the certified outcome, which anyone with the roster can verify."""
        outcome = self.earlier_results.read_outcome(session_id)
        return outcome or self._find_version(session_id).engine.owner.get_outcome(session_id)

    async def render_result(self, session_id: str) -> bytes:
        """Return the result as JSON."""
        roster = self.get_roster(session_id)
        return await asyncio.to_thread(render_result, roster, self.get_outcome(session_id))

    async def compute_result(self, session_id: str) -> SessionResult:
        return await asyncio.to_thread(
            compute_result, self.get_roster(session_id), self.get_outcome(session_id)
        )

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

    def _create_filter(self, query: SessionListQuery) -> SessionFilter:
        before = None
        if query.cursor is not None:
            is_id = re.fullmatch("[0-9a-f]{64}", query.cursor)
            if not is_id or not (rows := self.find_rows(SessionFilter(id_prefix=query.cursor))):
                raise InvalidInputError(f"cursor {query.cursor[:80]!r} is not a next_cursor of this node")
            before = rows[0].position
        limit = min(query.limit or _LIST_BATCH_SIZE, _LIST_BATCH_SIZE) + 1
        words = tuple(set(query.search.casefold().split()))
        if query.normalize and query.topic is not None and query.period is not None:
            name = normalize_session_name(query.topic, query.period)
            return SessionFilter(limit, before, query.id_prefix, normalized_name=name, words=words)
        return SessionFilter(limit, before, query.id_prefix, query.topic, query.period, words=words)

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
    return SessionInfo(
        *msgspec.structs.astuple(status),
        roster_version=version.roster.version,
        organizer=version.engine.owner.get_organizer(status.id),
    )
