"""A request continues without its caller, and never replaces a later one."""

import msgspec
import pytest

from peermean.errors import ConflictError, RequestQueuedError
from peermean.protocol.chain.inputs import REQUEST_PREFIX
from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.entry.submitter import Submitter
from peermean.protocol.light.proofs import build_admission_proof
from peermean.protocol.register.versions import Rank
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.light_network import LightSimulation
from peermean.testing.resources import Resources
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, MEMBERS, OTHERS, drop_frames, run_on_member
from tests.protocol.engine.test_inputs import finish_session, get_stored_revision, wait_for_input_state


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=2)


def get_requests(network, session_id):
    status = network.get_status(MEMBER, session_id)
    return status.latest_request, status.committed_request


def queue_correction(network, session_id):
    """Leave `MEMBER` partitioned, with a blocked request that has reached no holder."""
    network.simulation.partition([MEMBER], OTHERS)
    with pytest.raises(RequestQueuedError):
        network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=1))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("absent_count", [5, 9])
def test_submission_commits_by_itself_once_absent_nodes_return(absent_count, is_restarted):
    network = CheckedNetwork(16, seed=1)
    simulation, absent_members = network.simulation, range(16 - absent_count, 16)
    session_id = network.open_session(absent_members)
    for member in absent_members:
        simulation.crash(member)
    call = network.submit_input(MEMBER, session_id)
    simulation.run_for(INPUT_CALL_SECONDS + 1)
    assert f"{absent_count} of the 16 nodes that store it are unreachable" in str(call.error)
    if is_restarted:
        simulation.restart(MEMBER)
    simulation.run_for(300)
    latest, _ = get_requests(network, session_id)
    assert (latest.kind, latest.is_blocked, latest.may_switch_off) == ("submission", True, False)
    assert network.get_engine(MEMBER).counters["entry_attempts"] <= 4
    for member in absent_members:
        simulation.restart(member)
    wait_for_input_state(network, session_id, "committed")
    latest, committed = get_requests(network, session_id)
    assert (latest, latest.may_switch_off) == (committed, True)
    assert finish_session(network, session_id) == [MEMBER, *absent_members]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_last_of_several_queued_requests_counts(network, is_restarted):
    session_id = network.open_session()
    queue_correction(network, session_id)
    network.withdraw_input(MEMBER, session_id)
    network.submit_input(MEMBER, session_id, revision=2)
    network.simulation.run_for(1)
    latest, committed = get_requests(network, session_id)
    assert latest.requested_at > committed.requested_at
    if is_restarted:
        network.simulation.restart(MEMBER)
    network.simulation.heal()
    wait_for_input_state(network, session_id, "committed")
    assert finish_session(network, session_id) == MEMBERS
    assert get_stored_revision(network, session_id) == 2


def test_queued_withdrawal_commits_after_a_restart(network):
    session_id = network.open_session()
    network.simulation.partition([MEMBER], OTHERS)
    with pytest.raises(RequestQueuedError):
        network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.simulation.restart(MEMBER)
    network.simulation.heal()
    wait_for_input_state(network, session_id, "none")
    assert finish_session(network, session_id) == OTHERS


def test_slow_uplink_gives_no_error_and_one_entry():
    network = CheckedNetwork(9, seed=1, resources=Resources(uplink_bits_per_second=1e6))
    markets = [generate_market(9, 2000, seed) for seed in range(12)]
    session_ids = [network.announce_session(market=market, topic=str(market.seed)) for market in markets]
    network.simulation.run_for(600)
    started_at_seconds = network.simulation.now_seconds
    calls = [network.submit_input(MEMBER, session_id) for session_id in session_ids]
    network.simulation.run_until(lambda: all(call.has_ended for call in calls), 600)
    assert network.simulation.now_seconds - started_at_seconds > INPUT_CALL_SECONDS
    assert [call.error for call in calls] == [None] * len(calls)
    assert network.get_engine(MEMBER).counters["entry_attempts"] == 1


def test_caller_with_a_timeout_outwaits_an_outage(network):
    session_id, verdicts = network.open_session(), []
    queue_correction(network, session_id)
    for timeout_seconds in (0, 100):
        run_on_member(
            network,
            MEMBER,
            lambda engine, seconds=timeout_seconds: engine.owner.call_when_input_confirmed(
                session_id, verdicts.append, seconds
            ),
        )
    network.simulation.run_for(2 * INPUT_CALL_SECONDS)
    assert list(map(type, verdicts)) == [RequestQueuedError]
    network.simulation.heal()
    network.simulation.run_until(lambda: len(verdicts) == 2)
    assert verdicts[1] is None


