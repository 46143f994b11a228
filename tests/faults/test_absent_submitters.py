"""An acknowledged input counts, however its member and that member's neighbors are absent at the close."""

import random

import pytest

from peermean.testing.resources import TIME_SLICE_SECONDS, CostModel, Resources
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import MEMBER, create_simulation, pause_member, wait_for_exclusions
from tests.protocol.chain_support import wait_for_manifest


def list_last_neighbors(simulation, count):
    return sorted(simulation.roster.neighbors[MEMBER])[-count:]


@pytest.mark.parametrize("broken_count", [3, 8])
def test_member_with_broken_links_is_counted(broken_count):
    simulation = create_simulation(16)
    session = FreightSession(simulation)
    simulation.partition([MEMBER], list_last_neighbors(simulation, broken_count))
    session.close()
    assert wait_for_exclusions(session) == {}


def test_member_that_restarts_with_three_neighbors_down_is_counted():
    simulation = create_simulation(16)
    session = FreightSession(simulation)
    for neighbor in list_last_neighbors(simulation, 3):
        simulation.crash(neighbor)
    simulation.restart(MEMBER)
    simulation.run_for(5)
    session.close()
    assert wait_for_exclusions(session) == {}


def test_session_with_just_enough_inputs_ends_without_a_submitter():
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(1, 6))
    simulation.crash(MEMBER)
    session.close()
    assert session.list_counted(session.wait_for_result([0], timeout_seconds=5)) == session.submitters


def test_members_that_pause_in_turn_are_counted_while_sessions_close():
    simulation = create_simulation(16)
    sessions = [FreightSession(simulation, number) for number in range(6)]
    for member, session in enumerate(sessions, start=1):
        pause_member(simulation, member, 3)
        session.close()
        simulation.run_for(2)
    assert [wait_for_exclusions(session) for session in sessions] == [{}] * len(sessions)


def test_member_on_a_saturated_host_is_counted():
    """The member shares one core with 40 processes that are always runnable."""
    simulation = create_simulation(resources=Resources(CostModel(measured_factor=0, step_seconds=0.001)))
    session = FreightSession(simulation)
    simulation.run_for(5)
    for _ in range(40):
        simulation.nodes[MEMBER].machine.wake_member(lambda: TIME_SLICE_SECONDS)
    session.close()
    assert wait_for_exclusions(session) == {}


def test_outbound_only_members_are_counted_with_a_quarter_absent():
    simulation = create_simulation(28, roster_seed=3, resources=Resources(outbound_only_share=0.25))
    session = FreightSession(simulation)
    for member in (9, 15, 16, 17, 18, 19, 20):
        simulation.crash(member)
    simulation.run_for(6)
    session.close()
    assert wait_for_exclusions(session) == {}


def test_quarter_that_stops_at_the_close_is_counted_and_not_accused():
    simulation = create_simulation(64)
    session = FreightSession(simulation)
    simulation.run_for(5)
    for member in random.Random(1).sample(range(1, 64), 16):
        (simulation.pause if member % 2 else simulation.crash)(member)
    session.close()
    members = simulation.list_live_members()
    assert len(session.wait_for_result(members).counted) == 64
    assert not any(
        simulation.nodes[member].engine.owner.get_status(session.id).observations for member in members
    )


def test_session_ends_without_a_counted_member_and_seven_of_its_neighbors():
    simulation = create_simulation(32)
    session = FreightSession(simulation)
    session.close()
    wait_for_manifest(session)
    for member in (MEMBER, *list_last_neighbors(simulation, 7)):
        simulation.pause(member)
    assert wait_for_exclusions(session) == {}


def test_member_that_stays_away_from_a_joint_restart_during_the_close_is_counted():
    simulation = create_simulation()
    session = FreightSession(simulation)
    session.close()
    simulation.run_for(0.02)
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.crash(MEMBER)
    assert wait_for_exclusions(session) == {}
