"""A restored backup on running nodes: stale inputs and standing submissions wait for their owner."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME
from tests.node.support import TIMEOUT_SECONDS, read_log_events, run_cluster, wait_until
from tests.node.test_consent import (
    STANDING_INDEX,
    announce_session,
    configure_standing_submissions,
    create_file,
    has_warning,
)
from tests.node.test_recovery import stop_node


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_standing_submissions) as running_cluster:
        yield running_cluster


@pytest.fixture
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


def restore_store(cluster, node, backup_file):
    """Start `node` with `backup_file` as its store, or with an empty disk if that is None."""
    stop_node(node, signal.SIGKILL)
    shutil.rmtree(node.state_directory)
    if backup_file is not None:
        os.mkdir(node.state_directory)
        shutil.copy(backup_file, Path(node.state_directory, DATABASE_FILE_NAME))
    cluster.start()


def test_restored_backup_revives_neither_a_withdrawn_nor_a_corrected_input(cluster, clients, tmp_path):
    node, client = cluster.nodes[9], clients[9]
    session_ids = withdrawn_id, corrected_id = [announce_session(clients, topic) for topic in ("a", "b")]
    for session_id in session_ids:
        for member in clients:
            member.submit_file(session_id, create_file(5900 if member is client else 2000), allow_repeat=True)
    back_up_database(Path(node.state_directory), tmp_path / "backup.db")
    client.withdraw_input(withdrawn_id)
    client.submit_file(corrected_id, create_file(2100))
    assert client.get_node().state_loss is None

    restore_store(cluster, node, tmp_path / "backup.db")
    state_loss = client.get_node().state_loss
    assert (state_loss.cause, state_loss.discarded_sessions) == ("old-disk", session_ids)
    assert has_warning(client, "lost state: its store is an old copy")
    assert "node lost state; check the inputs of open sessions" in read_log_events(node)
    client.submit_file(corrected_id, create_file(2100))
    assert client.get_node().state_loss.discarded_sessions == [withdrawn_id]
    for session_id in session_ids:
        clients[0].close_session(session_id)
    lanes = [client.wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0] for session_id in session_ids]
    assert [(lane.count, lane.mean) for lane in lanes] == [(9, 2000), (10, 2010)]

    stop_node(node, signal.SIGTERM)
    cluster.start()
    assert (client.get_node().state_loss, client.get_node().warnings) == (None, [])


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_restored_node_submits_again_to_a_session_older_than_its_lost_slots(
    cluster, clients, tmp_path, is_disk_empty
):
    node, client = cluster.nodes[8], clients[8]
    older_id, newer_id = (announce_session(clients, f"{age}-{is_disk_empty}") for age in ("older", "newer"))
    for session_id in (older_id, newer_id):
        for member in clients:
            member.submit_file(session_id, create_file(2000), allow_repeat=True)
    back_up_database(Path(node.state_directory), tmp_path / "backup.db")
    clients[0].close_session(newer_id)
    assert node.name in client.wait_for_result(newer_id, TIMEOUT_SECONDS).counted

    restore_store(cluster, node, None if is_disk_empty else tmp_path / "backup.db")
    client.wait_for_announcement(older_id, TIMEOUT_SECONDS)
    client.submit_file(older_id, create_file(2100), allow_repeat=True)
    clients[0].close_session(older_id)
    (lane,) = client.wait_for_result(older_id, TIMEOUT_SECONDS).lanes
    assert (lane.count, lane.mean) == (10, 2010)


@pytest.mark.parametrize(("topic", "is_disk_empty"), [("standing", False), ("monthly", True)])
def test_standing_submission_waits_for_its_owner_after_a_loss(
    cluster, clients, tmp_path, topic, is_disk_empty
):
    node, client = cluster.nodes[STANDING_INDEX], clients[STANDING_INDEX]

    def announce_period(period):
        return announce_session(clients, topic, mode="protected", period=period)

    def wait_until_paused(session_id):
        wait_until(lambda: has_warning(client, f"{session_id}: it is paused"))
        assert not client.get_session(session_id).has_input

    withdrawn_id = announce_period("1")
    client.submit_file(withdrawn_id, create_file(1000))
    back_up_database(Path(node.state_directory), tmp_path / "backup.db")
    client.withdraw_input(withdrawn_id)
    restore_store(cluster, node, None if is_disk_empty else tmp_path / "backup.db")
    confirming_id = announce_period("2")
    wait_until_paused(confirming_id)
    stop_node(node, signal.SIGKILL)
    cluster.start()
    wait_until_paused(confirming_id)
    assert topic in client.get_node().state_loss.paused_topics

    client.submit_file(confirming_id, create_file(1000))
    assert topic not in client.get_node().state_loss.paused_topics
    later_id = announce_period("3")
    wait_until(lambda: client.get_session(later_id).has_input)
    assert not client.get_session(withdrawn_id).has_input
