"""Abandoned, overtaken, incomplete and misspelled requests to a node process change nothing."""

import gzip
import http.client
import json
import os
import signal
import time
import zlib
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import pytest

from peermean.errors import InvalidInputError
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_uploads import create_session, get_costs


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
    second_id = create_session(client, "killed", "2027-04", names=("SEA-PDX",))
    with pytest.raises(InvalidInputError, match="outside the range"):
        client.submit_file(first_id, create_file(9700))
    os.kill(pid := cluster.nodes[0].pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists())
    cluster.start()
    assert wait_until(lambda: client.submit_file(second_id, create_file(9700))).limits[0].limited == 9000
