"""One holder's records in each kind of log, without a network: `python -m benchmarks.replay.logs`.

A holder of 1,000 members gets 333 shares per session, and registers half of them. Each has its own commit.
"""

import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import psutil
import uvloop

from benchmarks.alternatives.segment_log import SegmentLog
from benchmarks.replay.settings import HEADER_BYTES, MERKLE_PATH_BYTES, SHARE_BYTES
from peermean.node.runtime.memory import configure_allocator, configure_garbage_collector
from peermean.storage.database import Database
from peermean.storage.store import Store


def open_store(directory):
    return Store(Database(directory), print)


class SplitLog:
    """Shares in a segment log. The register stays in the store, which the rollback check covers."""

    def __init__(self, directory):
        self._store, self._segment = open_store(directory), SegmentLog(directory)
        self._changed_logs = set()

    @property
    def commit_count(self):
        return self._store.commit_count + self._segment.commit_count

    def write(self, key, value):
        self._changed_logs.add(self._select_log(key))
        self._select_log(key).write(key, value)

    def read(self, key):
        return self._select_log(key).read(key)

    def list_keys(self, prefix):
        return self._select_log(prefix).list_keys(prefix)

    def call_when_durable(self, callback):
        awaited_logs, self._changed_logs = self._changed_logs or {self._store}, set()

        def finish_commit(log):
            awaited_logs.remove(log)
            if not awaited_logs:
                callback()

        for log in list(awaited_logs):
            log.call_when_durable(partial(finish_commit, log))

    async def close(self):
        await asyncio.gather(self._store.close(), self._segment.close())

    def _select_log(self, key):
        return self._segment if "share/" in key else self._store


LOG_OPENERS = {
    "store": open_store,
    "store-one-copy": open_store,
    "split": SplitLog,
    "segment": SegmentLog,
    "segment-blocking": lambda directory: SegmentLog(directory, is_blocking=True),
}
WORKLOADS = {"1 session": (333, 1), "40 together": (333, 40), "40 separately": (333 * 40, 1)}
"""The number of shares, and of sessions in each."""
REPEAT_COUNT = 3


def get_share_prefix(log):
    """The store keeps one copy of a value whose key has the segment `scratch`."""
    return "share/scratch/" if log == "store-one-copy" else "share/"


def measure_process():
    process = psutil.Process()
    memory = process.memory_info()
    return {
        "cpu_ms": time.process_time() * 1000,
        "memory_mb": (memory.rss - memory.shared) / 1e6,
        "written_kb": process.io_counters().write_chars / 1000,
    }


def format_samples(values):
    return f"{statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"


async def fill_log(log, directory, share_count, session_count):
    store, is_durable = LOG_OPENERS[log](directory), asyncio.Event()
    share = os.urandom(SHARE_BYTES * session_count + HEADER_BYTES + MERKLE_PATH_BYTES)
    promise = bytes(115 + 37 * session_count)
    before = measure_process()
    for index in range(share_count):
        name = os.urandom(32).hex()
        commits = [{get_share_prefix(log) + name: share}]
        if index % 2:
            commits[0][f"register/{name}"] = promise
            commits.append({f"register/{name}": promise + bytes(390)})
        for writes in commits:
            for key, value in writes.items():
                store.write(key, value)
            is_durable.clear()
            store.call_when_durable(is_durable.set)
            await is_durable.wait()
    usage = {name: value - before[name] for name, value in measure_process().items()}
    started_at_seconds = time.process_time()
    await store.close()
    usage["checkpoint_cpu_ms"] = (time.process_time() - started_at_seconds) * 1000
    return usage | {"file_mb": sum(path.stat().st_size for path in directory.iterdir()) / 1e6}


async def measure_log(log, directory, *workload):
    usage = await fill_log(log, directory, *workload)
    started_at_seconds = time.process_time()
    store = LOG_OPENERS[log](directory)
    opened_at_seconds = time.process_time()
    for key in store.list_keys(get_share_prefix(log)):
        store.read(key)
    usage["read_all_cpu_ms"] = (time.process_time() - opened_at_seconds) * 1000
    usage["recovery_cpu_ms"] = (opened_at_seconds - started_at_seconds) * 1000
    await store.close()
    return usage


def run_workload(log, workload):
    configure_allocator()
    configure_garbage_collector()
    with tempfile.TemporaryDirectory() as directory:
        return uvloop.run(measure_log(log, Path(directory), *workload))


def main():
    for name, workload in WORKLOADS.items():
        samples = defaultdict(lambda: defaultdict(list))
        for log in list(LOG_OPENERS) * REPEAT_COUNT:
            with multiprocessing.get_context("fork").Pool(1) as pool:
                for metric, value in pool.apply(run_workload, (log, workload)).items():
                    samples[metric][log].append(value)
        print(f"\n| {name} | {' | '.join(LOG_OPENERS)} |")
        for metric, values_by_log in samples.items():
            print(f"| {metric} | {' | '.join(map(format_samples, values_by_log.values()))} |", flush=True)


if __name__ == "__main__":
    main()
