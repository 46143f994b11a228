"""A submitter is counted if its absence around the close is at most `grace_seconds`."""

import pytest

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    parametrize_trigger,
    pause_member,
    wait_for_exclusions,
    wait_for_status,
)
from tests.protocol.test_overlapping_absences import close_during_pauses

pytestmark = pytest.mark.dealing_only


@parametrize_trigger("absent_count", 2, 3, "a member that restarts with 3 neighbors down is excluded")
def test_member_that_restarts_before_the_close_is_counted(absent_count):
    simulation = create_simulation(16)
    session = FreightSession(simulation, grace_seconds=10)
    for neighbor in sorted(simulation.roster.neighbors[MEMBER])[-absent_count:]:
        simulation.crash(neighbor)
    simulation.restart(MEMBER)
    simulation.run_for(5)
    session.close()
    assert MEMBER not in wait_for_exclusions(session)


@parametrize_trigger("pause_seconds", 10, 60, "the entries of the attempts within the period are discarded")
def test_member_that_leaves_while_the_session_awaits_another_is_counted(pause_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation, grace_seconds=10)
    simulation.crash(9)
    session.close()
    simulation.run_for(9)
    pause_member(simulation, MEMBER, pause_seconds)
    assert MEMBER not in wait_for_exclusions(session)


@parametrize_trigger("pause_seconds", 50, 90, "an absent submitter looks like a member without an input")
def test_session_with_just_enough_inputs_awaits_an_absent_submitter(pause_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation, submitters=range(1, 6))
    pause_member(simulation, MEMBER, pause_seconds)
    session.close()
    assert wait_for_status(session).status == "done"


@parametrize_trigger("other_count", 0, 30, "an attempt stays open only while no other session waits")
def test_members_that_pause_in_turn_are_counted_while_other_sessions_close(other_count):
    simulation = create_simulation(16)
    other_sessions = [FreightSession(simulation, number + 1) for number in range(other_count)]
    for index, other_session in enumerate(other_sessions):
        simulation.call_later(2 * index, other_session.close)
    assert wait_for_exclusions(close_during_pauses(simulation)) == {}
