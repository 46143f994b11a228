"""A burst that takes longer than a blocked call needs no retry."""

from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from tests.faults.test_slow_uplink_burst import FIELDS, submit_concurrently

MEMBER_COUNT = 9
SESSION_COUNT = 30
"""One full batch, which takes about 40 s on these uplinks."""


def test_long_burst_is_acknowledged_without_a_retry():
    network = CheckedNetwork(MEMBER_COUNT, seed=1, resources=Resources(uplink_bits_per_second=8e6))
    markets = [generate_market(MEMBER_COUNT, 2000, seed, dense=False) for seed in range(SESSION_COUNT)]
    session_ids = [network.announce_session(market=market, **FIELDS) for market in markets]
    network.simulation.run_for(60)
    requests = [(member, session_id) for member in network.members for session_id in session_ids]
    started_at_seconds = network.simulation.now_seconds
    calls = [network.submit_input(*request) for request in requests]
    network.simulation.run_until(lambda: all(call.has_ended for call in calls))
    assert network.simulation.now_seconds - started_at_seconds > INPUT_CALL_SECONDS
    assert ({call.error for call in calls}, network.find_violations()) == ({None}, [])


def test_lane_masks_of_members_that_are_done_do_not_block_the_last_entry():
    """With this seed, one member's second batch is still being dealt when all others have finished."""
    remaining_counts, violations = submit_concurrently(40, call_count=2, seed=16)
    assert (remaining_counts[-1], violations) == (0, [])
