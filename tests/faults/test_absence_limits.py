"""Known limits of the disk check and of the quorum. Each test states what a member would expect."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import MEMBER, MEMBERS, change_input, close_and_check_counted


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def session():
    return FreightSession(Simulation(len(MEMBERS), seed=1), dense=True)


def test_stopped_member_keeps_its_input_if_three_neighbors_lose_their_disks_at_once(session):
    simulation = session.simulation
    simulation.crash(MEMBER)
    for neighbor in simulation.roster.neighbors[MEMBER][-3:]:
        replace_disk(simulation, neighbor, {})
    simulation.restart(MEMBER)
    simulation.run_for(10)
    assert close_and_check_counted(session)


@expect_failure("members of so small an alliance have no wide group, and wait for a sixth neighbor")
def test_session_and_correction_complete_after_a_joint_start_with_a_quarter_absent(session):
    simulation = session.simulation
    for member in simulation.roster.neighbors[MEMBER][-3:]:
        simulation.crash(member)
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.run_for(10)
    acknowledgements = change_input(session, session.market.get_submission(MEMBER))
    simulation.run_for(20)
    session.close()
    simulation.run_for(60)
    assert (acknowledgements, simulation.get_status(0, session.id)) == ([True], "done")


def test_session_ends_after_five_of_twelve_members_lose_their_disks_in_its_slot(session):
    simulation = session.simulation
    for member in range(7, 12):
        simulation.pause(member)
    session.close()
    simulation.run_for(10)
    for member in range(2, 7):
        replace_disk(simulation, member, {})
    for member in range(7, 12):
        simulation.resume(member)
    simulation.run_for(200)
    assert simulation.get_status(0, session.id) in ("done", "refused")


@expect_failure("the check has no verdict until one of the absent neighbors returns")
def test_intact_member_makes_standing_submissions_beside_a_lost_disk_and_two_absent_neighbors(session):
    simulation = session.simulation
    wiped, *absent = simulation.roster.neighbors[MEMBER][-3:]
    for member in (MEMBER, *absent):
        simulation.crash(member)
    replace_disk(simulation, wiped, {})
    simulation.restart(MEMBER)
    simulation.run_for(300)
    assert simulation.nodes[MEMBER].engine.owner.accepts_standing_submissions


@expect_failure("every member waits for a verdict that needs one of the absent neighbors")
def test_session_ends_after_a_joint_start_with_one_lost_disk_and_two_of_nine_absent():
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation, dense=True)
    for member in range(9):
        simulation.crash(member)
    simulation.nodes[6].disk = {}
    for member in range(7):
        simulation.restart(member)
    simulation.run_for(10)
    session.close()
    simulation.run_for(300)
    assert simulation.get_status(0, session.id) in ("done", "refused")


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_session_ends_after_most_members_lose_their_disks_in_turn(session, is_cancelled):
    simulation, node = session.simulation, session.simulation.nodes[0]
    for member in range(4, 12):
        replace_disk(simulation, member, {})
        simulation.run_for(5)
    session.close()
    simulation.run_for(10)
    if is_cancelled:
        node.execute(node.host, lambda: node.engine.owner.cancel_session(session.id))
    simulation.run_for(10)
    assert simulation.get_status(0, session.id) in ("done", "refused")
