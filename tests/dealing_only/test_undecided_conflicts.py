"""A node reports a conflict only if it knows the session's verdict, because clients do not retry a 409."""

from functools import partial

import pytest

from peermean.errors import ConflictError
from peermean.testing.scenario import FreightSession
from tests.faults.test_pending_cancellation import call_owner
from tests.protocol.transfer_support import (
    MEMBERS,
    create_announcement_reply,
    create_simulation,
    create_spec,
    inject_frames,
)

pytestmark = pytest.mark.dealing_only

ORGANIZER = 0
MEMBER = 6


def test_open_session_is_not_reported_as_closed_while_its_fork_runs():
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    inject_frames(simulation, ORGANIZER, MEMBER, create_announcement_reply(simulation, 0, create_spec(0)))
    simulation.run_for(5)
    node = simulation.nodes[MEMBER]
    (fork_id,) = {status.id for status in node.engine.owner.list_sessions()} - {session.id}
    session.close()
    simulation.run_until(lambda: node.engine.lifecycle.chain.head.number > 0, 30, 0.001)
    assert simulation.get_status(MEMBER, session.id) == "running"
    assert simulation.get_status(MEMBER, fork_id) == "open"
    node.execute(node.host, partial(node.engine.owner.withdraw_input, fork_id))
    with pytest.raises(ConflictError, match="is closed, so"):
        call_owner(session, MEMBER, "withdraw_input")
    session.wait_for_result(MEMBERS)
    assert node.engine.owner.is_withdrawn(fork_id)
