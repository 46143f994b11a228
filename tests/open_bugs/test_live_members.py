"""Only the coordinator's deadline excludes a live submitter."""

from functools import partial

from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    parametrize_trigger,
    set_commit_latency,
    wait_for_exclusions,
)
from tests.protocol.agreement_harness import Network
from tests.protocol.test_omissions import create_omitting_agreement, list_followers

DEADLINE_SECONDS = 4
"""The coordinator's earliest deadline in a roster of 9."""


@parametrize_trigger("commit_seconds", 0.1, 1.5, "the neighbors report a slow member as absent after 1 s")
def test_member_with_a_slow_disk_is_awaited_until_the_deadline(commit_seconds):
    simulation, slow_member = create_simulation(9), 3
    session = FreightSession(simulation)
    set_commit_latency(simulation, slow_member, commit_seconds)
    simulation.run_for(5)
    closed_at_seconds = simulation.now_seconds
    session.close()
    exclusions = wait_for_exclusions(session)
    assert slow_member not in exclusions or simulation.now_seconds - closed_at_seconds >= DEADLINE_SECONDS


@parametrize_trigger("start_seconds", 0, 10, "the estimate of the round trip decays to its earlier minimum")
def test_member_with_a_round_trip_of_800_milliseconds_is_counted(monkeypatch, start_seconds):
    """The latency of the member's links rises at `start_seconds`, and stays."""
    simulation = create_simulation()
    transmit = simulation.transmit

    def transmit_with_latency(source, destination, data):
        if MEMBER in (source, destination) and simulation.now_seconds >= start_seconds:
            simulation.call_later(0.4, partial(transmit, source, destination, data))
        else:
            transmit(source, destination, data)

    monkeypatch.setattr(simulation, "transmit", transmit_with_latency)
    simulation.run_for(40)
    exclusions = []
    for number in range(6):
        session = FreightSession(simulation, number)
        simulation.run_for(2 + 0.4 * number)
        session.close()
        exclusions += wait_for_exclusions(session)
    assert exclusions == []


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
