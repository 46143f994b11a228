"""One member of a simulation: the production engine on a virtual clock, processor and disk.

A write is lost in a crash unless its commit had completed.
"""

import gc
import pickle
import random
import sys
import time
from bisect import bisect_left, insort
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Protocol

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE
from peermean.node.runtime.scheduler import compute_slice_seconds
from peermean.protocol.core.job_guard import AbortHistory, JobGuard
from peermean.protocol.engine.engine import Engine
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.storage.store_format import StorageError
from peermean.testing.resources import Machine, Resources

Callback = Callable[[], object]
UNIX_EPOCH_SECONDS = 1_800_000_000.0
RESTART_DELAY_SECONDS = 0.05

DAMAGED_VALUE = b"damaged value"
"""On a `SimulatedNode.disk`, a value that fails its integrity check at the next start."""


class Environment(Protocol):
    """What a node needs from its `Simulation`."""

    roster: Roster
    identities: list[Identity]
    resources: Resources
    random: random.Random
    now_seconds: float
    write_listeners: list[Callable[[int, str], None]]
    commit_listeners: list[Callable[[int, list[str]], None]]
    engine_listeners: list[Callable[[Engine], None]]

    def call_later(self, delay_seconds: float, callback: Callback) -> None: ...

    def transmit(self, source: int, destination: int, frame: bytes) -> None: ...

    def crash(self, member: int) -> None: ...


class SimulatedHost:
    """Implements `Host` for one run of one member. It stops acting when the member crashes."""

    def __init__(self, simulation: Environment, node: "SimulatedNode") -> None:
        self.pending_events: deque[tuple[Callback, bytes | None]] = deque()
        """Those that wait for a processor, each with the frame that it delivers."""
        self.unsent_frames: list[tuple[int, bytes]] = []
        """They leave once the processor time of the running step has passed."""
        self.write_count = 0
        self.is_stopped = False
        self.job_guard = JobGuard(self, node.abort_history, StorageError, self._handle_failure)
        self._simulation = simulation
        self._node = node
        self._records = {key: value for key, value in node.disk.items() if value != DAMAGED_VALUE}
        self._sorted_keys = sorted(self._records)
        self._lost_keys = node.disk.keys() - self._records.keys()
        self._changes: dict[str, bytes | None] = {}
        self._waiters: list[Callback] = []
        self._is_committing = False

    def abort(self) -> None:
        self.is_stopped = True
        if self._node.host is self:
            self._node.abort_count += 1
            self._simulation.crash(self._node.index)
            self._simulation.call_later(RESTART_DELAY_SECONDS, partial(self._node.resume_after_abort, self))

    def send_frame(self, peer: int, frame: bytes) -> None:
        if len(frame) > MAX_ENGINE_FRAME_SIZE:
            raise ValueError(f"the frame has {len(frame)} bytes, more than MAX_ENGINE_FRAME_SIZE")
        if self._node.machine is None:
            self._simulation.transmit(self._node.index, peer, frame)
        else:
            self.unsent_frames.append((peer, frame))

    def write(self, key: str, value: bytes) -> None:
        self.write_count += 1
        self._lost_keys.discard(key)
        if key not in self._records:
            insort(self._sorted_keys, key)
        self._records[key] = self._changes[key] = bytes(value)
        for listener in self._simulation.write_listeners:
            listener(self._node.index, key)
        self._schedule_commit()
        self._node.check_access("write", key)

    def delete_prefix(self, prefix: str) -> None:
        for key in self.list_keys(prefix) + self.list_lost_keys(prefix):
            self.write_count += 1
            if self._records.pop(key, None) is not None:
                del self._sorted_keys[bisect_left(self._sorted_keys, key)]
            self._lost_keys.discard(key)
            self._changes[key] = None
        self._schedule_commit()

    def read(self, key: str) -> bytes | None:
        self._node.check_access("read", key)
        return self._records.get(key)

    def list_keys(self, prefix: str) -> list[str]:
        self._node.check_access("list", prefix)
        keys = self._sorted_keys
        return keys[bisect_left(keys, prefix) : bisect_left(keys, prefix + chr(sys.maxunicode))]

    def list_recent_keys(self, prefix: str) -> list[str]:
        return self.list_keys(prefix)

    def list_lost_keys(self, prefix: str) -> list[str]:
        return sorted(key for key in self._lost_keys if key.startswith(prefix))

    def call_when_durable(self, callback: Callback) -> None:
        self._waiters.append(callback)
        self._schedule_commit()

    def call_later(self, delay_seconds: float, callback: Callback) -> None:
        self._simulation.call_later(delay_seconds, partial(self._node.execute, self, callback))

    def call_when_solved(
        self, solve: Callable[[], bytes], callback: Callable[[bytes], None]
    ) -> Callable[[], object]:
        pending_calls = [pickle.dumps(solve)]

        def run_solver() -> None:
            for call in pending_calls:
                callback(pickle.loads(call)())

        self.call_later(self._node.solver_seconds, run_solver)
        return pending_calls.clear

    def get_monotonic_seconds(self) -> float:
        return self._simulation.now_seconds

    def get_unix_seconds(self) -> float:
        return UNIX_EPOCH_SECONDS + self._simulation.now_seconds + self._node.clock_skew_seconds

    def generate_random_bytes(self, size: int) -> bytes:
        return self._simulation.random.randbytes(size)

    def _handle_failure(self, error: Exception) -> None:
        if not self.is_stopped and not isinstance(error, self._node.tolerated_errors):
            raise error

    def _schedule_commit(self) -> None:
        if not self._is_committing:
            self._is_committing = True
            self.call_later(self._simulation.random.uniform(0, self._node.max_commit_seconds), self._commit)

    def _commit(self) -> None:
        node = self._node
        if self._changes and node.consume_commit():
            return
        for key, value in self._changes.items():
            if value is None:
                node.disk.pop(key, None)
            else:
                node.disk[key] = value
        written_keys = [key for key, value in self._changes.items() if value is not None]
        waiters, self._waiters, self._changes = self._waiters, [], {}
        self._is_committing = False
        for listener in self._simulation.commit_listeners:
            listener(node.index, written_keys)
        if node.host is self:
            for waiter in waiters:
                self.job_guard.run_job(waiter, expected_errors=())


