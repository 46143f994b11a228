"""A disposable SQLite file with one derived value per session. A failure is a cache miss."""

import logging
import sqlite3
import zlib
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from peermean.storage.archive_file import remove_file, translate_sqlite_errors
from peermean.storage.compression import TabularValue, compress_value, decompress_value
from peermean.storage.store_format import CorruptionError, StorageError

CACHE_FILE_NAME = "figures.cache"
MAX_CACHE_BYTES = 100_000_000
"""Above it, the topic that was written longest ago is evicted."""
_SCHEMA = """
PRAGMA synchronous = OFF;
PRAGMA journal_mode = MEMORY;
CREATE TABLE IF NOT EXISTS entries (id BLOB UNIQUE, topic TEXT, checksum INTEGER, data BLOB);
CREATE INDEX IF NOT EXISTS entries_by_topic ON entries (topic);
"""
_NO_BASE = TabularValue(b"")

T = TypeVar("T")

logger = logging.getLogger(__name__)


class TopicCache:
    """Any thread may call its methods. A file of another `software_version` counts as damaged."""

    def __init__(self, directory: Path, software_version: str) -> None:
        self._path = directory / CACHE_FILE_NAME
        self._checksum_seed = zlib.crc32(software_version.encode())

    def has_file(self) -> bool:
        return self._path.exists()

    def read_values(self, session_ids: Sequence[bytes]) -> dict[bytes, bytes]:
        def read_entries(connection: sqlite3.Connection) -> dict[bytes, bytes]:
            query = (
                f"SELECT id, checksum, data FROM entries WHERE id IN ({', '.join('?' * len(session_ids))})"
            )
            rows = connection.execute(query, session_ids)
            return {row[0]: decompress_value(self._verify_entry(*row), _NO_BASE).data for row in rows}

        return self._run_transaction(read_entries, {})

    def retain_values(self, topic: str, session_ids: Sequence[bytes]) -> list[bytes]:
        """Delete the other values of `topic`, and return those of `session_ids` that are missing."""

        def delete_entries(connection: sqlite3.Connection) -> list[bytes]:
            rows = connection.execute("SELECT id, checksum, data FROM entries WHERE topic = ?", (topic,))
            stored_ids = {row[0] for row in rows if self._verify_entry(*row)}
            connection.executemany(
                "DELETE FROM entries WHERE id = ?", zip(stored_ids.difference(session_ids))
            )
            return [session_id for session_id in session_ids if session_id not in stored_ids]

        return self._run_transaction(delete_entries, list(session_ids))

    def write_value(self, topic: str, session_id: bytes, value: TabularValue) -> bool:
        """Return whether it succeeded."""

        def insert_entry(connection: sqlite3.Connection) -> bool:
            data = compress_value(value, _NO_BASE)
            entry = session_id, topic, zlib.crc32(session_id + data, self._checksum_seed), data
            connection.execute("REPLACE INTO entries VALUES (?, ?, ?, ?)", entry)
            connection.execute(
                "DELETE FROM entries "
                "WHERE topic = (SELECT topic FROM entries WHERE topic != ? ORDER BY rowid) "
                "AND ? < (SELECT (page_count - freelist_count) * page_size "
                "FROM pragma_page_count, pragma_freelist_count, pragma_page_size)",
                (topic, MAX_CACHE_BYTES),
            )
            return True

        return self._run_transaction(insert_entry, False)

    def _verify_entry(self, session_id: bytes, checksum: int, data: bytes) -> bytes:
        if zlib.crc32(session_id + data, self._checksum_seed) != checksum:
            raise CorruptionError(f"the cached value of session {session_id.hex()} fails its integrity check")
        return data

    def _run_transaction(self, transaction: Callable[[sqlite3.Connection], T], failure_value: T) -> T:
        try:
            with translate_sqlite_errors():
                self._path.touch(0o600)
                with closing(sqlite3.connect(self._path)) as connection, connection:
                    connection.executescript(_SCHEMA)
                    return transaction(connection)
        except StorageError as error:
            logger.info("cannot use the cache file", extra={"file": CACHE_FILE_NAME, "error": str(error)})
            if isinstance(error, CorruptionError):
                with suppress(OSError):
                    remove_file(self._path)
            return failure_value
