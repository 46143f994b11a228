"""What a member may do while a session's cancellation or result lacks a quorum."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.core.frames import Close, encode
from peermean.protocol.sessions.announcement import sign_close
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.transfer_support import inject_frames

MEMBER = 5
MEMBERS = range(12)
ABSENT_MEMBERS = range(7, 12)


def call_owner(session, member, method_name):
    node = session.simulation.nodes[member]
    node.execute(node.host, partial(getattr(node.engine.owner, method_name), session.id))


def cancel_without_quorum(is_closed):
    """Return the cancelled session, and a function that submits to a second one of its period."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(5)
    for member in ABSENT_MEMBERS:
        simulation.pause(member)
    if is_closed:
        session.close()
        simulation.run_for(5)
    call_owner(session, 0, "cancel_session")
    simulation.run_for(30)
    assert simulation.nodes[MEMBER].engine.owner.get_status(session.id).is_cancellation_pending
    return session, partial(simulation.submit, MEMBER, second_id, session.market.get_submission(MEMBER))


def test_withdrawal_without_a_write_quorum_keeps_the_period_until_the_cancellation_is_decided():
    session, submit_to_second = cancel_without_quorum(is_closed=False)
    simulation = session.simulation
    with pytest.raises(UnavailableError):
        simulation.withdraw(MEMBER, session.id)
    with pytest.raises(ConflictError, match="already have a submission"):
        submit_to_second()
    for member in ABSENT_MEMBERS:
        simulation.resume(member)
    simulation.wait_until_final(session.id, MEMBERS)
    submit_to_second()


def test_input_stays_locked_once_it_is_dealt():
    session, submit_to_second = cancel_without_quorum(is_closed=True)
    with pytest.raises(ConflictError, match="is closed"):
        call_owner(session, MEMBER, "withdraw_input")
    with pytest.raises(ConflictError, match="already have a submission"):
        submit_to_second()


def test_withdrawn_input_is_not_counted_if_the_result_wins_over_the_cancellation():
    """A cheating organizer signs both, and only `MEMBER` gets the cancellation."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    cancellation = sign_close(simulation.identities[0], Close(bytes.fromhex(session.id), True))
    simulation.drop_frames(lambda _, __, data: data == encode(cancellation))
    inject_frames(simulation, 0, MEMBER, cancellation)
    simulation.withdraw(MEMBER, session.id)
    session.close()
    assert session.list_counted(session.wait_for_result(MEMBERS)) == [
        item for item in MEMBERS if item != MEMBER
    ]


@pytest.mark.parametrize("is_closed", [True, False])
def test_cancellation_without_a_quorum_is_reported_as_delayed(is_closed):
    session, _ = cancel_without_quorum(is_closed)
    assert session.simulation.get_status(MEMBER, session.id) == "delayed"
