"""A schedule that keeps a fixed number of nodes paused, which every host derives from the same seed."""

import asyncio
import heapq
import random
import signal
import time
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from peermean.cluster.nodes import ClusterNode

PAUSE_RANGE_SECONDS = (5.0, 30.0)


class Pause(NamedTuple):
    start: float
    end: float
    node: int


def plan_pauses(
    candidates: Collection[int], paused_count: int, start: float, duration_seconds: float, seed: str
) -> list[Pause]:
    """Each pause is followed at once by that of another node. The first ones are already partly over."""
    generator = random.Random(seed)
    available = sorted(candidates)
    pauses = []
    resumptions: list[tuple[float, int]] = []

    def add_pause(pause_start: float, length_seconds: float) -> None:
        node = available.pop(generator.randrange(len(available)))
        pauses.append(Pause(pause_start, pause_start + length_seconds, node))
        heapq.heappush(resumptions, (pause_start + length_seconds, node))

    for _ in range(paused_count):
        add_pause(start, generator.uniform(*PAUSE_RANGE_SECONDS) * generator.random())
    while resumptions and resumptions[0][0] < start + duration_seconds:
        end, node = heapq.heappop(resumptions)
        add_pause(end, generator.uniform(*PAUSE_RANGE_SECONDS))
        available.append(node)
    return pauses


async def apply_pauses(pauses: list[Pause], nodes: Mapping[int, ClusterNode], depths: Counter[int]) -> None:
    """Signal the local `nodes` on schedule. Cancelling resumes all of them.

    Concurrent schedules share `depths`, the number of current pauses per node.
    """
    events = sorted(
        (unix_seconds, change, pause.node)
        for pause in pauses
        for unix_seconds, change in ((pause.start, 1), (pause.end, -1))
        if pause.node in nodes
    )
    try:
        for unix_seconds, change, index in events:
            await asyncio.sleep(unix_seconds - time.time())
            depths[index] += change
            nodes[index].send_signal(signal.SIGSTOP if depths[index] else signal.SIGCONT)
        await asyncio.Future()
    finally:
        for node in nodes.values():
            node.send_signal(signal.SIGCONT)


def find_paused_nodes(pauses: list[Pause], start: float, end: float) -> set[int]:
    return {pause.node for pause in pauses if pause.start <= end and pause.end >= start}
