"""Scenarios of one member and its 64 holders, from the first request to the snapshot."""

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError, LimitExceededError
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.records import LocalUsageError
from peermean.protocol.register.replies import Phase, Reply, Verdict
from peermean.protocol.register.versions import MAX_VERSION_NUMBER, NO_VERSION, Rank
from tests.protocol.register.support import (
    FIRST,
    MEMBER,
    SECOND,
    WriterNode,
    close_session,
    create_entry,
    create_shard,
)


def test_input_commits_at_45_answers_and_one_of_them_carries_it_into_the_snapshot():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    attempt = writer.begin_write()
    writer.send_request(attempt.signed, holders[:35] * 2)
    with pytest.raises(LocalUsageError, match="read quorum"):
        writer.certify_attempt(attempt)
    writer.send_request(attempt.signed, holders[35:36])
    assert writer.get_state() == "none"
    writer.certify_attempt(attempt)
    writer.send_request(attempt.signed, holders)  # Late promises are no acknowledgements.
    writer.send_request(attempt.entry, holders[:44] * 2)
    assert (writer.get_state(), writer.results) == ("pending", {})
    writer.send_request(attempt.entry, holders[44:45])
    assert (writer.get_state(), writer.results) == ("committed", {FIRST: WriteResult.COMMITTED})

    _, cheaters = create_shard(range(16))  # They report empty tables.
    assert close_session(shard, cheaters + holders[44:], holders[63]) == attempt.signed.version


def test_quorums_count_share_indexes():
    shard, holders = create_shard([index % 9 for index in range(64)])  # Holder 0 has 8, the others 7.
    writer = WriterNode(shard)
    attempt = writer.run_write(holders[:5], holders[:6])
    assert (writer.get_state(), attempt.list_unanswered_holders()) == ("pending", [6, 7, 8])
    writer.send_request(attempt.entry, holders[6:7])
    assert writer.get_state() == "committed"
    with pytest.raises(LocalUsageError, match="only 35 share indexes"):
        close_session(shard, holders[4:], holders[8])
    assert close_session(shard, holders[:5], holders[8]) == attempt.signed.version


def test_live_call_on_an_empty_disk_goes_above_the_shown_version():
    shard, holders = create_shard()
    original = WriterNode(shard)
    for _ in range(3):
        original.run_write(holders, holders)
    writer = WriterNode(shard)
    writer.run_write(holders, holders, is_withdrawal=True)
    assert writer.results[FIRST] is WriteResult.RETRY
    attempt = writer.run_write(holders, holders, is_withdrawal=True)
    assert (attempt.number, writer.results[FIRST], writer.get_state()) == (4, WriteResult.COMMITTED, "none")
    assert close_session(shard, holders[:36], holders[63]).is_withdrawal


def test_restored_pending_input_does_not_replace_a_withdrawal():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    writer.run_write(holders, [])
    restored = WriterNode(shard, writer.disk)
    writer.run_write(holders[:45], holders[:45], is_withdrawal=True)
    [attempt] = restored.core.attempts
    restored.send_request(attempt.entry, holders[::-1])
    assert (restored.results[FIRST], restored.get_state()) == (WriteResult.UNDECIDED, "pending")
    restored.restart_process()
    assert restored.core.attempts == []
    assert restored.core.get_input(FIRST).is_superseded
    assert close_session(shard, holders[28:], holders[63]).is_withdrawal


def test_pending_input_commits_after_a_restart_although_a_few_show_an_abandoned_version():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    writer.run_write(holders, [])
    writer.run_write(holders[:16], [])
    writer.restart_process()
    [attempt] = writer.core.attempts
    writer.send_request(attempt.entry, holders)
    assert (attempt.number, writer.get_state()) == (1, "committed")
    assert not writer.core.get_input(FIRST).is_superseded


@pytest.mark.parametrize("key_generation", [0, 1])
@pytest.mark.parametrize("rank", [Rank.STANDING, Rank.MIGRATED])
def test_automatic_writer_never_replaces_a_withdrawal(rank, key_generation):
    shard, holders = create_shard()
    original = WriterNode(shard)
    original.run_write(holders, holders, is_withdrawal=True)
    writer = WriterNode(shard, key_generation=key_generation)
    writer.run_write(holders, holders, rank=rank)
    assert writer.results[FIRST] is WriteResult.SUPERSEDED
    writer.restart_process()
    for node in (original, writer):
        with pytest.raises(ConflictError, match="only a manual submission"):
            node.begin_write(rank=rank)


def test_new_key_replaces_the_last_version_of_a_stolen_one():
    shard, holders = create_shard()
    for holder in holders:
        holder.handle_request(create_entry(MAX_VERSION_NUMBER))
    old_writer = WriterNode(shard)
    old_writer.run_write(holders, holders)
    with pytest.raises(LimitExceededError):
        old_writer.begin_write()
    attempt = WriterNode(shard, key_generation=1).run_write(holders, holders)
    old_writer = WriterNode(shard)
    old_writer.run_write(holders, holders)
    with pytest.raises(ConflictError, match="newer key"):
        old_writer.begin_write()
    assert close_session(shard, holders[:36], holders[63]) == attempt.signed.version


def test_repair_does_not_let_a_lower_version_commit_under_a_certified_one():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    attempt = writer.run_write(holders, [])
    writer.core.detach_call(attempt)
    for holder in holders[:20]:
        holder.handle_request(create_entry(5).signed)
        holder.adopt_entry(attempt.entry)
        assert holder.get_registered() == attempt.signed.version
    writer.send_request(attempt.entry, holders)
    assert writer.results[FIRST] is WriteResult.UNDECIDED


