"""What an app does unattended: queued requests, standing submissions and the answers to later passes."""

import json
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.api.config import StandingSubmission, load_config, save_config
from peermean.client import Client
from peermean.cluster.processes import Cluster
from peermean.errors import RequestQueuedError
from peermean.statistics.spec import Objective
from peermean.testing.fleet_market import FleetMarket
from tests.app.support import run_app
from tests.cli.support import run_command
from tests.light.test_light_commands import NODE_COUNT, close_session, open_session
from tests.node.support import wait_until

LIGHT_COUNT = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("automation")
    options = "--nodes", NODE_COUNT, "--light-members", LIGHT_COUNT, "--seed", 1
    run_command("cluster", "up", "--directory", directory, *options)
    yield Cluster(directory)
    Cluster(directory).stop()


def add_rule(config_file, topic, directory):
    rule = StandingSubmission(topic=topic, file=directory / "costs-{period}.csv")
    save_config(replace(load_config(config_file), standing_submissions=(rule,)), config_file)


def write_export(directory, period, cost):
    (path := directory / f"costs-{period}.csv").write_text(f"lane,cost\na,{cost}\n")
    os.utime(path, (cost, cost))


def wait_for_cost(app, session_id, cost):
    app.wait_for_session(session_id, has_input=True)
    wait_until(
        lambda: (
            app.http.get(f"/v1/sessions/{session_id}/input").json().get("lanes", [{}])[0].get("cost") == cost
        )
    )
    app.wait_for_session(session_id, input_state="committed")


def wait_for_warning(app, text):
    wait_until(lambda: text in " ".join(app.get_document("/v1/node")["warnings"]))


def test_app_sends_the_request_that_a_command_has_only_stored(cluster, config_file):
    session_id = open_session(cluster, "stored")
    with Client.from_config(config_file) as client, pytest.raises(RequestQueuedError):
        client.submit_file(session_id, b"lane,cost\na,210\n", wait_seconds=0)
    with run_app(config_file) as app:
        app.wait_for_session(session_id, input_state="committed")
        path, headers = f"/v1/sessions/{session_id}/input", {"Prefer": "wait=0"}
        assert app.http.put(path, content=b"lane,cost\na,320\n", headers=headers).status_code == 202
        wait_for_cost(app, session_id, 320)
    close_session(cluster, session_id)
    with cluster.nodes[0].create_client() as client:
        assert client.get_result(session_id).lanes[0].mean == 120


def test_standing_rule_follows_its_file_and_yields_to_the_owner(cluster, tmp_path):
    config_file = Path(cluster.light_members[1].config_file)
    add_rule(config_file, "standing", tmp_path)
    write_export(tmp_path, "1", 210)
    with run_app(config_file) as app:
        first_id = open_session(cluster, "standing")
        wait_for_cost(app, first_id, 210)
        write_export(tmp_path, "1", 320)
        wait_for_cost(app, first_id, 320)
        close_session(cluster, first_id)
        app.wait_for_session(first_id, is_counted=True)
        assert app.get_document(f"/v1/sessions/{first_id}/result")["lanes"][0]["mean"] == 120

        write_export(tmp_path, "2", 430)
        changed_id = open_session(cluster, "standing", period="2", decimals=1)
        wait_for_warning(app, "not approved")
        assert "not approved" in run_command("node", "status", "-c", config_file)
        assert app.get_document(f"/v1/sessions/{changed_id}")["input_state"] == "none"

    # A withdrawal by a command covers every session of its period.
    withdrawn_id = open_session(cluster, "standing", period="3")
    run_command("session", "withdraw", withdrawn_id, "-c", config_file)
    with cluster.nodes[0].create_client() as client:
        client.cancel_session(withdrawn_id)
    repeated_id = open_session(cluster, "standing", period="3", grace_seconds=1)
    write_export(tmp_path, "3", 540)
    with run_app(config_file) as app:
        wait_for_warning(app, f"you withdrew from session {withdrawn_id}")
        assert app.get_document(f"/v1/sessions/{repeated_id}")["input_state"] == "none"


def test_restored_directory_pauses_its_rule_until_the_owner_submits(cluster, tmp_path):
    config_file = Path(cluster.light_members[2].config_file)
    add_rule(config_file, "paused", tmp_path)
    state_directory, first_id = load_config(config_file).state_directory, open_session(cluster, "paused")
    shutil.copytree(state_directory, tmp_path / "backup")
    run_command("session", "withdraw", first_id, "-c", config_file)
    shutil.copytree(tmp_path / "backup", state_directory, dirs_exist_ok=True)
    write_export(tmp_path, "1", 210)
    write_export(tmp_path, "2", 320)
    with run_app(config_file) as app:
        wait_for_warning(app, "it is paused")
        app.wait_for_session(first_id, input_state="none")
        app.submit_file(first_id, b"lane,cost\na,650\n")
        close_session(cluster, first_id)
        wait_for_cost(app, open_session(cluster, "paused", period="2"), 320)


def test_profit_session_counts_the_running_apps_in_every_pass(cluster):
    """Over a quarter of the inputs are of light members. A pass ends once their apps have answered."""
    market = FleetMarket(NODE_COUNT + LIGHT_COUNT, 20, 1.0, 1)
    spec = market.create_spec("2027-01", Objective("profit", pass_count=3, pass_seconds=600))
    members = [*cluster.nodes, *cluster.light_members]
    with cluster.nodes[0].create_client() as organizer, ExitStack() as apps:
        for member in cluster.light_members:
            apps.enter_context(run_app(member.config_file))
        session_id = organizer.create_session(spec)
        for index, member in enumerate(members):
            with Client.from_config(member.config_file) as client:
                client.wait_for_announcement(session_id, 60)
                client.submit_file(session_id, market.create_file(index))
        organizer.close_session(session_id)
        report = organizer.wait_for_prices(session_id, 240)
        assert (report.status, [len(item.counted) for item in report.passes]) == ("done", [len(members)] * 3)
        with Client.from_config(members[-1].config_file) as client:
            assert client.wait_for_prices(session_id, 60) == report
    output = run_command(
        "session", "prices", session_id, "--json", "-c", cluster.light_members[0].config_file
    )
    assert [lane["price"] for lane in json.loads(output)["lanes"]] == [lane.price for lane in report.lanes]
