"""A node reports a conflict only if it knows the session's verdict, because clients do not retry a 409."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.core.frames import OutcomeRequest, encode
from peermean.testing.scenario import FreightSession
from tests.faults.test_pending_cancellation import call_owner
from tests.protocol.test_lost_disk_catch_up import restart_with_empty_disk
from tests.protocol.transfer_support import (
    MEMBERS,
    create_announcement_reply,
    create_simulation,
    create_spec,
    inject_frames,
)

ORGANIZER = 0
MEMBER = 6


def restart_without_outcome(session, member):
    """Replace the disk, and return the function that lets `member` fetch the outcome of `session`."""
    simulation, request = session.simulation, encode(OutcomeRequest(bytes.fromhex(session.id)))
    stop_dropping = simulation.drop_frames(lambda source, _, data: source == member and data == request)
    restart_with_empty_disk(simulation, member)
    simulation.run_for(20)
    return stop_dropping


def finish_session(session, method_name):
    call_owner(session, ORGANIZER, method_name)
    session.simulation.wait_until_final(session.id, MEMBERS)


@pytest.mark.parametrize("method_name", ["cancel_session", "close_session"])
def test_cancellation_awaits_the_verdict_of_a_skipped_slot(method_name):
    simulation = create_simulation()
    finish_session(session := FreightSession(simulation, dense=True), method_name)
    finish_session(FreightSession(simulation, 1, dense=True), "close_session")
    stop_dropping = restart_without_outcome(session, ORGANIZER)
    with pytest.raises(UnavailableError):
        call_owner(session, ORGANIZER, "cancel_session")
    stop_dropping()
    simulation.wait_until_final(session.id, MEMBERS)
    if method_name == "cancel_session":
        call_owner(session, ORGANIZER, "cancel_session")
    else:
        with pytest.raises(ConflictError, match="has begun to open its sums"):
            call_owner(session, ORGANIZER, "cancel_session")


def test_open_session_is_not_reported_as_closed_while_its_fork_runs():
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    inject_frames(simulation, ORGANIZER, MEMBER, create_announcement_reply(simulation, 0, create_spec(0)))
    simulation.run_for(5)
    node = simulation.nodes[MEMBER]
    (fork_id,) = {status.id for status in node.engine.owner.list_sessions()} - {session.id}
    session.close()
    simulation.run_until(lambda: node.engine.chain.find_slot(bytes.fromhex(session.id)), 30, 0.001)
    assert simulation.get_status(MEMBER, session.id) == "running"
    assert simulation.get_status(MEMBER, fork_id) == "open"
    node.execute(node.host, partial(node.engine.owner.withdraw_input, fork_id))
    with pytest.raises(ConflictError, match="is closed, so"):
        call_owner(session, MEMBER, "withdraw_input")
    session.wait_for_result(MEMBERS)
    assert node.engine.owner.is_withdrawn(fork_id)


def test_refusal_in_the_slot_of_a_lost_disk_does_not_lock_the_period():
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True, submitters=[])
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.submit(ORGANIZER, second_id, session.market.get_submission(ORGANIZER))  # It is admitted now.
    finish_session(session, "cancel_session")
    restart_without_outcome(session, MEMBER)
    assert simulation.get_status(MEMBER, session.id) != "refused"
    simulation.submit(MEMBER, second_id, session.market.get_submission(MEMBER))
    assert simulation.nodes[MEMBER].engine.owner.get_status(second_id).has_input
