"""A member's data is counted once, across concurrent sessions, restarts and lost disks."""

from hashlib import blake2s

import msgspec
import numpy as np
import pytest

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, InvalidInputError, UnavailableError
from peermean.protocol.sessions import migration
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.freight import generate_market
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_client import create_spec
from peermean.testing.simulator import Simulation

MEMBERS = range(10)
MEMBER = 5


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def submit_new_data(simulation, period, allow_repeat=False):
    session = FreightSession(simulation, period, submitters=[], dense=True)
    simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER), allow_repeat)


def submit_same_data(simulation, session, period):
    session_id = simulation.announce(create_spec(session.market, str(period)))
    simulation.submit(MEMBER, session_id, session.market.get_submission(MEMBER))


def test_open_session_locks_period_and_data_across_a_restart(simulation):
    session = FreightSession(simulation, 0, dense=True)
    simulation.restart(MEMBER)
    with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
        submit_new_data(simulation, 0)
    with pytest.raises(ConflictError, match=f"mostly repeats the submission to session {session.id}"):
        submit_same_data(simulation, session, 1)
    submit_new_data(simulation, 2)
    submit_new_data(simulation, 0, allow_repeat=True)


@pytest.mark.parametrize("is_disk_empty", [True, False])
@pytest.mark.parametrize("is_finished", [True, False])
def test_period_stays_locked_after_a_lost_disk(simulation, is_disk_empty, is_finished):
    simulation.run_for(1)
    old_disk = {} if is_disk_empty else dict(simulation.nodes[MEMBER].disk)
    session = FreightSession(simulation, 0, dense=True)
    session.close()
    if not is_finished:
        engine = simulation.nodes[MEMBER].engine
        simulation.run_until(
            lambda: engine.owner.get_status(session.id).phase == "mixing", step_seconds=0.001
        )
        for member in (7, 8, 9):
            simulation.pause(member)
    else:
        session.wait_for_result(MEMBERS)
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = old_disk
    simulation.restart(MEMBER)
    simulation.resume(9)
    with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
        submit_new_data(simulation, 0)
    assert MEMBER in session.list_counted(session.wait_for_result([MEMBER]))


def test_refusal_releases_the_lock(simulation):
    session = FreightSession(simulation, 0, submitters=[MEMBER], dense=True)
    session.close()
    simulation.wait_until_final(session.id, MEMBERS)
    assert simulation.get_status(MEMBER, session.id) == "refused"
    submit_same_data(simulation, session, 0)


def test_pending_input_releases_its_lock_only_once_its_exclusion_is_final(simulation):
    others = [member for member in MEMBERS if member != MEMBER]
    session = FreightSession(simulation, 0, submitters=others, dense=True)
    other_session = FreightSession(simulation, 0, submitters=[], dense=True)
    submission = other_session.market.get_submission(MEMBER)
    stop_dropping = simulation.drop_frames(
        lambda source, _, data: source == MEMBER and describe_frame(data).type_name == "Register"
    )
    call = simulation.start_submission(MEMBER, session.id, session.market.get_submission(MEMBER))
    simulation.run_until(lambda: call.has_ended, 200)
    assert "is stored and queued" in str(call.error)
    simulation.partition([MEMBER], others)
    session.close()
    assert session.list_counted(session.wait_for_result(others)) == others
    with pytest.raises(ConflictError, match=session.id):
        simulation.submit(MEMBER, other_session.id, submission)
    simulation.heal()
    stop_dropping()
    simulation.wait_until_final(session.id, [MEMBER])
    simulation.submit(MEMBER, other_session.id, submission)


def test_input_without_lanes_is_an_error_and_a_withdrawal_is_not_taken_for_a_loss(simulation):
    session = FreightSession(simulation, 0, dense=True)
    lane_count, node = session.spec.lane_count, simulation.nodes[MEMBER]
    empty = Submission(np.zeros(lane_count, np.bool_), np.zeros(lane_count, np.int64), None)
    with pytest.raises(InvalidInputError, match="serves no lane"):
        simulation.submit(MEMBER, session.id, empty)
    simulation.withdraw(MEMBER, session.id)
    submit_same_data(simulation, session, 1)
    session.close()
    result = session.wait_for_result(MEMBERS)
    assert session.list_counted(result) == [member for member in MEMBERS if member != MEMBER]
    assert node.engine.owner.get_status(session.id).observations == []


def test_locks_of_the_first_release_are_normalized_at_the_start(simulation):
    spec = SessionSpec("Van", "2027-01", [LaneSpec("A, 01", 0, 9)], mode="exact")
    submission = Submission(np.ones(1, np.bool_), np.array([500]))
    session_id = simulation.announce(spec)
    simulation.submit(MEMBER, session_id, submission)
    simulation.run_for(1)
    simulation.crash(MEMBER)
    node = simulation.nodes[MEMBER]
    node.disk = {key: value for key, value in node.disk.items() if not key.startswith("lock")} | {
        f"lock/{compute_digest('period', 'Van', '2027-01')[:12].hex()}/{session_id}": b"\x92\x01\xc2",
        f"lock/summary/{session_id}/1": blake2s(b"a, 01").digest()[:8] + np.float64(5).tobytes(),
    }
    del node.disk[migration._MIGRATED_KEY]
    simulation.restart(MEMBER)
    for period, message in (("2027-01 ", "already have a submission"), ("2027-02", "mostly repeats")):
        other_id = simulation.announce(msgspec.structs.replace(spec, period=period))
        with pytest.raises(ConflictError, match=message):
            simulation.submit(MEMBER, other_id, submission)


def test_correction_under_another_roster_version_moves_the_lock_to_the_new_data(simulation):
    market = generate_market(3, 20, seed=1, dense=True)
    old_version, new_version = (
        SubmissionStore(simulation.nodes[MEMBER].host, simulation.roster) for _ in range(2)
    )

    def save_submission(store, sequence, data_index):
        record = SessionRecord(bytes([sequence]), 0, sequence, "topic", str(sequence), 0, None)
        store.save_submission(record, create_spec(market, "0"), market.get_submission(data_index), False)

    save_submission(old_version, 1, data_index=0)
    save_submission(new_version, 2, data_index=1)
    save_submission(old_version, 1, data_index=2)
    save_submission(old_version, 1, data_index=2)
    with pytest.raises(ConflictError, match="mostly repeats the submission to session 01"):
        save_submission(new_version, 3, data_index=2)
    save_submission(new_version, 3, data_index=0)


def test_data_submitted_after_a_withdrawal_is_locked(simulation):
    market = generate_market(3, 20, seed=1, dense=True)
    store, spec = SubmissionStore(simulation.nodes[MEMBER].host, simulation.roster), create_spec(market, "0")
    records = [SessionRecord(bytes([index]), 0, index, "topic", str(index), 0, None) for index in range(3)]
    for index in range(2):
        store.save_submission(records[index], spec, market.get_submission(index), False)
    store.withdraw_submission(records[0])
    store.locks.release_lock(records[0])
    store.save_submission(records[0], spec, market.get_submission(2), False)
    with pytest.raises(ConflictError, match="mostly repeats the submission to session 00"):
        store.save_submission(records[2], spec, market.get_submission(2), False)


def test_period_of_an_open_session_stays_locked_after_a_lost_disk(simulation):
    session = FreightSession(simulation, 0, dense=True)
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk = {}
    simulation.restart(MEMBER)
    simulation.run_for(10)
    with pytest.raises((ConflictError, UnavailableError), match=session.id):
        submit_new_data(simulation, 0)
