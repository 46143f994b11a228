"""Runs the engines' jobs on the event loop, in slices between which sockets and API requests are served.

Waking up, writing to a socket and committing cost far more than handling a message. While an instance runs
and the node competes for a processor, it therefore works in cycles: it handles everything that has arrived,
writes once per link, commits once, and sleeps for the rest of the cycle (journal/speed-lone-session.md).
"""

import asyncio
import logging
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Protocol, TypeVarTuple

from peermean.protocol.core.job_guard import AbortableStore, AbortHistory, JobGuard
from peermean.storage.store_format import StorageError

MIN_SLICE_SECONDS = 0.004
LONG_SLICE_SECONDS = 0.015
IO_ITERATION_COUNT = 4
"""Loop iterations after a long slice. A dial or accept takes several, each of which would run a job."""
CYCLE_SECONDS_PER_INSTANCE = 0.01
MAX_CYCLE_SECONDS = 0.06
CONTENTION_WINDOW_SECONDS = 0.1
"""The contention is averaged over about this much processor time."""
FULL_CYCLE_CONTENTION = 0.7
"""Seconds of waiting for a processor per second of work, from which cycles have their full length."""
THREAD_SWITCH_SECONDS = 0.0001
"""While a thread computes, the event loop waits this long for the interpreter lock after each system call."""

logger = logging.getLogger(__name__)
Arguments = TypeVarTuple("Arguments")


def configure_thread_switching() -> None:
    sys.setswitchinterval(THREAD_SWITCH_SECONDS)


class JobSource(Protocol):
    """The part of an engine that the scheduler drives."""

    @property
    def running_instance_count(self) -> int: ...

    def has_jobs(self) -> bool: ...

    def run_job(self) -> bool:
        """Run one job. Return False if there was none."""


class Scheduler:
    """Calls `run_job` of each source in turn until none has a job, and `on_slice_end` after each slice.

    Once `store` has stopped, `guard` runs no more jobs.
    """

    def __init__(self, on_slice_end: Callable[[], None], store: AbortableStore) -> None:
        self.guard = JobGuard(store, AbortHistory(time.monotonic), StorageError, self._record_failure)
        self.sources: list[JobSource] = []
        self.failure_count = 0
        self.slept_seconds = 0.0
        self.contention = 0.0
        self._on_slice_end = on_slice_end
        self._loop = asyncio.get_running_loop()
        self._is_scheduled = False
        self._is_stopped = False

    def wake(self) -> None:
        """Note that a source may have new jobs."""
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._run_slice)

    def run_callback(self, callback: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        """Pass a frame, timer or storage event to an engine, and then run the jobs that it queues."""
        if not self._is_stopped:
            self.wake()
            self.guard.run_job(partial(callback, *arguments), expected_errors=())

    def stop(self) -> None:
        """Run no more jobs or callbacks."""
        self._is_stopped = True

    def _run_slice(self) -> None:
        for source in self.sources:
            if source.has_jobs():
                self._on_slice_end()  # Probes and forwarded frames must not wait for a long job.
                self._run_jobs()
                break
        else:  # Most wakeups only answer a probe or forward a frame.
            self._is_scheduled = False
        self._on_slice_end()

    def _run_jobs(self) -> None:
        instance_count = sum(source.running_instance_count for source in self.sources)
        cycle_seconds = min(CYCLE_SECONDS_PER_INSTANCE * instance_count, MAX_CYCLE_SECONDS)
        cycle_seconds *= min(self.contention / FULL_CYCLE_CONTENTION, 1)
        started_at, cpu_started_at = time.monotonic(), time.thread_time()
        deadline = started_at + max(cycle_seconds, MIN_SLICE_SECONDS)
        has_run = is_interrupted = False
        while not is_interrupted and not self._is_stopped and self._run_round():
            has_run, is_interrupted = True, time.monotonic() >= deadline
        elapsed_seconds = time.monotonic() - started_at
        if has_run:
            self._record_contention(elapsed_seconds, time.thread_time() - cpu_started_at)
        if is_interrupted:
            self._resume_after(IO_ITERATION_COUNT if elapsed_seconds >= LONG_SLICE_SECONDS else 1)
        elif has_run and cycle_seconds > MIN_SLICE_SECONDS:
            # One iteration of the loop performs the socket writes and starts the commit.
            self._loop.call_soon(self._loop.call_soon, self._finish_cycle, started_at + cycle_seconds)
        else:
            self._is_scheduled = False

    def _resume_after(self, iteration_count: int) -> None:
        if iteration_count:
            self._loop.call_soon(self._resume_after, iteration_count - 1)
        else:
            self._run_slice()

    def _record_contention(self, elapsed_seconds: float, cpu_seconds: float) -> None:
        waited_seconds = min(elapsed_seconds - cpu_seconds, MAX_CYCLE_SECONDS)
        weighted_wait_seconds = self.contention * CONTENTION_WINDOW_SECONDS + waited_seconds
        self.contention = weighted_wait_seconds / (CONTENTION_WINDOW_SECONDS + cpu_seconds)

    def _finish_cycle(self, end_time: float) -> None:
        self._on_slice_end()
        # The sleep blocks the loop on purpose: otherwise each arriving segment would wake the process.
        sleep_seconds = max(end_time - time.monotonic(), 0)
        time.sleep(sleep_seconds)
        self.slept_seconds += sleep_seconds
        self._loop.call_soon(self._run_slice)

    def _run_round(self) -> bool:
        sources = [source for source in self.sources if source.has_jobs()]
        for source in sources:
            self.guard.run_job(source.run_job, expected_errors=())
        return bool(sources) and not self.guard.store.is_stopped

    def _record_failure(self, error: Exception) -> None:
        self.failure_count += 1
        logger.error("engine job failed", exc_info=error)
