"""Which events a webhook gets after failures, downtime and a lost disk, on node processes."""

import json
import shutil
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.api.config import Webhook, load_config, save_config
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster, wait_until
from tests.node.test_recovery import stop_node


class EventHandler(BaseHTTPRequestHandler):
    """Rejects the events of the topic `rejected`."""

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.attempts.append((self.path, event["topic"], event["event"]))
        self.send_response(422 if event["topic"] == "rejected" else 204)
        self.end_headers()


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), EventHandler) as server:
        server.attempts = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def add_webhook(node, server, path):
    config_file = Path(node.config_file)
    webhook = Webhook(url=f"http://localhost:{server.server_port}{path}")
    save_config(replace(load_config(config_file), webhooks=(webhook,)), config_file)


def create_spec(topic):
    return {"topic": topic, "period": "1", "lanes": [{"lane": "A-B", "min": 1, "max": 9}]}


def test_backoff_of_a_rejected_event_does_not_delay_other_events(tmp_path, server):
    with run_cluster(tmp_path, lambda cluster: add_webhook(cluster.nodes[0], server, "/")) as cluster:
        client, rejected = cluster.nodes[0].create_client(), ("/", "rejected", "open")
        client.create_session(create_spec("rejected"))
        wait_until(lambda: server.attempts.count(rejected) >= 3)
        # With a common backoff, each of these would follow another attempt of the rejected event.
        for index in range(6):
            client.create_session(create_spec(str(index)))
            wait_until(lambda index=index: ("/", str(index), "open") in server.attempts)
        assert server.attempts.count(rejected) < 3 + 6
        assert any("status 422; undelivered events: 1" in text for text in client.get_node().warnings)


def test_returning_node_posts_only_events_that_are_new_to_the_url(tmp_path, server):
    with run_cluster(tmp_path, lambda cluster: add_webhook(cluster.nodes[3], server, "/known")) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        ids = [clients[0].create_session(create_spec(topic)) for topic in ("old", "continued")]
        for client in clients:
            client.wait_for_announcement(ids[1], TIMEOUT_SECONDS)
        wait_until(lambda: len(server.attempts) == 2)
        for node in cluster.nodes[2:4]:
            stop_node(node, signal.SIGTERM)
        running_clients = clients[:2] + clients[4:]
        clients[0].cancel_session(ids[0])
        result = finish_session(running_clients, *open_session(running_clients, seed=1))
        wait_until(lambda: all(client.get_session(ids[0]).is_final for client in running_clients))
        stop_node(cluster.nodes[1], signal.SIGTERM)
        shutil.rmtree(cluster.nodes[1].state_directory)
        add_webhook(cluster.nodes[1], server, "/lost")
        add_webhook(cluster.nodes[2], server, "/down")
        cluster.start()
        for client in clients[1:4]:
            wait_until(lambda client=client: sum(item.is_final for item in client.list_sessions()) == 2)
        paths = ("/known", "/lost", "/down")
        wait_until(lambda: all((path, "continued", "open") in server.attempts for path in paths))
        clients[0].cancel_session(ids[1])
        expected = {(path, "continued", event) for path in paths for event in ("open", "refused")}
        expected |= {
            ("/known", "old", "open"),
            ("/known", "old", "refused"),
            ("/known", result.topic, "done"),
        }
        wait_until(lambda: expected <= set(server.attempts))
        assert set(server.attempts) == expected
