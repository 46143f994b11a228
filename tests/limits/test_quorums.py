"""Absent members may have decided a session, so it needs a quorum. See docs/reliability.md#limits."""

import pytest

from peermean.testing.scenario import FreightSession
from tests.faults.test_pending_cancellation import call_owner
from tests.open_bugs.support import create_simulation
from tests.protocol.engine.support import MEMBERS


@pytest.mark.parametrize(("absent_count", "expected_status"), [(3, "refused"), (5, "delayed")])
def test_cancellation_needs_a_quorum(absent_count, expected_status):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    for member in MEMBERS[-absent_count:]:
        simulation.crash(member)
    call_owner(session, 0, "cancel_session")
    simulation.run_for(60)
    assert simulation.get_status(0, session.id) == expected_status
