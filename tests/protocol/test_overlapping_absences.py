"""Members that pause in turn, each for less than `grace_seconds`, are all counted."""

from functools import partial

import pytest

from peermean.protocol.chain.grace import GracePeriod
from peermean.protocol.core.timeouts import (
    MAX_IN_SLOT_GRACE_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    VIEW_ROUND_TRIPS,
)
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import create_simulation, get_status, pause_member, wait_for_exclusions
from tests.protocol.chain_support import filter_frames

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 16
GRACE_SECONDS = 10


def close_during_pauses(simulation, pause_seconds=7, interval_seconds=3, pause_count=45):
    """Return a closed session. From 1 s before its close, all members but 0 pause in turn."""
    session = FreightSession(simulation, grace_seconds=GRACE_SECONDS)
    for index in range(pause_count):
        member = 1 + index % (MEMBER_COUNT - 1)
        simulation.call_later(
            index * interval_seconds, partial(pause_member, simulation, member, pause_seconds)
        )
    simulation.run_for(1)
    session.close()
    return session


@pytest.mark.parametrize(
    ("pause_seconds", "interval_seconds", "pause_count"), [(7, 3, 15), (7, 3, 45), (9, 5, 30), (10, 6, 30)]
)
def test_members_that_pause_in_turn_are_counted(pause_seconds, interval_seconds, pause_count):
    simulation = create_simulation(MEMBER_COUNT)
    session = close_during_pauses(simulation, pause_seconds, interval_seconds, pause_count)
    assert wait_for_exclusions(session) == {}


@pytest.mark.parametrize("close_seconds", [22, 24, 26, 28])
def test_attempt_that_awaits_a_member_yields_to_another_session(close_seconds):
    simulation = create_simulation(MEMBER_COUNT)
    session = FreightSession(simulation, grace_seconds=GRACE_SECONDS)
    other_session = FreightSession(simulation, 1)
    pause_member(simulation, 1, 9)
    simulation.call_later(8, partial(pause_member, simulation, 2, 9))
    simulation.call_later(16, partial(simulation.crash, 3))
    session.close()
    simulation.run_for(close_seconds)
    assert not get_status(session).is_final
    other_session.close()
    simulation.run_for(MAX_IN_SLOT_GRACE_SECONDS)
    assert get_status(other_session).status == "done"


def test_members_that_never_deal_and_pause_in_turn_delay_a_session_for_a_bounded_time(monkeypatch):
    simulation, cheaters = create_simulation(MEMBER_COUNT), (4, 5)
    session = FreightSession(simulation, grace_seconds=GRACE_SECONDS)
    filter_frames(
        simulation,
        monkeypatch,
        lambda source, _, name, __: source in cheaters and name in ("EntryRequest", "GuestMessage"),
    )
    for index in range(50):
        simulation.call_later(4 * index, partial(pause_member, simulation, cheaters[index % 2], 7))
    period = GracePeriod(simulation.nodes[0].host, simulation.now_seconds, GRACE_SECONDS)
    session.close()
    assert set(wait_for_exclusions(session)) == set(cheaters)
    elapsed_seconds = simulation.now_seconds - period.closed_at_seconds
    assert 0 < elapsed_seconds - period.extension_end_seconds < 3 * period.max_absence_seconds


def start_long_wait(simulation):
    """Return an open session, after an attempt of another one has awaited member 3 for over a minute."""
    session = FreightSession(simulation, grace_seconds=120)
    other_session = FreightSession(simulation, 1)
    pause_member(simulation, 1, 117)
    simulation.call_later(115, partial(pause_member, simulation, 2, 15))
    simulation.call_later(128, partial(simulation.crash, 3))
    session.close()
    simulation.run_for(205)
    assert get_status(session).phase != "queued"
    assert not get_status(session).is_final
    return other_session


def test_wait_for_a_member_does_not_lengthen_the_timeout_of_a_silent_coordinator(monkeypatch):
    simulation = create_simulation()
    session = start_long_wait(simulation)
    slot = simulation.nodes[0].engine.chain.head
    consensus = simulation.nodes[slot.agreement.consensus.clock.leader].engine.chain.head.agreement.consensus
    monkeypatch.setattr(consensus.proposer, "send_proposal", lambda _: None)
    session.close()
    simulation.run_for(1.5 * VIEW_ROUND_TRIPS * MIN_ROUND_TRIP_SECONDS)
    assert get_status(session).status == "done"


def test_session_that_closes_during_a_wait_for_a_member_is_not_reported_as_delayed():
    simulation = create_simulation()
    session = start_long_wait(simulation)
    session.close()
    status = get_status(session)
    assert (status.status, status.reason) == ("running", None)
