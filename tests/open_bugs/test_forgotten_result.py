"""Nodes that are restored together refuse a session whose result only a stopped node still has."""

from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger

*RESTORED_MEMBERS, INTACT_MEMBER = range(MEMBER_COUNT)


@parametrize_trigger("absence_seconds", 0, 20, "the restored quorum decides the result's slot again")
def test_result_survives_on_the_only_node_that_is_not_restored(absence_seconds):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session()
    simulation.run_for(3)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    network.close_session(session_id)
    simulation.wait_until_final(session_id, network.members)
    simulation.run_for(3)
    for member in network.members:
        simulation.crash(member)
    for member in RESTORED_MEMBERS:
        network.replace_disk(member, backups[member])
    simulation.run_for(absence_seconds)
    simulation.restart(INTACT_MEMBER)
    simulation.run_for(20)
    assert {network.get_status(member, session_id).status for member in network.members} == {"done"}
