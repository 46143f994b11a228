"""A member that is absent at the close is counted, and a grace period awaits only pending requests."""

import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.protocol.chain.grace_period import PendingRequestReport
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.statistics.spec import UNENCODED_GRACE_SECONDS, decode_encoded_spec, encode_spec
from peermean.testing.input_call import start_input_call
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 24
MEMBER = 5
EVERYONE = list(range(MEMBER_COUNT))
OTHERS = [member for member in EVERYONE if member != MEMBER]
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


@pytest.mark.parametrize("absent", [(), (MEMBER,), (MEMBER, 11, 17)])
def test_nobody_waits_without_a_pending_request(absent):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=LONG_GRACE_SECONDS)
    simulation.run_for(1)
    for member in absent:
        simulation.pause(member)
    counted, seconds = run_session(session, simulation.list_live_members())
    assert counted == EVERYONE
    assert seconds < LONG_GRACE_SECONDS / 10


def pause_during_a_submission(session):
    """Pause `MEMBER` when only the first frames of its submission have left. Return the call."""
    simulation, node = session.simulation, session.simulation.nodes[MEMBER]
    submission = session.market.get_submission(MEMBER)
    call = start_input_call(
        node, session.id, lambda: node.engine.owner.submit_input(session.id, submission, False)
    )
    simulation.run_for(simulation.max_delay_seconds)
    simulation.pause(MEMBER)
    assert not call.has_ended
    return call


@pytest.mark.parametrize("pause_seconds", [0, 2, 10])
def test_holders_wait_only_until_the_pending_request_is_committed(pause_seconds):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, submitters=OTHERS, grace_seconds=LONG_GRACE_SECONDS)
    call = pause_during_a_submission(session)
    simulation.call_later(pause_seconds, lambda: simulation.resume(MEMBER))
    counted, seconds = run_session(session, EVERYONE)
    assert (counted, call.is_acknowledged) == (EVERYONE, True)
    assert seconds < pause_seconds + 3


@pytest.mark.parametrize("grace_seconds", [0, 3, 600])
def test_false_reports_delay_a_session_by_its_grace_period_at_most(grace_seconds):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, grace_seconds=grace_seconds)
    cheater = simulation.nodes[MEMBER].engine.chain.pending_requests
    report = PendingRequestReport((bytes.fromhex(session.id),))
    cheater.handle_round = lambda: cheater.services.multicast_frame(EVERYONE, report)
    simulation.run_for(2)
    counted, seconds = run_session(session, EVERYONE)
    assert counted == EVERYONE
    assert 0 <= seconds - min(grace_seconds, INPUT_CALL_SECONDS) < 1


def test_grace_period_of_600_seconds_delays_no_other_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    waiting_session = FreightSession(simulation, 0, submitters=OTHERS, grace_seconds=600)
    sessions = [FreightSession(simulation, number) for number in range(1, 4)]
    pause_during_a_submission(waiting_session)
    waiting_session.close()
    for session in sessions:
        assert run_session(session, simulation.list_live_members())[1] < 4
    assert simulation.get_status(0, waiting_session.id) != "done"
    result = waiting_session.wait_for_result(simulation.list_live_members(), INPUT_CALL_SECONDS + 2)
    assert waiting_session.list_counted(result) == OTHERS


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
