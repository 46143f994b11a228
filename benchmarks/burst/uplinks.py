"""The uplink of each member in a run, and what it has carried."""

import argparse
import asyncio
import math
import random
import time
from typing import Any

import numpy as np

from benchmarks.links.network import EmulatedNetwork, Uplink
from peermean.membership.roster import Roster

SAMPLE_SECONDS = 0.1


def has_link_conditions(run: argparse.Namespace) -> bool:
    return bool(run.uplink_mbit or run.round_trip_ms[1] or run.slow_share)


def choose_slow_members(run: argparse.Namespace, member_count: int) -> set[int]:
    """Return that share of the nodes and of the light members, without organizers. Every host agrees."""
    generator, slow_members = random.Random(f"slow uplinks {run.seed}"), set()
    for group, excluded_count in ((range(run.nodes), run.organizers), (range(run.nodes, member_count), 0)):
        candidates = group[excluded_count:]
        slow_members.update(
            generator.sample(candidates, min(round(run.slow_share * len(group)), len(candidates)))
        )
    return slow_members


def plan_uplinks(run: argparse.Namespace, member_count: int) -> list[Uplink]:
    generator, slow_members = random.Random(f"uplinks {run.seed}"), choose_slow_members(run, member_count)
    uplinks = []
    for member in range(member_count):
        slow_megabits = generator.uniform(*run.slow_uplink_mbit)
        megabits = slow_megabits if member in slow_members else run.uplink_mbit or math.inf
        uplinks.append(Uplink(megabits, generator.uniform(*run.round_trip_ms), run.router_queue_ms))
    return uplinks


class RunUplinks:
    """Without a `network`, the run's options only describe the hosts' own network."""

    def __init__(self, run: argparse.Namespace, network: EmulatedNetwork | None) -> None:
        member_count = len(network.namespace_paths) if network else run.nodes
        self._uplinks = plan_uplinks(run, member_count)
        self._slow_members = choose_slow_members(run, member_count)
        self._node_count = run.nodes
        self._network = network
        self._sample_times: list[float] = []
        self._busy_samples: list[np.ndarray] = []
        if network:
            self._first_counters = network.read_counters()

    async def sample_uplinks(self) -> None:
        while self._network:
            self._sample_times.append(time.time())
            self._busy_samples.append(
                self._network.read_counters()["busy_seconds"][: self._node_count].copy()
            )
            await asyncio.sleep(SAMPLE_SECONDS)

    def compute_busy_seconds(self, index: int, times: np.ndarray, frame_bytes: np.ndarray) -> np.ndarray:
        """Return for how long a node's uplink had been busy at each of the Unix `times`.

        Without a router to ask, it follows from the total `frame_bytes` that the node had sent by then.
        """
        if self._network:
            return np.interp(times, self._sample_times, [sample[index] for sample in self._busy_samples])
        required_seconds = 8e-6 * frame_bytes / self._uplinks[index].megabits
        return times + np.minimum.accumulate(required_seconds - times)

    def describe_link(self, index: int, roster: Roster) -> dict[str, Any]:
        features = {"slow": index in self._slow_members, "outbound-only": not roster.members[index].address}
        megabits = self._uplinks[index].megabits
        return {
            "link_class": " and ".join(filter(features.get, features)) or "regular",
            "uplink_mbit": round(megabits, 1) if megabits < math.inf else None,
        }

    def describe_routers(self) -> dict[str, Any] | None:
        if not self._network:
            return None
        counters = self._network.read_counters()
        totals = {
            name: float((values - self._first_counters[name]).sum()) for name, values in counters.items()
        }
        packet_count = max(totals["sent_packets"], 1)
        return {
            "megabytes": round(totals["sent_bytes"] / 1e6),
            "dropped_share": round(totals["dropped_packets"] / (packet_count + totals["dropped_packets"]), 4),
            "mean_queue_ms": round(1000 * totals["queued_seconds"] / packet_count, 1),
            "mean_emulation_error_ms": round(1000 * totals["late_seconds"] / packet_count, 2),
        }
