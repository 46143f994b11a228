"""Entries under pauses, crashes, lost links, partitions and old or damaged disks."""

import random
from functools import partial

import pytest

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import GROUP_SIZE, SHARE_COUNT, WRITE_QUORUM
from peermean.protocol.entry import frames
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.register.versions import Rank
from peermean.protocol.register.writer import InputState
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.simulated_node import DAMAGED_VALUE
from tests.protocol.entry.support import (
    OWNER,
    alter_frames,
    drop_type,
    list_issuers,
    open_ready_session,
    record_type,
)


def get_state(network, session_id):
    return network.get_component(OWNER).get_input(session_id).state


def wait_for_all_shares(network, session_id):
    digest = network.find_committed_version(OWNER, session_id).digest
    sharing_ids = [SharingId(digest, role) for role in (Role.INPUT, Role.MASK)]
    network.simulation.run_until(
        lambda: all(len(network.collect_shares(session_id, key)) == SHARE_COUNT for key in sharing_ids)
    )


def freeze_session(network, session_id):
    def freeze_registers(entry):
        for holder in entry.registers.holders.values():
            apply_writes(entry.services.host, holder.freeze_sessions([session_id]))

    for member in range(network.roster.member_count):
        network.run_on_member(member, freeze_registers)


def select_absent_members(network, seed):
    """Return as many random members, up to a quarter, as leave a write quorum in each shard."""
    absent, members = [], range(network.roster.member_count)
    for member in random.Random(seed).sample(members, len(members)):
        weights = (shard.count_share_indexes([*absent, member]) for shard in network.assignment.shards)
        if member != OWNER and max(weights) <= SHARE_COUNT - WRITE_QUORUM:
            absent.append(member)
    return absent[: len(members) // 4]


@pytest.mark.parametrize("member_count", [9, 20, 72])
def test_entry_commits_with_a_quarter_absent_and_verifiers_deliver_the_missed_shares(member_count):
    network = EntryNetwork(member_count)
    simulation, absent = network.simulation, select_absent_members(network, member_count)
    assert len(absent) >= member_count // 5
    for member in absent:
        simulation.crash(member)
    session_id = network.open_session()
    network.wait_for_results([request := network.submit_input(OWNER, session_id)])
    simulation.run_until(lambda: network.has_lane_masks(session_id))
    for member in range(member_count):
        simulation.restart(member)
    simulation.pause(OWNER)
    network.check_committed(request)
    wait_for_all_shares(network, session_id)
    assert network.sum_counter("entry_shares_from_verifiers") > 0
    simulation.run_until(lambda: network.has_lane_masks(session_id))


def test_holder_whose_neighbors_are_absent_still_answers():
    network = EntryNetwork(72)
    holder = network.assignment.get_home_shard(OWNER).holders[-1]
    for neighbor in [member for member in network.roster.neighbors[holder] if member != OWNER][:4]:
        network.simulation.pause(neighbor)
    session_id = open_ready_session(network)
    network.simulation.run_for(2)
    receipts = record_type(network, holder, frames.Receipt)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert any(receipt.sharing_id.role is Role.INPUT for _, receipt in receipts)


@pytest.mark.parametrize("seed", range(4))
def test_power_loss_at_the_acknowledgement_loses_nothing(seed):
    network = EntryNetwork(9, seed)
    session_id = open_ready_session(network)
    for node in network.simulation.nodes:
        node.max_commit_seconds = 0.2
    network.wait_for_results([request := network.submit_input(OWNER, session_id)])
    for member in range(9):
        network.simulation.restart(member)
    network.check_committed(request)


def test_receipts_and_signatures_leave_only_after_their_writes():
    network = EntryNetwork(20)
    session_id, checked_types = open_ready_session(network), set()
    network.simulation.pause(network.assignment.get_home_shard(OWNER).holders[-1])

    def check_disk(node, peer, frame):
        if isinstance(frame, frames.Receipt):
            prefix = f"entry/shares/record/{frame.sharing_id.version_digest.hex()}{frame.sharing_id.role:d}"
        elif isinstance(frame, frames.Signature):
            prefix = f"entry/offsets/record/{frame.version_digest.hex()}"
        else:
            return frame
        checked_types.add(type(frame))
        assert any(key.startswith(prefix) for key in node.disk)
        return frame

    for node in network.simulation.nodes:
        alter_frames(node.engine.entry, partial(check_disk, node))
    network.check_committed(network.submit_input(OWNER, session_id))
    assert len(checked_types) == 2


@pytest.mark.parametrize("fault", ["pause", "crash", "restart"])
@pytest.mark.parametrize("frame_type", [frames.MaskRequest, frames.Challenge])
def test_failed_issuer_is_replaced_by_the_next_with_new_secrets(frame_type, fault):
    network = EntryNetwork(20)
    session_id, issuers = open_ready_session(network), list_issuers(network)
    triggers, shares = record_type(network, OWNER, frame_type), record_type(network, OWNER, frames.Share)
    request = network.submit_input(OWNER, session_id)
    network.simulation.run_until(lambda: triggers, step_seconds=0.0005)
    getattr(network.simulation, fault)(issuers[0])
    network.check_committed(request)
    dealt = {share.header.digest: share for _, share in shares}.values()
    if (frame_type, fault) != (frames.MaskRequest, "restart"):
        assert shares[-1][1].header.scope.issuer == issuers[1]
    assert len(dealt) == 1 + (frame_type is frames.Challenge)
    assert len({share.commitment.one_time_key for share in dealt}) == len(dealt)
    assert len({share.header.proof_commitment for share in dealt}) == len(dealt)


def test_owner_without_a_reachable_neighbor_issues_its_own_mask():
    network = EntryNetwork(72)
    session_id = open_ready_session(network)
    network.simulation.partition([OWNER], list_issuers(network))
    network.check_committed(network.submit_input(OWNER, session_id))
    assert network.sum_counter("entry_self_issued_masks") == 1


def test_offline_owner_waits_for_a_neighbors_mask():
    network = EntryNetwork(20)
    session_id = open_ready_session(network)
    network.simulation.partition([OWNER], range(20))
    request = network.submit_input(OWNER, session_id)
    network.simulation.run_for(30)
    assert not request.results
    network.simulation.heal()
    network.check_committed(request)
    assert network.sum_counter("entry_self_issued_masks") == 0


def test_submission_waits_for_peers_that_learn_of_the_session_later():
    network = EntryNetwork(20)
    session_id = network.open_session([OWNER, list_issuers(network)[0]])
    request = network.submit_input(OWNER, session_id)
    network.simulation.run_for(3)
    assert network.sum_counter("entry_rejections_unavailable") > 0
    for member in range(20):
        network.run_on_member(member, lambda entry: entry.open_session(network.sessions[session_id]))
    network.check_committed(request)
    assert network.sum_counter("entry_attempts") == 1


def test_certified_entry_is_registered_after_a_restart():
    network = EntryNetwork(9)
    session_id = open_ready_session(network)
    dropped = drop_type(network, OWNER, frames.Register)
    network.submit_input(OWNER, session_id)
    network.simulation.nodes[OWNER].max_commit_seconds = 0.2
    network.simulation.run_until(lambda: dropped, step_seconds=0.0005)
    network.simulation.restart(OWNER)
    assert get_state(network, session_id) is InputState.PENDING
    network.simulation.run_until(lambda: get_state(network, session_id) is InputState.COMMITTED)
    assert network.find_committed_version(OWNER, session_id) == dropped[0].entry.signed.version


def test_ended_call_is_never_certified_and_its_batch_continues_without_it():
    network = EntryNetwork(9)
    ended_id, other_id = open_ready_session(network), open_ready_session(network)
    shares, evidence = record_type(network, OWNER, frames.Share), record_type(network, OWNER, frames.Certify)
    ended, other = (network.submit_input(OWNER, session_id) for session_id in (ended_id, other_id))
    network.simulation.run_until(lambda: shares, step_seconds=0.0005)
    network.run_on_member(OWNER, lambda entry: ended.end_call())
    network.check_committed(other)
    assert len(shares[0][1].header.scope.session_ids) == 2
    assert {frame.header.scope.session_ids for _, frame in evidence} == {(other_id,)}
    assert (ended.results, get_state(network, ended_id)) == ([], InputState.NONE)


def test_frozen_session_is_closed_and_blocks_no_other_of_its_batch():
    network = EntryNetwork(9)
    frozen_id, open_id = network.open_session(), network.open_session()
    freeze_session(network, frozen_id)
    late, other = (network.submit_input(OWNER, session_id) for session_id in (frozen_id, open_id))
    network.check_committed(other)
    assert late.results == [WriteResult.CLOSED]
    network.simulation.run_until(lambda: network.has_lane_masks(frozen_id))


@pytest.mark.parametrize(
    ("end_session", "expected_result"),
    [(freeze_session, WriteResult.UNDECIDED), (EntryNetwork.finish_session, WriteResult.CLOSED)],
)
def test_session_that_ends_during_the_certification_is_pending_only_with_a_certificate(
    end_session, expected_result
):
    network = EntryNetwork(9)
    ended_id, open_id = open_ready_session(network), open_ready_session(network)
    evidence = record_type(network, OWNER, frames.Certify)
    late, other = (network.submit_input(OWNER, session_id) for session_id in (ended_id, open_id))
    network.simulation.run_until(lambda: evidence, step_seconds=0.0005)
    end_session(network, ended_id)
    network.check_committed(other)
    assert late.results == [expected_result]


def test_restored_owner_replaces_a_forgotten_version_only_in_a_manual_call():
    network = EntryNetwork(20)
    session_id, node = open_ready_session(network), network.simulation.nodes[OWNER]
    backup = dict(node.disk)
    for _ in range(3):
        network.check_committed(forgotten := network.submit_input(OWNER, session_id))
    network.simulation.crash(OWNER)
    node.disk = backup
    network.simulation.restart(OWNER)
    standing = network.submit_input(OWNER, session_id, Rank.STANDING)
    assert network.wait_for_results([standing]) == [WriteResult.SUPERSEDED]
    network.check_committed(forgotten)
    network.check_committed(network.withdraw_input(OWNER, session_id))


@pytest.mark.parametrize("loss", ["empty", "old", "damaged"])
def test_holder_that_lost_records_abstains_only_in_the_sessions_that_it_joined(loss):
    network = EntryNetwork(20)
    session_id, holder = open_ready_session(network), network.assignment.get_home_shard(OWNER).holders[-1]
    node = network.simulation.nodes[holder]
    backup = dict(node.disk)
    network.check_committed(network.submit_input(OWNER, session_id))
    network.simulation.run_for(2)
    network.simulation.crash(holder)
    damage = {key: DAMAGED_VALUE for key in node.disk if key.startswith("register/") and "/version/" in key}
    node.disk = {"empty": {}, "old": backup, "damaged": node.disk | damage}[loss]
    network.simulation.restart(holder)
    later_id = open_ready_session(network)
    receipts = record_type(network, holder, frames.Receipt)
    for key, state, promise_count in ((session_id, TableState.ABSTAINING, 0), (later_id, TableState.OPEN, 1)):
        network.check_committed(network.submit_input(OWNER, key))
        assert sum(receipt.reply is not None for _, receipt in receipts) == promise_count
        holders = network.get_component(holder).registers.holders.values()
        assert {item.get_registers(key).state for item in holders} == {state}


def test_holder_promises_nothing_before_its_witnesses_know_of_the_session():
    network = EntryNetwork(9)
    decode_frame = network.simulation.nodes[0].engine.decode_frame
    stop_dropping = network.simulation.drop_frames(
        lambda source, destination, data: type(decode_frame(data)).__name__ == "WitnessStore"
    )
    request = network.submit_input(OWNER, session_id := network.open_session())
    network.simulation.run_for(5)
    assert (request.results, get_state(network, session_id)) == ([], InputState.NONE)
    stop_dropping()
    network.check_committed(request)


def run_random_faults(seed, member_count, step_count=40):
    """Check the latest acknowledged write of each register, and that each call ends once faults stop."""
    network = EntryNetwork(member_count, seed, outbound_only_share=0.25 * (seed % 3 == 0))
    simulation, generator, members = network.simulation, random.Random(seed), range(member_count)
    session_ids, requests, latest = [network.open_session() for _ in range(2)], [], {}
    for _ in range(step_count):
        owner, session_id = generator.choice([0, 1, member_count - 1]), generator.choice(session_ids)
        if owner in simulation.list_live_members():
            write = generator.choice([network.submit_input] * 3 + [network.withdraw_input])
            latest[owner, session_id] = write(owner, session_id)
            requests.append(latest[owner, session_id])
        simulation.run_for(generator.choice([0.003, 0.01, 0.02, 0.3]))
        member, peer = generator.sample(members, 2)
        fault = generator.choice(["pause", "resume", "restart", "link", "link", "partition", "heal", "heal"])
        if fault == "link":
            simulation.reset_link(owner, member if peer == owner else peer)
        elif fault == "partition":
            simulation.partition([member, peer], members, one_way=generator.random() < 0.5)
        elif fault == "heal":
            simulation.heal()
        else:
            getattr(simulation, fault)(member)
        if fault == "restart":
            requests = [request for request in requests if request.member != member]
    simulation.heal()
    for member in members:
        simulation.resume(member)
    network.wait_for_results(requests, 120)
    for request in requests:
        is_replaced = request is not latest[request.member, request.session_id]
        assert request.results == [WriteResult.COMMITTED] or (
            is_replaced and request.results == [WriteResult.SUPERSEDED]
        )
    network.check_committed(*(request for request in latest.values() if request.results))
    simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    assert network.sum_counter("protocol_violations") == 0


@pytest.mark.parametrize("seed", range(10))
def test_random_faults(seed):
    run_random_faults(seed, (9, 20)[seed % 2])


def test_receipts_are_repeated_after_a_loss_that_only_one_end_sees():
    network = EntryNetwork(9)
    session_id, lost = open_ready_session(network), []
    decode_frame = network.simulation.nodes[0].engine.decode_frame

    def lose_first_receipt(source, destination, data):
        if destination != OWNER or source in lost or not isinstance(decode_frame(data), frames.Receipt):
            return False
        lost.append(source)
        network.get_component(source).handle_link_loss(OWNER)
        return True

    network.simulation.drop_frames(lose_first_receipt)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert len(lost) == 8


def test_correction_becomes_pending_behind_a_call_without_a_write_quorum():
    network = EntryNetwork(9)
    session_id, registers = open_ready_session(network), record_type(network, OWNER, frames.Register)
    for holder in (2, 3, 4, 5):
        drop_type(network, holder, frames.RegisterReply)
    first = network.submit_input(OWNER, session_id)
    network.simulation.run_until(lambda: registers)
    network.submit_input(OWNER, session_id)
    assert network.wait_for_results([first]) == [WriteResult.SUPERSEDED]
    network.simulation.run_until(lambda: registers[-1][1].entry.signed.number == 2)


def test_slowest_supported_uplinks_cause_no_further_dealers_or_attempts(monkeypatch):
    bytes_per_second = 50_000
    monkeypatch.setattr("peermean.protocol.core.timeouts.MIN_UPLINK_BYTES_PER_SECOND", bytes_per_second)
    network = EntryNetwork(40, lane_count=1000, uplink_bits_per_second=8 * bytes_per_second)
    session_id = network.open_session()
    network.simulation.run_for(20)
    assert network.sum_counter("entry_dealt_lane_masks") <= GROUP_SIZE * len(network.assignment.shards)
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    network.simulation.run_for(20)
    network.check_committed(*(network.submit_input(member, session_id) for member in range(12)))
    assert network.sum_counter("entry_failed_issuers") == 0
