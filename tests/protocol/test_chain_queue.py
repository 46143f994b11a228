"""When closed sessions get a slot, and with which others."""

import pytest

from peermean.errors import ConflictError
from peermean.protocol.chain import rules
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.protocol.chain_support import (
    MEMBERS,
    assert_all_counted,
    close_in_one_slot,
    create_sessions,
    create_simulation,
    get_coordinator,
    get_slot_number,
    list_statuses,
)


@pytest.fixture
def simulation():
    return create_simulation()


def test_simultaneous_closes_of_three_organizers_need_at_most_two_slots(simulation):
    sessions = create_sessions(simulation, 6)
    for session in sessions:
        session.close()
    assert_all_counted(sessions)
    assert len(set(map(get_slot_number, sessions))) <= 2


def test_organizer_with_many_sessions_does_not_starve_another(simulation, monkeypatch):
    sessions = [
        FreightSession(simulation, number, dense=True, organizer=2 * (number == 8)) for number in range(9)
    ]
    monkeypatch.setattr(rules, "MAX_SESSION_COUNT", 2)
    first_slot_number = simulation.nodes[0].engine.chain.head.number
    close_in_one_slot(*sessions)
    assert_all_counted(sessions)
    assert len(set(map(get_slot_number, sessions))) >= len(sessions) / 2
    assert get_slot_number(sessions[-1]) == first_slot_number


def test_queued_sessions_close_everywhere_and_finish_without_their_organizer(simulation):
    sessions = [FreightSession(simulation, number) for number in range(4)]
    for session in sessions:
        session.close()
    simulation.run_for(4 * simulation.max_delay_seconds)
    simulation.crash(0)
    last = sessions[-1]
    assert list_statuses(simulation, last, MEMBERS[1:]) == {"running"}
    with pytest.raises(ConflictError, match="is closed"):
        simulation.submit(5, last.id, last.market.get_submission(6))
    for session in sessions:
        assert len(session.wait_for_result(MEMBERS[1:]).counted) == len(MEMBERS)


def test_scheduled_session_closes_and_finishes_without_its_organizer(simulation):
    session = FreightSession(simulation, submitters=MEMBERS[1:-1], closes_at="2027-01-15T08:00:20Z")
    assert session.spec.closes_at == UNIX_EPOCH_SECONDS + 20
    simulation.crash(0)
    simulation.run_for(19.9 - simulation.now_seconds)
    assert list_statuses(simulation, session, MEMBERS[1:]) == {"open"}
    simulation.run_for(0.11)
    with pytest.raises(ConflictError, match="is closed"):
        simulation.submit(MEMBERS[-1], session.id, session.market.get_submission(MEMBERS[-1]))
    assert session.list_counted(session.wait_for_result(MEMBERS[1:], 3)) == list(MEMBERS[1:-1])


@pytest.mark.parametrize("fault", ["pause", "silence"])
def test_failed_coordinator_of_an_admission_is_replaced(simulation, fault):
    coordinator = get_coordinator(simulation)
    if fault == "pause":
        simulation.pause(coordinator)
    else:
        simulation.nodes[coordinator].engine.chain.head.agreement.build_value = lambda: None
    session = FreightSession(simulation, organizer=int(coordinator == 0))
    session.close()
    assert_all_counted([session], simulation.list_live_members())


def test_member_that_missed_the_close_gets_it_on_its_return(simulation):
    session = FreightSession(simulation)
    for member in MEMBERS[4:]:
        simulation.crash(member)
    session.close()
    simulation.run_for(10.0)
    for member in MEMBERS[4:]:
        simulation.restart(member)
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_session_ends_after_every_member_restarts_during_the_close(simulation):
    session = FreightSession(simulation)
    session.close()
    simulation.run_for(5 * simulation.max_delay_seconds)
    for member in MEMBERS:
        simulation.restart(member)
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_session_with_too_few_inputs_is_refused_although_a_member_stays_away(simulation):
    session = FreightSession(simulation, submitters=range(4))
    simulation.crash(11)
    session.close()
    simulation.wait_until_final(session.id, MEMBERS[:11])
    assert list_statuses(simulation, session, MEMBERS[:11]) == {"refused"}
