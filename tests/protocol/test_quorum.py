"""Quorum certificates, leader rotation and the vote collector."""

import numpy as np
import pytest

from peermean.protocol.core.quorum import (
    QuorumCertificate,
    Vote,
    decode_bitmap,
    get_leader,
    send_vote,
    verify_quorum,
)
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.collector import MAX_EARLY_VOTES, VoteCollector
from tests.protocol.consensus_harness import MemoryContext, Network, create_members

DIGEST = bytes(32)


@pytest.fixture
def network():
    network = Network(24)
    network.contexts = {member: MemoryContext(network, member) for member in network.members}
    network.collector = VoteCollector(network.contexts[0], "audit")
    network.contexts[0].steps = (network.collector,)
    return network


def cast_votes(network, voters, role="audit"):
    for voter in voters:
        send_vote(network.contexts[voter], [0], role, DIGEST)


def list_signers(certificate):
    return np.flatnonzero(decode_bitmap(certificate.signers, 24)).tolist()


@pytest.mark.parametrize("member_count", [9, 12, 24])
def test_rotation_visits_every_member_once(member_count):
    roster = create_members(member_count)[1]
    for seed in range(20):
        leaders = [get_leader(roster, bytes([seed]), "audit", view) for view in range(member_count)]
        assert sorted(leaders) == list(range(member_count))


@pytest.mark.parametrize("bitmap", [b"", b"\xff", b"\xff\xf8", b"\xff\xf0\0"])
def test_malformed_bitmap_is_rejected(bitmap):
    with pytest.raises(ProtocolViolationError):
        decode_bitmap(bitmap, 12)
    assert not verify_quorum(create_members(12)[1], DIGEST, QuorumCertificate(bitmap, bytes(96)))


@pytest.mark.parametrize("later_count", [MAX_EARLY_VOTES - 1, MAX_EARLY_VOTES])
def test_only_the_latest_distinct_early_votes_of_a_member_are_kept(network, later_count):
    certificates = []
    cast_votes(network, range(24))
    network.run_for(1)
    for index in [*range(later_count)] * 2:
        network.contexts[1].send(0, Vote("audit", bytes([index]) * 32, b""))
    network.run_for(1)
    network.collector.collect_votes(DIGEST, certificates.append)
    network.run_for(30)
    assert set(range(24)) - set(list_signers(certificates[0])) == (
        {1} if later_count == MAX_EARLY_VOTES else set()
    )


def test_only_valid_votes_of_the_role_count(network):
    certificates = []
    cast_votes(network, range(15))
    cast_votes(network, [15], role="other")
    network.contexts[16].send(0, Vote("audit", DIGEST, network.identities[16].sign_vote(b"another digest")))
    network.contexts[17].send(0, Vote("audit", DIGEST, b"short"))
    network.run_for(1)
    network.collector.collect_votes(DIGEST, certificates.append)
    network.run_for(30)
    assert certificates == []
    assert network.collector.describe_delay().startswith("no quorum: 15 of the required 16")
    assert {accused for _, accused, _ in network.observations} == {16, 17}
    cast_votes(network, [23])
    network.run_for(30)
    (certificate,) = certificates
    assert list_signers(certificate) == [*range(15), 23]
    assert verify_quorum(network.roster, DIGEST, certificate)
    assert not verify_quorum(network.roster, bytes([1]) * 32, certificate)
