"""A member that is absent at the close for at most the grace period is counted, and nobody waits in vain."""

import pytest

from peermean.protocol.core.timeouts import MAX_DEFERRAL_SECONDS, MAX_SLOW_MEMBER_SECONDS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.privacy.recording import decode_session_message
from tests.protocol.chain_support import filter_frames

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 24
MEMBER = 5
EVERYONE = list(range(MEMBER_COUNT))
LONG_GRACE_SECONDS = 30


def run_session(session, members):
    """Close `session`, and return the counted members and the virtual seconds until `members` have them."""
    started_at_seconds = session.simulation.now_seconds
    session.close()
    counted = session.list_counted(session.wait_for_result(members))
    return counted, session.simulation.now_seconds - started_at_seconds


@pytest.mark.parametrize(
    ("pause_seconds", "fields", "is_counted"),
    [(1, {"grace_seconds": 1.2}, True), (1, {}, True), (3, {"grace_seconds": 3.6}, True), (3, {}, False)],
)
def test_pause_at_the_close(pause_seconds, fields, is_counted):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, **fields)
    simulation.pause(MEMBER)
    simulation.call_later(pause_seconds, lambda: simulation.resume(MEMBER))
    counted, _ = run_session(session, EVERYONE)
    assert counted == [member for member in EVERYONE if is_counted or member != MEMBER]


def test_returning_member_is_counted_although_its_neighbor_stays_away():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=10)
    absent_member = max(simulation.roster.neighbors[MEMBER])
    simulation.pause(MEMBER)
    simulation.pause(absent_member)
    simulation.call_later(9, lambda: simulation.resume(MEMBER))
    live_members = [member for member in EVERYONE if member != absent_member]
    assert run_session(session, live_members)[0] == live_members


@pytest.mark.parametrize("absent", [[], [MEMBER]])
def test_nobody_waits_unless_a_member_left_recently(absent):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS)
    for member in absent:
        simulation.pause(member)
    simulation.run_for(2 * LONG_GRACE_SECONDS)
    counted, seconds = run_session(session, simulation.list_live_members())
    assert counted == simulation.list_live_members()
    assert seconds < LONG_GRACE_SECONDS / 10


def test_grace_period_of_600_seconds_delays_no_other_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    waiting_session = FreightSession(simulation, 0, grace_seconds=600)
    sessions = [FreightSession(simulation, number) for number in range(1, 4)]
    simulation.pause(MEMBER)
    waiting_session.close()
    for session in sessions:
        assert run_session(session, simulation.list_live_members())[1] < 4
    assert (
        "its grace period has not ended"
        in simulation.nodes[0].engine.owner.get_status(waiting_session.id).reason
    )
    simulation.run_for(100)
    simulation.resume(MEMBER)
    assert waiting_session.list_counted(waiting_session.wait_for_result(EVERYONE, 40)) == EVERYONE


@pytest.mark.parametrize("fault", ["pause", "restart"])
@pytest.mark.parametrize("hop_count", range(0, 24, 3))
def test_member_that_fails_in_any_phase_and_returns_in_time_is_counted(fault, hop_count):
    simulation = Simulation(MEMBER_COUNT, seed=hop_count)
    session = FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS)
    stop, start = (
        (simulation.pause, simulation.resume) if fault == "pause" else (simulation.crash, simulation.restart)
    )
    simulation.call_later(hop_count * simulation.max_delay_seconds / 2, lambda: stop(MEMBER))
    simulation.call_later(6, lambda: start(MEMBER))
    assert run_session(session, EVERYONE)[0] == EVERYONE


def fail_last_attempts(monkeypatch, choose_member):
    """Return a session in whose attempt `index` after the period `choose_member(index)` gets no entry.

    The last member stays away, so every attempt within the period is deferred.
    """
    simulation, instance_ids = Simulation(MEMBER_COUNT, seed=1), {}
    session = FreightSession(simulation, grace_seconds=10)
    simulation.pause(EVERYONE[-1])
    end_seconds = simulation.now_seconds + session.spec.grace_seconds

    def is_dropped(source, _, name, instance_id):
        if name not in ("EntryRequest", "GuestMessage") or simulation.now_seconds < end_seconds:
            return False
        return source == choose_member(instance_ids.setdefault(instance_id, len(instance_ids)))

    filter_frames(simulation, monkeypatch, is_dropped)
    return session, instance_ids


@pytest.mark.parametrize("failure_count", [1, 3])
def test_live_member_that_fails_in_the_attempt_after_the_period_is_counted(monkeypatch, failure_count):
    session, attempts = fail_last_attempts(
        monkeypatch, lambda index: MEMBER + index if index < failure_count else None
    )
    assert run_session(session, EVERYONE[:-1])[0] == EVERYONE[:-1]
    assert len(attempts) == failure_count + 1


def test_member_that_always_fails_costs_one_further_period(monkeypatch):
    session, attempts = fail_last_attempts(monkeypatch, lambda _: MEMBER)
    counted, seconds = run_session(session, EVERYONE[:-1])
    assert set(counted) == set(EVERYONE[:-1]) - {MEMBER}
    assert 2 * session.spec.grace_seconds < seconds < 3 * session.spec.grace_seconds
    assert len(attempts) == 3  # Two begin within the further period, and the third is the last.


def test_members_that_fail_in_turn_use_up_only_the_extension(monkeypatch):
    session, attempts = fail_last_attempts(monkeypatch, lambda index: index)
    counted, seconds = run_session(session, EVERYONE[:-1])
    assert set(counted) == set(EVERYONE[:-1]) - {len(attempts) - 1}
    assert MAX_DEFERRAL_SECONDS < seconds - session.spec.grace_seconds < 1.5 * MAX_DEFERRAL_SECONDS


def test_member_that_answers_probes_but_never_deals_is_awaited_until_the_deadline():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    simulation.drop_frames(
        lambda source, _, data: source == MEMBER and decode_session_message(data) is not None
    )
    _, seconds = run_session(session, [0])
    (reason,) = session.wait_for_result([0]).excluded.values()
    assert "it did not report in time" in reason
    assert MAX_SLOW_MEMBER_SECONDS < seconds < MAX_SLOW_MEMBER_SECONDS + 0.5
