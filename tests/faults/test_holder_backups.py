"""A holder that stops right after an acknowledgement cannot pass an earlier copy of its disk as current."""

import pytest

from tests.protocol.closing.network import create_session


@pytest.mark.parametrize("uptime_seconds", [0, 2])
def test_copy_from_before_the_last_entry_is_detected(uptime_seconds):
    network, session_id, _ = create_session(input_count=0)
    simulation, holder = network.simulation, max(network.assignment.get_home_shard(0).holders)
    simulation.run_for(5)
    backup = dict(simulation.nodes[holder].disk)
    network.commit_inputs(session_id, [0])
    simulation.run_for(uptime_seconds)
    simulation.crash(holder)
    simulation.nodes[holder].disk = backup
    simulation.restart(holder)
    simulation.run_for(5)
    assert network.get_engine(holder).services.rollback_detector.is_state_lost(1)
