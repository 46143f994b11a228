"""Every member gets the sum of the plain inputs, without faults."""

import pytest

from peermean.testing.resources import Resources
from peermean.testing.summation_network import SummationNetwork


@pytest.mark.parametrize("outbound_only_share", [0, 0.25])
@pytest.mark.parametrize("member_count", [9, 20, 72, 300])
def test_all_members_get_the_totals(member_count, outbound_only_share):
    resources = Resources(outbound_only_share=outbound_only_share)
    network = SummationNetwork(
        member_count, session_count=3, statistics=("mean", "median"), resources=resources
    )
    network.start_members()
    network.check_totals(timeout_seconds=0.1)  # No timer can expire in this time.
    for name in ("protocol_violations", "summation_discarded_copies", "summation_false_shares"):
        assert network.sum_counter(name) == 0, name
