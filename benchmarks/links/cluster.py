"""Runs the nodes of a cluster on the hosts of an `EmulatedNetwork`, without a change of the product.

    with EmulatedNetwork(9) as network, place_nodes(network):
        cluster = create_cluster(directory, LinkPlan.from_plan(create_plan(9), is_emulated=True))
        cluster.start()

As a program, this module is the cluster's launcher: it moves each node to its host, and ends the nodes if the
process that has started it dies.
"""

import json
import os
import random
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any, Self
from unittest.mock import patch

from msgspec.structs import asdict

from benchmarks.links.network import EmulatedNetwork, get_address, join_namespace
from peermean.cluster import launcher, processes
from peermean.cluster.nodes import ClusterNode
from peermean.cluster.plan import ClusterPlan
from peermean.membership.roster import Roster, create_local_roster

_NAMESPACES_VARIABLE = "PEERMEAN_TEST_NAMESPACES"
_MAX_NODE_COUNT = 4000
"""Light members follow the nodes. Their paths could exceed the size of an environment variable."""
_PARENT_CHECK_SECONDS = 1.0


class LinkPlan(ClusterPlan, frozen=True, kw_only=True, dict=True):
    is_emulated: bool = False
    """Whether member `i` runs on host `i` of an `EmulatedNetwork`."""
    outbound_only_share: float = 0.0
    """Of the nodes. These have no address in the roster, and none of them is an organizer."""

    @classmethod
    def from_plan(cls, plan: ClusterPlan, is_emulated: bool, outbound_only_share: float = 0.0) -> Self:
        fields = asdict(plan) | ({"api_host": "0.0.0.0"} if is_emulated else {})
        return cls(**fields, is_emulated=is_emulated, outbound_only_share=outbound_only_share)

    def get_host(self, index: int) -> str:
        return get_address(index) if self.is_emulated else super().get_host(index)

    @cached_property
    def roster(self) -> Roster:
        roster, candidates = super().roster, range(self.organizer_count, self.node_count)
        count = min(round(self.outbound_only_share * self.node_count), len(candidates))
        if not (outbound_only := set(random.Random(f"outbound-only {self.seed}").sample(candidates, count))):
            return roster
        identities = list(map(self.get_any_identity, range(self.node_count + self.light_member_count)))
        return create_local_roster(
            identities[: self.node_count],
            [None if index in outbound_only else item.address for index, item in enumerate(roster.members)],
            roster.document.draft.policy,
            str(self.seed).encode(),
            identities[self.node_count :],
        )


@contextmanager
def place_nodes(network: EmulatedNetwork) -> Iterator[None]:
    """Apply to the nodes that `Cluster.start` launches inside the block."""
    paths = [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")]
    variables = {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        _NAMESPACES_VARIABLE: json.dumps(network.namespace_paths[:_MAX_NODE_COUNT]),
    }
    with patch.dict(os.environ, variables), patch.object(processes, "_LAUNCHER_MODULE", __name__):
        yield


def _launch_nodes(directory: Path, names: set[str]) -> None:
    namespace_paths, parent_pid = json.loads(os.environ[_NAMESPACES_VARIABLE]), os.getppid()
    run_child = launcher._run_child

    def run_child_on_host(node: ClusterNode, *arguments: Any) -> None:
        join_namespace(namespace_paths[int(node.name.rpartition("-")[2])])
        run_child(node, *arguments)

    def check_parent(*_: object) -> None:
        if os.getppid() != parent_pid:
            os.killpg(0, signal.SIGKILL)  # The group holds only this launcher and its nodes.

    signal.signal(signal.SIGALRM, check_parent)
    signal.setitimer(signal.ITIMER_REAL, _PARENT_CHECK_SECONDS, _PARENT_CHECK_SECONDS)
    with patch.object(launcher, "_run_child", run_child_on_host):
        launcher.launch_nodes(directory, names)
    signal.setitimer(signal.ITIMER_REAL, 0)


if __name__ == "__main__":
    _launch_nodes(Path(sys.argv[1]), set(sys.argv[2:]))
