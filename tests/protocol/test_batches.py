"""Closes, batches and their consecutive instances."""

import pytest
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.protocol.core.frames import Close, HistoryReply, HistoryRequest, Seal, decode_frame, encode
from peermean.protocol.engine import instance_pool
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.protocol.sessions.catch_up import MAX_REQUESTS_PER_ROUND
from peermean.protocol.sessions.history import HistoryRank, HistoryRecord
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.statistics.names import normalize_name
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def list_statuses(simulation, session, members=MEMBERS):
    return {simulation.get_status(member, session.id) for member in members}


def read_progress(simulation, session, member=0):
    return decode_outcome(simulation.nodes[member].engine.owner.get_outcome(session.id)).progress


def deliver_frames(simulation, member, *frames):
    node = simulation.nodes[member]
    sender = simulation.roster.neighbors[member][0]
    node.execute(node.host, lambda: node.engine.receive_frames(sender, list(map(encode, frames))))


def drop_frames(simulation, monkeypatch, frame_type):
    transmit = simulation.transmit

    def transmit_others(source, destination, frame):
        if not isinstance(decode_frame(frame), frame_type):
            transmit(source, destination, frame)

    monkeypatch.setattr(simulation, "transmit", transmit_others)


def test_queued_sessions_close_everywhere_and_finish_without_their_organizer(simulation, monkeypatch):
    monkeypatch.setattr(instance_pool, "MAX_RUNNING_INSTANCES", 1)
    monkeypatch.setattr("peermean.protocol.sessions.batches.MAX_BATCH_SESSIONS", 1)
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


def test_batch_starts_without_its_seal(simulation, monkeypatch):
    drop_frames(simulation, monkeypatch, Seal)
    session = FreightSession(simulation)
    session.close()
    simulation.run_for(1.0)
    simulation.crash(0)
    assert simulation.nodes[1].engine.owner.get_status(session.id).phase == "queued"
    assert len(session.wait_for_result(MEMBERS[1:]).counted) == len(MEMBERS) - 1


def test_member_that_missed_the_close_gets_it_on_its_return(simulation):
    session = FreightSession(simulation)
    for member in MEMBERS[4:]:
        simulation.crash(member)
    session.close()
    simulation.run_for(10.0)
    for member in MEMBERS[4:]:
        simulation.restart(member)
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


def test_session_is_retried_after_every_member_restarts_during_contribution(simulation):
    session = FreightSession(simulation)
    session.close()
    simulation.run_for(5 * simulation.max_delay_seconds)
    for member in MEMBERS:
        simulation.restart(member)
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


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


def test_session_with_too_few_inputs_is_refused_although_a_member_stays_away(simulation):
    session = FreightSession(simulation, submitters=range(4))
    simulation.crash(11)
    session.close()
    simulation.wait_until_final(session.id, MEMBERS[:11])
    assert list_statuses(simulation, session, MEMBERS[:11]) == {"refused"}


def test_session_that_is_closed_into_two_batches_gets_at_most_one_manifest(simulation, monkeypatch):
    session, _ = FreightSession(simulation, 0), FreightSession(simulation, 1)
    drop_frames(simulation, monkeypatch, Close | Seal)
    recorders = [InstanceRecorder(simulation, member) for member in MEMBERS]
    identity = simulation.identities[0]
    for batch_numbers in ((0, 1), (1, 0)):
        for member in MEMBERS:
            number = batch_numbers[member < 2]
            close = sign_close(identity, Close(bytes.fromhex(session.id), number, b"", False))
            deliver_frames(
                simulation, member, close, sign_seal(simulation.roster, identity, number, (close.session_id,))
            )
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS[2:])
    instances = [instance for recorder in recorders for instance in recorder.list_instances(session.id)]
    assert {instance.key.batch_number for instance in instances} == {0, 1}
    assert {instance.key.batch_number for instance in instances if instance.decision} == {0}


