"""A session is refused if, and only if, it has too few inputs."""

from functools import partial

import pytest

from peermean.membership.policy import Policy
from peermean.testing import simulator
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    pause_member,
    wait_for_status,
)
from tests.protocol.chain_support import get_coordinator

SUBMITTERS = range(1, 6)
"""Exactly `minimum_inputs` members."""


@pytest.mark.parametrize("minimum_inputs", [10, 11])
def test_session_is_refused_if_absent_members_cannot_make_up_the_shortfall(monkeypatch, minimum_inputs):
    monkeypatch.setattr(simulator, "Policy", partial(Policy, minimum_inputs=minimum_inputs))
    monkeypatch.setattr(simulator, "create_members", simulator.create_members.__wrapped__)  # No cache.
    simulation = create_simulation(12)
    session = FreightSession(simulation, submitters=range(3))
    for member in (10, 11):
        simulation.crash(member)
    session.close()
    assert wait_for_status(session, timeout_seconds=100).status == "refused"


@pytest.mark.parametrize("pause_count", [2, 5])
def test_session_with_enough_inputs_survives_consecutive_short_absences(pause_count):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=SUBMITTERS)
    session.close()
    for member in SUBMITTERS[:pause_count]:
        pause_member(simulation, member, 20)
        simulation.run_for(19)
    assert wait_for_status(session).status == "done"


@pytest.mark.parametrize(("input_count", "expected_status"), [(11, "done"), (10, "refused")])
def test_minimum_counts_absent_submitters_and_binds_the_coordinator(
    monkeypatch, input_count, expected_status
):
    monkeypatch.setattr(simulator, "Policy", partial(Policy, minimum_inputs=11))
    monkeypatch.setattr(simulator, "create_members", simulator.create_members.__wrapped__)  # No cache.
    simulation = create_simulation(12)
    session, coordinator = (
        FreightSession(simulation, submitters=range(input_count)),
        get_coordinator(simulation),
    )
    state = simulation.nodes[coordinator].engine.chain.sessions.states[bytes.fromhex(session.id)]
    state.terms = state.terms._replace(min_input_count=1)
    observer, *absent_members = [member for member in range(1, 12) if member != coordinator][:3]
    for member in absent_members:
        simulation.crash(member)
    session.close()
    status = wait_for_status(session, observer)
    assert status.status == expected_status
    assert bool(status.observations) == (expected_status == "refused")
