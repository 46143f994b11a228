"""When the garbage collector runs (journal/speed-runtime.md).

An ended session breaks its own reference cycles, and hardly anything else is cyclic. Collections traverse the
running sessions in vain, so they are rare, and preferably run while the node is idle.
"""

import gc

YOUNG_GENERATION_THRESHOLD = 200_000
MAX_SESSIONS_PER_COLLECTION = 256
"""Bounds the cyclic garbage of a node that is never idle."""


def configure_garbage_collector() -> None:
    """Exempt the modules and rosters loaded so far from collections, and make automatic ones rare."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


class SessionReclaimer:
    """Frees the reference cycles that ended sessions may have left."""

    def __init__(self) -> None:
        self._reclaimed_count = 0

    def reclaim_sessions(self, ended_count: int, running_count: int) -> None:
        """Run a full collection if one is due. `ended_count` counts from the start of the node."""
        pending_count = ended_count - self._reclaimed_count
        if pending_count >= (MAX_SESSIONS_PER_COLLECTION if running_count else 1):
            self._reclaimed_count = ended_count
            gc.collect()
