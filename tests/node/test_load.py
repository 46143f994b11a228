"""Node processes under a flooding member, and under a burst of closes whose organizer dies."""

import signal
from concurrent.futures import ThreadPoolExecutor

from peermean.testing.freight import generate_market
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster, wait_until

THROTTLE_METRIC = "peermean_peer_throttled_seconds_total"
BURST_SESSION_COUNT = 130


def test_neighbors_throttle_a_flooding_member_and_finish_their_session(tmp_path):
    with run_cluster(tmp_path, cheaters={"flood": 1}) as cluster:
        (flooder,) = (node for node in cluster.nodes if node.cheater)
        clients = {node.name: node.create_client() for node in cluster.nodes if not node.cheater}
        honest_clients = list(clients.values())
        result = finish_session(honest_clients, *open_session(honest_clients, seed=1))
        assert set(result.counted) >= clients.keys()
        wait_until(lambda: all(clients[name].get_metrics()[THROTTLE_METRIC] for name in flooder.neighbors))
        observer = clients[flooder.neighbors[0]]
        wait_until(lambda: observer.get_node().neighbors[flooder.name] == "late")


def test_acknowledged_closes_finish_without_their_organizer_and_throttle_nobody(tmp_path):
    with run_cluster(tmp_path, node_count=12) as cluster, ThreadPoolExecutor(16) as executor:
        organizer, *clients = (node.create_client() for node in cluster.nodes)
        markets = [generate_market(12, 3, seed, dense=True) for seed in range(BURST_SESSION_COUNT)]
        session_ids = [
            organizer.create_session(market.get_spec_document(f"topic-{index}", "2027-01"))
            for index, market in enumerate(markets)
        ]

        def submit_files(index, client):
            client.wait_for_announcement(session_ids[-1], TIMEOUT_SECONDS)
            for session_id, market in zip(session_ids, markets, strict=True):
                client.submit_file(session_id, market.get_csv(index))

        list(executor.map(submit_files, range(1, 12), clients))
        list(executor.map(organizer.close_session, session_ids))
        cluster.nodes[0].send_signal(signal.SIGKILL)
        for client in clients:
            statuses = {client.wait_until_final(key, TIMEOUT_SECONDS).status for key in session_ids}
            assert statuses == {"done"}
            assert client.get_metrics()[THROTTLE_METRIC] == 0
