"""The sharded engine's histories, input states and progress (journal/sharded-sweep.md)."""

from peermean.testing.sharded_network import ShardedNetwork
from tests.open_bugs.support import parametrize_trigger

MEMBERS = list(range(9))


def finish_session(network, session_id):
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, MEMBERS)
    return network.simulation.get_result(0, session_id)


@parametrize_trigger("is_announced_early", False, True, "the admission fixes a session's history")
def test_session_has_the_bands_of_a_result_that_precedes_its_inputs(is_announced_early):
    network = ShardedNetwork(len(MEMBERS), seed=1)
    first_id = network.open_session(mode="protected")
    if not is_announced_early:
        finish_session(network, first_id)
    second_id = network.announce_session(market=network.markets[first_id].advance_period(), mode="protected")
    network.simulation.run_for(1.0)
    finish_session(network, first_id)
    network.simulation.run_for(10.0)
    network.commit_inputs(second_id, MEMBERS)
    assert finish_session(network, second_id).history_session == first_id
