"""A light member's `fetch-earlier` and `doctor`."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from peermean.alliance.diagnosis import diagnose_member
from peermean.alliance.member_directory import create_light_member
from peermean.api.documents import SessionListQuery
from peermean.cli.common import ExitCode
from peermean.client import Client
from peermean.errors import ConflictError, NotFoundError
from peermean.membership.identity import Identity
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.app.support import WITHOUT_UNIX_MODULES
from tests.cli.support import run_command
from tests.light.test_light_commands import (  # noqa: F401
    approve_changes,
    close_session,
    cluster,
    install_latest_roster,
    join_light_member,
    open_session,
    run_without_unix_modules,
)
from tests.node.pauses import pause_nodes
from tests.node.support import wait_until

# ruff: noqa: F811


def test_new_member_reads_earlier_results_only_if_the_policy_shares_them(cluster, tmp_path):
    earlier_ids = []
    for period in ("2026-01", "2026-02"):
        earlier_ids.append(open_session(cluster, "market", period=period))
        close_session(cluster, earlier_ids[-1])
    config_file = join_light_member(cluster, tmp_path / "late", "late")
    own_id, options = open_session(cluster, "market", period="2026-03"), ("-c", config_file)
    with Client.from_config(config_file) as client:
        client.submit_file(own_id, b"lane,cost\na,210\n")
        close_session(cluster, own_id)
        error = run_command("session", "fetch-earlier", *options, expected_code=ExitCode.FORBIDDEN)
        assert "share_earlier_results" in error
        with pytest.raises(NotFoundError):
            client.get_result(earlier_ids[0])

        approve_changes(cluster, "--policy", "share_earlier_results=true")
        fetched = json.loads(run_without_unix_modules("session", "fetch-earlier", "--json", *options))
        assert [item["id"] for item in fetched["sessions"]] == earlier_ids
        assert (fetched["fetched_count"], client.fetch_earlier_results().fetched_count) == (2, 0)
        lanes = [lane for lane in client.get_history("market").lanes if lane.lane == "a"]
        assert [(lane.benchmark, lane.own_cost) for lane in lanes] == [(100, None), (100, None), (110, 210)]
        assert json.loads(run_command("session", "result", earlier_ids[0][:8], "--json", *options))["lanes"]
        with pytest.raises(ConflictError, match="only the fetched result"):
            client.get_contribution(earlier_ids[0])
        assert [item.id for item in client.list_sessions()] == [*earlier_ids, own_id]
        for limit in (1, 2, 3):
            page = client.get_session_page(SessionListQuery(limit))
            sessions = page.sessions
            while page.next_cursor:
                page = client.get_session_page(SessionListQuery(limit, page.next_cursor))
                sessions = page.sessions + sessions
            assert [item.id for item in sessions] == [*earlier_ids, own_id]


def test_doctor_reports_the_gateways_and_the_roster(cluster, tmp_path):
    def list_codes(output):
        return {item["subject"]: item["code"] for item in json.loads(output)["findings"]}

    options = "--json", "-c", cluster.light_members[0].config_file
    codes = list_codes(
        subprocess.check_output([sys.executable, "-c", WITHOUT_UNIX_MODULES, "doctor", *options])
    )
    assert (codes["gateways"], codes["roster"]) == ("ok", "ok")
    with pause_nodes(cluster.nodes):
        findings = diagnose_member(Path(options[-1]), 1)
    assert [item.code for item in findings if item.severity == "error"] == ["too-few-gateways"]
    run_command("init", "waiting", "--light", "--directory", tmp_path)
    assert diagnose_member(tmp_path / "peermean.toml", 1)[-1].code == "missing-roster"


def test_member_that_has_become_light_reads_its_own_results_whatever_the_policy(tmp_path):
    with run_alliance(tmp_path / "cluster") as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        close_session(alliance.cluster, session_id)
        record = create_light_member(tmp_path / "light", Identity.generate(alliance.nodes[9].name))
        kill_nodes(alliance.nodes[9:])
        alliance.install_version(alliance.assemble_amendment(updated=[record]), alliance.nodes[:9])
        with Client.from_config(install_latest_roster(alliance.cluster, tmp_path / "light")) as client:
            wait_until(lambda: client.fetch_earlier_results().sessions)
            assert record.name in client.get_result(session_id).counted
