"""Holders that missed shares or got false ones, and peers that abuse the repair."""

from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.fraud import FraudProof
from peermean.protocol.entry.frames import OffsetOffer, OffsetReply, Register, Share
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.exchange import (
    MAX_KEYS_PER_FRAME,
    MAX_SERVED_BYTES_PER_ROUND,
    FetchKey,
    FetchReply,
    FetchRequest,
    Kind,
)
from peermean.protocol.repair.lost_shares import LostShareRecovery
from peermean.protocol.repair.shares import SharingReference
from peermean.protocol.snapshot.frames import SnapshotOffer, SnapshotReport
from tests.protocol.closing.network import ClosingNetwork, create_session


def list_missing_shares(network, holder, session_id, requests):
    missing = []
    for request in requests:
        digest = network.find_committed_version(request.member, session_id).digest
        shards = (
            network.assignment.get_home_shard(request.member),
            network.assignment.get_mask_shard(request.member),
        )
        for role, shard in zip((Role.INPUT, Role.MASK), shards, strict=True):
            shares = network.get_component(holder).shares.read_shares(session_id, SharingId(digest, role))
            if holder in shard.share_indexes and shares is None:
                missing.append(role)
    return missing


def falsify_offsets(role, false_count=3):
    """Make each dealer of a sharing with `role` commit to zeros as its last `false_count` offsets."""
    compute_offsets = Dealer._compute_offsets

    def compute_false_offsets(dealer, key, joint_vector):
        parts = compute_offsets(dealer, key, joint_vector)
        if dealer.context.role is role:
            for index in sorted(parts)[-false_count:]:
                parts[index][0] = bytes(len(parts[index][0]))
        return parts

    return patch.object(Dealer, "_compute_offsets", compute_false_offsets)


def test_returning_holder_compares_no_frozen_session():
    network, frozen_id, _ = create_session(20, input_count=6)
    open_id, holder = network.open_session(), max(network.assignment.lane_mask_shard.holders)
    network.close_sessions(frozen_id)
    network.simulation.pause(holder)
    network.simulation.run_for(6)
    requests = network.record_frames(FetchRequest, [holder])
    network.simulation.resume(holder)
    network.simulation.run_for(3)
    keys = [key for request in requests for key, _ in request.items]
    assert {key.session_id for key in keys if key.kind is Kind.INVENTORY} == {open_id}


@pytest.mark.parametrize("absence", ["crash", "pause", "partition"])
def test_returning_holder_repairs_inputs_and_masks_before_the_close(absence):
    network, session_id, _ = create_session(80, input_count=0)
    simulation, holder = network.simulation, max(network.assignment.lane_mask_shard.holders)
    simulation.run_for(6)
    count_dropped_offers = network.drop_frames(network.members, OffsetOffer)
    stop_dropping = simulation.drop_frames(lambda source, destination, data: holder in (source, destination))
    if absence != "partition":
        getattr(simulation, absence)(holder)
    requests = network.commit_inputs(session_id, range(12))
    simulation.run_for(6)
    assert set(list_missing_shares(network, holder, session_id, requests)) == {Role.INPUT, Role.MASK}
    stop_dropping()
    (simulation.restart if absence == "crash" else simulation.resume)(holder)
    simulation.run_until(lambda: not list_missing_shares(network, holder, session_id, requests), 10)
    assert count_dropped_offers() > 0
    network.check_close(session_id, requests)
    assert network.get_engine(holder).counters["repair_required_shares"] == 0


@pytest.mark.parametrize("outbound_only_share", [0, 0.25])
def test_holders_fetch_shares_of_every_role_for_a_decided_snapshot(outbound_only_share):
    network = ClosingNetwork(80, outbound_only_share=outbound_only_share)
    victims = [item for item in network.assignment.lane_mask_shard.holders[32:] if 8 <= item < 60][:4]
    network.drop_frames(network.members, OffsetOffer)
    network.alter_frames(
        network.members, (Share, Register), lambda peer, frame: None if peer in victims else frame
    )
    network.simulation.run_for(1)
    session_id = network.open_session()
    requests = network.commit_inputs(session_id, range(8))
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    for request in requests:
        network.simulation.crash(request.member)
    replies = network.record_frames(OffsetReply)
    network.check_close(session_id, requests)
    assert {reply.role for reply in replies} == set(Role)
    assert all(network.get_engine(victim).counters["repair_required_shares"] for victim in victims)


