"""When closed sessions get a slot, and with which others."""

from unittest.mock import patch

import pytest

from peermean.errors import ConflictError
from peermean.protocol.chain import parts, replica
from peermean.protocol.core.timeouts import (
    BATCH_IDLE_SECONDS,
    BATCH_WINDOW_SECONDS,
    OUTAGE_SECONDS,
    PROPAGATION_SECONDS,
)
from peermean.statistics.layout import ExactLayout
from peermean.testing.cheaters import get_engine_class
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.absence_support import ABSENT, LIVE, MEMBER_COUNT
from tests.protocol.chain_support import (
    MEMBERS,
    assert_all_counted,
    create_sessions,
    create_simulation,
    get_slot_leader,
    get_slot_number,
    list_statuses,
)

pytestmark = pytest.mark.dealing_only


@pytest.fixture
def simulation():
    return create_simulation()


def test_simultaneous_closes_of_three_organizers_share_one_slot(simulation):
    sessions = create_sessions(simulation, 6)
    for session in sessions:
        session.close()
    assert_all_counted(sessions)
    assert set(map(get_slot_number, sessions)) == {0}


@pytest.mark.parametrize(("session_count", "expected_slots"), [(3, {0, 1}), (30, {0})])
def test_only_a_large_batch_waits_for_a_delayed_close(simulation, session_count, expected_slots):
    sessions = create_sessions(simulation, session_count)
    for session in sessions[:-1]:
        session.close()
    simulation.run_for(2 * BATCH_IDLE_SECONDS)
    sessions[-1].close()
    assert_all_counted(sessions)
    assert set(map(get_slot_number, sessions)) == expected_slots


def test_steady_closes_get_one_slot_per_window(simulation):
    sessions = create_sessions(simulation, 30)
    for session in sessions:
        session.close()
        simulation.run_for(1.5 * BATCH_WINDOW_SECONDS / len(sessions))
    assert_all_counted(sessions)
    assert set(map(get_slot_number, sessions)) == {0, 1}


def test_organizer_with_many_sessions_does_not_starve_another(simulation, monkeypatch):
    monkeypatch.setattr(parts, "MAX_SLOT_ELEMENTS", 1)
    sessions = [
        FreightSession(simulation, number, dense=True, organizer=2 * (number == 8)) for number in range(9)
    ]
    for session in sessions:
        session.close()
    assert_all_counted(sessions)
    assert sorted(map(get_slot_number, sessions)) == list(range(9))
    assert get_slot_number(sessions[-1]) <= 2


@pytest.mark.parametrize("limit", [1, 2])
def test_slots_overlap_up_to_the_limit_of_running_instances(simulation, monkeypatch, limit):
    monkeypatch.setattr(parts, "MAX_SLOT_ELEMENTS", 1)
    monkeypatch.setattr(replica, "MAX_RUNNING_INSTANCES", limit)
    monkeypatch.setattr("peermean.protocol.phases.certification.phase.Certification.start", lambda *_: None)
    for session in create_sessions(simulation, 4):
        session.close()
    simulation.run_for(0.5 * OUTAGE_SECONDS)
    assert simulation.nodes[0].engine.chain.head.number == limit
    simulation.run_for(OUTAGE_SECONDS)
    assert simulation.nodes[0].engine.chain.head.number > limit


def test_queued_sessions_close_everywhere_and_finish_without_their_organizer(simulation, monkeypatch):
    monkeypatch.setattr(parts, "MAX_SLOT_ELEMENTS", 1)
    sessions = [FreightSession(simulation, number) for number in range(4)]
    for session in sessions:
        session.close()
    simulation.run_for(4 * simulation.max_delay_seconds)
    simulation.crash(0)
    last = sessions[-1]
    assert simulation.nodes[5].engine.owner.get_status(last.id).phase == "queued"
    assert list_statuses(simulation, last, MEMBERS[1:]) == {"running"}
    with pytest.raises(ConflictError, match="is closed"):
        simulation.submit(5, last.id, last.market.get_submission(6))
    for session in sessions:
        assert len(session.wait_for_result(MEMBERS[1:]).counted) == len(MEMBERS) - 1


@pytest.mark.parametrize("fault", ["pause", "silence"])
def test_failed_proposer_is_replaced(simulation, monkeypatch, fault):
    proposer = get_slot_leader(simulation, 0)
    session = FreightSession(simulation, organizer=int(proposer == 0))
    if fault == "pause":
        simulation.pause(proposer)
    else:
        monkeypatch.setattr(
            simulation.nodes[proposer].engine.chain.head.exchange, "propose_composition", lambda *_: None
        )
    session.close()
    assert_all_counted([session], simulation.list_live_members())
    assert get_slot_number(session, session.organizer) == 0


