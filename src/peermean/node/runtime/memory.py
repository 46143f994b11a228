"""The settings of the allocator and the garbage collector (journal/speed-memory.md, speed-large-frames.md).

An ended instance is cyclic garbage, and hardly anything else is. Collections traverse the running instances
in vain, so they run only after one has ended.

A batch allocates and frees hundreds of megabytes in large buffers. Each page that returns to the kernel costs
a fault and its zeroing at the next use, so the heap keeps its pages until the node has been idle for a while.
It keeps the few megabytes of a single session permanently (journal/speed-lone-session.md).
"""

import ctypes
import gc
import platform

import psutil

YOUNG_GENERATION_THRESHOLD = 200_000
BUSY_COLLECTION_INTERVAL_SECONDS = 8.0
"""A collection takes 25 to 150 ms, so it waits up to this long for the closed sessions to finish."""
TRIM_AFTER_IDLE_SECONDS = 5.0
MIN_TRIMMED_GROWTH_BYTES = 8 << 20
"""The heap is trimmed only if the resident set has grown by this much since the previous trim."""

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MALLOC_OPTIONS = {_M_TRIM_THRESHOLD: 1 << 30, _M_MMAP_THRESHOLD: 32 << 20, _M_ARENA_MAX: 1}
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
        self._next_collection_seconds = 0.0
        self._used_at_seconds = 0.0
        """When an instance last ran, or the resident set was last checked."""
        self._process = psutil.Process()
        self._trimmed_resident_bytes = 0

    def reclaim_instances(self, ended_count: int, running_count: int, now_seconds: float) -> None:
        """Run a full collection if one is due. `running_count` counts the closed, undeleted sessions."""
        has_ended = ended_count > self._reclaimed_count
        if not has_ended:
            self._next_collection_seconds = now_seconds + BUSY_COLLECTION_INTERVAL_SECONDS
        elif not running_count or now_seconds >= self._next_collection_seconds:
            self._reclaimed_count = ended_count
            self._next_collection_seconds = now_seconds + BUSY_COLLECTION_INTERVAL_SECONDS
            gc.collect()
        if has_ended or running_count:
            self._used_at_seconds = now_seconds
        elif now_seconds - self._used_at_seconds >= TRIM_AFTER_IDLE_SECONDS:
            self._used_at_seconds = now_seconds
            self._trim_heap()

    def _trim_heap(self) -> None:
        growth_bytes = self._process.memory_info().rss - self._trimmed_resident_bytes
        if _glibc is not None and growth_bytes >= MIN_TRIMMED_GROWTH_BYTES:
            _glibc.malloc_trim(0)
            self._trimmed_resident_bytes = self._process.memory_info().rss
