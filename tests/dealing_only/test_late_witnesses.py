"""A witness that returns late costs only time, and one that has recovered from a lost disk counts again."""

import pytest

from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import (
    MEMBER,
    MEMBERS,
    close_and_check_counted,
    get_owner,
    restart_with_disk,
)

pytestmark = pytest.mark.dealing_only

LATE_SECONDS = OUTAGE_SECONDS + 15


@pytest.fixture
def simulation():
    simulation = Simulation(len(MEMBERS), seed=1)
    simulation.run_for(3)
    return simulation


def restart_with_late_witnesses(simulation, disk):
    """One neighbor loses its disk, and two stop. Return those two, and the list of reported losses."""
    wiped, *late_members = simulation.roster.neighbors[MEMBER][-3:]
    for member in (MEMBER, *late_members):
        simulation.crash(member)
    replace_disk(simulation, wiped, {})
    return late_members, restart_with_disk(simulation, disk)


def start_members(simulation, members):
    for member in members:
        simulation.restart(member)
    simulation.run_for(10)


def test_input_is_suspended_until_a_late_witness_confirms_the_disk(simulation):
    session = FreightSession(simulation, dense=True)
    late_members, causes = restart_with_late_witnesses(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(LATE_SECONDS)
    status = get_owner(simulation).get_status(session.id)
    assert status.has_input
    assert "suspended" in status.reason
    start_members(simulation, late_members)
    assert get_owner(simulation).get_status(session.id).reason is None
    assert close_and_check_counted(session)
    assert causes == []
