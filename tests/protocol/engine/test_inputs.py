"""The owner's requests: their answers, `input_state`, the locks and the exposure."""

import itertools

import pytest

from peermean.errors import ConflictError, LimitExceededError, RequestQueuedError, UnavailableError
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.inputs import AUTOMATIC_RETRY_SECONDS
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.engine.status import UNKNOWN_INPUT_REASON
from peermean.protocol.entry.submitter import Submitter
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import (
    MEMBER,
    MEMBER_COUNT,
    MEMBERS,
    OTHERS,
    drop_frames,
    get_input_state,
    get_stage,
    run_on_member,
)


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=2)


def get_owner(network):
    return network.get_engine(MEMBER).owner


def get_stored_revision(network, session_id):
    stored = get_owner(network).get_submission(session_id)
    revisions = [network.get_submission(MEMBER, session_id, revision).to_bytes() for revision in range(3)]
    return None if stored is None else revisions.index(stored.to_bytes())


def wait_for_input_state(network, session_id, expected_state):
    network.simulation.run_until(lambda: get_input_state(network, session_id) == expected_state)


def finish_session(network, session_id):
    network.close_session(session_id)
    return network.wait_for_result(session_id)


def close_without_member(network, session_id):
    """Heal the partition of `MEMBER` once the others have the outcome."""
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, OTHERS)
    network.simulation.heal()


def submit_automatic_input(network, session_id, revision=0):
    submission = network.get_submission(MEMBER, session_id, revision)
    standing = StandingRequest(
        summarize_submission(get_owner(network).get_spec(session_id), submission), None
    )
    run_on_member(
        network,
        MEMBER,
        lambda engine: engine.owner.submit_input(session_id, submission, False, standing=standing),
    )
    return submission


def fail_call(network, call):
    network.get_engine(MEMBER).services.host.call_later(0.0, lambda: call.on_result(WriteResult.OVER_BUDGET))
    return lambda: None


def test_input_state_follows_a_submission_a_correction_and_a_withdrawal(network):
    session_id = network.open_session(OTHERS)
    states = [get_input_state(network, session_id)]
    for request in (network.submit_input, network.withdraw_input, network.submit_input):
        call = request(MEMBER, session_id)
        states.append(get_input_state(network, session_id))
        network.wait_for_acknowledgement(call)
        states.append(get_input_state(network, session_id))
    assert states == ["none", "pending", "committed", "pending", "none", "pending", "committed"]
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=1))
    assert finish_session(network, session_id) == MEMBERS


@pytest.mark.parametrize("interval_seconds", [0, 0.015, 0.03, 0.045])
def test_overlapping_requests_are_all_acknowledged_and_the_last_counts(network, interval_seconds):
    session_id, calls = network.open_session(OTHERS), []
    for revision in range(3):
        calls.append(network.submit_input(MEMBER, session_id, revision))
        network.simulation.run_for(interval_seconds)
    for call in calls:
        network.wait_for_acknowledgement(call)
    assert finish_session(network, session_id) == MEMBERS


@pytest.mark.parametrize("is_withdrawal", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_request_that_misses_the_close_is_undone(network, is_withdrawal, is_restarted):
    session_id = network.open_session(mode="protected")
    exposure = get_owner(network).build_exposure_report()
    network.simulation.partition([MEMBER], OTHERS)
    call = (
        network.withdraw_input(MEMBER, session_id)
        if is_withdrawal
        else network.submit_input(MEMBER, session_id, revision=1)
    )
    with pytest.raises(RequestQueuedError, match="11 of the 12 nodes"):
        network.wait_for_acknowledgement(call)
    if is_restarted:
        network.simulation.restart(MEMBER)
    assert get_stored_revision(network, session_id) == (None if is_withdrawal else 1)
    close_without_member(network, session_id)
    assert network.wait_for_result(session_id) == MEMBERS
    assert get_stored_revision(network, session_id) == 0
    assert get_owner(network).build_exposure_report() == exposure
    assert MEMBER in network.history.sessions[session_id].report_digests
    status = network.get_status(MEMBER, session_id)
    assert (status.latest_request.state, status.committed_request.kind) == ("dropped", "submission")


def test_dropped_first_submission_releases_its_period_and_its_exposure(network):
    session_id = network.open_session(OTHERS, period="may", mode="protected")
    exposure = get_owner(network).build_exposure_report()
    network.simulation.partition([MEMBER], OTHERS)
    with pytest.raises(RequestQueuedError):
        network.commit_inputs(session_id, [MEMBER])
    close_without_member(network, session_id)
    assert network.wait_for_result(session_id) == OTHERS
    status = network.get_status(MEMBER, session_id)
    assert (status.input_state, status.has_input, status.committed_request) == ("none", False, None)
    assert get_owner(network).build_exposure_report() == exposure
    network.open_session([MEMBER], period="may", mode="protected")


def test_pending_withdrawal_keeps_its_lock_until_it_commits_in_the_background(network):
    session_id, other_id = network.open_session(period="may"), network.open_session([], period="may")
    stop_dropping = drop_frames(network, "Register", MEMBER)
    call = network.withdraw_input(MEMBER, session_id)
    network.simulation.run_until(lambda: call.has_ended, 2 * OUTAGE_SECONDS)
    assert isinstance(call.error, RequestQueuedError)
    network.simulation.restart(MEMBER)
    with pytest.raises(ConflictError, match="already have a submission"):
        network.commit_inputs(other_id, [MEMBER])
    assert get_input_state(network, session_id) == "pending"
    stop_dropping()
    wait_for_input_state(network, session_id, "none")
    network.commit_inputs(other_id, [MEMBER])
    assert finish_session(network, session_id) == OTHERS


def test_only_the_committed_request_can_be_repeated_after_the_close(network):
    session_id = network.open_session()
    assert finish_session(network, session_id) == MEMBERS
    network.commit_inputs(session_id, [MEMBER])
    with pytest.raises(ConflictError, match="is closed"):
        network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=1))


