"""Runs the engines' jobs on the event loop, in slices between which sockets and API requests are served.

One iteration of the loop reads every ready socket, which takes a holder seconds when all members submit.
Between two batches it therefore writes its frames and advances its commits (journal/speed-fan-out.md).
"""

import asyncio
import logging
import sys
import time
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVarTuple

from peermean.protocol.core.job_guard import AbortHistory, JobGuard
from peermean.storage.store import Store
from peermean.storage.store_format import StorageError

MIN_SLICE_SECONDS = 0.004
MAX_SLICE_SECONDS = 0.25
LONG_SLICE_SECONDS = 0.015
IO_ITERATION_COUNT = 4
"""Loop iterations after a long slice. A dial or accept takes several, each of which would run a job."""
MAX_FRAME_DELAY_SECONDS = 0.004
MAX_COMMIT_DELAY_SECONDS = 0.025
"""Beside a busy loop, a commit costs about 3% of this."""
THREAD_SWITCH_SECONDS = 0.0001
"""While a thread computes, the event loop waits this long for the interpreter lock after each system call."""

logger = logging.getLogger(__name__)
Arguments = TypeVarTuple("Arguments")


def configure_thread_switching() -> None:
    sys.setswitchinterval(THREAD_SWITCH_SECONDS)


def compute_slice_seconds(waited_seconds: float) -> float:
    """Jobs get as much time as they have waited, so that new frames cannot starve the older work."""
    return min(max(waited_seconds, MIN_SLICE_SECONDS), MAX_SLICE_SECONDS)


class JobSource(Protocol):
    """The part of an engine that the scheduler drives."""

    @property
    def next_job_priority(self) -> float:
        """A lower number is more urgent. Without a job it is minus infinity."""

    def has_jobs(self) -> bool: ...

    def run_job(self) -> bool:
        """Run one job. Return False if there was none."""


class Scheduler:
    """Calls `run_job` of each source in turn until none has a job, and `on_slice_end` after each slice.

    Once `store` has stopped, `guard` runs no more jobs.
    """

    def __init__(self, on_slice_end: Callable[[], None], store: Store) -> None:
        self.guard = JobGuard(store, AbortHistory(time.monotonic), StorageError, self._record_failure)
        self.sources: Sequence[JobSource] = []
        self._store = store
        self._flushed_at_seconds = self._committed_at_seconds = self._waiting_since_seconds = 0.0
        self._on_slice_end = on_slice_end
        self._loop = asyncio.get_running_loop()
        self._is_scheduled = False
        self._is_stopped = False

    @property
    def failure_count(self) -> int:
        return self.guard.history.failure_count

    def wake(self) -> None:
        """Note that a source may have new jobs."""
        if not self._is_scheduled:
            self._is_scheduled = True
            self._flushed_at_seconds = self._waiting_since_seconds = time.monotonic()
            self._loop.call_soon(self._run_slice)

    def run_callback(self, callback: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        """Pass a frame, timer or storage event to an engine, and then run the jobs that it queues."""
        if self._is_stopped or self._store.is_stopped:
            return
        if not self._is_scheduled:
            self.wake()
        write_count = self._store.write_count
        try:
            callback(*arguments)
        except Exception as error:
            self.guard.handle_failure(error, write_count, (), is_repeated=False)

    def flush_overdue_output(self) -> None:
        """Release frames and commits that have waited for the loop. Never call it from within a job."""
        now_seconds = time.monotonic()
        if self._is_scheduled and now_seconds - self._flushed_at_seconds >= MAX_FRAME_DELAY_SECONDS:
            if now_seconds - self._committed_at_seconds >= MAX_COMMIT_DELAY_SECONDS:
                self._committed_at_seconds = now_seconds
                self._store.advance_commits()
            self._on_slice_end()
            self._flushed_at_seconds = time.monotonic()

    def stop(self) -> None:
        """Run no more jobs or callbacks."""
        self._is_stopped = True

    def _flush_output(self) -> None:
        self._store.advance_commits()
        self._on_slice_end()
        self._flushed_at_seconds = time.monotonic()

    def _run_slice(self) -> None:
        for source in self.sources:
            if source.has_jobs():
                self._flush_output()  # Replies and commits must not wait for a long job.
                self._run_jobs()
                break
        else:  # Most wakeups only answer a probe or forward a frame.
            self._is_scheduled = False
        self._on_slice_end()

    def _run_jobs(self) -> None:
        started_at_seconds = time.monotonic()
        slice_seconds = compute_slice_seconds(started_at_seconds - self._waiting_since_seconds)
        while not self._is_stopped and self._run_round():
            if (elapsed_seconds := time.monotonic() - started_at_seconds) >= slice_seconds:
                self._resume_after(IO_ITERATION_COUNT if elapsed_seconds >= LONG_SLICE_SECONDS else 1)
                self._flushed_at_seconds = self._waiting_since_seconds = started_at_seconds + elapsed_seconds
                return
            self.flush_overdue_output()
        self._is_scheduled = False

    def _resume_after(self, iteration_count: int) -> None:
        if iteration_count:
            self._loop.call_soon(self._resume_after, iteration_count - 1)
        else:
            self._run_slice()

    def _run_round(self) -> bool:
        sources = [source for source in self.sources if source.has_jobs()]
        for source in sources:
            priority = source.next_job_priority
            self.guard.run_job(source.run_job, expected_errors=())
            if source.next_job_priority > priority:  # Its frames must not wait for a less urgent job.
                self._flush_output()
        return bool(sources) and not self.guard.store.is_stopped

    def _record_failure(self, error: Exception) -> None:
        logger.error("engine job failed", exc_info=error)
