"""A submitter is counted if its absence around the close is at most `grace_seconds`."""

from functools import partial

import pytest

from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    pause_member,
    require_condition,
    wait_for_exclusions,
)
from tests.protocol import test_grace_period

pytestmark = pytest.mark.dealing_only

TCP_RETRANSMISSION_SECONDS = (0.2, 0.6, 1.4, 3.0, 6.2)
"""When Linux resends a lost segment on a fast link, counted from the first loss."""
MAX_REDIAL_SECONDS = 4
"""From the end of an outage to a new connection, which replaces a silent one."""


@pytest.mark.parametrize("failure_count", [1, 2])
def test_live_member_that_fails_in_attempts_after_the_period_is_counted(monkeypatch, failure_count):
    session, attempts = test_grace_period.fail_last_attempts(
        monkeypatch, lambda index: MEMBER if index < failure_count else None
    )
    session.close()
    exclusions = wait_for_exclusions(session)
    require_condition(len(attempts) >= failure_count, "fewer attempts than failure_count ran")
    assert MEMBER not in exclusions


@pytest.mark.parametrize("is_deferred", [False, True])
def test_member_that_is_up_throughout_the_grace_period_is_counted(is_deferred):
    simulation, idle_member = create_simulation(), 9
    session = FreightSession(
        simulation, submitters=sorted(set(range(MEMBER_COUNT)) - {idle_member}), grace_seconds=10
    )
    if is_deferred:
        simulation.crash(idle_member)
    session.close()
    simulation.run_for(session.spec.grace_seconds)
    pause_member(simulation, MEMBER, 4)
    assert MEMBER not in wait_for_exclusions(session)


@pytest.mark.parametrize("skew_seconds", [0, 40])
def test_clock_of_another_member_does_not_shorten_the_grace_period(skew_seconds):
    simulation, close_seconds = create_simulation(), 50
    coordinator = get_slot_leader(simulation.roster, 0, "manifest")
    proposer = get_slot_leader(simulation.roster, 0, "composition")
    member = max(set(range(MEMBER_COUNT)) - {coordinator, proposer})
    session = FreightSession(simulation, closes_at=UNIX_EPOCH_SECONDS + close_seconds, grace_seconds=30)
    simulation.nodes[coordinator].clock_skew_seconds = skew_seconds
    simulation.run_for(close_seconds - 1 - simulation.now_seconds)
    pause_member(simulation, member, 20)
    assert member not in wait_for_exclusions(session)


@pytest.mark.parametrize("broken_count", [2, 3])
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


@pytest.mark.parametrize("grace_seconds", [2.5, 4, 10, 30])
def test_network_outage_of_nearly_a_long_grace_period_excludes_nobody(grace_seconds):
    """The link resumes at the first retransmission after the outage, or when a new connection replaces it."""
    simulation = create_simulation()
    session = FreightSession(simulation, grace_seconds=grace_seconds)
    simulation.partition([MEMBER], range(MEMBER_COUNT))
    simulation.call_later(min(2 * grace_seconds, grace_seconds + MAX_REDIAL_SECONDS), simulation.heal)
    session.close()
    assert MEMBER not in wait_for_exclusions(session)


@pytest.mark.parametrize("fault", ["pause", "restart"])
@pytest.mark.parametrize(("grace_seconds", "start_seconds"), [(30, 20), (30, 29), (120, 50), (120, 119)])
def test_absence_that_begins_within_the_grace_period_gets_a_whole_period(grace_seconds, start_seconds, fault):
    """The session is deferred for another member, which is down from the close and never returns."""
    simulation, absent_member = create_simulation(), 9
    session = FreightSession(simulation, grace_seconds=grace_seconds)
    simulation.crash(absent_member)
    session.close()
    simulation.run_for(start_seconds)
    if fault == "pause":
        pause_member(simulation, MEMBER, grace_seconds)
    else:
        simulation.crash(MEMBER)
        simulation.call_later(grace_seconds, partial(simulation.restart, MEMBER))
    simulation.run_for(grace_seconds)
    assert list(wait_for_exclusions(session)) == [absent_member]
    assert simulation.nodes[0].engine.chain.head.number < 60


def test_member_that_restarts_with_three_neighbors_down_is_counted_if_one_returns_in_time():
    simulation = create_simulation(16)
    session = FreightSession(simulation, grace_seconds=30)
    returning_member, *absent_members = sorted(simulation.roster.neighbors[MEMBER])[-3:]
    for neighbor in (returning_member, *absent_members):
        simulation.crash(neighbor)
    simulation.restart(MEMBER)
    simulation.call_later(30, partial(simulation.restart, returning_member))
    session.close()
    assert sorted(wait_for_exclusions(session)) == absent_members
