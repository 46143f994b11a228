import gc
import weakref

from peermean.node.memory import SessionReclaimer


class Cycle:
    def __init__(self):
        self.reference = self


def test_ended_sessions_are_freed_once_they_are_a_large_enough_share():
    reclaimer = SessionReclaimer()
    gc.disable()
    try:
        first = weakref.ref(Cycle())
        reclaimer.reclaim_sessions(ended_count=1, running_count=39)
        assert first() is not None
        reclaimer.reclaim_sessions(ended_count=10, running_count=30)
        assert first() is None
        second = weakref.ref(Cycle())
        reclaimer.reclaim_sessions(ended_count=10, running_count=0)
        assert second() is not None
        reclaimer.reclaim_sessions(ended_count=11, running_count=0)
        assert second() is None
    finally:
        gc.enable()
