import contextlib
import json

import pytest

from peermean.cli.common import ExitCode
from peermean.cluster.processes import Cluster
from peermean.node.runtime.engines import STARTED_KEY
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.migrations import open_database
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS

LANES = [{"lane": name, "min": 400, "max": 60_000} for name in ("CHI-ATL", "ATL-CHI")]
SPEC = {"topic": "dry-van", "period": "2027-01", "lanes": LANES}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    run_command(
        "cluster", "up", "--directory", directory, "--nodes", 12, "--cheaters", "silent=1", "--seed", 1
    )
    yield Cluster(directory)
    run_command("cluster", "down", "--directory", directory)
    assert {
        row["pid"] for row in json.loads(run_command("cluster", "status", "--directory", directory, "--json"))
    } == {None}


@pytest.fixture(autouse=True)
def use_organizer(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PEERMEAN_CONFIG", cluster.nodes[0].config_file)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "session.json").write_text(json.dumps(SPEC))


def test_cluster_file_has_the_documented_fields(cluster):
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    assert {"name", "pid", "api_url", "token", "state_directory", "neighbors", "cheater"} <= nodes[0].keys()
    assert (nodes[0]["name"], nodes[0]["cheater"], len(nodes[0]["neighbors"])) == ("member-0000", None, 8)
    assert [node["cheater"] for node in nodes if node["cheater"]] == ["silent"]


def test_backup_of_a_running_node_is_a_store(tmp_path):
    run_command("node", "backup", DATABASE_FILE_NAME)
    with contextlib.closing(open_database(tmp_path)) as database:
        assert any(key.endswith(STARTED_KEY) for key in database.list_keys())
    assert "exists" in run_command("node", "backup", DATABASE_FILE_NAME, expected_code=ExitCode.CONFLICT)
    run_command("node", "backup", "missing/backup.db", expected_code=ExitCode.INVALID_INPUT)


def test_session_from_announcement_to_verified_export(cluster, tmp_path):
    session_id = run_command("session", "create", "session.json").strip()
    prefix = session_id[:8]
    assert run_command("session", "template", prefix).split()[1] == "CHI-ATL,,400.00,60000.00"
    clients = []
    for index, node in enumerate([node for node in cluster.nodes if not node.cheater][:10]):
        clients.append(node.create_client())
        clients[-1].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        (tmp_path / "costs.csv").write_text(f"Lane;Rate\nCHI-ATL;{1110 + 20 * index},50\n")
        submit = (
            "session",
            "submit",
            prefix,
            "costs.csv",
            "--cost-column",
            "rate",
            "--config",
            node.config_file,
        )
        assert "Nothing was submitted" in run_command(*submit, "--dry-run")
        assert not node.create_client().get_session(session_id).has_input
        assert json.loads(run_command(*submit, "--json"))["lane_count"] == 1
    run_command("session", "watch", prefix, "--timeout", 0, expected_code=ExitCode.TIMEOUT)
    run_command("session", "result", prefix, expected_code=ExitCode.CONFLICT)
    run_command("session", "close", prefix)

    table = run_command("session", "result", prefix, "--timeout", TIMEOUT_SECONDS).splitlines()
    lane, count, mean = table[1].replace(",", "").split()[:3]
    for client in clients:
        client.wait_for_result(session_id, TIMEOUT_SECONDS)
    reports = [client.get_contribution(session_id).lanes[0] for client in clients]
    assert [item.submitted_cost for item in reports] == [1110.5 + 20 * index for index in range(10)]
    assert (lane, int(count)) == ("CHI-ATL", sum(item.count for item in reports))
    assert mean == f"{clients[0].get_result(session_id).lanes[0].mean:.2f}"
    assert float(mean) == pytest.approx(1200, rel=0.12)
    assert table[2].split()[:3] == ["ATL-CHI", "0", "-"]
    assert json.loads(run_command("session", "status", prefix, "--json"))["status"] == "done"
    assert f"{session_id[:12]}  dry-van  2027-01  yes" in run_command("session", "list")
    # A silent cheater cannot be told from an absent member, and one absence needs no action.
    assert "Members that need attention: 0" in run_command("node", "report")
    absences = {
        member["name"]: member["absent_count"]
        for member in json.loads(run_command("node", "report", "--json"))["members"]
    }
    assert absences[next(node.name for node in cluster.nodes if node.cheater)] == 1
    proposal = json.loads(run_command("session", "propose-ranges", prefix, "--period", "2027-02"))
    assert (proposal["period"], proposal["lanes"][0]) == (
        "2027-02",
        {
            "lane": "CHI-ATL",
            "min": pytest.approx(float(mean) / 2, abs=10),
            "max": pytest.approx(2 * float(mean), abs=10),
        },
    )

    for name in ("result.outcome", "result.json", "result.csv", "result.xlsx"):
        run_command("session", "result", prefix, "--output", name)
    verify = ("verify", "result.outcome", "--roster", cluster.directory / "rosters")
    for name in ("result.json", "result.csv"):
        assert run_command(*verify, "--result", name).startswith("Valid")
        (tmp_path / name).write_text((tmp_path / name).read_text().replace(mean[:5], f"1{mean[:5]}"))
        assert "differs" in run_command(*verify, "--result", name, expected_code=ExitCode.FAILURE)
    assert run_command(*verify, "--result", "result.xlsx").startswith("Valid")
    outcome = tmp_path / "result.outcome"
    outcome.write_bytes(outcome.read_bytes().replace(b"dry-van", b"dry-vat"))
    assert "invalid" in run_command(*verify, expected_code=ExitCode.FAILURE)


def test_refused_session_has_its_own_exit_code():
    session_id = json.loads(run_command("session", "create", "session.json", "--period", "empty", "--json"))[
        "id"
    ]
    run_command("session", "close", session_id)
    assert "was refused" in run_command("session", "watch", session_id, expected_code=ExitCode.REFUSED)


def test_failures_name_the_cause_and_set_the_exit_code(cluster, tmp_path):
    session_id = run_command("session", "create", "session.json", "--period", "failures").strip()
    (tmp_path / "bad.csv").write_text("lane,cost\nCHI-ATL,12\n")
    up = ("cluster", "up", "--directory", tmp_path / "new", "--nodes", 12)
    for arguments, code, message in [
        (("session", "submit", session_id, "bad.csv"), ExitCode.INVALID_INPUT, "row 2, lane 'CHI-ATL'"),
        (("session", "submit", session_id, "none.csv"), ExitCode.INVALID_INPUT, "cannot read none.csv"),
        (("session", "status", "xyz"), ExitCode.NOT_FOUND, "starts with 'xyz'"),
        (("session", "list", "--config", "none.toml"), ExitCode.INVALID_INPUT, "cannot read configuration"),
        (
            ("session", "create", "session.json", "-c", cluster.nodes[1].config_file),
            ExitCode.FORBIDDEN,
            "organizer",
        ),
        ((*up, "--cheaters", "drift"), ExitCode.INVALID_INPUT, "STRATEGY=COUNT"),
        ((*up, "--cheaters", "unknown=1"), ExitCode.INVALID_INPUT, "unknown"),
        ((*up, "--degree", 12), ExitCode.INVALID_INPUT, "degree 12"),
        (("cluster", "down", "--directory", tmp_path), ExitCode.NOT_FOUND, "holds no cluster"),
        (
            ("cluster", "restart", "--directory", cluster.directory, "--node", "x"),
            ExitCode.NOT_FOUND,
            "no node x",
        ),
    ]:
        assert message in run_command(*arguments, expected_code=code)


def test_node_status_lists_the_neighbors(cluster):
    assert "member-0000 (organizer)" in run_command("node", "status")
    assert (
        list(json.loads(run_command("node", "status", "--json"))["neighbors"]) == cluster.nodes[0].neighbors
    )


def test_withdraw_removes_an_input_only_before_the_close(cluster, tmp_path):
    session_id = run_command("session", "create", "session.json", "--period", "withdrawal").strip()
    (tmp_path / "costs.csv").write_text("lane,cost\nCHI-ATL,1234\n")
    run_command("session", "submit", session_id, "costs.csv")
    assert not json.loads(run_command("session", "withdraw", session_id[:8], "--json"))["has_input"]
    assert not cluster.nodes[0].create_client().get_session(session_id).has_input
    run_command("session", "submit", session_id, "costs.csv")
    run_command("session", "close", session_id)
    assert "is closed" in run_command("session", "withdraw", session_id, expected_code=ExitCode.CONFLICT)
