"""Timeouts on saturated uplinks must not multiply the traffic of a burst of closes."""

import pytest

from peermean.membership.protocols import PROTOCOLS
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.resources import Resources

MEMBER_COUNT = 9
SUBMITTERS = range(5)
FAST_BITS_PER_SECOND = 1e10


def close_burst(session_count, bits_per_second, seed, protocol_version):
    """Close all sessions together on slow uplinks with round trips of 80 ms, and check their results."""
    resources = Resources(uplink_bits_per_second=FAST_BITS_PER_SECOND)
    network = CheckedNetwork(MEMBER_COUNT, seed=seed, resources=resources, protocol_version=protocol_version)
    simulation = network.simulation
    session_ids = [network.announce_session(topic=f"topic-{index}") for index in range(session_count)]
    network.wait_until_known(session_ids[-1], network.members)
    simulation.wait_for_acknowledgement(
        *[network.submit_input(member, session_id) for member in SUBMITTERS for session_id in session_ids]
    )
    simulation.run_for(3)
    simulation.max_delay_seconds = 0.066
    for uplink in simulation._uplinks:
        uplink._seconds_per_byte = 8 / bits_per_second

    def are_all_done():
        """No signer refuses an offer, so a split would only double the traffic."""
        assert network.count_events("snapshot_split_offers") == 0
        return all(item.status == "done" for item in network.get_engine(0).owner.list_sessions())

    for session_id in session_ids:
        network.close_session(session_id)
    simulation.run_until(are_all_done, step_seconds=0.5)
    assert network.wait_for_result(session_ids[-1]) == list(SUBMITTERS)
    return network


@pytest.mark.parametrize("protocol_version", PROTOCOLS)
@pytest.mark.parametrize(
    ("session_count", "bits_per_second", "seed"), [(256, 20e6, 0), (64, 2e6, 1), (64, 2e6, 2), (32, 5e5, 3)]
)
def test_burst_of_closes_finishes_on_saturated_uplinks(
    session_count, bits_per_second, seed, protocol_version
):
    network = close_burst(session_count, bits_per_second, seed, protocol_version)
    is_saturated = bits_per_second < 20e6 or not network.roster.protocol.has_abridged_offers
    assert network.count_events("snapshot_signer_timeouts") > 0 or not is_saturated
