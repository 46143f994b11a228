"""Cheating snapshot proposers and backups try to have an honest coordinator skipped or noted as slow."""

from functools import partial

import pytest

from peermean.protocol.chain.pool import FORWARDER_COUNT, CertificateDelivery
from peermean.protocol.core.frames import encode
from peermean.protocol.snapshot.certificates import SnapshotCertificate
from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.test_close_delays import (
    LARGE_MEMBER_COUNT,
    admit_sessions,
    close_until_decided,
    get_coordinator,
)


def select_cheaters(network, coordinator):
    """Return a shard index, and its first proposers."""
    return next(
        (index, pair)
        for index in range(4)
        if coordinator not in (pair := list_proposers(network.roster, index)[:FIRST_PROPOSER_COUNT])
    )


def list_noted_coordinators(network):
    return [
        member
        for reporter in network.members
        for member, role in network.get_engine(reporter).services.delays
        if role == "coordinator"
    ]


def send_certificates(network, list_recipients):
    """Make the cheaters send their certificate only to their `list_recipients(cheater)`."""
    coordinator = get_coordinator(network)
    shard_index, cheaters = select_cheaters(network, coordinator)

    def send_certificate(services, certificate):
        if certificate.shard_index == shard_index:
            peers = sorted(set(list_recipients(services.own_index)) - {coordinator, *cheaters})
            services.multicast_frame(peers, CertificateDelivery(certificate))

    def forward_certificate(services, certificate):
        """The certificates of the other shards also start the timers of the coordinator's neighbors."""
        if certificate.shard_index != shard_index:
            services.multicast_frame(services.neighbors, CertificateDelivery(certificate))

    for engine in map(network.get_engine, cheaters):
        engine.chain.pipeline.snapshots._on_certificate = partial(send_certificate, engine.services)
        engine.chain.pool._on_certificate = partial(forward_certificate, engine.services)


@pytest.mark.parametrize("is_answer", [False, True])
def test_coordinator_gets_the_certificates_that_start_the_timers_of_its_neighbors(is_answer):
    network = CheckedNetwork(12, seed=7)
    session_ids, neighbors = admit_sessions(network, 20), network.roster.neighbors
    network.simulation.run_for(10)
    if is_answer:
        send_certificates(network, neighbors.__getitem__)
    else:
        coordinator = get_coordinator(network)
        send_certificates(network, lambda _: neighbors[coordinator])
    _, slots = close_until_decided(network, session_ids)
    network.simulation.run_for(1)
    assert [slot.agreement.consensus.clock.view for slot in slots] == [0]
    assert list_noted_coordinators(network) == []


@pytest.mark.parametrize("member_count", [12, LARGE_MEMBER_COUNT])
def test_holders_forward_a_certificate_that_is_hidden_from_the_forwarders(member_count):
    """The certificate ends their reports and signatures, so further proposers lack a quorum."""
    network = CheckedNetwork(member_count, seed=7)
    (session_id,) = admit_sessions(network)
    coordinator = get_coordinator(network)
    shard_index, _ = select_cheaters(network, coordinator)
    holders = set(list_proposers(network.roster, shard_index)[FORWARDER_COUNT:])
    send_certificates(network, lambda _: holders.difference(network.roster.neighbors[coordinator]))
    for member in network.members:
        network.get_engine(member).chain.head.agreement.update_state = lambda: None
        if member in list_proposers(network.roster, shard_index)[FIRST_PROPOSER_COUNT:]:
            proposer = network.get_engine(member).chain.pipeline.snapshots.shards[shard_index].proposer
            proposer._send_offer = lambda _: None
    network.close_session(session_id)
    network.simulation.run_for(0.6)
    assert network.get_engine(coordinator).chain.pool.is_complete(bytes.fromhex(session_id))


def test_delivery_from_neither_a_holder_nor_a_neighbor_is_a_violation():
    network = CheckedNetwork(LARGE_MEMBER_COUNT, seed=7)
    engine, holders = network.get_engine(0), network.roster.shard_assignment.shards[1].share_indexes
    stranger = max(set(network.members).difference(holders, network.roster.neighbors[0]))
    engine.receive_frames(stranger, [encode(CertificateDelivery(SnapshotCertificate(1, {}, b"")))])
    assert engine.counters["protocol_violations"] == 1


def close_with_early_backups(network, slot_count=6):
    """Return the noted coordinators of slots whose backups certify as soon as they have a quorum."""
    for _ in range(slot_count):
        session_ids = admit_sessions(network)
        backup = network.get_engine(0).chain.head.agreement.consensus.clock.get_leader(1)
        collector = network.get_engine(backup).chain.head.agreement.consensus.proposer.collector
        collector.collect_votes = partial(collect_without_delay, collector.collect_votes)
        close_until_decided(network, session_ids)
        network.simulation.run_for(1)
    return list_noted_coordinators(network)


def collect_without_delay(collect_votes, digest, on_certificate, delay_round_trips):
    collect_votes(digest, on_certificate)


def test_backup_that_certifies_first_gets_no_honest_coordinator_noted():
    assert close_with_early_backups(CheckedNetwork(12, seed=7)) == []
