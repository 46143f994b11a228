"""The opening of values, with and without the dealers' help."""

import random
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.core.certificates import compute_dealing_statement
from peermean.protocol.core.timeouts import DEALER_TIMEOUT_TICKS, HOLDER_TIMEOUT_TICKS
from peermean.protocol.phases.contribution.messages import (
    BackupReply,
    BackupRequest,
    DealingCertified,
    DealingReceipt,
    EntryReceipt,
    RoleBackup,
    RoleGrant,
)
from peermean.protocol.phases.opening.assembler import verify_value_proof
from peermean.protocol.phases.opening.messages import DealingShares, Share, ShareRequest, VertexShares
from tests.protocol.contribution_harness import SESSION_ID, Member, Network, mutate_message


def create_finalized_network(omitted=(), **options):
    network = Network(**options)
    network.run_contribution()
    network.finalize_manifest(omitted)
    return network


def run_openings(network):
    network.run_opening()
    network.run_lane_opening()
    network.check_totals()


def verify_evidence(network, vertex, evidence):
    return verify_value_proof(network.roster, SESSION_ID, network.layout, network.manifest, vertex, evidence)


def get_opened_items(network, vertex):
    return {
        share.item
        for _, _, message in network.get_sent_messages(VertexShares)
        for dealing in message.dealings
        for share in dealing.shares
        if message.vertex == vertex
    }


def test_honest_opening_needs_no_request_and_sends_no_vector():
    network = create_finalized_network()
    run_openings(network)
    assert network.get_sent_messages(ShareRequest | BackupRequest) == []
    assert network.sent_bytes["VertexShares"] < 16 * 8 * 1000
    for _, _, message in network.get_sent_messages(VertexShares):
        assert [dealing.difference for dealing in message.dealings] == [None]


def test_only_the_items_that_the_manifest_opens_are_sent():
    network = create_finalized_network(omitted=[0])
    issuer = next(
        member for member in network.manifest.lane_mask_issuers if member in network.roster.neighbors[0]
    )
    network.crash_member(0)
    network.crash_member(issuer)
    run_openings(network)
    assert get_opened_items(network, 0) == set(range(1, 9))
    assert get_opened_items(network, issuer) == {0, network.roster.neighbors[issuer].index(0) + 1}


def test_requests_are_served_only_after_the_manifest_and_within_the_neighborhood():
    network = Network()
    network.run_contribution()
    holder, requester = network.roster.neighbors[0][:2]
    outsider = next(member for member in range(1, 16) if member not in network.roster.neighbors[0])
    for sender in (requester, outsider):
        network.send_message(sender, holder, ShareRequest(0, True))
    network.run_ticks()
    assert network.get_sent_messages(VertexShares) == []
    network.finalize_manifest()
    network.run_opening()
    responses = [
        record for record in network.get_sent_messages(VertexShares) if record[0] != record[2].vertex
    ]
    assert [record[:2] for record in responses] == [(holder, requester)]


def test_member_with_a_lost_disk_recovers_all_nine_values():
    network = create_finalized_network()
    network.restart_member(network.manifest.lane_mask_issuers[0], keep_storage=False)
    run_openings(network)
    assert network.violations == []


def test_recovery_with_two_silent_holders_needs_no_timeout():
    network = create_finalized_network()
    holders = network.roster.neighbors[0]
    network.crash_member(0)
    network.rewrite = lambda sender, peer, message: None if sender in holders[:2] else message
    for member in network.get_live_members():
        member.opening.start(network.manifest)
    network.run_ticks(HOLDER_TIMEOUT_TICKS / 2)
    assert all(0 in network.members[holder].opened_vertices for holder in holders[2:])


def test_withheld_opening_costs_a_timeout_only_in_the_first_session():
    first, second, third = (create_finalized_network(seed=seed) for seed in range(3))
    holders = first.roster.neighbors[0]
    for holder in holders:
        third.members[holder].memory = second.members[holder].memory = first.members[holder].memory
    first.rewrite = second.rewrite = lambda sender, peer, message: None if sender == 0 else message
    for network, is_recovered_early in ((first, False), (second, True)):
        for member in network.members:
            member.opening.start(network.manifest)
        network.run_ticks(DEALER_TIMEOUT_TICKS / 2)
        assert {0 in network.members[holder].opened_vertices for holder in holders} == {is_recovered_early}
        network.run_ticks()
    third.run_opening()
    assert not any(member.memory.late_openers for member in third.members)


def drop_backups(sender, peer, message):
    return None if isinstance(message, BackupReply) else message


