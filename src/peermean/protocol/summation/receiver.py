"""The base class of the neighbor filter and the share collector."""

from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass

from peermean.membership.shards import Group
from peermean.protocol.summation.exchange import BatchTimer, Exchange
from peermean.protocol.summation.frames import Key, Payload, Subscription
from peermean.protocol.summation.topology import Topology

LATE_SOURCE_ROUND_TRIPS = 0.25
"""From the quorum of digests until a source without one is replaced. It may be slow, or await a repair."""


@dataclass(frozen=True)
class SessionContext:
    session_id: bytes
    """The ID of the bundle."""
    exchange: Exchange
    topology: Topology
    timer: BatchTimer
    replica_group_index: int
    """The group of each shard that computes the values, unless it lacks 6 `reporters` or fails."""
    reporters: frozenset[int]
    """The holders that the manifest lists as running. Every member has the same set."""

    def list_groups(self, key: Key) -> list[Group]:
        return self.topology.list_groups(key, self.replica_group_index, self.reporters)

    def get_replicas(self, key: Key) -> Group:
        return self.list_groups(key)[0]


class Receiver(ABC):
    """Obtains the value or the shares of `key` from peers."""

    def __init__(self, context: SessionContext, key: Key) -> None:
        self._session_id = context.session_id
        self._exchange = context.exchange
        self._timer = context.timer
        self._key = key
        self._subscriptions: dict[int, bool] = {}
        """The peers that have not answered in full, and whether each was asked for the payload."""
        self._verdict_revision = -1

    @abstractmethod
    def add_digest(self, peer: int, digest: bytes) -> None:
        """The caller has checked the length of `digest`."""

    @abstractmethod
    def add_payload(self, peer: int, payload: Payload) -> None: ...

    @abstractmethod
    def update_sources(self) -> None:
        """Subscribe to the first sources, or to further ones in place of those that have failed."""

    @abstractmethod
    def subscribe_to_all(self) -> None:
        """Subscribe to every remaining source, because the session has stalled."""

    def list_awaited_peers(self) -> Iterable[int]:
        return self._subscriptions.keys()

    def repeat_subscriptions(self, peers: set[int] | None = None) -> None:
        """Repeat the unanswered subscriptions to `peers`, by default to all."""
        for peer, needs_payload in self._subscriptions.items():
            if peers is None or peer in peers:
                self._subscribe_to_peer(peer, needs_payload)

    def _subscribe_to_peer(self, peer: int, needs_payload: bool) -> None:
        self._subscriptions[peer] = needs_payload
        subscription = Subscription(self._session_id, self._key, needs_payload)
        self._exchange.send_subscription(peer, subscription, self._timer)

    def _have_verdicts_changed(self) -> bool:
        """Return whether a peer may have failed, or become unusable, since the previous call."""
        revision, self._verdict_revision = self._verdict_revision, self._exchange.verdict_revision
        return revision != self._verdict_revision

    def _is_uploading(self, peer: int) -> bool:
        """Return whether `peer` has announced payloads, behind which its digest may be waiting."""
        return self._exchange.peers[peer].pending_payload_count > 0

    def _is_usable_source(self, peer: int) -> bool:
        return not (self._exchange.peers[peer].is_payload_overdue or self._has_failed(peer))

    def _has_failed(self, peer: int) -> bool:
        return self._exchange.has_failed(peer, self._timer)
