"""SQLite stores with checksums, which journal/store-damage.md compares with the node's store."""

import os
import sqlite3
import zlib
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.documents import sync_directory
from peermean.storage.store_format import CIPHER_KEY_SIZE
from peermean.store_keys import MAX_INLINE_SIZE

Values = Mapping[str, bytes | None]
NONCE = bytes(12)


class SqliteStore:
    """One table with a CRC-32 per record. `secure_delete` erases deleted shares."""

    journal_mode = "WAL"

    def __init__(self, directory: Path, name: str = "store.sqlite") -> None:
        self._connection = sqlite3.connect(directory / name, isolation_level=None)
        self._connection.executescript(
            f"PRAGMA page_size = 16384; PRAGMA journal_mode = {self.journal_mode};"
            "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;"
            "CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, checksum INTEGER, value BLOB)"
        )
        self.close = self._connection.close

    def stage_transaction(self, values: Values, is_checkpoint: bool = False) -> None:
        self._is_checkpoint = is_checkpoint
        self._connection.execute("BEGIN")
        self._connection.executemany("DELETE FROM records WHERE key = ?", zip(values))
        rows = [(key, compute_checksum(key, value), value) for key, value in values.items() if value]
        self._connection.executemany("INSERT INTO records VALUES (?, ?, ?)", rows)

    def commit(self) -> None:
        self._connection.commit()
        if self._is_checkpoint:
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def read(self, key: str) -> bytes | None:
        query = "SELECT checksum, value FROM records WHERE key = ?"
        with suppress(sqlite3.Error, TypeError, UnicodeError):
            for checksum, value in self._connection.execute(query, (key,)):
                if checksum == compute_checksum(key, value):
                    return bytes(value)
        return None


class JournaledSqliteStore(SqliteStore):
    """A rollback journal, because SQLite takes a damaged WAL frame for the end of the log."""

    journal_mode = "TRUNCATE"


class MirroredSqliteStore:
    """Two databases with the same records. A real store would also compare their commit counters."""

    def __init__(self, directory: Path) -> None:
        self._copies = []
        for index in range(2):
            with suppress(sqlite3.Error, UnicodeError):
                self._copies.append(SqliteStore(directory, f"copy-{index}.sqlite"))

    def stage_transaction(self, values: Values, is_checkpoint: bool = False) -> None:
        for copy in self._copies:
            copy.stage_transaction(values, is_checkpoint)

    def commit(self) -> None:
        for copy in self._copies:
            copy.commit()

    def read(self, key: str) -> bytes | None:
        return next(filter(None, (copy.read(key) for copy in self._copies)), None)

    def close(self) -> None:
        for copy in self._copies:
            copy.close()


class SqliteIndexStore(MirroredSqliteStore):
    """The mirrored databases hold small values and cipher keys. Each large value is an encrypted file."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._directory = directory

    def stage_transaction(self, values: Values, is_checkpoint: bool = False) -> None:
        self._deleted_paths = [self._get_path(key) for key, value in values.items() if value is None]
        records = {key: value and b"v" + value for key, value in values.items() if not is_large(value)}
        for key, value in values.items():
            if value and is_large(value):
                cipher_key = os.urandom(CIPHER_KEY_SIZE)
                records[key] = b"k" + cipher_key
                with self._get_path(key).open("wb", buffering=0) as file:
                    file.write(AESGCM(cipher_key).encrypt(NONCE, value, None))
                    os.fsync(file.fileno())
        if any(map(is_large, values.values())):
            sync_directory(self._directory)
        super().stage_transaction(records, is_checkpoint)

    def commit(self) -> None:
        super().commit()
        for path in self._deleted_paths:
            path.unlink(missing_ok=True)

    def read(self, key: str) -> bytes | None:
        record = super().read(key)
        if record is None or record.startswith(b"v"):
            return record and record[1:]
        with suppress(InvalidTag):
            return AESGCM(record[1:]).decrypt(NONCE, self._get_path(key).read_bytes(), None)
        return None

    def _get_path(self, key: str) -> Path:
        return self._directory / key.replace("/", "-")


def compute_checksum(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


def is_large(value: bytes | None) -> bool:
    return value is not None and len(value) > MAX_INLINE_SIZE
