"""A light member's requests that are late, repeated, interrupted or from a restored copy."""

import asyncio
import shutil
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.api.documents import SUBMISSION_MEDIA_TYPE
from peermean.client import Client, SubmissionsError, WaitTimeoutError
from peermean.errors import ConflictError, InvalidInputError, RequestQueuedError
from peermean.light.listing import SessionLister
from peermean.light.process import LightProcess
from peermean.light.sessions import LightSessions
from peermean.protocol.chain.inputs import InputQueue
from peermean.protocol.light import engine
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.statistics.submission import Submission
from tests.light.test_light_commands import close_session, cluster, open_session  # noqa: F401
from tests.node.pauses import pause_and_interrupt, pause_nodes

# ruff: noqa: F811


def create_file(cost):
    return b"lane,cost\na,%d\n" % cost


@pytest.fixture
def config_file(cluster):
    return Path(cluster.light_members[0].config_file)


@pytest.fixture
def client(config_file):
    with Client.from_config(config_file) as light_client:
        yield light_client


def get_contributed_cost(client, session_id):
    return client.get_contribution(session_id).lanes[0].cost


def close_during_submission(cluster, patch, session_id):
    """Let `session_id` end once its file is prepared, and let the command learn that before it stores any."""
    open_sessions = LightSessions._open_sessions

    async def open_and_close(sessions, items):
        await open_sessions(sessions, items)
        close_session(cluster, session_id)
        await sessions._find_session(session_id)

    patch.setattr(LightSessions, "_open_sessions", open_and_close)


def test_session_that_ends_while_other_files_are_prepared_keeps_its_counted_input(
    cluster, client, monkeypatch
):
    ended_id, open_id = open_session(cluster, "ends"), open_session(cluster, "stays open")
    client.submit_file(ended_id, create_file(300))
    close_during_submission(cluster, monkeypatch, ended_id)
    with pytest.raises(SubmissionsError, match="is closed") as failure:
        client.submit_files({ended_id: create_file(400), open_id: create_file(500)})
    assert list(failure.value.receipts) == [open_id]
    assert get_contributed_cost(client, ended_id) == 300


def test_stored_request_to_a_finished_session_is_undone(cluster, client, monkeypatch):
    ended_id, open_id = open_session(cluster, "stored late"), open_session(cluster, "stored in time")
    client.submit_file(ended_id, create_file(330))
    with monkeypatch.context() as patch:  # Release 0.5.0 stored the request, and crashed at its end.
        close_during_submission(cluster, patch, ended_id)
        patch.setattr(engine, "_check_unfinished", lambda record: None)
        patch.setattr(
            InputQueue,
            "_describe_new_request",
            lambda _, record, *arguments: setattr(record, "latest_request", None),
        )
        patch.setattr(InputQueue, "_conclude_request", lambda _, key, record, **options: {}[key])
        with pytest.raises(KeyError):
            client.submit_files({ended_id: create_file(440), open_id: create_file(550)})
    assert client.withdraw_input(open_id).input_state == "none"
    assert get_contributed_cost(client, ended_id) == 330


def test_files_of_one_command_poll_each_unsettled_session_once(cluster, client, monkeypatch):
    files = {
        open_session(cluster, f"many {index}", slice(0)): create_file(600 + 40 * index) for index in range(6)
    }
    client.submit_files(files)
    queries, poll_sessions = [], SessionLister.poll_sessions
    monkeypatch.setattr(
        SessionLister,
        "poll_sessions",
        lambda self, query, **options: queries.append(query) or poll_sessions(self, query, **options),
    )
    client.submit_files(files)
    assert max(map(queries.count, queries)) == 2


def test_more_corrections_than_the_budget_are_committed(cluster, client):
    session_id = open_session(cluster, "corrections")
    for cost in range(1, BUDGET_VERSION_COUNT + 2):
        client.submit_file(session_id, create_file(cost))
    close_session(cluster, session_id)
    assert get_contributed_cost(client, session_id) == BUDGET_VERSION_COUNT + 1


def test_earlier_command_that_gets_the_lock_later_does_not_undo_a_withdrawal(cluster, config_file, client):
    session_id = open_session(cluster, "overtaken", slice(0))
    with Client.connect_for_command(config_file) as command:
        time.sleep(1)  # The age is rounded to milliseconds.
        client.withdraw_input(session_id)
        with pytest.raises(ConflictError, match="a later request"):
            command.submit_file(session_id, create_file(210))
    assert client.get_session(session_id).input_state == "none"


def test_interrupted_submission_changes_nothing(cluster, client):
    session_id = open_session(cluster, "interrupted", slice(0))
    client.preview_file(session_id, create_file(220))
    with pause_and_interrupt(cluster.nodes):
        client.submit_file(session_id, create_file(220))
    assert client.get_session(session_id).input_state == "none"


def test_wait_ends_the_operation_at_its_timeout(client, monkeypatch):
    completed_processes = []

    async def update_slowly(process):
        await asyncio.sleep(30)
        completed_processes.append(process)

    monkeypatch.setattr(LightProcess, "update_roster", update_slowly)
    with pytest.raises(WaitTimeoutError, match="request has timed out"):
        client.wait_for_result("0" * 64, 1)
    assert not completed_processes


def test_repeats_after_the_close_get_the_answers_of_a_node(cluster, client):
    counted_id, withdrawn_id = (
        open_session(cluster, "repeat counted"),
        open_session(cluster, "repeat withdrawn"),
    )
    client.submit_file(counted_id, create_file(240))
    client.withdraw_input(withdrawn_id)
    for session_id in (counted_id, withdrawn_id):
        close_session(cluster, session_id)
    assert client.submit_file(counted_id, create_file(240)).lane_count == 1
    assert not client.withdraw_input(withdrawn_id).has_input
    with pytest.raises(ConflictError, match="is closed"):
        client.submit_file(counted_id, create_file(250))
    with pytest.raises(ConflictError, match="is closed"):
        client.withdraw_input(counted_id)


