"""Sessions that lost disks or their organizer keep from a result."""

from peermean.testing.checked_network import CheckedNetwork
from tests.faults.test_lost_sessions import lose_disks
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger


@parametrize_trigger("lost_count", 2, 6, "no holder restores its shares while the session is open")
def test_acknowledged_inputs_survive_disks_that_are_lost_in_turn(lost_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    lose_disks(network, range(MEMBER_COUNT - lost_count, MEMBER_COUNT))
    if network.get_status(0, session_id).status == "open":
        network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)


@parametrize_trigger("closing_seconds", 3600, None, "only the organizer ends a session without `closes_at`")
def test_session_ends_although_its_organizer_never_closes_it(closing_seconds):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    closes_at = closing_seconds and simulation.nodes[0].host.get_unix_seconds() + closing_seconds
    session_id = network.open_session(closes_at=closes_at)
    for node in simulation.nodes:
        node.clock_skew_seconds += 400 * 86_400
    simulation.run_for(60)
    assert network.get_status(1, session_id).is_final
