"""Each topic's history: summaries of its results, from which later sessions derive their bands.

An admission names the history of each session with its digest, and voters check that it is their
newest (`chain.eligibility`). It also names the concurrent histories, from which no later one derives yet.
`history_exchange` fetches those that a member lacks.

All roster versions share the stored records. A version neither uses nor serves those of a later one, from
which some of its members may have been removed.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.frozen import LAST_FROZEN_VERSION
from peermean.frozen.histories import is_version2_history
from peermean.frozen.histories import merge_histories as merge_frozen_histories
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import (
    encode,
)
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.participant import MAX_HISTORY_COUNT
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.statistics.names import normalize_name
from peermean.statistics.protected.history_merging import merge_histories

MAX_DEFERRED_COUNT = MAX_SESSION_COUNT
"""Each deferred record holds a layout. The records of one batch fit, so they do not delay its results."""
HISTORY_PREFIX = f"{LOCK_PREFIX}history/"
_DEFERRED_PREFIX = "deferred-history/"
_MIGRATED_KEY = "history-indexes-migrated"


class HistoryRank(msgspec.Struct, array_like=True, frozen=True):
    """Every member orders a topic's sessions alike, whenever it learns of them. The default is no history."""

    generation: int = 0
    """One more than that of the session's own history."""
    sequence: int = 0
    session_id: bytes = b""
    roster_version: int = 0
    """It is 0, and `parent_ids` is empty, for the outcome formats before 4."""
    parent_ids: tuple[bytes, ...] = ()
    """The sessions whose histories this one derives from."""

    @property
    def sort_key(self) -> tuple[int, int, int, bytes]:
        return self.roster_version, self.generation, self.sequence, self.session_id


class HistoryRecord(msgspec.Struct, array_like=True, frozen=True):
    rank: HistoryRank = HistoryRank()
    summary: bytes = b""


class _DeferredHistory(NamedTuple):
    topic: str
    topic_digest: bytes
    rank: HistoryRank
    summarize: Callable[[], bytes]


class HistoryStore:
    def __init__(self, host: Host, roster_version: int) -> None:
        self.listeners: list[Callable[[str], None]] = []
        """Each is called with the topic of a deferred record that has been written."""
        self.add_prices: Callable[[HistoryRecord], bytes] = lambda record: record.summary
        """Returns the summary of a record of outcome format 2, with the prices of that outcome."""
        self._host = host
        self._roster_version = roster_version
        self._deferred: dict[bytes, _DeferredHistory] = {}

    def migrate_indexes(self, is_own_session: Callable[[bytes], bool]) -> None:
        """Hide each topic's index of release 0.3.0 from earlier versions if it names an own session."""
        if self._roster_version == 1 or self._host.read(_MIGRATED_KEY):
            return
        for key in self._host.list_keys(HISTORY_PREFIX):
            if key.endswith("/latest"):
                topic_digest = bytes.fromhex(key.split("/")[-2])
                for rank in self._read_stored_ranks(topic_digest, 0):
                    if is_own_session(rank.session_id):
                        self._host.write(key, b"")
                        # Otherwise a late result of an earlier version would outrank and displace it.
                        versioned_rank = msgspec.structs.replace(rank, roster_version=self._roster_version)
                        self.update_latest_ranks(topic_digest, versioned_rank)
        self._host.write(_MIGRATED_KEY, b"1")

    def get_latest_id(self, topic: str) -> bytes:
        return next(iter(self.list_latest_ids(topic)), b"")

    def list_latest_ids(self, topic: str) -> list[bytes]:
        """Return the newest history's session, followed by the concurrent ones."""
        return [rank.session_id for rank in self.list_latest_ranks(compute_topic_digest(topic))]

    def read_history(self, topic: str, session_id: bytes, summary_digest: bytes = b"") -> HistoryRecord:
        """Return the record of `session_id`, or an empty one. By default it is this member's own."""
        return self.read_record(compute_topic_digest(topic), session_id, summary_digest) or HistoryRecord()

    def read_complete_summary(self, topic: str, session_id: bytes) -> bytes:
        """Return the summary that this member proposes. Unlike a stored one of 0.2.0, it has the prices."""
        return self._complete_record(self.read_history(topic, session_id)).summary

    def _complete_record(self, record: HistoryRecord) -> HistoryRecord:
        if record.rank.roster_version or not is_version2_history(record.summary):
            return record
        return HistoryRecord(record.rank, self.add_prices(record))

    def has_history(self, topic: str, session_id: bytes, summary_digest: bytes) -> bool:
        return self.read_history(topic, session_id, summary_digest).rank.session_id == session_id

    def add_history(self, topic: str, record: HistoryRecord) -> None:
        self._write_own_record(compute_topic_digest(topic), record)

    def defer_history(self, topic: str, rank: HistoryRank, summarize: Callable[[], bytes]) -> None:
        """Add a record that is computed when it is first read, or by `write_deferred_history`.

        After a crash, the caller must add each record of `list_interrupted_ids` again.
        """
        self._deferred[rank.session_id] = _DeferredHistory(
            topic, compute_topic_digest(topic), rank, summarize
        )
        self._host.write(_DEFERRED_PREFIX + rank.session_id.hex(), b"1")
        if len(self._deferred) > MAX_DEFERRED_COUNT:
            self.write_deferred_history(next(iter(self._deferred)))

    def list_interrupted_ids(self) -> list[bytes]:
        keys = self._host.list_keys(_DEFERRED_PREFIX)
        session_ids = (bytes.fromhex(key.removeprefix(_DEFERRED_PREFIX)) for key in keys)
        return [session_id for session_id in session_ids if session_id not in self._deferred]

    def write_deferred_history(self, session_id: bytes) -> None:
        if item := self._deferred.pop(session_id, None):
            self._write_own_record(item.topic_digest, HistoryRecord(item.rank, item.summarize()))
            self._host.delete_prefix(_DEFERRED_PREFIX + session_id.hex())
            for listener in self.listeners:
                listener(item.topic)

    def write_deferred_histories(self) -> None:
        for session_id in list(self._deferred):
            self.write_deferred_history(session_id)

    def add_fetched_record(self, topic_digest: bytes, record: HistoryRecord) -> None:
        session_id = record.rank.session_id
        if (own := self.read_record(topic_digest, session_id)) and own.summary != record.summary:
            # Stored outcomes may refer to this member's own summary, so that stays.
            key = _get_key(topic_digest, session_id, compute_summary_digest(record.summary))
            self._host.write(key, encode(record))
        else:
            self._write_record(topic_digest, record)

    def read_record(
        self, topic_digest: bytes, session_id: bytes, summary_digest: bytes = b""
    ) -> HistoryRecord | None:
        self.write_deferred_history(session_id)
        for key_digest in dict.fromkeys((b"", summary_digest)) if session_id else ():
            if stored := self._host.read(_get_key(topic_digest, session_id, key_digest)):
                record = msgspec.msgpack.decode(stored, type=HistoryRecord)
                if summary_digest and summary_digest != compute_summary_digest(record.summary):
                    record = self._complete_record(record)
                    if summary_digest != compute_summary_digest(record.summary):
                        continue
                return record if record.rank.roster_version <= self._roster_version else None
        return None

    def list_latest_ranks(self, topic_digest: bytes) -> list[HistoryRank]:
        ranks = [item.rank for item in self._deferred.values() if item.topic_digest == topic_digest]
        return _select_latest_ranks([*self._read_stored_ranks(topic_digest, self._roster_version), *ranks])

    def update_latest_ranks(self, topic_digest: bytes, rank: HistoryRank) -> None:
        """Add `rank` to the index of its roster version, and to the existing indexes of later versions."""
        # A rank of release 0.3.0 names no version, so it counts as one of the version that stores it.
        own_version = rank.roster_version or (self._roster_version if self._roster_version > 1 else 0)
        prefix = _get_latest_key(topic_digest, 0)
        versions = {int(key.removeprefix(prefix) or 0) for key in self._host.list_keys(prefix)}
        for version in sorted({own_version, *(item for item in versions if item > own_version)}):
            stored = self._read_stored_ranks(topic_digest, version)
            if (ranks := self._drop_ancestors(topic_digest, _select_latest_ranks([*stored, rank]))) != stored:
                self._host.write(
                    _get_latest_key(topic_digest, version), encode(ranks if version else ranks[0])
                )
        for key in self._host.list_lost_keys(prefix):
            if int(key.removeprefix(prefix) or 0) < own_version:  # Perhaps no running version can repair it.
                self._host.write(key, b"")

    def is_merged(self, topic_digest: bytes, history_ids: Sequence[bytes], session_id: bytes) -> bool | None:
        """Return whether one of `history_ids` derives from the history of `session_id`, or None if unknown.

        It is unknown if a record between them is missing, names no parents because of its format, or may
        have left that history out because of `MAX_HISTORY_COUNT`.
        """
        min_sort_key = self._read_rank(topic_digest, session_id).sort_key
        pending_ids, visited_ids = list(history_ids), set(history_ids)
        is_complete = len(history_ids) < MAX_HISTORY_COUNT
        while pending_ids:
            rank = self._read_rank(topic_digest, pending_ids.pop())
            if not rank.roster_version:
                is_complete = False
            elif rank.sort_key > min_sort_key:  # A history ranks above all its parents.
                if session_id in rank.parent_ids:
                    return True
                is_complete &= len(rank.parent_ids) < MAX_HISTORY_COUNT
                pending_ids += (key for key in rank.parent_ids if key not in visited_ids)
                visited_ids.update(rank.parent_ids)
        return False if is_complete else None

    def _read_rank(self, topic_digest: bytes, session_id: bytes) -> HistoryRank:
        """Unlike `read_record`, it writes no deferred record, so an update of the index can call it."""
        if (item := self._deferred.get(session_id)) and item.topic_digest == topic_digest:
            return item.rank
        stored = self._host.read(_get_key(topic_digest, session_id))
        return msgspec.msgpack.decode(stored, type=HistoryRecord).rank if stored else HistoryRank()

    def _drop_ancestors(self, topic_digest: bytes, ranks: list[HistoryRank]) -> list[HistoryRank]:
        """A record can arrive after its child has left the index. Voters reject an admission that names it.

        One of the newest generation has no child, so the sessions of a batch cost no read.
        """
        history_ids, newest = [rank.session_id for rank in ranks], ranks[0]
        return [
            rank
            for rank in ranks
            if (rank.roster_version, rank.generation) == (newest.roster_version, newest.generation)
            or not self.is_merged(topic_digest, history_ids, rank.session_id)
        ]

    def _write_record(self, topic_digest: bytes, record: HistoryRecord) -> None:
        self._host.write(_get_key(topic_digest, record.rank.session_id), encode(record))
        self.update_latest_ranks(topic_digest, record.rank)

    def _write_own_record(self, topic_digest: bytes, record: HistoryRecord) -> None:
        """As in `migrate_indexes`, only a topic's newest result of release 0.3.0 gets a roster version."""
        is_newest = not record.rank.roster_version and self._demote_legacy_ranks(topic_digest, record.rank)
        self._write_record(topic_digest, record)
        if (version := self._roster_version) > 1 and is_newest:
            stored = self._read_stored_ranks(topic_digest, version)
            parent_ids = tuple(item.session_id for item in stored if item.roster_version == version)
            rank = msgspec.structs.replace(record.rank, roster_version=version, parent_ids=parent_ids)
            if rank.sort_key > stored[0].sort_key:
                self.update_latest_ranks(topic_digest, rank)

    def _demote_legacy_ranks(self, topic_digest: bytes, rank: HistoryRank) -> bool:
        """Return whether `rank` is the newest of release 0.3.0. If so, the others lose their version."""
        prefix = _get_latest_key(topic_digest, 0)
        versions = (int(key.removeprefix(prefix) or 0) for key in self._host.list_keys(prefix))
        indexes = {version: self._read_stored_ranks(topic_digest, version) for version in versions}
        session_ids = {item.session_id for ranks in indexes.values() for item in ranks} - {rank.session_id}
        values = filter(None, (self._host.read(_get_key(topic_digest, item)) for item in session_ids))
        records = (msgspec.msgpack.decode(value, type=HistoryRecord) for value in values)
        legacy_ranks = {item.rank.session_id: item.rank for item in records if not item.rank.roster_version}
        if any(item.sort_key > rank.sort_key for item in legacy_ranks.values()):
            return False
        for version, stored in indexes.items():
            if version and (ranks := [legacy_ranks.get(item.session_id, item) for item in stored]) != stored:
                self._host.write(_get_latest_key(topic_digest, version), encode(_select_latest_ranks(ranks)))
        return True

    def _read_stored_ranks(self, topic_digest: bytes, max_version: int) -> list[HistoryRank]:
        for version in range(max_version, 0, -1):
            if stored := self._host.read(_get_latest_key(topic_digest, version)):
                return msgspec.msgpack.decode(stored, type=list[HistoryRank])
        stored = self._host.read(_get_latest_key(topic_digest, 0))
        return [msgspec.msgpack.decode(stored, type=HistoryRank)] if stored else []


