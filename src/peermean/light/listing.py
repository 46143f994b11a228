"""Lists the sessions that the gateways report. A claim needs more gateways than can cheat.

Each gateway orders the sessions by their arrival there, and other gateways may answer the next command. So a
cursor is no position in any list: the store keeps which sessions the pages before it have returned.
"""

import logging
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from operator import attrgetter
from statistics import median

import msgspec
from msgspec.structs import replace

from peermean.api.documents import MAX_PAGE_SIZE, SessionInfo, SessionList, SessionListQuery
from peermean.api.light import (
    MAX_LISTED_SESSION_COUNT,
    EarlierListQuery,
    ListedPage,
    ListQuery,
    copy_public_state,
)
from peermean.crypto.hashing import compute_digest
from peermean.errors import InvalidInputError, UnavailableError
from peermean.light.gateways import poll_sources
from peermean.light.process import LightProcess
from peermean.membership.member import Member
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import encode

MAX_CURSOR_COUNT = 16
_CURSOR_KEY = "light/cursors"
_INCOMPLETE_WARNING = (
    "warning: the list may omit sessions of roster version %d or earlier, because only %d of that version's "
    "gateways have answered"
)
_STATUS_RANKS = {"open": 0, "running": 1, "delayed": 1, "refused": 2, "done": 2}
_logger = logging.getLogger(__name__)


class _Cursor(msgspec.Struct, array_like=True, frozen=True):
    listed_ids: frozenset[str]
    started_at: float
    """The Unix time of the first page. The further ones omit the sessions that were announced later."""


class SessionLister:
    def __init__(self, process: LightProcess) -> None:
        self.announcement_times: dict[str, float] = {}
        """Per listed session, in Unix seconds on this host's clock."""
        self._process = process
        self._sources: dict[str, list[Member]] = {}

    async def list_sessions(self, query: SessionListQuery) -> SessionList:
        if query.limit is None and query.cursor is None:
            return SessionList((await self.poll_sessions(query)).sessions)
        cursor = self._read_cursors().get(_compute_cursor_key(query)) if query.cursor else None
        if query.cursor and cursor is None:
            raise InvalidInputError(
                f"cursor {query.cursor[:80]!r} is not a recent next_cursor of this member, with these filters"
            )
        limit, listed_ids = query.limit or MAX_PAGE_SIZE, cursor.listed_ids if cursor else frozenset()
        depth = min(len(listed_ids) + limit, MAX_PAGE_SIZE)
        while True:
            page = await self.poll_sessions(replace(query, limit=depth))
            sessions = [item for item in page.sessions if self._is_after_cursor(item.id, cursor)]
            if len(sessions) >= limit or not page.has_older or depth == MAX_PAGE_SIZE:
                break
            depth = min(2 * depth, MAX_PAGE_SIZE)
        if query.limit is None:
            return SessionList(sessions)
        if not (len(sessions) > limit or (page.has_older and sessions)):
            return SessionList(sessions, next_cursor=None)
        sessions = sessions[-limit:]
        listed_ids = listed_ids.union(item.id for item in sessions)
        next_cursor = _Cursor(listed_ids, cursor.started_at if cursor else time.time())
        self._write_cursor(replace(query, cursor=sessions[0].id), next_cursor)
        return SessionList(sessions, next_cursor=sessions[0].id)

    async def poll_sessions(self, query: SessionListQuery, is_optional: bool = False) -> ListedPage:
        """Merge the newest `query.limit` matches of each gateway. It ignores `query.cursor`.

        A node has no session from before it joined, so the gateways of earlier versions supply those. Few
        of these may still be members, so if too few answer, a list omits their sessions with a warning. With
        `is_optional`, or once `query.id_prefix` has a match, none of their errors is raised.
        """
        rosters = self._process.rosters
        version = rosters.latest.version
        gateways = rosters.list_gateways()
        merged = self._merge_group(gateways, version, await self._poll_group(gateways, query))
        while (version := merged.first_version - 1) and not (
            merged.has_older or query.id_prefix in merged.age_seconds
        ):
            pages: list[ListedPage] = []
            try:
                if len(gateways := await rosters.list_earlier_gateways(version)) <= FAULT_BOUND:
                    break
                pages = await self._poll_group(gateways, query)
                earlier = self._merge_group(gateways, version, pages)
            except UnavailableError:
                if is_optional or (query.id_prefix and merged.sessions):
                    break
                if query.id_prefix or len(pages) > FAULT_BOUND:
                    raise
                _logger.warning(_INCOMPLETE_WARNING, version, len(pages))
                break
            sessions = [item for item in earlier.sessions if item.id not in merged.age_seconds]
            merged = replace(
                earlier,
                sessions=sorted(sessions + merged.sessions, key=attrgetter("roster_version")),
                age_seconds=earlier.age_seconds | merged.age_seconds,
            )
        return merged

    async def poll_earlier_sessions(self) -> list[SessionInfo]:
        """Return the sessions from before this member joined that more gateways have than can cheat."""
        gateways = self._process.rosters.list_gateways()
        fetches = [
            partial(self._fetch_sessions, item, SessionListQuery(), EarlierListQuery) for item in gateways
        ]
        pages = await poll_sources(fetches, list_claims, awaits_all=True)
        if len(pages) <= FAULT_BOUND:
            raise UnavailableError(f"only {len(pages)} gateways have listed the earlier sessions; retry")
        return merge_pages(pages).sessions

    def list_sources(self, session_id: bytes) -> list[Member]:
        """Return the gateways that have listed the session, or else the current ones."""
        return self._sources.get(session_id.hex()) or self._process.rosters.list_gateways()

    async def _poll_group(self, gateways: list[Member], query: SessionListQuery) -> list[ListedPage]:
        fetches = [partial(self._fetch_sessions, item, query) for item in gateways]
        return await poll_sources(fetches, list_claims, awaits_all=True)

    def _merge_group(self, gateways: list[Member], version: int, pages: list[ListedPage]) -> ListedPage:
        """At most `FAULT_BOUND` of one version's gateways cheat, so each version's are merged separately.

        They were members in `version`, so a later `first_version` excuses no missing session of it.
        """
        if len(pages) <= FAULT_BOUND:
            self._process.rosters.check_not_refused()
            raise UnavailableError(f"only {len(pages)} gateways have listed their sessions; retry")
        pages = [replace(page, first_version=min(page.first_version, version)) for page in pages]
        merged, now_seconds = merge_pages(pages), time.time()
        for session_id, age_seconds in merged.age_seconds.items():
            self.announcement_times.setdefault(session_id, now_seconds - age_seconds)
            self._sources.setdefault(session_id, gateways)
        return merged

    async def _fetch_sessions(
        self,
        gateway: Member,
        query: SessionListQuery,
        query_type: type[ListQuery | EarlierListQuery] = ListQuery,
    ) -> ListedPage | None:
        """Follow the cursors of `gateway`, which are valid only there."""
        sessions, ages, limit = list[SessionInfo](), dict[str, float](), query.limit or MAX_PAGE_SIZE
        while True:
            selection = replace(
                query,
                limit=min(limit - len(sessions), MAX_LISTED_SESSION_COUNT),
                cursor=sessions[0].id if sessions else None,
            )
            page = await self._process.gateways.query_gateway(gateway, query_type(selection), ListedPage)
            if page is None:
                return None
            sessions[:0] = page.sessions
            ages |= page.age_seconds
            if not (page.has_older and page.sessions) or len(sessions) >= limit:
                return replace(page, sessions=sessions, age_seconds=ages)

    def _is_after_cursor(self, session_id: str, cursor: _Cursor | None) -> bool:
        return cursor is None or not (
            session_id in cursor.listed_ids or self.announcement_times[session_id] > cursor.started_at
        )

    def _read_cursors(self) -> dict[bytes, _Cursor]:
        stored = self._process.store.read(_CURSOR_KEY)
        return msgspec.msgpack.decode(stored, type=dict[bytes, _Cursor]) if stored else {}

    def _write_cursor(self, query: SessionListQuery, cursor: _Cursor) -> None:
        key = _compute_cursor_key(query)
        items = [*(item for item in self._read_cursors().items() if item[0] != key), (key, cursor)]
        self._process.store.write(_CURSOR_KEY, encode(dict(items[-MAX_CURSOR_COUNT:])))


