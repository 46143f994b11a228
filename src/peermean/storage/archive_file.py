"""One SQLite file of the archive: checksummed records, with large values as compressed blobs.

The values of a series, such as the announcements of one topic, resemble each other. Version `n` of a series
is compressed with version `n & (n - 1)` as its base, so a read decompresses at most 7 blobs, and 4 on
average. A blob of a series outlives its key, so a series must hold nothing that needs erasing.
"""

import os
import sqlite3
import time
import zlib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import zstandard

from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.storage import session_table
from peermean.storage.compression import Codec, Table, TabularValue
from peermean.storage.store_format import LAST_CHARACTER, CorruptionError, StorageError, is_replaceable

SERIES_LENGTH = 64
"""Each value with a multiple of this version is compressed without a dictionary."""
MAX_INLINE_SIZE = 128
_PAGE_SIZE = 1024
"""Each blob leaves about a sixth of a page unused."""
_CACHE_KIBIBYTES = 512
_CACHED_BLOB_COUNT = 24
_MAX_CACHED_BLOB_SIZE = 2**17
VERIFICATION_CPU_SHARE = 0.1
_THROTTLE_INSTRUCTION_COUNT = 20_000
_ENVIRONMENT_ERROR_CODES = (
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_FULL, sqlite3.SQLITE_INTERRUPT),
    *(sqlite3.SQLITE_IOERR, sqlite3.SQLITE_NOMEM, sqlite3.SQLITE_PERM, sqlite3.SQLITE_PROTOCOL),
)
_ROSTER_PREFIX, _FINISHED_PREFIX, _EARLIER_SESSION_PREFIX = "roster/", "finished/", "archive/session/"
"""The key of a record with a session row is a roster version's namespace and the second, or the third."""
_SCHEMA = """
CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, entry BLOB, checksum INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS blobs (id INTEGER PRIMARY KEY, series INTEGER, version INTEGER, data BLOB);
CREATE UNIQUE INDEX IF NOT EXISTS blobs_by_series ON blobs (series, version) WHERE series IS NOT NULL;
"""


class ArchivedValue(msgspec.Struct, frozen=True):
    value: bytes | None
    """None if the file has only the key."""
    series: int | None = None
    session: SessionRow | None = None
    """The row that the session table has as long as this record exists."""
    tables: tuple[Table, ...] = ()


class _Entry(msgspec.Struct, array_like=True, frozen=True):
    content: bytes | int | None
    """The value, or the ID of its blob."""
    value_checksum: int
    series: int | None
    session: SessionRow | None


_entry_decoder = msgspec.msgpack.Decoder(_Entry)


@contextmanager
def translate_sqlite_errors() -> Iterator[None]:
    """Damage can surface as any error of SQLite or zstd, or as a column of the wrong type.

    SQLite reports EIO as damage too, so a CorruptionError from here is only a suspicion.
    """
    try:
        yield
    except (
        sqlite3.Error,
        zstandard.ZstdError,
        OSError,
        TypeError,
        ValueError,
        IndexError,
        MemoryError,
    ) as error:
        detail, code = divmod(getattr(error, "sqlite_errorcode", 0), 256)
        is_damage = not (
            isinstance(error, OSError | MemoryError)
            or code in _ENVIRONMENT_ERROR_CODES
            or (code == sqlite3.SQLITE_READONLY and detail)  # Without one, the header may be damaged.
            or (isinstance(error, zstandard.ZstdError) and "memory" in str(error))
        )
        raise (CorruptionError if is_damage else StorageError)(f"archive: {error!r}") from error


