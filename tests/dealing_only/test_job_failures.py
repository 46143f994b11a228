"""A job that raises commits none of its writes, and a lasting defect causes only a few restarts."""

import pytest

from peermean.protocol.core.job_guard import MAX_SLOT_ABORT_COUNT
from peermean.storage.store_format import StorageError
from peermean.testing.fault_injector import get_record_kind
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.freight import generate_market
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_client import SimulatedClient, create_spec
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBERS = range(9)
ORGANIZER, MEMBER = 0, 5
SHARD_COUNT = 16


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
def test_error_at_any_read_or_write_of_a_session_breaks_no_promise(shard_index):
    accesses = run_session_with_error(None)
    assert {("write", "outcome/*"), ("read", "lock/history/*/*/record"), ("write", "submission/*")} < {
        *accesses
    }
    for index in range(shard_index, len(accesses), SHARD_COUNT):
        assert run_session_with_error(index)[: index + 1] == accesses[: index + 1]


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


def test_slot_whose_jobs_always_fail_is_suspended_and_its_outcome_is_fetched():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    prefix = f"scratch/{simulation.nodes[MEMBER].engine.chain.head.context.consensus_id.hex()}"
    node = plant_defect(simulation, lambda key: key.startswith(prefix) and "/manifest/" not in key)
    session.close()
    session.wait_for_result(MEMBERS)
    simulation.run_for(30)
    check_member_is_counted(simulation, 1)
    assert 0 < node.abort_count <= MAX_SLOT_ABORT_COUNT
