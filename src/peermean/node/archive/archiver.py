"""Decides which keys move from the store's log to its archive, and when (journal/archive.md).

The store reads both tiers alike, so these choices affect only size and speed, unless a reader uses
`list_recent_keys`. The first pass over the store of an earlier release is its migration.
"""

import asyncio
import logging
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import cycle
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.node.archive import archive_tables
from peermean.node.archive.earlier_result_store import OUTCOME_PREFIX, SESSION_PREFIX, SPEC_PREFIX
from peermean.node.archive.session_index import (
    count_recent_results,
    create_row,
    read_recent_earlier_rows,
    read_recent_records,
)
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.protocol.proposals.storage import PROPOSAL_KEY_PREFIXES
from peermean.protocol.sessions.history import HISTORY_PREFIX
from peermean.protocol.sessions.registry import get_announcement_key
from peermean.protocol.sessions.repeats import FILTER_PREFIX, SUMMARY_PREFIX, get_filter_key
from peermean.session_rows import SessionRow
from peermean.statistics.repeats.repeat_filter import RepeatFilter, decode_filter
from peermean.storage.archive_file import ArchivedValue
from peermean.storage.store import Store
from peermean.storage.store_format import CorruptionError, StorageError

RETAINED_SESSION_COUNT = 40
"""The newest finished sessions stay in the log, because the next ones read their histories."""
MIN_BATCH_SESSION_COUNT = 8
MAX_RETAINED_SESSION_COUNT = 120
"""Up to this backlog, a pass moves only one batch, which barely delays sessions that start meanwhile."""
MAX_BUSY_SESSION_COUNT = 160
"""A larger backlog is reduced while sessions run, so that sustained load never meets one long pass."""
MAX_DEFERRED_PASS_COUNT = 60
"""Running sessions go first, unless they leave no gap for this many intervals."""
MAX_COMMIT_BYTES = 4_000_000
MAX_COMMIT_KEY_COUNT = 500
INTERVAL_SECONDS = 5.0
SMALL_ARCHIVE_BYTES = 20_000_000
"""Such an archive is also verified after each start, which takes 0.1 CPU-seconds."""
VERIFICATION_INTERVAL_SECONDS = 7 * 86_400
VERIFICATION_MIN_UPTIME_SECONDS = 600

_VERIFICATION_TIME_KEY = "node/archive-verified-at"
_SHARED_PREFIXES = (
    LOCK_PREFIX,
    "node/checked-files/",
    "node/approved-terms/",
    "node/withdrawn-periods/",
    "webhook/",
)
_ROSTER_PREFIXES = ("submission/", "announced-spec/", "period/", "result-count/", "counted-versions/list/")
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")

logger = logging.getLogger(__name__)


class _Move(NamedTuple):
    key: str
    series: int | None = None
    list_arrays: archive_tables.ArrayLister | None = None
    session: SessionRow | None = None


