"""The interface between the owner's features and a member's sessions.

A node has all its sessions. A light member asks its gateways for them, so a reader awaits one of the `load_`
methods before it calls the synchronous ones. Methods raise the classes of `peermean.errors`.
"""

import asyncio
import contextlib
import dataclasses
import re
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Protocol, TypeVar

import msgspec

from peermean.api.documents import SessionInfo, SessionList, SessionListQuery, SubmissionReceipt
from peermean.errors import InvalidInputError, NotFoundError
from peermean.files.costs.approved_terms import Upload
from peermean.files.costs.file_records import RecordStore
from peermean.files.previews import SubmissionPreview
from peermean.membership.roster import Roster
from peermean.owner.inputs import InputRequest
from peermean.protocol.sessions.outcome import compute_result, render_result
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.names import normalize_session_name
from peermean.statistics.repeats.exposure_report import ExposureReport
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_LIST_BATCH_SIZE = 200
"""A loop over the stored sessions yields to the event loop after this many."""

T = TypeVar("T")


class MemberStore(RecordStore, Protocol):
    """The part of a node's `Store` that a light member's has too."""

    def delete_prefix(self, prefix: str) -> None: ...

    def list_recent_keys(self, prefix: str) -> list[str]: ...

    def list_lost_keys(self, prefix: str) -> list[str]: ...


class MemberSessions(Protocol):
    @property
    def store(self) -> MemberStore: ...

    async def load_session(self, session_id: str) -> None:
        """Make the session readable, with its outcome if it is final."""
        return

    async def load_period(self, topic: str, period: str) -> None:
        """Load each session of `topic` and `period`, in any spelling."""
        return

    async def load_topic(self, topic: str) -> None:
        """Make the sessions of `topic` known to `find_rows`, `find_periods` and `get_session`."""
        return

    async def fetch_spec(self, session_id: str) -> SessionSpec:
        """Like `get_spec`, but the session need not be loaded."""
        return self.get_spec(session_id)

    def get_session(self, session_id: str) -> SessionInfo: ...

    def get_spec(self, session_id: str) -> SessionSpec: ...

    def get_roster(self, session_id: str) -> Roster: ...

    def get_organizer(self, session_id: str) -> str: ...

    def get_outcome(self, session_id: str) -> bytes:
        """Return the certified outcome, which anyone with the roster can verify."""

    def get_submission(self, session_id: str) -> Submission:
        """Raise NotFoundError if this member has no input to the session."""

    def find_rows(self, query: SessionFilter) -> list[SessionRow]: ...

    def find_periods(self, query: PeriodRange) -> list[SessionRow]: ...

    def build_exposure_report(self) -> ExposureReport: ...

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        """Return the session's state once it is final, or after `timeout_seconds`."""

    async def compute_contribution(self, session_id: str) -> ContributionReport: ...

    async def submit_input(
        self, upload: Upload, allow_repeat: bool, request: InputRequest
    ) -> SubmissionReceipt: ...

    async def preview_file(self, upload: Upload, allow_repeat: bool) -> SubmissionPreview:
        """Raise what `submit_input` would, and submit nothing."""

    async def withdraw_input(self, session_id: str, request: InputRequest) -> SessionInfo: ...

    async def wait_until_durable(self) -> None:
        """Return once all earlier writes to `store` are durable."""

    async def run_isolated(self, call: Callable[[], T]) -> T:
        """Run the picklable `call` beside the event loop. A node limits its time and memory."""

    async def get_session_page(
        self, query: SessionListQuery, roster_versions: tuple[int, ...] | None = None
    ) -> SessionList:
        """Return the newest `query.limit` matches before `query.cursor`, oldest first.

        A cursor is the ID of a page's oldest session, so later announcements do not shift the next pages.
        """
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

    async def render_result(self, session_id: str) -> bytes:
        """Return the result as JSON."""
        roster = self.get_roster(session_id)
        return await asyncio.to_thread(render_result, roster, self.get_outcome(session_id))

    async def compute_result(self, session_id: str) -> SessionResult:
        return await asyncio.to_thread(
            compute_result, self.get_roster(session_id), self.get_outcome(session_id)
        )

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


def format_close_time(closes_at: float | None) -> str | None:
    """Return the value of `SessionInfo.closes_at` for the Unix time `closes_at`."""
    with contextlib.suppress(OverflowError, OSError, ValueError):  # An organizer can announce any number.
        return None if closes_at is None else datetime.fromtimestamp(closes_at, UTC).isoformat()
    return None
