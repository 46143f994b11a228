"""Only the coordinator's deadline excludes a live submitter."""

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    create_simulation,
    parametrize_trigger,
    wait_for_exclusions,
)
from tests.protocol.agreement_harness import Network
from tests.protocol.test_omissions import create_omitting_agreement, list_followers


@parametrize_trigger("absent_count", 3, 4, "a member with 4 absent neighbors finds no substitute witnesses")
def test_member_with_absent_neighbors_is_counted_in_a_small_roster(absent_count):
    simulation = create_simulation(50)
    neighbors = list(map(set, simulation.roster.neighbors))
    member = next(
        index
        for index in range(1, 50)
        if all(neighbors[peer] & neighbors[index] for peer in neighbors[index])
    )
    session = FreightSession(simulation)
    for neighbor in sorted(neighbors[member])[-absent_count:]:
        simulation.crash(neighbor)
    simulation.run_for(3)
    session.close()
    assert member not in wait_for_exclusions(session)


@parametrize_trigger("victim_count", 0, 3, "too few voters object to the omission of 3 of 64 members")
def test_cheating_coordinator_cannot_omit_live_members(victim_count):
    network = Network(64)
    victims = list_followers(network)[:victim_count]
    network.classes = {network.get_leader(0): create_omitting_agreement(victims)}
    assert network.start().run_to_decision().get_exclusions() == {}
