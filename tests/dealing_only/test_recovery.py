"""Restarts, lost disks and outages, each as one scenario in the simulator."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBERS = range(12)


def replace_disk(simulation, member, disk):
    simulation.crash(member)
    simulation.nodes[member].disk = dict(disk)
    simulation.restart(member)


def list_scratch_keys(simulation, member):
    return [key for key in simulation.nodes[member].disk if key.startswith("scratch/")]


def test_organizer_that_lost_a_partly_spread_announcement_does_not_split_the_members():
    simulation = Simulation(len(MEMBERS), seed=6)
    simulation.run_for(1)
    holder = simulation.roster.neighbors[0][0]
    others = [member for member in MEMBERS if member not in (0, holder)]
    simulation.partition([0, holder], others)
    lost_session = FreightSession(simulation, 0, submitters=[holder], dense=True)
    simulation.crash(holder)
    replace_disk(simulation, 0, {})
    simulation.heal()
    session = FreightSession(simulation, 1, dense=True)
    session.close()
    result = session.wait_for_result([0, *others])

    simulation.restart(holder)
    assert session.wait_for_result(MEMBERS) == result
    for member in (0, *others):
        simulation.submit(member, lost_session.id, lost_session.market.get_submission(member))
    lost_session.close()
    assert lost_session.list_counted(lost_session.wait_for_result(MEMBERS)) == list(MEMBERS)
    replace_disk(simulation, 5, {})
    session.wait_for_result(MEMBERS)
    lost_session.wait_for_result(MEMBERS)


def test_member_that_restarts_with_three_neighbors_off_accepts_a_submission():
    simulation = Simulation(len(MEMBERS), seed=10)
    simulation.run_for(1)
    member = 5
    stopped = simulation.roster.neighbors[member][1:4]
    for neighbor in stopped:
        simulation.crash(neighbor)
    simulation.restart(member)
    session = FreightSession(simulation, dense=True)
    assert not simulation.nodes[member].engine.owner.is_ready
    simulation.restart(stopped[0])
    session.close()
    assert member in session.list_counted(session.wait_for_result(simulation.list_live_members()))


def test_shares_are_erased_after_the_end_even_if_a_member_crashes_first():
    simulation = Simulation(len(MEMBERS), seed=7)
    session = FreightSession(simulation, dense=True)
    session.close()
    simulation.run_until(lambda: list_scratch_keys(simulation, 3), step_seconds=0.002)
    simulation.run_for(0.02)
    simulation.crash(3)
    session.wait_for_result([member for member in MEMBERS if member != 3])
    simulation.crash(4)
    assert list_scratch_keys(simulation, 3)
    assert list_scratch_keys(simulation, 4)
    simulation.restart(3)
    simulation.restart(4)
    simulation.run_for(10)
    assert [list_scratch_keys(simulation, member) for member in MEMBERS] == [[]] * len(MEMBERS)
