"""A cancellation just before `closes_at` delays no other session."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    create_simulation,
    wait_for_exclusions,
)
from tests.protocol.chain_support import get_coordinator


@pytest.mark.parametrize("lead_seconds", [5, 0.03])
def test_cancellation_before_closes_at_delays_no_session_of_another_organizer(lead_seconds):
    simulation, close_seconds = create_simulation(organizer_count=2), 20
    closes_at = UNIX_EPOCH_SECONDS + close_seconds
    session = FreightSession(simulation, dense=True, closes_at=closes_at)
    cancelled_session = FreightSession(simulation, 1, submitters=(), organizer=1, closes_at=closes_at)
    simulation.nodes[get_coordinator(simulation)].clock_skew_seconds = 0.05
    simulation.run_for(close_seconds - lead_seconds - simulation.now_seconds)
    node = simulation.nodes[cancelled_session.organizer]
    node.execute(node.host, lambda: node.engine.owner.cancel_session(cancelled_session.id))
    wait_for_exclusions(session)
    assert simulation.now_seconds - close_seconds < 1
