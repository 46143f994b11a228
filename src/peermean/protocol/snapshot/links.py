"""Opens the links of a close in advance. A handshake takes two round trips, and a close would need two."""

import math

from peermean.protocol.services import Services
from peermean.protocol.snapshot.reporter import FIRST_PROPOSER_COUNT, list_proposers

REFRESH_SECONDS = 50.0
"""Below half of the time after which the transport closes an idle link."""


class ProposerLinks:
    """Those from a holder to its shard's first proposers, and from these to the coordinator."""

    def __init__(self, services: Services) -> None:
        self.proposed_shard_indexes: set[int] = set()
        """The shards of which this member is a first proposer."""
        self._services = services
        self._proposers: set[int] = set()
        for shard_index, shard in enumerate(services.roster.shard_assignment.shards):
            if services.own_index in shard.share_indexes:
                proposers = list_proposers(services.roster, shard_index)[:FIRST_PROPOSER_COUNT]
                self._proposers.update(proposers)
                if services.own_index in proposers:
                    self.proposed_shard_indexes.add(shard_index)
        self._coordinator: int | None = None
        self._refresh_at_seconds = -math.inf

    def open_links(self, coordinator: int | None) -> None:
        """Call it in each round while a session is admitted."""
        services, peers = self._services, set[int]()
        if (now_seconds := services.host.get_monotonic_seconds()) >= self._refresh_at_seconds:
            self._refresh_at_seconds, self._coordinator = now_seconds + REFRESH_SECONDS, None
            peers.update(self._proposers)
        if self.proposed_shard_indexes and coordinator is not None and coordinator != self._coordinator:
            self._coordinator = coordinator
            peers.add(coordinator)
        for peer in filter(services.can_reach, sorted(peers - {services.own_index})):
            services.failure_detector.watch_peer(peer)
