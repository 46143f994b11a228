"""The settings of the allocator and the garbage collector (journal/speed-memory.md, speed-runtime.md).

An ended instance is cyclic garbage, and hardly anything else is. Collections traverse the running instances
in vain, so they run only after one has ended.
"""

import ctypes
import gc
import platform

YOUNG_GENERATION_THRESHOLD = 200_000

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MALLOC_OPTIONS = {_M_TRIM_THRESHOLD: 8 << 20, _M_MMAP_THRESHOLD: 4 << 20, _M_ARENA_MAX: 1}
_glibc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def configure_allocator() -> None:
    """Make all threads share one heap, which reuses message buffers instead of mapping each one."""
    if _glibc is not None:
        for option, value in _MALLOC_OPTIONS.items():
            _glibc.mallopt(option, value)


def configure_garbage_collector() -> None:
    """Exempt the modules and rosters loaded so far from collections, and make automatic ones rare."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


class InstanceReclaimer:
    """Frees the reference cycles that ended instances have left, and unmaps the pages of an idle node."""

    def __init__(self) -> None:
        self._reclaimed_count = 0

    def reclaim_instances(self, ended_count: int, running_count: int) -> None:
        """Run a full collection if one is due. `ended_count` counts from the start of the node."""
        if ended_count > self._reclaimed_count:
            self._reclaimed_count = ended_count
            gc.collect()
            if _glibc is not None and not running_count:
                _glibc.malloc_trim(0)
