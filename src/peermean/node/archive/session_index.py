"""Finds sessions in both tiers of the store: by SQL in the archive, and by a scan of the few in the log."""

import math
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace

import msgspec

from peermean.files.periods import has_date_order
from peermean.membership.roster import Roster
from peermean.node.archive.announcement_order import ResultOrigin, sort_by_announcement
from peermean.node.archive.earlier_result_store import SESSION_PREFIX, EarlierSession
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.sessions.registry import SessionRecord
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.statistics.names import normalize_session_name
from peermean.storage.store import Store
from peermean.storage.store_format import StorageError

_record_decoder = msgspec.msgpack.Decoder(SessionRecord)


def read_recent_records(store: Store, roster: Roster, state: str) -> list[SessionRecord]:
    """`state` is `finished` or `unfinished`."""
    return [_record_decoder.decode(store.read(key) or b"") for key in _list_record_keys(store, roster, state)]


def count_recent_results(store: Store, rosters: Iterable[Roster]) -> int:
    """Return how many finished sessions are in the log, without decoding them."""
    finished_count = sum(len(_list_record_keys(store, roster, "finished")) for roster in rosters)
    return finished_count + len(store.list_recent_keys(SESSION_PREFIX))


def _list_record_keys(store: Store, roster: Roster, state: str) -> list[str]:
    return store.list_recent_keys(f"{get_key_prefix(roster)}{state}/")


def create_row(roster: Roster, record: SessionRecord, status: str | None = None) -> SessionRow:
    """A finished session needs no `status`."""
    return SessionRow(
        roster.version,
        record.announced_at,
        record.session_id,
        record.topic,
        record.period,
        status or ("refused" if record.refusal else "done"),
        math.inf if status or record.finished_at is None else record.finished_at,
        normalize_session_name(record.topic, record.period),
    )


def read_recent_earlier_rows(store: Store) -> list[SessionRow]:
    """Return the results of roster versions without this member. They are ordered by their finish time."""
    rows = []
    for key in store.list_recent_keys(SESSION_PREFIX):
        info = msgspec.msgpack.decode(store.read(key) or b"", type=EarlierSession).info
        finished_at, name = info.finished_at or 0.0, normalize_session_name(info.topic, info.period)
        position = info.roster_version, finished_at, bytes.fromhex(info.id)
        rows.append(SessionRow(*position, info.topic, info.period, info.status, finished_at, name))
    return rows


def _get_live_status(version: RosterEngine, record: SessionRecord) -> str | None:
    """Return None once the owner can see that the session is final."""
    is_unreported = record.session_id in version.engine.lifecycle.unreported_ids
    return version.engine.owner.get_status(record.session_id.hex()).status if is_unreported else None


class SessionIndex:
    def __init__(self, engines: EngineGroup, store: Store) -> None:
        self._engines = engines
        self._store = store
        self._origins: dict[bytes, ResultOrigin] = {}
        self._normalized_names: dict[str, str] = {}
        """By the key of each record that was in the log at the last search."""

    def find_rows(self, query: SessionFilter) -> list[SessionRow]:
        """Return the matches, oldest first."""
        rows = {row.id: row for row in self._select_archived_rows(query)}
        rows |= {row.id: row for row in self._list_recent_rows(query.normalized_name) if query.is_match(row)}
        matches = query.sort_and_limit(list(rows.values()))
        is_one_period = query.normalized_name and query == SessionFilter(
            normalized_name=query.normalized_name
        )
        return self._sort_by_announcement(matches) if is_one_period and len(matches) > 1 else matches

    def find_periods(self, query: PeriodRange) -> list[SessionRow]:
        """Return the matches from the earliest period to the latest."""
        archived_rows = self._store.archive.select_periods(query)
        if len(self._filter_visible_rows(archived_rows)) < len(archived_rows):
            archived_rows = self._select_archived_rows(SessionFilter(topic=query.topic))
        rows = query.select_results([*archived_rows, *self._list_recent_rows()])
        has_one_organizer = all(len(version.roster.organizers) == 1 for version in self._engines.versions)
        if has_one_organizer or has_date_order(row.period for row in rows):
            return query.sort_and_limit(rows)
        rows = query.select_results(self.find_rows(SessionFilter(topic=query.topic)))
        return query.limit_rows(self._sort_by_announcement(rows))

    def count_by_status(self) -> Counter[str]:
        archive = self._store.archive
        return Counter(archive.count_sessions()) + Counter(
            row.status
            for row in self._list_recent_rows()
            if not archive.select_sessions(SessionFilter(id_prefix=row.id.hex()))
        )

    def _select_archived_rows(self, query: SessionFilter) -> list[SessionRow]:
        rows = self._store.archive.select_sessions(query)
        visible_rows = self._filter_visible_rows(rows)
        if len(visible_rows) < len(rows) and len(rows) == query.limit:
            return query.sort_and_limit(self._select_archived_rows(replace(query, limit=None)))
        return visible_rows

    def _filter_visible_rows(self, rows: list[SessionRow]) -> list[SessionRow]:
        """Omit the own row of a session that only a fetched copy serves, because their positions differ."""
        running_versions = {item.roster.version for item in self._engines.versions}
        return [
            row
            for row in rows
            if row.roster_version in running_versions
            or row.announced_at == row.finished_at  # The copy's row.
            or self._store.read(SESSION_PREFIX + row.id.hex()) is None
        ]

    def _sort_by_announcement(self, rows: list[SessionRow]) -> list[SessionRow]:
        prefixes = {item.roster.version: get_key_prefix(item.roster) for item in self._engines.versions}
        for row in rows:
            if row.status == "done" and row.id not in self._origins and row.roster_version in prefixes:
                with suppress(StorageError):  # A damaged record must not fail reports on other periods.
                    stored = self._store.read(f"{prefixes[row.roster_version]}finished/{row.id.hex()}")
                    if stored and (record := _record_decoder.decode(stored)).slot_number is not None:
                        self._origins[row.id] = ResultOrigin(
                            record.organizer, record.slot_number, record.has_input
                        )
        return sort_by_announcement(rows, self._origins)

    def _list_recent_rows(self, normalized_name: str | None = None) -> list[SessionRow]:
        """Return at least the rows with `normalized_name`, or all."""
        rows = read_recent_earlier_rows(self._store)
        names: dict[str, str] = {}
        for version in self._engines.versions:
            for state in ("finished", "unfinished"):
                for key in _list_record_keys(self._store, version.roster, state):
                    if name := self._normalized_names.get(key):
                        names[key] = name
                        if normalized_name not in (None, name):
                            continue
                    record = _record_decoder.decode(self._store.read(key) or b"")
                    names[key] = normalize_session_name(record.topic, record.period)
                    if state == "finished" or not self._has_fetched_copy(version, record):
                        rows.append(create_row(version.roster, record, _get_live_status(version, record)))
        self._normalized_names = names
        return rows

    def _has_fetched_copy(self, version: RosterEngine, record: SessionRecord) -> bool:
        """The own record stays unfinished if the neighbors of its superseded `version` have left."""
        key = SESSION_PREFIX + record.session_id.hex()
        return version.transition is not None and self._store.read(key) is not None