def test_request_that_was_pending_at_a_refusal_is_never_acknowledged(network):
    session_id = network.open_session([0])
    drop_frames(network, "Register", MEMBER)
    network.submit_input(MEMBER, session_id)
    network.simulation.run_for(1)
    assert finish_session(network, session_id) == []
    assert get_stored_revision(network, session_id) is None
    for member in (MEMBER, 0):
        with pytest.raises(ConflictError, match="was refused, and counts no input"):
            network.commit_inputs(session_id, [member])


def test_correction_that_was_pending_at_a_refusal_leaves_the_acknowledged_input(network):
    session_id = network.open_session([MEMBER])
    drop_frames(network, "Register", MEMBER)
    network.submit_input(MEMBER, session_id, revision=1)
    network.simulation.run_for(1)
    assert finish_session(network, session_id) == []
    assert network.get_status(MEMBER, session_id).has_input
    with pytest.raises(ConflictError, match="is closed"):
        network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=1))


def test_member_that_missed_the_result_gets_no_acknowledgement(network):
    session_id = network.open_session(OTHERS)
    network.simulation.partition([MEMBER], OTHERS)
    network.close_session(session_id)
    network.simulation.wait_until_final(session_id, OTHERS)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.heal()
    with pytest.raises(ConflictError, match="closed before the request was shared"):
        network.wait_for_acknowledgement(call)
    assert network.wait_for_result(session_id) == OTHERS
    assert not network.get_status(MEMBER, session_id).has_input


@pytest.mark.parametrize("handler_name", ["handle_reply", "handle_signature"])
def test_automatic_input_survives_a_restart_before_its_certificate(network, handler_name, monkeypatch):
    session_id = network.open_session(OTHERS, mode="protected")
    monkeypatch.setattr(Submitter, handler_name, lambda *_: None)
    network.history.record_submission(MEMBER, session_id, submit_automatic_input(network, session_id))
    network.simulation.run_for(2)
    assert get_input_state(network, session_id) == "pending"
    monkeypatch.undo()
    network.simulation.restart(MEMBER)
    wait_for_input_state(network, session_id, "committed")
    assert finish_session(network, session_id) == MEMBERS


def test_automatic_input_shows_only_once_it_is_committed(network):
    session_id = network.open_session(OTHERS)
    for revision, earlier_revision in ((0, None), (1, 0)):
        submit_automatic_input(network, session_id, revision)
        assert get_stored_revision(network, session_id) == earlier_revision
        assert network.get_status(MEMBER, session_id).has_input == (earlier_revision is not None)
        assert get_owner(network).list_pending_inputs() == [session_id]
        wait_for_input_state(network, session_id, "committed")
        assert get_stored_revision(network, session_id) == revision
        assert network.get_status(MEMBER, session_id).has_input


def test_failed_automatic_input_gives_its_error_until_a_retry_is_due(network, monkeypatch):
    session_id = network.open_session(OTHERS)
    with monkeypatch.context() as patch:
        patch.setattr(Submitter, "add_call", lambda _, call: fail_call(network, call))
        submit_automatic_input(network, session_id)
        wait_for_input_state(network, session_id, "none")
    with pytest.raises(LimitExceededError, match="no further correction"):
        submit_automatic_input(network, session_id)
    network.simulation.run_for(AUTOMATIC_RETRY_SECONDS)
    submit_automatic_input(network, session_id)
    wait_for_input_state(network, session_id, "committed")


