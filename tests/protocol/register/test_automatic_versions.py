"""A standing submission gets above an abandoned manual attempt, and never above a committed one."""

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import ConflictError
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from tests.protocol.register.support import FIRST, SECOND, WriterNode, close_session, create_shard


def abandon_manual_attempt(writer, holders):
    attempt = writer.begin_write()
    writer.send_request(attempt.signed, holders)
    writer.core.detach_call(attempt)


def test_standing_submissions_follow_an_abandoned_attempt_until_a_manual_one_is_certified():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    writer.run_write(holders, holders, rank=Rank.STANDING)
    abandon_manual_attempt(writer, holders)
    for _ in range(2):
        for node in (writer, *holders):
            node.restart_process()
        writer.results.clear()
        attempt = writer.run_write(holders, holders, rank=Rank.STANDING)
        assert writer.results == {FIRST: WriteResult.COMMITTED}
    writer.run_write(holders, [])
    with pytest.raises(ConflictError):
        writer.begin_write(rank=Rank.STANDING)
    assert close_session(shard, holders, holders[0]) == attempt.signed.version


@pytest.mark.parametrize("rank", [Rank.MIGRATED, Rank.MANUAL])
def test_standing_submission_of_another_disk_replaces_no_committed_withdrawal(rank):
    shard, holders = create_shard()
    withdrawal = WriterNode(shard).run_write(holders[:45], holders[:45], rank=rank, is_withdrawal=True)
    writer = WriterNode(shard)
    for _ in range(2):
        abandon_manual_attempt(writer, [])
    _, cheaters = create_shard(range(16))
    attempt = writer.run_write(cheaters + holders[45:] + holders[16:45], holders, rank=Rank.STANDING)
    assert attempt.signed.version > withdrawal.signed.version
    assert writer.results == {FIRST: WriteResult.SUPERSEDED}
    assert close_session(shard, holders, holders[0]) == withdrawal.signed.version


def test_other_session_keeps_the_standing_rank():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    abandon_manual_attempt(writer, holders)
    assert writer.begin_write((SECOND,), Rank.STANDING).rank is Rank.STANDING


def test_signature_covers_is_automatic():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    abandon_manual_attempt(writer, holders)
    signed = writer.begin_write(rank=Rank.STANDING).signed
    with pytest.raises(ProtocolViolationError, match="signature"):
        holders[0].handle_request(replace(signed, is_automatic=False))
