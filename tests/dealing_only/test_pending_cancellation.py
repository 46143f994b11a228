"""What a member may do while a session's cancellation or result lacks a quorum."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

pytestmark = pytest.mark.dealing_only

MEMBER = 5
MEMBERS = range(12)
ABSENT_MEMBERS = range(7, 12)


@pytest.mark.parametrize("has_lost_input", [False, True])
def test_old_disk_is_never_marked_as_closed_without_input(has_lost_input):
    """The disk is from before the submission, and its check lacks the paused neighbors."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True, submitters=[item for item in MEMBERS if item != MEMBER])
    simulation.run_for(5)
    old_disk = dict(simulation.nodes[MEMBER].disk)
    if has_lost_input:
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
    for member in ABSENT_MEMBERS:
        simulation.pause(member)
    session.close()
    simulation.run_for(5)
    replace_disk(simulation, MEMBER, old_disk if has_lost_input else dict(simulation.nodes[MEMBER].disk))
    simulation.run_for(200)
    record = simulation.nodes[MEMBER].engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)]
    assert not record.has_input
    assert record.is_closed_without_input != has_lost_input
