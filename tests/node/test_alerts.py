"""Alerts in the API, the metrics, the webhooks and the shipped Prometheus rules, on node processes."""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest
from msgspec.structs import replace

from peermean.api.config import StandingSubmission, Webhook, load_config, save_config
from peermean.api.monitoring import ALERT_KINDS
from peermean.errors import InvalidInputError
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_acknowledged_inputs import pause_nodes
from tests.node.test_recovery import stop_node

RULES_FILE = Path(__file__).parents[2] / "deploy" / "prometheus-alerts.yml"
MEMBER_INDEX = 1
REJECTED_COST = "987654.25x"
CLOCK_OFFSET_SECONDS = 8 * 3600


class EventHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.requests.append((self.path, self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()


@pytest.fixture(scope="module")
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), EventHandler) as server:
        server.requests = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, server):
    def configure_member(cluster):
        config_file, url = (
            Path(cluster.nodes[MEMBER_INDEX].config_file),
            f"http://127.0.0.1:{server.server_port}",
        )
        webhooks = Webhook(url=f"{url}/default"), Webhook(url=f"{url}/alerts", events=ALERT_KINDS)
        files = {"rejected": "rejected.csv", "awaited": "{period}.csv", "clock": "valid.csv"}
        files["pending"] = "pending-{period}.csv"
        rules = tuple(StandingSubmission(topic=topic, file=Path(name)) for topic, name in files.items())
        config_file.with_name("rejected.csv").write_text(f"lane,cost\nA,{REJECTED_COST}\n")
        config_file.with_name("valid.csv").write_text("lane,cost\nA,1873.25\n")
        config = replace(load_config(config_file), webhooks=webhooks, standing_submissions=rules)
        save_config(config, config_file)

    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_member) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    cluster.start()
    return [node.create_client() for node in cluster.nodes]


def announce_session(clients, topic, closing_hours=None):
    lanes = [{"lane": "A", "min": 400, "max": 6000}]
    closes_at = closing_hours and time.time() + 3600 * closing_hours
    spec = {"topic": topic, "period": "1", "lanes": lanes, "mode": "exact", "closes_at": closes_at}
    session_id = clients[0].create_session(spec)
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    return session_id


def submit_cost(client, session_id, cost=2000):
    client.submit_file(session_id, f"lane,cost\nA,{cost}\n".encode(), allow_repeat=True)


def list_alerts(client):
    return {(alert.topic, alert.kind) for alert in client.list_alerts()}


def list_events(server, path="/alerts"):
    return [json.loads(body) for request_path, body in server.requests if request_path == path]


def wait_for_events(server, expected):
    wait_until(lambda: expected <= {(event["topic"], event["event"]) for event in list_events(server)})


def check_firing_rules(node, directory, expected_names):
    """Let promtool evaluate the rules on an hour of the metrics that `node` serves now."""
    if (promtool := shutil.which("promtool")) is None:
        return
    text = httpx.get(f"{node.api_url}/metrics", headers={"Authorization": f"Bearer {node.token}"}).text
    subprocess.run([promtool, "check", "metrics"], input=text.encode(), check=True)
    samples = (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))
    series = [{"series": name, "values": f"{float(value):f}+0x60"} for name, _, value in samples]
    query = 'count by (alertname) (ALERTS{alertstate="firing"})'
    expected = [{"labels": f'{{alertname="Peermean{name}"}}', "value": 1} for name in expected_names]
    check = {"expr": query, "eval_time": "59m", "exp_samples": expected}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (file := directory / "test.json").write_text(
        json.dumps({"rule_files": [str(RULES_FILE)], "tests": [test]})
    )
    subprocess.run([promtool, "test", "rules", file], check=True)


@contextlib.contextmanager
def shift_clock(cluster, node, directory, offset_seconds):
    """Run `node` with a wall clock that is `offset_seconds` fast."""
    module = f"import time\nread_time = time.time\ntime.time = lambda: read_time() + {offset_seconds}\n"
    (directory / "sitecustomize.py").write_text(module)
    stop_node(node, signal.SIGTERM)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(directory))
        cluster.start([node.name])
    try:
        yield
    finally:
        stop_node(node, signal.SIGTERM)


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
def test_rules_are_valid_and_silent_on_a_healthy_node(cluster, clients, tmp_path):
    subprocess.run(["promtool", "check", "rules", RULES_FILE], check=True)
    metrics = wait_until(
        lambda: "peermean_clock_offset_seconds" in (item := clients[2].get_metrics()) and item
    )
    assert abs(metrics["peermean_clock_offset_seconds"]) < 5
    words = RULES_FILE.read_text().replace("(", " ").replace(")", " ").replace("[", " ").split()
    names = {word for word in words if word.startswith("peermean_") and "health" not in word}
    assert len(names) == 9
    assert names <= metrics.keys()
    check_firing_rules(cluster.nodes[2], tmp_path, [])


