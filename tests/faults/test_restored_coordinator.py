"""A coordinator that loses its disk does not propose again in its view, so nobody names it as a cheater."""

import pytest

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restarted_coordinator_is_not_named_in_observations(is_disk_lost):
    network = CheckedNetwork(12, seed=1)
    simulation, session_ids = network.simulation, [network.open_session(), network.open_session()]
    agreement = network.get_engine(0).chain.head.agreement
    leader = agreement.consensus.clock.leader
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name == "Vote")
    network.close_session(session_ids[0])
    simulation.run_for(0.3)
    assert agreement.proposed_views == {0}
    network.close_session(session_ids[1])
    simulation.run_for(0.3)
    network.replace_disk(leader, {} if is_disk_lost else simulation.nodes[leader].disk)
    simulation.run_for(2)
    stop_dropping()
    for session_id in session_ids:
        assert network.wait_for_result(session_id) == list(range(12))
    assert [item for key in session_ids for item in network.get_status(0, key).observations] == []
