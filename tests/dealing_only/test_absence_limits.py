"""Known limits of the disk check and of the quorum. Each test states what a member would expect."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import MEMBER, MEMBERS, close_and_check_counted

pytestmark = pytest.mark.dealing_only


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def session():
    return FreightSession(Simulation(len(MEMBERS), seed=1), dense=True)


@expect_failure("the member cannot tell its disk from an old one, and discards the input")
def test_stopped_member_keeps_its_input_if_three_neighbors_lose_their_disks_at_once(session):
    simulation = session.simulation
    simulation.crash(MEMBER)
    for neighbor in simulation.roster.neighbors[MEMBER][-3:]:
        replace_disk(simulation, neighbor, {})
    simulation.restart(MEMBER)
    simulation.run_for(10)
    assert close_and_check_counted(session)


@expect_failure("the members that abstain leave no quorum in the slot")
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