def list_claims(page: ListedPage) -> set[tuple[object, ...]]:
    """Return the part of `page` that is equal on honest gateways once they have caught up."""
    return {(*_get_identity(item), item.is_final) for item in page.sessions} | {(page.first_version,)}


def merge_pages(pages: Sequence[ListedPage]) -> ListedPage:
    """Return each session that an honest gateway lists, in a state and with an age that one has reached.

    Raise UnavailableError if `pages` are too few to tell a hidden session from an invented one. The result is
    complete from its `first_version` on.
    """
    claims: defaultdict[tuple[object, ...], dict[int, tuple[int, SessionInfo]]] = defaultdict(dict)
    for page_index, page in enumerate(pages):
        for age, item in enumerate(reversed(page.sessions)):
            claims[_get_identity(item)][page_index] = age, item
    agreed = [items for items in claims.values() if len(items) > FAULT_BOUND]
    first_version = sorted(page.first_version for page in pages)[: 2 * FAULT_BOUND + 1][-1]
    disputed = (item for items in claims.values() if len(items) <= FAULT_BOUND for _, item in items.values())
    older_count = sum(page.has_older for page in pages)
    if len(pages) <= 2 * FAULT_BOUND and any(
        older_count or item.roster_version >= first_version  # With older ones, no earlier gateway is asked.
        for item in disputed
    ):
        raise UnavailableError(
            f"only {len(pages)} gateways have listed their sessions, and they differ; retry"
        )
    agreed.sort(key=lambda items: -median(age for age, _ in items.values()))
    sessions = [_select_state([item for _, item in items.values()]) for items in agreed]
    ages = {
        session.id: sorted(pages[index].age_seconds.get(session.id, 0.0) for index in items)[-1 - FAULT_BOUND]
        for session, items in zip(sessions, agreed, strict=True)
    }
    return ListedPage(
        sessions, older_count > (FAULT_BOUND if len(pages) > 2 * FAULT_BOUND else 0), ages, first_version
    )


def _compute_cursor_key(query: SessionListQuery) -> bytes:
    return compute_digest("list cursor", replace(query, limit=None))


def _get_identity(session: SessionInfo) -> tuple[object, ...]:
    return session.id, session.topic, session.period, session.roster_version, session.organizer


def _select_state(states: list[SessionInfo]) -> SessionInfo:
    rank = sorted((_STATUS_RANKS[item.status] for item in states), reverse=True)[FAULT_BOUND]
    candidates = [item for item in states if _STATUS_RANKS[item.status] == rank]
    statuses = [item.status for item in candidates]
    if rank == _STATUS_RANKS["done"] and max(map(statuses.count, statuses)) <= FAULT_BOUND:
        return copy_public_state(replace(candidates[0], status="running", finished_at=None))
    if rank == _STATUS_RANKS["done"]:
        candidates = [item for item in candidates if statuses.count(item.status) > FAULT_BOUND]
    verdicts = [(item.status, item.reason) for item in candidates]
    verdict = max(verdicts, key=verdicts.count)
    return copy_public_state(candidates[verdicts.index(verdict)], verdicts.count(verdict) > FAULT_BOUND)
