"""The client's and the commands' waits survive a restart of the node, and end at their timeout."""

import os
import signal

import httpx
import pytest

from peermean.cli.common import ExitCode
from peermean.client import WaitTimeoutError
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster


@pytest.fixture(scope="module")
def finished_session(tmp_path_factory):
    """Yield a node, the ID of its finished session, and the result."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        session_id, market = open_session(clients, seed=1)
        yield cluster.nodes[1], session_id, finish_session(clients, session_id, market)


@pytest.mark.parametrize("status", [None, 502, 503, 504])
def test_wait_continues_if_the_node_is_down_after_the_final_status(finished_session, monkeypatch, status):
    node, session_id, expected = finished_session
    send, result_requests = httpx.Client.send, []

    def fail_every_other_result_request(self, request):
        if request.url.path.endswith("/result"):
            result_requests.append(request)
            if len(result_requests) % 2:
                if status is None:
                    raise httpx.ConnectError("refused")
                return httpx.Response(status, request=request)
        return send(self, request)

    monkeypatch.setattr(httpx.Client, "send", fail_every_other_result_request)
    assert node.create_client().wait_for_result(session_id, TIMEOUT_SECONDS) == expected
    assert session_id in run_command(
        "session", "result", session_id, "--wait", "--json", "-c", node.config_file
    )
    assert len(result_requests) >= 4


def test_timeout_of_a_wait_limits_each_request_to_a_paused_node(finished_session, monkeypatch):
    node, session_id, _ = finished_session
    send = httpx.Client.send

    def check_request_timeout(self, request):
        assert request.extensions["timeout"]["read"] < 3
        return send(self, request)

    monkeypatch.setattr(httpx.Client, "send", check_request_timeout)
    os.kill(node.pid, signal.SIGSTOP)
    try:
        with pytest.raises(WaitTimeoutError):
            node.create_client().wait_for_result(session_id, timeout_seconds=0.5)
        for command, session in (("watch", session_id), ("result", session_id[:12])):
            arguments = "session", command, session, "--timeout", 0.5, "-c", node.config_file
            run_command(*arguments, expected_code=ExitCode.TIMEOUT)
    finally:
        os.kill(node.pid, signal.SIGCONT)
