"""A cluster that a40baf7 or 74fd1be wrote opens whole, keeps its results and finishes its sessions."""

import csv
import hashlib
import json
import subprocess
import sys
from contextlib import closing
from decimal import Decimal
from pathlib import Path

import pytest

from peermean.errors import ConflictError
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.migrations import open_database
from peermean.testing.freight import generate_market
from tests.node.support import TIMEOUT_SECONDS, archive_sessions
from tests.node.test_database_damage import flip_bit, read_index

DONE_TOPICS = ("mean", "rank", "prices", "evidence")


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "peermean", *map(str, arguments)], check=True)


def hash_records(directory):
    with closing(open_database(directory)) as database:
        keys = [key for key in database.list_keys() if key not in database.lost_keys]
        return {key: hashlib.sha256(database.read(key)).hexdigest() for key in keys}, database.lost_keys


def compute_exact_means(files):
    """Return the count and the mean of each lane, which every member serves."""
    tables = [list(csv.DictReader(file.splitlines())) for file in files]
    sums = [sum(Decimal(row["cost"]) for row in rows) for rows in zip(*tables, strict=True)]
    return [(len(files), float(total / len(files))) for total in sums]


def test_stores_open_whole_also_after_their_migration(release):
    for name, expected in json.loads((release / "exports/records.json").read_text()).items():
        directory = release / "cluster/nodes" / name / "state"
        (directory / "migration" / "left by a crash").mkdir(parents=True)
        assert hash_records(directory) == hash_records(directory) == (expected, [])
        assert [path.name for path in directory.iterdir()] == [DATABASE_FILE_NAME]


@pytest.mark.parametrize("release", ["version1", "version2-cluster"], indirect=True)
def test_archiving_keeps_every_released_value(release, cluster):
    records = json.loads((release / "exports/records.json").read_text())
    for node in cluster.nodes:
        for values in archive_sessions(cluster, node):
            assert {key: hashlib.sha256(value).hexdigest() for key, value in values.items()} == records[
                node.name
            ]


@pytest.mark.parametrize("release", ["version2-cluster"], indirect=True)
def test_version2_cluster_keeps_its_results_locks_and_history(release, sessions, cluster):
    Path(cluster.nodes[-1].state_directory, DATABASE_FILE_NAME).unlink()
    for node in cluster.nodes[::2]:
        archive_sessions(cluster, node)
    run_command("cluster", "restart", "--directory", cluster.directory)
    clients = [node.create_client() for node in cluster.nodes]
    for client in clients:
        for name in ("first", "second", "exact"):
            client.wait_for_result(sessions[name], TIMEOUT_SECONDS)
            assert client.export_result(sessions[name]) == (release / f"exports/{name}.json").read_bytes()
        assert client.wait_until_final(sessions["refused"], TIMEOUT_SECONDS).status == "refused"
        assert [session.id for session in client.list_sessions()] == list(sessions.values())
    assert clients[0].get_outcome(sessions["second"]) == (release / "exports/second.outcome").read_bytes()
    clients[0].close_session(sessions["open"])
    result, *others = (client.wait_for_result(sessions["open"], TIMEOUT_SECONDS) for client in clients)
    assert others == [result] * len(others)
    assert (len(result.counted), result.history_session) == (len(clients) - 1, sessions["second"])
    market = generate_market(len(clients), 3, seed=2, dense=True)
    repeat_id = clients[0].create_session(market.get_spec_document("van", "2027-01"))
    with pytest.raises(ConflictError, match=f"already have a submission in session {sessions['first']}"):
        clients[0].submit_file(repeat_id, market.get_csv(0))


def test_migration_reports_a_damaged_value_and_keeps_the_others(release, sessions):
    expected = json.loads((release / "exports/records.json").read_text())["member-0001"]
    directory = release / "cluster/nodes/member-0001/state"
    (key,) = (key for key in expected if key.endswith(f"outcome/{sessions['mean']['id']}"))
    flip_bit(directory / DATABASE_FILE_NAME, read_index(directory)[key].offset)
    del expected[key]
    assert hash_records(directory) == (expected, [key])


@pytest.mark.parametrize(("topic", "file_format"), [("evidence", "json"), ("prices", "csv")])
def test_command_verifies_exported_files(release, topic, file_format):
    path, rosters = release / "exports" / topic, release / "cluster/rosters"
    run_command("verify", f"{path}.outcome", "--roster", rosters, "--result", f"{path}.{file_format}")


def test_restart_keeps_every_result_and_finishes_the_unfinished_sessions(release, sessions, cluster):
    # This member must fetch the released announcements and outcomes from the others.
    Path(cluster.nodes[-1].state_directory, DATABASE_FILE_NAME).unlink()
    for node in cluster.nodes[::2]:
        archive_sessions(cluster, node)
    run_command("cluster", "restart", "--directory", cluster.directory)
    clients = [node.create_client() for node in cluster.nodes]
    for client in clients:
        for topic in DONE_TOPICS:
            client.wait_for_result(sessions[topic]["id"], TIMEOUT_SECONDS)
            expected = (release / f"exports/{topic}.json").read_bytes()
            assert client.export_result(sessions[topic]["id"]) == expected
        refused = client.wait_until_final(sessions["refused"]["id"], TIMEOUT_SECONDS)
        assert (refused.status, refused.reason) == ("refused", sessions["refused"]["reason"])
    for client in clients[:-1]:
        session = client.get_session(sessions["open"]["id"])
        assert (session.status, session.has_input, client.get_node().warnings) == ("open", True, [])
    clients[0].close_session(sessions["open"]["id"])
    result, *others = (client.wait_for_result(sessions["open"]["id"], TIMEOUT_SECONDS) for client in clients)
    assert others == [result] * len(others)
    assert result.counted == [node.name for node in cluster.nodes[:-1]]
    assert [(lane.count, lane.mean) for lane in result.lanes] == compute_exact_means(
        sessions["open"]["files"][:-1]
    )

    # Members that had dealt before the upgrade may abstain, so a refusal is also a right answer.
    closed_id = sessions["closed"]["id"]
    (status,) = {client.wait_until_final(closed_id, TIMEOUT_SECONDS).status for client in clients}
    if status == "done":
        result = clients[0].get_result(closed_id)
        files = [sessions["closed"]["files"][int(name[-4:])] for name in result.counted]
        assert [(lane.count, lane.mean) for lane in result.lanes] == compute_exact_means(files)