def test_repeat_is_not_stored_again(network):
    session_id = network.open_session()
    queue_correction(network, session_id)
    lifecycle = network.get_engine(MEMBER).lifecycle
    record = lifecycle.registry.unfinished[bytes.fromhex(session_id)]
    lock, request = lifecycle.submissions.locks.get_lock(record), record.latest_request
    network.submit_input(MEMBER, session_id, revision=1)
    network.simulation.run_for(1)
    assert (lifecycle.submissions.locks.get_lock(record), record.latest_request) == (lock, request)


@pytest.mark.parametrize("is_checked", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_restored_light_request_does_not_replace_a_later_withdrawal(monkeypatch, seed, is_checked):
    """The backup's failed attempts have raised its version, so no holder shows it the withdrawal."""
    network, member = LightSimulation(MEMBER_COUNT, 1, seed), MEMBER_COUNT
    session_id = network.open_session("1", MEMBERS)
    submission = network.markets[session_id].get_submission(member)
    record = network.start_process(member, session_id)
    network.get_light_engine(member).submit_input(record, submission, False, None)
    network.run_for(1)
    backup = dict(network.nodes[member].disk)
    network.wait_for_acknowledgement(network.start_light_request(member, session_id, None))
    network.nodes[member].disk = backup
    if not is_checked:
        monkeypatch.setattr(Submitter, "_check_replacements", lambda *_: True)
    record = network.start_process(member, session_id)
    writer = network.get_light_engine(member).entry.submitter.writer
    for _ in range(3):
        writer.detach_call(writer.begin_attempt([record.session_id], Rank.MANUAL)[0])
    engine = network.get_light_engine(member)
    engine.open_session(
        record, build_admission_proof(network.roster, network.nodes[0].engine.lifecycle, record.session_id)
    )
    network.run_until(lambda: engine.inputs.is_settled(record.session_id))
    assert engine.inputs.describe_requests(record)[0].state == ("replaced" if is_checked else "committed")
    assert (member in network.finish_session(session_id)) != is_checked


def test_restored_node_drops_its_queued_request(network):
    session_id = network.open_session()
    queue_correction(network, session_id)
    backup = dict(network.simulation.nodes[MEMBER].disk)
    network.simulation.heal()
    network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.replace_disk(MEMBER, backup)
    wait_for_input_state(network, session_id, "none")
    assert get_requests(network, session_id)[0].state == "replaced"
    assert finish_session(network, session_id) == OTHERS


def test_request_of_an_earlier_release_is_undone(network):
    """Release 0.6.0 rewrites the session's record without the fields that it does not know."""
    session_id = network.open_session()
    queue_correction(network, session_id)
    network.simulation.crash(MEMBER)
    disk = network.simulation.nodes[MEMBER].disk
    (key,) = (key for key in disk if key.endswith(f"unfinished/{session_id}"))
    fields = msgspec.msgpack.decode(disk[key])
    disk[key] = msgspec.msgpack.encode(
        {name: value for name, value in fields.items() if "request" not in name}
    )
    assert any(REQUEST_PREFIX in key for key in disk)
    network.simulation.heal()
    network.simulation.restart(MEMBER)
    wait_for_input_state(network, session_id, "committed")
    assert (get_stored_revision(network, session_id), get_requests(network, session_id)) == (0, (None, None))


@pytest.mark.parametrize(
    ("frame_name", "expected_state"), [("RegisterReply", "committed"), ("Register", "dropped")]
)
def test_outcome_settles_the_state_of_an_unconfirmed_correction(network, frame_name, expected_state):
    session_id = network.open_session()
    drop_frames(network, frame_name, MEMBER if frame_name == "Register" else None)
    call = network.submit_input(MEMBER, session_id, revision=1)
    network.simulation.run_for(1)
    assert finish_session(network, session_id) == MEMBERS
    network.simulation.run_for(2)
    latest, committed = get_requests(network, session_id)
    assert (latest.kind, latest.state) == ("correction", expected_state)
    assert call.is_acknowledged if expected_state == "committed" else isinstance(call.error, ConflictError)
    assert (
        get_stored_revision(network, session_id) == (committed.kind == "correction") == (latest == committed)
    )
