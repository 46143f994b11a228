"""A job that raises commits none of its writes, and a lasting defect causes only a few restarts."""

from collections import Counter
from unittest import mock

import pytest

from peermean.errors import UnavailableError
from peermean.protocol.core.frames import Close
from peermean.protocol.core.job_guard import FIRST_SUSPENSION_SECONDS, MAX_ABORT_COUNT, MAX_SLOT_ABORT_COUNT
from peermean.protocol.sessions.announcement import sign_close
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.storage.store_format import StorageError
from peermean.testing.fault_injector import get_record_kind
from peermean.testing.fault_run import FaultRun, RunOptions
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.freight import generate_market
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_client import SimulatedClient, create_spec
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation

MEMBERS = range(9)
ORGANIZER, MEMBER = 0, 5
SHARD_COUNT = 48


class InjectedError(Exception):
    pass


def list_ids(disk, prefix):
    return {key.removeprefix(prefix) for key in disk if key.startswith(prefix)}


def check_disk(disk):
    """Each of these holds after every complete job, and fails in the middle of some."""
    finished_ids, unfinished_ids = list_ids(disk, "finished/"), list_ids(disk, "unfinished/")
    assert finished_ids == list_ids(disk, "outcome/")
    assert not finished_ids & unfinished_ids
    assert len(finished_ids | unfinished_ids) == len(list_ids(disk, "announcement/"))
    assert {key.partition("/")[0] for key in list_ids(disk, "lock/summary/")} <= list_ids(disk, "submission/")


def run_session_with_error(failing_access):
    """Run a session with history, in which `failing_access` of the organizer raises. Return all accesses."""
    simulation = Simulation(len(MEMBERS), seed=1)
    history, node = History(simulation.roster, {}, simulation.identities), simulation.nodes[ORGANIZER]
    client, market = SimulatedClient(simulation, history), generate_market(2 * len(MEMBERS), 3, 1, dense=True)
    simulation.frame_listeners.append(FrameRecorder(history).handle_frame)
    simulation.commit_listeners.append(lambda member, _: member == ORGANIZER and check_disk(node.disk))
    accesses, session_ids = [], []

    def record_access(operation, key):
        accesses.append((operation, get_record_kind(key)))
        if len(accesses) - 1 == failing_access:
            raise StorageError("injected")

    def submit_inputs(session_id):
        for member in MEMBERS:
            client.submit_inputs(member, session_id, [market.get_submission(len(session_ids) * 9 + member)])
        session_ids.append(session_id)
        simulation.call_later(1.0, lambda: client.close_session(session_id))

    def is_finished(session_count):
        client.poll()
        return len(session_ids) == session_count and not history.list_pending_members(
            session_ids[-1], MEMBERS
        )

    client.announce_session(create_spec(market, "first", mode="protected"), submit_inputs)
    simulation.run_until(lambda: is_finished(1), step_seconds=0.1)
    node.access_listeners.append(record_access)
    client.announce_session(create_spec(market, "second", mode="protected"), submit_inputs)
    simulation.run_until(lambda: is_finished(2), step_seconds=0.1)
    simulation.run_for(2)
    assert find_violations(history, MEMBERS) == [], accesses[failing_access or 0]
    assert list_ids(node.disk, "outcome/") == set(session_ids)
    assert simulation.get_result(ORGANIZER, session_ids[1]).history_session == session_ids[0]
    return accesses


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_error_at_each_read_or_write_of_a_session_breaks_no_promise(shard_index):
    accesses = run_session_with_error(None)
    assert {("write", "outcome/*"), ("read", "lock/history/*/*/record"), ("write", "submission/*")} < {
        *accesses
    }
    for index in range(shard_index, len(accesses), SHARD_COUNT):
        assert run_session_with_error(index)[: index + 1] == accesses[: index + 1]


@pytest.mark.parametrize("seed", range(16))
def test_promises_hold_under_read_errors(seed):
    run = FaultRun(seed, RunOptions(member_count=10, read_fault_count=3))
    assert run.run().violations == [], f"{run.strategies}; {run.injector.started_faults}"


def plant_defect(simulation, is_failing_key):
    def fail_write(operation, key):
        if operation == "write" and is_failing_key(key):
            raise InjectedError

    node = simulation.nodes[MEMBER]
    node.tolerated_errors = (InjectedError,)
    node.access_listeners.append(fail_write)
    simulation.commit_listeners.append(lambda *_: check_disk(node.disk))
    return node


def check_member_is_counted(simulation, number):
    session = FreightSession(simulation, number, dense=True)
    session.close()
    assert MEMBER in session.list_counted(session.wait_for_result(MEMBERS))


def test_session_whose_end_always_fails_is_suspended_and_retried_later():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    node = plant_defect(simulation, f"finished/{session.id}".__eq__)
    session.close()
    simulation.run_for(60)
    check_member_is_counted(simulation, 1)
    assert node.abort_count == MAX_ABORT_COUNT
    assert simulation.get_status(MEMBER, session.id) != "done"
    node.access_listeners.clear()
    session.wait_for_result(MEMBERS, timeout_seconds=FIRST_SUSPENSION_SECONDS + 60)


