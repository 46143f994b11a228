"""A replaced disk or a running copy neither changes what is counted nor counts a period twice."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.testing.input_call import start_input_call
from peermean.testing.scenario import FreightSession
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import MEMBER, create_simulation, set_commit_latency
from tests.protocol.test_concurrent_copies import create_copy
from tests.protocol.transfer_support import create_announcement_reply, inject_frames

MEMBER_COUNT = 32


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_member_among_neighbors_that_missed_the_result_changes_nothing(is_disk_empty):
    simulation = create_simulation(MEMBER_COUNT)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(1)
    disk = {} if is_disk_empty else dict(simulation.nodes[MEMBER].disk)
    uninformed = sorted(simulation.roster.neighbors[MEMBER])[-6:]
    informed = set(range(MEMBER_COUNT)) - {MEMBER, *uninformed}
    simulation.partition(uninformed, informed | {MEMBER})
    session.close()
    assert MEMBER in session.list_counted(session.wait_for_result([0]))
    replace_disk(simulation, MEMBER, disk)
    simulation._blocked_links.clear()
    simulation.partition([MEMBER, *uninformed], informed)
    simulation.run_until(lambda: simulation.nodes[MEMBER].engine.owner.accepts_submissions)
    withdrawal = simulation.start_withdrawal(MEMBER, session.id)
    simulation.run_for(5)
    simulation.heal()
    simulation.wait_until_final(session.id, [MEMBER])
    simulation.run_until(lambda: withdrawal.has_ended)
    assert not withdrawal.is_acknowledged
    with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
        simulation.submit(MEMBER, second_id, session.market.get_submission(MEMBER))


def test_input_that_a_running_copy_has_withdrawn_is_not_counted():
    simulation = create_simulation(MEMBER_COUNT)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(3)
    simulation.pause(MEMBER)
    (copy := create_copy(simulation, MEMBER)).start()
    simulation.run_until(lambda: copy.engine.owner.is_ready)
    withdraw = partial(copy.engine.owner.withdraw_input, session.id)
    simulation.wait_for_acknowledgement(start_input_call(copy, session.id, withdraw))
    copy.host = None
    simulation.partition([MEMBER], simulation.roster.neighbors[MEMBER][:6])
    simulation.resume(MEMBER)
    simulation.run_for(10)
    session.close()
    assert MEMBER not in session.list_counted(session.wait_for_result([0]))


def test_withdrawal_after_a_restart_is_acknowledged_although_other_members_have_left():
    simulation = create_simulation(MEMBER_COUNT)
    session, neighbors = FreightSession(simulation, dense=True), simulation.roster.neighbors
    for member in sorted(set(neighbors[neighbors[MEMBER][0]]) - {MEMBER, *neighbors[MEMBER]})[:3]:
        simulation.crash(member)
    simulation.run_for(5)
    simulation.restart(MEMBER)
    simulation.run_until(lambda: simulation.nodes[MEMBER].engine.owner.accepts_submissions)
    simulation.withdraw(MEMBER, session.id)


def test_fork_with_a_consumed_sequence_number_does_not_lock_its_period():
    simulation = create_simulation()
    first, second = (FreightSession(simulation, number, dense=True) for number in range(2))
    for member in range(1, 12):
        inject_frames(simulation, 0, member, create_announcement_reply(simulation, 0, second.spec))
    for session in (first, second):
        session.close()
        assert len(session.wait_for_result(range(12)).counted) == 12


def test_first_of_two_overlapping_withdrawals_is_acknowledged_with_a_free_period():
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(1)
    for member in range(12):
        set_commit_latency(simulation, member, 0.1)
    withdrawal = simulation.start_withdrawal(MEMBER, session.id)
    simulation.run_for(0.05)
    assert not withdrawal.has_ended
    simulation.start_withdrawal(MEMBER, session.id)
    simulation.wait_for_acknowledgement(withdrawal)
    simulation.submit(MEMBER, second_id, session.market.get_submission(MEMBER))
    with pytest.raises(ConflictError, match=f"already have a submission in session {second_id}"):
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
