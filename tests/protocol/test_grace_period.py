"""A member that is absent at the close is counted, and a grace period delays no other session."""

import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.statistics.spec import UNENCODED_GRACE_SECONDS, decode_encoded_spec, encode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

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


@pytest.mark.parametrize("fields", [{}, {"grace_seconds": 1.2}])
@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_member_that_is_absent_beyond_the_grace_period_is_counted(fault, fields):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, **fields)
    getattr(simulation, fault)(MEMBER)
    counted, seconds = run_session(session, simulation.list_live_members())
    assert counted == EVERYONE
    assert seconds < session.spec.grace_seconds + 1.5


def test_member_that_is_off_at_the_close_and_restarts_in_time_is_counted():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS)
    simulation.crash(MEMBER)
    simulation.run_for(10)
    simulation.call_later(18, lambda: simulation.restart(MEMBER))
    counted, seconds = run_session(session, EVERYONE)
    assert counted == EVERYONE
    assert seconds < LONG_GRACE_SECONDS


def test_grace_period_lasts_at_most_as_long_as_a_call():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    counted, seconds = run_session(FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS), EVERYONE)
    assert counted == EVERYONE
    assert seconds < INPUT_CALL_SECONDS + 1


def test_grace_period_of_600_seconds_delays_no_other_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    waiting_session = FreightSession(simulation, 0, grace_seconds=600)
    sessions = [FreightSession(simulation, number) for number in range(1, 4)]
    simulation.pause(MEMBER)
    waiting_session.close()
    for session in sessions:
        assert run_session(session, simulation.list_live_members())[1] < 4
    result = waiting_session.wait_for_result(simulation.list_live_members(), INPUT_CALL_SECONDS + 2)
    assert waiting_session.list_counted(result) == EVERYONE


@pytest.mark.parametrize("fault", ["pause", "restart"])
@pytest.mark.parametrize("hop_count", range(0, 48, 6))
def test_member_that_fails_in_any_phase_is_counted(fault, hop_count):
    simulation = Simulation(MEMBER_COUNT, seed=hop_count)
    session = FreightSession(simulation)
    stop, start = (
        (simulation.pause, simulation.resume) if fault == "pause" else (simulation.crash, simulation.restart)
    )
    simulation.call_later(hop_count * simulation.max_delay_seconds / 2, lambda: stop(MEMBER))
    simulation.call_later(6, lambda: start(MEMBER))
    assert run_session(session, EVERYONE)[0] == EVERYONE


def test_default_of_stored_sessions_is_not_encoded_and_other_values_are_bounded():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    spec = FreightSession(simulation, submitters=()).spec
    assert decode_encoded_spec(encode_spec(spec)).grace_seconds == 0
    encoded = encode_spec(replace(spec, grace_seconds=UNENCODED_GRACE_SECONDS))
    assert b"grace" not in encoded
    assert decode_encoded_spec(encoded).grace_seconds == 1.2
    with pytest.raises(InvalidInputError, match="grace_seconds must be between 0 and 600"):
        FreightSession(simulation, 1, grace_seconds=601)


def test_member_that_returns_last_from_a_restart_of_everybody_is_counted():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS)
    for member in EVERYONE:
        simulation.crash(member)
    for member in EVERYONE:
        simulation.call_later(20 if member == MEMBER else 0, lambda member=member: simulation.restart(member))
    simulation.run_for(3)
    assert run_session(session, EVERYONE)[0] == EVERYONE
