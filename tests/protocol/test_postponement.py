"""A manifest that leaves a session for a later slot opens no other, and those follow at once."""

import msgspec
import pytest

from peermean.protocol.chain.grace import GracePeriod
from peermean.protocol.chain.rules import SlotRules, decode_chain_record
from peermean.protocol.core.batch_layout import encode_sessions
from peermean.protocol.core.frames import encode
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import MEMBERS, create_simulation, get_slot_number

pytestmark = pytest.mark.dealing_only

*LIVE_MEMBERS, ABSENT_MEMBER = MEMBERS


@pytest.mark.parametrize(
    "fields", [{"grace_seconds": 600}, {"submitters": range(4)}], ids=["deferral", "shortfall"]
)
def test_stream_of_waiting_sessions_postpones_another_session_once(fields):
    simulation = create_simulation()
    waiting_sessions = [FreightSession(simulation, number, dense=True, **fields) for number in range(2, 42)]
    sessions = [FreightSession(simulation, number, dense=True, organizer=number + 1) for number in range(2)]
    simulation.crash(ABSENT_MEMBER)
    for index, session in enumerate(waiting_sessions):
        simulation.call_later(0.25 * index, session.close)
    for session in sessions:
        session.close()
    for session in sessions:
        assert session.list_counted(session.wait_for_result(LIVE_MEMBERS)) == LIVE_MEMBERS
    assert set(map(get_slot_number, sessions)) == {1}


def test_sessions_that_are_deferred_in_turn_postpone_another_organizer_twice(monkeypatch):
    def defer_first_session(rules, manifest, *_):
        deferrable_ids = [key for key, period in rules.grace_periods.items() if period.duration_seconds]
        return rules._add_chain_record(manifest, (), deferrable_ids[:1])

    monkeypatch.setattr(SlotRules, "complete_manifest", defer_first_session)
    monkeypatch.setattr(GracePeriod, "record_deferral", lambda *_: 30.0)
    simulation = create_simulation()
    waiting_sessions = [FreightSession(simulation, number, grace_seconds=600) for number in range(1, 11)]
    session = FreightSession(simulation, organizer=1)
    for item in (*waiting_sessions, session):
        item.close()
    recorder = InstanceRecorder(simulation)
    session.wait_for_result(MEMBERS)
    assert [len(instance.parts) for instance in recorder.list_instances(session.id)] == [11, 10, 1]
    assert get_slot_number(session) <= 3


def test_voters_reject_a_manifest_that_defers_one_session_and_opens_another(monkeypatch):
    complete_manifest, forged_manifests = SlotRules.complete_manifest, []

    def open_postponed_session(rules, *arguments):
        manifest = complete_manifest(rules, *arguments)
        record = decode_chain_record(manifest)
        if forged_manifests or not record.deferred_ids:
            return manifest
        opened_record = rules._registry.read_required_record(bytes.fromhex(session.id))
        record = msgspec.structs.replace(
            record, checkpoint=record.checkpoint.consume_sessions([opened_record])
        )
        columns = msgspec.structs.replace(
            manifest.columns, unopened_sessions=encode_sessions([True, False]), chain_record=encode(record)
        )
        forged_manifests.append(type(manifest)(manifest.roster, columns))
        return forged_manifests[0]

    monkeypatch.setattr(SlotRules, "complete_manifest", open_postponed_session)
    simulation = create_simulation()
    waiting_session, session = FreightSession(simulation, grace_seconds=600), FreightSession(simulation, 1)
    simulation.crash(ABSENT_MEMBER)
    waiting_session.close()
    session.close()
    session.wait_for_result(LIVE_MEMBERS)
    assert forged_manifests
    assert get_slot_number(session) == 1


def test_postponed_sessions_do_not_advance_the_organizer_rotation():
    """Organizer 0 fills each even slot with a deferral, and each odd slot with the postponed session."""
    simulation = Simulation(len(MEMBERS), seed=1, organizer_count=2)
    session = FreightSession(simulation, dense=True, organizer=1, statistics=["mean", "median"])
    waiting_sessions = [
        FreightSession(simulation, number, dense=True, grace_seconds=600) for number in range(1, 21)
    ]
    postponed_sessions = [FreightSession(simulation, number, dense=True) for number in range(21, 41)]
    simulation.crash(ABSENT_MEMBER)
    for index, pair in enumerate(zip(waiting_sessions, postponed_sessions, strict=True)):
        for item in pair:
            simulation.call_later(0.7 * index, item.close)
    simulation.run_for(1)
    session.close()
    session.wait_for_result(LIVE_MEMBERS)
    assert get_slot_number(session) == 2
