"""Open bugs in a node's resources, and in what it reports to its operator."""

import asyncio
import signal
from collections import namedtuple
from functools import partial
from types import SimpleNamespace

import msgspec

from peermean.errors import LimitExceededError, PeermeanError
from peermean.node.http.participation import PERSISTENT_ABSENCE_DAY_COUNT, build_participation_report
from peermean.node.workers.uploads import run_worker
from peermean.protocol.sessions.outcome import compute_result, verify_outcome
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.open_bugs.test_statistics import expect_failure
from tests.protocol.amendments.support import Network
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, drop_frames

Row = namedtuple("Row", ["id", "status", "finished_at"])


@expect_failure("a worker's limit counts wall time")
def test_worker_without_processor_time_does_not_report_its_input_as_too_large():
    errors = []
    try:
        asyncio.run(run_worker(partial(signal.raise_signal, signal.SIGSTOP), timeout_seconds=2))
    except PeermeanError as error:
        errors.append(type(error))
    assert LimitExceededError not in errors


@parametrize_trigger("amendment_count", 0, 3, "a node starts an engine for every chain")
def test_restarted_member_has_no_engine_for_a_retired_chain(amendment_count):
    network = Network()
    for index in range(amendment_count):
        network.amend_roster(policy={"minimum_inputs": 2 + index})
    network.run_for(30)
    network.restart(MEMBER)
    network.run_for(30)
    assert not any(engine.is_retired for engine in network.get_member(MEMBER).engines)


def create_session_service(network, session_ids):
    """Return the methods of member 0 that the report reads. Each session has finished on another day."""
    roster, owner = network.roster, network.get_engine(0).owner
    rows = [Row(bytes.fromhex(key), "done", 86_400 * day) for day, key in enumerate(session_ids)]

    async def render_result(session_id):
        outcome = verify_outcome(roster, owner.get_outcome(session_id))
        return msgspec.json.encode(compute_result(roster, outcome.encoded))

    return SimpleNamespace(
        find_finished_rows=lambda limit: rows,
        render_result=render_result,
        get_session=owner.get_status,
        get_outcome=owner.get_outcome,
        get_roster=lambda _: roster,
    )


@parametrize_trigger("submitters", MEMBERS, OTHERS, "a certificate needs no signature of a slow member")
def test_running_member_is_not_reported_as_persistently_absent(submitters):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    drop_frames(network, "Vote", MEMBER)  # As if each vote arrived after the quorum.
    session_ids = [network.open_session(submitters) for _ in range(PERSISTENT_ABSENCE_DAY_COUNT)]
    for session_id in session_ids:
        network.close_session(session_id)
        network.simulation.wait_until_final(session_id, MEMBERS)
        require_condition(network.get_status(MEMBER, session_id).status == "done", "a session was refused")
    service = create_session_service(network, session_ids)
    report = asyncio.run(build_participation_report(service, len(session_ids), {}))
    assert not any(member.is_persistently_absent for member in report.members)