def test_encoded_submission_with_an_invalid_fleet_is_rejected(cluster, client, monkeypatch):
    session_id = open_session(cluster, "fleet", slice(0))
    monkeypatch.setattr(Submission, "from_bytes", lambda _: Submission(None, None, fleet=b"invalid"))
    with pytest.raises(InvalidInputError, match="fleet"):
        client._request_bytes("PUT", f"/v1/sessions/{session_id}/input", b"", SUBMISSION_MEDIA_TYPE)


def test_restored_copy_reports_only_what_the_holders_confirm(cluster, tmp_path):
    config_file = Path(cluster.light_members[1].config_file)
    state_directory = load_config(config_file).state_directory
    kept_id, corrected_id, missed_id = (open_session(cluster, f"restored {index}") for index in range(3))
    with Client.from_config(config_file) as client:
        client.submit_files({kept_id: create_file(100), corrected_id: create_file(200)})
        shutil.copytree(state_directory, tmp_path / "backup")
        client.submit_files({corrected_id: create_file(300), missed_id: create_file(400)})
        shutil.copytree(tmp_path / "backup", state_directory, dirs_exist_ok=True)
        for session_id in (kept_id, corrected_id):
            close_session(cluster, session_id)
        with pytest.raises(ConflictError, match="cannot tell which submission was counted"):
            client.get_contribution(corrected_id)
        assert get_contributed_cost(client, kept_id) == 100
        with pause_nodes(cluster.nodes[-5:]):
            assert client.get_session(missed_id).input_state == "pending"
        assert client.get_session(missed_id).input_state == "committed"


def test_next_command_sends_a_request_that_was_only_stored(cluster, client, tmp_path):
    session_id, file = open_session(cluster, "stored only"), tmp_path / "März.csv"
    file.write_bytes(create_file(710))
    with pytest.raises(RequestQueuedError, match="peermean session status"):
        client.submit_file(session_id, file, allow_repeat=True, wait_seconds=0)
    session = client.get_session(session_id)
    assert (session.input_state, session.latest_request) == ("committed", session.committed_request)
    assert session.latest_request.file_name == file.name
    close_session(cluster, session_id)
    assert get_contributed_cost(client, session_id) == 710


def test_stored_correction_is_dropped_if_the_next_command_follows_the_close(cluster, client):
    session_id = open_session(cluster, "stored too long")
    client.submit_file(session_id, create_file(720), allow_repeat=True)
    with pytest.raises(RequestQueuedError):
        client.submit_file(session_id, create_file(730), allow_repeat=True, wait_seconds=0)
    close_session(cluster, session_id)
    session = client.get_session(session_id)
    assert (session.latest_request.state, session.committed_request.kind) == ("dropped", "submission")
    assert get_contributed_cost(client, session_id) == 720


def test_queued_request_of_a_restored_copy_does_not_undo_a_later_withdrawal(cluster, tmp_path):
    config_file = Path(cluster.light_members[2].config_file)
    state_directory, session_id = load_config(config_file).state_directory, open_session(cluster, "stale")
    with Client.from_config(config_file) as client:
        with pytest.raises(RequestQueuedError):
            client.submit_file(session_id, create_file(740), allow_repeat=True, wait_seconds=0)
        shutil.copytree(state_directory, tmp_path / "backup")
        client.withdraw_input(session_id)
        shutil.rmtree(state_directory)
        shutil.copytree(tmp_path / "backup", state_directory)
        assert client.get_session(session_id).latest_request.state == "replaced"
        close_session(cluster, session_id)
        assert client.get_session(session_id).is_counted is False


@contextmanager
def restore_afterward(config_file, backup_directory):
    state_directory = load_config(config_file).state_directory
    shutil.copytree(state_directory, backup_directory)
    yield
    shutil.rmtree(state_directory)
    shutil.move(backup_directory, state_directory)


def test_restored_request_that_has_committed_since_keeps_its_period_locked(cluster, tmp_path):
    config_file = Path(cluster.light_members[2].config_file)
    first_id, second_id = (open_session(cluster, "sent later", decimals=decimals) for decimals in (1, 2))
    with Client.from_config(config_file) as client:
        with pytest.raises(RequestQueuedError):
            client.submit_file(first_id, create_file(750), wait_seconds=0)
        with restore_afterward(config_file, tmp_path / "backup"):
            assert client.get_session(first_id).input_state == "committed"
        session = client.get_session(first_id)
        assert (session.input_state, session.latest_request.state) == ("committed", "replaced")
        with pytest.raises(ConflictError, match="already have a submission"):
            client.submit_file(second_id, create_file(760))


def test_restored_correction_that_has_counted_since_is_not_reported_as_dropped(
    cluster, config_file, client, tmp_path
):
    session_id = open_session(cluster, "counted later")
    client.submit_file(session_id, create_file(770))
    with pytest.raises(RequestQueuedError):
        client.submit_file(session_id, create_file(780), wait_seconds=0)
    with restore_afterward(config_file, tmp_path / "backup"):
        assert client.get_session(session_id).input_state == "committed"
    close_session(cluster, session_id)
    session = client.get_session(session_id)
    assert (session.latest_request.state, session.committed_request) == ("replaced", None)
    with pytest.raises(ConflictError, match="cannot tell which submission was counted"):
        client.get_contribution(session_id)
