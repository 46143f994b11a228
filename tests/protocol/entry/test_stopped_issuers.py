"""An issuer that stops after its offer is replaced early, and one that is only uploading is not."""

from peermean.protocol.entry import frames
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, list_issuers, record_type

MEMBER_COUNT = 120
RECEIPT_SECONDS = 1.5


def open_sessions(network, session_count):
    """Skip the lane masks, which no entry needs."""
    for member in range(network.roster.member_count):
        network.get_component(member).lane_masks.open_session = lambda session_id: None
    return [network.open_session() for _ in range(session_count)]


def list_owners_outside_issuer_shards(network):
    assignment = network.assignment
    return [
        owner
        for owner, placement in enumerate(assignment.placements)
        if owner not in assignment.shards[placement.mask_shard_index].share_indexes
        and owner not in assignment.get_home_shard(placement.issuers[0]).share_indexes
    ]


def measure_acknowledgement_with_stopped_issuer(network, owner):
    """Return the seconds for 16 sessions, if the load delays the receipts and the first issuer pauses."""
    simulation, session_ids = network.simulation, open_sessions(network, 16)
    shares, started_at_seconds = record_type(network, owner, frames.Share), simulation.now_seconds
    requests = [network.submit_input(owner, session_id) for session_id in session_ids]
    simulation.run_until(lambda: shares, step_seconds=0.0005)
    simulation.pause(list_issuers(network, owner)[0])

    def is_receipt(source, destination, data):
        return destination == owner and isinstance(
            simulation.nodes[0].engine.decode_frame(data), frames.Receipt
        )

    simulation.delay_frames(is_receipt, RECEIPT_SECONDS)
    assert set(network.wait_for_results(requests)) == {WriteResult.COMMITTED}
    return simulation.now_seconds - started_at_seconds


def test_stopped_issuer_costs_little_more_than_the_owners_sharing():
    network = EntryNetwork(MEMBER_COUNT, lane_count=2000)
    owner = list_owners_outside_issuer_shards(network)[0]
    assert measure_acknowledgement_with_stopped_issuer(network, owner) < 3 * RECEIPT_SECONDS


def test_stopped_issuer_in_a_small_alliance_costs_little_more_than_the_owners_sharing():
    network = EntryNetwork(9, lane_count=2000)
    assert measure_acknowledgement_with_stopped_issuer(network, OWNER) < 3 * RECEIPT_SECONDS


def test_issuer_of_several_owners_on_the_slowest_uplink_is_not_replaced():
    network = EntryNetwork(MEMBER_COUNT, lane_count=2000, uplink_bits_per_second=20e6)
    owners = list_owners_outside_issuer_shards(network)
    first_issuers = [list_issuers(network, owner)[0] for owner in owners]
    issuer = max(first_issuers, key=first_issuers.count)
    members = [issuer, *(owner for owner in owners if list_issuers(network, owner)[0] == issuer)]
    assert len(members) > 2
    session_ids = open_sessions(network, 16)
    requests = [network.submit_input(member, session_id) for member in members for session_id in session_ids]
    assert set(network.wait_for_results(requests)) == {WriteResult.COMMITTED}
    assert network.sum_counter("entry_failed_issuers") == 0
