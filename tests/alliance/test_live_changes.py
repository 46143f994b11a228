"""Roster changes and `peermean doctor` on running node processes."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from peermean.alliance.approvals import assemble_roster
from peermean.alliance.diagnosis import check_disk
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.alliance.member_directory import MemberDirectory
from peermean.api.config import load_config, save_config
from peermean.cli.common import ExitCode
from peermean.membership.identity import Identity
from peermean.protocol.liveness.rollback_detector import GENESIS_RECORDS
from peermean.storage.database import Database
from tests.cli.support import run_command
from tests.node.support import TIMEOUT_SECONDS, finish_session, open_session, run_cluster, wait_until

COMMAND = [sys.executable, "-c", "from peermean.cli.main import main; main()"]


def open_directory(node):
    return MemberDirectory(Path(node.config_file))


def adopt_changes(nodes, changes, seed_signers=()):
    previous = open_directory(nodes[0]).load_latest_roster()
    draft = create_next_draft(previous, changes, seed_signers)
    approvers = [node for node in nodes if previous.find_index(node.name) is not None]
    return assemble_roster(
        draft, [open_directory(node).approve_draft(draft) for node in approvers], previous
    )[0]


def install_roster(nodes, roster):
    for node in nodes:
        open_directory(node).install_roster(roster)


def wait_for_version(nodes, version):
    for node in nodes:
        with node.create_client() as client:
            try:
                wait_until(lambda: (info := client.get_node()).ready and info.rosters[-1].version == version)
            except AssertionError as error:
                error.add_note(f"{node.name} is not ready in version {version}: {client.get_node()}")
                raise


def kill_nodes(nodes):
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    wait_until(lambda: all(node.get_running_pid() is None for node in nodes))


@contextlib.contextmanager
def run_node(node):
    """Run the stopped `node` as a child process, without waiting for it to be ready."""
    with subprocess.Popen([*COMMAND, "node", "run", "--config", node.config_file]) as process:
        try:
            with node.create_client() as client:
                wait_until(client.get_node)
            yield
        finally:
            process.kill()


def assert_genesis_records(node, version_count):
    """Assert that the stopped `node` has started `version_count` roster versions with an intact disk."""
    with contextlib.closing(Database(Path(node.state_directory))) as database:
        for genesis_key in GENESIS_RECORDS:
            assert sum(key.endswith(genesis_key) for key in database.list_keys()) == version_count


def test_open_session_survives_key_rotation_and_address_change(tmp_path):
    with run_cluster(tmp_path, node_count=12) as cluster:
        rotated, moved = cluster.nodes[3:5]
        clients = [node.create_client() for node in cluster.nodes]
        first_result = finish_session(clients, *open_session(clients, seed=1))
        running_session = open_session(clients, seed=2)
        requests = [open_directory(rotated).rotate_key(), open_directory(moved).create_request(None)]
        install_roster(cluster.nodes, adopt_changes(cluster.nodes, RosterChanges(updated=requests)))
        wait_for_version(cluster.nodes, 2)
        assert clients[3].wait_for_result(first_result.id, TIMEOUT_SECONDS) == first_result
        assert rotated.name in finish_session(clients, *running_session).counted
        assert len(finish_session(clients, *open_session(clients, seed=3)).counted) == 12


def test_key_rotation_without_an_open_session_is_not_treated_as_a_lost_disk(tmp_path):
    with run_cluster(tmp_path) as cluster:
        rotated = cluster.nodes[3]
        changes = RosterChanges(updated=[open_directory(rotated).rotate_key()])
        install_roster([rotated], adopt_changes(cluster.nodes, changes))
        wait_for_version(cluster.nodes, 2)
        clients = [node.create_client() for node in cluster.nodes]
        assert rotated.name in finish_session(clients, *open_session(clients, seed=1)).counted
    assert_genesis_records(rotated, version_count=2)


def test_restart_during_a_suspension_is_not_treated_as_a_lost_disk(tmp_path):
    with run_cluster(tmp_path, node_count=12) as cluster:
        suspended = cluster.nodes[3]
        others = [node for node in cluster.nodes if node is not suspended]
        seed_signers = [name for name in others[0].neighbors if name != suspended.name][:3]
        install_roster(others, adopt_changes(others, RosterChanges(suspended=[suspended.name]), seed_signers))
        wait_for_version(others, 2)
        with suspended.create_client() as client:
            wait_until(lambda: not client.get_node().ready)
        suspended.send_signal(signal.SIGTERM)
        wait_until(lambda: suspended.get_running_pid() is None)
        with run_node(suspended):
            install_roster(others, adopt_changes(others, RosterChanges(reinstated=[suspended.name])))
            wait_for_version(cluster.nodes, 3)
            clients = [node.create_client() for node in cluster.nodes]
            assert suspended.name in finish_session(clients, *open_session(clients, seed=1)).counted
    assert_genesis_records(suspended, version_count=2)


@contextlib.contextmanager
def run_with_own_rosters(node):
    """Restart `node` with a copy of the roster directory that the cluster's nodes share."""
    kill_nodes([node])
    config_file = Path(node.config_file)
    config = load_config(config_file)
    roster_directory = shutil.copytree(config.roster_directory, config_file.with_name("own-rosters"))
    save_config(replace(config, roster_directory=roster_directory), config_file)
    with run_node(node):
        yield


