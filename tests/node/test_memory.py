import gc
import weakref
from unittest.mock import Mock

import pytest

from peermean.node.runtime import memory
from peermean.node.runtime.memory import InstanceReclaimer
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.fixture(autouse=True)
def disable_automatic_collections():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("running_count", [0, 40])
def test_cycles_are_freed_only_after_an_instance_has_ended(running_count):
    reclaimer, first = InstanceReclaimer(), weakref.ref(Cycle())
    reclaimer.reclaim_instances(0, running_count, now_seconds=0)
    assert first() is not None
    reclaimer.reclaim_instances(1, running_count, now_seconds=memory.BUSY_COLLECTION_INTERVAL_SECONDS)
    assert first() is None
    second = weakref.ref(Cycle())
    reclaimer.reclaim_instances(1, running_count, now_seconds=100)
    assert second() is not None


@pytest.mark.parametrize(
    ("running_count", "now_seconds"), [(0, 2), (1, memory.BUSY_COLLECTION_INTERVAL_SECONDS)]
)
def test_busy_node_defers_a_further_collection(running_count, now_seconds):
    reclaimer = InstanceReclaimer()
    reclaimer.reclaim_instances(1, 1, now_seconds=0)
    cycle = weakref.ref(Cycle())
    reclaimer.reclaim_instances(2, 1, now_seconds=1)
    assert cycle() is not None
    reclaimer.reclaim_instances(2, running_count, now_seconds)
    assert cycle() is None


def test_first_collection_of_a_burst_waits_for_the_closed_sessions():
    reclaimer, cycle = InstanceReclaimer(), weakref.ref(Cycle())
    reclaimer.reclaim_instances(0, 0, now_seconds=1000)
    reclaimer.reclaim_instances(1, 20, now_seconds=1002)
    assert cycle() is not None
    reclaimer.reclaim_instances(2, 0, now_seconds=1004)
    assert cycle() is None


def test_heap_is_trimmed_only_after_a_long_idle_time(monkeypatch):
    glibc = Mock()
    monkeypatch.setattr(memory, "_glibc", glibc)
    reclaimer, idle_seconds = InstanceReclaimer(), memory.TRIM_AFTER_IDLE_SECONDS
    reclaimer.reclaim_instances(0, 1, now_seconds=2 * idle_seconds)
    reclaimer.reclaim_instances(1, 0, now_seconds=4 * idle_seconds)
    reclaimer.reclaim_instances(1, 0, now_seconds=5 * idle_seconds - 1)
    assert glibc.malloc_trim.call_count == 0
    reclaimer.reclaim_instances(1, 0, now_seconds=5 * idle_seconds)
    reclaimer.reclaim_instances(1, 0, now_seconds=5 * idle_seconds + 1)
    assert glibc.malloc_trim.call_count == 1


def test_heap_is_trimmed_again_only_after_the_resident_set_has_grown(monkeypatch):
    glibc, memory_info = Mock(), Mock(rss=200 << 20)
    monkeypatch.setattr(memory, "_glibc", glibc)
    monkeypatch.setattr(memory.psutil.Process, "memory_info", lambda _: memory_info)
    reclaimer, trim_counts = InstanceReclaimer(), []
    for step, growth_bytes in enumerate((0, memory.MIN_TRIMMED_GROWTH_BYTES - 1, 1, 0), start=1):
        memory_info.rss += growth_bytes
        reclaimer.reclaim_instances(0, 0, now_seconds=step * memory.TRIM_AFTER_IDLE_SECONDS)
        trim_counts.append(glibc.malloc_trim.call_count)
    assert trim_counts == [1, 1, 2, 2]


def test_finished_session_is_garbage():
    simulation = Simulation(9, seed=1)
    session, chain = FreightSession(simulation), simulation.nodes[0].engine.chain
    session_id = bytes.fromhex(session.id)
    session.close()
    simulation.run_until(lambda: chain.pipeline.summation._summations, step_seconds=0.001)
    slot = chain.find_slot(session_id)
    layout = chain.sessions.find_session(session_id).layout
    references = list(
        map(weakref.ref, (slot, *slot.runs, layout, *chain.pipeline.summation._summations.values()))
    )
    del slot, layout
    session.wait_for_result(range(9))
    simulation.run_for(30)
    gc.collect()
    assert [reference() for reference in references] == [None] * 4
