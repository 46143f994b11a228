"""The sessions of a running app. Reads use the latest listing, so they are fast and need no network.

Requests that change an input still ask the gateways, as those of a command do.
"""

import asyncio
import copy
import math
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from peermean.api.documents import SessionInfo, SessionList, SessionListQuery
from peermean.api.light import copy_public_state
from peermean.errors import PeermeanError, UnavailableError
from peermean.light.automatic_inputs import AutomaticLightSessions
from peermean.light.process import LightProcess
from peermean.light.session_queries import MAX_FETCH_COUNT
from peermean.light.state_copies import check_state_copies
from peermean.light.store import COMPLETE_KEY
from peermean.owner.sessions import MemberSessions
from peermean.protocol.status import FINAL_STATUSES, InputStatus
from peermean.session_rows import SessionFilter

EXTRA_LISTED_COUNT = 8
"""A refresh lists the sessions from the oldest unfinished one on, and this many more."""
COPY_CHECK_SECONDS = 60.0
"""Between two checks for another copy of the store, which may have changed an input."""
_LISTING_KEY = "light/listing"
"""The latest listing, for an app that starts offline. Commands do not update it."""
_StoredListing = list[tuple[SessionInfo, float]]
"""Each session's public state and announcement time."""


class CachedSessions(AutomaticLightSessions):
    def __init__(self, process: LightProcess) -> None:
        super().__init__(process)
        self.error: PeermeanError | None = None
        """That of the latest refresh."""
        self.refreshed_at_seconds = -math.inf
        """The monotonic time at which that began."""
        self.status_listeners: list[Callable[[str], None]] = []
        self.has_noticed_copy = False
        self._has_listing = False
        self._has_polled = False
        """False while the listing is that of an earlier run."""
        self._refresh_lock = asyncio.Lock()
        self._refresh_event = asyncio.Event()
        self._checked_at_seconds = -math.inf
        self._statuses: dict[str, str] = {}
        """Those that `status_listeners` know. It is empty while the announcement is missing."""
        self._input_states: dict[str, InputStatus] = {}
        """What an engine has last known of each input. A new engine knows only what the store has."""

    async def refresh_listing(self) -> None:
        """Return after a refresh that began after this call. It sets `error`, and raises none."""
        called_at_seconds = time.monotonic()
        async with self._refresh_lock:
            if self.refreshed_at_seconds > called_at_seconds:
                return
            started_at_seconds = time.monotonic()
            try:
                await self._process.update_roster()
                if checks_copies := started_at_seconds - self._checked_at_seconds > COPY_CHECK_SECONDS:
                    await self._check_state_copies()
                await self._update_sessions(await self._poll_recent_sessions())
                self._has_polled = True
                self._save_listing()
                await self._update_input_states(checks_copies and not self._store.read(COMPLETE_KEY))
                self._checked_at_seconds = started_at_seconds if checks_copies else self._checked_at_seconds
                self.error = None
            except PeermeanError as error:
                self.error = error
                if not self._has_listing and isinstance(error, UnavailableError):
                    await self._load_listing()
            self.refreshed_at_seconds = started_at_seconds
            self._report_changes()
            self._refresh_event.set()
            self._refresh_event = asyncio.Event()

    async def wait_for_refresh(self, timeout_seconds: float | None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._refresh_event.wait()

    def check_refreshed(self) -> None:
        if self.error is not None:
            raise copy.copy(self.error)

    def discard_idle_engines(self) -> None:
        """No operation may be running."""
        if not self.has_queued_requests:
            self._input_states = {
                info.id: info.input_state or "none" for info in self.list_unfinished_sessions()
            }
            self._process.discard_idle_engines()

    def has_session(self, session_id: str) -> bool:
        return session_id in self._listed

    def get_session(self, session_id: str) -> SessionInfo:
        info = super().get_session(session_id)
        if info.is_final or session_id not in self._session_rosters or _is_queued(info):
            return info
        engine, record = self._find_record(session_id)
        if engine.entry.reader.is_register_known(record.session_id):
            state = info.input_state
        elif self._store.read(COMPLETE_KEY) and info.input_state != "pending":
            return info
        else:
            state = self._input_states.get(session_id, "pending")
        return replace(
            info, input_state=state, has_input=info.has_input if state == "pending" else state != "none"
        )

    async def load_period(self, topic: str, period: str) -> None:
        self._check_listing()
        await super().load_period(topic, period)

    async def load_topic(self, topic: str) -> None:
        self._check_listing()

    async def get_session_page(
        self, query: SessionListQuery, roster_versions: tuple[int, ...] | None = None
    ) -> SessionList:
        self._check_listing()
        return await MemberSessions.get_session_page(self, query)

    async def wait_for_session(self, session_id: str, timeout_seconds: float) -> SessionInfo:
        deadline_seconds = time.monotonic() + timeout_seconds
        if session_id not in self._listed:
            await self._find_session(session_id)
        elif self.error is None and session_id not in self._session_rosters:
            with suppress(UnavailableError):  # The listed state lacks only this member's own part.
                await self.load_session(session_id)
        while not (info := self.get_session(session_id)).is_final and time.monotonic() < deadline_seconds:
            await self.wait_for_refresh(deadline_seconds - time.monotonic())
        return info

    async def request_endorsement(self, session_id: str) -> None:
        """Do nothing: the refresh checks for copies, and so does each request before it is stored."""

    async def _check_state_copies(self) -> None:
        if await check_state_copies(self._store, self._gateways, self._rosters):
            self.has_noticed_copy = True

    async def _load_rows(self, query: SessionListQuery) -> None:
        """Do nothing: the listing has them."""

    def _check_listing(self) -> None:
        if not self._has_listing:
            self.check_refreshed()
            raise UnavailableError("the app has not listed the sessions yet; retry")

    def _save_listing(self) -> None:
        times = self._lister.announcement_times
        listing = [
            (copy_public_state(info), times[key])
            for key, info in self._listed.items()
            if key not in self._earlier
        ]
        if (encoded := msgspec.msgpack.encode(listing)) != self._store.read(_LISTING_KEY):
            self._store.write(_LISTING_KEY, encoded)

    async def _load_listing(self) -> None:
        if stored := self._store.read(_LISTING_KEY):
            listing = msgspec.msgpack.decode(stored, type=_StoredListing)
            self._lister.announcement_times |= {info.id: seconds for info, seconds in listing}
            with suppress(PeermeanError):
                await self._update_sessions([info for info, _ in listing])

    async def _poll_recent_sessions(self) -> list[SessionInfo]:
        """Return at least the new and the unfinished sessions, and forget those that the nodes have lost."""
        rows = self.find_rows(SessionFilter())
        unfinished_ids = {key for key, info in self._listed.items() if not info.is_final}
        first_index = next(
            (index for index, row in enumerate(rows) if row.id.hex() in unfinished_ids), len(rows)
        )
        limit = len(rows) - first_index + EXTRA_LISTED_COUNT if self._has_polled else None
        while True:
            page = await self._lister.poll_sessions(SessionListQuery(limit))
            missing_ids = unfinished_ids.difference(info.id for info in page.sessions)
            has_overlap = any(info.id in self._statuses for info in page.sessions[:1])
            if limit is None or not page.has_older or (has_overlap and not missing_ids):
                break
            limit = None
        for session_id in missing_ids:
            del self._listed[session_id]
        return page.sessions

    async def _update_sessions(self, sessions: list[SessionInfo]) -> None:
        """A session appears in its new state only with this member's own part in it."""
        changed = [info for info in reversed(sessions) if self._statuses.get(info.id) not in FINAL_STATUSES]
        for index, info in enumerate(changed):
            try:
                if not info.is_final:
                    await self._load_session(info)
                elif index < MAX_FETCH_COUNT or self._store.read(COMPLETE_KEY):
                    self._add_listed_sessions(await self._load_own_states([info]))
                else:
                    self._add_listed_sessions([info])
            except UnavailableError:  # A missing announcement or outcome must not hide the other sessions.
                has_input = info.id in self._session_rosters and self._find_record(info.id)[1].has_input
                self._listed[info.id] = replace(info, has_input=has_input)
        self._has_listing = True

    async def _update_input_states(self, checks_all: bool) -> None:
        """Ask the holders about the inputs of which the store is not sure."""
        sessions = [info for info in self.list_unfinished_sessions() if not _is_queued(info)]
        if due := [info for info in sessions if checks_all or info.input_state == "pending"]:
            stored = [AutomaticLightSessions.get_session(self, info.id) for info in due]
            self._input_states |= {
                info.id: info.input_state or "none" for info in await self._verify_input_states(stored)
            }

    def _report_changes(self) -> None:
        statuses, self._statuses = (
            self._statuses,
            {
                key: info.status if info.is_final or key in self._session_rosters else ""
                for key, info in self._listed.items()
            },
        )
        for session_id in statuses.keys() | self._statuses.keys():
            if statuses.get(session_id) != self._statuses.get(session_id):
                for listener in self.status_listeners:
                    listener(session_id)


def _is_queued(info: SessionInfo) -> bool:
    return info.latest_request is not None and not info.latest_request.may_switch_off
