"""Answers to a light member that must equal a full member's, on node processes."""

import contextlib
import json
import shutil
import time
from functools import partialmethod
from pathlib import Path

import pytest

from peermean.api.config import load_config
from peermean.cli.roster_options import load_requests
from peermean.client import Client
from peermean.errors import ConflictError
from peermean.light.rosters import LightRosters
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.cli.support import run_command
from tests.light.test_light_commands import install_latest_roster, join_light_member
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.clusters import (
    amend_roster,
    announce_session,
    capture_output,
    finish_session,
    run_members,
    submit_costs,
)

PERIOD_SECONDS = 10


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("cluster"), light_member_count=3) as running_members:
        yield running_members


def test_alliance_status_reports_no_running_node_as_unreachable(members):
    config_file = members[0].light_members[0].config_file
    output = capture_output("alliance", "status", "--config", config_file)
    assert "only a full member" in output
    assert "unreachable" not in output


@pytest.mark.parametrize("light_count", [0, 3])
def test_lane_with_two_full_and_few_light_members_is_withheld(members, light_count):
    cluster, clients = members
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in ("A-B", "C-D")]
    session_id = announce_session(clients, f"thin-{light_count}", lanes=lanes, mode="exact")
    submit_costs(clients[2:], session_id)
    data = create_file(1800) + b"C-D,900\n"
    for client in clients[:2]:
        client.submit_file(session_id, data, allow_repeat=True)
    for member in cluster.light_members[:light_count]:
        with Client.from_config(member.config_file) as client:
            client.submit_file(session_id, data, allow_repeat=True)
    assert finish_session(clients, session_id).lanes[1].mean is None


def test_list_shows_a_counted_input_after_a_replaced_key(tmp_path):
    with run_members(tmp_path / "cluster", light_member_count=1) as (cluster, clients):
        session_id, member = announce_session(clients, "van"), cluster.light_members[0]
        with Client.from_config(member.config_file) as client:
            submit_costs([*clients, client], session_id)
        finish_session(clients, session_id)
        run_command("init", member.name, "--light", "--directory", tmp_path)
        amend_roster(clients, update=[json.loads((tmp_path / f"{member.name}.request.json").read_bytes())])
        config_file, roster_file = tmp_path / "peermean.toml", tmp_path / "roster.json"
        run_command("roster", "export", "-o", roster_file, "--config", cluster.nodes[0].config_file)
        run_command("roster", "install", roster_file, "--config", config_file)
        with Client.from_config(config_file) as client:
            (listed,), status = client.list_sessions(), client.get_session(session_id)
    assert status.is_counted
    assert (listed.has_input, listed.is_counted) == (status.has_input, status.is_counted)


def test_min_period_hours_counts_from_the_announcements(tmp_path):
    """The member first sees both sessions at once, more than a period after the first announcement."""
    with run_members(tmp_path, light_member_count=1) as (cluster, clients):
        amend_roster(clients, settings={"min_period_hours": PERIOD_SECONDS / 3600})
        first_id = announce_session(clients, "van", "1")
        time.sleep(PERIOD_SECONDS)
        second_id = announce_session(clients, "van", "2")
        with Client.from_config(cluster.light_members[0].config_file) as client:
            for session_id in first_id, second_id:
                submit_costs([client], session_id)
            assert client.get_session(second_id).input_state == "committed"


def test_period_of_a_session_that_a_joint_restore_has_lost_takes_an_input(tmp_path):
    with run_members(tmp_path / "cluster", light_member_count=1) as (cluster, clients):
        for node in cluster.nodes:
            run_command("node", "backup", tmp_path / node.name, "--config", node.config_file)
        with Client.from_config(cluster.light_members[0].config_file) as client:
            client.submit_file(announce_session(clients, "van"), create_file(1800))
            with pytest.raises(ConflictError, match="already have a submission"):
                client.submit_file(announce_session(clients, "van", decimals=1), create_file(1900))
            cluster.stop()
            for node in cluster.nodes:
                shutil.rmtree(state_directory := load_config(Path(node.config_file)).state_directory)
                state_directory.mkdir(0o700)
                (tmp_path / node.name).rename(state_directory / "store.db")
            cluster.start()
            session_id = announce_session(clients, "van")
            wait_until(lambda: client.submit_file(session_id, create_file(1800)))
        submit_costs(clients, session_id)
        assert not finish_session(clients, session_id).excluded


