"""Stopped clusters with light members of releases 0.5.0 and 0.6.0; see `generate_version5_cluster.py`."""

import json
import os
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest

from peermean.client import Client
from peermean.errors import ConflictError, ForbiddenError
from peermean.membership.roster_directory import list_roster_paths, load_roster_directory
from peermean.storage.store_format import ARCHIVE_FILE_NAMES
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_consent import has_warning
from tests.upgrade.test_version4_cluster import (
    assert_results_are_unchanged,
    restart_cluster,
    restore_backup,
)

pytestmark = pytest.mark.parametrize("release", ["version5-cluster", "version6-cluster"], indirect=True)

STANDING_MEMBER = 4
PERIODS = "2027-01", "2027-02"
REPEATED_PERIOD = {
    "topic": "mean",
    "period": "2027-01",
    "lanes": [{"lane": "CHI-ATL", "min": 400, "max": 6000}],
}


def finish_session(clients, session):
    """Submit the files of the nodes that have no stored input, and return the result of all nodes."""
    for member, client in enumerate(clients):
        if member not in (STANDING_MEMBER, *session["submitters"]):
            client.submit_file(session["id"], session["files"][member].encode())
    clients[0].close_session(session["id"])
    result, *others = (client.wait_for_result(session["id"], TIMEOUT_SECONDS) for client in clients)
    assert others == [result] * len(others)
    return result


def compute_first_mean(session, replaced_costs):
    """Return the mean of the first lane. The last member has withdrawn."""
    return np.mean([replaced_costs.get(member, row[0]) for member, row in enumerate(session["costs"][:-1])])


def assert_prices_are_unchanged(client, release, sessions):
    for period in PERIODS:
        report = client.get_prices(sessions["finished"][f"profit {period}"])
        assert msgspec.json.encode(report) == (release / f"exports/profit {period}.prices").read_bytes()


def test_restart_counts_the_stored_shares_and_keeps_every_result(release, sessions, cluster):
    assert Path(cluster.nodes[0].state_directory, ARCHIVE_FILE_NAMES[0]).exists()
    clients, session = restart_cluster(cluster), sessions["open"]
    result = finish_session(clients, session)  # No light member runs in this test.
    assert result.excluded == {"light-0001": "no input"}
    assert result.lanes[0].mean == compute_first_mean(session, {STANDING_MEMBER: 1500})

    for client in clients:
        assert_results_are_unchanged(client, release, sessions)
        assert_prices_are_unchanged(client, release, sessions)
    for name, session_id in sessions["finished"].items():
        assert clients[0].get_outcome(session_id) == (release / f"exports/{name}.outcome").read_bytes()
        report = msgspec.json.encode(clients[0].get_contribution(session_id))
        assert report == (release / f"exports/{name}.report").read_bytes(), name


def test_light_members_standing_rules_and_tokens_continue(release, sessions, cluster):
    export_file = Path(cluster.nodes[STANDING_MEMBER].config_file).with_name("loads.csv")
    export_file.unlink()  # Otherwise the node may read it again before the next export.
    clients, session = restart_cluster(cluster), sessions["open"]
    with Client.from_config(release / "cluster/light/light-0000/peermean.toml") as light_client:
        paths = list(release.glob("exports/*.light-report"))
        assert len(paths) == 10
        for path in paths:
            session_id = sessions["finished"][path.stem]
            assert light_client.export_result(session_id) == path.with_suffix(".json").read_bytes()
            assert msgspec.json.encode(light_client.get_contribution(session_id)) == path.read_bytes()
        assert light_client.get_session(session["id"]).input_state == "committed"
        repeat_id = clients[0].create_session(REPEATED_PERIOD)
        for client in (clients[0], light_client):
            with pytest.raises(ConflictError, match=sessions["finished"]["mean 2027-01"]):
                wait_until(partial(client.submit_file, repeat_id, b"lane,cost\nCHI-ATL,1234"))
        light_client.submit_file(session["id"], b"lane,cost\nCHI-ATL,3000")

    # Only the store knows that the submitted export began on December 1.
    export_file.write_text("lane,cost,shipped\nCHI-ATL,1600,2026-12-10\n")
    wait_until(lambda: has_warning(clients[STANDING_MEMBER], "may lack the period's first rows"))
    export_file.write_text("lane,cost,shipped\nCHI-ATL,1600,2026-12-01\nCHI-ATL,2400,2026-12-10\n")
    os.utime(export_file, (time.time() - 10,) * 2)
    wait_until(lambda: clients[STANDING_MEMBER].get_input(session["id"])[0].cost == 2000)
    clients[STANDING_MEMBER].wait_for_input(session["id"], TIMEOUT_SECONDS)
    expected = compute_first_mean(session, {STANDING_MEMBER: 2000, len(clients): 3000})
    assert finish_session(clients, session).lanes[0].mean == expected

    with Client(cluster.nodes[0].api_url, sessions["token"]) as viewer:
        assert viewer.get_session(session["id"]).status == "done"
        with pytest.raises(ForbiddenError):
            viewer.close_session(repeat_id)


def test_backup_restores_every_result_without_any_peer(release, sessions, cluster):
    client = restore_backup(release, cluster)
    assert_results_are_unchanged(client, release, sessions)
    assert_prices_are_unchanged(client, release, sessions)
    assert client.get_session(sessions["open"]["id"]).status == "open"


def test_roster_deltas_give_the_same_versions(release, sessions):
    directory = release / "cluster/rosters"
    _, *deltas = (json.loads(path.read_bytes()) for path in list_roster_paths(directory))
    assert len(deltas) >= 2
    assert not any("members" in delta for delta in deltas)
    assert [roster.roster_id.hex() for roster in load_roster_directory(directory)] == sessions["roster_ids"]


@pytest.mark.parametrize("file_format", ["json", "csv", "xlsx"])
def test_command_verifies_each_export_and_its_history(release, sessions, file_format):
    for name in sessions["finished"]:
        path, topic = release / "exports" / name, name.removesuffix(f" {PERIODS[1]}")
        options = ["--roster", release / "cluster/rosters", "--result", f"{path}.{file_format}"]
        if topic != name and "(pass" not in topic:
            options += ["--previous", release / f"exports/{topic} {PERIODS[0]}.outcome"]
        run_command("verify", f"{path}.outcome", *options)