def test_failed_missing_and_uncounted_inputs(cluster, clients, server, tmp_path):
    node, client = cluster.nodes[MEMBER_INDEX], clients[MEMBER_INDEX]
    ids = {topic: announce_session(clients, topic, 2) for topic in ("rejected", "awaited", "withdrawn")}
    ids |= {topic: announce_session(clients, topic, 48) for topic in ("manual", "ignored")}
    client.withdraw_input(ids["withdrawn"])
    with pytest.raises(InvalidInputError):
        submit_cost(client, ids["manual"], REJECTED_COST)
    expected = {(topic, "submission_failed") for topic in ("rejected", "manual")}
    expected |= {(topic, "closing_without_input") for topic in ("rejected", "awaited")}
    wait_for_events(server, expected)
    assert list_alerts(client) == expected
    assert "submission_failed: rejected 1" in run_command("node", "status", "--config", node.config_file)
    check_firing_rules(node, tmp_path, ["SubmissionFailed", "ClosingWithoutInput"])

    submit_cost(client, ids["manual"])
    Path(node.config_file).with_name("1.csv").write_text("lane,cost\nA,2100\n")
    wait_until(lambda: {topic for topic, _ in list_alerts(client)} == {"rejected"})
    for session_id in ids.values():
        for peer in clients[2:]:
            submit_cost(peer, session_id)
        clients[0].close_session(session_id)
    wait_until(lambda: all(client.get_session(item).is_final for item in ids.values()))
    assert list_alerts(client) == {("rejected", "not_counted")}
    wait_for_events(server, {("rejected", "not_counted")})
    check_firing_rules(node, tmp_path, ["InputNotCounted"])
    assert len(list_events(server)) == len(expected) + 1
    wait_until(lambda: sum(event["event"] == "done" for event in list_events(server, "/default")) == len(ids))
    assert {event["event"] for event in list_events(server, "/default")} == {"open", "done"}
    assert not [body for _, body in server.requests if b"987654" in body or b"987,654" in body]


def test_delayed_session_and_pending_submission(cluster, clients, server, tmp_path):
    node, client = cluster.nodes[MEMBER_INDEX], clients[MEMBER_INDEX]
    delayed_id, pending_id = (announce_session(clients, topic) for topic in ("delayed", "pending"))
    for item in clients:
        submit_cost(item, delayed_id)
    expected = {("delayed", "delayed"), ("pending", "submission_pending")}
    with pause_nodes(cluster.nodes[5:]):
        Path(node.config_file).with_name("pending-1.csv").write_text("lane,cost\nA,4321\n")
        clients[0].close_session(delayed_id)
        wait_for_events(server, expected)
        assert expected <= list_alerts(client)
        names = ["SessionDelayed", "SubmissionPending", "NeighborsDown"]
        has_uncounted_input = ("rejected", "not_counted") in list_alerts(client)
        check_firing_rules(node, tmp_path, names + ["InputNotCounted"] * has_uncounted_input)
    client.wait_for_result(delayed_id, TIMEOUT_SECONDS)
    wait_until(lambda: client.get_session(pending_id).input_state == "committed")
    wait_until(lambda: not {topic for topic, _ in list_alerts(client)} & {"delayed", "pending"})


def test_fast_clock_is_reported_with_the_standing_submission_that_it_skips(cluster, clients, tmp_path):
    node, client = cluster.nodes[MEMBER_INDEX], clients[MEMBER_INDEX]
    with shift_clock(cluster, node, tmp_path, CLOCK_OFFSET_SECONDS):
        session_id = announce_session(clients, "clock", 4)
        expected = f"standing submission to session {session_id}: it is skipped, because closes_at has passed"
        wait_until(lambda: any(text.startswith(expected) for text in client.get_node().warnings))
        assert any("clock is 8.0 h fast" in text for text in client.get_node().warnings)
        assert {("clock", "submission_failed"), ("clock", "closing_without_input")} <= list_alerts(client)
        names = ["ClockWrong", "SessionDelayed", "SubmissionFailed", "ClosingWithoutInput"]
        check_firing_rules(node, tmp_path, names)
    cluster.start()
    wait_until(lambda: client.get_session(session_id).input_state == "committed")
    assert not [alert for alert in client.list_alerts() if alert.session == session_id]
