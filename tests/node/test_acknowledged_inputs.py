"""On node processes, the latest acknowledged request holds whatever then happens to its node."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from peermean.client import WaitTimeoutError
from peermean.errors import UnavailableError
from peermean.storage.backup import back_up_database
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_links import run_copy
from tests.node.test_recovery import stop_node
from tests.node.test_restore import restore_store

PEER_COST, FIRST_COST, CORRECTED_COST = 2000, 3000, 5000
EXPECTED_LANES = {"submission": (10, 2100), "correction": (10, 2300), "withdrawal": (9, 2000)}
"""The count and the mean after each request of the last member. The other nine submit `PEER_COST`."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    cluster.start()
    return [node.create_client() for node in cluster.nodes]


def submit_cost(client, session_id, cost):
    client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    client.submit_file(session_id, f"lane,cost\nA,{cost}\n".encode(), allow_repeat=True)


def open_session(clients, topic):
    """Every member but the last submits."""
    lanes = [{"lane": "A", "min": 400, "max": 6000}]
    session_id = clients[0].create_session({"topic": topic, "period": "1", "lanes": lanes, "mode": "exact"})
    for client in clients[:-1]:
        submit_cost(client, session_id, PEER_COST)
    return session_id


def open_sessions(clients, topic):
    """Return a session for each request, with the input that a correction or withdrawal will replace."""
    session_ids = {request: open_session(clients, f"{topic} {request}") for request in EXPECTED_LANES}
    for request in ("correction", "withdrawal"):
        submit_cost(clients[-1], session_ids[request], FIRST_COST)
    return session_ids


def send_requests(client, session_ids):
    """They are concurrent, so that the caller's fault follows each acknowledgement closely."""
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(submit_cost, client, session_ids["submission"], FIRST_COST),
            executor.submit(submit_cost, client, session_ids["correction"], CORRECTED_COST),
            executor.submit(client.withdraw_input, session_ids["withdrawal"]),
        ]
    for future in futures:
        future.result()


def finish_session(organizer, session_id):
    """Return the count and the mean."""
    wait_until(lambda: organizer.close_session(session_id))
    (lane,) = organizer.wait_for_result(session_id, TIMEOUT_SECONDS).lanes
    return lane.count, lane.mean


def assert_requests_hold(organizer, session_ids):
    assert {key: finish_session(organizer, item) for key, item in session_ids.items()} == EXPECTED_LANES


def assert_final_states(client, session_ids):
    states = [client.wait_until_final(item, TIMEOUT_SECONDS).input_state for item in session_ids.values()]
    assert states == ["committed", "committed", "none"]


@contextlib.contextmanager
def pause_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)


def test_requests_hold_during_a_pause(cluster, clients):
    send_requests(clients[-1], session_ids := open_sessions(clients, "pause"))
    with pause_nodes(cluster.nodes[-2:]):
        assert_requests_hold(clients[0], session_ids)
    assert_final_states(clients[-1], session_ids)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_requests_hold_after_a_shutdown(cluster, clients, signal_number):
    send_requests(clients[-1], session_ids := open_sessions(clients, signal_number.name))
    stop_node(cluster.nodes[-1], signal_number)
    with ThreadPoolExecutor() as executor:
        turnouts = list(executor.map(clients[0].get_turnout, session_ids.values()))
    assert [(item.submitted_count, item.unreachable_count) for item in turnouts] == [(10, 0), (10, 0), (9, 1)]
    assert_requests_hold(clients[0], session_ids)
    cluster.start()
    assert_final_states(clients[-1], session_ids)
    report = wait_until(lambda: clients[-1].get_contribution(session_ids["correction"]))
    assert report.lanes[0].submitted_cost == CORRECTED_COST


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_requests_hold_on_an_old_or_empty_disk(cluster, clients, tmp_path, is_disk_empty):
    node, session_ids = cluster.nodes[-1], open_sessions(clients, f"disk {is_disk_empty}")
    back_up_database(Path(node.state_directory), tmp_path / "backup.db")
    send_requests(clients[-1], session_ids)
    restore_store(cluster, node, None if is_disk_empty else tmp_path / "backup.db")
    states = [clients[-1].wait_for_input(item, TIMEOUT_SECONDS).input_state for item in session_ids.values()]
    assert states == ["committed", "committed", "none"]
    assert_requests_hold(clients[0], session_ids)
    assert_final_states(clients[-1], session_ids)


def test_requests_hold_while_an_older_copy_runs(cluster, clients, tmp_path):
    node, session_ids = cluster.nodes[-1], open_sessions(clients, "older copy")
    with run_copy(node, tmp_path / "copy") as copy:
        wait_until(lambda: copy.get_health().status == "duplicate-key")
        send_requests(clients[-1], session_ids)
        stop_node(node, signal.SIGKILL)
        wait_until(lambda: copy.get_health().status == "ready")
        assert_requests_hold(clients[0], session_ids)
        assert_final_states(copy, session_ids)


def test_requests_of_a_copy_hold_when_the_original_returns(cluster, clients, tmp_path):
    node, session_ids = cluster.nodes[-1], open_sessions(clients, "newer copy")
    with pause_nodes([node]), run_copy(node, tmp_path / "copy") as copy:
        wait_until(lambda: copy.get_health().status == "ready")
        send_requests(copy, session_ids)
    wait_until(lambda: clients[-1].get_session(session_ids["withdrawal"]).input_state == "none")
    assert_requests_hold(clients[0], session_ids)
    assert_final_states(clients[-1], session_ids)


def test_requests_hold_after_all_nodes_are_killed(cluster, clients):
    send_requests(clients[-1], session_ids := open_sessions(clients, "all killed"))
    for node in reversed(cluster.nodes):
        node.send_signal(signal.SIGKILL)
    wait_until(lambda: not any(node.get_running_pid() for node in cluster.nodes))
    cluster.start([node.name for node in cluster.nodes[:-1]])
    assert_requests_hold(clients[0], session_ids)


def test_request_without_a_quorum_gets_503_and_commits_once_the_nodes_return(cluster, clients):
    client, session_id = clients[-1], open_session(clients, "no quorum")

    def run_own_command(*arguments):
        return run_command(*arguments, "--config", cluster.nodes[-1].config_file)

    submit_cost(client, session_id, FIRST_COST)
    assert "committed (other members hold" in run_own_command("session", "status", session_id)
    assert "safe to switch the node off" in run_own_command("node", "status")
    with pause_nodes(cluster.nodes[1:-1]), ThreadPoolExecutor() as executor:
        future = executor.submit(submit_cost, client, session_id, CORRECTED_COST)
        wait_until(lambda: client.get_node().pending_inputs == [session_id])
        assert client.get_metrics()["peermean_pending_inputs"] == 1
        assert "do not switch off" in run_own_command("session", "status", session_id)
        assert "pending" in run_own_command("session", "list", "--topic", "no quorum")
        assert f"pending in {session_id[:12]}" in run_own_command("node", "status")
        with pytest.raises(WaitTimeoutError, match="the input is pending"):
            client.wait_for_input(session_id, 0.1)
        with pytest.raises(UnavailableError, match=r"stored and queued.*unreachable.*nothing more"):
            future.result()
    assert client.wait_for_input(session_id, TIMEOUT_SECONDS).input_state == "committed"
    assert [lane.cost for lane in client.get_input(session_id)] == [CORRECTED_COST]
    assert finish_session(clients[0], session_id) == EXPECTED_LANES["correction"]
