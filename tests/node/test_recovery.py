import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from peermean.errors import UnavailableError
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store import CHECKPOINT_DELAY_SECONDS
from peermean.storage.store_format import HEADER_EXTENT
from peermean.testing.freight import generate_market
from tests.node.support import (
    TIMEOUT_SECONDS,
    finish_session,
    open_session,
    read_log_events,
    run_cluster,
    wait_until,
)
from tests.node.test_database_damage import flip_bit, read_index


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def stop_node(node, signal_number):
    node.send_signal(signal_number)
    wait_until(lambda: node.get_running_pid() is None)


def test_acknowledged_submissions_survive_killing_every_node(cluster, clients):
    session_id, market = open_session(clients, seed=1)
    old_pids = {node.pid for node in cluster.nodes}
    for node in cluster.nodes:
        node.send_signal(signal.SIGKILL)
    assert len(cluster.start()) == len(cluster.nodes)
    assert old_pids.isdisjoint(node.pid for node in cluster.nodes)
    assert len(finish_session(clients, session_id, market).counted) == len(clients)


def test_finish_times_survive_killing_every_node(cluster, clients):
    session_id, market = open_session(clients, seed=11)
    finish_session(clients, session_id, market)
    expected = [client.get_session(session_id).finished_at for client in clients]
    time.sleep(CHECKPOINT_DELAY_SECONDS / 15)
    for node in cluster.nodes:
        node.send_signal(signal.SIGKILL)
    assert len(cluster.start()) == len(cluster.nodes)
    assert [client.get_session(session_id).finished_at for client in clients] == expected


def test_lost_and_corrupt_stores_are_rebuilt_from_peers(cluster, clients):
    session_id, market = open_session(clients, seed=2)
    result = finish_session(clients, session_id, market)
    lost, corrupt = cluster.nodes[3:5]
    stop_node(lost, signal.SIGKILL)
    stop_node(corrupt, signal.SIGTERM)
    assert read_log_events(corrupt)[-1] == "node stopped"
    shutil.rmtree(lost.state_directory)
    Path(corrupt.state_directory, DATABASE_FILE_NAME).write_bytes(b"\xff" * 20_000)
    assert cluster.start() == [lost.name, corrupt.name]
    assert [client.wait_for_result(session_id, TIMEOUT_SECONDS) for client in clients[3:5]] == [result] * 2
    assert "store is corrupt; rebuilding it from peers" in read_log_events(corrupt)
    assert Path(corrupt.state_directory, "corrupt", DATABASE_FILE_NAME).exists()
    assert "damaged beyond repair" in clients[4].get_node().warnings[0]
    assert len(finish_session(clients, *open_session(clients, seed=3)).counted) == len(clients)


def test_node_that_has_lost_both_headers_keeps_its_submission(cluster, clients):
    session_id, market = open_session(clients, seed=12)
    node, expected = cluster.nodes[6], clients[6].get_input(session_id)
    stop_node(node, signal.SIGKILL)
    with Path(node.state_directory, DATABASE_FILE_NAME).open("r+b") as file:
        file.write(bytes(HEADER_EXTENT.size))
    assert cluster.start() == [node.name]
    assert "store is damaged; continuing from its last readable state" in read_log_events(node)
    wait_until(lambda: clients[6].get_session(session_id).input_state == "committed")
    assert clients[6].get_input(session_id) == expected
    assert len(finish_session(clients, session_id, market).counted) == len(clients)


def test_damaged_records_are_repaired_fetched_or_reported(cluster, clients):
    finished_id, market = open_session(clients, seed=6, lane_count=200)  # A small outcome is in the log.
    result = finish_session(clients, finished_id, market)
    market = generate_market(len(clients), 200, seed=7, dense=True)
    specs = (market.get_spec_document("damage", period) for period in ("intact copy", "no intact copy"))
    repaired_id, lost_id = map(clients[0].create_session, specs)
    node, client = cluster.nodes[5], clients[5]
    for session_id in (repaired_id, lost_id):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, market.get_csv(5), allow_repeat=True)

    def damage_value(key_suffix, copy_count):
        directory = Path(node.state_directory)
        (location,) = (entry for key, entry in read_index(directory).items() if key.endswith(key_suffix))
        for offset, _ in location.extent.split_copies(location.copy_count)[:copy_count]:
            flip_bit(directory / DATABASE_FILE_NAME, offset)

    stop_node(node, signal.SIGKILL)
    damage_value(f"submission/{repaired_id}", 1)
    damage_value(f"submission/{lost_id}", 2)
    cluster.start()
    assert [client.get_session(session_id).has_input for session_id in (repaired_id, lost_id)] == [
        True,
        False,
    ]
    assert "damaged" in client.get_session(lost_id).reason
    warnings = " ".join(client.get_node().warnings)
    assert "1 damaged records, which were restored" in warnings
    assert f"the submission to session {lost_id} is damaged" in warnings
    damage_value(f"outcome/{finished_id}", 1)
    assert wait_until(lambda: client.get_outcome(finished_id))
    assert client.get_result(finished_id) == result
    assert "stored value is damaged; restarting" in read_log_events(node)
    assert client.get_session(repaired_id).has_input


def test_failing_disk_answers_503_until_it_recovers(cluster, clients):
    market = generate_market(len(clients), 20, seed=4)
    session_id = clients[0].create_session(market.get_spec_document("full-disk", "2027-01"))
    node, client = cluster.nodes[6], clients[6]
    client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    limits = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with pytest.raises(UnavailableError, match="cannot write to its disk"):
        client.submit_file(session_id, market.get_csv(6))
    assert client.get_health().status == "storage-failure"
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: client.get_health().status == "ready")
    assert client.submit_file(session_id, market.get_csv(6)).lane_count > 0


def test_paused_member_is_excluded_reported_and_catches_up(cluster, clients):
    paused = cluster.nodes[-1]
    paused.send_signal(signal.SIGSTOP)
    session_id, market = open_session(clients[:-1], seed=5)
    result = finish_session(clients[:-1], session_id, market)
    assert cluster.start() == []
    paused.send_signal(signal.SIGCONT)
    assert list(result.excluded) == [paused.name]
    assert clients[-1].wait_for_result(session_id, TIMEOUT_SECONDS) == result
    absent = {member.name: member.absent_count for member in clients[0].get_report(1).members}
    assert absent[paused.name] == 1


def test_stop_ends_paused_nodes_and_spares_a_process_with_a_stale_pid(cluster):
    processes = [psutil.Process(node.pid) for node in cluster.nodes]
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    stop_node(cluster.nodes[2], signal.SIGKILL)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        cluster.nodes[2].pid_file.write_text(str(unrelated.pid))
        cluster.stop()
        assert unrelated.poll() is None
    assert [process for process in processes if process.is_running()] == []
    assert read_log_events(cluster.nodes[1])[-1] == "node stopped"