def test_three_roles_suffice_and_fewer_delay_the_opening():
    network = create_finalized_network()
    network.rewrite = drop_backups
    holders = list({role: holder for holder, role in network.get_roles(0).items()}.values())[:3]
    network.crash_member(0)
    for holder in set(network.roster.neighbors[0]) - set(holders):
        network.restart_member(holder).storage.pop("contribution/HeldDealing/0")
    network.run_opening()

    network.members[holders[0]].storage.pop("contribution/HeldDealing/0")
    members = [network.restart_member(member.own_index) for member in network.get_live_members()]
    for member in members:
        member.opening.start(network.manifest)
    network.run_ticks()
    name = network.roster.members[0].name
    for member in members:
        assert (name in (member.opening.describe_delay() or "")) == (0 in member.neighbors)
        assert member.opening.get_value(0) is None


@pytest.mark.parametrize("has_backups", [True, False])
def test_backup_restores_the_only_honest_holder_of_a_block(has_backups):
    """The dealer grants no spare role, and it and two holders are silent. The third holder loses its disk."""
    network = Network()
    network.rewrite = lambda sender, peer, message: (
        None if sender == 0 and isinstance(message, RoleGrant) and not message.needs_receipt else message
    )
    network.run_contribution()
    network.finalize_manifest()
    *cheaters, holder = list(network.get_roles(0))[:3]
    network.rewrite = lambda sender, peer, message: (
        None
        if sender == 0
        or (sender in cheaters and getattr(message, "vertex", getattr(message, "dealer", None)) == 0)
        or (isinstance(message, BackupReply) and not has_backups)
        else message
    )
    network.restart_member(holder, keep_storage=False)
    for member in network.members:
        member.opening.start(network.manifest)
    network.run_ticks()
    network.members[holder].contribution.backups.restore_roles(network.manifest)
    network.run_ticks()
    for neighbor in set(network.roster.neighbors[0]) - set(cheaters):
        value = network.members[neighbor].opening.get_value(0)
        assert np.array_equal(value, network.members[0].opening.get_value(0)) == has_backups


def test_backups_are_bounded_and_never_overwritten():
    network = create_finalized_network()
    network.duplicate_probability = 0
    holder, backup_holder, backup = network.get_sent_messages(RoleBackup)[0]
    forgeries = [replace(backup, encrypted_role=b""), replace(backup, dealing_digest=bytes(300))]
    extra_backups = [replace(backup, dealing_digest=bytes([index])) for index in range(4)]
    for message in [*forgeries, *extra_backups, *[BackupRequest(backup.dealer)] * 9]:
        network.deliver_frame(holder, backup_holder, msgspec.msgpack.encode(message))
    assert len(network.violations) == 2
    replies = [reply.backups for _, _, reply in network.get_sent_messages(BackupReply)]
    assert replies == [(backup, *extra_backups[:3])] * 8


def test_difference_is_fetched_from_further_holders_if_the_first_lie():
    network = create_finalized_network()
    *liars, victim = network.roster.neighbors[0][:3]
    network.crash_member(0)
    network.restart_member(victim, keep_storage=False)

    def corrupt_difference(sender, peer, message):
        if sender in liars and isinstance(message, VertexShares) and message.vertex == 0:
            dealing = replace(message.dealings[0], difference=bytes(4 * network.layout.length))
            return replace(message, dealings=(dealing,))
        return message

    network.rewrite = corrupt_difference
    run_openings(network)
    reports = [text for _, peer, text in network.violations if peer == victim]
    reports += [text for _, text in network.members[victim].observations]
    assert reports
    assert all("the difference does not match its hash" in text for text in reports)


def test_only_the_seeds_of_the_received_mask_count_as_disclosed():
    network = Network()
    link = (network.roster.neighbors[0][0], 0)
    network.rewrite = lambda sender, peer, message: (
        None if (sender, peer) == link and isinstance(message, DealingCertified) else message
    )
    network.run_contribution()
    network.finalize_manifest()
    network.run_opening()
    message = msgspec.msgpack.decode(network.members[0].opening.get_value_proof(0), type=VertexShares)
    (seeds,) = message.disclosed_seeds
    for disclosed_seeds, is_valid in (((seeds,), True), ((seeds[::-1],), False), ((), False)):
        evidence = msgspec.msgpack.encode(replace(message, disclosed_seeds=disclosed_seeds))
        assert (verify_evidence(network, 0, evidence) is not None) == is_valid