def test_automatic_input_from_an_empty_disk_does_not_undo_a_withdrawal(network):
    session_id = network.open_session(mode="protected")
    network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.replace_disk(MEMBER, {})
    network.wait_until_known(session_id, [MEMBER])
    submit_automatic_input(network, session_id)
    network.simulation.run_until(lambda: not network.get_status(MEMBER, session_id).has_input)
    assert finish_session(network, session_id) == OTHERS


@pytest.mark.parametrize("is_empty", [False, True])
def test_replaced_disk_shows_pending_until_it_has_read_its_register(network, is_empty):
    session_id = network.open_session()
    disk = {} if is_empty else dict(network.simulation.nodes[MEMBER].disk)
    network.wait_for_acknowledgement(network.submit_input(MEMBER, session_id, revision=1))
    network.replace_disk(MEMBER, disk)
    states = []
    for _ in range(500):
        network.simulation.run_for(0.002)
        if network.simulation.get_status(MEMBER, session_id):
            states.append(get_input_state(network, session_id))
    assert [state for state, _ in itertools.groupby(states)] == ["pending", "committed"]
    assert network.get_status(MEMBER, session_id).reason == UNKNOWN_INPUT_REASON
    network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    assert (get_input_state(network, session_id), network.get_status(MEMBER, session_id).reason) == (
        "none",
        None,
    )
    assert finish_session(network, session_id) == OTHERS


@pytest.mark.parametrize("uptime_seconds", [0.0, 0.02])
def test_backup_of_a_running_call_does_not_show_the_replaced_input(network, uptime_seconds):
    """Without uptime, the witnesses miss the rollback, and only the register shows the correction."""
    simulation, session_id = network.simulation, network.open_session()
    simulation.run_for(5.0)
    call = network.submit_input(MEMBER, session_id, revision=1)
    simulation.run_for(0.003)
    disk = dict(simulation.nodes[MEMBER].disk)
    network.wait_for_acknowledgement(call)
    simulation.run_for(uptime_seconds)
    network.replace_disk(MEMBER, disk)
    simulation.run_for(5.0)
    assert (get_input_state(network, session_id), get_stored_revision(network, session_id)) != (
        "committed",
        0,
    )
    assert network.get_status(MEMBER, session_id).reason == UNKNOWN_INPUT_REASON
    assert finish_session(network, session_id) == MEMBERS
    simulation.run_for(1.0)
    assert get_stored_revision(network, session_id) is None


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_period_lock_follows_the_register_after_a_lost_disk(network, is_empty, is_withdrawn):
    session_id, other_id = network.open_session(OTHERS, period="may"), network.open_session([], period="may")
    if is_withdrawn:
        network.commit_inputs(session_id, [MEMBER])
    disk = {} if is_empty else dict(network.simulation.nodes[MEMBER].disk)
    request = network.withdraw_input if is_withdrawn else network.submit_input
    network.wait_for_acknowledgement(request(MEMBER, session_id))
    network.simulation.run_for(2)
    stop_dropping = drop_frames(network, "RegisterAnswer")
    network.replace_disk(MEMBER, disk)
    with pytest.raises(UnavailableError, match=f"yet to learn whether session {session_id}"):
        network.commit_inputs(other_id, [MEMBER])
    stop_dropping()
    wait_for_input_state(network, session_id, "none" if is_withdrawn else "committed")
    if not is_withdrawn:
        with pytest.raises(ConflictError, match=f"already have a submission in session {session_id}"):
            network.commit_inputs(other_id, [MEMBER])
        network.wait_for_acknowledgement(network.withdraw_input(MEMBER, session_id))
    network.commit_inputs(other_id, [MEMBER])


@pytest.mark.parametrize("has_later_decision", [False, True])
def test_empty_disk_shows_pending_while_it_lacks_the_admission(network, has_later_decision, monkeypatch):
    session_id = network.open_session()
    monkeypatch.setattr(Slot, "add_totals", lambda *_: None)
    network.close_session(session_id)
    network.simulation.run_for(1)
    network.open_session([0])
    read_decision, head_number = Chain.read_decision, network.get_engine(0).chain.head.number
    latest_id = compute_consensus_id(network.roster, head_number - 1)
    monkeypatch.setattr(
        Chain,
        "read_decision",
        lambda chain, _: read_decision(chain, latest_id) if has_later_decision else None,
    )
    network.replace_disk(MEMBER, {})
    network.simulation.run_for(1)
    assert network.get_engine(MEMBER).services.rollback_detector.is_ready
    assert get_stage(network, MEMBER, session_id) is None
    assert get_input_state(network, session_id) == "pending"