def test_retries_store_nothing_and_bring_no_refusal_closer(monkeypatch):
    engine_class = get_engine_class("refusing-coordinator")
    simulation = Simulation(len(MEMBERS), seed=1, cheaters=dict.fromkeys(MEMBERS, engine_class))
    session, node = FreightSession(simulation), simulation.nodes[5]
    session.close()
    key_counts = []
    for retry_count in (8, 16):
        simulation.run_until(lambda count=retry_count: node.engine.chain.head.number == count)
        simulation.run_for(2)
        key_counts.append(len(node.disk))
    assert key_counts[0] == key_counts[1]
    assert list_statuses(simulation, session) == {"delayed"}
    monkeypatch.delattr(engine_class.slot_class.agreement_class, "encode_proposal")
    assert_all_counted([session])


def test_session_is_delayed_while_an_absent_member_may_have_the_missing_input(simulation):
    session = FreightSession(simulation, submitters=range(5), dense=True)
    simulation.pause(4)
    session.close()
    simulation.run_until(lambda: simulation.get_status(0, session.id) == "delayed")
    assert (
        "too few inputs: 4 of the required 5"
        in simulation.nodes[0].engine.owner.get_status(session.id).reason
    )
    simulation.resume(4)
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(range(5))


@pytest.mark.parametrize("pause_seconds", [18, 55])
def test_missing_input_is_awaited_for_a_minute_and_delays_no_other_session(simulation, pause_seconds):
    session = FreightSession(simulation, 0, submitters=range(5), dense=True)
    other_session = FreightSession(simulation, 1, dense=True, mode="protected")
    simulation.pause(4)
    session.close()
    other_session.close()
    simulation.run_for(pause_seconds)
    assert (simulation.get_status(0, session.id), simulation.get_status(0, other_session.id)) == (
        "delayed",
        "done",
    )
    simulation.resume(4)
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(range(5))


def test_layout_of_a_preview_is_reused_unless_the_history_has_changed(simulation):
    first, second = create_sessions(simulation, 2, mode="protected")
    engine, recorder = simulation.nodes[0].engine, InstanceRecorder(simulation)
    previewed_parts = list(
        map(engine.chain.queue.parts.build_latest_part, engine.lifecycle.registry.unfinished.values())
    )
    for session in (first, second):
        session.close()
        simulation.wait_until_final(session.id, MEMBERS)
    (first_part,), (second_part,) = (recorder.list_instances(item.id)[0].parts for item in (first, second))
    assert first_part is previewed_parts[0]
    assert second_part.progress.history_id.hex() == first.id


def test_lasting_outage_fails_only_its_first_slot():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    sessions = [FreightSession(simulation, number) for number in range(2)]
    for member in ABSENT:
        simulation.pause(member)
    for session in sessions:
        session.close()
        session.wait_for_result(LIVE)
    assert_all_counted(sessions[1:], LIVE)
    assert list(map(get_slot_number, sessions)) == [1, 2]


@pytest.mark.parametrize("is_correction_prepared", [False, True])
def test_prepared_witness_is_used_only_for_the_same_submission(
    simulation, monkeypatch, is_correction_prepared
):
    session = FreightSession(simulation, dense=True, submitters=MEMBERS[1:])
    simulation.submit(0, session.id, session.market.get_submission(1))
    if not is_correction_prepared:
        monkeypatch.setattr(ExactLayout, "prepare_witness", lambda *_: None)
    simulation.submit(0, session.id, session.market.get_submission(0))
    with patch.object(
        ExactLayout, "_encode_submission", autospec=True, side_effect=ExactLayout._encode_submission
    ) as encode_submission:
        session.close()
        assert_all_counted([session])
    assert encode_submission.call_count == (not is_correction_prepared)


def test_retry_uses_the_prepared_witness_again(simulation, monkeypatch):
    monkeypatch.setattr("peermean.protocol.phases.agreement.phase.should_retry_attempt", lambda *_: True)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(1)
    with patch.object(ExactLayout, "_encode_submission") as encode_submission:
        session.close()
        assert_all_counted([session])
    assert get_slot_number(session) == 1
    encode_submission.assert_not_called()


def test_witness_is_prepared_again_when_the_history_changes_before_the_close(simulation):
    first, second = FreightSession(simulation, 0), FreightSession(simulation, 1)
    first.close()
    assert_all_counted([first])
    simulation.run_for(2 * PROPAGATION_SECONDS)
    with patch.object(ExactLayout, "_encode_submission") as encode_submission:
        second.close()
        assert second.wait_for_result(MEMBERS).history_session == first.id
    encode_submission.assert_not_called()


def test_proposer_stops_building_layouts_after_the_batch_window(simulation, monkeypatch):
    create_sessions(simulation, 3)
    engine = simulation.nodes[0].engine
    chain, records = engine.lifecycle.chain, list(engine.lifecycle.registry.unfinished.values())
    for record in records:
        record.is_closed = True
    assert len(chain.queue.choose_composition(chain.eligibility).participants) == 3
    with patch.object(
        chain.queue.parts, "build_latest_part", wraps=chain.queue.parts.build_latest_part
    ) as build:
        monkeypatch.setattr(
            engine.services.host,
            "get_monotonic_seconds",
            lambda: 0.6 * BATCH_WINDOW_SECONDS * build.call_count,
        )
        assert len(chain.queue.choose_composition(chain.eligibility).participants) == 2