def test_opening_rejects_foreign_dealings_headers_blocks_and_senders():
    network = create_finalized_network()
    member = network.restart_member(network.roster.neighbors[0][0], keep_storage=False)
    network.rewrite = lambda *_: None
    member.opening.start(network.manifest)
    network.run_ticks()
    dealing, other = (network.members[index].contribution.records.load_dealing(index) for index in (0, 15))
    seed = network.members[0].contribution.records.load_holding(0, dealing.digest).get_seeds(0)[9]
    outsider = next(index for index in range(1, 16) if index not in network.roster.neighbors[0])
    for sender, shares, reason in [
        (0, DealingShares(other.digest, None, None, ()), "no such dealing"),
        (0, DealingShares(dealing.digest, other.header, None, ()), "does not match its digest"),
        (0, DealingShares(dealing.digest, dealing.header, None, (Share(0, -1, seed),)), "seed -1 of item 0"),
        (0, DealingShares(dealing.digest, None, None, (Share(0, 8, seed),)), "seed 8 of item 0"),
        (outsider, DealingShares(dealing.digest, None, None, ()), "shares no dealing"),
    ]:
        network.deliver_frame(
            sender, member.own_index, msgspec.msgpack.encode(VertexShares(0, (shares,), ()))
        )
        assert reason in network.violations.pop()[2]


def test_padded_or_incomplete_evidence_is_rejected():
    network = create_finalized_network()
    network.run_opening()
    evidence = network.members[0].opening.get_value_proof(0)
    assert verify_evidence(network, 0, evidence) is not None
    message = msgspec.msgpack.decode(evidence, type=VertexShares)
    (dealing,) = message.dealings
    unused_share = replace(dealing.shares[0], seed=bytes(1000))
    for padded in (
        replace(message, dealings=(replace(dealing, shares=(*dealing.shares, unused_share)),)),
        replace(message, dealings=(dealing, dealing)),
        replace(message, dealings=(replace(dealing, shares=dealing.shares[1:]),)),
        replace(message, dealings=(replace(dealing, difference=None),)),
        replace(message, disclosed_seeds=(bytes(1000),)),
        [*msgspec.msgpack.decode(evidence), bytes(1000)],
    ):
        assert verify_evidence(network, 0, msgspec.msgpack.encode(padded)) is None


def test_both_dealings_of_an_equivocating_issuer_cancel():
    """Member 0 runs twice, each instance for three honest neighbors. Two colluders sign for both."""
    network = Network()
    colluders, honest_neighbors = network.roster.neighbors[0][:2], network.roster.neighbors[0][2:]
    first, second = network.members[0], Member(network, 0, {})
    second.call_after_ticks = network.schedule_event

    def send_from_instance(instance, audience, peer, message):
        if peer in audience:
            network.send_message(0, peer, message)
        elif peer in colluders and isinstance(message, RoleGrant):
            digest = instance.contribution.records.load_dealing(0).digest
            statement = compute_dealing_statement(SESSION_ID, 0, digest, message.role)
            receipt = DealingReceipt(network.identities[peer].sign(statement))
            instance.call_soon(lambda: instance.handlers[DealingReceipt](peer, receipt))

    def route_to_instances(sender, peer, message):
        is_receipt = isinstance(message, DealingReceipt)
        is_for_first = isinstance(message, EntryReceipt) or (is_receipt and sender in honest_neighbors[:3])
        if peer == 0 and not is_for_first:
            second.call_soon(lambda: second.handlers[type(message)](sender, message))
        return None if peer == 0 and is_receipt and sender in honest_neighbors[3:] else message

    first.send = partial(send_from_instance, first, honest_neighbors[:3])
    second.send = partial(send_from_instance, second, honest_neighbors[3:])
    first.is_suspected = honest_neighbors[3:].__contains__
    second.is_suspected = honest_neighbors[:3].__contains__
    network.rewrite = route_to_instances
    second.contribution.start([None])
    network.run_contribution()
    network.finalize_manifest()
    assert len(network.manifest.get_dealing_digests(0)) == 2
    network.crash_member(0)
    run_openings(network)


def test_opening_evidence_proves_the_value_and_no_other():
    network = create_finalized_network(omitted=[1])
    network.crash_member(2)
    network.run_opening()
    generator = random.Random(0)
    for vertex in (0, 1, 2):
        for neighbor in set(network.roster.neighbors[vertex]) - {2}:
            opening = network.members[neighbor].opening
            value, evidence = opening.get_value(vertex), opening.get_value_proof(vertex)
            assert np.array_equal(verify_evidence(network, vertex, evidence), value)
            assert verify_evidence(network, 3, evidence) is None
            assert verify_evidence(network, vertex, evidence[:-1]) is None
            for _ in range(20):
                mutated = mutate_message(msgspec.msgpack.decode(evidence, type=VertexShares), generator)
                result = verify_evidence(network, vertex, msgspec.msgpack.encode(mutated))
                assert result is None or np.array_equal(result, value)


@pytest.mark.parametrize("seed", range(10))
def test_lying_issuer_and_holder_change_no_value(seed):
    network = create_finalized_network(seed=seed, omitted=[seed])
    issuer = network.manifest.lane_mask_issuers[seed % 3]
    network.add_liars([issuer, network.roster.neighbors[issuer][0]])
    run_openings(network)
    assert {sender for sender, peer, _ in network.violations if peer not in network.liars} == network.liars