class SimulatedNode:
    """One member. Tests may replace `disk` while it is crashed, to simulate an old or empty disk."""

    def __init__(
        self, simulation: Environment, index: int, engine_class: type[Engine], machine: Machine | None
    ) -> None:
        self.index = index
        self.engine_class = engine_class
        self.disk = dict(GENESIS_RECORDS)
        self.clock_skew_seconds = 0.0
        self.max_commit_seconds = 0.002
        self.solver_seconds = 0.0
        self.max_job_seconds = 0.0
        """If positive, jobs take time, so frames, timers and commits interleave with them."""
        self.commits_until_crash: int | None = None
        """If set, the member crashes during that many commits from now, and loses the commit."""
        self.access_listeners: list[Callable[[str, str], None]] = []
        """Called with the operation and the key before a job's read, and after its write. They may raise."""
        self.tolerated_errors: tuple[type[Exception], ...] = (StorageError,)
        """The `JobGuard` handles these as on a real node. Any other exception ends the simulation."""
        self.abort_history = AbortHistory(lambda: simulation.now_seconds)
        self.abort_count = 0
        self.restarts_after_abort = True
        self.machine = machine
        self.processor_seconds = 0.0
        """Counted only with `Resources.costs`."""
        self.sent_bytes = 0
        self.is_paused = False
        self.host: SimulatedHost | None = None
        self.engine: Engine
        self._simulation = simulation
        self._backlog: list[tuple[SimulatedHost, Callback]] = []
        self._is_busy = False
        self._latest_host: SimulatedHost | None = None
        self._job_depth = 0
        self._batch_event_count = 0
        """On a `Machine`, as in a node's event loop, the waiting events and a slice of jobs alternate."""
        self._batch_seconds = self._job_slice_seconds = 0.0

    def start(self) -> None:
        simulation = self._simulation
        self.is_paused, self._backlog, self._is_busy = False, [], False
        self._batch_event_count = 0
        host = self.host = self._latest_host = SimulatedHost(simulation, self)

        def create_engine() -> None:
            self.engine = self.engine_class(simulation.roster, simulation.identities[self.index], host)

        self._run_job(host, create_engine)
        self.execute(host, lambda: self.engine.start())

    def resume_after_abort(self, host: SimulatedHost) -> None:
        if host is self._latest_host and self.restarts_after_abort:
            self.start()

    def check_access(self, operation: str, key: str) -> None:
        for listener in self.access_listeners if self._job_depth else ():
            listener(operation, key)

    def execute(self, host: SimulatedHost | None, action: Callback, frame: bytes | None = None) -> None:
        """Run `action` and the jobs that it queues, unless `host` belongs to an earlier run.

        On a `Machine`, it first waits for a core, and is charged for the `frame` that it delivers.
        """
        if host is None or host is not self.host:
            return
        if self.machine is not None:
            host.pending_events.append((action, frame))
            self.machine.wake_member(self._run_step)
            return
        if self.is_paused:
            self._backlog.append((host, action))
            return
        self._run_job(host, action)
        self._notify_listeners()
        while host is self.host and not self._is_busy and self.engine.has_jobs():
            self._run_job(host, self.engine.run_job)
            self._notify_listeners()
            if self.max_job_seconds > 0:
                self._is_busy = True
                host.call_later(self._simulation.random.uniform(0, self.max_job_seconds), self._finish_job)

    def _run_job(self, host: SimulatedHost, action: Callback) -> None:
        self._job_depth += 1
        try:
            host.job_guard.run_job(action, expected_errors=())
        finally:
            self._job_depth -= 1

    def _run_step(self) -> float | None:
        host, costs = self.host, self._simulation.resources.costs
        if (
            host is None
            or costs is None
            or self.machine is None
            or self.is_paused
            or not (host.pending_events or self.engine.has_jobs())
        ):
            return None
        if not self._batch_event_count and (self._job_slice_seconds <= 0 or not self.engine.has_jobs()):
            self._batch_event_count, self._batch_seconds = len(host.pending_events), 0.0
        if is_event := self._batch_event_count > 0:
            self._batch_event_count -= 1
        action, received_frame = host.pending_events.popleft() if is_event else (self.engine.run_job, None)
        cost_seconds = costs.step_seconds + costs.measured_factor * _measure_processor_seconds(
            partial(self._run_job, host, action)
        )
        self._notify_listeners()
        sent_frames, host.unsent_frames = host.unsent_frames, []
        for frame in filter(None, (received_frame, *(frame for _, frame in sent_frames))):
            cost_seconds += costs.frame_seconds + costs.byte_seconds * len(frame)
        if received_frame:
            cost_seconds += costs.get_handler_seconds(received_frame)
        cost_seconds *= self.machine.cost_factor
        if sent_frames:
            self._simulation.call_later(cost_seconds, partial(self._transmit_frames, host, sent_frames))
        self.processor_seconds += cost_seconds
        if is_event:
            self._batch_seconds += cost_seconds
            self._job_slice_seconds = compute_slice_seconds(self._batch_seconds)
        else:
            self._job_slice_seconds -= cost_seconds
        return cost_seconds

    def _transmit_frames(self, host: SimulatedHost, frames: list[tuple[int, bytes]]) -> None:
        if host is self.host:
            for peer, frame in frames:
                self._simulation.transmit(self.index, peer, frame)

    def _notify_listeners(self) -> None:
        for listener in self._simulation.engine_listeners:
            listener(self.engine)

    def _finish_job(self) -> None:
        self._is_busy = False

    def resume(self) -> None:
        self.is_paused = False
        if self.machine is not None:
            self.machine.wake_member(self._run_step)
        backlog, self._backlog = self._backlog, []
        for host, action in backlog:
            self.execute(host, action)

    def consume_commit(self) -> bool:
        """Return whether the member crashes in this commit."""
        if self.commits_until_crash is None:
            return False
        self.commits_until_crash -= 1
        if self.commits_until_crash > 0:
            return False
        self.commits_until_crash = None
        self._simulation.crash(self.index)
        return True


def _measure_processor_seconds(action: Callable[[], object]) -> float:
    """Run `action` without garbage collections, which would traverse the objects of all members."""
    was_enabled = gc.isenabled()
    gc.disable()
    started_at = time.thread_time()
    try:
        action()
        return time.thread_time() - started_at
    finally:
        if was_enabled:
            gc.enable()