def test_slot_whose_jobs_always_fail_is_suspended_and_its_outcome_is_fetched():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    prefix = f"scratch/{simulation.nodes[MEMBER].engine.chain.head.context.consensus_id.hex()}"
    node = plant_defect(simulation, lambda key: key.startswith(prefix) and "prepare" in key)
    session.close()
    session.wait_for_result(MEMBERS)
    simulation.run_for(30)
    check_member_is_counted(simulation, 1)
    assert 0 < node.abort_count <= MAX_SLOT_ABORT_COUNT


@pytest.mark.parametrize("is_written", [False, True])
def test_peer_whose_frames_always_fail_causes_few_restarts(monkeypatch, is_written):
    simulation = Simulation(len(MEMBERS), seed=1)
    node, failures = plant_defect(simulation, "partial".__eq__), Counter()
    catch_up_class = type(node.engine.lifecycle.catch_up)
    handle_inventory = catch_up_class.handle_inventory

    def fail_inventory(catch_up, peer, frame):
        if peer != 1 or catch_up is not node.engine.lifecycle.catch_up:
            return handle_inventory(catch_up, peer, frame)
        failures[peer] += 1
        if is_written:
            node.host.write("partial", b"1")
        raise InjectedError

    monkeypatch.setattr(catch_up_class, "handle_inventory", fail_inventory)
    simulation.restart(MEMBER)
    simulation.run_for(60)
    check_member_is_counted(simulation, 0)
    assert failures[1] >= MAX_ABORT_COUNT
    assert (node.abort_count, "partial" in node.disk) == (MAX_ABORT_COUNT * is_written, False)


def test_frame_whose_decoding_raises_keeps_the_writes_of_earlier_frames(monkeypatch):
    simulation = Simulation(len(MEMBERS), seed=1)
    session, node = FreightSession(simulation), plant_defect(simulation, lambda _: False)
    close = sign_close(simulation.identities[ORGANIZER], Close(bytes.fromhex(session.id)))
    with monkeypatch.context() as patch:
        patch.setattr(node.engine, "decode_frame", mock.Mock(side_effect=[close, InjectedError]))
        node.execute(node.host, lambda: node.engine.receive_frames(ORGANIZER, [b"close", b"other"]))
    simulation.run_for(node.max_commit_seconds)
    assert (node.abort_count, simulation.get_status(MEMBER, session.id)) == (0, "running")


def test_session_that_an_earlier_release_finished_without_its_outcome_gets_it():
    simulation = Simulation(len(MEMBERS), seed=1)
    session, node = FreightSession(simulation, dense=True), simulation.nodes[MEMBER]
    session.close()
    session.wait_for_result(MEMBERS)
    simulation.run_for(5)
    simulation.crash(MEMBER)
    history_key = next(key for key in node.disk if key.endswith(f"{session.id}/record"))
    for key in (f"outcome/{session.id}", history_key):
        del node.disk[key]
    node.disk.pop("outcomes-checked", None)
    simulation.restart(MEMBER)
    with pytest.raises(UnavailableError, match="being fetched"):
        node.engine.owner.get_outcome(session.id)
    simulation.run_for(10)
    outcomes = (simulation.nodes[member].engine.owner.get_outcome(session.id) for member in (0, MEMBER))
    assert len({decode_outcome(outcome).progress.compute_digest() for outcome in outcomes}) == 1
    assert node.disk[history_key] == simulation.nodes[0].disk[history_key]


def test_lost_announcement_deletes_no_submission():
    simulation = Simulation(len(MEMBERS), seed=1)
    finished, unfinished = (FreightSession(simulation, number, dense=True) for number in range(2))
    finished.close()
    finished.wait_for_result(MEMBERS)
    simulation.crash(MEMBER)
    simulation.nodes[MEMBER].disk["announcement/0/0"] = DAMAGED_VALUE
    simulation.restart(MEMBER)
    simulation.run_for(20)
    for session in (finished, unfinished):
        submission = simulation.nodes[MEMBER].engine.owner.get_submission(session.id)
        assert submission is not None
        assert submission.to_bytes() == session.market.get_submission(MEMBER).to_bytes()


def test_failed_read_leaves_no_partial_exposure_index():
    simulation = Simulation(len(MEMBERS), seed=1)
    FreightSession(simulation, 0, dense=True, market_seed=1, mode="protected")
    session = FreightSession(simulation, 1, dense=True, market_seed=1, mode="protected", submitters=())
    simulation.restart(MEMBER)
    simulation.run_for(5)
    node, submission = simulation.nodes[MEMBER], session.market.get_submission(MEMBER)
    read = node.host.read

    def fail_set_read(key):
        if key.startswith("lock/exposure/") and key[-1].isdigit():
            raise StorageError("injected")
        return read(key)

    node.host.read = fail_set_read
    with pytest.raises(StorageError):
        node.engine.owner.submit_input(session.id, submission, allow_repeat=False)
    node.host.read = read
    assert node.engine.owner.submit_input(session.id, submission, allow_repeat=False).used_count == 2
