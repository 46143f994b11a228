"""In a small alliance on the slowest supported uplinks, a burst of submissions outlasts its calls."""

import pytest

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources

FIELDS = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}


def submit_concurrently(session_count, call_count, seed=1):
    """Return the number of unacknowledged requests after each of `call_count` calls, and the violations.

    The submissions admit the sessions, so their lane masks compete for the same uplinks.
    """
    network = CheckedNetwork(9, seed=seed, resources=Resources(uplink_bits_per_second=20e6))
    markets = [generate_market(9, 2000, seed, dense=False) for seed in range(session_count)]
    session_ids = [network.announce_session(market=market, **FIELDS) for market in markets]
    network.simulation.run_for(60)
    requests = [(member, session_id) for member in network.members for session_id in session_ids]
    remaining_counts = []
    for _ in range(call_count):
        calls = {request: network.submit_input(*request) for request in requests}
        network.simulation.run_until(lambda calls=calls: all(call.has_ended for call in calls.values()))
        requests = [request for request, call in calls.items() if not call.is_acknowledged]
        remaining_counts.append(len(requests))
    return remaining_counts, network.find_violations()


@pytest.mark.parametrize(("session_count", "seed"), [(8, 1), *((40, seed) for seed in (1, 2, 3, 4, 9, 15))])
def test_concurrent_submissions_are_acknowledged_after_one_retry(session_count, seed):
    """With 40 sessions, the issuer of two members uploads 51 MB of shares, which takes more than one call."""
    remaining_counts, violations = submit_concurrently(session_count, call_count=2, seed=seed)
    assert (remaining_counts[-1], violations) == (0, [])