class ArchiveFile:
    """A connection for one thread at a time. Methods raise CorruptionError if they meet damage.

    A mirror has only the key of a replaceable value.
    """

    def __init__(self, path: Path, is_mirror: bool, options: str = "mode=rw") -> None:
        self._path = path
        self._is_mirror = is_mirror
        self._read_codec = Codec(_CACHED_BLOB_COUNT)
        with translate_sqlite_errors():
            self._connection = sqlite3.connect(
                f"{path.absolute().as_uri()}?{options}", uri=True, check_same_thread=False
            )
            try:
                self._connection.executescript(
                    f"PRAGMA synchronous = FULL; PRAGMA cache_size = -{_CACHE_KIBIBYTES};"
                )
            except BaseException:
                self._connection.close()
                raise

    @classmethod
    def create_file(cls, path: Path, is_mirror: bool) -> "ArchiveFile":
        with translate_sqlite_errors():
            remove_file(path)
            os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o600))
            file = cls(path, is_mirror)
            file._connection.executescript(
                f"PRAGMA page_size = {_PAGE_SIZE}; "
                f"BEGIN; {_SCHEMA} {session_table.SCHEMA} COMMIT; PRAGMA journal_mode = WAL;"
            )
        return file

    @classmethod
    def open_immutable(cls, path: Path, is_mirror: bool) -> "ArchiveFile":
        """Open a file that nobody writes to. Unlike the constructor, this needs no free space on the disk."""
        with translate_sqlite_errors():
            if has_write_ahead_log(path):
                raise StorageError(f"archive: {path.name} has an incomplete commit, which needs free space")
        return cls(path, is_mirror, "mode=ro&immutable=1")

    def close(self) -> None:
        self._connection.close()

    def interrupt_query(self) -> None:
        """Any thread may call it."""
        with suppress(sqlite3.ProgrammingError):  # The connection is closed.
            self._connection.interrupt()

    def read_generation(self) -> int:
        with translate_sqlite_errors():
            return int(self._connection.execute("PRAGMA user_version").fetchone()[0])

    def read_value(self, key: str) -> ArchivedValue | None:
        with translate_sqlite_errors():
            if (entry := self._read_entry(key)) is None:
                return None
            value, tables = entry.content, tuple[Table, ...]()
            if isinstance(value, int):
                value, tables = self._read_blob(self._read_codec, "id = ?", value)
                if len(value) > _MAX_CACHED_BLOB_SIZE:
                    self._read_codec.decompress_value.cache_clear()
                if zlib.crc32(value) != entry.value_checksum:
                    raise CorruptionError(f"the archived value of key {key!r} fails its integrity check")
            return ArchivedValue(value, entry.series, entry.session, tables)

    def list_keys(self, first_key: str, stop_key: str, limit: int = -1) -> list[str]:
        with translate_sqlite_errors():
            rows = self._connection.execute(
                "SELECT * FROM records WHERE key >= ? AND key < ? LIMIT ?", (first_key, stop_key, limit)
            )
            keys = [_verify_record(*row) for row in rows]
        if keys and not first_key <= min(keys) <= max(keys) < stop_key:
            raise CorruptionError("the archived keys are out of order")
        return keys

    def select_sessions(self, query: SessionFilter) -> list[SessionRow]:
        with translate_sqlite_errors():
            return session_table.select_rows(self._connection, query)

    def select_periods(self, query: PeriodRange) -> list[SessionRow]:
        with translate_sqlite_errors():
            return session_table.select_period_rows(self._connection, query)

    def filter_recorded_rows(self, rows: Iterable[SessionRow]) -> list[SessionRow]:
        """Return those of `rows` that equal the row in their session's checksummed record."""
        prefixes, first_key = [_EARLIER_SESSION_PREFIX], _ROSTER_PREFIX
        while keys := self.list_keys(first_key, _ROSTER_PREFIX + LAST_CHARACTER, limit=1):
            namespace = "/".join(keys[0].split("/")[:2])
            prefixes.append(f"{namespace}/{_FINISHED_PREFIX}")
            first_key = f"{namespace}/{LAST_CHARACTER}"
        with translate_sqlite_errors():
            return [
                row
                for row in rows
                for prefix in (prefixes if isinstance(row.id, bytes) else ())
                if (entry := self._read_entry(prefix + row.id.hex())) and entry.session == row
            ]

    def count_sessions(self) -> dict[str, int]:
        with translate_sqlite_errors():
            return session_table.count_rows(self._connection)

    def commit_changes(
        self, changes: Mapping[str, ArchivedValue | None], generation: int, codec: Codec
    ) -> None:
        """None deletes a key. On return the changes are in the main file.

        That matters because damage to the write-ahead log would silently undo the commits in it.
        """
        if self._path.exists() and not os.access(self._path, os.W_OK):
            raise StorageError(f"archive: {self._path.name} is read-only")
        with translate_sqlite_errors():
            with self._connection:
                self._connection.execute("BEGIN IMMEDIATE")
                for key, item in changes.items():
                    self._delete_record(key)
                    if item is not None:
                        self._insert_record(codec, key, item)
                self._connection.execute(f"PRAGMA user_version = {generation}")
            if self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise StorageError("archive: a long read, such as a backup, delays the checkpoint")

    def verify_content(self) -> list[str]:
        """Return the keys that lack the value that this file should have, because a rebuild found none."""
        connection, keys_without_value = self._connection, []
        with translate_sqlite_errors(), _throttle_queries(connection):
            if connection.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
                raise CorruptionError("the archive fails SQLite's integrity check")
            for (data,) in connection.execute("SELECT data FROM blobs"):
                _verify_blob(data)
            for key, entry, checksum in connection.execute("SELECT key, entry, checksum FROM records"):
                _verify_record(key, entry, checksum)
                record = _entry_decoder.decode(entry)
                if record.session is not None and not session_table.has_row(connection, record.session):
                    raise CorruptionError(f"the session table lacks the row of key {key!r}")
                if record.content is None and not (self._is_mirror and is_replaceable(key)):
                    keys_without_value.append(key)
        return keys_without_value

    def copy_to(self, path: Path) -> None:
        """Copy one committed state, while another process may write."""
        with translate_sqlite_errors():
            destination = sqlite3.connect(path)
            try:
                self._connection.backup(destination)
            finally:
                destination.close()

    def _read_entry(self, key: str) -> _Entry | None:
        row = self._connection.execute("SELECT entry, checksum FROM records WHERE key = ?", (key,)).fetchone()
        if row is None:
            return None
        _verify_record(key, *row)
        return _entry_decoder.decode(row[0])

    def _delete_record(self, key: str) -> None:
        if (entry := self._read_entry(key)) is not None:
            self._connection.execute("DELETE FROM records WHERE key = ?", (key,))
            if isinstance(entry.content, int):
                self._connection.execute(
                    "DELETE FROM blobs WHERE id = ? AND series IS NULL", (entry.content,)
                )
            if entry.session is not None:
                session_table.delete_row(self._connection, entry.session)

    def _insert_record(self, codec: Codec, key: str, item: ArchivedValue) -> None:
        content: bytes | int | None = item.value
        value_checksum = 0
        if self._is_mirror and is_replaceable(key):
            content = None
        elif item.value is not None and len(item.value) > MAX_INLINE_SIZE:
            content = self._insert_blob(codec, TabularValue(item.value, item.tables), item.series)
            value_checksum = zlib.crc32(item.value)
        entry = msgspec.msgpack.encode(_Entry(content, value_checksum, item.series, item.session))
        self._connection.execute(
            "INSERT INTO records VALUES (?, ?, ?)", (key, entry, zlib.crc32(key.encode() + entry))
        )
        if item.session is not None:
            session_table.insert_row(self._connection, item.session)

    def _insert_blob(self, codec: Codec, value: TabularValue, series: int | None) -> int | None:
        (version,) = self._connection.execute(
            "SELECT coalesce(max(version) + 1, 0) FROM blobs WHERE series = ?", (series,)
        ).fetchone()
        data = codec.compress_value(value, self._read_base(codec, series, version))
        return self._connection.execute(
            "INSERT INTO blobs VALUES (NULL, ?, ?, ?)", (series, version, zlib.crc32(data).to_bytes(4) + data)
        ).lastrowid

    def _read_blob(self, codec: Codec, condition: str, *parameters: int | None) -> TabularValue:
        series, version, data = self._connection.execute(
            f"SELECT series, version, data FROM blobs WHERE {condition}", parameters
        ).fetchone()
        return codec.decompress_value(_verify_blob(data), self._read_base(codec, series, version))

    def _read_base(self, codec: Codec, series: int | None, version: int) -> TabularValue:
        if version % SERIES_LENGTH == 0:
            return TabularValue(b"")
        return self._read_blob(codec, "series = ? AND version = ?", series, version & (version - 1))