def test_required_share_is_fetched_after_a_long_outage_of_its_verifiers(monkeypatch):
    monkeypatch.setattr(LostShareRecovery, "handle_round", lambda _: None)
    network, session_id, _ = create_session(input_count=0)
    victim, is_blocked = max(network.assignment.get_home_shard(0).holders), True
    network.drop_frames(network.members, OffsetOffer)
    network.alter_frames([0], Share, lambda peer, frame: None if peer == victim else frame)
    network.alter_frames(network.members, OffsetReply, lambda peer, frame: None if is_blocked else frame)
    requests = network.commit_inputs(session_id, [0])
    network.close_sessions(session_id)
    network.decide_manifest(session_id)
    network.simulation.run_for(30)
    engine = network.get_engine(victim)
    assert (session_id, network.assignment.placements[0].home_shard_index) not in engine.summands
    assert not engine.is_active
    is_blocked = False
    network.check_total(session_id, requests)


@pytest.mark.parametrize("role", Role)
@pytest.mark.parametrize("member_count", [9, 64])
def test_false_shares_are_recovered_and_the_entry_counts(member_count, role):
    network, plain_frames = ClosingNetwork(member_count), []
    network.simulation.frame_listeners.append(lambda source, destination, data: plain_frames.append(data))
    replies = network.record_frames(FetchReply)
    with falsify_offsets(role):
        session_id = network.open_session()
        requests = network.commit_inputs(session_id, range(2))
        network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    network.check_close(session_id, requests)
    assert (
        network.sum_counter("repair_verified_fraud_proofs") >= network.sum_counter("fetched_disclosure") > 0
    )
    disclosures = [data for reply in replies for key, data in reply.items if key.kind is Kind.DISCLOSURE]
    traffic = b"".join(plain_frames)
    assert disclosures
    assert not any(data[:40] in traffic for data in disclosures)


def test_recovery_resumes_after_a_restart():
    network, session_id, _ = create_session(input_count=0)
    count_dropped = network.drop_frames(network.members, FetchRequest)
    with falsify_offsets(Role.INPUT):
        requests = network.commit_inputs(session_id, [0])
    network.simulation.run_for(10)
    assert network.sum_counter("entry_false_shares") > 0
    assert count_dropped() > 0
    for member in network.members:
        network.simulation.restart(member)
    network.check_close(session_id, requests)
    assert network.sum_counter("fetched_disclosure") > 0


def create_fraud_proof(network, accuser, share_index, session_id, sharing_id):
    """Return the accuser's true Diffie-Hellman proof and offset, whether or not its share is false."""
    entry = network.get_component(accuser)
    source = entry.shares.read_source(session_id, sharing_id)
    commitment = source.sharing.commitment
    key = entry.context.prekey_store.find_key(source.offsets[share_index].prekey)
    exchange_proof = key.prove_shared_secret(
        commitment.one_time_key, commitment.possession_proof, source.sharing.digest
    )
    offset = source.offsets[share_index]
    return FraudProof(share_index, source.session_index, offset, commitment.possession_proof, exchange_proof)


def request_disclosures(network, sender, session_id, sharing_id, proof):
    """Send `proof` to the home shard of member 0, and return the replies."""
    shard_index = network.assignment.placements[0].home_shard_index
    key = FetchKey(Kind.DISCLOSURE, session_id, shard_index, sharing_id.version_digest)
    replies = network.record_frames(FetchReply)
    for holder in network.assignment.shards[shard_index].share_indexes:
        network.send_frame(sender, holder, FetchRequest(((key, msgspec.msgpack.encode(proof)),)))
    network.simulation.run_for(1)
    return list(replies)


def test_forged_fraud_proofs_against_an_honest_dealer_disclose_nothing():
    network, session_id, _ = create_session(input_count=1)
    network.simulation.run_for(2)
    shard = network.assignment.get_home_shard(0)
    sharing_id = SharingId(network.find_committed_version(0, session_id).digest, Role.INPUT)
    proof, other = (
        create_fraud_proof(network, shard.holders[index], index, session_id, sharing_id) for index in (63, 62)
    )
    forgeries = [
        proof,
        replace(proof, offset=replace(proof.offset, parts=(bytes(len(proof.offset.parts[0])),))),
        replace(proof, offset=other.offset),
        replace(proof, exchange_proof=other.exchange_proof),
        replace(proof, share_index=-1),
        replace(proof, session_index=-1),
        "no proof",
    ]
    for forgery in forgeries:
        assert not request_disclosures(network, shard.holders[63], session_id, sharing_id, forgery)
    assert network.sum_counter("protocol_violations") == len(forgeries) * len(shard.share_indexes)


