"""A wrong clock does not affect members whose clocks are correct, nor its own node once it is corrected."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    create_simulation,
    wait_for_exclusions,
)

pytestmark = pytest.mark.dealing_only


def set_clock_skews(simulation, members, skew_seconds):
    for member in members:
        simulation.nodes[member].clock_skew_seconds = skew_seconds


@pytest.mark.parametrize("has_organizer", [False, True])
@pytest.mark.parametrize("member_count", [9, 24])
def test_minority_of_slow_clocks_delays_no_close_and_excludes_nobody(member_count, has_organizer):
    simulation = create_simulation(member_count)
    set_clock_skews(simulation, sorted(simulation.roster.neighbors[1])[-(3 + has_organizer) :], -600)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    if not has_organizer:
        simulation.crash(0)
    assert list(wait_for_exclusions(session, 1)) == ([] if has_organizer else [0])
    assert 20 < simulation.now_seconds < 22


@pytest.mark.parametrize(("member_count", "absent_count"), [(9, 3), (12, 3), (64, 16)])
def test_session_closes_on_time_while_the_organizer_and_others_are_absent(member_count, absent_count):
    simulation = create_simulation(member_count)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    absent_members = [0, *simulation.random.sample(range(2, member_count), absent_count - 1)]
    for member in absent_members:
        simulation.crash(member)
    assert sorted(wait_for_exclusions(session, 1)) == sorted(absent_members)
    assert 20 < simulation.now_seconds < 26


@pytest.mark.parametrize(("member_count", "slow_count"), [(16, 4), (24, 5), (24, 8), (64, 8)])
def test_member_with_a_slow_clock_among_slow_neighbors_is_counted(member_count, slow_count):
    simulation = create_simulation(member_count)
    neighbors = simulation.roster.neighbors
    member = next(index for index in range(1, member_count) if 0 not in neighbors[index])
    set_clock_skews(simulation, [member, *neighbors[member][:slow_count]], -20)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 10)
    simulation.crash(0)
    assert list(wait_for_exclusions(session, member)) == [0]
    assert simulation.now_seconds < 20


@pytest.mark.parametrize("absent_members", [[0, 1, 2], [6, 7, 8]])
def test_quorum_with_two_slow_clocks_closes_on_time(absent_members):
    simulation = create_simulation(9)
    set_clock_skews(simulation, [3, 4], -3600)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    for member in absent_members:
        simulation.crash(member)
    assert sorted(wait_for_exclusions(session, 5)) == absent_members
    assert simulation.now_seconds < 26
