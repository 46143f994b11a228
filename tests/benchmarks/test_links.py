"""The emulated links have the configured rate, delay and queue, separately for each host."""

import errno
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from benchmarks.links.network import (
    EmulatedNetwork,
    EmulationUnavailableError,
    Uplink,
    enter_namespace,
    get_address,
)
from tests.benchmarks.support import requires_link_emulation

PORT = 7000
DATAGRAM_SIZE = 1222
"""With its headers, it takes 10 ms at 1 Mbit/s."""

pytestmark = requires_link_emulation


def create_socket(network, host_index, kind=socket.SOCK_STREAM):
    with enter_namespace(network.namespace_paths[host_index]):
        connection = socket.socket(type=kind)
    connection.settimeout(60)
    return connection


def connect_hosts(network, source, destination):
    with create_socket(network, destination) as listener:
        listener.bind((get_address(destination), 0))
        listener.listen()
        sender = create_socket(network, source)
        sender.connect(listener.getsockname())
        return sender, listener.accept()[0]


def transfer_bytes(network, source, destination, byte_count):
    sender, receiver = connect_hosts(network, source, destination)
    with sender, receiver, receiver.makefile("rb") as stream, ThreadPoolExecutor() as executor:
        executor.submit(sender.sendall, bytes(byte_count))
        assert len(stream.read(byte_count)) == byte_count


def test_handshake_takes_the_mean_round_trip_of_both_hosts():
    with EmulatedNetwork(3) as network:
        network.set_uplinks([Uplink(round_trip_ms=value) for value in (40, 160, 560)])
        for destination, expected_seconds in ((1, 0.1), (2, 0.3)):
            durations = []
            for _ in range(3):
                with create_socket(network, 0) as connection:
                    started_at = time.monotonic()
                    assert connection.connect_ex((get_address(destination), PORT)) == errno.ECONNREFUSED
                durations.append(time.monotonic() - started_at)
            assert expected_seconds - 0.002 <= min(durations) < 1.5 * expected_seconds


def test_connections_of_one_host_share_its_uplink_and_no_other():
    with EmulatedNetwork(4) as network, ThreadPoolExecutor() as executor:
        network.set_uplinks([Uplink(8), Uplink(16), Uplink(), Uplink()])
        started_at = time.monotonic()
        pairs = [(0, 2), (0, 3), (1, 2)]
        list(executor.map(lambda pair: transfer_bytes(network, *pair, 500_000), pairs))
        assert time.monotonic() - started_at >= 1
        counters = network.read_counters()
    # Headers add 3.6%, and a retransmission can add a duplicate.
    assert counters["busy_seconds"] == pytest.approx([1.08, 0.27, 0, 0], rel=0.06)
    assert counters["sent_bytes"][0] / counters["sent_packets"][0] == pytest.approx(1450, abs=50)


def test_full_queue_drops_the_tail_and_keeps_the_order():
    with (
        EmulatedNetwork(2) as network,
        create_socket(network, 0, socket.SOCK_DGRAM) as sender,
        create_socket(network, 1, socket.SOCK_DGRAM) as receiver,
    ):
        network.set_uplinks([Uplink(0.1, queue_ms=1050), Uplink()])
        receiver.bind((get_address(1), PORT))
        started_at = time.monotonic()
        for number in range(50):
            sender.sendto(bytes([number]) * DATAGRAM_SIZE, (get_address(1), PORT))
        assert [receiver.recv(DATAGRAM_SIZE)[0] for _ in range(11)] == list(range(11))
        assert time.monotonic() - started_at >= 1.099
        counters = network.read_counters()
    assert counters["sent_packets"][0] + counters["dropped_packets"][0] == 50
    assert counters["dropped_packets"][0] > 30


def test_controller_is_not_shaped_and_its_thread_returns_to_its_namespace():
    namespace = os.readlink("/proc/thread-self/ns/net")
    with EmulatedNetwork(1) as network, create_socket(network, 0) as listener:
        network.set_uplinks([Uplink(0.001, round_trip_ms=1e6)])
        listener.bind((get_address(0), PORT))
        listener.listen()
        with socket.create_connection((get_address(0), PORT), 60) as client, listener.accept()[0] as server:
            server.sendall(b"reply")
            assert client.recv(5) == b"reply"
        assert network.read_counters()["sent_packets"][0] == 0
    assert os.readlink("/proc/thread-self/ns/net") == namespace


def test_routers_and_nodes_end_with_a_killed_owner(tmp_path):
    script = f"""
import pathlib, sys
from benchmarks.links.cluster import LinkPlan, place_nodes
from benchmarks.links.network import EmulatedNetwork
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
with EmulatedNetwork(9) as network, place_nodes(network):
    create_cluster(pathlib.Path("{tmp_path}"), LinkPlan.from_plan(create_plan(9), True)).start()
    print(flush=True)
    sys.stdin.read()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=Path(__file__).parents[2], **pipes) as owner:
        assert owner.stdout.readline()
        descendants = psutil.Process(owner.pid).children(recursive=True)
        owner.kill()
    assert len(descendants) >= 11
    _, survivors = psutil.wait_procs(descendants, 30)
    assert [process for process in survivors if process.status() != psutil.STATUS_ZOMBIE] == []


def test_missing_program_is_explained(monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(EmulationUnavailableError, match=r"'ip'.*It needs Linux"), EmulatedNetwork(1):
        pass
