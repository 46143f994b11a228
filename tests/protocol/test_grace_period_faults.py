"""A submitter is counted if its absence around the close is at most `grace_seconds`."""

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