def test_first_phase_ends_with_its_call():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    attempt = writer.begin_write(is_withdrawal=True)
    writer.core.detach_call(attempt)
    writer.send_request(attempt.signed, holders)
    with pytest.raises(LocalUsageError):
        writer.certify_attempt(attempt)


def test_later_call_ends_the_first_phase_of_an_earlier_one():
    shard, _ = create_shard()
    writer = WriterNode(shard)
    writer.begin_write((FIRST, SECOND))
    later = writer.begin_write()
    assert writer.results == {FIRST: WriteResult.SUPERSEDED, SECOND: WriteResult.RETRY}
    assert writer.core.attempts == [later]


@pytest.mark.parametrize(
    ("is_pending", "expected"), [(False, WriteResult.CLOSED), (True, WriteResult.UNDECIDED)]
)
def test_closed_is_answered_only_if_nothing_is_pending(is_pending, expected):
    shard, holders = create_shard()
    writer = WriterNode(shard)
    if is_pending:
        writer.run_write(holders, [])
    for holder in holders[:29]:
        holder.freeze_sessions([FIRST])
    attempt = writer.run_write(holders[:28], [], session_ids=(FIRST, SECOND))
    assert writer.results == {}
    writer.send_request(attempt.signed, holders[28:29])
    assert writer.results == {FIRST: expected, SECOND: WriteResult.RETRY}


def test_sessions_of_one_entry_commit_separately_and_leave_no_record():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    attempt = writer.run_write(holders, [], session_ids=(FIRST, SECOND))
    assert close_session(shard, holders[:36], holders[63]) == NO_VERSION
    writer.send_request(attempt.entry, holders)
    assert writer.results == {FIRST: WriteResult.UNDECIDED, SECOND: WriteResult.COMMITTED}
    for holder in holders:
        holder.disk.apply_writes(holder.core.finish_session(FIRST))
        holder.restart_process()
    assert close_session(shard, holders[:36], holders[63], SECOND) == attempt.signed.version
    for session_id in (FIRST, SECOND):
        writer.apply_effects(writer.core.finish_session(session_id))
    holders[0].disk.apply_writes(holders[0].core.finish_session(SECOND))
    assert not holders[0].handle_request(attempt.entry).is_accepted
    assert writer.disk == holders[0].disk == {}


@pytest.mark.parametrize(
    ("sender", "verdict_count", "shown", "message"),
    [
        (64, 1, (), "holds no share index"),
        (0, 2, (), "does not match"),
        (0, 1, (create_entry(2).signed,) * 2, "does not match"),
        (0, 1, (replace(create_entry(2).signed, number=9),), "lacks the signature"),
        (0, 1, (create_entry(9, member=MEMBER + 1).signed,), "no higher version"),
        (0, 1, (create_entry(9, rank=Rank.STANDING).signed,), "no higher version"),
    ],
)
def test_writer_rejects_a_false_reply(sender, verdict_count, shown, message):
    writer = WriterNode(create_shard()[0])
    attempt = writer.begin_write()
    reply = Reply(Phase.PREPARE, attempt.signed.version.digest, (Verdict.SUPERSEDED,) * verdict_count, shown)
    with pytest.raises(ProtocolViolationError, match=message):
        writer.core.handle_reply(sender, reply)
    assert writer.core.attempts == [attempt]


def test_new_key_on_the_same_disk_has_its_own_numbers_and_budget():
    shard, holders = create_shard([0] * 64)
    for number in range(MAX_VERSION_NUMBER - BUDGET_VERSION_COUNT, MAX_VERSION_NUMBER):
        holders[0].handle_request(create_entry(number).signed)
    writer = WriterNode(shard)
    for _ in range(2):
        attempt = writer.run_write(holders, holders)
    assert (attempt.number, writer.results[FIRST]) == (MAX_VERSION_NUMBER, WriteResult.OVER_BUDGET)
    rotated = WriterNode(shard, writer.disk, key_generation=1)
    rotated.run_write(holders, holders)
    assert rotated.get_state() == "committed"


@pytest.mark.parametrize(
    ("is_pending", "expected"), [(False, WriteResult.UNAVAILABLE), (True, WriteResult.UNDECIDED)]
)
def test_cheaters_cannot_feign_a_close_or_fail_a_pending_input(is_pending, expected):
    shard, holders = create_shard()
    writer = WriterNode(shard)
    if is_pending:
        writer.run_write(holders, [])
    for holder in holders[:16]:
        holder.freeze_sessions([FIRST])
    for holder in holders[16:29]:
        holder.disk.apply_writes(holder.core.abstain_from_sessions([FIRST]))
    writer.run_write(holders, [])
    assert writer.results == {FIRST: expected}


@pytest.mark.parametrize("allows_repeat", [False, True])
def test_consent_to_a_repeat_is_signed_and_reaches_the_snapshot(allows_repeat):
    shard, holders = create_shard()
    writer = WriterNode(shard)
    attempt, _ = writer.core.begin_attempt([FIRST], Rank.MANUAL)
    signed = writer.core.sign_version(attempt, bytes(32), allows_repeat=allows_repeat)
    with pytest.raises(ProtocolViolationError, match="lacks the signature"):
        holders[0].handle_request(replace(signed, allows_repeat=not allows_repeat))
    writer.send_request(signed, holders)
    writer.certify_attempt(attempt)
    writer.send_request(attempt.entry, holders[:45])
    assert close_session(shard, holders[:36], holders[63]).allows_repeat == allows_repeat
    _, repeat_mask = holders[0].core.get_registers(FIRST).get_table().compute_input_masks()
    assert repeat_mask.nonzero()[0].tolist() == [0] * allows_repeat
