"""A crash does not make an honest coordinator sign two proposals for one view."""

import pytest
from msgspec.structs import replace

from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import MEMBER_COUNT, create_simulation, set_commit_latency
from tests.protocol.chain_support import get_coordinator
from tests.protocol.transfer_support import create_spec


@pytest.mark.parametrize("disk_name", ["current", "uncommitted", "empty"])
def test_restarted_coordinator_is_not_blamed(disk_name):
    """It has proposed one admission, and restarts with two sessions to admit."""
    simulation = create_simulation()
    simulation.run_for(3)
    coordinator = get_coordinator(simulation)
    assert coordinator != 0
    slots = [node.engine.chain.head for node in simulation.nodes if node.index != coordinator]
    for member in set(range(1, MEMBER_COUNT)) - {coordinator}:  # The slot stays undecided meanwhile.
        set_commit_latency(simulation, member, 1)
    if disk_name == "uncommitted":
        set_commit_latency(simulation, coordinator, 5)
    proposer = simulation.nodes[coordinator].engine.chain.head.agreement
    simulation.announce(create_spec(0))
    simulation.run_until(lambda: proposer.has_work, step_seconds=0.001)
    simulation.run_for(0.05)
    simulation.crash(coordinator)
    simulation.announce(replace(create_spec(0), topic="other"))
    replace_disk(simulation, coordinator, {} if disk_name == "empty" else simulation.nodes[coordinator].disk)
    assert not any(slot.decided for slot in slots)
    simulation.run_until(lambda: all(slot.decided for slot in slots))
    assert [item for slot in slots for item in slot.observations] == []
