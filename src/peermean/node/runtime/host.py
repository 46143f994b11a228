"""The real network, disk, clock and randomness of the engine of one roster version.

The versions share one transport, store and solver. A key starts with the roster's prefix, except for the
differencing locks, which hold across versions.
"""

import asyncio
import os
import time
from collections.abc import Callable

from peermean.membership.roster import Roster
from peermean.node.runtime.scheduler import Scheduler
from peermean.node.workers.solver_worker import SolverWorker
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.storage.store import Store

_TIMER_RESOLUTION_SECONDS = 0.0015  # libuv truncates the clock, and rounds the delay, to milliseconds.


def get_key_prefix(roster: Roster) -> str:
    return f"roster/{roster.roster_id[:8].hex()}/"


class NodeHost:
    """Implements `protocol.host.Host`."""

    def __init__(
        self,
        roster: Roster,
        store: Store,
        scheduler: Scheduler,
        send_frame: Callable[[int, bytes], None],
        solver: SolverWorker,
    ) -> None:
        self.send_frame = send_frame
        self.job_guard = scheduler.guard
        self.get_monotonic_seconds = time.monotonic
        self._key_prefix = get_key_prefix(roster)
        self._store = store
        self._scheduler = scheduler
        self._solver = solver
        self._loop = asyncio.get_running_loop()

    def write(self, key: str, value: bytes) -> None:
        self._store.write(self._get_namespace(key) + key, value)

    def delete_prefix(self, prefix: str) -> None:
        self._store.delete_prefix(self._get_namespace(prefix) + prefix)

    def read(self, key: str) -> bytes | None:
        return self._store.read(self._get_namespace(key) + key)

    def list_keys(self, prefix: str) -> list[str]:
        return self._list_namespace(self._store.list_keys, prefix)

    def list_recent_keys(self, prefix: str) -> list[str]:
        return self._list_namespace(self._store.list_recent_keys, prefix)

    def list_lost_keys(self, prefix: str) -> list[str]:
        return self._list_namespace(self._store.list_lost_keys, prefix)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        self._store.call_when_durable(lambda: self._scheduler.run_callback(callback))

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        loop, run_callback = self._loop, self._scheduler.run_callback
        if delay_seconds > 0:
            loop.call_later(delay_seconds + _TIMER_RESOLUTION_SECONDS, run_callback, callback)
        else:  # Two iterations include a read of the sockets, and need no wakeup.
            loop.call_soon(loop.call_soon, run_callback, callback)

    def call_when_solved(
        self, solve: Callable[[], bytes], callback: Callable[[bytes], None]
    ) -> Callable[[], object]:
        return self._solver.call_when_solved(
            solve, lambda prices: self._scheduler.run_callback(callback, prices)
        )

    def get_unix_seconds(self) -> float:
        return time.time()

    def generate_random_bytes(self, size: int) -> bytes:
        return os.urandom(size)

    def _list_namespace(self, list_keys: Callable[[str], list[str]], prefix: str) -> list[str]:
        namespace = self._get_namespace(prefix)
        return [key.removeprefix(namespace) for key in list_keys(namespace + prefix)]

    def _get_namespace(self, key: str) -> str:
        return "" if key.startswith(LOCK_PREFIX) else self._key_prefix
