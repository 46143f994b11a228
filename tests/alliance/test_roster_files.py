"""Faults and timestamps of the files in `rosters/` change neither the versions nor their sessions."""

import errno
import json
import os
import shutil
import signal
from pathlib import Path

import pytest

from peermean.membership.roster import save_roster
from peermean.membership.roster_directory import get_roster_path
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.testing.simulator import create_members
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory, wait_for_version
from tests.node.support import archive_sessions, wait_until
from tests.node.test_recovery import stop_node


@pytest.fixture
def watcher(tmp_path):
    save_roster(create_members(9, 8, 0)[1], get_roster_path(tmp_path, 1))
    return RosterWatcher(tmp_path)


@pytest.mark.parametrize("target_name", ["missing", "roster-000009.json"])
def test_broken_symbolic_link_hides_no_other_version(watcher, target_name):
    (link := get_roster_path(watcher.path, 9)).symlink_to(target_name)
    watcher.refresh()
    assert (len(watcher.rosters), list(watcher.errors)) == (1, [link.name])
    link.unlink()
    watcher.refresh()
    assert watcher.errors == {}


@pytest.mark.parametrize("method_name", ["read_bytes", "stat", "glob"])
def test_version_is_accepted_once_its_read_error_has_passed(watcher, monkeypatch, caplog, method_name):
    def raise_read_error(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch:
        patch.setattr(Path, method_name, raise_read_error)
        for _ in range(3):
            watcher.refresh()
    assert (watcher.rosters, len(watcher.errors), len(caplog.records)) == ([], 1, 1)
    watcher.refresh()
    assert (len(watcher.rosters), watcher.errors) == (1, {})


def test_version_that_was_unreadable_at_the_start_runs_once_it_is_readable(tmp_path):
    with run_alliance(tmp_path, late_indexes=[9]) as alliance:
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        stop_node(alliance.nodes[9], signal.SIGTERM)
        path = get_roster_path(tmp_path / "late-rosters", 1)
        moved_path = path.rename(tmp_path / "unreadable")
        alliance.start_nodes()
        moved_path.rename(path)
        client = alliance.clients[9]
        wait_until(lambda: any(item.id == session_id and item.has_input for item in client.list_sessions()))


@pytest.mark.parametrize("moment", ["running", "stopped", "after the installation"])
def test_old_modification_time_makes_no_session_late(tmp_path, moment):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        node, session_id = alliance.nodes[5], alliance.announce_session("van")
        roster = alliance.assemble_amendment(suspended=[alliance.nodes[9].name])
        alliance.install_version(roster, None if moment == "after the installation" else alliance.early_nodes)
        if moment != "running":
            stop_node(node, signal.SIGTERM)
        save_roster(roster, path := tmp_path / "received")
        os.utime(path, (0, 0))
        path.replace(get_roster_path(open_directory(node).config.roster_directory, 2))
        if moment != "running":
            alliance.cluster.start([node.name])
        wait_for_version([node], 2)
        alliance.submit_cost(session_id, 5)


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_result_that_was_fetched_without_its_roster_file_gives_way_to_the_own_record(tmp_path, is_state_lost):
    with run_alliance(tmp_path, late_indexes=[9]) as alliance:
        node, client = alliance.nodes[9], alliance.clients[9]
        alliance.submit_costs(session_id := alliance.announce_session("van"))
        result = alliance.finish_session(session_id, index=9)
        alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        stop_node(node, signal.SIGTERM)
        if is_state_lost:
            shutil.rmtree(node.state_directory)
        path = get_roster_path(tmp_path / "late-rosters", 1)
        moved_path = path.rename(tmp_path / "missing")
        alliance.start_nodes()
        assert client.fetch_earlier_results().fetched_count == 1
        moved_path.rename(path)
        wait_until(lambda: client.get_session(session_id).is_counted)
        assert client.get_session(session_id).has_input != is_state_lost
        assert client.get_result(session_id) == result
        assert client.fetch_earlier_results().sessions == []


def test_pages_list_each_archived_session_once_beside_its_fetched_copy(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        client, session_ids = alliance.clients[5], [alliance.announce_session(topic) for topic in "abc"]
        for session_id in session_ids:
            alliance.submit_costs(session_id)
            alliance.finish_session(session_id, index=5)
        alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        kill_nodes(alliance.late_nodes)
        archive_sessions(alliance.cluster, alliance.nodes[5])
        get_roster_path(tmp_path / "late-rosters", 1).unlink()
        alliance.start_nodes()
        assert client.fetch_earlier_results().fetched_count == len(session_ids)
        pages, query = [], {"limit": 1}
        for _ in session_ids:
            pages.append(json.loads(client._request_bytes("GET", "/v1/sessions", query=query)))
            query["cursor"] = pages[-1]["next_cursor"]
        assert [item["id"] for page in reversed(pages) for item in page["sessions"]] == session_ids
        assert query["cursor"] is None


def archive_and_remove_first_roster(alliance, directory):
    kill_nodes(alliance.late_nodes)
    archive_sessions(alliance.cluster, alliance.late_nodes[0])
    get_roster_path(directory / "late-rosters", 1).unlink(missing_ok=True)
    alliance.start_nodes()


def list_history_periods(client):
    query = {"topic": "van", "periods": 3}
    history = json.loads(wait_until(lambda: client._request_bytes("GET", "/v1/history", query=query)))
    return [item["period"] for item in history["periods"]]


def test_history_omits_the_archived_results_of_a_version_that_does_not_run(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        client = alliance.clients[5]

        def run_session(period):
            alliance.submit_costs(session_id := alliance.announce_session("van", period))
            alliance.finish_session(session_id, index=5)

        run_session("2027-01")
        alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        run_session("2027-02")
        archive_and_remove_first_roster(alliance, tmp_path)
        assert list_history_periods(client) == ["2027-02"]
        assert client.fetch_earlier_results().fetched_count == 1
        assert list_history_periods(client) == ["2027-01", "2027-02"]


def test_history_has_every_period_whose_own_row_and_fetched_copy_are_archived(tmp_path):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        client, periods = alliance.clients[5], [f"2027-0{month}" for month in range(1, 6)]
        for period in periods:
            alliance.submit_costs(session_id := alliance.announce_session("van", period))
            alliance.finish_session(session_id, index=5)
        alliance.install_version(alliance.assemble_amendment("share_earlier_results=true"))
        archive_and_remove_first_roster(alliance, tmp_path)
        assert client.fetch_earlier_results().fetched_count == len(periods)
        archive_and_remove_first_roster(alliance, tmp_path)
        assert list_history_periods(client) == periods[-3:]
