"""While most members have a backlog of requests, a close waits for it. A single member's delays nothing."""

from functools import partial

import pytest

from peermean.errors import OverloadError
from peermean.protocol.chain.admission import OpenSessions
from peermean.protocol.chain.inputs import BACKLOG_SECONDS
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.entry.frames import Certify, MaskRequest, Register
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.input_call import start_input_call
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.entry.support import alter_frames

MEMBER_COUNT = 24
EVERYONE = list(range(MEMBER_COUNT))


def submit_input(session, member):
    node, submission = session.simulation.nodes[member], session.market.get_submission(member)
    return start_input_call(
        node, session.id, lambda: node.engine.owner.submit_input(session.id, submission, False)
    )


def stall_entries(simulation, members, duration_seconds):
    """Drop the mask requests of `members`. A self-issued mask needs none, so drop their evidence too."""
    end_seconds = simulation.now_seconds + duration_seconds

    def drop_early_frame(peer, frame):
        is_dropped = isinstance(frame, MaskRequest | Certify) and simulation.now_seconds < end_seconds
        return None if is_dropped else frame

    for member in members:
        alter_frames(simulation.nodes[member].engine.chain.pipeline.entry, drop_early_frame)


def start_backlog(simulation):
    """Return each member's call to a further session. Its entry is certified, but never registered."""
    session = FreightSession(simulation, 1, submitters=())
    simulation.run_for(2)

    def drop_registration(peer, frame):
        is_dropped = isinstance(frame, Register) and bytes.fromhex(session.id) in encode(frame)
        return None if is_dropped else frame

    for node in simulation.nodes:
        alter_frames(node.engine.chain.pipeline.entry, drop_registration)
    return [submit_input(session, member) for member in EVERYONE]


def measure_close(session):
    """Return the counted members, and the seconds from the close to the result."""
    started_at_seconds = session.simulation.now_seconds
    session.close()
    counted = session.list_counted(session.wait_for_result(EVERYONE))
    return counted, session.simulation.now_seconds - started_at_seconds


def test_requests_of_a_common_backlog_count_although_they_complete_after_the_close():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, submitters=())
    simulation.run_for(2)
    stall_entries(simulation, EVERYONE, BACKLOG_SECONDS + 2)
    calls = [submit_input(session, member) for member in EVERYONE]
    simulation.run_for(BACKLOG_SECONDS + 0.5)
    assert not any(call.has_ended for call in calls)
    counted, _ = measure_close(session)
    assert counted == [member for member, call in enumerate(calls) if call.is_acknowledged]
    assert len(counted) > MEMBER_COUNT / 2


@pytest.mark.parametrize("has_late_entries", [False, True])
def test_endless_backlog_delays_only_a_close_with_late_entries_and_by_one_call_at_most(has_late_entries):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation)
    others = [FreightSession(simulation, number, submitters=()) for number in (1, 2)]
    stall_entries(simulation, EVERYONE, 3 * INPUT_CALL_SECONDS)
    for member in EVERYONE:
        submit_input(others[0], member)
        simulation.call_later(INPUT_CALL_SECONDS / 2, lambda member=member: submit_input(others[1], member))
        load = simulation.nodes[member].engine.chain.pipeline.entry.submitter.load
        load.has_recent_share = lambda session_id: has_late_entries
    simulation.run_for(BACKLOG_SECONDS + 0.5)
    counted, seconds = measure_close(session)
    assert counted == EVERYONE
    assert 0 < seconds - has_late_entries * INPUT_CALL_SECONDS < 2


def test_one_entry_after_the_close_does_not_prolong_the_wait_during_an_outage():
    """The live members are a read quorum, and no write quorum."""
    simulation, live_members = Simulation(16, seed=1), range(11)
    session, other = (FreightSession(simulation, number, submitters=()) for number in range(2))
    simulation.run_for(2)
    for member in range(11, 16):
        simulation.crash(member)
    simulation.run_for(INPUT_CALL_SECONDS)
    for member in live_members:
        submit_input(session, member)
    simulation.run_for(BACKLOG_SECONDS + 2)
    simulation.call_later(2, lambda: submit_input(other, 3))
    session.close()
    simulation.wait_until_final(session.id, live_members, INPUT_CALL_SECONDS + 2)
    assert simulation.get_status(0, session.id) == "done"


