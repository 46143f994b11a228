"""Restores and roster changes on running nodes. A member with an intact disk never reports a loss."""

import shutil
import signal
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import pytest

from peermean.alliance.drafts import RosterChanges
from peermean.api.config import load_config
from peermean.membership.roster import get_roster_path
from peermean.protocol.core.frames import WitnessStore
from peermean.protocol.liveness.witness import COMPLETE_KEY, _get_key
from peermean.storage.backup import back_up_database, back_up_store
from peermean.storage.database import DATABASE_FILE_NAME, Database
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import (
    adopt_changes,
    assert_genesis_records,
    install_roster,
    kill_nodes,
    run_node,
    wait_for_version,
)
from tests.node.support import finish_session, open_session, run_cluster, wait_until
from tests.node.test_recovery import stop_node
from tests.node.test_restore import restore_store

AMENDMENT = RosterChanges(policy={"minimum_inputs": 6})


def test_members_that_have_recovered_are_complete_witnesses_in_the_next_version(tmp_path):
    with run_cluster(tmp_path / "cluster", node_count=9) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        for index in (3, 4, 5):
            node, backup_file = cluster.nodes[index], tmp_path / "backup.db"
            back_up_database(Path(node.state_directory), backup_file)
            finish_session(clients, *open_session(clients, seed=index))
            restore_store(cluster, node, None if index == 5 else backup_file)
        install_roster(cluster.nodes, adopt_changes(cluster.nodes, AMENDMENT))
        wait_for_version(cluster.nodes, 2)
        assert len(finish_session(clients, *open_session(clients, seed=1)).counted) == 9
        assert [client.get_node().state_loss for client in clients[:3] + clients[6:]] == [None] * 6


def test_member_that_starts_a_version_alone_is_a_complete_witness(tmp_path):
    with run_cluster(tmp_path, node_count=9) as cluster:
        node = cluster.nodes[0]
        kill_nodes(cluster.nodes)
        install_roster([node], adopt_changes(cluster.nodes, AMENDMENT))
        with run_node(node), node.create_client() as client:
            wait_until(lambda: client.get_node().neighbors and client.list_sessions() == [])
            cluster.start([other.name for other in cluster.nodes[1:]])
            wait_for_version(cluster.nodes, 2)
    assert_genesis_records(node, version_count=2)


@pytest.mark.parametrize("is_joint", [False, True])
def test_restore_of_marked_backups_revives_no_withdrawal_and_keeps_a_current_input(tmp_path, is_joint):
    with run_cluster(tmp_path / "cluster", node_count=9) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        session_id, _ = open_session(clients, seed=1)
        restored_nodes = cluster.nodes if is_joint else cluster.nodes[5:6]
        for node in restored_nodes:
            back_up_store(Path(node.state_directory), tmp_path / node.name)
        if is_joint:
            clients[5].withdraw_input(session_id)
        for node in restored_nodes:
            stop_node(node, signal.SIGKILL)
            shutil.rmtree(node.state_directory)
            Path(node.state_directory).mkdir()
            shutil.copy(tmp_path / node.name, Path(node.state_directory, DATABASE_FILE_NAME))
        cluster.start()
        assert clients[5].get_session(session_id).has_input != is_joint
        assert bool(clients[5].get_node().state_loss) == is_joint
        assert len(finish_session(clients, *open_session(clients, seed=2)).counted) == 9


def test_empty_disk_is_no_complete_witness_of_a_used_version_that_it_installs_later(tmp_path):
    with run_cluster(tmp_path, node_count=9) as cluster:
        node = cluster.nodes[5]
        install_roster(cluster.nodes, adopt_changes(cluster.nodes, AMENDMENT))
        wait_for_version(cluster.nodes, 2)
        clients = [item.create_client() for item in cluster.nodes]
        finish_session(clients, *open_session(clients, seed=1))
        stop_node(node, signal.SIGKILL)
        get_roster_path(Path(load_config(Path(node.config_file)).roster_directory), 2).unlink()
        shutil.rmtree(node.state_directory)
        cluster.start()
        wait_for_version(cluster.nodes, 2)
    with closing(Database(Path(node.state_directory))) as database:
        assert not [key for key in database.list_keys() if key.endswith(COMPLETE_KEY)]


def test_one_batch_after_a_current_backup_makes_a_complete_witness_of_the_next_version(tmp_path):
    with run_cluster(tmp_path / "cluster", node_count=9) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        for node in cluster.nodes[6:]:
            stop_node(node, signal.SIGTERM)
            back_up_store(Path(node.state_directory), tmp_path / node.name)
            shutil.rmtree(node.state_directory)
            Path(node.state_directory).mkdir()
            shutil.copy(tmp_path / node.name, Path(node.state_directory, DATABASE_FILE_NAME))
            cluster.start([node.name])
        assert len(finish_session(clients, *open_session(clients, seed=1)).counted) == 9
        install_roster(cluster.nodes, adopt_changes(cluster.nodes, AMENDMENT))
        wait_for_version(cluster.nodes, 2)
        assert len(finish_session(clients, *open_session(clients, seed=2)).counted) == 9
        assert [client.get_node().state_loss for client in clients[:6]] == [None] * 6


def has_witness_records(node, members, directory):
    """Return whether the running `node` has stored a record of each of `members`."""
    back_up_database(Path(node.state_directory), directory / DATABASE_FILE_NAME)
    suffixes = tuple(_get_key(member, 0) for member in members)
    with closing(Database(directory)) as database:
        values = [database.read(key) for key in database.list_keys() if key.endswith(suffixes)]
    return sum(msgspec.msgpack.decode(value, type=WitnessStore).counter > 0 for value in values) == len(
        members
    )


@pytest.mark.parametrize("awaits_records", [False, True])
def test_amendment_right_after_three_lost_disks_reports_no_loss_on_intact_nodes(tmp_path, awaits_records):
    """A node is ready before it sends its first record. If it is killed in between, it has lost nothing."""
    with run_alliance(tmp_path, node_count=9) as alliance:
        for node in alliance.nodes[:6] if awaits_records else ():
            (directory := tmp_path / f"copy-{node.name}").mkdir()
            wait_until(partial(has_witness_records, node, (6, 7, 8), directory))
        for index in (6, 7, 8):
            alliance.replace_state(index)
            alliance.start_nodes()
        for budget in (61, 62):
            alliance.install_version(alliance.assemble_amendment(f"exposure_budget={budget}"))
            losses = [client.get_node().state_loss for client in alliance.clients]
            assert [loss and loss.cause for loss in losses[:6]] == [None] * 6
        assert all(losses[6 if awaits_records else 7 :])
