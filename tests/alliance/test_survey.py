"""`alliance status`, `doctor --all`, `session status` and `node report` on node processes."""

import asyncio
import json
import signal
import socket
import subprocess
from importlib.metadata import version
from pathlib import Path

import pytest

from peermean.alliance.diagnosis import diagnose_member
from peermean.alliance.survey import MAX_CONCURRENT_PROBES, MemberStatus, compute_margins, probe_members
from peermean.cli.common import ExitCode
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.network.probe import Prober, ProbeStatus
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import COMMAND, kill_nodes, open_directory, run_doctor
from tests.cli.support import run_command
from tests.node.support import finish_session, open_session, run_cluster, wait_until
from tests.node.test_acknowledged_inputs import pause_nodes
from tests.node.test_alerts import CLOCK_OFFSET_SECONDS, shift_clock
from tests.node.test_recovery import stop_node
from tests.node.test_restore import restore_store


def run_status(node, *options, expected_code=ExitCode.SUCCESS):
    arguments = [*COMMAND, "alliance", "status", "--config", node.config_file, *options]
    process = subprocess.run(arguments, capture_output=True, text=True)
    assert process.returncode == expected_code, process.stdout + process.stderr
    return json.loads(process.stdout) if "--json" in options else process.stdout


def get_states(status):
    return {member["name"]: member["state"] for member in status["members"] if member["state"] != "ready"}


def test_every_diagnostic_names_the_stopped_members_of_a_delayed_session(tmp_path):
    with run_cluster(tmp_path, node_count=16) as cluster:
        node, clients = cluster.nodes[0], [item.create_client() for item in cluster.nodes]
        status = run_status(node, "--json")
        assert {(item["state"], item["release"]) for item in status["members"]} == {
            ("ready", version("peermean"))
        }
        assert [item["margin"] for item in status["quorums"]] == [16 - 11] + [64 - 36, 64 - 45] * 4
        session_id, market = open_session(clients, seed=1)
        stopped_names = {item.name for item in cluster.nodes[10:]}
        kill_nodes(cluster.nodes[10:])
        clients[0].close_session(session_id)
        for item, client in zip(cluster.nodes[:10], clients, strict=False):
            wait_until(lambda client=client: client.get_session(session_id).status == "delayed")
            awaited_names = set(client.get_session(session_id).awaited_members)
            assert stopped_names & set(item.neighbors) <= awaited_names <= stopped_names

        findings = run_doctor(node, ExitCode.FAILURE)
        assert (findings[f"session {session_id[:12]}"], findings["quorum"]) == ("delayed", "no-quorum")
        status = run_status(node, "--json", expected_code=ExitCode.FAILURE)
        assert get_states(status) == dict.fromkeys(stopped_names, "unreachable")
        shards = open_directory(node).load_latest_roster().shard_assignment.shards
        counts = [sum(holder < 10 for holder in shard.holders) for shard in shards]
        expected = [10 - 11] + [count - quorum for count in counts for quorum in (36, 45)]
        assert [item["margin"] for item in status["quorums"]] == expected
        output = run_status(node, expected_code=ExitCode.FAILURE)
        assert "10 ready, 6 unreachable" in output
        assert "alliance status" in run_command("session", "status", session_id, "--config", node.config_file)
        cluster.start()
        finish_session(clients, session_id, market)


def test_idle_node_and_doctor_say_that_too_many_nodes_are_off_for_an_acknowledgement(tmp_path):
    def list_warnings():
        return [warning for warning in client.get_node().warnings if "cannot be acknowledged" in warning]

    with run_cluster(tmp_path, node_count=16) as cluster:
        node, client = cluster.nodes[0], cluster.nodes[0].create_client()
        stopped_nodes = [item for item in cluster.nodes if item.name in node.neighbors][:6]
        kill_nodes(stopped_nodes)
        (warning,) = wait_until(list_warnings)
        assert all(item.name in warning for item in stopped_nodes)
        findings = diagnose_member(Path(node.config_file), timeout_seconds=5)
        assert "no-quorum" in {finding.code for finding in findings}
        cluster.start()
        wait_until(lambda: not list_warnings())


def test_diagnostics_do_not_count_holders_that_have_lost_the_shares_of_an_open_session(tmp_path):
    def list_margins(expected_code=ExitCode.SUCCESS):
        return [item["margin"] for item in run_status(node, "--json", expected_code=expected_code)["quorums"]]

    def list_expected_margins(holder_count):
        shards = open_directory(node).load_latest_roster().shard_assignment.shards
        counts = [sum(holder < holder_count for holder in shard.holders) for shard in shards]
        return [count - quorum for count in counts for quorum in (36, 45)]

    def lose_disk(lost_node):
        restore_store(cluster, lost_node, None)
        wait_until(lambda: clients[0].get_node().abstaining_holders.get(lost_node.name) == "open")

    with run_cluster(tmp_path, node_count=9) as cluster:
        node, clients = cluster.nodes[0], [item.create_client() for item in cluster.nodes]
        session_id, _ = open_session(clients, seed=1)
        lose_disk(cluster.nodes[8])
        lose_disk(cluster.nodes[7])
        assert list_margins()[1:] == list_expected_margins(7)
        assert clients[0].list_alerts() == []

        stop_node(cluster.nodes[6], signal.SIGTERM)
        assert list_margins(ExitCode.FAILURE)[1:] == list_expected_margins(6)
        cluster.start()
        lose_disk(cluster.nodes[6])
        assert list_margins(ExitCode.FAILURE)[1:] == list_expected_margins(6)
        assert run_status(node, expected_code=ExitCode.FAILURE).count("has lost its shares") == 3
        findings = run_doctor(node, ExitCode.FAILURE)
        assert (findings[f"session {session_id[:12]}"], findings["quorum"]) == ("delayed", "no-quorum")

        clients[0].cancel_session(session_id)
        wait_until(lambda: clients[0].get_session(session_id).is_final)
        assert list_margins()[1:] == list_expected_margins(9)


