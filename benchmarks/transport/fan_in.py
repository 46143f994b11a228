"""A holder's runtime when all its dealers send at once: the time until each receipt leaves, and its memory.

    python -m benchmarks.transport.fan_in

The transport, scheduler and store are real, and a busy loop replaces the check of a share. The dealers run in
the same process, and have written all shares before the holder reads the first.
"""

import asyncio
import math
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import uvloop

from peermean.membership.identity import Identity
from peermean.network.transport import Transport
from peermean.node.runtime import scheduler as scheduler_module
from peermean.node.runtime.scheduler import MAX_COMMIT_DELAY_SECONDS, Scheduler
from peermean.storage.database import Database
from peermean.storage.store import Store

DEALER_COUNT = 333
SHARE_SIZE = 60_000
"""It fits the socket buffers of a new link."""
CHECK_SECONDS = 0.004
REPEAT_COUNT = 3


class Holder:
    def __init__(self, directory: Path) -> None:
        self.identity = Identity.generate("holder")
        self.transport = Transport(self.identity, "127.0.0.1:0", self._receive_share, lambda _: None)
        self.store = Store(Database(directory), print)
        self.receipt_times: list[float] = []
        self.share_count = self.max_uncommitted_count = 0
        self._scheduler = Scheduler(self._send_receipts, self.store)
        self._awaiting_names: list[str] = []

    def _receive_share(self, name: str, share: bytes) -> None:
        self._scheduler.run_callback(self._store_share, name, share)
        self._scheduler.flush_overdue_output()

    def _store_share(self, name: str, share: bytes) -> None:
        end_seconds = time.thread_time() + CHECK_SECONDS
        while time.thread_time() < end_seconds:
            sum(range(1000))
        self.share_count += 1
        uncommitted_count = self.share_count - len(self.receipt_times)
        self.max_uncommitted_count = max(self.max_uncommitted_count, uncommitted_count)
        self.store.write(f"scratch/{name}", share)
        self.store.call_when_durable(partial(self._scheduler.run_callback, self._awaiting_names.append, name))

    def _send_receipts(self) -> None:
        while self._awaiting_names:
            self.transport.send_frames(self._awaiting_names.pop(), [b"receipt"])
            self.receipt_times.append(time.monotonic())


async def measure_burst(directory: Path) -> str:
    holder = Holder(directory)
    await holder.transport.start()
    record = holder.identity.describe_member(f"127.0.0.1:{holder.transport.listen_port}")
    identities = [Identity.generate(f"dealer-{index}") for index in range(DEALER_COUNT)]
    holder.transport.set_members([identity.describe_member(None) for identity in identities], [])
    dealers = [Transport(identity, None, lambda *_: None, lambda _: None) for identity in identities]
    for dealer in dealers:
        dealer.set_members([record], [])
        dealer.start_dialing()
    while not all(holder.transport.is_connected(identity.name) for identity in identities):
        await asyncio.sleep(0.01)
    for dealer in dealers:
        dealer.send_frames(record.name, [bytes(SHARE_SIZE)])
    start_seconds, cpu_start_seconds = time.monotonic(), time.process_time()
    while len(holder.receipt_times) < DEALER_COUNT:
        await asyncio.sleep(0.01)
    delays = [seconds - start_seconds for seconds in holder.receipt_times]
    report = (
        f"receipts (first, median, last) {delays[0]:.2f}, {statistics.median(delays):.2f}, {delays[-1]:.2f}; "
        f"{holder.store.commit_count} commits; {time.process_time() - cpu_start_seconds:.2f} s of CPU; "
        f"at most {holder.max_uncommitted_count} shares in memory"
    )
    await asyncio.gather(holder.store.close(), *(item.close() for item in (holder.transport, *dealers)))
    return report


def main() -> None:
    scheduler_module.configure_thread_switching()
    for delay_seconds in REPEAT_COUNT * (math.inf, 0.008, MAX_COMMIT_DELAY_SECONDS):
        scheduler_module.MAX_COMMIT_DELAY_SECONDS = delay_seconds
        with tempfile.TemporaryDirectory() as directory:
            print(f"commit delay {delay_seconds} s: {uvloop.run(measure_burst(Path(directory)))}")


if __name__ == "__main__":
    main()
