"""Slow disks, links and members exclude nobody, and timeouts grow until a session ends."""

from functools import partial

import pytest

from peermean.protocol.core.timeouts import MIN_ROUND_TRIP_SECONDS, VIEW_ROUND_TRIPS
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    pause_member,
    set_commit_latency,
    wait_for_exclusions,
    wait_for_status,
)


@pytest.mark.parametrize("commit_seconds", [0.1, 1.5, 3, 10])
def test_member_with_a_slow_disk_is_counted_and_costs_at_most_one_view(commit_seconds):
    simulation = create_simulation(9)
    session = FreightSession(simulation)
    set_commit_latency(simulation, 3, commit_seconds)
    simulation.run_for(5)
    closed_at_seconds = simulation.now_seconds
    session.close()
    assert wait_for_exclusions(session) == {}
    assert simulation.now_seconds - closed_at_seconds < VIEW_ROUND_TRIPS * MIN_ROUND_TRIP_SECONDS + 1


@pytest.mark.parametrize("commit_seconds", [0.1, 8, 20])
def test_session_ends_with_slow_disks_on_most_members(commit_seconds):
    simulation = create_simulation(9)
    session = FreightSession(simulation)
    for member in range(2, 7):
        set_commit_latency(simulation, member, commit_seconds)
    session.close()
    assert wait_for_status(session, timeout_seconds=max(540, 60 * commit_seconds)).status == "done"


@pytest.mark.parametrize("start_seconds", [0, 10, 42])
@pytest.mark.parametrize("round_trip_seconds", [0.6, 0.8])
def test_member_whose_round_trip_rises_is_counted(monkeypatch, start_seconds, round_trip_seconds):
    """The latency of the member's links rises at `start_seconds`, and stays. The first close is at 42 s."""
    simulation = create_simulation()
    transmit = simulation.transmit

    def transmit_with_latency(source, destination, data):
        if MEMBER in (source, destination) and simulation.now_seconds >= start_seconds:
            simulation.call_later(round_trip_seconds / 2, partial(transmit, source, destination, data))
        else:
            transmit(source, destination, data)

    monkeypatch.setattr(simulation, "transmit", transmit_with_latency)
    simulation.run_for(40)
    exclusions = []
    for number in range(6):
        session = FreightSession(simulation, number, market_seed=number)
        simulation.run_for(2 + 0.4 * number)
        session.close()
        exclusions += wait_for_exclusions(session)
    assert exclusions == []


def test_member_in_a_long_job_is_counted():
    session = FreightSession(create_simulation())
    pause_member(session.simulation, MEMBER, 2)
    session.close()
    assert wait_for_exclusions(session) == {}


@pytest.mark.parametrize(("fault", "lead_seconds"), [("crash", 0), ("pause", 10)])
def test_absent_member_is_not_awaited(fault, lead_seconds):
    simulation = create_simulation()
    session = FreightSession(simulation)
    getattr(simulation, fault)(MEMBER)
    simulation.run_for(lead_seconds)
    session.close()
    assert wait_for_status(session, timeout_seconds=1.5).status == "done"


def test_burst_on_supported_uplinks_excludes_nobody():
    simulation = create_simulation(9, resources=Resources(uplink_bits_per_second=20e6))
    fields = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
    sessions = [FreightSession(simulation, number, lane_count=2000, **fields) for number in range(3)]
    for session in sessions:
        session.close()
    assert [member for session in sessions for member in wait_for_exclusions(session)] == []


@pytest.mark.parametrize("pause_seconds", [0.6, 2.8])
@pytest.mark.parametrize("start_seconds", [0.14, 0.15, 0.16, 0.17, 0.18])
def test_pause_during_the_close_causes_no_observation(start_seconds, pause_seconds):
    """The pause starts at several times, because it must just precede the certificate of a snapshot."""
    simulation = create_simulation()
    session = FreightSession(simulation)
    for member in range(MEMBER_COUNT):
        set_commit_latency(simulation, member, 0.06)
    session.close()
    simulation.run_for(start_seconds)
    pause_member(simulation, MEMBER, pause_seconds)
    for member in range(MEMBER_COUNT):
        status = wait_for_status(session, member)
        assert (status.status, list(status.observations)) == ("done", [])


@pytest.mark.parametrize("absent_count", [3, 4, 5])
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
