"""Decides which keys move from the store's log to its archive, and when (journal/archive.md).

The store reads both tiers alike, so these choices affect only size and speed. The first pass over the store
of an earlier release is its migration.
"""

import asyncio
import logging
import re
from collections.abc import Callable, Sequence
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.node.earlier_result_store import OUTCOME_PREFIX, SESSION_PREFIX, SPEC_PREFIX
from peermean.node.host import get_key_prefix
from peermean.node.session_index import (
    count_recent_results,
    create_row,
    read_recent_earlier_rows,
    read_recent_records,
)
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.protocol.sessions.history import HISTORY_PREFIX
from peermean.protocol.sessions.outcome_store import COMPACT_MARKER
from peermean.protocol.sessions.registry import get_announcement_key
from peermean.storage.archive_file import ArchivedValue
from peermean.storage.session_table import SessionRow
from peermean.storage.store import Store
from peermean.storage.store_format import CorruptionError, StorageError

RETAINED_SESSION_COUNT = 40
"""The newest finished sessions stay in the log, because the next ones read their histories."""
MIN_BATCH_SESSION_COUNT = 8
MAX_DEFERRED_PASS_COUNT = 60
"""Running sessions go first, unless they leave no gap for this many intervals."""
MAX_COMMIT_BYTES = 4_000_000
MAX_COMMIT_KEY_COUNT = 500
INTERVAL_SECONDS = 5.0

_SHARED_PREFIXES = (LOCK_PREFIX, "node/checked-files/", "node/approved-terms/", "webhook/")
_ROSTER_PREFIXES = ("submission/", "announced-spec/", "period/", "result-count/")
_SUMMARY_PREFIX = f"{LOCK_PREFIX}summary/"
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")

logger = logging.getLogger(__name__)


class _Move(NamedTuple):
    key: str
    series: int | None = None
    session: SessionRow | None = None


class Archiver:
    """`error` describes the latest failure. The log keeps the values until a pass succeeds."""

    def __init__(self, store: Store) -> None:
        self.error: str | None = None
        self._store = store

    async def run(self, list_rosters: Callable[[], Sequence[Roster]], is_busy: Callable[[], bool]) -> None:
        """Verify the archive once, and then repair and extend it until cancelled."""
        is_verified = False
        while True:
            for _ in range(MAX_DEFERRED_PASS_COUNT):
                await asyncio.sleep(INTERVAL_SECONDS)
                if not is_busy():
                    break
            try:
                await self._store.repair_archive(verifies_files=not is_verified)
                is_verified = True
                await self.archive_sessions(list_rosters())
                self.error = None
            except CorruptionError:
                raise
            except StorageError as error:
                if self.error is None:
                    logger.warning("cannot archive finished sessions", extra={"error": str(error)})
                self.error = f"cannot archive finished sessions: {error}"

    async def archive_sessions(
        self, rosters: Sequence[Roster], retained_count: int = RETAINED_SESSION_COUNT
    ) -> None:
        values: dict[str, ArchivedValue] = {}
        size = 0
        for move in self._plan_moves(rosters, retained_count):
            if (value := self._store.read(move.key)) is not None:
                # What is left in a compact outcome resembles no earlier one.
                series = None if value.startswith(COMPACT_MARKER) else move.series
                values[move.key] = ArchivedValue(value, series, move.session)
                size += len(value)
            if size > MAX_COMMIT_BYTES or len(values) >= MAX_COMMIT_KEY_COUNT:
                await self._store.archive_values(values)
                values, size = {}, 0
        await self._store.archive_values(values)

    def _plan_moves(self, rosters: Sequence[Roster], retained_count: int) -> list[_Move]:
        """Sessions move in the order of their results, so that neighbors in a series are similar."""
        store = self._store
        if retained_count and count_recent_results(store, rosters) < retained_count + MIN_BATCH_SESSION_COUNT:
            return []
        sessions = self._plan_sessions(rosters)
        rows = sorted(sessions, key=lambda row: row.finished_at)[: len(sessions) - retained_count]
        moves_by_id = {row.id.hex(): moves for row, moves in sessions.items()}
        topics = {row.id.hex(): row.topic for row in sessions}
        prefixes, other_moves = list(_SHARED_PREFIXES), list[_Move]()
        for roster in rosters:
            prefixes += [get_key_prefix(roster) + prefix for prefix in _ROSTER_PREFIXES]
            unfinished = read_recent_records(store, roster, "unfinished")
            moves_by_id |= {record.session_id.hex(): [] for record in unfinished}
        for key in (key for prefix in prefixes for key in store.list_recent_keys(prefix)):
            *_, session_id = "", *_DIGEST_PATTERN.findall(key)
            series = None
            if key.startswith(HISTORY_PREFIX):
                series = _compute_series("history", key.split("/")[2])
            elif key.startswith(_SUMMARY_PREFIX):  # Most of a summary is the hashes of its lanes.
                series = _compute_series("summary", topics.get(session_id, ""))
            moves_by_id.get(session_id, other_moves).append(_Move(key, series))
        return [move for row in rows for move in sessions[row]] + other_moves

    def _plan_sessions(self, rosters: Sequence[Roster]) -> dict[SessionRow, list[_Move]]:
        keys = {
            row: [prefix + row.id.hex() for prefix in (SPEC_PREFIX, OUTCOME_PREFIX, SESSION_PREFIX)]
            for row in read_recent_earlier_rows(self._store)
        }
        for roster in rosters:
            for record in read_recent_records(self._store, roster, "finished"):
                session_id = record.session_id.hex()
                names = get_announcement_key(record), f"outcome/{session_id}", f"finished/{session_id}"
                keys[create_row(roster, record)] = [get_key_prefix(roster) + name for name in names]
        # The record follows the other two, because only a record in the log leads a later pass to them.
        return {
            row: [
                _Move(spec_key, _compute_series("announcement", row.topic)),
                _Move(outcome_key, _compute_series("outcome", row.topic)),
                _Move(record_key, session=row),
            ]
            for row, (spec_key, outcome_key, record_key) in keys.items()
        }


def _compute_series(kind: str, topic: str) -> int:
    return int.from_bytes(compute_digest("series", kind, topic)[:7])
