import gc
import weakref

import pytest

from peermean.node.memory import MAX_SESSIONS_PER_COLLECTION, SessionReclaimer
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


@pytest.mark.parametrize(("ended_count", "running_count"), [(1, 0), (MAX_SESSIONS_PER_COLLECTION, 40)])
def test_cycles_are_freed_when_idle_or_after_many_sessions(ended_count, running_count):
    reclaimer, first = SessionReclaimer(), weakref.ref(Cycle())
    reclaimer.reclaim_sessions(ended_count - 1, running_count)
    assert first() is not None
    reclaimer.reclaim_sessions(ended_count, running_count)
    assert first() is None
    second = weakref.ref(Cycle())
    reclaimer.reclaim_sessions(ended_count, running_count)
    assert second() is not None


def test_ended_session_is_freed_without_a_collection():
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation)
    session.close()
    context = weakref.ref(simulation.nodes[0].engine._pool.sessions[bytes.fromhex(session.id)].context)
    session.wait_for_result(range(9))
    simulation.run_until(lambda: simulation.nodes[0].engine.running_session_count == 0)
    assert context() is None


def test_finished_session_holds_no_mixing_states_or_constraints():
    simulation = Simulation(9, seed=1)
    freight = FreightSession(simulation)
    freight.close()
    session = simulation.nodes[0].engine._pool.sessions[bytes.fromhex(freight.id)]
    simulation.run_until(lambda: session.phase == "finished")
    assert session.mixing.result is not None
    assert not session.mixing.streams
    assert "constraint_system" not in vars(session.context.layout.circuit)
