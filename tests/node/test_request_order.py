"""Abandoned, overtaken, incomplete and misspelled requests to a node process change nothing."""

import gzip
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import httpx
import pytest
from msgspec.structs import replace

from peermean.api.config import load_config, save_config
from peermean.api.request_age import REQUEST_AGE_HEADER
from peermean.client import Client, SubmissionsError
from peermean.errors import ConflictError, InvalidInputError
from tests.node.pauses import pause_and_interrupt
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_access_control import write_certificate
from tests.node.test_uploads import create_session, get_costs

PADDING_LINE = b" " * 2**10 + b"\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def client(cluster):
    return cluster.nodes[0].create_client()


def create_file(cost):
    return f"lane,cost\nSEA-PDX,{cost}\n".encode()


def open_connection(node):
    return http.client.HTTPConnection(urlsplit(node.api_url).netloc, timeout=TIMEOUT_SECONDS)


def send_request(connection, node, method, path, body=None):
    connection.request(method, path, body, {"Authorization": f"Bearer {node.token}"})


@pytest.mark.parametrize("is_abandoned", [True, False])
def test_upload_that_waited_for_a_paused_node_does_not_replace_a_later_one(cluster, client, is_abandoned):
    node, session_id = cluster.nodes[0], create_session(client, f"paused {is_abandoned}")
    path = f"/v1/sessions/{session_id}/input"
    earlier, later = open_connection(node), open_connection(node)
    send_request(later, node, "GET", "/health")
    later.getresponse().read()
    os.kill(node.pid, signal.SIGSTOP)
    try:
        send_request(earlier, node, "PUT", path, create_file(5800))
        if is_abandoned:
            earlier.close()
        time.sleep(0.3)
        send_request(later, node, "PUT", path, create_file(1000))
    finally:
        os.kill(node.pid, signal.SIGCONT)
    assert later.getresponse().status == 200
    assert is_abandoned or earlier.getresponse().status in (200, 409)
    assert get_costs(client, session_id) == [1000]
    earlier.close()
    later.close()


def send_in_background(executor, connection, node, method, path, body=None):
    """Return a future of the status. A large body, or a TLS handshake, blocks while the node is paused."""

    def exchange_messages():
        with closing(connection):
            send_request(connection, node, method, path, body)
            return connection.getresponse().status

    return executor.submit(exchange_messages)


def establish_connection(connection, node):
    send_request(connection, node, "GET", "/health")
    connection.getresponse().read()


def check_withdrawal_after_upload(node, session_id, connections, body):
    """The upload begins first, and both wait for the paused node."""
    path = f"/v1/sessions/{session_id}/input"
    with ThreadPoolExecutor() as executor:
        os.kill(node.pid, signal.SIGSTOP)
        try:
            upload = send_in_background(executor, connections[0], node, "PUT", path, body)
            time.sleep(1)
            withdrawal = send_in_background(executor, connections[1], node, "DELETE", path)
            time.sleep(0.5)
        finally:
            os.kill(node.pid, signal.SIGCONT)
    assert (upload.result() in (200, 409), withdrawal.result()) == (True, 200)


@pytest.mark.parametrize("is_established", [False, True])
def test_large_upload_that_waited_for_a_paused_node_does_not_undo_a_withdrawal(
    cluster, client, is_established
):
    node, session_id = cluster.nodes[0], create_session(client, f"large {is_established}")
    connections, body = (
        (open_connection(node), open_connection(node)),
        create_file(5800) + PADDING_LINE * 2**10,
    )
    if is_established:
        establish_connection(connections[0], node)
    check_withdrawal_after_upload(node, session_id, connections, body)
    assert not client.get_session(session_id).has_input


