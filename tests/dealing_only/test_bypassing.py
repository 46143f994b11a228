"""A proposer, coordinator or relay that pauses when it is needed is bypassed without a long timeout."""

import pytest

from peermean.protocol.core.frames import decode_frame
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import assert_all_counted, get_slot_leader

pytestmark = pytest.mark.dealing_only


def record_type_names(simulation):
    type_names = []
    simulation.frame_listeners.append(lambda *frame: type_names.append(describe_frame(frame[2]).type_name))
    return type_names


@pytest.mark.parametrize(("role", "trigger"), [("composition", "Close"), ("manifest", "Report")])
def test_paused_leader_is_skipped_before_anyone_marks_it_down(role, trigger):
    simulation = Simulation(24, seed=1)
    leader, session = get_slot_leader(simulation, 0, role), FreightSession(simulation)
    type_names = record_type_names(simulation)
    session.close()
    simulation.run_until(lambda: trigger in type_names, step_seconds=0.0005)
    simulation.pause(leader)
    simulation.run_until(lambda: "SkipNotice" in type_names)
    assert not any(node.engine.counters["peers_marked_down"] for node in simulation.nodes)
    assert set(simulation.list_live_members()) <= {
        *session.list_counted(session.wait_for_result(simulation.list_live_members()))
    }


def test_coordinators_whose_planning_is_one_long_job_get_enough_time_eventually():
    simulation = Simulation(24, seed=1)
    session, stalled_members = FreightSession(simulation), set()

    def stall_coordinator(_, destination, data):
        coordinator = getattr(decode_frame(data), "destination", destination)
        if describe_frame(data).type_name == "Report" and coordinator not in stalled_members:
            stalled_members.add(coordinator)
            simulation.pause(coordinator)
            simulation.call_later(1.2, lambda: simulation.resume(coordinator))

    simulation.frame_listeners.append(stall_coordinator)
    session.close()
    assert_all_counted([session], range(24))
    assert 1 < len(stalled_members) <= 5
