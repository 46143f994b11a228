"""Budgets and bounds against a member that floods."""

import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.protocol.entry import frames, offset_server, verifier
from peermean.protocol.entry.floor_rounds import FloorRounds
from peermean.protocol.entry.guard import MAX_REQUESTS_PER_SECOND, MAX_VIOLATIONS_PER_WINDOW, WINDOW_SECONDS
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.issuer import MAX_MASKS_PER_OWNER
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.entry.store import LANE_MASK_BUDGET_COUNT
from peermean.protocol.register import budget
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import (
    OWNER,
    alter_type,
    drop_type,
    list_issuers,
    list_reasons,
    open_ready_session,
    record_type,
)


def count_stored_sharings(network, session_id, role):
    stores = (network.get_component(member).shares for member in range(network.roster.member_count))
    return max(sum(key.role is role for key in store.list_sharings(session_id)) for store in stores)


def restart_all_members(network):
    network.simulation.run_for(2)
    for member in range(network.roster.member_count):
        network.simulation.restart(member)


def test_budget_survives_a_restart_and_blocks_no_withdrawal_member_or_session(monkeypatch):
    monkeypatch.setattr(FloorRounds, "request_attempt", lambda *_: True)  # The owner proves no floor.
    network = EntryNetwork(9)
    session_id, other_id = open_ready_session(network), open_ready_session(network)
    for _ in range(budget.BUDGET_VERSION_COUNT):
        assert network.wait_for_results([network.submit_input(OWNER, session_id)]) == [WriteResult.COMMITTED]
    restart_all_members(network)
    assert network.wait_for_results([network.submit_input(OWNER, session_id)]) == [WriteResult.OVER_BUDGET]
    network.simulation.run_for(1)
    assert "the owner has 80 sharings in a session" in list_reasons(network, list_issuers(network)[0])
    for role in (Role.INPUT, Role.MASK):
        assert count_stored_sharings(network, session_id, role) == budget.BUDGET_VERSION_COUNT
    network.check_committed(
        network.withdraw_input(OWNER, session_id),
        network.submit_input(OWNER, other_id),
        network.submit_input(2, session_id),
    )


def test_budget_limits_verifiers_and_pushes_but_not_the_repair(monkeypatch):
    monkeypatch.setattr("peermean.protocol.entry.store.BUDGET_VERSION_COUNT", 2)
    network = EntryNetwork(20)
    session_id, victim = open_ready_session(network), network.assignment.get_home_shard(OWNER).holders[-1]
    signatures = {member: record_type(network, member, frames.Signature) for member in range(20)}
    for _ in range(2):
        network.check_committed(network.submit_input(OWNER, session_id))
    withheld = alter_type(network, OWNER, frames.Share, lambda peer, frame: None if peer == victim else frame)
    monkeypatch.setattr("peermean.protocol.entry.store.BUDGET_VERSION_COUNT", 3)
    network.check_committed(network.submit_input(OWNER, session_id))
    monkeypatch.setattr("peermean.protocol.entry.store.BUDGET_VERSION_COUNT", 1)
    sharing_id = SharingId(withheld[0].header.digest, Role.INPUT)
    network.simulation.run_for(10)
    assert network.sum_counter("entry_rejections_over_budget") > 0
    assert len(network.collect_shares(session_id, sharing_id)) < SHARE_COUNT
    signer = next(
        member for member, sent in signatures.items() if sent and sent[-1][1].version_digest == sharing_id[0]
    )
    network.run_on_member(victim, lambda entry: entry.holder.request_shares(signer, [sharing_id]))
    network.simulation.run_until(lambda: len(network.collect_shares(session_id, sharing_id)) == SHARE_COUNT)
    for member in range(20):
        network.get_component(member).holder._check_budget = lambda header, role: None
    network.wait_for_results([network.submit_input(OWNER, session_id)])
    assert "the owner has too many stored offsets" in list_reasons(network)


def test_issuer_keeps_few_masks_and_issues_one_budget():
    network = EntryNetwork(9)
    session_id, issuer, entry = (
        open_ready_session(network),
        list_issuers(network)[0],
        network.get_component(OWNER),
    )
    offers, scope = (
        record_type(network, issuer, frames.MaskOffer),
        entry.context.create_scope((session_id,), issuer, 1),
    )
    for _ in range(200):
        entry.services.send_frame(issuer, frames.MaskRequest(entry.context.generate_seed(), scope))
    network.simulation.run_for(1)
    assert len(offers) == budget.BUDGET_VERSION_COUNT
    assert list_reasons(network) == {"80 masks were issued for a session"}
    masks = network.get_component(issuer).issuer._masks
    assert len(masks) == MAX_MASKS_PER_OWNER
    network.simulation.run_until(lambda: not masks, timeout_seconds=200, step_seconds=10)


def test_unpaired_evidence_evicts_only_that_of_its_owner(monkeypatch):
    monkeypatch.setattr(verifier, "MAX_PENDING_BYTES", 300_000)
    network = EntryNetwork(9)
    session_id = open_ready_session(network)
    alter_type(network, OWNER, frames.Challenge, lambda peer, frame: replace(frame, verifiers=()))
    for _ in range(15):
        flood = network.submit_input(OWNER, session_id)
        network.check_committed(network.submit_input(2, session_id))
        network.run_on_member(OWNER, lambda entry, flood=flood: flood.end_call())
        network.get_component(OWNER).submitter._operations.clear()
    assert network.sum_counter("entry_evicted_evidence") > 0
    assert network.sum_counter("entry_verifier_timeouts") == 0
    assert max(network.get_component(member).verifier.pending_bytes.total() for member in range(9)) <= 300_000


