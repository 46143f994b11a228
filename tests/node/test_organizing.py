"""Turnout, cancellation, schedules, webhooks and earlier results, on node processes."""

import hmac
import json
import threading
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.alliance.drafts import RosterChanges
from peermean.alliance.member_directory import MemberDirectory, create_member
from peermean.api.config import Webhook, load_config, save_config
from peermean.cli.common import ExitCode
from peermean.client import Client
from peermean.cluster.plan import allocate_ports
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError, NotFoundError, UnavailableError
from peermean.membership.policy import IMPLIED_SESSION_POLICY
from peermean.node.automation.schedules import check_period
from tests.alliance.test_live_changes import adopt_changes, install_roster, run_node, wait_for_version
from tests.cli.support import run_command
from tests.node.support import finish_session, open_session, run_cluster, wait_until

SECRET = "a secret of the owner"


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.is_available:
            self.server.deliveries.append((body, self.headers["Peermean-Signature"]))
        self.send_response(204 if self.server.is_available else 503)
        self.end_headers()


@pytest.fixture(scope="module")
def server():
    with HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.deliveries, server.is_available = [], True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, server):
    def add_webhook(cluster):
        path = Path(cluster.nodes[2].config_file)
        webhook = Webhook(url=f"http://127.0.0.1:{server.server_port}/events", secret=SECRET)
        save_config(replace(load_config(path), webhooks=(webhook,)), path)

    with run_cluster(tmp_path_factory.mktemp("cluster"), add_webhook) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def run_session_command(node, *arguments, **options):
    return run_command("session", *arguments, "--config", node.config_file, **options)


def list_events(server, session_id):
    events = (json.loads(body) for body, _ in server.deliveries)
    return [event for event in events if event["session"] == session_id]


def test_organizer_sees_the_turnout_and_cancels(cluster, clients, server):
    session_id, _ = open_session(clients[:7], seed=1)
    assert "About 7 of 10 members" in run_session_command(cluster.nodes[0], "turnout", session_id)
    clients[3].withdraw_input(session_id)
    turnout = clients[0].get_turnout(session_id)
    assert (turnout.submitted_count, turnout.unreachable_count) == (6, 0)
    for command in ("turnout", "cancel"):
        run_session_command(cluster.nodes[1], command, session_id, expected_code=ExitCode.FORBIDDEN)

    assert "cancelled by its organizer" in run_session_command(cluster.nodes[0], "cancel", session_id)
    assert {client.wait_until_final(session_id, 60).status for client in clients} == {"refused"}
    wait_until(lambda: [event["event"] for event in list_events(server, session_id)] == ["open", "refused"])
    finish_session(clients, *(session := open_session(clients, seed=1)))
    with pytest.raises(ConflictError, match="cannot be cancelled"):
        clients[0].cancel_session(session[0])


def test_webhook_retries_across_a_restart_and_sends_no_costs(cluster, clients, server):
    session_id, market = open_session(clients, seed=2)
    wait_until(lambda: list_events(server, session_id))
    server.is_available = False
    finish_session(clients, session_id, market)
    wait_until(lambda: any("status 503" in warning for warning in clients[2].get_node().warnings))
    cluster.stop()
    server.is_available = True
    cluster.start()
    wait_until(lambda: len(list_events(server, session_id)) > 1)
    common = {"member": cluster.nodes[2].name, "session": session_id, "topic": "topic-2", "period": "2027-01"}
    assert list_events(server, session_id) == [
        {"id": f"{session_id}-{name}", "event": name, "closes_at": None, "reason": None, **common}
        for name in ("open", "done")
    ]
    for body, signature in server.deliveries:
        assert signature == f"sha256={hmac.digest(SECRET.encode(), body, 'sha256').hex()}"


@pytest.mark.parametrize("url", ["example.invalid/events", "file:///events", "http://127.0.0.1:port"])
def test_configuration_rejects_an_invalid_webhook_url(tmp_path, url):
    create_member(tmp_path, "carrier", None, None, "127.0.0.1:1")
    path = tmp_path / "peermean.toml"
    path.write_text(f'{path.read_text()}\n[[webhooks]]\nurl = "{url}"\n')
    with pytest.raises(InvalidInputError, match="invalid configuration"):
        load_config(path)


def test_schedule_announces_the_current_period_until_it_is_deleted(cluster, clients):
    session_id, _ = open_session(clients, seed=3)
    options = ("schedule", session_id, "--every", "day", "--open-hours")
    run_session_command(cluster.nodes[0], *options, 25, expected_code=ExitCode.INVALID_INPUT)
    run_session_command(cluster.nodes[1], *options, 24, expected_code=ExitCode.FORBIDDEN)
    assert "topic-3" in run_session_command(cluster.nodes[0], *options, 24)
    session = wait_until(
        lambda: next((item for item in clients[4].list_sessions() if len(item.period) == 10), None)
    )
    spec = clients[4].get_spec(session.id)
    assert spec.period == f"{datetime.fromtimestamp(spec.closes_at - 1, UTC):%Y-%m-%d}"
    assert replace(spec, period="2027-01", closes_at=None) == clients[4].get_spec(session_id)
    assert "topic-3" not in run_session_command(cluster.nodes[0], "unschedule", "topic-3")
    clients[0].unschedule_topic("topic-3")
    with pytest.raises(NotFoundError):
        clients[0].unschedule_topic("never scheduled")
    with pytest.raises(InvalidInputError, match="min_period_hours"):
        check_period("day", min_period_hours=144)


def test_new_member_fetches_earlier_results_once_the_policy_allows_it(tmp_path, cluster, clients):
    result = finish_session(clients, *open_session(clients, seed=4))
    port, config_file = allocate_ports(2), tmp_path / "new" / "peermean.toml"
    address = f"127.0.0.1:{port}"
    request = create_member(config_file.parent, "new-member", address, address, f"127.0.0.1:{port + 1}")
    new_member = replace(cluster.nodes[0], config_file=str(config_file))
    new_member = replace(
        new_member, api_url=f"http://127.0.0.1:{port + 1}", token=load_config(config_file).token
    )
    roster = adopt_changes(cluster.nodes, RosterChanges(added=[request]))
    install_roster([*cluster.nodes, new_member], roster)
    with run_node(new_member), Client.from_config(config_file) as client:
        wait_for_version([*cluster.nodes, new_member], 2)
        with pytest.raises(ForbiddenError, match="share_earlier_results"):
            client.fetch_earlier_results()
        policy = {"sessions": replace(IMPLIED_SESSION_POLICY, share_earlier_results=True)}
        roster = adopt_changes([*cluster.nodes, new_member], RosterChanges(policy=policy))
        MemberDirectory(config_file).install_roster(roster)
        wait_until(lambda: client.get_node().rosters[-1].version == 3)
        with pytest.raises(UnavailableError, match="no neighbor sent"):
            client.fetch_earlier_results()  # The neighbors' own policy still forbids it.
        install_roster(cluster.nodes, roster)
        wait_for_version(cluster.nodes, 3)
        run_session_command(new_member, "fetch-earlier", "--rosters", tmp_path)
    with run_node(new_member), Client.from_config(config_file) as client:
        wait_for_version([new_member], 3)
        assert client.get_result(result.id) == result
        assert client.fetch_earlier_results().fetched_count == 0
        assert "Counted: 10" in run_session_command(new_member, "result", result.id)
        assert "2027-01" in run_session_command(new_member, "history", "topic-4")
        (tmp_path / "outcome").write_bytes(client.get_outcome(result.id))
    assert "Valid" in run_command("verify", tmp_path / "outcome", "--roster", tmp_path / "roster-000001.json")
