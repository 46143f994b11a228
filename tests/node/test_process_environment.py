"""A node with a stalled log collector, enabled core dumps, or an emulated kernel interface."""

import json
import logging
import os
import resource
import signal
import socket
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from peermean.node.runtime.logs import MAX_BACKLOG_BYTES, JsonFormatter, NonBlockingHandler
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_failing_reads import submit_period
from tests.node.test_recovery import stop_node

SHORT_TCP_INFO = """
import socket
get_option = socket.socket.getsockopt
socket.socket.getsockopt = lambda self, *arguments: (
    bytes(4) if arguments[:2] == (socket.IPPROTO_TCP, socket.TCP_INFO) else get_option(self, *arguments)
)
"""
ENABLED_CORE_DUMPS = "import pathlib; pathlib.Path('/proc/self/coredump_filter').write_text('0x33')"


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@contextmanager
def restart_in_foreground(node, preamble="", stderr=subprocess.DEVNULL):
    stop_node(node, signal.SIGTERM)
    script = f"{preamble}\nimport runpy; runpy.run_module('peermean', run_name='__main__')"
    command = [sys.executable, "-c", script, "node", "run", "--config", node.config_file]
    with subprocess.Popen(command, stderr=stderr) as process, node.create_client() as client:
        try:
            wait_until(lambda: client.get_health().status == "ready")
            yield process
        finally:
            process.kill()


def assert_all_members_are_counted(cluster):
    clients = [node.create_client() for node in cluster.nodes]
    session_id = submit_period(clients, "2027-01", 1)
    clients[0].close_session(session_id)
    assert len(clients[-1].wait_for_result(session_id, TIMEOUT_SECONDS).counted) == len(clients)


def test_node_with_a_full_log_pipe_is_counted_and_stops(cluster):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb"), open(write_descriptor, "wb") as pipe:
        with suppress(BlockingIOError):
            while True:
                os.write(write_descriptor, b"\n")
        os.set_blocking(write_descriptor, True)
        with restart_in_foreground(cluster.nodes[-1], stderr=pipe) as process:
            assert_all_members_are_counted(cluster)
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0


def test_node_with_a_short_tcp_info_accepts_submissions(cluster):
    with restart_in_foreground(cluster.nodes[-1], SHORT_TCP_INFO):
        assert_all_members_are_counted(cluster)


def test_forked_and_foreground_nodes_dump_no_memory(cluster):
    with restart_in_foreground(cluster.nodes[-1], ENABLED_CORE_DUMPS) as process:
        for pid in (process.pid, int(cluster.nodes[0].pid_file.read_text())):
            assert resource.prlimit(pid, resource.RLIMIT_CORE) == (0, 0)
            assert int(Path(f"/proc/{pid}/coredump_filter").read_text(), 16) == 0


@pytest.mark.parametrize(
    "create_descriptors",
    [os.pipe, lambda: [end.detach() for end in socket.socketpair()]],
    ids=["pipe", "socket"],
)
def test_each_log_record_is_written_whole_or_counted_as_dropped(create_descriptors):
    read_descriptor, write_descriptor = create_descriptors()
    os.set_blocking(read_descriptor, False)
    handler, record_count = NonBlockingHandler(write_descriptor), 3 * MAX_BACKLOG_BYTES // 10_000
    handler.setFormatter(JsonFormatter())
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb"):
        for index in range(record_count):
            handler.handle(logging.makeLogRecord({"msg": "x" * 10_000, "index": index}))
        output = b""
        while not output.endswith(b'"resumed"}\n'):
            output += reader.read()
            handler.handle(logging.makeLogRecord({"msg": "resumed"}))
    *written, warning = [line for line in map(json.loads, output.splitlines()) if line["event"] != "resumed"]
    assert [line["index"] for line in written] == list(range(len(written)))
    assert warning["dropped_count"] == record_count - len(written) > 0
