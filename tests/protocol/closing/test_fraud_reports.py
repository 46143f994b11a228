"""A dealer with a fraud proof is known to every member, and its later sharings are refused."""

import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import INVENTORY_INTERVAL_SECONDS
from peermean.protocol.entry.header import SharingId
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.repair.fraud_reports import FraudOffer, FraudQuery, FraudReport, verify_report
from tests.protocol.closing.network import create_session
from tests.protocol.closing.test_share_repair import create_fraud_proof, falsify_offsets
from tests.protocol.entry.support import OWNER, list_issuers, list_reasons


def list_known_dealers(network):
    return [network.get_component(member).context.fraudulent_dealers for member in network.members]


def commit_false_sharing(role):
    network, session_id, _ = create_session(input_count=0)
    reports = network.record_frames(FraudReport)
    with falsify_offsets(role):
        requests = network.commit_inputs(session_id, [OWNER])
    network.simulation.run_until(lambda: all(list_known_dealers(network)))
    return network, session_id, requests, reports[0]


def test_accused_owner_gets_no_receipts_but_its_entry_counts_and_it_can_withdraw():
    network, session_id, requests, _ = commit_false_sharing(Role.INPUT)
    assert list_known_dealers(network) == [{OWNER}] * 20
    assert network.wait_for_results([network.submit_input(OWNER, session_id)]) == [WriteResult.FRAUDULENT]
    for member in network.members:
        network.simulation.restart(member)
    network.get_component(OWNER).submitter._fail_uncertified_inputs = lambda: None
    ignoring = network.submit_input(OWNER, session_id)
    network.simulation.run_for(5)
    assert not ignoring.results
    assert "a fraud proof shows that the dealer has dealt a false share" in list_reasons(network)
    network.run_on_member(OWNER, lambda entry: ignoring.end_call())
    network.check_close(session_id, requests)
    network.check_committed(network.withdraw_input(OWNER, network.open_session()))


def test_accused_issuer_is_skipped_and_its_owner_is_not_accused():
    network, session_id, _, _ = commit_false_sharing(Role.MASK)
    assert list_known_dealers(network) == [{list_issuers(network)[0]}] * 20
    requests = network.commit_inputs(session_id, [OWNER])
    assert network.sum_counter("entry_failed_issuers") == 0
    network.check_close(session_id, requests)


def test_member_with_an_empty_disk_learns_the_report_and_a_repeated_query_gets_one_copy():
    network, _, _, _ = commit_false_sharing(Role.INPUT)
    member, neighbor = 7, network.roster.neighbors[7][0]
    network.simulation.crash(member)
    network.simulation.nodes[member].disk = {}
    network.simulation.restart(member)
    copies = network.record_frames(FraudReport, [member])
    network.simulation.run_until(lambda: all(list_known_dealers(network)), timeout_seconds=20)
    for _ in range(10):
        network.send_frame(neighbor, member, FraudQuery(frozenset({OWNER})))
    network.simulation.run_for(0.1)
    assert len(copies) == 1


def test_true_share_accuses_nobody():
    network, session_id, _ = create_session(input_count=2)
    accuser = network.assignment.get_home_shard(OWNER).holders[63]
    sharing_id = SharingId(network.find_committed_version(OWNER, session_id).digest, Role.INPUT)
    record = network.get_component(accuser).shares.read_record(sharing_id)
    proof = create_fraud_proof(network, accuser, 63, session_id, sharing_id)
    neighbor = network.roster.neighbors[accuser][0]
    for _ in range(3):
        network.send_frame(
            accuser, neighbor, FraudReport(record.header, Role.INPUT, record.commitment, proof)
        )
    network.simulation.run_for(1)
    assert not any(list_known_dealers(network))
    assert network.get_engine(neighbor).counters["protocol_violations"] == 1


def test_owner_cannot_accuse_its_issuer_of_a_mask_that_the_issuer_did_not_sign(monkeypatch):
    """The owner signs the header itself, so only the issuer's signature binds the issuer."""
    network, _, _, report = commit_false_sharing(Role.MASK)
    verify_report(network.roster, report)
    monkeypatch.setattr("peermean.protocol.repair.fraud_reports.verify_header", lambda *_: None)
    forged = replace(report, header=replace(report.header, issuer_signature=bytes(64)))
    with pytest.raises(ProtocolViolationError, match="lacks the issuer's signature"):
        verify_report(network.roster, forged)


@pytest.mark.parametrize("is_withheld", [False, True])
def test_report_is_requested_from_further_neighbors_only_if_the_first_withholds_it(is_withheld):
    network, _, _, _ = commit_false_sharing(Role.INPUT)
    member, simulation = 7, network.simulation
    context = network.get_component(member).context
    neighbors = network.roster.neighbors[member]
    simulation.run_for(INVENTORY_INTERVAL_SECONDS + 2)
    context.fraudulent_dealers.clear()
    simulation.drop_frames(
        lambda sender, recipient, data: is_withheld and sender == neighbors[0] and len(data) > 200
    )
    queries = network.record_frames(FraudQuery, [member])
    for neighbor in neighbors:
        network.send_frame(neighbor, member, FraudOffer(frozenset({OWNER})))
        if neighbor == neighbors[0]:
            simulation.run_until(lambda: queries)
    simulation.run_for(1)
    assert context.fraudulent_dealers == {OWNER}
    assert len(queries) == (len(neighbors) if is_withheld else 1)
