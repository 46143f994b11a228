"""A light member's app beside node processes: its setup, its reads and requests, and its commands."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime

import psutil

from peermean.alliance.diagnosis import diagnose_member
from peermean.api.documents import SUBMISSION_MEDIA_TYPE
from peermean.app.sessions import EXTRA_LISTED_COUNT
from peermean.cli.common import ExitCode
from peermean.client import Client
from peermean.light.app_address import find_running_app
from peermean.light.gateways import REPLY_TIMEOUT_SECONDS
from tests.app.support import run_app
from tests.cli.support import run_command
from tests.light.test_light_commands import approve_changes, approve_proposal, close_session, open_session
from tests.node.pauses import pause_nodes
from tests.node.support import wait_until


def create_file(cost):
    return b"lane,cost\na,%d\n" % cost


def test_member_joins_across_a_restart_and_submits_without_one(cluster, tmp_path):
    config_file = tmp_path / "new" / "member.toml"
    config_file.parent.mkdir()
    (saved_message := config_file.with_name("invitation.txt")).write_text("Dear carrier, ...")
    with cluster.nodes[0].create_client() as client:
        invitation = client.create_invitation("invited").invitation
        with run_app(config_file) as app:
            assert app.get_document("/v1/app")["state"] == "new"
            assert app.http.get("/v1/node").status_code == 503
            assert (
                app.http.post("/v1/app/invitation", json={"invitation": invitation[:-5]}).status_code == 400
            )
            assert not config_file.exists()
            info = app.http.post("/v1/app/invitation", json={"invitation": invitation}).json()
            assert (info["state"], info["name"]) == ("joining", "invited")
            (proposal,) = wait_until(
                lambda: [item for item in client.list_proposals() if item.status == "pending"]
            )
    assert info["fingerprint"] in " ".join(proposal.changes)
    with run_app(config_file) as app:
        assert app.get_document("/v1/app")["state"] == "joining"
        approve_proposal(cluster, proposal.id)
        assert app.wait_for_state("running")["alliance"]
        assert app.http.post("/v1/app/invitation", json={"invitation": invitation}).status_code == 409
        session_id = open_session(cluster, "invited")
        app.wait_for_session(session_id, status="open")
        app.submit_file(session_id, create_file(210))
        close_session(cluster, session_id)
        app.wait_for_session(session_id, status="done", is_counted=True)
        assert app.http.post("/v1/app/quit").status_code == 200
        assert app.process.wait(30) == 0
    assert saved_message.exists()
    assert sorted(path.name for path in (config_file.parent / "state").glob("*.*ml")) == []


def test_refused_invitation_can_be_replaced_by_one_for_another_name(cluster, tmp_path):
    with cluster.nodes[0].create_client() as client, run_app(tmp_path / "peermean.toml") as app:
        replaced, _, other = (
            client.create_invitation(name).invitation for name in ("first", "first", "second")
        )
        app.http.post("/v1/app/invitation", json={"invitation": replaced})
        assert app.wait_for_state("refused")["detail"]
        info = app.http.post("/v1/app/invitation", json={"invitation": other}).json()
        assert (info["state"], info["name"]) == ("joining", "second")


def test_app_and_commands_show_the_position_over_three_periods(cluster, config_file):
    closes_at = datetime(2100, 1, 1, tzinfo=UTC)
    with run_app(config_file) as app:
        for period, cost in (("2026-01", 210), ("2026-02", 320), ("2026-03", 430)):
            session_id = open_session(cluster, "position", period=period, closes_at=closes_at.timestamp())
            session = app.wait_for_session(session_id, status="open", input_state="none")
            assert session["closes_at"] == closes_at.isoformat()
            app.submit_file(session_id, create_file(cost))
            assert app.get_document(f"/v1/sessions/{session_id}/input")["lanes"][0]["cost"] == cost
            close_session(cluster, session_id)
            assert app.get_document(f"/v1/sessions/{session_id}", wait=60)["is_counted"]
        history = app.get_document("/v1/history", topic="position", lane="a")
        rows = [(lane["period"], lane["benchmark"], lane["own_cost"]) for lane in history["lanes"]]
        assert rows == [("2026-01", 110, 210), ("2026-02", 120, 320), ("2026-03", 130, 430)]
        commands = [("compare", session_id), ("history", "position")]
        outputs = [run_command("session", *item, "--json", "-c", config_file) for item in commands]
        app.process.send_signal(signal.SIGTERM)
        assert app.process.wait(30) == 0
    assert [run_command("session", *item, "--json", "-c", config_file) for item in commands] == outputs
    assert json.loads(outputs[0])["lanes"][0]["previous_benchmark"] == 120


def test_client_works_before_during_and_after_a_killed_app(cluster, config_file):
    with Client.from_config(config_file) as client:
        first_id = open_session(cluster, "beside 1")
        client.submit_file(first_id, create_file(250))
        with run_app(config_file) as app:
            app.wait_for_state("running")
            other_ids = [open_session(cluster, f"beside {number}") for number in (2, 3)]
            assert {session.id for session in client.list_sessions()} >= {first_id, *other_ids}
            client.submit_files({key: create_file(500 + 70 * index) for index, key in enumerate(other_ids)})
            assert client.withdraw_input(first_id).input_state == "none"
            assert app.get_document(f"/v1/sessions/{other_ids[1]}")["input_state"] == "committed"
            run_command("session", "close", first_id, "-c", config_file, expected_code=ExitCode.FORBIDDEN)
            assert run_command("app", "--no-browser", "-c", config_file).strip() == app.url
        assert [client.get_session(key).has_input for key in (first_id, *other_ids)] == [False, True, True]


def test_app_serves_its_last_listing_without_a_network_and_recovers(cluster, config_file, app):
    done_id, open_id = open_session(cluster, "offline 1"), open_session(cluster, "offline 2")
    app.submit_file(done_id, create_file(650))
    close_session(cluster, done_id)
    app.wait_for_session(done_id, is_counted=True)
    with pause_nodes(cluster.nodes):
        wait_until(lambda: not app.get_document("/v1/node")["ready"])
        assert "gateways" in app.get_document("/v1/node")["warnings"][0]
        assert app.get_document(f"/v1/sessions/{done_id}/comparison")["lanes"][0]["own_cost"] == 650
        app.wait_for_session(open_id, status="open")
        assert "too-few-gateways" in [item.code for item in diagnose_member(config_file, 1)]
    wait_until(lambda: app.get_document("/v1/node")["ready"])
    app.submit_file(open_id, create_file(760))


def test_app_that_starts_without_a_network_serves_its_stored_listing(cluster, config_file):
    done_id, open_id = open_session(cluster, "stored 1"), open_session(cluster, "stored 2")
    with run_app(config_file) as app:
        app.submit_file(done_id, create_file(420))
        app.submit_file(open_id, create_file(160))
        close_session(cluster, done_id)
        app.wait_for_session(done_id, is_counted=True)
    close_session(cluster, open_id)
    with ExitStack() as resources:
        with pause_nodes(cluster.nodes):
            app = resources.enter_context(run_app(config_file))
            app.wait_for_state("running")
            assert not app.get_document("/v1/node")["ready"]
            app.wait_for_session(open_id, status="open", input_state="committed")
            assert app.get_document(f"/v1/sessions/{done_id}/comparison")["lanes"][0]["own_cost"] == 420
        app.wait_for_session(open_id, status="done", is_counted=True)


def test_apps_that_start_at_once_show_the_same_url(tmp_path):
    with ExitStack() as apps, ThreadPoolExecutor() as executor:
        starts = [executor.submit(apps.enter_context, run_app(tmp_path / "peermean.toml")) for _ in range(4)]
        assert {start.result().url for start in starts} == {
            find_running_app(tmp_path / "state").dashboard_url
        }


def test_encoded_submission_takes_no_read_option(cluster, app):
    path, headers = (
        f"/v1/sessions/{open_session(cluster, 'encoded')}/input",
        {"Content-Type": SUBMISSION_MEDIA_TYPE},
    )
    response = app.http.put(path, params={"sheet": "Loads"}, content=b"", headers=headers)
    assert (response.status_code, response.json()) == (400, {"error": "sheet applies only to a spreadsheet"})


def test_concurrent_requests_stay_within_the_gateways_limit(cluster, app):
    session_ids = [open_session(cluster, f"concurrent {index}") for index in range(4)]
    for session_id in session_ids:
        app.wait_for_session(session_id, status="open")

    def preview_file(session_id):
        return app.http.post(f"/v1/sessions/{session_id}/preview", content=create_file(300)).status_code

    with ThreadPoolExecutor(32) as executor:
        assert list(executor.map(preview_file, session_ids * 8)) == [200] * 32


def test_app_catches_up_after_a_sleep_that_outlasts_its_links(cluster, app):
    first_id = open_session(cluster, "before sleep")
    app.submit_file(first_id, create_file(870))
    app.process.send_signal(signal.SIGSTOP)
    close_session(cluster, first_id)
    approve_changes(cluster, "--policy", "max_volume=4321")
    later_ids = [
        open_session(cluster, f"during sleep {index}", slice(0)) for index in range(EXTRA_LISTED_COUNT + 2)
    ]
    time.sleep(REPLY_TIMEOUT_SECONDS)
    app.process.send_signal(signal.SIGCONT)
    app.submit_file(later_ids[0], create_file(980))
    app.wait_for_session(first_id, is_counted=True)
    for session_id in later_ids:
        app.wait_for_session(session_id, status="open")


def test_app_resumes_from_its_last_commit_after_a_full_disk(cluster, app):
    session_id, process = open_session(cluster, "full disk"), psutil.Process(app.process.pid)
    app.submit_file(session_id, create_file(111))
    limits = process.rlimit(psutil.RLIMIT_FSIZE)
    process.rlimit(psutil.RLIMIT_FSIZE, (0, limits[1]))
    assert app.http.put(f"/v1/sessions/{session_id}/input", content=create_file(222)).status_code == 503
    assert "files" in app.wait_for_state("starting")["detail"]
    process.rlimit(psutil.RLIMIT_FSIZE, limits)
    app.wait_for_state("running")
    assert app.get_document(f"/v1/sessions/{session_id}/input")["lanes"][0]["cost"] == 111
    app.submit_file(session_id, create_file(333))


def test_app_follows_the_roster_and_a_rotated_key(cluster, tmp_path):
    config_file = cluster.light_members[1].config_file
    with run_app(config_file) as app:
        version = app.get_document("/v1/node")["rosters"][-1]["version"]
        run_command("member", "rotate-key", "--propose", "-c", config_file)
        wait_until(lambda: app.get_document("/v1/node")["rosters"][-1]["version"] > version)
        app.submit_file(session_id := open_session(cluster, "rotated"), create_file(210))
        close_session(cluster, session_id)
        app.wait_for_session(session_id, is_counted=True)
        approve_changes(cluster, "--expel", cluster.light_members[1].name)
        wait_until(lambda: not app.get_document("/v1/node")["ready"])


def test_restored_directory_shows_what_the_holders_have(cluster, tmp_path):
    config_file = cluster.light_members[2].config_file
    session_id = open_session(cluster, "restored")
    with Client.from_config(config_file) as client:
        client.submit_file(session_id, create_file(210))
        shutil.copytree(str(config_file).rpartition("/")[0], tmp_path / "copy")
        client.withdraw_input(session_id)
    with run_app(tmp_path / "copy" / "peermean.toml") as app:
        assert app.get_document(f"/v1/sessions/{session_id}")["input_state"] != "committed"
        app.wait_for_session(session_id, input_state="none", has_input=False)
        assert "another copy" in app.get_document("/v1/node")["warnings"][0]


def test_configuration_of_a_node_is_refused(cluster):
    options = "--no-browser", "-c", cluster.nodes[0].config_file
    assert "serves the dashboard" in run_command("app", *options, expected_code=ExitCode.INVALID_INPUT)
