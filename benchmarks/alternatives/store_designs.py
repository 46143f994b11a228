"""Compares the node's store with the designs that journal/node-runtime.md rejects. Linux only.

python -m benchmarks.alternatives.store_designs
"""

import os
import sqlite3
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil

from peermean.node.database import Database

SESSION_COUNT = 100
SHARES = os.urandom(75_000)


class PlainDatabase:
    """One table of plaintext values. With `secure_delete`, SQLite overwrites every deleted page."""

    def __init__(self, directory: Path, secure_delete: bool) -> None:
        self._connection = sqlite3.connect(directory / "plain.sqlite", isolation_level=None)
        self._connection.executescript(
            "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            f"PRAGMA secure_delete = {secure_delete}; CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB)"
        )
        self.commit, self.close = self._connection.commit, self._connection.close

    def stage(self, deleted_prefixes: Iterable[str], values: Mapping[str, bytes]) -> None:
        self._connection.execute("BEGIN")
        for prefix in deleted_prefixes:
            self._connection.execute("DELETE FROM records WHERE key BETWEEN ? AND ?", (prefix, prefix + "~"))
        self._connection.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", values.items())


def measure_erasure(open_database: Callable[[Path], Database | PlainDatabase]) -> str:
    """Each session writes 600 KB in 8 commits, then deletes them and stores a 60 KB outcome."""
    with tempfile.TemporaryDirectory() as directory, closing(open_database(Path(directory))) as database:
        start_seconds, start_bytes = time.process_time(), psutil.Process().io_counters().write_chars
        for session in range(SESSION_COUNT):
            for step in range(8):
                key = f"scratch/{session}/{step}"
                database.stage((), {key: SHARES, f"{key}/vote": SHARES[:200], "counter": SHARES[:50]})
                database.commit()
            database.stage([f"scratch/{session}/"], {f"outcome/{session}": SHARES[:60_000]})
            database.commit()
        cpu_milliseconds = 1000 * (time.process_time() - start_seconds) / SESSION_COUNT
        megabytes = (psutil.Process().io_counters().write_chars - start_bytes) / SESSION_COUNT / 1e6
    return f"{cpu_milliseconds:.2f} ms of CPU and {megabytes:.2f} MB written per session"


def measure_commit_latency(stages_on_writer_thread: bool) -> str:
    """Commit 20 values while the main thread runs Python code in 4 ms slices, as a busy node does."""
    latencies = []
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Database(Path(directory))) as database,
        ThreadPoolExecutor(1) as writer,
    ):
        for batch in range(20):
            stage = partial(database.stage, (), {f"{batch}/{index}": SHARES[:5000] for index in range(20)})
            start_seconds = time.monotonic()
            if stages_on_writer_thread:
                writer.submit(stage)
            else:
                stage()
            future = writer.submit(database.commit)
            while not future.done():
                slice_end_seconds = time.monotonic() + 0.004
                while time.monotonic() < slice_end_seconds:
                    pass
                time.sleep(0)
            latencies.append(time.monotonic() - start_seconds)
    return f"median commit latency {1000 * statistics.median(latencies):.1f} ms"


if __name__ == "__main__":
    for _ in range(3):
        print("no erasure:          ", measure_erasure(partial(PlainDatabase, secure_delete=False)))
        print("overwritten pages:   ", measure_erasure(partial(PlainDatabase, secure_delete=True)))
        print("overwritten keys:    ", measure_erasure(Database))
        print("SQL on writer thread:", measure_commit_latency(stages_on_writer_thread=True))
        print("SQL on event loop:   ", measure_commit_latency(stages_on_writer_thread=False))