class Archiver:
    """`error` describes the latest failure. The log keeps the values until a pass succeeds."""

    def __init__(self, store: Store) -> None:
        self.error: str | None = None
        self._store = store
        self._start_seconds = time.monotonic()
        self._is_first_pass = True
        self._follows_damage = bool(store.list_lost_keys(""))

    async def run(self, list_rosters: Callable[[], Sequence[Roster]], is_busy: Callable[[], bool]) -> None:
        """Verify, repair and extend the archive until cancelled."""
        while True:
            for _ in range(MAX_DEFERRED_PASS_COUNT):
                with self._record_errors():
                    await self.rebuild_lost_filters()
                await asyncio.sleep(INTERVAL_SECONDS)
                if self._store.archive.files.needs_repair:  # Reads answer 503 meanwhile.
                    with self._record_errors():
                        await self._repair_archive()
                if (
                    not is_busy()
                    or count_recent_results(self._store, list_rosters()) > MAX_BUSY_SESSION_COUNT
                ):
                    break
            with self._record_errors():
                await self._repair_archive()
                rosters = list_rosters()
                remaining_count = count_recent_results(self._store, rosters) - MIN_BATCH_SESSION_COUNT
                await self.archive_sessions(
                    rosters, min(max(remaining_count, RETAINED_SESSION_COUNT), MAX_RETAINED_SESSION_COUNT)
                )
                self.error = None

    async def archive_sessions(
        self, rosters: Sequence[Roster], retained_count: int = RETAINED_SESSION_COUNT
    ) -> None:
        values: dict[str, ArchivedValue] = {}
        size = 0
        for move in self._plan_moves(rosters, retained_count):
            if (value := self._store.read(move.key)) is not None:
                tables = archive_tables.locate_tables(value, move.list_arrays) if move.list_arrays else ()
                values[move.key] = ArchivedValue(value, move.series, move.session, tables)
                size += len(value)
            if size > MAX_COMMIT_BYTES or len(values) >= MAX_COMMIT_KEY_COUNT:
                await self._commit_values(values)
                values, size = {}, 0
        await self._commit_values(values)

    async def rebuild_lost_filters(self) -> None:
        """Distribute the archived summaries that no intact filter has. It must not overlap a pass."""
        store = self._store
        if not (lost_keys := store.list_lost_keys(FILTER_PREFIX)):
            return
        intact_keys = store.list_keys(FILTER_PREFIX)
        summary_keys = set(store.list_keys(SUMMARY_PREFIX)).difference(store.list_recent_keys(SUMMARY_PREFIX))
        for key in intact_keys:
            summary_keys.difference_update(decode_filter(store.read(key) or b"").summary_keys)
            await asyncio.sleep(0)
        filters = {key: RepeatFilter() for key in lost_keys}
        for key, repeat_filter in zip(sorted(summary_keys), cycle(filters.values())):
            repeat_filter.add_summary(key, store.read(key) or b"")
            await asyncio.sleep(0)
        for key, repeat_filter in filters.items():
            repeat_filter.is_full |= key < max(lost_keys + intact_keys)  # A search ends at any other.
            store.write(key, encode(repeat_filter))
        store.call_when_durable(lambda: None)  # A backup fails until this commit.

    @contextmanager
    def _record_errors(self) -> Iterator[None]:
        try:
            yield
        except CorruptionError:
            raise
        except StorageError as error:
            if self.error is None:
                logger.warning("cannot archive finished sessions", extra={"error": str(error)})
            self.error = f"cannot archive finished sessions: {error}"

    async def _commit_values(self, values: dict[str, ArchivedValue]) -> None:
        """A summary enters a stored filter in the transaction in which it leaves the log."""
        summaries = {key: item.value or b"" for key, item in values.items() if key.startswith(SUMMARY_PREFIX)}
        filters = self._extend_filters(summaries) if summaries else {}
        await self._store.archive_values(values)
        for number, repeat_filter in filters.items():
            self._store.write(get_filter_key(number), encode(repeat_filter))

    def _extend_filters(self, summaries: dict[str, bytes]) -> dict[int, RepeatFilter]:
        """Return the changed filters by number. A lost one awaits `rebuild_lost_filters`."""
        store, filters = self._store, {}
        last_key = max(
            [get_filter_key(0), *store.list_recent_keys(FILTER_PREFIX), *store.list_lost_keys(FILTER_PREFIX)]
        )
        number, stored = int(last_key.removeprefix(FILTER_PREFIX)), store.read(last_key)
        last = decode_filter(stored) if stored else RepeatFilter(is_full=bool(store.list_lost_keys(last_key)))
        for key, summary in summaries.items():
            if last.is_full:
                number, last = number + 1, RepeatFilter()
            last.add_summary(key, summary)
            filters[number] = last
        return filters

    async def _repair_archive(self) -> None:
        store, uptime_seconds = self._store, time.monotonic() - self._start_seconds
        age_seconds = abs(time.time() - int(store.read(_VERIFICATION_TIME_KEY) or 0))
        is_due = (
            age_seconds > VERIFICATION_INTERVAL_SECONDS and uptime_seconds > VERIFICATION_MIN_UPTIME_SECONDS
        )
        if self._is_first_pass and not is_due:
            await store.repair_archive(
                self._follows_damage or store.archive.measure_size() <= SMALL_ARCHIVE_BYTES
            )
        else:
            await store.repair_archive(is_due)
        self._is_first_pass = False
        if is_due:
            store.write(_VERIFICATION_TIME_KEY, b"%d" % time.time())

    def _plan_moves(self, rosters: Sequence[Roster], retained_count: int) -> list[_Move]:
        """Sessions move in the order of their results, so that neighbors in a series are similar."""
        store = self._store
        if retained_count and count_recent_results(store, rosters) < retained_count + MIN_BATCH_SESSION_COUNT:
            return []
        sessions = self._list_sessions(rosters)
        rows = sorted(sessions, key=lambda row: row.finished_at)[: len(sessions) - retained_count]
        keys_by_id: dict[str, list[str]] = {row.id.hex(): [] for row in sessions}
        prefixes, other_keys = list(_SHARED_PREFIXES), list[str]()
        for roster in rosters:
            prefixes += [get_key_prefix(roster) + prefix for prefix in _ROSTER_PREFIXES]
            unfinished = read_recent_records(store, roster, "unfinished")
            keys_by_id |= {record.session_id.hex(): [] for record in unfinished}
        for key in (key for prefix in prefixes for key in store.list_recent_keys(prefix)):
            if not key.startswith(PROPOSAL_KEY_PREFIXES):
                *_, session_id = "", *_DIGEST_PATTERN.findall(key)
                keys_by_id.get(session_id, other_keys).append(key)
        moves = []
        for row in rows:
            moves += _plan_session(row, *sessions[row])
            moves += [_plan_move(key, row.topic) for key in keys_by_id[row.id.hex()]]
        last_filter_keys = store.list_recent_keys(FILTER_PREFIX)[-1:]
        return moves + [_plan_move(key, "") for key in other_keys if key not in last_filter_keys]

    def _list_sessions(self, rosters: Sequence[Roster]) -> dict[SessionRow, tuple[list[str], int | None]]:
        """Return the arguments of `_plan_session` for each finished session in the log."""
        sessions: dict[SessionRow, tuple[list[str], int | None]] = {
            row: ([prefix + row.id.hex() for prefix in (SPEC_PREFIX, OUTCOME_PREFIX, SESSION_PREFIX)], None)
            for row in read_recent_earlier_rows(self._store)
        }
        for roster in rosters:
            prefix = get_key_prefix(roster)
            for record in read_recent_records(self._store, roster, "finished"):
                session_id = record.session_id.hex()
                names = get_announcement_key(record), f"outcome/{session_id}", f"finished/{session_id}"
                sessions[create_row(roster, record)] = [prefix + name for name in names], record.slot_number
        return sessions


