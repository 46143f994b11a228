"""What all components and slots of one engine share."""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import BackgroundMixin, BaseFrame, encode
from peermean.protocol.core.host import BackgroundFrame, Host
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.delivery.fragments import MAX_LINK_FRAGMENT_BYTES, split_frame
from peermean.protocol.delivery.receipts import DeliveryTracker
from peermean.protocol.delivery.relay import Relay
from peermean.protocol.delivery.tunnel import Tunnel
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.liveness.clock import Clock
from peermean.protocol.liveness.failure_detector import FailureDetector
from peermean.protocol.liveness.rollback_detector import RollbackDetector
from peermean.protocol.liveness.vote_witnesses import VoteWitnesses

MAX_OBSERVATIONS = 64
MAX_QUEUED_DELAYS = 256


@dataclass(frozen=True)
class Services:
    """The roster, the host and the liveness services, and the sending of a component's frames."""

    roster: Roster
    identity: Identity
    host: Host
    clock: Clock
    failure_detector: FailureDetector
    job_queue: JobQueue
    relay: Relay
    tunnel: Tunnel
    rollback_detector: RollbackDetector
    vote_witnesses: VoteWitnesses
    counters: Counter[str]
    queue_own_frame: Callable[[BaseFrame], None]
    lineage: Lineage
    observation_listeners: list[Callable[[int, str], None]] = field(default_factory=list)
    delays: deque[tuple[int, str]] = field(default_factory=lambda: deque(maxlen=MAX_QUEUED_DELAYS))
    """Each member that was slow while it seemed to run, with its role. The host drains it for the owner."""

    @cached_property
    def own_index(self) -> int:
        return self.roster.get_any_index(self.identity.name)

    @cached_property
    def delivery_tracker(self) -> DeliveryTracker:
        return DeliveryTracker(self.clock, self.send_frame)

    @property
    def neighbors(self) -> tuple[int, ...]:
        return self.roster.neighbors[self.own_index]

    def can_reach(self, peer: int) -> bool:
        """Return False if `peer` needs the slower tunnel: it is light, or both ends are outbound-only."""
        if self.roster.is_light(peer):
            return False
        return (
            peer == self.own_index or self.tunnel.has_address(peer) or self.tunnel.has_address(self.own_index)
        )

    def record_observation(self, member: int, description: str) -> None:
        """Note what no honest `member` does, even a slow or restored one. Only the owner sees it."""
        for listener in self.observation_listeners:
            listener(member, description)

    def send_frame(self, peer: int, frame: BaseFrame) -> None:
        self.multicast_frame((peer,), frame)

    def multicast_frame(self, peers: Iterable[int], frame: BaseFrame) -> None:
        """Send a component's `frame` once to each peer. This member gets it in a later job."""
        data, counter_name = b"", f"bytes_{type(frame).__name__.removeprefix('Background')}"
        for peer in peers:
            if peer == self.own_index:
                self.queue_own_frame(frame)
                continue
            data = data or encode(frame)
            self.counters[counter_name] += len(data)
            if not self.can_reach(peer):
                self.tunnel.send_frame(peer, data)
            elif len(data) <= MAX_LINK_FRAGMENT_BYTES:
                is_background = isinstance(frame, BackgroundMixin)
                self.host.send_frame(peer, BackgroundFrame(data) if is_background else data)
            else:
                for fragment in split_frame(data, MAX_LINK_FRAGMENT_BYTES):
                    self.host.send_frame(peer, fragment)
