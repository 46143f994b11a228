"""Runs the engines' jobs on the event loop, in slices between which sockets and API requests are served."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import Protocol, TypeVarTuple

SLICE_SECONDS = 0.004

logger = logging.getLogger(__name__)
Arguments = TypeVarTuple("Arguments")


class JobSource(Protocol):
    """The part of an engine that the scheduler drives."""

    def run_job(self) -> bool:
        """Run one job. Return False if there was none."""


class Scheduler:
    """Calls `run_job` of each source in turn until none has a job, and `on_slice_end` after each slice."""

    def __init__(self, on_slice_end: Callable[[], None]) -> None:
        self.sources: list[JobSource] = []
        self.failure_count = 0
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
            try:
                callback(*arguments)
            except Exception:
                self._record_failure()

    def stop(self) -> None:
        """Run no more jobs or callbacks."""
        self._is_stopped = True

    def _run_slice(self) -> None:
        self._is_scheduled = False
        deadline = time.monotonic() + SLICE_SECONDS
        while not self._is_stopped and self._run_round():
            if time.monotonic() >= deadline:
                self.wake()
                break
        self._on_slice_end()

    def _run_round(self) -> bool:
        has_run = False
        for source in self.sources:
            try:
                has_run |= source.run_job()
            except Exception:
                # One session's defect must not stop the others.
                self._record_failure()
                has_run = True
        return has_run

    def _record_failure(self) -> None:
        self.failure_count += 1
        logger.exception("engine job failed")