def _plan_session(row: SessionRow, keys: Sequence[str], slot_number: int | None) -> list[_Move]:
    spec_key, outcome_key, record_key = keys
    # A compact outcome shares its certificate with its slot, and a whole one its catalog with its topic.
    outcome_series = (
        ("outcome", row.topic) if slot_number is None else ("slot", f"{row.roster_version}/{slot_number}")
    )
    # The record follows the other two, because only a record in the log leads a later pass to them.
    return [
        _Move(spec_key, _compute_series("announcement", row.topic)),
        _Move(outcome_key, _compute_series(*outcome_series), archive_tables.list_outcome_arrays),
        _Move(record_key, session=row),
    ]


def _plan_move(key: str, topic: str) -> _Move:
    if key.startswith(HISTORY_PREFIX):
        return _Move(key, _compute_series("history", key.split("/")[2]), archive_tables.list_history_arrays)
    if key.startswith(SUMMARY_PREFIX):
        return _Move(key, _compute_series("summary", topic), archive_tables.list_summary_arrays)
    if "/submission/" in key:
        return _Move(key, _compute_series("submission", topic), archive_tables.list_submission_arrays)
    return _Move(key)


def _compute_series(kind: str, name: str) -> int:
    return int.from_bytes(compute_digest("series", kind, name)[:7])
