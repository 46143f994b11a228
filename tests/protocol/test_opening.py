"""The opening of values and lane masks, with and without the dealers' help."""

import random
from functools import partial

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS
from peermean.protocol.core.certificates import compute_dealing_statement
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import DEALER_TIMEOUT_TICKS, HOLDER_TIMEOUT_TICKS, ISSUER_TIMEOUT_TICKS
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.headers import compute_header_digests
from peermean.protocol.dealing.records import HeldMasks
from peermean.protocol.delivery.early_messages import MAX_MESSAGES_PER_SENDER
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import Dealing, DealingReceipt, EntryReceipt
from peermean.protocol.phases.lane_opening.evidence import apply_lane_evidence
from peermean.protocol.phases.lane_opening.messages import (
    LaneAttestation,
    LaneEvidence,
    LaneRelease,
    LaneShare,
)
from peermean.protocol.phases.opening.assembler import verify_value_proof
from peermean.protocol.phases.opening.messages import ShareRequest, VertexShares
from peermean.statistics.submission import Submission
from tests.protocol.contribution_harness import (
    SESSION_ID,
    Member,
    Network,
    create_contribution_class,
    mutate_message,
)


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


def test_honest_opening_needs_no_request_and_no_holder_share():
    network = create_finalized_network()
    run_openings(network)
    assert network.get_sent_messages(ShareRequest) == []
    assert {sender for sender, _, _ in network.get_sent_messages(LaneShare)} == set(
        network.manifest.lane_mask_issuers
    )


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
        network.send_message(sender, holder, ShareRequest(0))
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


def test_suspected_issuer_is_replaced_before_the_timeout():
    network = create_finalized_network()
    network.run_opening()
    issuer = network.manifest.lane_mask_issuers[0]
    members = [member for member in network.members if member.own_index != issuer]
    for member in members:
        member.is_suspected = lambda peer: peer == issuer
        member.lane_opening.start(network.manifest, network.masked_sum)
    network.run_ticks(ISSUER_TIMEOUT_TICKS)
    assert all(member.lane_evidence is not None for member in members)


def test_three_holders_suffice_and_fewer_delay_the_opening():
    network = create_finalized_network()
    vertex = network.manifest.lane_mask_issuers[0]
    holders = network.roster.neighbors[vertex]
    network.crash_member(vertex)
    for holder in holders[:5]:
        network.restart_member(holder).storage.pop(f"contribution/HeldDealing/{vertex}")
    run_openings(network)
    assert network.members[holders[0]].lane_evidence.stages[0][0].proof is not None

    network.members[holders[5]].storage.pop(f"contribution/HeldDealing/{vertex}")
    members = [network.restart_member(member.own_index) for member in network.get_live_members()]
    for member in members:
        member.opening.start(network.manifest)
        member.lane_opening.start(network.manifest, network.masked_sum)
    network.run_ticks()
    name = network.roster.members[vertex].name
    for member in members:
        assert name in member.lane_opening.describe_delay()
        assert (name in (member.opening.describe_delay() or "")) == (member.own_index in holders)
        assert member.opening.get_value(vertex) is None


def test_shares_open_an_item_whose_own_hash_is_false():
    class FalseHashBuilder(DealingBuilder):
        def compute_sharing(self, item):
            sharing = super().compute_sharing(item)
            if item == 0:
                sharing.payloads[0] = bytes(len(sharing.payloads[0]))
            return sharing

    dealer = type("FalseHashDealer", (Dealer,), {"builder_class": FalseHashBuilder})
    network = create_finalized_network(contribution_classes={0: create_contribution_class(dealer)})

    def send_committed_vector(sender, peer, message):
        if sender == 0 and isinstance(message, VertexShares) and message.vertex == 0:
            dealing = message.dealings[0]
            share = replace(dealing.shares[0], point=0, payload=bytes(4 * network.layout.length))
            return replace(message, dealings=(replace(dealing, shares=(share,)),))
        return message

    network.rewrite = send_committed_vector
    network.members[0].opening.start(network.manifest)
    network.run_ticks()  # The false vector reaches every holder before any true share does.
    network.down_members.add(0)
    run_openings(network)
    expected = [(0, "sent an invalid opening: share 0 of item 0 does not match its fingerprint")]
    for member in network.members[1:]:
        assert member.observations == (expected if 0 in member.neighbors else [])
    assert network.violations == []


