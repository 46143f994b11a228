"""A status is not taken back."""

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    get_status,
    parametrize_trigger,
    set_commit_latency,
)


@parametrize_trigger("commit_seconds", 0, 5, "a close is reported before it is stored")
def test_running_session_is_not_open_after_a_crash(commit_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    set_commit_latency(simulation, 3, commit_seconds)
    session.close()
    simulation.run_until(lambda: get_status(session, 3).status != "open")
    simulation.run_for(0.1)
    simulation.restart(3)
    assert get_status(session, 3).status != "open"
