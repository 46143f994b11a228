"""The order of work: the oldest group of sessions first, and each group's jobs in arrival order."""

import heapq
from collections import deque
from collections.abc import Callable

from peermean.protocol.core.host import Host
from peermean.protocol.core.step import Callback


class JobQueue:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._queues: dict[int, deque[Callback]] = {}
        self._priorities: list[int] = []
        self._busy_since_seconds = 0.0
        self._commit_start_times: deque[float] = deque()

    def add_job(self, priority: int, job: Callback) -> None:
        """Queue `job`. A lower `priority` runs first."""
        queue = self._queues.get(priority)
        if queue is None:
            if not self._priorities:
                self._busy_since_seconds = self._host.get_monotonic_seconds()
            queue = self._queues[priority] = deque()
            heapq.heappush(self._priorities, priority)
        queue.append(job)

    def has_jobs(self) -> bool:
        return bool(self._priorities)

    def pop_job(self) -> Callable[[], None] | None:
        if not self._priorities:
            return None
        queue = self._queues[self._priorities[0]]
        job = queue.popleft()
        if not queue:
            del self._queues[heapq.heappop(self._priorities)]
        return job

    def call_when_durable(self, callback: Callback) -> None:
        """Like `Host.call_when_durable`, but a slow disk counts as a backlog."""
        self._commit_start_times.append(self._host.get_monotonic_seconds())

        def finish_commit() -> None:
            self._commit_start_times.popleft()
            callback()

        self._host.call_when_durable(finish_commit)

    def get_backlog_seconds(self) -> float:
        """Return for how long jobs or commits have been waiting without interruption."""
        now_seconds = self._host.get_monotonic_seconds()
        busy_since_seconds = self._busy_since_seconds if self._priorities else now_seconds
        committing_since_seconds = self._commit_start_times[0] if self._commit_start_times else now_seconds
        return now_seconds - min(busy_since_seconds, committing_since_seconds)