def test_upload_behind_a_tls_handshake_does_not_undo_a_withdrawal(tmp_path, request):
    with run_cluster(tmp_path / "cluster") as own_cluster, own_cluster.nodes[0].create_client() as organizer:
        session_id, node = create_session(organizer, "tls"), own_cluster.nodes[1]
        os.kill(node.pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{node.pid}/fd/0").exists())
        certificate_file, key_file = write_certificate(tmp_path / "tls")
        config_file = Path(node.config_file)
        config = replace(
            load_config(config_file), api_certificate_file=certificate_file, api_key_file=key_file
        )
        save_config(config, config_file)
        process = subprocess.Popen([sys.executable, "-m", "peermean", "node", "run", "--config", config_file])
        request.addfinalizer(lambda: (process.kill(), process.wait()))
        context = ssl.create_default_context(cafile=certificate_file)
        context.check_hostname = False
        connections = [
            http.client.HTTPSConnection(config.api_address, timeout=TIMEOUT_SECONDS, context=context)
            for _ in range(2)
        ]
        with Client.from_config(config_file) as member:
            member.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            wait_until(lambda: member.submit_file(session_id, create_file(1000)))
            establish_connection(connections[1], node)
            tls_node = SimpleNamespace(pid=process.pid, token=node.token)
            check_withdrawal_after_upload(tls_node, session_id, connections, create_file(5800))
            assert not member.get_session(session_id).has_input


def test_large_uploads_that_alternate_between_connections_are_all_applied(cluster, client):
    node, session_id = cluster.nodes[0], create_session(client, "alternating")
    with closing(open_connection(node)) as first, closing(open_connection(node)) as second:
        for cost, connection in enumerate((first, second) * 3, 1000):
            body = create_file(cost) + PADDING_LINE * 2**5
            send_request(connection, node, "PUT", f"/v1/sessions/{session_id}/input", body)
            response = connection.getresponse()
            assert response.status == 200, response.read()
            response.read()


def test_request_of_an_earlier_command_does_not_undo_a_withdrawal(cluster, client):
    session_id = create_session(client, "earlier command")
    with Client.connect_for_command(cluster.nodes[0].config_file) as command:
        time.sleep(1)
        client.withdraw_input(session_id)
        with pytest.raises(ConflictError, match="a later request"):
            command.submit_file(session_id, create_file(1000))
        with pytest.raises(SubmissionsError, match="a later request"):
            command.submit_files({session_id: create_file(1000)})


@pytest.mark.parametrize(("padding_count", "sent_bytes"), [(12, 10_000), (0, 0), (0, 5)])
@pytest.mark.parametrize("is_established", [False, True])
def test_slow_upload_to_a_paused_node_does_not_undo_a_withdrawal(
    cluster, client, is_established, padding_count, sent_bytes
):
    node, session_id = cluster.nodes[0], create_session(client, f"slow {is_established} {sent_bytes}")
    path, body = f"/v1/sessions/{session_id}/input", create_file(5800) + PADDING_LINE * padding_count
    headers = {"Authorization": f"Bearer {node.token}", "Content-Length": str(len(body))}
    with closing(open_connection(node)) as upload, closing(open_connection(node)) as withdrawal:
        if is_established:
            establish_connection(upload, node)
        os.kill(node.pid, signal.SIGSTOP)
        try:
            upload.request("PUT", path, body[:sent_bytes], headers)
            time.sleep(0.5)
            send_request(withdrawal, node, "DELETE", path)
            time.sleep(0.5)
            upload.send(body[sent_bytes:])
            time.sleep(0.5)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        statuses = upload.getresponse().status, withdrawal.getresponse().status
    assert statuses in ((409, 200), (200, 409))
    assert client.get_session(session_id).has_input == (statuses[0] == 200)


def test_command_with_a_large_file_follows_a_withdrawal(cluster, client):
    session_id = create_session(client, "slow file")
    client.withdraw_input(session_id)
    time.sleep(0.5)
    with Client.connect_for_command(cluster.nodes[0].config_file) as command:
        command.get_session(session_id)
        time.sleep(3)
        command.submit_file(session_id, create_file(1000) + PADDING_LINE * 2**5)


def test_large_upload_follows_a_request_without_an_answer(cluster, client):
    node, session_id = cluster.nodes[0], create_session(client, "unanswered")
    path = f"/v1/sessions/{session_id}/input"
    with closing(open_connection(node)) as kept, ExitStack() as resources:
        establish_connection(kept, node)
        for other in cluster.nodes[1:]:
            os.kill(other.pid, signal.SIGSTOP)
            resources.callback(os.kill, other.pid, signal.SIGCONT)
        with closing(open_connection(node)) as abandoned:
            send_request(abandoned, node, "PUT", path, create_file(1100))
            wait_until(lambda: client.get_session(session_id).input_state == "pending")
        resources.close()
        send_request(kept, node, "PUT", path, create_file(1000) + PADDING_LINE * 2**5)
        assert kept.getresponse().status == 200


def test_age_includes_the_time_to_connect(cluster, client, monkeypatch):
    session_id, create_connection = create_session(client, "slow connect"), socket.create_connection

    def connect_after_withdrawal(*arguments, **options):
        monkeypatch.undo()
        time.sleep(0.5)
        client.withdraw_input(session_id)
        return create_connection(*arguments, **options)

    with Client.connect_for_command(cluster.nodes[0].config_file) as command:
        monkeypatch.setattr(socket, "create_connection", connect_after_withdrawal)
        with pytest.raises(ConflictError, match="a later request"):
            command.submit_file(session_id, create_file(1000))


def test_request_that_precedes_the_start_of_the_node_is_refused(cluster, client):
    node, session_id = cluster.nodes[0], create_session(client, "before the start")
    headers = {"Authorization": f"Bearer {node.token}", REQUEST_AGE_HEADER: str(86_400_000)}
    url = f"{node.api_url}/v1/sessions/{session_id}/input"
    response = httpx.put(url, content=create_file(1000), headers=headers, trust_env=False)
    assert (response.status_code, client.get_session(session_id).has_input) == (503, False)


def test_invalid_request_age_is_an_error(cluster, client):
    node, session_id = cluster.nodes[0], create_session(client, "invalid age")
    headers = {"Authorization": f"Bearer {node.token}", REQUEST_AGE_HEADER: "-5"}
    url = f"{node.api_url}/v1/sessions/{session_id}/input"
    assert httpx.delete(url, headers=headers, trust_env=False).status_code == 400


def test_interrupted_files_are_not_submitted_when_the_node_resumes(cluster, client):
    node, session_id = cluster.nodes[0], create_session(client, "interrupted")
    with pause_and_interrupt([node]):
        client.submit_files({session_id: create_file(1000)})
    assert not client.get_session(session_id, wait_seconds=1).has_input


def test_missing_file_does_not_stop_the_others(client, tmp_path):
    first_id, second_id = create_session(client, "missing file"), create_session(client, "present file")
    with pytest.raises(SubmissionsError, match="cannot read") as failure:
        client.submit_files({first_id: tmp_path / "missing.csv", second_id: create_file(1000)})
    assert (list(failure.value.errors), list(failure.value.receipts)) == ([first_id], [second_id])


def test_repeated_submission_to_a_cancelled_session_is_not_acknowledged(client):
    session_id = create_session(client, "cancelled")
    client.submit_file(session_id, create_file(1000))
    client.cancel_session(session_id)
    with pytest.raises(ConflictError, match="counts no input"):
        client.submit_file(session_id, create_file(1000))


@pytest.mark.parametrize(("method", "route"), [("PUT", "input"), ("DELETE", "input"), ("POST", "close")])
def test_request_whose_client_has_gone_changes_nothing(cluster, client, method, route):
    node, session_id = cluster.nodes[0], create_session(client, f"abandoned {method}")
    client.submit_file(session_id, create_file(1000))
    connection = open_connection(node)
    os.kill(node.pid, signal.SIGSTOP)
    try:
        send_request(connection, node, method, f"/v1/sessions/{session_id}/{route}", create_file(5800))
        connection.close()
    finally:
        os.kill(node.pid, signal.SIGCONT)
    assert client.get_session(session_id, wait_seconds=1).status == "open"
    assert get_costs(client, session_id) == [1000]


def test_announcement_whose_client_leaves_during_the_feasibility_check_changes_nothing(cluster, client):
    node, connection = cluster.nodes[0], open_connection(cluster.nodes[0])
    document = {
        "topic": "abandoned announcement",
        "period": "1",
        "lanes": [{"lane": name, "min": 400, "max": 6000} for name in "AB"],
        "objective": {"type": "quadratic", "constraints": [{"terms": {"A": 1, "B": 1}, "max": 5000}]},
    }

    def list_children():
        return set(Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split())

    earlier_children = list_children()
    send_request(connection, node, "POST", "/v1/sessions", json.dumps(document))
    wait_until(lambda: list_children() - earlier_children)
    connection.close()
    client.create_session(document | {"period": "2"})
    assert [item.period for item in client.list_sessions() if item.topic == document["topic"]] == ["2"]


def send_upload(node, session_id, body, encoding):
    headers = {"Authorization": f"Bearer {node.token}", "Content-Encoding": encoding}
    url = f"{node.api_url}/v1/sessions/{session_id}/input"
    return httpx.put(url, content=body, headers=headers, trust_env=False, timeout=TIMEOUT_SECONDS).status_code


@pytest.mark.parametrize(("encoding", "compress"), [("gzip", gzip.compress), ("deflate", zlib.compress)])
def test_compressed_body_counts_only_if_it_is_complete(cluster, client, encoding, compress):
    node, session_id = cluster.nodes[0], create_session(client, encoding)
    client.submit_file(session_id, create_file(1000))
    body = compress(create_file(5432))
    for damaged in (*(body[:length] for length in range(len(body))), body[:-5] + b"\xff" * 5, body + b"x"):
        assert send_upload(node, session_id, damaged, encoding) == 400
    assert send_upload(node, session_id, compress(b"\n" * (2**25 + 1)), encoding) == 413
    assert send_upload(node, session_id, body, "compress") == 400
    assert get_costs(client, session_id) == [1000]
    assert send_upload(node, session_id, body, encoding) == 200
    assert get_costs(client, session_id) == [5432]


@pytest.mark.parametrize(
    ("method", "path"), [("GET", "/v1/history?topic=a&shareable=true"), ("POST", "/v1/sessions?noise=0.1")]
)
def test_unknown_query_parameter_is_an_error(cluster, method, path):
    connection = open_connection(cluster.nodes[0])
    send_request(connection, cluster.nodes[0], method, path)
    response = connection.getresponse()
    assert (response.status, b"unknown query parameter" in response.read()) == (400, True)
    connection.close()


def test_rejected_file_is_remembered_across_a_kill(cluster, client):
    first_id = create_session(client, "killed")
    lanes = [{"lane": "SEA-PDX", "min": 100, "max": 9800}]
    second_id = client.create_session({"topic": "killed", "period": "2027-04", "lanes": lanes})
    with pytest.raises(InvalidInputError, match="outside the range"):
        client.submit_file(first_id, create_file(9700))
    os.kill(pid := cluster.nodes[0].pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists())
    cluster.start()
    with pytest.raises(InvalidInputError, match="you have not approved limits"):
        wait_until(lambda: client.submit_file(second_id, create_file(9700)))
