"""The holders of a batch store no binding fingerprints, and still repair and recover each other's shares."""

import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import MIN_ABRIDGED_SESSION_COUNT
from peermean.protocol.entry.frames import Certify, Share
from peermean.protocol.entry.header import SharingId
from tests.protocol.closing.network import ClosingNetwork
from tests.protocol.closing.test_share_repair import create_fraud_proof, falsify_offsets, request_disclosures


def open_sessions(member_count=20):
    network = ClosingNetwork(member_count)
    return network, [network.open_session() for _ in range(MIN_ABRIDGED_SESSION_COUNT)]


def commit_batch(network, session_ids):
    """Return the requests of member 0, which share one entry."""
    requests = [network.submit_input(0, session_id) for session_id in session_ids]
    network.wait_for_results(requests)
    assert len({network.find_committed_version(0, session_id) for session_id in session_ids} - {None}) == 1
    return requests


def test_only_the_verifiers_get_the_binding_fingerprints():
    network, session_ids = open_sessions()
    shares, evidence = network.record_frames(Share), network.record_frames(Certify)
    requests = commit_batch(network, session_ids)
    shares = [frame for frame in shares if not frame.header.scope.is_lane_mask]
    assert {frame.role for frame in shares} == {Role.INPUT, Role.MASK}
    assert not any(frame.commitment.binding_fingerprints for frame in shares)
    assert all(frame.commitment.binding_fingerprints for frame in evidence)
    for member in network.members:
        network.simulation.restart(member)
    network.check_close(session_ids[1], requests[1:2])


@pytest.mark.parametrize("role", Role)
def test_false_shares_of_a_batch_are_recovered_and_the_entry_counts(role):
    with falsify_offsets(role):
        network, session_ids = open_sessions()
        requests = commit_batch(network, session_ids)
        network.simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    index = session_ids.index(min(session_ids))
    network.check_close(session_ids[index], [requests[index]])
    assert network.sum_counter("fetched_disclosure") > 0


def test_accusation_with_absent_false_or_true_fingerprints_discloses_no_share_of_an_honest_dealer():
    network, session_ids = open_sessions()
    evidence = network.record_frames(Certify, [0])
    commit_batch(network, session_ids)
    network.simulation.run_for(2)
    sharing_id = SharingId(network.find_committed_version(0, session_ids[0]).digest, Role.INPUT)
    frame = next(item for item in evidence if SharingId(item.header.digest, item.role) == sharing_id)
    accuser, fingerprints = (
        network.assignment.get_home_shard(0).holders[63],
        frame.commitment.binding_fingerprints,
    )
    proof = create_fraud_proof(network, accuser, 63, session_ids[0], sharing_id)
    for data in (b"", bytes(len(fingerprints)), fingerprints):
        violation_count, argument = (
            network.sum_counter("protocol_violations"),
            replace(proof, binding_fingerprints=data),
        )
        assert not request_disclosures(network, accuser, session_ids[0], sharing_id, argument)
        assert network.sum_counter("protocol_violations") > violation_count
    assert not network.sum_counter("repair_verified_fraud_proofs")