def run_doctor(node, expected_code=ExitCode.SUCCESS):
    """Return the codes of the findings that are not `ok`, by subject."""
    process = subprocess.run(
        [*COMMAND, "doctor", "--json", "--all", "--config", node.config_file], capture_output=True
    )
    assert process.returncode == expected_code, process.stdout
    findings = json.loads(process.stdout)["findings"]
    return {item["subject"]: item["code"] for item in findings if item["code"] not in ("ok", "disk-low")}


def test_doctor_finds_a_running_node_with_a_stale_roster_until_it_installs_the_next(tmp_path):
    with run_cluster(tmp_path, node_count=12) as cluster:
        observer, stale = cluster.nodes[0], cluster.nodes[4]
        others = [node for node in cluster.nodes if node is not stale]
        seed_signers = [name for name in observer.neighbors if name != stale.name][:3]
        roster = adopt_changes(others, RosterChanges(policy={"minimum_inputs": 6}), seed_signers)
        with run_with_own_rosters(stale):
            # Only a running node spreads a file, so the stopped observer alone has the next version.
            with run_with_own_rosters(observer):
                pass
            install_roster([observer], roster)
            assert run_doctor(observer, ExitCode.FAILURE)[stale.name] == "stale-peer-roster"
            with run_node(observer):
                wait_for_version(cluster.nodes, 2)
                assert run_doctor(observer) == run_doctor(stale) == {}


def test_doctor_tells_failures_apart(tmp_path):
    with run_cluster(tmp_path, node_count=12) as cluster:
        observer, stopped, paused, rekeyed, stale = cluster.nodes[:5]
        assert run_doctor(observer) == {}
        output = run_command("doctor", "--config", observer.config_file)
        assert all(word in output for word in ("ready at", "absence", "integrity"))

        with run_with_own_rosters(stale):
            others = [node for node in cluster.nodes if node is not stale]
        changes = RosterChanges(policy={"minimum_inputs": 6})
        install_roster(
            others,
            adopt_changes(others, changes, [name for name in observer.neighbors if name != stale.name][:3]),
        )
        wait_for_version(others, 2)
        assert run_doctor(stale, ExitCode.FAILURE)[observer.name] == "stale-roster"

        kill_nodes([stopped])
        shutil.rmtree(stopped.state_directory)
        paused.send_signal(signal.SIGSTOP)
        Identity.generate(rekeyed.name).save(open_directory(rekeyed).config.key_file)
        with run_with_own_rosters(rekeyed):
            assert run_doctor(rekeyed, ExitCode.FAILURE)["roster"] == "wrong-certificate"
            findings = run_doctor(stopped, ExitCode.FAILURE)
        findings.pop("neighbors", None)
        findings.pop("quorum", None)
        assert findings == {
            "node": "node-down",
            "disk": "missing-state",
            stopped.name: "unreachable-peer",
            stale.name: "unreachable-peer",
            paused.name: "unresponsive-peer",
            rekeyed.name: "wrong-certificate",
        }


def test_doctor_reports_a_full_disk(tmp_path):
    assert check_disk(tmp_path, min_free_bytes=2**60).code == "disk-full"
    assert check_disk(tmp_path, min_free_bytes=0).severity != "error"
