"""What the operator's commands say about alerts and light members, and the container's health check."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from peermean.cli.common import ExitCode
from peermean.membership.roster import get_roster_path, save_roster
from peermean.testing.light_network import LightSimulation
from tests.alliance.support import create_document
from tests.alliance.test_live_changes import kill_nodes
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.open_bugs.clusters import run_node

CONTAINER_FILE = Path(__file__).parents[2] / "deploy" / "Containerfile"


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, node_count=9) as cluster:
        yield cluster


def test_status_shows_the_alerts_of_a_node_that_is_not_ready(cluster):
    node, client = cluster.nodes[0], cluster.nodes[0].create_client()
    client.create_session(create_document("van", closes_at=time.time() + 3600))
    kill_nodes(cluster.nodes)
    with run_node(node):
        wait_until(client.list_alerts)
        assert not client.get_node().ready
        assert "Alert:   closing_without_input" in run_command("node", "status", "--config", node.config_file)


def test_health_check_of_the_container_uses_the_configured_address(cluster):
    command = CONTAINER_FILE.read_text().partition("HEALTHCHECK")[2].partition("CMD ")[2].splitlines()[0]
    assert "://" not in command
    node, arguments = cluster.nodes[0], [sys.executable, *json.loads(command)[1:]]
    options = {"cwd": Path(node.config_file).parent, "capture_output": True, "timeout": TIMEOUT_SECONDS}
    wait_until(lambda: subprocess.run(arguments, **options).returncode == 0)
    kill_nodes([node])
    assert subprocess.run(arguments, **options).returncode == 1


def test_roster_shows_its_light_members(tmp_path):
    roster = LightSimulation(9, 1, seed=1).roster
    save_roster(roster, path := get_roster_path(tmp_path, 1))
    output, member = run_command("roster", "show", path), roster.light_members[0]
    assert member.name in output
    assert member.compute_fingerprint() in output
    assert "light_liar_share=0.25" in output


def test_founding_light_member_is_told_that_it_does_not_approve(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(9):
        run_command("init", f"full-{index}", "--directory", index, "--address", f"127.0.0.1:{9000 + index}")
    run_command("init", "light", "--directory", "light", "--light")
    requests = tmp_path.glob("*/*.request.json")
    run_command("roster", "draft", "--alliance", "freight", "--organizer", "full-0", *requests)
    arguments = "roster", "approve", "draft.json", "--yes", "--config", "light/peermean.toml"
    assert "is a light member" in run_command(*arguments, expected_code=ExitCode.FORBIDDEN)