@contextmanager
def _throttle_queries(connection: sqlite3.Connection) -> Iterator[None]:
    """Sleep during the queries of `connection`, so that this thread uses VERIFICATION_CPU_SHARE of a core."""
    resumed_seconds = time.thread_time()

    def pause_thread() -> None:
        nonlocal resumed_seconds
        time.sleep((time.thread_time() - resumed_seconds) * (1 / VERIFICATION_CPU_SHARE - 1))
        resumed_seconds = time.thread_time()

    connection.set_progress_handler(pause_thread, _THROTTLE_INSTRUCTION_COUNT)
    try:
        yield
    finally:
        connection.set_progress_handler(None, 0)


def has_write_ahead_log(path: Path) -> bool:
    """Return whether a commit may be missing from the main file, or only partly in it."""
    with suppress(FileNotFoundError):
        return Path(f"{path}-wal").stat().st_size > 0
    return False


def remove_file(path: Path) -> None:
    remove_journals(path)
    path.unlink(missing_ok=True)


def remove_journals(path: Path) -> None:
    """SQLite would apply them to a later file of the same name."""
    for suffix in ("-wal", "-shm", "-journal"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def _verify_record(key: str, entry: bytes, checksum: int) -> str:
    if zlib.crc32(str.encode(key) + entry) != checksum:
        raise CorruptionError(f"the archived record of key {key!r} fails its integrity check")
    return key


def _verify_blob(data: bytes) -> bytes:
    if zlib.crc32(payload := data[4:]).to_bytes(4) != data[:4]:
        raise CorruptionError("an archived blob fails its integrity check")
    return payload
