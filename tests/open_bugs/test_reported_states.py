"""A status and an exclusion reason are true."""

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS
from tests.faults.test_guest_waivers import waive_guest_entries
from tests.open_bugs.support import create_simulation, get_status, parametrize_trigger, set_commit_latency
from tests.protocol.absence_support import MEMBER_COUNT, create_retry_engine


@parametrize_trigger("commit_seconds", 0, 5, "a close is reported before it is stored")
def test_running_session_is_not_open_after_a_crash(commit_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    set_commit_latency(simulation, 3, commit_seconds)
    session.close()
    simulation.run_until(lambda: get_status(session, 3).status != "open")
    simulation.run_for(0.1)
    simulation.restart(3)
    assert get_status(session, 3).status != "open"


@parametrize_trigger("is_organizer_removed", False, True, "a waived input is not dealt as a guest")
def test_member_with_absent_neighbors_is_counted(is_organizer_removed):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session = FreightSession(simulation, dense=True)
    if is_organizer_removed:
        waive_guest_entries(session)
    simulation.partition(NEIGHBORS[:6], set(range(MEMBER_COUNT)) - set(NEIGHBORS[:6]))
    simulation.run_for(10)
    session.close()
    assert GUEST in session.list_counted(session.wait_for_result([0]))
