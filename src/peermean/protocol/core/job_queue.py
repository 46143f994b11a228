"""The order of work: the oldest group of sessions first, and each group's jobs in arrival order."""

import heapq
import math
from collections import deque
from collections.abc import Callable

from peermean.protocol.core.step import Callback


class JobQueue:
    def __init__(self) -> None:
        self.on_first_job: Callable[[], object] = bool
        """Called when the empty queue gets a job."""
        self._queues: dict[int, deque[Callback]] = {}
        self._priorities: list[int] = []

    def add_job(self, priority: int, job: Callback) -> None:
        """Queue `job`. A lower `priority` runs first."""
        queue = self._queues.get(priority)
        if queue is None:
            if not self._priorities:
                self.on_first_job()
            queue = self._queues[priority] = deque()
            heapq.heappush(self._priorities, priority)
        queue.append(job)

    def has_jobs(self) -> bool:
        return bool(self._priorities)

    @property
    def next_priority(self) -> float:
        return self._priorities[0] if self._priorities else -math.inf

    def pop_job(self) -> Callable[[], None] | None:
        if not self._priorities:
            return None
        queue = self._queues[self._priorities[0]]
        job = queue.popleft()
        if not queue:
            del self._queues[heapq.heappop(self._priorities)]
        return job