def test_backlogs_of_a_few_members_delay_no_close():
    simulation, members = Simulation(MEMBER_COUNT, seed=1), EVERYONE[:3]
    session, other = FreightSession(simulation), FreightSession(simulation, 1, submitters=())
    stall_entries(simulation, members, INPUT_CALL_SECONDS)
    calls = [submit_input(other, member) for member in members]
    simulation.run_for(BACKLOG_SECONDS + 0.5)
    counted, seconds = measure_close(session)
    assert not any(call.has_ended for call in calls)
    assert counted == EVERYONE
    assert seconds < 1.5


def test_requests_to_a_session_beyond_its_organizers_capacity_delay_no_close(monkeypatch):
    simulation = Simulation(MEMBER_COUNT, seed=1, organizer_count=2)
    session = FreightSession(simulation)
    monkeypatch.setattr(OpenSessions, "has_capacity", lambda _, record: record.organizer != 1)
    unadmitted = FreightSession(simulation, 1, submitters=(), organizer=1)
    simulation.run_for(2)
    calls = [submit_input(unadmitted, member) for member in EVERYONE]
    simulation.run_for(BACKLOG_SECONDS + 0.5)
    counted, seconds = measure_close(session)
    assert seconds < 1.5
    assert counted == EVERYONE
    assert not any(call.has_ended for call in calls)


@pytest.mark.parametrize(("lag_factor", "is_counted"), [(0.5, True), (3, False)])
def test_close_awaits_an_entry_only_if_it_is_about_as_slow_as_the_others(lag_factor, is_counted):
    """`late_member` shares nothing until `lag_factor` times the others' stall after their entries."""
    simulation, late_member, stall_seconds = Simulation(MEMBER_COUNT, seed=1), 5, BACKLOG_SECONDS + 1
    other_members = [member for member in EVERYONE if member != late_member]
    session = FreightSession(simulation, submitters=())
    start_backlog(simulation)
    simulation.run_for(1)
    stall_entries(simulation, other_members, stall_seconds)
    late_stall_seconds = (1 + lag_factor) * stall_seconds
    stall_entries(simulation, [late_member], late_stall_seconds)
    calls = [submit_input(session, member) for member in EVERYONE]
    simulation.wait_for_acknowledgement(*(calls[member] for member in other_members))
    assert not calls[late_member].has_ended
    counted, _ = measure_close(session)
    assert counted == (EVERYONE if is_counted else other_members)
    assert calls[late_member].is_acknowledged == is_counted


@pytest.mark.parametrize("session_count", [8, 24])
def test_every_accepted_session_of_a_series_gets_a_result(session_count):
    """Every member submits 10 s before the close. Slow uplinks replace the load of a large alliance."""
    network = CheckedNetwork(9, seed=1, resources=Resources(uplink_bits_per_second=1e6))
    simulation, session_ids = network.simulation, []
    simulation.run_for(5)

    def submit_when_known(member, session_id):
        if (status := simulation.get_status(member, session_id)) is None:
            simulation.call_later(0.1, partial(submit_when_known, member, session_id))
        elif status == "open":
            network.submit_input(member, session_id)

    for index in range(session_count):
        closes_at, market = (
            simulation.nodes[0].host.get_unix_seconds() + 10,
            generate_market(9, 200, index, True),
        )
        try:
            session_ids.append(network.announce_session(market=market, topic=str(index), closes_at=closes_at))
        except OverloadError:
            break
        for member in network.members:
            submit_when_known(member, session_ids[-1])
        simulation.run_for(0.3)
    assert len(session_ids) >= 8
    for session_id in session_ids:
        simulation.wait_until_final(session_id, [0], 600)
    assert {simulation.get_status(0, session_id) for session_id in session_ids} == {"done"}