def _select_latest_ranks(ranks: Iterable[HistoryRank]) -> list[HistoryRank]:
    """Return those that are no parent of another, newest first."""
    ordered = sorted(set(ranks), key=lambda rank: rank.sort_key, reverse=True)
    parent_ids = {parent_id for rank in ordered for parent_id in rank.parent_ids}
    concurrent = [rank for rank in ordered[1:] if rank.roster_version and rank.session_id not in parent_ids]
    return [*ordered[:1], *concurrent][:MAX_HISTORY_COUNT]


def merge_records(records: Sequence[HistoryRecord], format_version: int) -> bytes:
    """Return the history of a session of `format_version` whose admission names `records` in that order."""
    merge_summaries = merge_frozen_histories if format_version <= LAST_FROZEN_VERSION else merge_histories
    return merge_summaries([item.summary for item in records], [item.rank.generation for item in records])


def compute_summary_digest(summary: bytes) -> bytes:
    return compute_digest("history summary", summary)


def compute_topic_digest(topic: str) -> bytes:
    return compute_digest("topic", normalize_name(topic))


def _get_key(topic_digest: bytes, session_id: bytes, summary_digest: bytes = b"") -> str:
    return f"{HISTORY_PREFIX}{topic_digest.hex()}/{session_id.hex()}/{summary_digest.hex() or 'record'}"


def _get_latest_key(topic_digest: bytes, roster_version: int) -> str:
    """Version 0 has the key of release 0.3.0, which holds one rank instead of a list."""
    return f"{HISTORY_PREFIX}{topic_digest.hex()}/latest{roster_version or ''}"


def is_usable_history(roster: Roster, input_count: int) -> bool:
    return input_count / roster.member_count >= roster.policy.session_policy.min_history_share
