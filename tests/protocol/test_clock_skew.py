"""A wrong clock does not affect members whose clocks are correct, nor its own node once it is corrected."""

import contextlib
import itertools

import pytest

from peermean.errors import ConflictError
from peermean.membership.roster import FAULT_BOUND
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    MEMBER_COUNT,
    create_simulation,
    get_status,
    wait_for_exclusions,
)


def list_early_members(roster, fast_members):
    """Return the members that are in `fast_members`, or have F + 1 of them as neighbors."""
    return [
        member
        for member, neighbors in enumerate(roster.neighbors)
        if member in fast_members or len(set(fast_members).intersection(neighbors)) > FAULT_BOUND
    ]


@pytest.mark.parametrize("skew_seconds", [0, 10])
def test_three_fast_clocks_exclude_no_member(skew_seconds):
    simulation = create_simulation()
    roster = simulation.roster
    fast_members = next(
        members
        for members in itertools.combinations(range(1, MEMBER_COUNT), 3)
        if roster.quorum < len(list_early_members(roster, members)) < MEMBER_COUNT
    )
    for member in fast_members:
        simulation.nodes[member].clock_skew_seconds = skew_seconds
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 30)
    assert wait_for_exclusions(session) == {}


@pytest.mark.parametrize("skew_seconds", [0, 3600])
def test_input_can_be_withdrawn_after_a_temporary_clock_error(skew_seconds):
    simulation = create_simulation(9)
    node = simulation.nodes[get_slot_leader(simulation.roster, 1, "manifest")]
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 3000)
    other_session = FreightSession(simulation, 1)
    node.clock_skew_seconds = skew_seconds
    other_session.close()
    wait_for_exclusions(other_session)
    node.clock_skew_seconds = 0
    simulation.run_for(60)
    with contextlib.suppress(ConflictError):
        node.execute(node.host, lambda: node.engine.owner.withdraw_input(session.id))
    simulation.run_for(1)
    status = get_status(session, node.index)
    assert (status.status, status.has_input) == ("open", False)


@pytest.mark.parametrize("fast_members", [[0], [0, 1], [1, 2, 3]])
def test_temporary_clock_errors_close_the_session_on_no_member(fast_members):
    simulation = create_simulation(9)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 60)
    for skew_seconds in (3600, 0):
        for member in fast_members:
            simulation.nodes[member].clock_skew_seconds = skew_seconds
        simulation.run_for(20)
    assert {get_status(session, member).status for member in range(9)} == {"open"}
    assert wait_for_exclusions(session) == {}


def set_clock_skews(simulation, members, skew_seconds):
    for member in members:
        simulation.nodes[member].clock_skew_seconds = skew_seconds


def list_closed_members(session):
    return [
        node.index for node in session.simulation.nodes if get_status(session, node.index).status != "open"
    ]


@pytest.mark.parametrize("is_fast_at_announcement", [False, True])
@pytest.mark.parametrize("role", ["organizer", "coordinator"])
@pytest.mark.parametrize(("member_count", "fast_count"), [(9, 3), (9, 4), (12, 4), (24, 4)])
def test_minority_of_fast_clocks_closes_the_session_on_no_member(
    member_count, fast_count, role, is_fast_at_announcement
):
    simulation = create_simulation(member_count)
    center = 0 if role == "organizer" else get_slot_leader(simulation.roster, 1, "manifest")
    fast_members = [center, *sorted(simulation.roster.neighbors[center])[1 - fast_count :]]
    set_clock_skews(simulation, fast_members, 80 * is_fast_at_announcement)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    set_clock_skews(simulation, fast_members, 80)
    simulation.run_for(30)
    set_clock_skews(simulation, fast_members, 0)
    simulation.run_for(30)
    assert list_closed_members(session) == []
    assert wait_for_exclusions(session) == {}


