"""The sharded engine on node processes, through the HTTP API."""

import shutil
import signal

import pytest

from peermean.node.runtime.engine_selection import ENGINE_VARIABLE
from tests.node.support import finish_session, open_session, run_cluster
from tests.node.test_recovery import stop_node


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv(ENGINE_VARIABLE, "peermean.protocol.sharded.engine:ShardedEngine")
        with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
            yield cluster


@pytest.fixture
def clients(cluster):
    cluster.start()
    return [node.create_client() for node in cluster.nodes]


def test_acknowledged_requests_hold_after_a_shutdown_and_a_lost_disk(cluster, clients):
    session_id, market = open_session(clients, seed=1)
    assert {client.get_session(session_id).input_state for client in clients} == {"committed"}
    assert clients[9].withdraw_input(session_id).input_state == "none"
    erased_node = cluster.nodes[7]
    stop_node(erased_node, signal.SIGKILL)
    shutil.rmtree(erased_node.state_directory)
    cluster.start()
    assert clients[7].get_session(session_id).input_state == "pending"
    for node in cluster.nodes[8:]:
        stop_node(node, signal.SIGKILL)
    result = finish_session(clients[:8], session_id, market)
    assert result.counted == [node.name for node in cluster.nodes[:9]]
    assert clients[7].get_session(session_id).input_state == "committed"


def test_killing_all_nodes_loses_no_acknowledged_input(cluster, clients):
    session_id, market = open_session(clients, seed=2)
    for node in cluster.nodes:
        stop_node(node, signal.SIGKILL)
    cluster.start()
    assert len(finish_session(clients, session_id, market).counted) == len(clients)
