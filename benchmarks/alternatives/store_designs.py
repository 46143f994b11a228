"""Compares the node's store with the SQLite designs that journal/speed-store.md rejects. Linux only.

python -m benchmarks.alternatives.store_designs
"""

import os
import sqlite3
import tempfile
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.storage.database import Database

BURST_COUNT = 3
SESSIONS_PER_BURST = 40
SHARES = os.urandom(100_000)
NONCE = bytes(12)


class PlainDatabase:
    """One table of plaintext values. With `secure_delete`, SQLite overwrites every deleted page."""

    def __init__(self, directory: Path, secure_delete: bool) -> None:
        self._connection = sqlite3.connect(directory / "store.sqlite", isolation_level=None)
        self._connection.executescript(
            "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            f"PRAGMA secure_delete = {secure_delete}; CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB)"
        )
        self.close = self._connection.close

    def stage(self, values: Mapping[str, bytes | None], is_checkpoint: bool = False) -> None:
        self._is_checkpoint = is_checkpoint
        self._connection.execute("BEGIN")
        self._update_table("records", values)

    def commit(self) -> None:
        self._connection.commit()
        if self._is_checkpoint:
            self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def read(self, key: str) -> bytes:
        return self._read_table("records", key)

    def _read_table(self, table: str, key: str) -> bytes:
        return self._connection.execute(f"SELECT value FROM {table} WHERE key = ?", (key,)).fetchall()[0][0]

    def _update_table(self, table: str, values: Mapping[str, bytes | None]) -> None:
        self._connection.executemany(f"DELETE FROM {table} WHERE key = ?", zip(values))
        rows = [row for row in values.items() if row[1] is not None]
        self._connection.executemany(f"INSERT INTO {table} VALUES (?, ?)", rows)


class EncryptedDatabase(PlainDatabase):
    """Each value has its own cipher key, and only the table of those keys is overwritten."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, secure_delete=True)
        self._connection.execute("CREATE TABLE ciphertexts (key TEXT PRIMARY KEY, value BLOB)")

    def stage(self, values: Mapping[str, bytes | None], is_checkpoint: bool = False) -> None:
        keys = {key: value and os.urandom(16) for key, value in values.items()}
        super().stage(keys, is_checkpoint)
        self._connection.execute("PRAGMA secure_delete = OFF")
        self._update_table(
            "ciphertexts",
            {key: value and AESGCM(keys[key]).encrypt(NONCE, value, None) for key, value in values.items()},
        )
        self._connection.execute("PRAGMA secure_delete = ON")

    def read(self, key: str) -> bytes:
        return AESGCM(super().read(key)).decrypt(NONCE, self._read_table("ciphertexts", key), None)


def list_scratch_values(session: int, step: int) -> dict[str, bytes]:
    sizes = {"masks": 85_000, "dealing": 14_000, "entry": 40, "vote": 200}
    return {f"scratch/{session:064}/{name}/{step}": SHARES[:size] for name, size in sizes.items()}


def run_burst(database: Database | PlainDatabase, sessions: range) -> None:
    """Each session writes 800 KB in 8 commits, reads a third, deletes all and stores an 80 KB outcome."""
    for step in range(8):
        for session in sessions:
            database.stage(list_scratch_values(session, step) | {"counter": SHARES[:50]})
            database.commit()
    for session in sessions:
        keys = [key for step in range(8) for key in list_scratch_values(session, step)]
        for key in keys[::3]:
            assert SHARES.startswith(database.read(key))
        database.stage(dict.fromkeys(keys) | {f"outcome/{session}": SHARES[:80_000]}, session == sessions[-1])
        database.commit()


def measure_design(open_database: Callable[[Path], Database | PlainDatabase]) -> str:
    with tempfile.TemporaryDirectory() as directory, closing(open_database(Path(directory))) as database:
        start_seconds, start = time.process_time(), psutil.Process().io_counters()
        session_count = BURST_COUNT * SESSIONS_PER_BURST
        for first_session in range(0, session_count, SESSIONS_PER_BURST):
            run_burst(database, range(first_session, first_session + SESSIONS_PER_BURST))
        cpu_seconds, end = time.process_time() - start_seconds, psutil.Process().io_counters()
    return (
        f"{1000 * cpu_seconds / session_count:.2f} ms of CPU, "
        f"{(end.write_chars - start.write_chars) / session_count / 1e6:.2f} MB and "
        f"{(end.write_count - start.write_count) / session_count:.0f} write calls per session"
    )


if __name__ == "__main__":
    for _ in range(3):
        print("SQLite, no erasure:       ", measure_design(partial(PlainDatabase, secure_delete=False)))
        print("SQLite, overwritten pages:", measure_design(partial(PlainDatabase, secure_delete=True)))
        print("SQLite, overwritten keys: ", measure_design(EncryptedDatabase))
        print("log and extents:          ", measure_design(Database))
