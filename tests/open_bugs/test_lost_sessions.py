"""Sessions that lost disks, overload or their organizer keep from a result."""

from functools import partial

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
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


@parametrize_trigger("session_count", 1, 8, "nothing slows an organizer down to the sustainable rate")
def test_every_accepted_session_of_a_series_gets_a_result(session_count):
    """Every member submits 10 s before the close. Slow uplinks replace the load of a large alliance."""
    network = CheckedNetwork(9, seed=1, resources=Resources(uplink_bits_per_second=1e6))
    simulation, session_ids = network.simulation, []
    simulation.run_for(5)

    def submit_when_known(member, session_id):
        if (status := simulation.get_status(member, session_id)) is None:
            simulation.call_later(0.1, partial(submit_when_known, member, session_id))
        elif status == "open":
            network.submit_input(member, session_id)

    for index in range(session_count):
        closes_at, market = (
            simulation.nodes[0].host.get_unix_seconds() + 10,
            generate_market(9, 200, index, True),
        )
        session_ids.append(network.announce_session(market=market, topic=str(index), closes_at=closes_at))
        for member in network.members:
            submit_when_known(member, session_ids[-1])
        simulation.run_for(0.3)
    for session_id in session_ids:
        simulation.wait_until_final(session_id, [0], 600)
    assert {simulation.get_status(0, session_id) for session_id in session_ids} == {"done"}
