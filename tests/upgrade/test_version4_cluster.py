"""A stopped cluster, a backup and the exports of release 0.4.0; see `generate_version4_cluster.py`."""

import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
from scipy.optimize import minimize_scalar

from peermean.errors import ConflictError
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store_format import ARCHIVE_FILE_NAMES
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS

pytestmark = pytest.mark.parametrize("release", ["version4-cluster"], indirect=True)

PRICE_BUDGET, BELOW_COST_PENALTY = 3300, 3
MAX_RELATIVE_ERROR = 0.08
"""Covers the noise in a protected figure of 12 members."""


def restart_cluster(cluster):
    run_command("cluster", "restart", "--directory", cluster.directory)
    return [node.create_client() for node in cluster.nodes]


def restore_backup(release, cluster):
    """Start only the node that has a backup, from that, and return its client."""
    node = cluster.nodes[2]
    shutil.rmtree(node.state_directory)
    Path(node.state_directory).mkdir(0o700)
    shutil.copy(release / f"{node.name}.backup", Path(node.state_directory, DATABASE_FILE_NAME))
    cluster.start([node.name])
    return cluster.nodes[2].create_client()


def assert_results_are_unchanged(client, release, sessions):
    for name, session_id in sessions["finished"].items():
        expected = (release / f"exports/{name}.json").read_bytes()
        result = client.wait_for_result(session_id, TIMEOUT_SECONDS)
        assert client.export_result(session_id) == expected, name
        assert msgspec.to_builtins(result.lanes) == json.loads(expected)["lanes"], name


def compute_linked_prices(costs):
    """The prices of the first two lanes add up to PRICE_BUDGET, because their costs exceed it."""

    def compute_loss(price, lane):
        margins = price - costs[:, lane]
        return np.sum(margins**2 * np.where(margins < 0, BELOW_COST_PENALTY, 1))

    first = minimize_scalar(lambda price: compute_loss(price, 0) + compute_loss(PRICE_BUDGET - price, 1)).x
    return [first, PRICE_BUDGET - first, minimize_scalar(compute_loss, args=(2,)).x]


def test_restart_finishes_the_open_sessions_and_keeps_every_result(release, sessions, cluster):
    assert Path(cluster.nodes[0].state_directory, ARCHIVE_FILE_NAMES[0]).exists()
    clients, lanes, costs = restart_cluster(cluster), {}, {}
    for session in sessions["open"].values():
        clients[0].close_session(session["id"])
    for topic, session in sessions["open"].items():
        result, *others = (client.wait_for_result(session["id"], TIMEOUT_SECONDS) for client in clients)
        assert others == [result] * len(others)
        assert (result.excluded, result.history_session) == ({}, sessions["finished"][f"{topic} 2027-02"])
        lanes[topic], costs[topic] = result.lanes, np.array(session["costs"])
    assert [lane.mean for lane in lanes["exact"]] == costs["exact"].mean(axis=0).tolist()
    for topic, name, expected in (
        ("mean", "mean", costs["mean"].mean(axis=0)),
        ("curves", "price", costs["curves"].mean(axis=0)),
        ("linked", "price", compute_linked_prices(costs["linked"])),
    ):
        figures = [getattr(lane, name) for lane in lanes[topic]]
        assert figures == pytest.approx(expected, rel=MAX_RELATIVE_ERROR), topic

    for client in clients:
        assert_results_are_unchanged(client, release, sessions)
    for name, session_id in sessions["finished"].items():
        assert clients[0].get_outcome(session_id) == (release / f"exports/{name}.outcome").read_bytes()
        report = msgspec.json.encode(clients[0].get_contribution(session_id))
        assert report == (release / f"exports/{name}.report").read_bytes(), name
    repeat_id = clients[0].copy_session(sessions["open"]["mean"]["id"], "2027-01")
    with pytest.raises(ConflictError, match=sessions["finished"]["mean 2027-01"]):
        clients[0].submit_file(repeat_id, b"lane,cost\nCHI-ATL,1234")


def test_backup_restores_every_result_without_any_peer(release, sessions, cluster):
    client = restore_backup(release, cluster)
    assert_results_are_unchanged(client, release, sessions)
    open_ids = {session["id"] for session in sessions["open"].values()}
    assert {session.id for session in client.list_sessions() if session.status == "open"} == open_ids


@pytest.mark.parametrize("file_format", ["json", "csv", "xlsx"])
def test_command_verifies_each_export_and_its_history(release, sessions, file_format):
    for topic in sessions["open"]:
        first, second = (release / f"exports/{topic} {period}" for period in ("2027-01", "2027-02"))
        options = "--roster", release / "cluster/rosters", "--result"
        run_command("verify", f"{first}.outcome", *options, f"{first}.{file_format}")
        run_command(
            "verify",
            f"{second}.outcome",
            *options,
            f"{second}.{file_format}",
            "--previous",
            f"{first}.outcome",
        )
