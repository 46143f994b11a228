"""Only the coordinator's deadline excludes a live submitter."""

from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    create_simulation,
    get_status,
    parametrize_trigger,
)
from tests.protocol.agreement_harness import Network
from tests.protocol.test_omissions import create_omitting_agreement, list_followers


@parametrize_trigger("victim_count", 0, 3, "too few voters object to the omission of 3 of 64 members")
def test_cheating_coordinator_cannot_omit_live_members(victim_count):
    network = Network(64)
    victims = list_followers(network)[:victim_count]
    network.classes = {network.get_leader(0): create_omitting_agreement(victims)}
    assert network.start().run_to_decision().get_exclusions() == {}


@parametrize_trigger("fast_count", 4, 5, "the organizer follows the majority of its neighborhood")
def test_fast_clocks_of_a_minority_of_the_roster_close_no_session(fast_count):
    simulation = create_simulation(24)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    for member in (0, *simulation.roster.neighbors[0])[:fast_count]:
        simulation.nodes[member].clock_skew_seconds = 3600
    simulation.run_for(10)
    correct_member = next(node.index for node in simulation.nodes if not node.clock_skew_seconds)
    assert get_status(session, correct_member).status == "open"
