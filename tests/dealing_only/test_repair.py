"""A member that restarts with a damaged record loses only that record, and never deals or votes twice."""

import pytest

from peermean.errors import ConflictError
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 12
MEMBER = 5
MEMBERS = range(MEMBER_COUNT)


@pytest.fixture
def simulation():
    return Simulation(MEMBER_COUNT, seed=1)


def restart_with_damage(simulation, prefix):
    simulation.crash(MEMBER)
    disk = simulation.nodes[MEMBER].disk
    keys = [key for key in disk if key.startswith(prefix)]
    assert keys
    disk.update(dict.fromkeys(keys, DAMAGED_VALUE))
    simulation.restart(MEMBER)


def get_status(session):
    return session.simulation.nodes[MEMBER].engine.owner.get_status(session.id)


def finish_session(session):
    session.close()
    return session.wait_for_result(MEMBERS)


@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_damaged_submission_is_reported_until_it_is_replaced_and_keeps_its_lock(simulation, is_resubmitted):
    session, intact_session = (FreightSession(simulation, number, dense=True) for number in range(2))
    same_period = FreightSession(simulation, 0, lane_count=7, submitters=())
    restart_with_damage(simulation, f"submission/{session.id}")
    for _ in range(2):
        assert not get_status(session).has_input
        assert "damaged" in get_status(session).reason
        assert (get_status(intact_session).has_input, get_status(intact_session).reason) == (True, None)
        simulation.run_for(1)
        simulation.restart(MEMBER)
    with pytest.raises(ConflictError, match="already have a submission"):
        simulation.submit(MEMBER, same_period.id, same_period.market.get_submission(MEMBER))
    if is_resubmitted:
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
        assert (get_status(session).has_input, get_status(session).reason) == (True, None)
    assert (MEMBER in session.list_counted(finish_session(session))) == is_resubmitted
    assert MEMBER in intact_session.list_counted(finish_session(intact_session))


@pytest.mark.parametrize("prefix", ["scratch/", "witness/own", "announcement/"])
def test_damage_during_a_session_causes_abstention_and_no_second_dealing(simulation, prefix):
    history = History(simulation.roster, {})
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    open_session, session = (FreightSession(simulation, number, dense=True) for number in range(2))
    session.close()
    simulation.run_until(lambda: get_status(session).phase == "agreement", step_seconds=0.001)
    lock_keys = simulation.nodes[MEMBER].host.list_keys("lock/")
    restart_with_damage(simulation, prefix)
    assert simulation.nodes[MEMBER].host.list_keys("lock/") == lock_keys
    if prefix == "scratch/":
        simulation.run_until(lambda: "abstains" in (get_status(session).reason or ""), step_seconds=0.001)
    session.wait_for_result(MEMBERS)
    assert (MEMBER in open_session.list_counted(finish_session(open_session))) == (prefix == "scratch/")
    assert find_violations(history) == []
