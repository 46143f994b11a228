"""A burst that outlasts its calls also completes if the clients pause before each retry."""

import pytest

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from tests.faults.test_slow_uplink_burst import FIELDS, submit_concurrently

MEMBER_COUNT = 9
SESSION_COUNT = 30
"""One full batch, which takes about two calls on these uplinks."""


@pytest.mark.parametrize("pause_seconds", [15, 300])
def test_retries_after_a_pause_are_acknowledged(pause_seconds):
    network = CheckedNetwork(MEMBER_COUNT, seed=1, resources=Resources(uplink_bits_per_second=8e6))
    markets = [generate_market(MEMBER_COUNT, 2000, seed, dense=False) for seed in range(SESSION_COUNT)]
    session_ids = [network.announce_session(market=market, **FIELDS) for market in markets]
    network.simulation.run_for(60)
    requests = [(member, session_id) for member in network.members for session_id in session_ids]
    remaining_counts = []
    for _ in range(3):
        calls = {request: network.submit_input(*request) for request in requests}
        network.simulation.run_until(lambda calls=calls: all(call.has_ended for call in calls.values()))
        requests = [request for request, call in calls.items() if not call.is_acknowledged]
        remaining_counts.append(len(requests))
        network.simulation.run_for(pause_seconds)
    assert remaining_counts[0] > MEMBER_COUNT * SESSION_COUNT // 2
    assert (remaining_counts[-1], network.find_violations()) == (0, [])


def test_lane_masks_of_members_that_are_done_do_not_block_the_last_entry():
    """With this seed, one member's second batch is still being dealt when all others have finished."""
    remaining_counts, violations = submit_concurrently(40, call_count=2, seed=16)
    assert (remaining_counts[-1], violations) == (0, [])
