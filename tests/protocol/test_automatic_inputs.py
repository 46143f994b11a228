"""An automatic input ranks below every request of the owner."""

import msgspec
import pytest

from peermean.errors import ConflictError
from peermean.protocol.sessions.period_locks import PeriodLock
from tests.protocol.test_exposure import Member, generate_costs


@pytest.mark.parametrize("change", ["submission", "withdrawal", "restore"])
def test_automatic_input_replaces_only_an_automatic_one(change):
    member = Member()
    record = member.create_record()
    for seed in (0, 1, 0):
        assert member.submit_costs(generate_costs(seed), record, is_standing=True).used_count == 1
        record.has_input, member.store = True, member.open_store()
    if change == "submission":
        member.submit_costs(generate_costs(0), record)
    elif change == "withdrawal":
        member.store.withdraw_submission(record)
        record.has_input = False
    else:
        member.store.discard_stale_submission(record, stays_readable=True)
    member.store = member.open_store()
    with pytest.raises(ConflictError, match="cannot replace a manual submission"):
        member.submit_costs(generate_costs(2), record, is_standing=True)


@pytest.mark.parametrize("is_standing", [False, True])
def test_lock_of_release_0_4_0_has_the_origin_of_its_charge(is_standing):
    member = Member()
    member.submit_costs(generate_costs(0), record := member.create_record(), is_standing=is_standing)
    released_fields = msgspec.structs.astuple(member.store.locks.get_lock(record))[:5]
    lock = msgspec.msgpack.decode(msgspec.msgpack.encode(released_fields), type=PeriodLock)
    assert lock.is_automatic == is_standing
