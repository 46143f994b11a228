"""A light member's state in one SQLite file, which one process has at a time."""

import asyncio
import os
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from peermean.documents import create_directory
from peermean.errors import UnavailableError
from peermean.membership.record_cipher import RecordCipher
from peermean.membership.roster import Roster
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.protocol.core.job_guard import JobGuard
from peermean.store_keys import is_private_record

STORE_FILE_NAME = "light.sqlite3"
LOCK_TIMEOUT_SECONDS = 60.0
_LOCK_POLL_SECONDS = 0.1
COMPLETE_KEY = "light/complete"
"""Present if the store is as old as the member, and no other copy is known to have made a request."""
_PREFIX_RANGE = "key >= ?1 AND key < ?1 || char(1114111)"


class LightStore:
    """Writes are lost unless `commit` follows. Methods raise `sqlite3.Error`."""

    def __init__(self, directory: Path, is_stopped: Callable[[], bool] = lambda: False) -> None:
        """Wait for the lock until `LOCK_TIMEOUT_SECONDS` have passed, or `is_stopped` returns True."""
        self.cipher = RecordCipher()
        """The process sets it from the key file. A value that it cannot decrypt counts as absent."""
        path = directory / STORE_FILE_NAME
        try:
            create_directory(directory, 0o700)
            if not path.exists():  # Closing a descriptor would release the locks of another thread.
                path.touch(0o600)
        except OSError as error:
            raise UnavailableError(f"cannot create {path}: {error.strerror}") from error
        self._connection = sqlite3.connect(path, timeout=_LOCK_POLL_SECONDS)
        try:
            self._acquire_lock(is_stopped)
            self._connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            self._connection.execute("PRAGMA secure_delete = ON")
            self._connection.execute("PRAGMA journal_size_limit = 0")  # It would keep the deleted records.
            self._connection.execute("CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB)")
        except sqlite3.Error:
            self._connection.close()
            raise

    @property
    def has_uncommitted_writes(self) -> bool:
        return self._connection.in_transaction

    def read(self, key: str) -> bytes | None:
        row = self._connection.execute("SELECT value FROM records WHERE key = ?", (key,)).fetchone()
        return self.cipher.decrypt_value(key, bytes(row[0])) if row else None

    def list_keys(self, prefix: str) -> list[str]:
        statement = f"SELECT key FROM records WHERE {_PREFIX_RANGE} ORDER BY key"
        keys = [key for (key,) in self._connection.execute(statement, (prefix,))]
        return [key for key in keys if not is_private_record(key) or self.read(key) is not None]

    list_recent_keys = list_keys

    def list_lost_keys(self, prefix: str) -> list[str]:
        return []

    def write(self, key: str, value: bytes) -> None:
        stored = self.cipher.encrypt_value(key, value)
        self._connection.execute("INSERT OR REPLACE INTO records VALUES (?, ?)", (key, stored))

    def delete_prefix(self, prefix: str) -> None:
        self._connection.execute(f"DELETE FROM records WHERE {_PREFIX_RANGE}", (prefix,))

    def commit(self) -> None:
        self._connection.commit()

    def close(self) -> None:
        self._connection.close()

    def _acquire_lock(self, is_stopped: Callable[[], bool]) -> None:
        deadline_seconds = time.monotonic() + LOCK_TIMEOUT_SECONDS
        while not self._connection.in_transaction:
            try:
                self._connection.execute("BEGIN EXCLUSIVE")
            except sqlite3.OperationalError as error:
                if (
                    error.sqlite_errorcode != sqlite3.SQLITE_BUSY
                    or is_stopped()
                    or time.monotonic() > deadline_seconds
                ):
                    raise


def initialize_light_state(directory: Path) -> None:
    with closing(LightStore(directory)) as store:
        store.write(COMPLETE_KEY, b"1")
        store.commit()


class LightHost:
    """Implements `Host` for one chain. `run_callback` runs each timer."""

    job_guard: JobGuard
    """No light engine uses it: an error ends the process's operation before the next commit."""

    def __init__(
        self,
        roster: Roster,
        store: LightStore,
        send_frame: Callable[[int, bytes], None],
        run_callback: Callable[[Callable[[], None]], None],
    ) -> None:
        self.send_frame = send_frame
        self._key_prefix = f"roster/{roster.roster_id[:8].hex()}/"
        self._store = store
        self._run_callback = run_callback
        self._loop = asyncio.get_running_loop()

    def write(self, key: str, value: bytes) -> None:
        self._store.write(self._get_namespace(key) + key, value)

    def delete_prefix(self, prefix: str) -> None:
        self._store.delete_prefix(self._get_namespace(prefix) + prefix)

    def read(self, key: str) -> bytes | None:
        return self._store.read(self._get_namespace(key) + key)

    def list_keys(self, prefix: str) -> list[str]:
        namespace = self._get_namespace(prefix)
        return [key.removeprefix(namespace) for key in self._store.list_keys(namespace + prefix)]

    list_recent_keys = list_keys

    def list_lost_keys(self, prefix: str) -> list[str]:
        return []

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        def commit_and_call() -> None:
            self._store.commit()
            callback()

        self.call_later(0.0, commit_and_call)

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_seconds, self._run_callback, callback)

    def call_when_solved(
        self, solve: Callable[[], bytes], callback: Callable[[bytes], None]
    ) -> Callable[[], object]:
        raise NotImplementedError("a light member solves no prices")

    def get_monotonic_seconds(self) -> float:
        return time.monotonic()

    def get_unix_seconds(self) -> float:
        return time.time()

    def generate_random_bytes(self, size: int) -> bytes:
        return os.urandom(size)

    def _get_namespace(self, key: str) -> str:
        return "" if key.startswith(LOCK_PREFIX) else self._key_prefix
