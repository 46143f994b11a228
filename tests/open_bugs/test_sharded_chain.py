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


@parametrize_trigger("uptime_seconds", 0.02, 0.0, "a node does not read its own register after a start")
def test_backup_of_a_running_call_does_not_show_the_replaced_input(uptime_seconds):
    """The control stops after its witnesses have the call's end, but before they have its holder's writes."""
    network, member = ShardedNetwork(len(MEMBERS), seed=1), 5
    simulation, session_id = network.simulation, network.open_session()
    simulation.run_for(5.0)
    call = network.submit_input(member, session_id, revision=1)
    simulation.run_for(0.003)
    disk = dict(simulation.nodes[member].disk)
    network.wait_for_acknowledgement(call)
    simulation.run_for(uptime_seconds)
    network.replace_disk(member, disk)
    simulation.run_for(5.0)
    assert network.get_status(member, session_id).input_state == "pending"


@parametrize_trigger(
    "departed_members", (5, 8, 12), (5, 8, 12, 13), "a small alliance has no substitute witnesses"
)
def test_session_finishes_without_a_quarter_of_16_members(departed_members):
    """Members 4 and 10 keep only 4 witnesses each, which leaves 10 of the required 11 votes."""
    network = ShardedNetwork(16, seed=1, roster_seed=2, organizer_count=2)
    session_id = network.open_session()
    for member in departed_members:
        network.simulation.crash(member)
    network.close_session(session_id)
    network.simulation.run_for(60.0)
    assert network.get_status(0, session_id).status == "done"
