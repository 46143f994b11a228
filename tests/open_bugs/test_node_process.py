"""Signals, connections and operator errors that a running node handles badly."""

import contextlib
import json
import select
import shutil
import signal
import socket
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from peermean.api.config import load_config
from peermean.api.documents import AnnouncementQuery
from peermean.client import Client
from peermean.errors import InvalidInputError, PeermeanError, UnavailableError
from tests.alliance.support import create_document
from tests.cli.support import run_command
from tests.node.support import wait_until
from tests.node.test_access_control import write_certificate
from tests.node.test_recovery import stop_node
from tests.open_bugs.clusters import capture_output, run_members, run_node, update_config
from tests.open_bugs.support import describe_error, expect_failure, parametrize_trigger

IDLE_CONNECTION_COUNT = 500


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The nodes would inherit SIG_IGN from nohup.
    with run_members(tmp_path_factory.mktemp("cluster"), node_count=10) as running_members:
        signal.signal(signal.SIGHUP, handler)
        yield running_members


@expect_failure("only SIGTERM and SIGINT have a handler")
def test_node_survives_sighup(members):
    cluster, clients = members
    cluster.nodes[-1].send_signal(signal.SIGHUP)
    assert not describe_error(UnavailableError, clients[-1].get_node)


@expect_failure("the API has no limit on connections, and keeps an idle one for an hour")
def test_api_limits_the_connections_without_a_token(members):
    cluster, _ = members
    url, poll = urlsplit(cluster.nodes[1].api_url), select.poll()
    with contextlib.ExitStack() as resources:
        for _ in range(IDLE_CONNECTION_COUNT):
            connection = resources.enter_context(socket.create_connection((url.hostname, url.port)))
            poll.register(connection, select.POLLRDHUP)
        wait_until(cluster.nodes[1].create_client().get_node)
        assert poll.poll(1000)


@parametrize_trigger("suffix", "", "\n", "the HTTP library's error quotes the header")
def test_error_does_not_quote_the_token(members, suffix):
    node = members[0].nodes[0]
    assert node.token not in describe_error(
        PeermeanError, lambda: Client(node.api_url, node.token + suffix).get_node()
    )


@parametrize_trigger("encoding", "utf-8", "utf-16", "only UTF-8 is recognized as a session document")
def test_session_document_is_read_or_its_encoding_is_named(members, encoding):
    data, client = json.dumps(create_document(encoding)).encode(encoding), members[1][0]
    error = describe_error(InvalidInputError, client.create_session_from_file, data, AnnouncementQuery())
    assert not error or "UTF-" in error


@parametrize_trigger("encoding", "utf-8", "utf-8-sig", "the TOML parser reports an invalid statement")
def test_configuration_is_read_or_its_byte_order_mark_is_named(members, tmp_path, encoding):
    path = Path(shutil.copy(members[0].nodes[0].config_file, tmp_path))
    path.write_text(path.read_text(), encoding)
    error = describe_error(InvalidInputError, load_config, path)
    assert not error or "byte order mark" in error


@expect_failure("only the first run of `join` writes the configuration")
def test_repeated_join_applies_or_reports_another_listen_address(members, tmp_path):
    invitation = run_command("roster", "invite", "acme", "--config", members[0].nodes[0].config_file).strip()
    for address in ("127.0.0.1:9001", "127.0.0.1:9002"):  # The guest starts no node.
        options = "--directory", tmp_path, "--outbound-only", "--listen-address", address, "--timeout", 0
        output = capture_output("join", invitation, *options)
    assert load_config(tmp_path / "peermean.toml").listen_address == address or "listen_address" in output


@expect_failure("the command trusts only the new file, and reports the failed handshake as no answer")
def test_status_works_or_advises_a_restart_after_a_renewed_certificate(members, tmp_path):
    node, (certificate_file, key_file) = members[0].nodes[2], write_certificate(tmp_path / "api")
    stop_node(node, signal.SIGTERM)
    update_config(node, api_certificate_file=certificate_file, api_key_file=key_file)
    with run_node(node):
        wait_until(Client.from_config(node.config_file).get_node)
        shutil.rmtree(tmp_path / "api")
        write_certificate(tmp_path / "api")
        output = capture_output("node", "status", "--config", node.config_file)
    assert "Health:" in output or "restart" in output