def test_two_fast_clocks_that_are_cut_off_together_close_the_session_on_no_member():
    simulation = create_simulation(9)
    fast_members = [coordinator := get_slot_leader(simulation.roster, 1, "manifest"), (coordinator + 1) % 9]
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    simulation.partition(fast_members, set(range(9)) - set(fast_members))
    simulation.run_for(10)
    set_clock_skews(simulation, fast_members, 3600)
    simulation.run_for(20)
    set_clock_skews(simulation, fast_members, 0)
    simulation.heal()
    simulation.run_for(30)
    assert list_closed_members(session) == []
    assert wait_for_exclusions(session) == {}


@pytest.mark.parametrize("has_organizer", [False, True])
@pytest.mark.parametrize("member_count", [9, 24])
def test_minority_of_slow_clocks_delays_no_close_and_excludes_nobody(member_count, has_organizer):
    simulation = create_simulation(member_count)
    set_clock_skews(simulation, sorted(simulation.roster.neighbors[1])[-(3 + has_organizer) :], -600)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    if not has_organizer:
        simulation.crash(0)
    assert wait_for_exclusions(session, 1) == {}
    assert 20 < simulation.now_seconds < 22


@pytest.mark.parametrize(("member_count", "absent_count"), [(9, 3), (12, 3), (64, 16)])
def test_session_closes_on_time_while_the_organizer_and_others_are_absent(member_count, absent_count):
    simulation = create_simulation(member_count)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    absent_members = [0, *simulation.random.sample(range(2, member_count), absent_count - 1)]
    for member in absent_members:
        simulation.crash(member)
    assert wait_for_exclusions(session, 1) == {}
    assert 20 < simulation.now_seconds < 26


@pytest.mark.parametrize(("member_count", "slow_count"), [(16, 4), (24, 5), (24, 8), (64, 8)])
def test_member_with_a_slow_clock_among_slow_neighbors_is_counted(member_count, slow_count):
    simulation = create_simulation(member_count)
    neighbors = simulation.roster.neighbors
    member = next(index for index in range(1, member_count) if 0 not in neighbors[index])
    set_clock_skews(simulation, [member, *neighbors[member][:slow_count]], -20)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 10)
    simulation.crash(0)
    assert wait_for_exclusions(session, member) == {}
    assert simulation.now_seconds < 20


def test_three_fast_clocks_do_not_close_the_session_on_a_member_with_absent_neighbors():
    simulation, member = create_simulation(16), 5
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 1800)
    neighbors = sorted(simulation.roster.neighbors[member], reverse=True)
    for neighbor in neighbors[:3]:
        simulation.pause(neighbor)
    simulation.run_for(5)
    for skew_seconds in (3600, 0):
        set_clock_skews(simulation, neighbors[3:6], skew_seconds)
        simulation.run_for(5)
    assert list_closed_members(session) == []


@pytest.mark.parametrize("absent_members", [[0, 1, 2], [6, 7, 8]])
def test_quorum_with_two_slow_clocks_closes_on_time(absent_members):
    simulation = create_simulation(9)
    set_clock_skews(simulation, [3, 4], -3600)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 20)
    for member in absent_members:
        simulation.crash(member)
    assert wait_for_exclusions(session, 5) == {}
    assert simulation.now_seconds < 26


def test_scheduled_session_without_a_quorum_is_delayed_and_names_the_absent_neighbors():
    simulation = create_simulation(9)
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 10)
    for member in range(4, 9):
        simulation.crash(member)
    simulation.run_for(20)
    status = get_status(session)
    assert status.status == "delayed"
    assert status.reason.startswith("no quorum")
    assert simulation.roster.members[8].name in status.reason
    assert status.age_seconds >= 10
    for member in range(4, 9):
        simulation.restart(member)
    assert wait_for_exclusions(session) == {}


def test_two_cheaters_and_two_fast_clocks_close_no_session():
    """Both cheaters report the deadline as past, and the coordinator freezes without a majority."""
    simulation = create_simulation(9)
    coordinator = get_slot_leader(simulation.roster, 1, "manifest")
    correct_member, *other_members = [member for member in range(9) if member != coordinator]
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + 90)
    simulation.nodes[coordinator].engine.lifecycle._deadlines.is_due = lambda _: True
    set_clock_skews(simulation, [coordinator, *other_members[:3]], 3600)
    simulation.run_for(10)
    assert get_status(session, correct_member).status == "open"
