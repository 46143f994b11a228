"""A status reports a delay for as long as it lasts, and a final status never changes."""

import pytest

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    get_status,
    require_condition,
    set_commit_latency,
    wait_for_status,
)


@pytest.mark.parametrize("has_phase_change", [False, True])
def test_session_without_a_quorum_stays_delayed(has_phase_change):
    simulation = create_simulation()
    session = FreightSession(simulation)
    for member in range(1, MEMBER_COUNT):
        simulation.pause(member)
    session.close()
    simulation.run_until(lambda: get_status(session).status == "delayed")
    if has_phase_change:  # The dealing starts, but one member is missing for a quorum.
        for member in range(1, simulation.roster.quorum - 1):
            simulation.resume(member)
    statuses = set()
    for _ in range(40):
        simulation.run_for(0.5)
        statuses.add(get_status(session).status)
    require_condition("done" not in statuses, "a quorum is live")
    assert statuses == {"delayed"}


@pytest.mark.parametrize("crash_delay_seconds", [1, 0])
def test_finish_time_survives_a_crash(crash_delay_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation)
    set_commit_latency(simulation, MEMBER, 0.05)
    session.close()
    simulation.run_until(lambda: get_status(session, MEMBER).is_final, step_seconds=0.001)
    finished_at = get_status(session, MEMBER).finished_at
    simulation.run_for(crash_delay_seconds)
    simulation.restart(MEMBER)
    assert wait_for_status(session, MEMBER).finished_at == finished_at


@pytest.mark.parametrize("commit_seconds", [0, 5])
def test_running_session_is_not_open_after_a_crash(commit_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    set_commit_latency(simulation, 3, commit_seconds)
    session.close()
    simulation.run_until(lambda: get_status(session, 3).status != "open")
    simulation.run_for(0.1)
    simulation.restart(3)
    assert get_status(session, 3).status != "open"
