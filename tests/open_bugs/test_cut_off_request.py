"""A request that a node takes while it is cut off gets no grace period."""

from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS


@parametrize_trigger("connected_hop_count", 2, 0, "no holder learns that the request is pending")
def test_grace_period_covers_a_request_during_a_short_partition(connected_hop_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session(OTHERS, grace_seconds=5)
    if not connected_hop_count:
        simulation.partition([MEMBER], OTHERS)
    network.submit_input(MEMBER, session_id)
    simulation.run_for(connected_hop_count * simulation.max_delay_seconds)
    simulation.partition([MEMBER], OTHERS)
    network.close_session(session_id)
    simulation.run_for(1)
    simulation.heal()
    assert network.wait_for_result(session_id) == MEMBERS
