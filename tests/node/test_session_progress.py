"""What an operator sees of a slow session, in its status, the metrics and the log."""

import json
import signal

from tests.node.support import finish_session, open_session, run_cluster, wait_until


def read_session_events(node):
    records = map(json.loads, node.log_file.read_text().splitlines())
    return {record["event"]: record for record in records if "session" in record}


def test_slow_session_shows_its_phase_age_and_awaited_members(tmp_path):
    with run_cluster(tmp_path) as cluster:
        node, clients = cluster.nodes[0], [node.create_client() for node in cluster.nodes]
        paused_nodes = [item for item in cluster.nodes if item.name in node.neighbors][:5]
        paused_names = {item.name for item in paused_nodes}
        session_id, market = open_session(clients, seed=1)
        assert clients[0].get_session(session_id).age_seconds is None
        for item in paused_nodes:
            item.send_signal(signal.SIGSTOP)
        clients[0].close_session(session_id)

        record = wait_until(lambda: read_session_events(node).get("session is slow"))
        session, metrics = clients[0].get_session(session_id), clients[0].get_metrics()
        assert (session.status, record["session"]) == ("delayed", session_id)
        assert paused_names <= set(record["awaited_members"]) & set(session.awaited_members)
        assert session.age_seconds >= record["age_seconds"] >= 10
        assert metrics[f'peermean_oldest_session_age_seconds{{phase="{session.phase}"}}'] >= 10
        assert metrics["peermean_awaited_members"] >= len(paused_names)
        unreachable_names = session.reason.rpartition("unreachable")[2]
        assert {item.name for item in cluster.nodes if item.name in unreachable_names} == paused_names

        for item in paused_nodes:
            item.send_signal(signal.SIGCONT)
        finish_session(clients, session_id, market)
        session = clients[0].get_session(session_id)
        assert (session.age_seconds, session.awaited_members) == (None, [])
        expected_events = ["session announced", "session closed", "session is slow", "session done"]
        assert list(read_session_events(node)) == expected_events
