"""Signals, connections and operator errors on a running node."""

import contextlib
import json
import select
import shutil
import signal
import socket
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from peermean.api.config import load_config
from peermean.api.documents import AnnouncementQuery
from peermean.client import Client
from peermean.errors import InvalidInputError, UnavailableError
from peermean.node.http.connection_limiter import MAX_ANONYMOUS_CONNECTION_COUNT
from tests.alliance.support import create_document
from tests.node.support import wait_until
from tests.node.test_access_control import write_certificate
from tests.node.test_recovery import stop_node
from tests.open_bugs.clusters import capture_output, run_members, run_node, update_config
from tests.open_bugs.support import describe_error

IDLE_CONNECTION_COUNT = 500


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The nodes would inherit SIG_IGN from nohup.
    with run_members(tmp_path_factory.mktemp("cluster"), node_count=10) as running_members:
        signal.signal(signal.SIGHUP, handler)
        yield running_members


def test_node_survives_sighup(members):
    cluster, clients = members
    cluster.nodes[-1].send_signal(signal.SIGHUP)
    assert not describe_error(UnavailableError, clients[-1].get_node)


def test_api_limits_the_connections_without_a_token(members):
    cluster, _ = members
    url, poll = urlsplit(cluster.nodes[1].api_url), select.poll()
    with contextlib.ExitStack() as resources:
        owner = resources.enter_context(contextlib.closing(HTTPConnection(url.hostname, url.port)))
        headers = {"Authorization": f"Bearer {cluster.nodes[1].token}"}
        owner.request("GET", "/v1/node", headers=headers)
        owner.getresponse().read()
        for _ in range(IDLE_CONNECTION_COUNT):
            connection = resources.enter_context(socket.create_connection((url.hostname, url.port)))
            poll.register(connection, select.POLLRDHUP)
        wait_until(cluster.nodes[1].create_client().get_node)
        wait_until(lambda: len(poll.poll(0)) >= IDLE_CONNECTION_COUNT - MAX_ANONYMOUS_CONNECTION_COUNT)
        owner.request("GET", "/v1/node", headers=headers)
        assert owner.getresponse().status == 200


@pytest.mark.parametrize("suffix", ["", "\n"])
def test_token_is_stripped_and_never_quoted(members, suffix):
    node = members[0].nodes[0]
    assert Client(node.api_url, node.token + suffix).get_node().name == node.name
    error = describe_error(InvalidInputError, Client, node.api_url, f"{node.token}\nx{suffix}")
    assert "control character" in error
    assert node.token not in error


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_session_document_is_read_in_each_encoding(members, encoding):
    data, client = json.dumps(create_document(encoding)).encode(encoding), members[1][0]
    assert client.get_spec(client.create_session_from_file(data, AnnouncementQuery())).topic == encoding


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_configuration_is_read_with_a_byte_order_mark(members, tmp_path, encoding):
    path = Path(shutil.copy(members[0].nodes[0].config_file, tmp_path))
    path.write_text(path.read_text(), encoding)
    assert load_config(path).token == members[0].nodes[0].token


def test_status_advises_a_restart_after_a_renewed_certificate(members, tmp_path):
    node, (certificate_file, key_file) = members[0].nodes[2], write_certificate(tmp_path / "api")
    stop_node(node, signal.SIGTERM)
    update_config(node, api_certificate_file=certificate_file, api_key_file=key_file)
    with run_node(node):
        wait_until(Client.from_config(node.config_file).get_node)
        shutil.rmtree(tmp_path / "api")
        write_certificate(tmp_path / "api")
        output = capture_output("node", "status", "--config", node.config_file)
        diagnosis = capture_output("doctor", "--json", "--config", node.config_file)
    assert "restart" in output
    assert "api-certificate" in diagnosis
    assert "node-down" not in diagnosis
