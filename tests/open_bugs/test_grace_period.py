"""A submitter is counted if its absence around the close is at most `grace_seconds`."""

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    parametrize_trigger,
    wait_for_exclusions,
)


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
