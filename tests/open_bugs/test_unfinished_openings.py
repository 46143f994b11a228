"""Sessions whose inputs cannot be opened any more, and that lock their period or omit an input."""

from peermean.store_keys import EPHEMERAL_SEGMENT
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import create_simulation, parametrize_trigger, wait_for_status
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import MEMBERS, store_released_close


@parametrize_trigger("lost_count", 0, 2, "the moved holders report, but under 36 indexes have one sharing")
def test_session_ends_after_moves_and_lost_disks_have_left_too_few_shares(lost_count):
    network, moved_members = CheckedNetwork(9, seed=1), (6, 7, 8)
    simulation, session_id = network.simulation, network.open_session(range(1, 9))
    simulation.run_for(3)
    for member in moved_members:
        simulation.crash(member)
    network.submit_input(0, session_id)
    simulation.run_for(15)
    for member in moved_members:
        node = simulation.nodes[member]
        node.disk = {key: value for key, value in node.disk.items() if EPHEMERAL_SEGMENT not in key}
        simulation.restart(member)
        simulation.run_for(10)
    for member in range(1, 1 + lost_count):
        network.replace_disk(member, {})
        simulation.run_for(10)
    network.close_session(session_id)
    simulation.run_for(30)
    assert network.get_status(0, session_id).is_final


@parametrize_trigger(
    "locked_members", (), MEMBERS, "no later release can open the dealings of 0.4.0 or before"
)
def test_session_that_an_upgrade_from_an_unsharded_release_interrupts_gets_its_result(locked_members):
    session = create_stored_session(create_simulation())
    store_released_close(session, version=2, locked_members=locked_members)
    for member in MEMBERS:
        session.simulation.restart(member)
    assert wait_for_status(session, timeout_seconds=600).status == "done"
