"""A submitter is counted if its absence around the close is at most `grace_seconds`."""

import pytest

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    parametrize_trigger,
    pause_member,
    require_condition,
    wait_for_exclusions,
)

TCP_RETRANSMISSION_SECONDS = (0.2, 0.6, 1.4, 3.0, 6.2)
"""When Linux resends a lost segment on a fast link, counted from the first loss."""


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


@parametrize_trigger("broken_count", 2, 3, "a member with 3 broken links gets no grace period")
def test_member_with_broken_links_gets_the_grace_period(broken_count):
    simulation = create_simulation()
    earlier_session, session = (FreightSession(simulation, number, grace_seconds=20) for number in range(2))
    simulation.partition([MEMBER], sorted(simulation.roster.neighbors[MEMBER])[-broken_count:])
    simulation.run_for(32)
    earlier_session.close()
    require_condition(not wait_for_exclusions(earlier_session), "the broken links alone exclude a member")
    pause_member(simulation, MEMBER, 5)
    session.close()
    assert MEMBER not in wait_for_exclusions(session)


@pytest.mark.parametrize("outage_seconds", [1.3, 1.8])
def test_network_outage_within_the_grace_period_excludes_nobody(outage_seconds):
    """The simulator has no TCP, so the partition lasts until the first retransmission after the outage."""
    simulation = create_simulation()
    session = FreightSession(simulation, grace_seconds=2)
    simulation.partition([MEMBER], range(MEMBER_COUNT))
    recovery_seconds = next(seconds for seconds in TCP_RETRANSMISSION_SECONDS if seconds > outage_seconds)
    simulation.call_later(recovery_seconds, simulation.heal)
    simulation.run_for(0.6)
    session.close()
    assert MEMBER not in wait_for_exclusions(session)
