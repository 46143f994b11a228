"""How a caller chooses its wait, and what it sees of a queued request."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import httpx
import pytest
from msgspec.structs import replace

from peermean.api.input_headers import (
    FILE_NAME_HEADER,
    MAX_FILE_NAME_LENGTH,
    REQUESTED_AT_HEADER,
    InputHeaders,
)
from peermean.cli.common import ExitCode
from peermean.client import SubmissionsError
from peermean.errors import InvalidInputError, PeermeanError, RequestQueuedError
from peermean.protocol.status import RequestStatus
from tests.alliance.support import create_file
from tests.alliance.test_live_changes import kill_nodes
from tests.cli.support import run_command
from tests.node.pauses import pause_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.clusters import announce_session, run_members

MEMBER = 1
OWN_TIME = 1000.0


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("queue")) as running:
        yield running


@pytest.mark.parametrize(
    "headers", [InputHeaders(), InputHeaders(0.0, "Kosten März 100%.xlsx"), InputHeaders(2.5)]
)
def test_headers_keep_their_values(headers):
    assert InputHeaders.parse(headers.format()) == headers


def test_other_preferences_are_ignored_and_a_long_name_is_cut():
    headers = InputHeaders.parse(
        {"Prefer": "respond-async, WAIT=7", FILE_NAME_HEADER: "%ff\udcff" + "a" * 999}
    )
    assert (headers.wait_seconds, len(headers.file_name.encode().decode())) == (7, MAX_FILE_NAME_LENGTH)


@pytest.mark.parametrize("value", ["", "-1", "nan", "1e999", "soon"])
def test_invalid_wait_is_rejected(value):
    with pytest.raises(InvalidInputError, match="number of seconds"):
        InputHeaders.parse({"Prefer": f"wait={value}"})


def test_request_that_is_only_stored_gets_202_and_commits_after_a_restart(members):
    cluster, clients = members
    node, client, session_id = cluster.nodes[MEMBER], clients[MEMBER], announce_session(clients, "stored")
    with pause_nodes(cluster.nodes[3:]):
        response = client._http.put(
            f"/v1/sessions/{session_id}/input",
            content=create_file(1200),
            headers={"Prefer": "wait=0", FILE_NAME_HEADER: "M%C3%A4rz.csv"},
        )
        assert (response.status_code, response.json()["id"]) == (httpx.codes.ACCEPTED, session_id)
        queued = client.get_session(session_id).latest_request
        assert (queued.file_name, queued.may_switch_off) == ("März.csv", False)
        assert float(response.headers[REQUESTED_AT_HEADER]) == queued.requested_at
        kill_nodes([node])
    cluster.start()
    committed = client.wait_for_input(session_id, TIMEOUT_SECONDS).committed_request
    assert (committed.file_name, committed.requested_at) == (queued.file_name, queued.requested_at)
    assert [lane.cost for lane in client.get_input(session_id)] == [1200]


def test_repeats_join_their_requests_and_report_the_progress(members, tmp_path):
    cluster, clients = members
    client, file, reports = clients[MEMBER], tmp_path / "costs.csv", []
    session_ids = [announce_session(clients, topic) for topic in ("first", "second")]
    file.write_bytes(create_file(3400))
    files = {session_ids[0]: file, session_ids[1]: create_file(2300)}
    with ThreadPoolExecutor() as executor, client.watch_requests(session_ids, reports.append):
        with pause_nodes(cluster.nodes[3:]):
            arguments = session_ids[0], file, "--timeout", 0, "--config", cluster.nodes[MEMBER].config_file
            output = run_command("session", "submit", *arguments, expected_code=ExitCode.UNAVAILABLE)
            assert "is stored and queued" in output
            requested_at = client.get_session(session_ids[0]).latest_request.requested_at
            with pytest.raises(SubmissionsError, match="2 of 2 submissions are queued") as failure:
                client.submit_files(files, wait_seconds=0)
            assert set(map(type, failure.value.errors.values())) == {RequestQueuedError}
            future = executor.submit(client.submit_files, files, wait_seconds=TIMEOUT_SECONDS)
            wait_until(lambda: any(len(requests) == 2 for requests in reports))
        assert list(future.result()) == session_ids
    assert client.get_session(session_ids[0]).committed_request.requested_at == requested_at


@pytest.mark.parametrize(
    ("latest", "committed", "expected_error"),
    [
        ((OWN_TIME, "dropped"), None, "is dropped"),
        ((OWN_TIME + 1, "dropped"), None, "may or may not count"),
        ((OWN_TIME + 1, "dropped"), (OWN_TIME, "committed"), None),
        ((OWN_TIME + 1, "committed"), None, None),
        ((OWN_TIME + 1, "committed", True), None, "no longer knows"),
    ],
)
def test_polling_caller_gets_the_verdict_of_its_own_request(
    members, monkeypatch, latest, committed, expected_error
):
    def create_status(requested_at, state, is_standing=False):
        return RequestStatus("submission", is_standing, None, requested_at, state, None)

    client = members[1][MEMBER]
    session = replace(
        client.get_session(announce_session(members[1], uuid.uuid4().hex)),
        latest_request=create_status(*latest),
        committed_request=committed and create_status(*committed),
    )
    monkeypatch.setattr(client, "_get_document", lambda *_: session)
    with pytest.raises(PeermeanError, match=expected_error) if expected_error else nullcontext():
        assert client._wait_for_commit(session.id, OWN_TIME, None) == session
