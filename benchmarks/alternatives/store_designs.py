"""Compares the node's store with SQLite designs, in cost and under bit flips (journal/store-damage.md).

python -m benchmarks.alternatives.store_designs [cost|damage]
"""

import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import psutil

from benchmarks.alternatives import sqlite_stores
from peermean.storage.database import Database

DESIGNS: dict[str, Any] = {
    "SQLite, WAL": sqlite_stores.SqliteStore,
    "SQLite, rollback journal": sqlite_stores.JournaledSqliteStore,
    "SQLite, mirrored": sqlite_stores.MirroredSqliteStore,
    "SQLite index and files": sqlite_stores.SqliteIndexStore,
    "log and extents": Database,
}
PROCESS_COUNT = 8
BATCH_COUNT = 3
SESSIONS_PER_BATCH = 40
FLIP_COUNT = 3000
DATA = memoryview(os.urandom(3_400_000))


def commit_values(database: Any, values: dict[str, Any], is_checkpoint: bool = False) -> None:
    database.stage_transaction(values, is_checkpoint)
    database.commit()


def run_batch(database: Any, batch: int) -> float:
    """Write what a batch of 40 sessions of 2,000 lanes does. Return the seconds from the close to the end."""
    sessions = range(batch * SESSIONS_PER_BATCH, (batch + 1) * SESSIONS_PER_BATCH)
    for session in sessions:
        for sizes in ({"announcement": 32_000}, {"submission": 8000, "lock": 4000}):
            values = {f"r/{name}/{session:064}": bytes(DATA[:size]) for name, size in sizes.items()}
            commit_values(database, values | {f"r/record/{session:064}": bytes(DATA[:200])})
    sizes = {"masks": len(DATA), "dealing": 560_000, "entry": 40, "vote": 200}
    scratch = {name: bytes(DATA[:size]) for name, size in sizes.items()}
    start_seconds, keys = time.perf_counter(), []
    for step in range(8):
        values = {f"r/scratch/{batch:064}/{name}/{step}": value for name, value in scratch.items()}
        keys += list(values)
        commit_values(database, values)
        commit_values(database, {"r/counter": bytes(DATA[:50])})
    for key in keys[::3]:
        assert database.read(key) == scratch[key.split("/")[3]]
    commit_values(database, {f"r/outcome/{session:064}": bytes(DATA[:80_000]) for session in sessions})
    elapsed_seconds = time.perf_counter() - start_seconds
    commit_values(database, dict.fromkeys(keys), is_checkpoint=True)
    return elapsed_seconds


def measure_process(design: str) -> tuple[float, float, float]:
    with tempfile.TemporaryDirectory() as directory, closing(DESIGNS[design](Path(directory))) as database:
        start_seconds, start = time.process_time(), psutil.Process().io_counters()
        latency_seconds = statistics.mean(run_batch(database, batch) for batch in range(BATCH_COUNT))
        cpu_seconds, end = time.process_time() - start_seconds, psutil.Process().io_counters()
    session_count = BATCH_COUNT * SESSIONS_PER_BATCH
    return cpu_seconds / session_count, (end.write_chars - start.write_chars) / session_count, latency_seconds


def measure_cost(design: str) -> str:
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        rows = pool.map(measure_process, [design] * PROCESS_COUNT)
    cpu_seconds, size, latency_seconds = map(statistics.median, zip(*rows, strict=True))
    return (
        f"{1000 * cpu_seconds:.2f} ms of CPU and {size / 1e6:.2f} MB per session, "
        f"{latency_seconds:.2f} s per batch after the close"
    )


def count_lost_records(design: str, directory: Path, expected: dict[str, bytes]) -> int:
    intact_count = 0
    with suppress(Exception), closing(DESIGNS[design](directory)) as database:
        for key, value in expected.items():
            with suppress(Exception):
                intact_count += database.read(key) == value
    return len(expected) - intact_count


def measure_damage(design: str) -> str:
    """Flip one bit of a nonzero byte in the files that a killed process leaves, and count the records."""
    generator, expected = random.Random(1), {}
    with tempfile.TemporaryDirectory() as directory, closing(DESIGNS[design](Path(directory))) as database:
        for session in range(20):
            sizes = {"record": 200, "lock": 20, "submission": 700, "outcome": 1500}
            values = {f"r/{name}/{session:064}": generator.randbytes(size) for name, size in sizes.items()}
            commit_values(database, values, is_checkpoint=session == 17)
            expected |= values
        files = {
            path.name: path.read_bytes() for path in Path(directory).iterdir() if "-shm" not in path.name
        }
    offsets = [(name, offset) for name, data in files.items() for offset, byte in enumerate(data) if byte]
    counts: Counter[str] = Counter()
    for damaged_name, offset in generator.sample(offsets, FLIP_COUNT):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            for name, data in files.items():
                content = bytearray(data)
                if name == damaged_name:
                    content[offset] ^= 1 << generator.randrange(8)
                Path(directory, name).write_bytes(content)
            lost_count = count_lost_records(design, Path(directory), expected)
        counts[
            "all" if lost_count == len(expected) else "several" if lost_count > 1 else str(lost_count)
        ] += 1
    return f"flips by the number of lost records: {dict(sorted(counts.items()))}"


if __name__ == "__main__":
    if sys.argv[1:] != ["damage"]:
        for name in 3 * list(DESIGNS):
            print(f"{name}: {measure_cost(name)}", flush=True)
    if sys.argv[1:] != ["cost"]:
        for name in DESIGNS:
            print(f"{name}: {measure_damage(name)}", flush=True)
