"""False cluster sums, and heads that fail. Cheaters sign anything with their own keys."""

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import add_vectors, encode_vector, sum_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.dealers import create_guest_id
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.claims import ClusterClaim
from peermean.protocol.phases.audit.messages import (
    CLUSTER_STAGE,
    Attestation,
    AttestedTable,
    ClaimCertificate,
    ClaimNotice,
    ClaimVector,
    RoleReceipt,
    ValueChallenge,
)
from peermean.protocol.phases.opening.messages import ShareRequest
from tests.protocol.mixing_harness import (
    create_network,
    deliver_message,
    drop_messages,
    list_blamed,
    mix_exactly,
)

pytestmark = pytest.mark.dealing_only


class Cluster:
    """The largest cluster. `dealer` is one of its members other than the head."""

    def __init__(self):
        network = self.network = create_network(member_count=64)
        self.head = int(np.bincount(network.graph.heads).argmax())
        self.claim = ClusterClaim(network.members[0], network.manifest, network.graph, self.head)
        self.dealer = next(dealer for dealer in self.claim.dealers if dealer != self.head)
        self.holders = network.roster.neighbors[self.dealer]

    def create_claim(self, signers, sum_error=0, value_error=0):
        """Return a sum and its tables. Everyone attests the true values, and `signers` that of `dealer`."""
        network, values = self.network, {}
        for dealer in self.claim.dealers:
            network.members[dealer].opening.start(network.manifest, network.graph)
            values[dealer] = network.members[dealer].opening.get_assembler(dealer).compute_value()
        vector = encode_vector(add_vectors(sum_vectors(values.values()), np.uint32(sum_error)))
        values[self.dealer] = add_vectors(values[self.dealer], np.uint32(value_error))
        seed, tables = self.claim.compute_challenge_seed(vector), []
        for dealer, value in values.items():
            table = encode_vector(Challenge(seed, len(value)).compute_fingerprint(value))
            statement = self.claim.compute_statement(seed, dealer, table, None)
            members = signers if dealer == self.dealer else network.roster.neighbors[dealer]
            receipts = (
                RoleReceipt(member, None, network.identities[member].sign(statement)) for member in members
            )
            tables.append(AttestedTable(table, tuple(receipts)))
        return vector, tables

    def assert_rejected(self, vector, tables, violation):
        with pytest.raises(ProtocolViolationError, match=violation):
            self.claim.verify_vector(vector, tables)


@pytest.fixture
def cluster():
    return Cluster()


def test_control_true_sum_is_accepted_with_five_holders_or_the_dealer_and_three(cluster):
    for signers in (cluster.holders[:5], (cluster.dealer, *cluster.holders[:3])):
        vector, tables = cluster.create_claim(signers)
        assert encode_vector(cluster.claim.verify_vector(vector, tables)) == vector


def test_true_tables_do_not_prove_a_false_sum(cluster):
    cluster.assert_rejected(*cluster.create_claim(cluster.holders, sum_error=1), "does not match")


def test_false_table_needs_more_than_four_holders_or_the_dealer_and_two(cluster):
    dealer, holders = cluster.dealer, cluster.holders
    outsider = next(member for member in range(64) if member not in (dealer, *holders))
    for signers, violation in (
        (holders[:4], "too few signers"),
        ((dealer, *holders[:2]), "too few signers"),
        ((dealer, *holders[:2], holders[0]), "repeats a signer"),
        ((dealer, *holders[:2], outsider), "cannot attest"),
    ):
        cluster.assert_rejected(*cluster.create_claim(signers, sum_error=1, value_error=1), violation)


def test_attestations_are_bound_to_their_table_dealer_and_sum(cluster):
    vector, true_tables = cluster.create_claim(cluster.holders, sum_error=1)
    _, false_tables = cluster.create_claim((), sum_error=1, value_error=1)
    forged = [replace(true, table=false.table) for true, false in zip(true_tables, false_tables, strict=True)]
    cluster.assert_rejected(vector, forged, "is invalid")
    true_vector, tables = cluster.create_claim(cluster.holders)
    assert cluster.claim.compute_challenge_seed(true_vector) != cluster.claim.compute_challenge_seed(vector)
    cluster.assert_rejected(true_vector, tables[::-1], "is invalid|cannot attest")
    cluster.assert_rejected(true_vector, tables[1:], "needs . tables")
    cluster.assert_rejected(true_vector + bytes(4), tables, "malformed")


def test_statement_covers_the_instance_the_manifest_the_head_and_the_dealer(cluster):
    network, head, dealer = cluster.network, cluster.head, cluster.dealer
    network.members[1].instance_id = bytes(32)
    other_manifest = Manifest(network.roster, replace(network.manifest.columns, coordinator=1))
    statements = {
        ClusterClaim(network.members[member], manifest, network.graph, source).compute_statement(
            b"", subject, b"", None
        )
        for member, manifest, source, subject in (
            (0, network.manifest, head, dealer),
            (1, network.manifest, head, dealer),
            (0, other_manifest, head, dealer),
            (0, network.manifest, dealer, dealer),
            (0, network.manifest, head, head),
        )
    }
    assert len(statements) == 5


def test_guest_cannot_attest_its_own_value(cluster):
    guest_id = create_guest_id(cluster.network.roster, cluster.dealer, cluster.head, b"")
    for signer in (guest_id, cluster.dealer):
        with pytest.raises(ProtocolViolationError, match="cannot attest"):
            cluster.claim.verify_receipt(b"", guest_id, b"", RoleReceipt(signer, None, b""))


def test_holder_attests_once_and_only_for_the_head(cluster):
    network, dealer = cluster.network, cluster.dealer
    mix_exactly(network)
    _, _, challenge = next(
        record for record in network.get_sent_messages(ValueChallenge) if record[2].shares.dealer == dealer
    )
    network.sent_messages.clear()
    stranger = next(member for member in range(64) if member not in (dealer, *cluster.holders))
    assert "is not the head" in deliver_message(network, stranger, dealer, challenge)
    assert "holds no seeds" in deliver_message(network, cluster.head, stranger, challenge)
    assert "is not part of" in deliver_message(
        network, dealer, cluster.head, Attestation(CLUSTER_STAGE, 64, None, b"")
    )
    assert not deliver_message(network, cluster.head, dealer, replace(challenge, challenge_seed=b"other"))
    assert network.sent_messages == []


@pytest.mark.parametrize(
    "dropped_types", [object, ClaimNotice | ClaimVector, ValueChallenge, ClaimCertificate]
)
def test_only_the_cluster_of_a_withholding_head_is_fetched(cluster, dropped_types, monkeypatch):
    monkeypatch.setattr("peermean.protocol.phases.opening.summing_step.MIN_UPLINK_BYTES_PER_SECOND", 1)
    network = cluster.network
    network.liars = {cluster.head}
    drop_messages(network, dropped_types, cluster.head)
    mix_exactly(network, tick_count=40)
    requests = network.get_sent_messages(ShareRequest)
    assert set() < {request.dealer for _, _, request in requests} <= set(cluster.claim.dealers)
    assert {sender for sender, _, _ in requests} <= set(
        network.graph.replicas[network.graph.home_vertices[cluster.head]]
    )


def test_false_sum_is_bypassed_without_a_timeout(cluster):
    network = cluster.network
    for member in network.members:
        member.call_later = lambda *_: None
    network.rewrite = lambda sender, peer, message: (
        replace(message, vector=bytes(len(message.vector)))
        if sender == cluster.head and isinstance(message, ClaimVector)
        else message
    )
    mix_exactly(network)
    assert list_blamed(network) == [cluster.head]
