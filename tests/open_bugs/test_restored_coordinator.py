"""A proposal is not witnessed, so a coordinator that loses its disk can propose twice, and is then named."""

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame
from tests.open_bugs.support import parametrize_trigger, require_condition


@parametrize_trigger(
    "is_disk_lost", False, True, "A coordinator that has lost its disk is named for two proposals"
)
def test_restarted_coordinator_is_not_named_in_observations(is_disk_lost):
    network = CheckedNetwork(12, seed=1)
    simulation, session_ids = network.simulation, [network.open_session(), network.open_session()]
    agreement = network.get_engine(0).chain.head.agreement
    leader = agreement.consensus.clock.leader
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name == "Vote")
    network.close_session(session_ids[0])
    simulation.run_for(0.3)
    require_condition(agreement.proposed_views == {0}, "the first proposal has not spread")
    network.close_session(session_ids[1])
    simulation.run_for(0.3)
    network.replace_disk(leader, {} if is_disk_lost else simulation.nodes[leader].disk)
    simulation.run_for(2)
    stop_dropping()
    for session_id in session_ids:
        require_condition(network.wait_for_result(session_id) == list(range(12)), "an input is missing")
    assert [item for key in session_ids for item in network.get_status(0, key).observations] == []
