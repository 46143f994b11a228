"""What a node says about its standing submissions. Each topic has its own member."""

import os

import pytest

from peermean.api.config import StandingSubmission
from tests.alliance.support import create_file
from tests.cli.support import run_command
from tests.node.support import read_log_events, wait_until
from tests.open_bugs.clusters import (
    announce_session,
    finish_session,
    run_members,
    submit_costs,
    update_config,
)
from tests.open_bugs.support import require_condition

REJECTED, UNREAD, MISSING, LIMITED = 5, 6, 7, 8
LANE_NAMES = [f"A-{index}" for index in range(20)]
LOADS = "Load,Ship Date,Lane,Status,Cost\nL1,2026-12-01,A-B,Delivered,1800\nL2,2026-12-09,A-B,Disputed,1850\n"


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    directory, options = (
        tmp_path_factory.mktemp("cluster"),
        {"volume_source": "rows", "date_column": "Ship Date"},
    )
    rules = {
        REJECTED: StandingSubmission(topic="rejected", file=directory / "loads.csv", read_options=options),
        UNREAD: StandingSubmission(topic="unread", file=directory / "unread.csv"),
        MISSING: StandingSubmission(topic="missing", file=directory / "{period}.csv"),
        LIMITED: StandingSubmission(topic="limited", file=directory / "limited.csv"),
    }

    def add_rules(cluster):
        for index, rule in rules.items():
            update_config(cluster.nodes[index], standing_submissions=(rule,))
        rules[REJECTED].file.write_text(LOADS)
        rules[LIMITED].file.write_text("lane,cost\n" + "".join(f"{name},9000\n" for name in LANE_NAMES))

    with run_members(directory, prepare=add_rules) as running_members:
        yield running_members


def get_node_status(cluster, index):
    return run_command("node", "status", "--config", cluster.nodes[index].config_file)


def test_alert_about_a_rejected_file_outlasts_the_result(members):
    _, clients = members
    session_id, member = announce_session(clients, "rejected"), clients[REJECTED]
    submit_costs(clients[:5], session_id)
    wait_until(lambda: member.get_session(session_id).input_state == "committed")
    wait_until(lambda: any(alert.kind == "submission_failed" for alert in member.list_alerts()))
    finish_session(clients, session_id)
    assert [alert.kind for alert in member.list_alerts() if alert.session == session_id] == ["not_counted"]


def test_member_is_not_told_to_switch_off_before_its_standing_submission(members):
    cluster, clients = members
    with open(cluster.directory / "unread.csv", "wb") as file:  # The node waits for the file's writer.
        os.write(file.fileno(), create_file(1800))
        session_id = announce_session(clients, "unread")
        output = get_node_status(cluster, UNREAD)
        require_condition(not clients[UNREAD].get_session(session_id).has_input, "the file was submitted")
    assert "safe to switch" not in output
    member = clients[UNREAD]
    wait_until(lambda: not member.get_node().pending_inputs)
    assert member.get_session(session_id).input_state == "committed"
    (cluster.directory / "unread.csv").write_bytes(create_file(1900))
    wait_until(lambda: not member.get_node().pending_inputs)
    assert member.get_input(session_id)[0].cost == 1900


def test_waiting_for_the_file_of_a_period_is_not_logged_as_a_failure(members):
    cluster, clients = members
    session_id = announce_session(clients, "missing")
    wait_until(lambda: session_id in " ".join(clients[MISSING].get_node().warnings))
    assert not [event for event in read_log_events(cluster.nodes[MISSING]) if "action failed" in event]


def test_warning_about_limited_values_does_not_repeat_one_redacted_text(members):
    cluster, clients = members
    lanes = [{"lane": name, "min": 400, "max": 6000} for name in LANE_NAMES]
    session_id = announce_session(clients, "limited", lanes=lanes)
    wait_until(lambda: clients[LIMITED].get_session(session_id).input_state == "committed")
    wait_until(lambda: session_id in " ".join(clients[LIMITED].get_node().warnings))
    assert get_node_status(cluster, LIMITED).count("*** counts as ***") == 1
