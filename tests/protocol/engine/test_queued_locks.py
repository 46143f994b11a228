"""An input stays locked, charged and truthfully reported for as long as it can count."""

import pytest

from peermean.errors import ConflictError, RepeatedDataError
from peermean.protocol.chain.inputs import REQUEST_PREFIX
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, OTHERS, drop_frames
from tests.protocol.engine.test_inputs import finish_session, get_owner, wait_for_input_state
from tests.protocol.engine.test_request_queue import get_requests, queue_correction


@pytest.fixture
def network():
    return CheckedNetwork(MEMBER_COUNT, seed=2)


def open_two_sessions(network, mode):
    """Return the first one's ID, and a function that previews its inputs for another topic."""
    first_id = network.open_session(mode=mode)
    second_id = network.announce_session(market=network.markets[first_id], topic="other", mode=mode)
    network.wait_until_known(second_id, [MEMBER])

    def preview_revision(revision):
        submission = network.get_submission(MEMBER, first_id, revision)
        return get_owner(network).submit_input(second_id, submission, False, is_dry_run=True)

    return first_id, preview_revision


def block_correction(network, session_id, stage):
    if stage == "queued":
        queue_correction(network, session_id)
        return network.simulation.heal
    stop_dropping = drop_frames(network, "Register", MEMBER)
    network.submit_input(MEMBER, session_id, revision=1)
    network.simulation.run_for(5)
    return stop_dropping


@pytest.mark.parametrize("stage", ["queued", "certified"])
def test_replaced_data_is_locked_until_its_correction_commits(network, stage):
    session_id, preview_revision = open_two_sessions(network, "exact")
    unblock = block_correction(network, session_id, stage)
    with pytest.raises(RepeatedDataError, match="until its correction is committed"):
        preview_revision(0)
    unblock()
    wait_for_input_state(network, session_id, "committed")
    preview_revision(0)


@pytest.mark.parametrize("stage", ["queued", "certified"])
def test_replaced_data_is_charged_until_its_correction_commits(network, stage):
    session_id, preview_revision = open_two_sessions(network, "protected")
    unblock = block_correction(network, session_id, stage)
    assert [preview_revision(revision).used_count for revision in (0, 1)] == [2, 2]
    unblock()
    wait_for_input_state(network, session_id, "committed")
    assert [preview_revision(revision).used_count for revision in (0, 1)] == [1, 2]


def test_replaced_data_is_released_if_an_earlier_release_has_ended_the_correction(network):
    session_id, preview_revision = open_two_sessions(network, "exact")
    queue_correction(network, session_id)
    node = network.simulation.nodes[MEMBER]
    replaced = {key: value for key, value in node.disk.items() if "replaced-summary" in key}
    network.simulation.heal()
    network.simulation.run_until(lambda: not any(REQUEST_PREFIX in key for key in node.disk))
    network.simulation.crash(MEMBER)
    node.disk |= replaced
    network.simulation.restart(MEMBER)
    network.wait_until_known(session_id, [MEMBER])
    assert replaced
    preview_revision(0)


@pytest.mark.parametrize("has_earlier_input", [False, True])
def test_backup_does_not_report_a_request_as_dropped_that_has_counted_since(network, has_earlier_input):
    session_id = network.open_session(None if has_earlier_input else OTHERS)
    network.wait_until_known(session_id, [MEMBER])
    queue_correction(network, session_id)
    backup = dict(network.simulation.nodes[MEMBER].disk)
    network.simulation.heal()
    wait_for_input_state(network, session_id, "committed")
    assert MEMBER in finish_session(network, session_id)
    network.replace_disk(MEMBER, backup)
    network.simulation.run_for(60)
    latest, committed = get_requests(network, session_id)
    assert (latest.state, committed) == ("replaced", None)


def test_certified_submission_that_the_result_omits_is_not_the_stored_input(network):
    session_id = network.open_session(OTHERS)
    network.wait_until_known(session_id, [MEMBER])
    drop_frames(network, "Register", MEMBER)
    call = network.submit_input(MEMBER, session_id)
    network.simulation.run_for(1)
    assert finish_session(network, session_id) == OTHERS
    network.simulation.run_for(2)
    assert isinstance(call.error, ConflictError)
    assert get_owner(network).get_submission(session_id) is None
    assert not network.get_status(MEMBER, session_id).has_input
