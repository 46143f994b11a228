"""The SQLite file behind a node's store: a key-value table with erasure and corruption detection.

Each value is encrypted with AES-GCM under its own random key, which is stored in the same file. That hides
nothing from a reader of the file. It makes erasure cheap: deleting a value overwrites its 16-byte key, not
its pages (journal/node-runtime.md). The authentication tag also detects damage that SQLite does not notice.

Old copies of a key remain in the write-ahead log until `truncate_log`.
"""

import fcntl
import os
import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.documents import create_directory
from peermean.errors import ConflictError

DATABASE_FILE_NAME = "store.sqlite"
SCHEMA_VERSION = 1
BUSY_TIMEOUT_SECONDS = 5.0

_SCHEMA = f"""
BEGIN;
CREATE TABLE records (key TEXT PRIMARY KEY, cipher_key BLOB NOT NULL, ciphertext_id INTEGER NOT NULL)
    WITHOUT ROWID;
CREATE TABLE ciphertexts (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""
_WRITER_PRAGMAS = """
PRAGMA page_size = 8192;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = ON;
PRAGMA cache_size = -256;
PRAGMA cache_spill = OFF;
"""
_CIPHER_KEY_SIZE = 16
_NONCE = bytes(12)  # Each key encrypts one value.
_LAST_CHARACTER = "\U0010ffff"
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


class StorageError(Exception):
    """The disk is full or failed an operation. A retry may succeed."""


class CorruptionError(StorageError):
    """The database is damaged or has been removed, and must be replaced."""


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        is_corrupt = getattr(error, "sqlite_errorcode", 0) & 0xFF in _CORRUPTION_CODES
        raise (CorruptionError if is_corrupt else StorageError)(str(error)) from error
    except UnicodeDecodeError as error:
        raise CorruptionError("the schema is not valid text") from error
    except OSError as error:
        raise StorageError(str(error)) from error


class Database:
    """One process's exclusive handle on the database in `directory`, which is created if it is missing.

    `commit` and `truncate_log` block on the disk and may run on another thread, concurrently with `read` and
    `list_keys` but not with `stage`.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / DATABASE_FILE_NAME
        with _translate_errors(), ExitStack() as resources:
            create_directory(directory, 0o700)
            _lock_directory(directory, resources)
            if not self.path.exists():
                self.path.touch(mode=0o600)
            self._writer = sqlite3.connect(
                self.path, timeout=BUSY_TIMEOUT_SECONDS, isolation_level=None, check_same_thread=False
            )
            resources.callback(self._writer.close)
            self._writer.executescript(_WRITER_PRAGMAS)
            self._check_schema()
            self._reader = sqlite3.connect(self.path, isolation_level=None)
            resources.callback(self._reader.close)
            self._reader.execute("PRAGMA cache_size = -128")
            self._resources = resources.pop_all()

    def _check_schema(self) -> None:
        (verdict,) = self._writer.execute("PRAGMA quick_check(1)").fetchone()
        if verdict != "ok":
            raise CorruptionError(verdict)
        (version,) = self._writer.execute("PRAGMA user_version").fetchone()
        if version == 0:
            self._writer.executescript(_SCHEMA)
        elif version != SCHEMA_VERSION:
            raise ConflictError(
                f"{self.path} has schema version {version}; this release reads version {SCHEMA_VERSION}"
            )

    def read(self, key: str) -> bytes | None:
        """Return the committed value of `key`."""
        query = (
            "SELECT cipher_key, data FROM records LEFT JOIN ciphertexts ON id = ciphertext_id WHERE key = ?"
        )
        with _translate_errors():
            rows = self._reader.execute(query, (key,)).fetchall()
        if not rows:
            return None
        cipher_key, ciphertext = rows[0]
        try:
            return AESGCM(cipher_key).decrypt(_NONCE, ciphertext, key.encode())
        except (InvalidTag, TypeError, ValueError) as error:
            raise CorruptionError(f"the value of key {key!r} fails its integrity check") from error

    def list_keys(self, prefix: str) -> list[str]:
        """Return the committed keys that start with `prefix`."""
        query = "SELECT key FROM records WHERE key >= ? AND key < ?"
        with _translate_errors():
            return [key for (key,) in self._reader.execute(query, (prefix, prefix + _LAST_CHARACTER))]

    def stage(self, deleted_prefixes: Iterable[str], values: Mapping[str, bytes]) -> int:
        """Begin a transaction in memory that deletes, then writes. Return the number of erased values."""
        with _translate_errors():
            self._writer.rollback()
            self._writer.execute("BEGIN IMMEDIATE")
            key_ranges = [(prefix, prefix + _LAST_CHARACTER) for prefix in deleted_prefixes]
            erased_count = self._erase_ranges(key_ranges + [(key, key) for key in values])
            self._insert_values(values)
        return erased_count

    def _erase_ranges(self, key_ranges: list[tuple[str, str]]) -> int:
        # DELETE ... RETURNING would create a temporary table for each range, although most are empty.
        query = "SELECT key, ciphertext_id FROM records WHERE key BETWEEN ? AND ?"
        ids = dict(row for key_range in key_ranges for row in self._writer.execute(query, key_range))
        if ids:
            self._writer.executemany("DELETE FROM records WHERE key = ?", zip(ids.keys()))
            self._writer.execute("PRAGMA secure_delete = OFF")
            try:
                self._writer.executemany("DELETE FROM ciphertexts WHERE id = ?", zip(ids.values()))
            finally:
                self._writer.execute("PRAGMA secure_delete = ON")
        return len(ids)

    def _insert_values(self, values: Mapping[str, bytes]) -> None:
        cipher_keys = os.urandom(_CIPHER_KEY_SIZE * len(values))
        cursor, records = self._writer.cursor(), []
        for index, (key, value) in enumerate(values.items()):
            cipher_key = cipher_keys[_CIPHER_KEY_SIZE * index : _CIPHER_KEY_SIZE * (index + 1)]
            ciphertext = AESGCM(cipher_key).encrypt(_NONCE, value, key.encode())
            cursor.execute("INSERT INTO ciphertexts (data) VALUES (?)", (ciphertext,))
            records.append((key, cipher_key, cursor.lastrowid))
        cursor.executemany("INSERT INTO records VALUES (?, ?, ?)", records)

    def commit(self) -> None:
        """Put the staged transaction on stable storage."""
        with _translate_errors():
            self._writer.commit()
            if not self.path.exists():
                raise CorruptionError(f"{self.path} has been removed")

    def truncate_log(self) -> bool:
        """Move the write-ahead log into the database and empty it, which completes earlier erasures.

        Return False if a reader, such as a backup, prevented that for BUSY_TIMEOUT_SECONDS.
        """
        with _translate_errors():
            [(is_busy, _, _)] = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        return not is_busy

    def close(self) -> None:
        """Discard a staged transaction and release the directory."""
        self._resources.close()


def _lock_directory(directory: Path, resources: ExitStack) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    resources.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise ConflictError(f"another process is using state directory {directory}") from None


def quarantine_database(directory: Path) -> Path:
    """Move a corrupt database into a subdirectory, replacing an earlier one, and return that subdirectory."""
    destination = directory / "corrupt"
    with _translate_errors():
        destination.mkdir(mode=0o700, parents=True, exist_ok=True)
        # The database goes first: SQLite discards a log without a database, but accepts the reverse.
        for suffix in ("", "-wal", "-shm"):
            name = DATABASE_FILE_NAME + suffix
            (destination / name).unlink(missing_ok=True)
            if (directory / name).exists():
                (directory / name).rename(destination / name)
    return destination
