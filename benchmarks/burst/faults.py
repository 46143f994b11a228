"""Which nodes pause, fail and cheat in a run. Every host derives the same choice."""

import argparse
import signal

from benchmarks.burst.pauses import Pause
from benchmarks.burst.tracing import read_next_coordinator, request_slow_coordinator
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.nodes import save_nodes
from peermean.cluster.plan import ClusterPlan
from peermean.cluster.processes import Cluster
from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers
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


def choose_failed_nodes(options: argparse.Namespace, plan: ClusterPlan) -> list[int]:
    """Return those that are known before the run. `prepare_coordinator_failure` returns the others."""
    if options.fail == "host":
        return list(plan.get_indexes(len(plan.hosts) - 1))
    if options.fail == "region":
        indexes = [index for host_index in range(len(plan.hosts)) for index in plan.get_indexes(host_index)]
        return indexes[round((1 - options.fail_share) * plan.node_count) :]
    if options.fail == "proposer":  # One proposer costs nothing, so stop both of a shard.
        shard_indexes = range(len(plan.roster.shard_assignment.shards))
        pairs = (list_proposers(plan.roster, index)[:FIRST_PROPOSER_COUNT] for index in shard_indexes)
        return next(pair for pair in pairs if min(pair) >= plan.organizer_count)
    return []


async def prepare_coordinator_failure(
    options: argparse.Namespace, plan: ClusterPlan, rendezvous: Rendezvous
) -> list[int]:
    """Call it after the admissions. Return the coordinator of the next slot, if it has to stop."""
    if options.fail == "slow-coordinator":
        request_slow_coordinator()
    if options.fail != "coordinator":
        return []
    name = read_next_coordinator(plan.get_name(0)) if options.host_index == 0 else None
    return [plan.roster.get_index((await rendezvous.gather(name))[0])]


def plan_failures(options: argparse.Namespace, failed_nodes: list[int], closed_at: float) -> list[Pause]:
    failed_at = closed_at + options.fail_after
    return [Pause(failed_at, failed_at + options.fail_seconds, index) for index in failed_nodes]