def test_light_members_withdraw_and_read_the_result_after_the_alliance_has_tripled(tmp_path, monkeypatch):
    """The graph is random, and often leaves a member 3 old gateways. Member `a` is given only new ones."""
    with run_alliance(tmp_path / "cluster", node_count=9) as alliance, contextlib.ExitStack() as resources:
        files = [join_light_member(alliance.cluster, tmp_path / name, name) for name in ("a", "b", "c")]
        clients = [resources.enter_context(Client.from_config(item)) for item in files]
        submit_costs([*alliance.clients, *clients], session_id := alliance.announce_session("van"))
        nodes, requests = zip(
            *(create_node(alliance, tmp_path, f"new-{index}") for index in range(18)), strict=True
        )
        resources.enter_context(
            run_new_nodes(alliance.assemble_amendment(added=requests), nodes, alliance.nodes)
        )
        list_gateways = LightRosters.list_gateways

        def list_new_gateways(rosters):
            new_members = [item for item in rosters.latest.members if item.name.startswith("new-")]
            return (rosters._name == "a" and new_members[:8]) or list_gateways(rosters)

        monkeypatch.setattr(LightRosters, "list_gateways", list_new_gateways)
        for client in clients:
            assert [item.id for item in client.list_sessions()] == [session_id]
            assert not client.withdraw_input(session_id).has_input
        result = alliance.finish_session(session_id)
        assert sorted(result.excluded) == ["a", "b", "c"]
        assert all(client.wait_for_result(session_id, TIMEOUT_SECONDS) == result for client in clients)


@pytest.mark.parametrize("has_founders", [True, False])
def test_new_light_member_lists_sessions_if_its_gateways_lack_the_earlier_roster(
    tmp_path, monkeypatch, caplog, has_founders
):
    with run_alliance(tmp_path / "cluster", node_count=9) as alliance, contextlib.ExitStack() as resources:
        run_command("init", "a", "--light", "--directory", tmp_path / "a")
        nodes, requests = zip(
            *(create_node(alliance, tmp_path, f"new-{index}") for index in range(9)), strict=True
        )
        requests += tuple(load_requests([tmp_path / "a" / "a.request.json"]))
        roster = alliance.assemble_amendment(added=requests)
        resources.enter_context(run_new_nodes(roster, nodes, alliance.nodes))
        session_id = alliance.announce_session("van")
        for node in nodes:
            resources.enter_context(node.create_client()).wait_for_announcement(session_id, TIMEOUT_SECONDS)
        config_file = install_latest_roster(alliance.cluster, tmp_path / "a")
        new_members = [item for item in roster.members if item.name.startswith("new-")]
        monkeypatch.setattr(LightRosters, "_list_own_gateways", partialmethod(list_if_listed, new_members))
        if not has_founders:
            kill_nodes(alliance.nodes)
        with Client.from_config(config_file) as client:
            assert [item.id for item in client.list_sessions()] == [session_id]
        assert ("may omit sessions of roster version 1" in caplog.text) != has_founders


def list_if_listed(rosters, gateways, roster=None):
    return gateways[:8] if (roster or rosters.latest).find_light_index("a") is not None else []


def test_restored_member_reports_no_withdrawn_input_of_a_closed_session(tmp_path):
    with run_members(tmp_path / "cluster", light_member_count=1) as (cluster, clients):
        config_file = Path(cluster.light_members[0].config_file)
        state_directory = load_config(config_file).state_directory
        with Client.from_config(config_file) as client:
            submit_costs([*clients, client], session_id := announce_session(clients, "van"))
            shutil.copytree(state_directory, tmp_path / "copy")
            client.withdraw_input(session_id)
            shutil.rmtree(state_directory)
            (tmp_path / "copy").rename(state_directory)
            kill_nodes(cluster.nodes[5:])
            clients[0].close_session(session_id)
            wait_until(lambda: all(item.get_session(session_id).status != "open" for item in clients[:5]))
            assert wait_until(lambda: client.get_session(session_id)).input_state == "pending"
