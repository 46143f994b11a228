"""After a joint restore, new sessions fork the chain before the only intact node returns."""

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger

*RESTORED_MEMBERS, INTACT_MEMBER = MEMBERS = range(MEMBER_COUNT)


def restore_backups_before_session(is_finished, new_session_count):
    """Return the network, and a session that only the intact member has known since the restore."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    simulation.run_for(3)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    forgotten_id = network.open_session()
    if is_finished:
        network.close_session(forgotten_id)
        simulation.wait_until_final(forgotten_id, MEMBERS)
    simulation.run_for(3)
    for member in MEMBERS:
        simulation.crash(member)
    for member in RESTORED_MEMBERS:
        network.replace_disk(member, backups[member])
    simulation.run_for(10)
    for _ in range(new_session_count):
        network.close_session(session_id := network.open_session(topic="new"))
        simulation.wait_until_final(session_id, RESTORED_MEMBERS)
    simulation.restart(INTACT_MEMBER)
    simulation.run_for(20)
    return network, forgotten_id


@parametrize_trigger("new_session_count", 0, 1, "it is admitted again, and its holders start without shares")
def test_open_session_that_only_the_intact_node_knows_is_refused_as_lost(new_session_count):
    network, session_id = restore_backups_before_session(False, new_session_count)
    if network.simulation.get_status(0, session_id) == "open":
        network.close_session(session_id)
        network.simulation.run_for(20)
    assert {network.get_status(member, session_id).reason for member in MEMBERS} == {LOST_SESSION_REASON}


@parametrize_trigger(
    "new_session_count", 0, 1, "the new session has its sequence number, so nobody fetches it"
)
def test_result_that_only_the_intact_node_has_reaches_the_others(new_session_count):
    network, session_id = restore_backups_before_session(True, new_session_count)
    assert {network.simulation.get_status(member, session_id) for member in MEMBERS} == {"done"}
