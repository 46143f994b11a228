"""A node whose reads fail during a session restarts, answers 503 meanwhile, and gets the result."""

import signal
import subprocess
import sys

from peermean.testing.freight import generate_market
from tests.node.support import TIMEOUT_SECONDS, read_log_events, run_cluster, wait_until
from tests.node.test_recovery import stop_node

NODE_SCRIPT = """
import errno, os, runpy, sys

flag_path, pread = sys.argv.pop(1), os.pread

def read_unless_flagged(*arguments):
    if os.path.exists(flag_path):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return pread(*arguments)

os.pread = read_unless_flagged
runpy.run_module("peermean", run_name="__main__")
"""


def submit_period(clients, period, seed):
    market = generate_market(len(clients), 100, seed, dense=True)
    session_id = clients[0].create_session(market.get_spec_document("van", period))
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, market.get_csv(index))
    return session_id


def test_node_outlasts_read_errors_and_keeps_its_submissions(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        node, client, flag_path = cluster.nodes[-1], clients[-1], tmp_path / "flag"
        stop_node(node, signal.SIGTERM)
        command = [sys.executable, "-c", NODE_SCRIPT, flag_path, "node", "run", "--config", node.config_file]
        with node.log_file.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                wait_until(lambda: client.get_health().status == "ready")
                closed_id, open_id = (submit_period(clients, str(seed), seed) for seed in (1, 2))
                flag_path.touch()
                clients[0].close_session(closed_id)
                result = clients[0].wait_for_result(closed_id, TIMEOUT_SECONDS)
                wait_until(lambda: "cannot use the store; retrying" in read_log_events(node))
                wait_until(lambda: client.get_health().status == "storage-failure")
                flag_path.unlink()
                assert wait_until(lambda: client.wait_for_result(closed_id, TIMEOUT_SECONDS)) == result
                wait_until(lambda: client.get_health().status == "ready")
                assert client.get_session(open_id).has_input
                assert process.poll() is None
            finally:
                process.kill()
