"""One holder's checks, budgets and recovery."""

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.replies import Verdict
from peermean.protocol.register.versions import NO_VERSION, Entry
from tests.protocol.register.support import FIRST, MEMBER, SECOND, VERSION_BYTES, create_entry, create_shard

WITHDRAWAL = create_entry(1, is_withdrawal=True)


@pytest.fixture
def holder():
    return create_shard(range(1))[1][0]


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        (create_entry(0), "version number"),
        (create_entry(2**32), "version number"),
        (create_entry(1, generation=-1), "key_generation"),
        (create_entry(1, member=7), "another home shard"),
        (create_entry(1, ()), "0 sessions"),
        (create_entry(1, tuple(bytes([index]) * 32 for index in range(65))), "65 sessions"),
        (create_entry(1, (FIRST, FIRST)), "ascending"),
        (create_entry(1, (FIRST, b"\xff" * 33)), "32 bytes"),
        (Entry(replace(create_entry(1).signed, session_ids=(SECOND,)), b""), "lacks the signature"),
        (Entry(create_entry(1).signed, create_entry(2).certificate), "invalid certificate"),
        (Entry(create_entry(1).signed, bytes(1025)), "more than 1024 bytes"),
        (Entry(WITHDRAWAL.signed, WITHDRAWAL.signed.signature), "invalid certificate"),
    ],
)
def test_invalid_entry_is_rejected(holder, entry, message):
    with pytest.raises(ProtocolViolationError, match=message):
        holder.handle_request(entry)
    assert holder.core.get_registers(FIRST).retained == {}


def test_refusal_survives_a_restart_and_promises_no_session(holder):
    higher = create_entry(2).signed
    holder.handle_request(higher)
    holder.restart_process()
    reply = holder.handle_request(create_entry(1, (FIRST, SECOND)).signed)
    assert (reply.verdicts[0], reply.shown) == (Verdict.SUPERSEDED, (higher,))
    assert holder.core.get_registers(SECOND).get_promised(MEMBER) == NO_VERSION


def test_budget_admits_50_corrections_and_blocks_only_uncertified_inputs(holder):
    assert BUDGET_VERSION_COUNT > 51
    for number in range(1, BUDGET_VERSION_COUNT + 1):
        entry = create_entry(number)
        for request in (entry.signed, entry.signed, entry, entry.signed):
            assert holder.handle_request(request).is_accepted
    for _ in range(2):
        assert holder.handle_request(create_entry(100).signed).verdicts == (Verdict.OVER_BUDGET,)
        holder.restart_process()
    withdrawal = create_entry(101, is_withdrawal=True)
    others = (create_entry(1, (SECOND,)).signed, create_entry(1, member=MEMBER + 1).signed)
    for request in (create_entry(100), withdrawal.signed, withdrawal, *others):
        assert holder.handle_request(request).is_accepted
    assert holder.handle_request(create_entry(102).signed).verdicts == (Verdict.OVER_BUDGET,)


def test_oversized_share_is_over_budget(holder):
    writes, reply = holder.core.handle_prepare(create_entry(1).signed, [1000 * VERSION_BYTES])
    assert (writes, reply.verdicts) == ({}, (Verdict.OVER_BUDGET,))


def test_flood_of_withdrawals_leaves_two_records_per_session(holder):
    for number in range(1, 600):
        session_ids = [(FIRST,), (SECOND,), (FIRST, SECOND)][number % 3]
        entry = create_entry(number, session_ids, is_withdrawal=True)
        holder.handle_request(entry if number % 5 == 0 else entry.signed)
        holder.adopt_entry(create_entry(1, session_ids, is_withdrawal=True, nonce=number))
        if number == 300:
            holder.freeze_sessions([FIRST])
        assert len(holder.disk.list_keys(holder.core.key_prefix + "version/")) <= 4


def test_frozen_table_never_changes(holder):
    holder.handle_request(create_entry(1))
    report = holder.freeze_sessions([FIRST])
    holder.restart_process()
    assert holder.handle_request(create_entry(1)).is_accepted
    for request in (create_entry(1).signed, create_entry(2).signed, create_entry(2), create_entry(2)):
        assert holder.handle_request(request).verdicts == (Verdict.FROZEN,)
    holder.adopt_entry(create_entry(3, is_withdrawal=True))
    holder.restart_process()
    assert holder.core.build_report([FIRST, SECOND]) == report


def test_unconfirmed_or_abstaining_holder_accepts_and_reports_nothing(holder):
    entry = create_entry(1, (SECOND,))
    holder.restart_process(is_confirmed=False)
    assert holder.freeze_sessions([FIRST]) is None
    for request in (entry.signed, entry):
        assert holder.handle_request(request).verdicts == (Verdict.UNAVAILABLE,)
    holder.disk.apply_writes(holder.core.abstain_from_sessions([FIRST, SECOND]))
    holder.restart_process()
    for request in (entry.signed, entry):
        assert holder.handle_request(request).verdicts == (Verdict.ABSTAINING,)
    assert holder.freeze_sessions([FIRST, SECOND]) is None


def test_entry_that_precedes_one_of_its_sessions_is_registered_when_it_is_resent():
    _, [holder] = create_shard(range(1), session_ids=[FIRST])
    entry = create_entry(1, (FIRST, SECOND))
    assert holder.handle_request(entry).verdicts == (Verdict.ACCEPTED, Verdict.UNAVAILABLE)
    holder.disk.apply_writes(holder.core.open_session(SECOND, VERSION_BYTES))
    holder.restart_process()
    assert holder.core.get_registers(SECOND).retained == {}
    assert holder.handle_request(entry).is_accepted
    holder.restart_process()
    assert holder.get_registered(SECOND) == entry.signed.version
