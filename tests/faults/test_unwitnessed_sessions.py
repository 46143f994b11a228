"""A replaced disk was used in a session that neither that disk nor the member's witnesses know of."""

import pytest

from peermean.errors import ConflictError
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, get_frame_name, get_input_state


@pytest.mark.parametrize("is_empty", [True, False])
def test_replaced_disk_shows_an_input_that_its_neighbors_never_witnessed(is_empty):
    network = CheckedNetwork(24, seed=1)
    simulation, neighbors = network.simulation, network.roster.neighbors[MEMBER]
    simulation.run_for(5)
    disk = {} if is_empty else dict(simulation.nodes[MEMBER].disk)
    restore_frames = simulation.drop_frames(
        lambda source, destination, data: (
            source == MEMBER and destination in neighbors and get_frame_name(network, data) == "WitnessStore"
        )
    )
    session_id = network.open_session([MEMBER], period="shared")
    simulation.run_for(0 if is_empty else 3)
    network.replace_disk(MEMBER, disk)
    restore_frames()
    simulation.run_for(30)
    assert get_input_state(network, session_id) == "committed"
    other_id = network.announce_session("shared")
    network.wait_until_known(other_id, [MEMBER])
    assert isinstance(network.submit_input(MEMBER, other_id).error, ConflictError)


@pytest.mark.parametrize("restarts_again", [False, True])
@pytest.mark.parametrize("is_survivor_off", [False, True])
def test_jointly_restored_holders_omit_no_input_of_a_later_session(is_survivor_off, restarts_again):
    """The backups are older than the admission, which the only member that is not restored brings back."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, (*restored_members, survivor) = network.simulation, MEMBERS
    simulation.run_for(5)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    session_id = network.open_session()
    simulation.run_for(3)
    for member in MEMBERS if is_survivor_off else restored_members:
        simulation.crash(member)
    for member in restored_members:
        network.replace_disk(member, backups[member])
    simulation.run_for(10)
    for member in restored_members if restarts_again else ():
        simulation.restart(member)
    simulation.restart(survivor)
    simulation.run_for(30)
    for member in MEMBERS:
        assert network.get_status(member, session_id).reason == LOST_SESSION_REASON
    session_id = network.open_session()
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS
