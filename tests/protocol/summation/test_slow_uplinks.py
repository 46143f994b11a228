"""The timeouts follow the measured delays, so uniformly slow uplinks cause few replacements."""

import pytest

from peermean.testing.resources import Resources
from peermean.testing.summation_network import SummationNetwork


def sum_sessions(seed, bits_per_second):
    resources = Resources(uplink_bits_per_second=bits_per_second)
    network = SummationNetwork(64, seed, session_count=16, lane_count=2000, resources=resources)
    network.start_members()
    network.check_totals(timeout_seconds=120)
    return network


@pytest.mark.parametrize("seed", range(3))
def test_uplinks_of_5_megabits_split_no_bundle_and_at_most_double_the_uploads(seed):
    fast, slow = sum_sessions(seed, None), sum_sessions(seed, 5e6)
    assert slow.sum_counter("summation_split_sessions") == 0
    assert slow.sum_counter("bytes_SummationPayloads") <= 2 * fast.sum_counter("bytes_SummationPayloads")
