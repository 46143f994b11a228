"""Node processes of this checkout among those of the previous release, and of a simulated next one."""

import os
from contextlib import closing
from unittest.mock import patch

import httpx
import pytest

from peermean.cli.common import ExitCode
from peermean.errors import UnavailableError
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from tests.node.support import wait_until
from tests.upgrade.check_rolling_upgrade import run_upgrade
from tests.upgrade.mixed_cluster import MixedCluster, Session
from tests.upgrade.releases import (
    CANDIDATE,
    install_incompatible_release,
    install_next_release,
    install_previous_release,
)

NODE_COUNT = 10
LAGGARD, LIGHT_MEMBER = NODE_COUNT - 1, NODE_COUNT
NEXT_VERSION = NEWEST_PROTOCOL_VERSION + 1


def test_previous_release_upgrades_node_by_node_under_load_and_faults(tmp_path):
    figures = run_upgrade(tmp_path / "cluster", node_count=12, laggard_count=1, batch_size=2, seed=1)
    assert figures["sessions_before_activation"] > 0
    assert figures["sessions_after_activation"] > 0


def test_members_of_a_new_alliance_with_protocol_6_can_go_back_and_return(tmp_path):
    previous = install_previous_release()
    with closing(
        MixedCluster(tmp_path / "cluster", CANDIDATE, NODE_COUNT, 1, "--protocol-version", 6)
    ) as cluster:
        sessions = []
        for seed, release in enumerate((CANDIDATE, previous, CANDIDATE)):
            for member in 0, LAGGARD:
                cluster.kill_node(member)
            cluster.restart_nodes(release, [0, LAGGARD])
            sessions.append(Session(cluster, seed))
            sessions[-1].submit_inputs(cluster.members)
            sessions[-1].submit_light_input(LIGHT_MEMBER, release)
            for session in sessions[-2:-1]:  # The other release has stored its inputs.
                session.close()
            for session in sessions[:-1]:
                assert len(session.check_result(cluster.members).counted) == NODE_COUNT + 1
                assert cluster.clients[LAGGARD].get_input(session.id)
                assert cluster.read_json(release, LIGHT_MEMBER, "session", "status", session.id)["has_input"]
        cluster.check_no_blame_or_failure()


def wait_for_notice(cluster, text):
    """A node polls its neighbors soon after its start, and then only once a minute."""
    cluster.kill_node(LAGGARD)
    cluster.restart_nodes(CANDIDATE, [LAGGARD])
    wait_until(lambda: any(text in item for item in cluster.clients[LAGGARD].get_node().warnings))
    for member in LAGGARD, LIGHT_MEMBER:
        assert text in cluster.run_command(CANDIDATE, member, "session", "list").stderr


def list_finding_codes(cluster, release, member):
    return {item["code"] for item in cluster.read_json(release, member, "doctor")["findings"]}


def test_node_commands_and_light_member_say_that_this_release_is_outdated(tmp_path):
    next_release, upgraded = install_next_release(tmp_path / "next"), list(range(LAGGARD))
    with closing(MixedCluster(tmp_path / "cluster", CANDIDATE, NODE_COUNT, 1)) as cluster:
        old_session = Session(cluster, seed=1)
        cluster.restart_nodes(next_release, upgraded[:-1])
        wait_for_notice(cluster, f"other members run one with protocol version {NEXT_VERSION}")
        assert "activation-available" not in list_finding_codes(cluster, next_release, 0)
        arguments = "roster", "propose", "--protocol-version", NEXT_VERSION
        refusal = cluster.run_command(CANDIDATE, LAGGARD, *arguments, expected_code=ExitCode.INVALID_INPUT)
        assert f"protocol_version is {NEXT_VERSION}, but this release" in refusal.stderr
        proposal_id = cluster.run_command(next_release, 0, *arguments).stdout.strip()
        wait_for_notice(cluster, f"about to activate protocol version {NEXT_VERSION}")
        cluster.wait_for_health([LAGGARD])

        cluster.restart_nodes(next_release, upgraded[-1:])
        cluster.run_command(next_release, 0, "roster", "wait", proposal_id)
        cluster.wait_for_health([LAGGARD], "outdated")
        assert httpx.get(f"{cluster.nodes[LAGGARD].api_url}/health", trust_env=False).status_code == 503
        wait_for_notice(cluster, f"the alliance runs protocol version {NEXT_VERSION}")
        assert "outdated" in list_finding_codes(cluster, CANDIDATE, LAGGARD)
        assert "outdated-peer" in list_finding_codes(
            cluster, next_release, cluster.names.index(cluster.nodes[LAGGARD].neighbors[0])
        )

        new_session = Session(cluster, seed=2)
        new_session.submit_inputs(upgraded)
        refusal = new_session.submit_light_input(LIGHT_MEMBER, CANDIDATE, expected_code=ExitCode.CONFLICT)
        assert "error: this release of peermean is outdated" in refusal.stderr
        assert "network" not in refusal.stderr
        old_session.submit_inputs(cluster.members)
        old_session.submit_light_input(LIGHT_MEMBER, CANDIDATE)
        for session, members in (old_session, cluster.members), (new_session, upgraded):
            session.close()
            session.check_result(members)
        cluster.check_no_blame_or_failure()


def test_node_is_not_ready_while_three_neighbors_cannot_connect(tmp_path):
    release = install_incompatible_release(tmp_path / "incompatible")
    with closing(MixedCluster(tmp_path / "cluster", CANDIDATE, NODE_COUNT, 0)) as cluster:
        names, pid = cluster.nodes[0].neighbors[:3], cluster.nodes[0].get_running_pid()
        cluster.restart_nodes(CANDIDATE, [0])
        assert cluster.nodes[0].get_running_pid() == pid  # It runs that release already.
        cluster.processes.stop(names)
        assert cluster.clients[0].get_health().status == "ready"
        with (
            patch.dict(os.environ, release.create_environment()),
            pytest.raises(UnavailableError, match="not ready"),
        ):
            cluster.processes.start(names, timeout_seconds=0)
        cluster.wait_for_health([0], "starting")
        assert sum("whoever has the older" in item for item in cluster.clients[0].get_node().warnings) == 3
        cluster.processes.stop(names)
        cluster.processes.start(names)
        cluster.wait_for_health([0])
