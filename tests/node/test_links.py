"""Node processes behind TCP relays: silent links, and a second node with a copy of a member's directory."""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from peermean.addresses import parse_address
from peermean.alliance.diagnosis import diagnose_member
from peermean.api.config import load_config, save_config
from peermean.client import Client
from peermean.cluster.plan import allocate_ports
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME
from tests.network.tcp_relay import TcpRelay
from tests.node.support import MEMBER_COUNT, finish_session, open_session, run_cluster, wait_until


@contextlib.contextmanager
def run_relayed_cluster(directory):
    """Yield a cluster whose roster addresses are those of relays, and the relays."""
    relays = []

    def add_relays(cluster):
        for port, node in enumerate(cluster.nodes, allocate_ports(len(cluster.nodes))):
            config = load_config(Path(node.config_file))
            relays.append(TcpRelay(port, parse_address(config.listen_address)[1]))
            stack.callback(relays[-1].close)
            save_config(replace(config, listen_address=f"127.0.0.1:{port}"), Path(node.config_file))

    with contextlib.ExitStack() as stack, run_cluster(directory, add_relays) as cluster:
        yield cluster, relays


@contextlib.contextmanager
def run_copy(node, directory):
    """Run a second node with the key and a backup of `node`, and yield its client."""
    directory.mkdir()
    back_up_database(Path(node.state_directory), directory / DATABASE_FILE_NAME)
    port, config_file = allocate_ports(2), directory / "peermean.toml"
    addresses = {"listen_address": f"127.0.0.1:{port}", "api_address": f"127.0.0.1:{port + 1}"}
    config = replace(load_config(Path(node.config_file)), state_directory=directory, **addresses)
    save_config(config, config_file)
    with subprocess.Popen(
        [sys.executable, "-m", "peermean", "node", "run", "--config", config_file]
    ) as process:
        try:
            with Client(config.api_url, config.token) as client:
                yield client
        finally:
            process.kill()


def list_findings(node, code):
    return [item.subject for item in diagnose_member(Path(node.config_file), 2) if item.code == code]


def check_all_are_counted(cluster, seed):
    clients = [node.create_client() for node in cluster.nodes]
    assert len(finish_session(clients, *open_session(clients, seed)).counted) == MEMBER_COUNT


def wait_until_linked(cluster):
    """A neighbor is `up` only once a frame has arrived from it."""
    for client in (node.create_client() for node in cluster.nodes):
        wait_until(lambda client=client: set(client.get_node().neighbors.values()) == {"up"})


def test_silent_links_are_reported_and_replaced(tmp_path):
    with run_relayed_cluster(tmp_path) as (cluster, relays):
        node = cluster.nodes[4]
        wait_until_linked(cluster)  # A ready node may still be dialing two of its neighbors.
        for relay in relays:
            relay.silences_new_connections = True
            relay.silence_connections()
        wait_until(lambda: set(node.neighbors) <= set(list_findings(node, "silent-link")))
        for relay in relays:
            relay.silences_new_connections = False
        wait_until_linked(cluster)
        check_all_are_counted(cluster, seed=1)
        wait_until(lambda: not list_findings(node, "silent-link"))


def test_copy_of_a_node_is_named_and_the_survivor_is_counted(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster:
        node = cluster.nodes[4]
        client = node.create_client()
        neighbor = next(item for item in cluster.nodes if item.name in node.neighbors).create_client()
        with run_copy(node, tmp_path / "first-copy") as copy:
            wait_until(lambda: copy.get_health().status == "duplicate-key")
            assert list_findings(node, "duplicate-key") == [node.name]
            wait_until(lambda: any(node.name in warning for warning in neighbor.get_node().warnings))
            check_all_are_counted(cluster, seed=1)
        assert client.get_node().state_loss is None

        node.send_signal(signal.SIGSTOP)
        with run_copy(node, tmp_path / "second-copy") as copy:
            wait_until(lambda: copy.get_health().status == "ready")
            clients = [copy if item is node else item.create_client() for item in cluster.nodes]
            assert node.name in finish_session(clients, *open_session(clients, seed=2)).counted
            node.send_signal(signal.SIGCONT)
            wait_until(lambda: client.get_health().status == "duplicate-key")
        assert wait_until(lambda: client.get_node().state_loss).cause == "old-disk"
        wait_until(lambda: client.get_health().status == "ready")
        check_all_are_counted(cluster, seed=3)
