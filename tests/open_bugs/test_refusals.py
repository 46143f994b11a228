"""A session is refused if, and only if, it has too few inputs. It first waits 60 s for absent submitters."""

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    parametrize_trigger,
    pause_member,
    wait_for_exclusions,
    wait_for_status,
)

SUBMITTERS = range(1, 6)
"""Exactly `minimum_inputs` members."""


@parametrize_trigger("has_restart", False, True, "a restarted proposer forgets the delay between attempts")
def test_session_waits_60_seconds_for_an_absent_submitter(has_restart):
    simulation, idle_member = create_simulation(10), 7
    session = FreightSession(simulation, submitters=SUBMITTERS)
    other_sessions = [FreightSession(simulation, number) for number in range(1, 12)]
    pause_member(simulation, SUBMITTERS[-1], 52)
    session.close()
    simulation.run_for(8)
    for index, other_session in enumerate(other_sessions):  # Each member is the proposer once.
        other_session.close()
        wait_for_exclusions(other_session)
        if has_restart and index == 0:
            simulation.run_for(1.5)
            simulation.restart(idle_member)
            simulation.run_for(1)
    assert wait_for_status(session).status == "done"


@parametrize_trigger("pause_count", 2, 5, "five attempts that each lack one input refuse the session")
def test_session_with_enough_inputs_survives_consecutive_short_absences(pause_count):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=SUBMITTERS)
    session.close()
    for member in SUBMITTERS[:pause_count]:
        pause_member(simulation, member, 20)
        simulation.run_for(19)
    assert wait_for_status(session).status == "done"
