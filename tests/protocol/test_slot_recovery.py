"""What a slot that a fault interrupts costs the next one."""

from unittest.mock import Mock

import pytest

from peermean.protocol.chain import parts
from peermean.protocol.core.timeouts import BATCH_IDLE_SECONDS
from peermean.testing.engine_adapter import describe_frame
from tests.protocol.chain_support import (
    MEMBERS,
    assert_all_counted,
    create_sessions,
    create_simulation,
    filter_frames,
    get_slot_leader,
    get_slot_number,
)

pytestmark = pytest.mark.dealing_only


def wait_for_dealing(simulation, members):
    simulation.run_until(
        lambda: all(simulation.nodes[member].engine.running_instance_count for member in members),
        step_seconds=0.001,
    )
    simulation.run_for(simulation.max_delay_seconds)


def test_retry_after_a_restart_of_everybody_reuses_the_layout_although_another_session_waits(monkeypatch):
    simulation = create_simulation()
    sessions = create_sessions(simulation, 2)
    sessions[0].close()
    wait_for_dealing(simulation, MEMBERS)
    monkeypatch.setattr(parts, "Batch", Mock(wraps=parts.Batch))
    for member in MEMBERS:
        simulation.restart(member)
    sessions[1].close()
    assert_all_counted(sessions)
    assert list(map(get_slot_number, sessions)) == [1, 2]
    assert parts.Batch.call_count == len(sessions) * len(MEMBERS)


def test_replaced_proposer_that_resumes_during_the_dealing_causes_no_retry():
    simulation = create_simulation()
    proposer = get_slot_leader(simulation, 0)
    sessions = create_sessions(simulation, 2)
    sessions[0].close()
    simulation.run_for(BATCH_IDLE_SECONDS * 0.9)
    simulation.pause(proposer)
    simulation.run_for(BATCH_IDLE_SECONDS)
    sessions[1].close()
    simulation.delay_frames(lambda _, __, data: describe_frame(data)[0] == "Report", 4)
    wait_for_dealing(simulation, simulation.list_live_members())
    simulation.run_for(2)
    simulation.resume(proposer)
    for session in sessions:
        session.wait_for_result(MEMBERS)
        assert get_slot_number(session) == 0


def test_certified_member_that_restarts_a_second_after_everybody_else_is_counted():
    simulation, late_member = create_simulation(), 5
    sessions = create_sessions(simulation, 1)
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data)[0] == "Report")
    sessions[0].close()
    simulation.run_for(0.2)
    for member in MEMBERS:
        simulation.restart(member)
    stop_dropping()
    simulation.crash(late_member)
    simulation.call_later(1.5, lambda: simulation.restart(late_member))
    assert_all_counted(sessions)
    assert get_slot_number(sessions[0]) == 0


def test_member_without_an_entry_at_a_restart_of_everybody_is_counted_in_a_retry():
    simulation, slow_member = create_simulation(), 5
    sessions = create_sessions(simulation, 1)
    stop_dropping = simulation.drop_frames(
        lambda source, _, data: (source, describe_frame(data)[0]) == (slow_member, "EntryRequest")
    )
    sessions[0].close()
    simulation.run_for(0.2)
    for member in MEMBERS:
        simulation.restart(member)
    stop_dropping()
    assert_all_counted(sessions)
    assert get_slot_number(sessions[0]) == 1


def test_later_coordinator_repeats_a_retry_without_waiting_for_reports(monkeypatch):
    simulation = create_simulation()
    sessions = create_sessions(simulation, 1)
    filter_frames(simulation, monkeypatch, lambda _, __, name, ___: name == "Report")
    sessions[0].close()
    wait_for_dealing(simulation, MEMBERS)
    node = simulation.nodes[get_slot_leader(simulation, 0, "manifest")]
    node.execute(node.host, node.engine.chain.head.agreement.handle_dispute)
    simulation.pause(node.index)
    simulation.run_until(lambda: simulation.nodes[1].engine.chain.head.number == 1)
    monkeypatch.undo()
    assert_all_counted(sessions, simulation.list_live_members())


def test_coordinator_retries_if_an_outage_has_taken_a_certified_member_and_its_holders(monkeypatch):
    simulation = create_simulation(member_count=60)
    sessions, coordinator = create_sessions(simulation, 1), get_slot_leader(simulation, 0, "manifest")
    filter_frames(
        simulation, monkeypatch, lambda source, _, name, __: (source, name) == (coordinator, "Proposal")
    )
    sessions[0].close()
    simulation.run_for(0.2)
    for member in {coordinator, 30, *simulation.roster.neighbors[30][:6], *range(55, 60)}:
        simulation.pause(member)
    assert_all_counted(sessions, simulation.list_live_members())
