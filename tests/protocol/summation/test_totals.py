"""Every member gets the sum of the plain inputs, without faults."""

import pytest

from peermean.crypto.field import ELEMENT_SIZE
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


@pytest.mark.parametrize("seed", range(4))
def test_replica_of_a_further_shard_keeps_the_shares_that_precede_its_first_subscriber(seed):
    network = SummationNetwork(12, seed, session_count=4, lane_count=2000)
    network.start_members(set(range(12)) - set(network.assignment.shards[0].groups[0]))
    network.simulation.run_for(0.01)
    network.start_members()
    network.check_totals(timeout_seconds=0.05)  # No timer can expire in this time.


@pytest.mark.parametrize(("member_count", "max_vector_count"), [(9, 36), (72, 11)])
def test_replicas_receive_digests_in_place_of_most_shares(member_count, max_vector_count):
    """With 44 to 64 whole shares per replica, the mean member uploads 2.3 to 3 times as much."""
    network = SummationNetwork(member_count, session_count=8, lane_count=2000)
    network.start_members()
    network.check_totals(timeout_seconds=0.1)
    vector_bytes = ELEMENT_SIZE * network.layout.length * len(network.session_ids)
    assert network.sum_counter("bytes_SummationPayloads") < max_vector_count * vector_bytes * member_count
