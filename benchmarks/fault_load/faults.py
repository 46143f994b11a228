"""Faults on the node processes of this host."""

import asyncio
import contextlib
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Collection

from peermean.errors import UnavailableError
from peermean.roster import FAULT_BOUND
from peermean.testing.cluster import Cluster
from peermean.testing.cluster_plan import ClusterPlan
from peermean.testing.history import History

FAULT_KINDS = ("pause", "pause half", "kill", "kill all", "empty disk", "old disk")
DURATION_RANGE_SECONDS = (0.5, 8.0)
GAP_RANGE_SECONDS = (1.0, 8.0)
EXIT_POLL_SECONDS = 0.02


def launch_nodes(cluster: Cluster) -> None:
    """Start the dead nodes without waiting until they are ready, since their neighbors may be down."""
    with contextlib.suppress(UnavailableError):
        cluster.start(timeout_seconds=0)
    if dead_names := [node.name for node in cluster.nodes if node.get_running_pid() is None]:
        raise UnavailableError(f"{', '.join(dead_names)} did not start; see the logs in {cluster.directory}")


def select_damaged_members(plan: ClusterPlan, generator: random.Random) -> list[int]:
    """Return members that, together with the cheaters, are at most F in each neighborhood."""
    neighbors, faulty = plan.roster.neighbors, set(plan.strategies)
    for member in generator.sample(range(plan.node_count), plan.node_count):
        if all(len(faulty.intersection(neighbors[other])) < FAULT_BOUND for other in neighbors[member]):
            faulty.add(member)
    return sorted(faulty.difference(plan.strategies))


class ProcessFaults:
    """Applies one fault at a time, and cycles through the kinds in a random order."""

    def __init__(self, plan: ClusterPlan, cluster: Cluster, history: History) -> None:
        self.counters: Counter[str] = Counter()
        self._cluster = cluster
        self._history = history
        self._random = random.Random(plan.seed)
        self._members = range(plan.node_count)
        self._damaged_members = select_damaged_members(plan, self._random)

    async def apply_until(self, end_seconds: float) -> None:
        kinds: list[str] = []
        while time.monotonic() < end_seconds:
            kinds = kinds or self._random.sample(FAULT_KINDS, len(FAULT_KINDS))
            await asyncio.sleep(self._random.uniform(*GAP_RANGE_SECONDS))
            self.counters[kinds[-1]] += 1
            await self._apply_fault(kinds.pop())

    async def _apply_fault(self, kind: str) -> None:
        generator, members = self._random, self._members
        if kind in ("pause", "pause half"):
            paused = generator.sample(members, len(members) // (10 if kind == "pause" else 2))
            self._send_signal(paused, signal.SIGSTOP)
            await self._wait_for_fault_end()
            self._send_signal(paused, signal.SIGCONT)
            return
        if kind in ("kill", "kill all"):
            await self._kill_nodes(generator.sample(members, len(members) // (5 if kind == "kill" else 1)))
        else:
            damaged = generator.sample(self._damaged_members, (len(self._damaged_members) + 1) // 2)
            await self._replace_disks(damaged, is_empty=kind == "empty disk")
        await asyncio.to_thread(launch_nodes, self._cluster)

    async def _replace_disks(self, members: list[int], is_empty: bool) -> None:
        directories = [self._cluster.nodes[member].state_directory for member in members]
        if not is_empty:
            self._send_signal(members, signal.SIGSTOP)
            await asyncio.sleep(10 * EXIT_POLL_SECONDS)  # A write in progress ends before the copy.
            for directory in directories:
                await asyncio.to_thread(shutil.copytree, directory, f"{directory}.old")
            self._send_signal(members, signal.SIGCONT)
            await self._wait_for_fault_end()
        await self._kill_nodes(members)
        for member, directory in zip(members, directories, strict=True):
            self._history.record_disk_loss(member)
            shutil.rmtree(directory)
            if not is_empty:
                shutil.move(f"{directory}.old", directory)

    async def _kill_nodes(self, members: Collection[int]) -> None:
        self._send_signal(members, signal.SIGKILL)
        await self._wait_for_fault_end()
        while any(self._cluster.nodes[member].get_running_pid() for member in members):
            await asyncio.sleep(EXIT_POLL_SECONDS)

    async def _wait_for_fault_end(self) -> None:
        await asyncio.sleep(self._random.uniform(*DURATION_RANGE_SECONDS))

    def _send_signal(self, members: Collection[int], signal_number: int) -> None:
        for member in members:
            self._cluster.nodes[member].send_signal(signal_number)
