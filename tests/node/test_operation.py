"""Roster changes and the owner's automation on running nodes."""

import json
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from peermean.alliance.approvals import assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.alliance.member_directory import MemberDirectory
from peermean.errors import ForbiddenError
from peermean.protocol.chain.slot import EXPELLED_REASON
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster, wait_until

AUTOMATION = """
[[recurring_sessions]]
spec_file = "session.json"
every = "quarter"
open_hours = 2400

[[standing_submissions]]
topic = "recurring"
file = "costs-{period}.csv"
read_options = { cost_column = "rate" }
"""


LATE_INDEX = 5


def configure_nodes(cluster):
    """Give the organizer automation, and one member its own roster directory."""
    late_file = Path(cluster.nodes[LATE_INDEX].config_file)
    shutil.copytree(cluster.directory / "rosters", late_file.with_name("rosters"))
    late_file.write_text(late_file.read_text().replace("../../rosters", "rosters"))
    config_file = Path(cluster.nodes[0].config_file)
    config_file.write_text(config_file.read_text() + AUTOMATION)
    spec = {"topic": "recurring", "period": "", "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}]}
    config_file.with_name("session.json").write_text(json.dumps(spec))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_nodes, node_count=11) as running_cluster:
        yield running_cluster


def test_recurring_session_is_announced_once_and_gets_the_standing_submission(cluster):
    node, client = cluster.nodes[0], cluster.nodes[0].create_client()
    (session,) = wait_until(client.list_sessions)
    year, quarter = map(int, session.period.split("-Q"))
    expected_close = datetime(year, 3 * quarter - 2, 1, tzinfo=UTC) + timedelta(hours=2400)
    assert client.get_spec(session.id).closes_at == expected_close.timestamp()

    file = Path(node.config_file).with_name(f"costs-{session.period}.csv")
    file.write_text("lane,rate\nCHI-ATL,98765.43x\n")
    wait_until(lambda: any("98765.43x" in warning for warning in client.get_node(own_costs=True).warnings))
    assert "98765.43" not in node.log_file.read_text() + str(client.get_node())
    file.write_text("lane,rate\nCHI-ATL,1234.5\n")
    wait_until(lambda: client.get_session(session.id).has_input)
    assert [lane.cost for lane in client.get_input(session.id)] == [1234.5]
    assert (len(client.list_sessions()), client.get_node().warnings) == (1, [])
    client.close_session(session.id)
    client.wait_until_final(session.id, TIMEOUT_SECONDS)


def test_invalid_roster_file_is_reported_and_ignored(cluster):
    client, path = cluster.nodes[1].create_client(), cluster.directory / "rosters" / "roster-000009.json"
    path.write_text("{}")
    assert path.name in wait_until(lambda: client.get_node().warnings)[0]
    assert client.get_health().status == "ready"
    path.unlink()


def test_expulsion_and_key_rotation_take_effect_without_a_restart(cluster):
    clients = [node.create_client() for node in cluster.nodes]
    members = [MemberDirectory(Path(node.config_file)) for node in cluster.nodes]
    done_id, done_market = open_session(clients, seed=1)
    done_result = finish_session(clients, done_id, done_market)
    running_id, running_market = open_session(clients, seed=2)

    previous = members[0].load_latest_roster()
    changes = RosterChanges(expelled=[cluster.nodes[-1].name], updated=[members[3].rotate_key()])
    draft = create_next_draft(previous, changes)
    roster, _ = assemble_roster(draft, [member.approve_draft(draft) for member in members], previous)
    assert members[3].install_roster(roster).is_key_rotated
    for client in clients[:-1]:
        if client is not clients[LATE_INDEX]:
            wait_until(lambda client=client: (node := client.get_node()).ready and len(node.rosters) == 2)
    early_id = clients[0].create_session(done_market.get_spec_document("early", "2027-01"))
    clients[1].wait_for_announcement(early_id, TIMEOUT_SECONDS)
    members[LATE_INDEX].install_roster(roster)
    clients[LATE_INDEX].wait_for_announcement(early_id, TIMEOUT_SECONDS)
    wait_until(lambda: clients[-1].get_health().status == "not-a-member")
    with pytest.raises(ForbiddenError, match="does not list this member"):
        clients[-1].create_session(done_market.get_spec_document("expelled", "2027-01"))

    old_result = finish_session(clients[:-1], running_id, running_market)
    assert old_result.excluded == {cluster.nodes[-1].name: EXPELLED_REASON}
    new_id, new_market = open_session(clients[:-1], seed=3)
    assert finish_session(clients[:-1], new_id, new_market).counted == [
        node.name for node in cluster.nodes[:-1]
    ]
    assert clients[3].get_result(done_id) == done_result
    assert [clients[0].get_session(session_id).roster_version for session_id in (running_id, new_id)] == [
        1,
        2,
    ]
    assert [node.get_running_pid() for node in cluster.nodes] == [node.pid for node in cluster.nodes]
    assert {client.get_metrics()["peermean_job_failures_total"] for client in clients} == {0}
