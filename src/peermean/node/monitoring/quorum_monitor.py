"""Finds out whether enough nodes run to acknowledge this member's inputs. Only a warning depends on it.

It asks the holders only while a neighbor is down. With 30% of the nodes off, that is so for 19 of 20 nodes.
"""

import asyncio
import time
from collections.abc import Collection

from peermean.crypto.sharing.parameters import READ_QUORUM, WRITE_QUORUM
from peermean.membership.roster import Roster
from peermean.node.monitoring.clock_monitor import POLL_INTERVAL_SECONDS, RETRY_INTERVAL_SECONDS, ClockMonitor
from peermean.node.runtime.engines import EngineGroup

MAX_LISTED_NAME_COUNT = 10


class QuorumMonitor:
    def __init__(self, engines: EngineGroup, clock: ClockMonitor) -> None:
        self.warning: str | None = None
        self._engines = engines
        self._clock = clock

    async def run(self) -> None:
        """Poll after each change of the neighbors that are down, and then at intervals, until cancelled."""
        polled_neighbors: list[int] = []
        due_at_seconds = 0.0
        while True:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            current = self._engines.current
            neighbors = current.engine.services.failure_detector.list_down_neighbors() if current else []
            if current is None or not neighbors:
                self.warning, polled_neighbors = None, []
            elif self.warning or neighbors != polled_neighbors or time.monotonic() > due_at_seconds:
                polled_neighbors, due_at_seconds = neighbors, time.monotonic() + POLL_INTERVAL_SECONDS
                self.warning = await self._poll_holders(current.roster)

    async def _poll_holders(self, roster: Roster) -> str | None:
        own_index = roster.get_index(self._engines.own_name)
        placement, shards = roster.placements[own_index], roster.shard_assignment.shards
        quorums = (
            (shards[placement.home_shard_index], WRITE_QUORUM),
            (shards[placement.mask_shard_index], READ_QUORUM),
        )
        holders = {holder for shard, _ in quorums for holder in shard.share_indexes}
        # Two outbound-only members have no link, so each takes the other for running.
        silent_holders: Collection[int] = [
            holder
            for holder in sorted(holders - {own_index})
            if roster.members[holder].address or roster.members[own_index].address
        ]
        for _ in range(2):  # One missing answer can be due to load.
            names = [roster.members[holder].name for holder in silent_holders]
            responses = await asyncio.gather(*map(self._clock.request_status, names))
            silent_holders = [
                key for key, item in zip(silent_holders, responses, strict=True) if item is None
            ]
            if all(
                shard.count_share_indexes(shard.share_indexes.keys() - silent_holders) >= quorum
                for shard, quorum in quorums
            ):
                return None
        names = [roster.members[holder].name for holder in silent_holders]
        return (
            "too many nodes are off or unreachable, so this member's inputs cannot be acknowledged: "
            f"{len(names)} of the {len(holders)} nodes that store them do not answer, such as "
            + ", ".join(names[:MAX_LISTED_NAME_COUNT])
        )