def test_valid_fraud_proof_discloses_only_its_session_and_only_to_its_accuser():
    network = ClosingNetwork(20)
    false_id, true_id = sorted(network.open_session() for _ in range(2))
    network.simulation.run_for(2)
    with falsify_offsets(Role.INPUT, false_count=1):
        network.check_committed(network.submit_input(0, false_id), network.submit_input(0, true_id))
    network.simulation.run_for(3)
    holders = network.assignment.get_home_shard(0).holders
    sharing_id = SharingId(network.find_committed_version(0, false_id).digest, Role.INPUT)
    proof = create_fraud_proof(network, holders[63], 63, false_id, sharing_id)
    assert not request_disclosures(network, holders[62], false_id, sharing_id, proof)
    assert not request_disclosures(network, holders[63], true_id, sharing_id, proof)
    assert request_disclosures(network, holders[63], false_id, sharing_id, proof)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_holder_with_an_old_or_empty_disk_does_not_report(is_disk_empty):
    network, session_id, _ = create_session(input_count=0)
    simulation, holder = network.simulation, max(network.assignment.get_home_shard(0).holders)
    backup = {} if is_disk_empty else dict(simulation.nodes[holder].disk)
    requests = network.commit_inputs(session_id, range(8))
    simulation.run_for(2)
    simulation.crash(holder)
    simulation.nodes[holder].disk = backup
    simulation.restart(holder)
    reports = network.record_frames(SnapshotReport, [holder])
    is_blocked = True
    network.alter_frames(network.members, SnapshotOffer, lambda peer, frame: None if is_blocked else frame)
    network.close_sessions(session_id)
    simulation.run_for(5)
    assert network.get_engine(holder).services.rollback_detector.is_state_lost(1)
    is_blocked = False
    network.check_close(session_id, requests, excused_members=[holder])
    assert not reports


def test_member_outside_the_shards_gets_no_inventory_table_or_entry():
    network, session_id, _ = create_session(160, input_count=1)
    assignment = network.assignment
    shard_index, holders = assignment.placements[0].home_shard_index, assignment.get_home_shard(0).holders
    outsider = min(set(network.members) - {*holders, *assignment.get_mask_shard(0).holders})
    network.close_sessions(session_id, members=holders[:1])
    network.simulation.run_for(2)
    table = (
        network.get_component(holders[0]).registers.holders[shard_index].get_registers(session_id).get_table()
    )
    items = [
        (FetchKey(Kind.INVENTORY, session_id, shard_index), b""),
        (FetchKey(Kind.ENTRY, session_id, shard_index, table.get_version(0).digest), b""),
        (FetchKey(Kind.TABLE_ROW, session_id, shard_index, table.digest), b""),
        (
            FetchKey(Kind.TABLE, session_id, shard_index, table.digest),
            msgspec.msgpack.encode(table.compute_bucket_digests()),
        ),
    ]
    replies = network.record_frames(FetchReply, holders[:1])
    for sender, expected_count in ((outsider, 0), (holders[1], len(items))):
        for item in items:
            network.send_frame(sender, holders[0], FetchRequest((item,)))
        network.simulation.run_for(0.1)
        assert len(replies) == expected_count


def test_flood_of_requests_gets_bounded_replies():
    network, session_id, requests = create_session()
    shard_index = network.assignment.placements[0].home_shard_index
    server, flooder = network.assignment.shards[shard_index].holders[:2]
    key = FetchKey(Kind.ENTRY, session_id, shard_index, network.find_committed_version(0, session_id).digest)
    replies = network.record_frames(FetchReply, [server])
    for _ in range(100):
        network.send_frame(flooder, server, FetchRequest(((key, b""),) * MAX_KEYS_PER_FRAME))
    network.simulation.run_for(0.01)
    assert 0 < sum(len(data) for reply in replies for _, data in reply.items) <= MAX_SERVED_BYTES_PER_ROUND
    assert network.sum_counter("repair_throttled_requests") > 0
    network.check_close(session_id, requests)


def test_invented_inventory_items_are_abandoned():
    network, session_id, requests = create_session()
    holder = network.assignment.shards[0].holders[0]
    invented = msgspec.msgpack.encode(
        [SharingReference(SharingId(bytes(32), role), 0, 10**6) for role in Role]
    )

    def invent_items(peer, frame):
        return FetchReply(
            tuple((key, invented if key.kind is Kind.INVENTORY else data) for key, data in frame.items)
        )

    liars = network.get_engine(holder).repair.exchange.list_other_holders(0)[:2]
    network.alter_frames(liars, FetchReply, invent_items)
    network.simulation.restart(holder)
    fetches = network.record_frames(FetchRequest, [holder])
    network.simulation.run_for(10)
    assert any(key.digest == bytes(32) for frame in fetches for key, _ in frame.items)
    fetches.clear()
    network.simulation.run_for(10)
    assert not fetches
    network.check_close(session_id, requests)
