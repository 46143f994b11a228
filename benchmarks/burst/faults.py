"""Which nodes pause, fail and cheat in a run. Every host derives the same choice."""

import argparse
import signal

from benchmarks.burst.api import NodeRequests
from benchmarks.burst.pauses import Pause
from peermean.cluster.nodes import save_nodes
from peermean.cluster.plan import ClusterPlan
from peermean.cluster.processes import Cluster
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import compute_rotation_seed, find_slot_number
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.placement import place_cheaters


class Cheaters:
    """`strategies` has the strategy of each member that cheats now."""

    def __init__(self, plan: ClusterPlan, cluster: Cluster, strategies: dict[int, str]) -> None:
        self.strategies = strategies
        self._plan = plan
        self._cluster = cluster
        self._known_members = set(strategies)

    def replace_members(self) -> None:
        """Move the strategies to members that have never cheated."""
        plan = self._plan
        excluded = self._known_members.union(range(plan.organizer_count))
        indexes = place_cheaters(plan.roster.neighbors, len(self.strategies), plan.seed, excluded)
        self.set_strategies(dict(zip(indexes, self.strategies.values(), strict=True)))

    def rotate_strategies(self) -> None:
        names = sorted(set(self.strategies.values()))
        self.set_strategies({index: names[names.index(name) - 1] for index, name in self.strategies.items()})

    def set_strategies(self, strategies: dict[int, str]) -> None:
        """Restart the local nodes whose strategy changes."""
        self.strategies = strategies
        self._known_members.update(strategies)
        for node in self._cluster.nodes:
            if (strategy := strategies.get(self._plan.roster.get_index(node.name))) != node.cheater:
                node.cheater = strategy
                node.send_signal(signal.SIGTERM)
        save_nodes(self._cluster.directory, self._cluster.nodes)
        self._cluster.start()


async def choose_failed_nodes(
    options: argparse.Namespace, plan: ClusterPlan, requests: NodeRequests, honest_index: int
) -> list[int]:
    if options.fail == "host":
        return list(plan.get_indexes(len(plan.hosts) - 1))
    if options.fail == "region":
        indexes = [index for host_index in range(len(plan.hosts)) for index in plan.get_indexes(host_index)]
        return indexes[round((1 - options.fail_share) * plan.node_count) :]
    if options.fail == "coordinator":
        slot_number = await _predict_next_slot(plan, requests, honest_index)
        return [get_leader(plan.roster, compute_rotation_seed(plan.roster, slot_number), "manifest", 0)]
    return []


def plan_failures(options: argparse.Namespace, failed_nodes: list[int], closed_at: float) -> list[Pause]:
    failed_at = closed_at + options.fail_after
    return [Pause(failed_at, failed_at + options.fail_seconds, index) for index in failed_nodes]


async def _predict_next_slot(plan: ClusterPlan, requests: NodeRequests, index: int) -> int:
    """Return the slot that the next close starts, from the outcome of the latest session."""
    listed = (await requests.request_json(index, "GET", "/v1/sessions"))["sessions"]
    if not listed:
        return 0
    _, outcome = await requests.request(index, "GET", f"/v1/sessions/{listed[-1]['id']}/outcome")
    return find_slot_number(plan.roster, decode_outcome(outcome).certificate.consensus_id) + 1
