"""Stalls an alliance under release 0.3.0, and checks that an upgrade and one amendment let it continue.

    python -m tests.upgrade.check_stalled_upgrade /tmp/0.3.0/bin/peermean

It takes about 4 minutes, because that release gives up a disk check after 120 s.
"""

import argparse
import contextlib
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from peermean.alliance.drafts import RosterChanges
from peermean.cluster.processes import Cluster
from tests.alliance.test_live_changes import adopt_changes, install_roster, kill_nodes, wait_for_version
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, wait_until

MEMBER_COUNT = 9
LATE_SECONDS = 135


def start_nodes(resources, command, nodes):
    """Return the processes, without waiting until they are ready."""
    processes = []
    for node in nodes:
        arguments = [command, "node", "run", "--config", node.config_file]
        processes.append(resources.enter_context(subprocess.Popen(arguments, stderr=subprocess.DEVNULL)))
        resources.callback(processes[-1].kill)
    return processes


def stall_alliance(cluster, command):
    """Return the exported results by session, and the ID of the stalled session."""
    nodes, clients = cluster.nodes, [node.create_client() for node in cluster.nodes]
    for node in nodes[3:6]:  # That release never takes these for complete witnesses again.
        kill_nodes([node])
        shutil.rmtree(node.state_directory)
        subprocess.run([command, "cluster", "restart", "--directory", cluster.directory], check=True)
    open_old_session = partial(open_session, clients, approves_terms=False)  # That release has no approvals.
    session_ids = [finish_session(clients, *open_old_session(seed)).id for seed in (1, 2)]
    exports = {session_id: clients[0].export_result(session_id) for session_id in session_ids}
    stalled_id, _ = open_old_session(seed=3)
    kill_nodes(nodes)
    shutil.rmtree(nodes[6].state_directory)
    with contextlib.ExitStack() as resources:
        start_nodes(resources, command, nodes[:7])
        wait_until(lambda: clients[0].get_node().ready)
        clients[0].close_session(stalled_id)
        time.sleep(LATE_SECONDS)
        start_nodes(resources, command, nodes[7:])
        time.sleep(30)
        assert "abstains" in clients[0].get_session(stalled_id).reason
    return exports, stalled_id


def check_recovery(cluster, exports, stalled_id):
    clients = [node.create_client() for node in cluster.nodes]
    with contextlib.ExitStack() as resources:
        start_nodes(resources, Path(sys.executable).with_name("peermean"), cluster.nodes)
        losses = [wait_until(client.get_node).state_loss for client in clients]
        changes = RosterChanges(policy={"minimum_inputs": 6})
        install_roster(cluster.nodes, adopt_changes(cluster.nodes, changes))
        wait_for_version(cluster.nodes, 2)
        assert len(finish_session(clients, *open_session(clients, seed=4)).counted) == MEMBER_COUNT
        for client, loss in zip(clients, losses, strict=True):
            assert client.get_node().state_loss in (None, loss)
            for session_id, export in exports.items():
                client.wait_for_result(session_id, TIMEOUT_SECONDS)
                assert client.export_result(session_id) == export
        print("the alliance continues; the stalled session is", clients[0].get_session(stalled_id).status)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", help="that of release 0.3.0")
    parser.add_argument("--first-port", help="default: a free range")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="peermean-upgrade-") as name:
        directory = Path(name, "cluster")
        arguments = ["--nodes", str(MEMBER_COUNT), "--directory", directory]
        arguments += ["--first-port", options.first_port] if options.first_port else []
        subprocess.run([options.command, "cluster", "up", *arguments], check=True)
        cluster = Cluster(directory)
        try:
            check_recovery(cluster, *stall_alliance(cluster, options.command))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
