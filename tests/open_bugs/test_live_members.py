"""Wrong clocks on a minority of the members close no session early."""

from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    create_simulation,
    get_status,
    parametrize_trigger,
)


@parametrize_trigger("fast_count", 4, 5, "the organizer follows the majority of its neighborhood")
def test_fast_clocks_of_a_minority_of_the_roster_close_no_session(fast_count):
    simulation = create_simulation(24)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    for member in (0, *simulation.roster.neighbors[0])[:fast_count]:
        simulation.nodes[member].clock_skew_seconds = 3600
    simulation.run_for(10)
    correct_member = next(node.index for node in simulation.nodes if not node.clock_skew_seconds)
    assert get_status(session, correct_member).status == "open"


@parametrize_trigger("absent_count", 1, 2, "4 fast clocks are the majority of 7 live ones")
def test_four_fast_clocks_beside_absent_members_close_no_session(absent_count):
    simulation = create_simulation(9)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    for member in range(9 - absent_count, 9):
        simulation.crash(member)
    for member in range(4):
        simulation.nodes[member].clock_skew_seconds = 3600
    simulation.run_for(10)
    assert get_status(session, 4).status == "open"
