"""When the garbage collector runs (journal/speed-runtime.md).

A session is one reference cycle of about 2 MB, and hardly anything else is cyclic. Allocation counts, which
trigger Python's own collections, say nothing about when one ends. They are therefore made rare, and a full
collection follows the end of sessions instead.
"""

import gc

YOUNG_GENERATION_THRESHOLD = 50_000
RUNNING_SESSIONS_PER_ENDED_SESSION = 4
"""A collection traverses the running sessions, so this bounds its cost per ended session."""


def configure_garbage_collector() -> None:
    """Exempt the modules and rosters loaded so far from collections, and make automatic ones rare."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


class SessionReclaimer:
    """Frees ended sessions in batches."""

    def __init__(self) -> None:
        self._reclaimed_count = 0

    def reclaim_sessions(self, ended_count: int, running_count: int) -> None:
        """Run a full collection if enough of the `ended_count` sessions since the start are not yet freed."""
        pending_count = ended_count - self._reclaimed_count
        if pending_count * RUNNING_SESSIONS_PER_ENDED_SESSION > running_count:
            self._reclaimed_count = ended_count
            gc.collect()
