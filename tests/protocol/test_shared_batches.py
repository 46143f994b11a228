"""Batches that several organizers close their sessions into."""

from collections import Counter

import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import Close, Seal, encode
from peermean.protocol.core.timeouts import BATCH_WINDOW_SECONDS, SEAL_TIMEOUT_SECONDS
from peermean.protocol.engine import batch_former
from peermean.protocol.engine.batch_runner import SEPARATION_FAILURE_COUNT
from peermean.protocol.sessions.announcement import sign_close, sign_seal
from peermean.testing.cheaters import ORGANIZER_STRATEGY, get_engine_class
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.test_batches import MEMBERS, deliver_frames, drop_frames

ORGANIZER_COUNT = 3


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1, organizer_count=ORGANIZER_COUNT)


def create_sessions(simulation, count):
    return [
        FreightSession(simulation, number, dense=True, organizer=number % ORGANIZER_COUNT)
        for number in range(count)
    ]


def list_keys(recorder, sessions):
    return sorted({instance.key for session in sessions for instance in recorder.list_instances(session.id)})


def assert_all_counted(sessions, members=MEMBERS):
    for session in sessions:
        assert session.list_counted(session.wait_for_result(members)) == list(members)


def test_simultaneous_closes_of_three_organizers_share_one_instance(simulation):
    sessions, recorder = create_sessions(simulation, 6), InstanceRecorder(simulation)
    for session in sessions:
        session.close()
    assert_all_counted(sessions)
    assert list_keys(recorder, sessions) == [(0, 0)]


def test_steady_closes_start_one_instance_per_window_and_none_needs_a_second(simulation):
    sessions, recorder = create_sessions(simulation, 30), InstanceRecorder(simulation)
    for session in sessions:
        session.close()
        simulation.run_for(1.5 * BATCH_WINDOW_SECONDS / len(sessions))
    assert_all_counted(sessions)
    assert list_keys(recorder, sessions) == [(0, 0), (1, 0)]


def test_sustained_closes_get_longer_batches(monkeypatch):
    monkeypatch.setattr(batch_former, "BATCH_IDLE_SECONDS", 0.6)
    simulation = Simulation(9, seed=1, organizer_count=ORGANIZER_COUNT)
    sessions, recorder = create_sessions(simulation, 60), InstanceRecorder(simulation)
    for session in sessions:
        session.close()
        simulation.run_for(0.5)
    sessions[-1].wait_for_result(range(9))
    batch_numbers = [recorder.list_instances(session.id)[0].key.batch_number for session in sessions]
    sizes = list(Counter(batch_numbers).values())
    assert max(sizes[:5]) <= 6
    assert 8 <= sizes[-2] <= 9


def test_second_organizer_seals_if_the_first_has_stopped(simulation):
    *sessions, _ = create_sessions(simulation, 3)
    for session in sessions:
        session.close()
    simulation.run_for(0.05)
    simulation.crash(0)
    simulation.run_until(lambda: simulation.nodes[5].engine.pool.instances, SEAL_TIMEOUT_SECONDS / 2)
    assert_all_counted(sessions, MEMBERS[1:])


def test_organizer_that_signs_two_closes_does_not_block_another_organizers_session(simulation, monkeypatch):
    split_session, session = create_sessions(simulation, 2)
    drop_frames(simulation, monkeypatch, Close | Seal)
    for member in MEMBERS:
        closes = (
            sign_close(simulation.identities[1], Close(bytes.fromhex(session.id), 0, b"", False)),
            sign_close(
                simulation.identities[0], Close(bytes.fromhex(split_session.id), member % 2, b"", False)
            ),
        )
        deliver_frames(simulation, member, *closes)
    assert_all_counted([session])
    assert simulation.get_status(5, split_session.id) != "done"


@pytest.mark.parametrize("seed", range(3))
def test_equivocating_organizer_excludes_at_most_f_members_from_the_others_sessions(seed):
    cheaters = {2: get_engine_class(ORGANIZER_STRATEGY)}
    simulation = Simulation(20, seed, cheaters=cheaters, organizer_count=ORGANIZER_COUNT)
    sessions, recorder = create_sessions(simulation, 6), InstanceRecorder(simulation)
    for session in sessions:
        session.close()
    for session in (session for session in sessions if session.organizer not in cheaters):
        assert len(session.wait_for_result(range(3, 20)).excluded) <= FAULT_BOUND
        last_key = recorder.list_instances(session.id)[-1].key
        assert last_key.instance_index < SEPARATION_FAILURE_COUNT + ORGANIZER_COUNT


@pytest.mark.parametrize("has_cancellation", [False, True])
def test_close_from_a_minority_partition_finishes_after_its_batch_has_ended(simulation, has_cancellation):
    early_session, late_session, cancelled_session = create_sessions(simulation, 3)
    minority, node = [1, 4], simulation.nodes[2]
    majority = sorted(set(MEMBERS) - set(minority))
    simulation.partition(minority, majority)
    if has_cancellation:  # The first instance then opens nothing.
        node.execute(node.host, lambda: node.engine.owner.cancel_session(cancelled_session.id))
    early_session.close()
    late_session.close()
    early_session.wait_for_result(majority)
    for member in MEMBERS[9:]:  # The quorum now needs the minority.
        simulation.crash(member)
    simulation.heal()
    late_session.wait_for_result(MEMBERS[:9])


def test_seal_with_an_unknown_session_delays_no_member(simulation):
    session, _ = create_sessions(simulation, 2)
    close = sign_close(simulation.identities[0], Close(bytes.fromhex(session.id), 0, b"", False))
    deliver_frames(
        simulation, 5, close, sign_seal(simulation.roster, simulation.identities[0], 0, (bytes(32),))
    )
    simulation.run_for(0.05)
    seal = sign_seal(simulation.roster, simulation.identities[0], 0, (close.session_id,))
    deliver_frames(simulation, 5, seal)
    simulation.run_for(0.05)
    assert all(node.engine.pool.instances for node in simulation.nodes)


@pytest.mark.parametrize(
    ("signer", "batch_number", "is_closed"), [(0, 1, True), (0, 2, False), (1, 0, False)]
)
def test_close_needs_its_own_organizer_and_a_near_batch(simulation, signer, batch_number, is_closed):
    session, _ = create_sessions(simulation, 2)
    close = Close(bytes.fromhex(session.id), batch_number, b"", False)
    deliver_frames(simulation, 5, sign_close(simulation.identities[signer], close))
    assert (simulation.get_status(5, session.id) != "open") == is_closed


@pytest.mark.parametrize("forgery", [None, "organizer", "signature", "length"])
def test_seal_needs_an_organizer_with_a_session_in_the_batch(simulation, monkeypatch, forgery):
    session, _ = create_sessions(simulation, 2)
    drop_frames(simulation, monkeypatch, Seal)
    session.close()
    simulation.run_for(0.05)
    session_ids = (bytes.fromhex(session.id),) * (129 if forgery == "length" else 1)
    seal = sign_seal(simulation.roster, simulation.identities[forgery == "organizer"], 0, session_ids)
    if forgery == "signature":
        seal = Seal(seal.organizer, 0, session_ids, encode(session_ids)[:64].ljust(64))
    deliver_frames(simulation, 5, seal)
    assert bool(simulation.nodes[5].engine.pool.instances) == (forgery is None)
