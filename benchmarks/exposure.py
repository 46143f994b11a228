"""Times the check and storage of a protected submission during a year of them, on the real store.

python -m benchmarks.exposure --sessions 150000 --cost-sets 150000
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import numpy as np

from peermean.node.runtime.host import NodeHost
from peermean.node.runtime.scheduler import Scheduler
from peermean.protocol.sessions.exposure import SECONDS_PER_DAY, WINDOW_DAYS
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.storage.database import Database
from peermean.storage.store import Store
from peermean.testing.simulator import create_members


async def run_year(directory: Path, session_count: int, cost_set_count: int, lane_count: int) -> None:
    """All topics have the same lanes, and costs that differ by 10% between them."""
    roster, store = create_members(10, 8, 0)[1], Store(Database(directory), print)
    host = NodeHost(roster, store, Scheduler(lambda: None, store), lambda peer, frame: None)
    submissions = SubmissionStore(host, roster)
    spec = SessionSpec("", "", [LaneSpec(f"lane {index}", 0, 9999) for index in range(lane_count)])
    durations, errors, start_unix_seconds = [], [], time.time()
    for number in range(session_count):
        period, topic = divmod(number, cost_set_count)
        now_seconds = start_unix_seconds + number / session_count * (WINDOW_DAYS - 1) * SECONDS_PER_DAY
        host.get_unix_seconds = lambda now_seconds=now_seconds: now_seconds
        costs = np.random.default_rng(topic).lognormal(12, 0.1, lane_count).astype(np.int64)
        submission = Submission(np.ones(lane_count, np.bool_), costs)
        record = SessionRecord(number.to_bytes(32), 0, number, str(topic), str(period), now_seconds, None)
        start_seconds = time.thread_time()
        exposure = submissions.save_submission(record, spec, submission, allow_repeat=True)
        durations.append(time.thread_time() - start_seconds)
        errors.append(exposure.used_count - period - 1)
        for prefix in ("submission/", "lock/summary/"):  # They would fill 14 GB, and the check reads neither.
            host.delete_prefix(prefix)
        if number % 100 == 0:
            durable = asyncio.Event()
            store.call_when_durable(durable.set)
            await durable.wait()
    for name, sample in (("first", durations[:500]), ("last", durations[-500:])):
        median, p99 = 1000 * np.percentile(sample, [50, 99])
        print(f"{name} 500 submissions: median {median:.2f} ms, p99 {p99:.2f} ms")
    print(f"error of used_count: {min(errors)} to {max(errors)}")
    start_seconds = time.thread_time()
    SubmissionStore(host, roster).save_submission(record, spec, submission, True, is_dry_run=True)
    print(f"first check after a restart: {1000 * (time.thread_time() - start_seconds):.0f} ms")
    await store.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=150_000)
    parser.add_argument("--cost-sets", type=int, default=2900)
    parser.add_argument("--lanes", type=int, default=2000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_year(Path(directory), options.sessions, options.cost_sets, options.lanes))


if __name__ == "__main__":
    main()