def test_next_period_uses_the_history_and_a_member_without_it_fetches_it(simulation):
    first = FreightSession(simulation, 0)
    first.close()
    first.wait_for_result(MEMBERS)
    second = FreightSession(simulation, 1)
    simulation.nodes[3].host.delete_prefix("lock/history/")
    second.close()
    assert len(second.wait_for_result(MEMBERS).counted) == len(MEMBERS)
    progresses = read_progress(simulation, first), read_progress(simulation, second)
    assert [item.history_id.hex() for item in progresses] == ["", first.id]


def test_organizer_cannot_claim_old_history_or_a_first_session(simulation):
    sessions = []
    for number in range(2):
        sessions.append(FreightSession(simulation, number))
        sessions[-1].close()
        sessions[-1].wait_for_result(MEMBERS)
    third, identity = FreightSession(simulation, 2), simulation.identities[0]
    close = sign_close(identity, Close(bytes.fromhex(third.id), 2, bytes.fromhex(sessions[0].id), True))
    deliver_frames(simulation, 1, close, sign_seal(simulation.roster, identity, 2, (close.session_id,)))
    third.wait_for_result(MEMBERS)
    progress = read_progress(simulation, third)
    assert progress.history_id.hex() == sessions[1].id


def test_result_of_few_members_is_no_history():
    simulation = Simulation(24, seed=1)
    first = FreightSession(simulation, 0, submitters=range(5))
    first.close()
    first.wait_for_result(range(24))
    assert simulation.nodes[1].engine.lifecycle.histories.get_latest_id(first.spec.topic) == b""


def test_members_that_disagree_on_the_history_open_nothing_until_they_agree(simulation):
    first = FreightSession(simulation, 0)
    first.close()
    first.wait_for_result(MEMBERS)
    record = simulation.nodes[0].engine.lifecycle.histories.read_newest(
        first.spec.topic, [bytes.fromhex(first.id)]
    )
    newer = HistoryRecord(replace(record.rank, generation=2, session_id=bytes(32)), record.summary)
    assert newer.rank > record.rank > HistoryRank()

    def add_newer_history(members):
        for member in members:
            simulation.nodes[member].engine.lifecycle.histories.add_history(first.spec.topic, newer)

    add_newer_history(MEMBERS[6:])
    second, recorder = FreightSession(simulation, 1), InstanceRecorder(simulation)
    second.close()
    simulation.run_until(lambda: simulation.get_status(0, second.id) == "delayed")
    add_newer_history(MEMBERS[:6])
    result = second.wait_for_result(MEMBERS)
    assert (len(result.counted), result.history_session) == (len(MEMBERS), bytes(32).hex())
    *failed_instances, _ = recorder.list_instances(second.id)
    assert all(instance.failure_reason and not instance.certified_sum for instance in failed_instances)


def test_protected_session_beside_an_exact_one_over_the_same_data_has_noise(simulation):
    exact = FreightSession(simulation, 0, mode="exact")
    session_id = simulation.announce(replace(exact.spec, mode="protected", period="1"))
    for member in MEMBERS[1:]:
        simulation.submit(member, session_id, exact.market.get_submission(member))
    simulation.run_for(1.0)
    identity = simulation.identities[0]
    close = sign_close(identity, Close(bytes.fromhex(session_id), 1, b"", True))
    deliver_frames(simulation, 1, close, sign_seal(simulation.roster, identity, 1, (close.session_id,)))
    simulation.wait_until_final(session_id, MEMBERS)
    assert simulation.get_result(1, session_id).protections.has_random_weights


def test_history_requests_count_toward_the_quota_of_catch_up_frames(simulation, monkeypatch):
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result(MEMBERS)
    sent_frames = []
    monkeypatch.setattr(simulation.nodes[1].host, "send_frame", lambda _, frame: sent_frames.append(frame))
    request = HistoryRequest(compute_digest("topic", normalize_name(session.spec.topic)), b"")
    deliver_frames(simulation, 1, *[request] * (3 * MAX_REQUESTS_PER_ROUND))
    reply_count = sum(isinstance(decode_frame(frame), HistoryReply) for frame in sent_frames)
    assert 0 < reply_count <= MAX_REQUESTS_PER_ROUND
