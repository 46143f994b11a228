"""A member without unfinished work runs long rounds and sends few heartbeats, until something happens."""

from peermean.protocol.core.timeouts import (
    PROBE_INTERVAL_SECONDS,
    QUIET_INTERVAL_FACTOR,
    QUIET_ROUND_SECONDS,
)
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12


def list_quiet_members(simulation):
    members = simulation.list_live_members()
    return [member for member in members if simulation.nodes[member].engine.services.clock.is_quiet]


def test_members_are_quiet_only_between_sessions():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    simulation.run_for(60)
    assert len(list_quiet_members(simulation)) == MEMBER_COUNT
    session = FreightSession(simulation)
    for _ in range(60):
        simulation.run_for(1)
        assert list_quiet_members(simulation) == []
    session.close()
    session.wait_for_result(range(MEMBER_COUNT))
    simulation.run_for(60)
    assert len(list_quiet_members(simulation)) == MEMBER_COUNT


def test_quiet_member_finds_a_paused_neighbor_and_is_quiet_again():
    simulation = Simulation(MEMBER_COUNT, seed=2)
    simulation.run_for(60)
    services = simulation.nodes[0].engine.services
    simulation.pause(services.neighbors[0])
    simulation.run_for(QUIET_INTERVAL_FACTOR * PROBE_INTERVAL_SECONDS + 2 * QUIET_ROUND_SECONDS + 1)
    assert services.failure_detector.list_down_neighbors() == [services.neighbors[0]]
    simulation.run_for(60)
    assert services.clock.is_quiet
