"""Upgrades a cluster of release 0.6.0 to this checkout node by node, under load and faults.

    python -m tests.upgrade.check_rolling_upgrade --nodes 40 --laggards 2 --seed 1

Nodes upgrade in random order, with crashes, an amendment, a partition and a downgrade. The laggards and a
light member stay on 0.6.0 until after the activation. Every acknowledged input must count, and no node may
accuse another.
"""

import argparse
import json
import math
import os
import random
import shutil
import tempfile
import time
from contextlib import closing
from functools import partial
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

from benchmarks.fault_load.cut_off import enable_cut_offs
from peermean.cluster.plan import PORTS_PER_NODE, allocate_ports
from peermean.membership.activation import ACTIVATION_SHARE
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.upgrade.mixed_cluster import ORGANIZER_COUNT, Load, MixedCluster, Session
from tests.upgrade.releases import CANDIDATE, install_previous_release


class RollingUpgrade:
    """The cluster has two light members: the first stays on the previous release."""

    def __init__(self, cluster, laggard_count, batch_size, seed):
        self.cluster, self.random, self.seed = cluster, random.Random(seed), seed
        self.previous, self.batch_size = install_previous_release(), batch_size
        self.laggards = self.random.sample(cluster.members[ORGANIZER_COUNT:], laggard_count)
        self.order = [member for member in cluster.members if member not in self.laggards]
        self.random.shuffle(self.order)
        self.old_light, self.new_light = len(cluster.members), len(cluster.members) + 1
        self.required_count = math.ceil(ACTIVATION_SHARE * len(cluster.members))

    def run(self):
        """Return the figures of the run."""
        cluster, started_at = self.cluster, time.monotonic()
        open_session = Session(cluster, self.seed)
        open_session.submit_inputs(self.order[::3])
        with Load(cluster, self.seed) as load:
            self.upgrade_with_faults(load, self.order[: self.required_count - 1])
            open_session.submit_inputs(self.order[1::3])
            open_session.submit_light_input(self.new_light, CANDIDATE)
            activation_seconds = self.activate_protocol(load)
            self.upgrade_nodes(self.order[self.required_count :])
            load.wait_for_new_session()
            open_session.submit_inputs(self.order[2::3] + self.laggards)
            open_session.submit_light_input(self.old_light, self.previous)
            open_session.close()
            assert len(open_session.check_result(cluster.members).counted) == len(cluster.names)
            cluster.run_command(self.previous, self.old_light, "session", "result", open_session.id)
            self.catch_up_laggards()
        for session in load.sessions:
            session.check_result(cluster.members)
        cluster.check_no_blame_or_failure()
        versions = [cluster.clients[0].get_session(item.id).roster_version for item in load.sessions]
        return {
            "sessions_before_activation": versions.count(1) + versions.count(2),
            "sessions_after_activation": versions.count(3),
            "acknowledged_inputs": sum(len(item.acknowledged) for item in (open_session, *load.sessions)),
            "longest_seconds_without_result": round(max(b - a for a, b in pairwise(load.finish_times)), 1),
            "activation_seconds": round(activation_seconds, 1),
            "elapsed_seconds": round(time.monotonic() - started_at),
        }

    def upgrade_nodes(self, members):
        for start in range(0, len(members), self.batch_size):
            self.cluster.restart_nodes(CANDIDATE, members[start : start + self.batch_size])

    def upgrade_with_faults(self, load, members):
        cluster, third = self.cluster, len(members) // 3
        self.upgrade_nodes(members[:third])
        self.crash_nodes([members[0], members[-1]])
        load.wait_for_new_session()
        self.upgrade_nodes(members[third : 2 * third])
        self.amend_policy(proposer=members[0])
        others = cluster.members[ORGANIZER_COUNT:]
        with cluster.cut_off_nodes(self.random.sample(others, max(len(cluster.members) // 8, 2))):
            load.wait_for_new_session()
        cluster.kill_node(members[1])
        cluster.restart_nodes(self.previous, [members[1]])
        load.wait_for_new_session()
        self.upgrade_nodes([*members[2 * third :], members[1]])

    def amend_policy(self, proposer):
        """Both releases must derive the same roster version."""
        cluster, arguments = self.cluster, ("roster", "propose", "--policy", "exposure_budget=61")
        proposal_id = cluster.run_command(CANDIDATE, proposer, *arguments).stdout.strip()
        for client in cluster.clients:
            wait_until(partial(client.approve_proposal, proposal_id))
        for client in cluster.clients:
            assert client.wait_for_proposal(proposal_id, TIMEOUT_SECONDS).roster_version == 2

    def crash_nodes(self, members):
        for member in members:
            self.cluster.kill_node(member)
            self.cluster.restart_nodes(self.cluster.releases[member], [member])

    def activate_protocol(self, load):
        """Return the seconds from the readiness of the deciding node until the activation."""
        cluster, proposer = self.cluster, self.order[0]
        arguments = "roster", "propose", "--protocol-version", NEWEST_PROTOCOL_VERSION
        proposal_id = cluster.run_command(CANDIDATE, proposer, *arguments).stdout.strip()
        client = cluster.clients[proposer]
        wait_until(lambda: client.get_proposal(proposal_id).approval_count == self.required_count - 1)
        self.crash_nodes([self.order[1], self.laggards[0]])
        load.wait_for_new_session()
        assert client.get_proposal(proposal_id).status == "pending"
        assert cluster.clients[self.laggards[0]].get_proposal(proposal_id).status == "blocked"
        activation = cluster.read_json(CANDIDATE, proposer, "alliance", "status")["activation"]
        assert not activation["is_available"]
        assert set(map(cluster.names.index, activation["unready_names"])) == {
            *self.order[self.required_count - 1 :],
            *self.laggards,
        }
        self.upgrade_nodes([self.order[self.required_count - 1]])
        started_at = time.monotonic()
        assert client.wait_for_proposal(proposal_id, TIMEOUT_SECONDS).roster_version == 3
        activation_seconds = time.monotonic() - started_at
        cluster.run_command(CANDIDATE, proposer, "roster", "wait", proposal_id)
        return activation_seconds

    def catch_up_laggards(self):
        cluster = self.cluster
        cluster.wait_for_health(self.laggards, "starting")
        members = cluster.read_json(CANDIDATE, 0, "alliance", "status")["members"]
        assert [index for index, item in enumerate(members) if item["state"] == "outdated"] == sorted(
            self.laggards
        )
        session = Session(cluster, self.seed + 1)
        session.submit_inputs(self.order)
        assert session.submit_light_input(self.old_light, self.previous, expected_code=None).returncode
        self.upgrade_nodes(self.laggards)
        session.submit_inputs(self.laggards)
        for member in self.old_light, self.new_light:
            session.submit_light_input(member, CANDIDATE)
        session.close()
        assert len(session.check_result(cluster.members).counted) == len(cluster.names)


def run_upgrade(directory, node_count, laggard_count, batch_size, seed, first_port=None):
    first_port = first_port or allocate_ports(PORTS_PER_NODE * node_count)
    options = "--seed", seed, "--first-port", first_port
    with patch.dict(os.environ):
        enable_cut_offs(first_port)
        with closing(MixedCluster(directory, install_previous_release(), node_count, 2, *options)) as cluster:
            return RollingUpgrade(cluster, laggard_count, batch_size, seed).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument(
        "--laggards", type=int, default=2, help="at least 1, and at most a tenth of the nodes"
    )
    parser.add_argument("--batch-size", type=int, default=1, help="the nodes that upgrade at the same time")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first-port", type=int)
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="peermean-rolling-"))
    print(f"{directory} remains if a check fails", flush=True)
    arguments = options.nodes, options.laggards, options.batch_size, options.seed, options.first_port
    print(json.dumps(run_upgrade(directory, *arguments)))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