def test_status_shows_a_wrong_clock_and_asks_the_node_about_outbound_only_members(tmp_path, monkeypatch):
    with run_alliance(tmp_path, node_count=12) as alliance:
        observer, fast, outbound = alliance.nodes[0], alliance.nodes[1], alliance.nodes[11]
        alliance.install_version(
            alliance.assemble_amendment(updated=[open_directory(outbound).create_request(None)])
        )
        with shift_clock(alliance.cluster, fast, tmp_path, CLOCK_OFFSET_SECONDS):
            status = wait_until(lambda: not get_states(item := run_status(observer, "--json")) and item)
            offsets = {item["name"]: round(item["clock_offset_seconds"], -1) for item in status["members"]}
            assert offsets == dict.fromkeys(offsets, 0) | {fast.name: CLOCK_OFFSET_SECONDS}
            assert "8.0 h fast" in run_status(observer)
            with monkeypatch.context() as patch:
                patch.setenv("PYTHONPATH", str(tmp_path))
                assert run_doctor(fast, ExitCode.FAILURE)["clock"] == "wrong-clock"
        alliance.cluster.start()
        with pause_nodes([outbound]):
            assert get_states(run_status(observer, "--json")) == {outbound.name: "unreachable"}
        stop_node(observer, signal.SIGTERM)
        assert get_states(run_status(observer, "--json")) == {
            observer.name: "unreachable",
            outbound.name: "unknown",
        }


def test_report_advises_suspension_only_for_a_node_that_stays_off(tmp_path):
    with run_cluster(tmp_path / "cluster", node_count=12) as cluster:
        observer, paused, gone = cluster.nodes[1], cluster.nodes[10], cluster.nodes[11]
        clients = [node.create_client() for node in cluster.nodes[:9]]  # Member 9 runs, and never submits.
        stop_node(gone, signal.SIGTERM)
        for seed, day in enumerate((-2, -1)):
            with shift_clock(cluster, observer, tmp_path, 86_400 * day):
                finish_session(clients, *open_session(clients, seed))
        cluster.start([observer.name])
        assert not any(member.is_persistently_absent for member in clients[1].get_report().members)
        with pause_nodes([paused]):
            for seed in range(2, 6):
                finish_session(clients, *open_session(clients, seed))
        wait_until(lambda: paused.create_client().get_health().status == "ready")
        members = clients[1].get_report().members
        assert [member.name for member in members if member.is_persistently_absent] == [gone.name]
        output = run_command("node", "report", "--config", observer.config_file)
        assert [line.split()[0] for line in output.splitlines() if "suspension" in line] == [gone.name]


def test_report_names_a_coordinator_that_only_wastes_time(tmp_path):
    with run_cluster(tmp_path, cheaters={"stalling-leader": 1}) as cluster:
        (cheater,) = [node for node in cluster.nodes if node.cheater]
        clients = [node.create_client() for node in cluster.nodes if node is not cheater]
        # Only its neighbors can tell a coordinator that withholds a certificate from one that is down.
        observer = next(client for client in clients if cheater.name in client.get_node().neighbors)
        for seed in range(40):  # Each session has two slots, whose first coordinators are drawn.
            finish_session(clients, *open_session(clients, seed, lane_count=10))
            records = {member.name: member for member in observer.get_report(1).members}
            if cheater.name in records and records[cheater.name].delays.get("coordinator"):
                break
        else:
            pytest.fail("the report never named the stalling coordinator")
        assert records[cheater.name].accusations == records[cheater.name].observations == []


def test_light_members_belong_to_no_quorum():
    full, light = ([Identity.generate(f"{kind}-{index}") for index in range(9)] for kind in ("full", "light"))
    roster = create_local_roster(
        full, [f"127.0.0.1:{index + 1}" for index in range(9)], light_identities=light
    )
    margins = compute_margins(roster, [MemberStatus(member.name, "ready") for member in roster.members])
    assert [item.available_count for item in margins] == [9] + [64] * 8


def test_silent_members_time_out_together(monkeypatch):
    member_count = 1000
    running_counts, probe_member = [0], Prober.probe_member

    async def count_probe(prober, member):
        running_counts.append(running_counts[-1] + 1)
        result = await probe_member(prober, member)
        running_counts.append(running_counts[-1] - 1)
        return result

    monkeypatch.setattr(Prober, "probe_member", count_probe)
    with socket.create_server(("127.0.0.1", 0), backlog=member_count) as server:
        identity = Identity.generate("silent")
        members = [identity.describe_member(f"127.0.0.1:{server.getsockname()[1]}")] * member_count
        results = asyncio.run(probe_members(identity, members, 1))
    assert {result.status for result in results} <= {ProbeStatus.UNRESPONSIVE, ProbeStatus.UNREACHABLE}
    assert max(running_counts) == MAX_CONCURRENT_PROBES > member_count // 2
