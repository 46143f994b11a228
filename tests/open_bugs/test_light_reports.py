"""Answers to a light member that differ from a full member's, or from the guides."""

import json

import pytest

from peermean.client import Client
from tests.alliance.support import create_file
from tests.cli.support import run_command
from tests.open_bugs.clusters import (
    amend_roster,
    announce_session,
    capture_output,
    finish_session,
    run_members,
    submit_costs,
)
from tests.open_bugs.support import expect_failure, parametrize_trigger, require_condition


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with run_members(tmp_path_factory.mktemp("cluster"), light_member_count=3) as running_members:
        yield running_members


@expect_failure("the survey accepts a light member, whose probes every node then rejects")
def test_alliance_status_reports_no_running_node_as_unreachable(members):
    config_file = members[0].light_members[0].config_file
    assert "unreachable" not in capture_output("alliance", "status", "--config", config_file)


@parametrize_trigger("light_count", 0, 3, "a quarter of 3 light members rounds down to no possible liar")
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


@expect_failure("the list uses only the member's store, which the new key's directory lacks")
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
    require_condition(status.is_counted, "the member is not counted")
    assert (listed.has_input, listed.is_counted) == (status.has_input, status.is_counted)