def test_padded_evidence_is_rejected():
    network = create_finalized_network()
    network.run_opening()
    evidence = network.members[0].opening.get_value_proof(0)
    assert verify_evidence(network, 0, evidence) is not None
    message = msgspec.msgpack.decode(evidence, type=VertexShares)
    (dealing,) = message.dealings
    unused_share = replace(dealing.shares[0], payload=bytes(1000))
    for padded in (
        replace(message, dealings=(replace(dealing, shares=(*dealing.shares, unused_share)),)),
        replace(message, dealings=(dealing, dealing)),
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
        elif peer in colluders and isinstance(message, Dealing):
            statement = compute_dealing_statement(
                SESSION_ID, 0, compute_header_digests(SESSION_ID, 0, message.header, 8).dealing_digest
            )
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


def test_thin_lane_stays_masked_even_in_a_recovery():
    network = Network()
    for index, submission in enumerate(network.submissions):
        present = np.arange(len(submission.present)) > (0 if index >= 4 else -1)
        network.submissions[index] = Submission(present, network.session_layout.spec.maximums)
    network.run_contribution()
    network.finalize_manifest()
    issuer = network.manifest.lane_mask_issuers[0]
    network.crash_member(issuer)
    run_openings(network)
    evidence = network.get_live_members()[0].lane_evidence
    _, opened_groups = apply_lane_evidence(network.layout, network.manifest, network.masked_sum, evidence)
    assert opened_groups.tolist() == [False] + [True] * 11
    traffic = b"".join(msgspec.msgpack.encode(message) for _, _, message in network.sent_messages)
    share = (
        network.members[network.roster.neighbors[issuer][7]]
        .contribution.records.load_record(issuer, HeldMasks)
        .payloads[-1]
    )
    group_size = 4 * (4 + np.count_nonzero(network.layout.position_groups == 0))
    assert share[group_size : group_size + 16] in traffic
    assert share[:16] not in traffic
    assert share[-16:] not in traffic


@pytest.mark.parametrize("dropped_types", [LaneRelease, LaneShare | LaneRelease])
def test_holders_replace_an_issuer_that_withholds_in_several_stages(dropped_types):
    network = create_finalized_network(
        max_volume=10000, objective={"type": "quadratic", "below_cost_penalty": 2}
    )
    issuer = network.manifest.lane_mask_issuers[1]
    network.rewrite = lambda sender, peer, message: (
        None if sender == issuer and isinstance(message, dropped_types) else message
    )
    run_openings(network)
    assert len(network.members[0].lane_evidence.stages) > 1


def test_altered_lane_evidence_is_rejected():
    network = create_finalized_network()
    network.rewrite = lambda sender, peer, message: (
        None
        if isinstance(message, LaneAttestation) and message.issuer == network.manifest.lane_mask_issuers[0]
        else message
    )
    run_openings(network)
    evidence = network.members[0].lane_evidence
    (stage,) = evidence.stages
    assert [opening.proof is not None for opening in stage] == [True, False, False]
    total, _ = network.verify_lane_evidence(evidence)
    forgeries = [(), (stage, stage), (stage[:2],), (stage[::-1],)]
    for index, opening in enumerate(stage):
        values = (np.frombuffer(opening.values, "<u4") + 1) % MODULUS
        forgeries.append(((*stage[:index], replace(opening, values=values.tobytes()), *stage[index + 1 :]),))
    for stages in forgeries:
        with pytest.raises(ProtocolViolationError):
            network.verify_lane_evidence(LaneEvidence(stages))
    generator = random.Random(0)
    for _ in range(300):
        try:
            assert np.array_equal(network.verify_lane_evidence(mutate_message(evidence, generator))[0], total)
        except ProtocolViolationError:
            continue


@pytest.mark.parametrize("seed", range(10))
def test_lying_issuer_and_holder_change_no_value(seed):
    network = create_finalized_network(seed=seed, omitted=[seed])
    issuer = network.manifest.lane_mask_issuers[seed % 3]
    network.add_liars([issuer, network.roster.neighbors[issuer][0]])
    run_openings(network)
    assert {sender for sender, _, _ in network.violations} == network.liars


def test_backlog_is_bounded():
    network = Network()
    network.duplicate_probability = 0
    sender = network.roster.neighbors[0][0]
    for stage in range(MAX_MESSAGES_PER_SENDER + 3):
        network.send_message(sender, 0, LaneAttestation(0, stage, b""))
    network.run_ticks()
    assert len(network.violations) == 3