def test_repeated_invalid_shares_are_rejected_and_then_ignored_for_a_while():
    network = EntryNetwork(9)
    session_id, shares = open_ready_session(network), record_type(network, OWNER, frames.Share)
    network.check_committed(network.submit_input(OWNER, session_id))
    holder, share = next(item for item in shares if item[0] != OWNER)
    for _ in range(200):
        network.get_component(OWNER).channel.send_encrypted(holder, replace(share, joint_fingerprints=b""))
    network.check_committed(network.submit_input(2, session_id))
    assert network.sum_counter("entry_rejections_invalid") == MAX_VIOLATIONS_PER_WINDOW
    network.simulation.run_for(WINDOW_SECONDS)
    receipts = record_type(network, holder, frames.Receipt)
    network.get_component(OWNER).channel.send_encrypted(holder, share)
    network.simulation.run_until(lambda: receipts)


def test_offset_requests_get_a_bounded_answer_per_round(monkeypatch):
    monkeypatch.setattr(offset_server, "MAX_SERVED_LENGTH_PER_ROUND", 5000)
    network = EntryNetwork(9)
    session_id, holder = open_ready_session(network), 5
    drop_type(network, holder, frames.Receipt)
    evidence = record_type(network, OWNER, frames.Certify)
    network.check_committed(network.submit_input(OWNER, session_id))
    signer, frame = evidence[0]
    replies = record_type(network, signer, frames.OffsetReply)
    network.get_component(holder).holder.request_shares(
        signer, [SharingId(frame.header.digest, Role.INPUT)] * 640
    )
    network.simulation.run_for(0.1)
    assert 0 < len(replies) <= 20


@pytest.mark.parametrize(("fitting_count", "version_count"), [(100, 2), (30, 3)])
def test_batches_are_split_at_64_sessions_or_the_length_limit(monkeypatch, fitting_count, version_count):
    network = EntryNetwork(9)
    session_ids = [network.open_session() for _ in range(66)]
    max_length = fitting_count * network.get_component(OWNER).context.get_aligned_length(session_ids[0])
    monkeypatch.setattr("peermean.protocol.entry.submitter.MAX_BATCH_LENGTH", max_length)
    network.check_committed(*(network.submit_input(OWNER, session_id) for session_id in session_ids))
    assert network.sum_counter("entry_attempts") == version_count


def test_offsets_that_exceed_one_frame_reach_the_verifiers_in_several(monkeypatch):
    monkeypatch.setattr("peermean.protocol.entry.distribution.MAX_OFFSET_BYTES_PER_FRAME", 1)
    network = EntryNetwork(9)
    session_id, evidence = open_ready_session(network), record_type(network, OWNER, frames.Certify)
    drop_type(network, 5, frames.Receipt)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert (
        max(sum(bool(item.parts) for item in frame.evidence.offsets.values()) for _, frame in evidence) == 1
    )
    assert len({index for _, frame in evidence for index in frame.evidence.offsets}) > 1


def test_stalled_dealings_whose_calls_have_ended_block_no_submission():
    network = EntryNetwork(9)
    session_ids = [open_ready_session(network) for _ in range(MAX_MASKS_PER_OWNER + 1)]
    withheld = drop_type(network, list_issuers(network)[0], frames.Certify)
    for session_id in session_ids[:-1]:
        request = network.submit_input(OWNER, session_id)
        network.simulation.run_for(1.5)
        network.run_on_member(OWNER, lambda entry, request=request: request.end_call())
    assert len({frame.header.digest for frame in withheld}) == MAX_MASKS_PER_OWNER
    network.check_committed(network.submit_input(OWNER, session_ids[-1]))


def test_lane_mask_dealer_has_a_small_budget():
    network = EntryNetwork(9)
    session_id, dealer = open_ready_session(network), network.assignment.shards[0].holders[-1]

    def deal_lane_mask(entry):
        LaneDealing(
            entry.context, entry.distributions, entry.context.create_scope((session_id,), dealer, 1, 0)
        )

    holder = network.get_component(network.assignment.lane_mask_shard.holders[0])
    for _ in range(LANE_MASK_BUDGET_COUNT + 3):
        network.run_on_member(dealer, deal_lane_mask)
        network.simulation.run_for(0.1)
    sharing_ids = [
        key for key in holder.shares.list_sharings(session_id) if key.role is Role.UNPACKED_LANE_MASK
    ]
    scopes = [holder.shares.read_record(key).header.scope for key in sharing_ids]
    assert (
        sum((scope.owner, scope.masked_shard_index) == (dealer, 0) for scope in scopes)
        == LANE_MASK_BUDGET_COUNT
    )
    assert f"the owner has {LANE_MASK_BUDGET_COUNT} sharings in a session" in list_reasons(network, dealer)


def test_valid_duplicates_are_refused_above_a_rate_and_block_no_other_member():
    network = EntryNetwork(9)
    session_id, sent = open_ready_session(network), record_type(network, OWNER, frames.Register)
    network.check_committed(network.submit_input(OWNER, session_id))
    network.simulation.run_for(2)
    holder, frame = next(item for item in sent if item[0] != OWNER)
    replies = record_type(network, holder, frames.RegisterReply)
    for _ in range(2 * MAX_REQUESTS_PER_SECOND):
        network.run_on_member(OWNER, lambda entry: entry.services.send_frame(holder, frame))
    network.simulation.run_for(0.1)
    assert len(replies) == network.sum_counter("entry_throttled_requests") == MAX_REQUESTS_PER_SECOND
    network.check_committed(network.submit_input(holder, session_id), network.submit_input(OWNER, session_id))
