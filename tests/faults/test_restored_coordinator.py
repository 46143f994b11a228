"""A coordinator that loses its disk does not propose again in its view, so nobody names it as a cheater."""

from itertools import product

import pytest

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.engine.support import drop_frames


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_restarted_coordinator_is_not_named_in_observations(is_disk_lost):
    network = CheckedNetwork(12, seed=1)
    simulation, session_ids = network.simulation, [network.open_session(), network.open_session()]
    agreement = network.get_engine(0).chain.head.agreement
    leader = agreement.consensus.clock.leader
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name == "Vote")
    network.close_session(session_ids[0])
    simulation.run_for(0.3)
    assert agreement.proposed_views == {0}
    network.close_session(session_ids[1])
    simulation.run_for(0.3)
    network.replace_disk(leader, {} if is_disk_lost else simulation.nodes[leader].disk)
    simulation.run_for(2)
    stop_dropping()
    for session_id in session_ids:
        assert network.wait_for_result(session_id) == list(range(12))
    assert [item for key in session_ids for item in network.get_status(0, key).observations] == []


def list_observations_after_a_lost_disk(is_view_witnessed, delays_seconds, is_cancelled):
    """Close a session before each of `delays_seconds`, and then empty the coordinator's disk."""
    network = CheckedNetwork(12, seed=1)
    simulation, session_ids = network.simulation, [network.open_session(), network.open_session()]
    leader = network.get_engine(0).chain.head.agreement.consensus.clock.leader
    allow_votes = drop_frames(network, "Vote")
    allow_records = drop_frames(network, None if is_view_witnessed else "WitnessStore", leader)
    for session_id, delay_seconds in zip(session_ids, delays_seconds, strict=True):
        network.close_session(session_id)
        simulation.run_for(delay_seconds)
    if is_cancelled:
        network.client.cancel_session(session_ids[1])
        simulation.run_for(0.1)
    network.replace_disk(leader, {})
    allow_records()
    allow_proposals = simulation.drop_frames(  # Otherwise its first proposal can return before the second.
        lambda _, destination, data: destination == leader and describe_frame(data).type_name == "Proposal"
    )
    simulation.run_for(2)
    allow_proposals()
    allow_votes()
    for session_id in session_ids:
        simulation.wait_until_final(session_id, range(12))
    return [item for key in session_ids for item in network.get_status(0, key).observations]


@parametrize_trigger("is_view_witnessed", True, False, "a proposal from a checked disk awaits no witness")
def test_coordinator_that_loses_its_disk_before_its_view_is_witnessed_is_not_named(is_view_witnessed):
    """The delays, or a cancellation, make the second proposal differ from the first."""
    for *delays_seconds, is_cancelled in product((0.1, 0.3), (0.05, 0.3), (False, True)):
        assert not list_observations_after_a_lost_disk(is_view_witnessed, delays_seconds, is_cancelled)
