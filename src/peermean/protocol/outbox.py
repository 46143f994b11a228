"""At-least-once delivery: a session's frames are kept until it ends, and resent after a link loss."""

from collections import defaultdict
from dataclasses import dataclass, field

from peermean.protocol.clock import LogicalClock
from peermean.protocol.host import Host


@dataclass(slots=True)
class _PeerQueue:
    frames: list[tuple[type, bytes]] = field(default_factory=list)
    sent_count: int = 0


class Outbox:
    """Frames for a peer that is down or disconnected wait here instead of filling its link."""

    def __init__(self, host: Host, clock: LogicalClock) -> None:
        self._host = host
        self._clock = clock
        self._queues: defaultdict[int, _PeerQueue] = defaultdict(_PeerQueue)

    def send(self, peer: int, kind: type, frame: bytes) -> None:
        self._queues[peer].frames.append((kind, frame))
        self.flush(peer)

    def retain(self, peer: int, kind: type, frame: bytes) -> None:
        """Keep `frame` for a resend without sending it now."""
        queue = self._queues[peer]
        queue.frames.insert(queue.sent_count, (kind, frame))
        queue.sent_count += 1

    def flush(self, peer: int) -> None:
        queue = self._queues.get(peer)
        state = self._clock.peers.get(peer)
        if queue is None or (state is not None and (state.is_down or not state.is_connected)):
            return
        for _, frame in queue.frames[queue.sent_count :]:
            self._host.send_frame(peer, frame)
        queue.sent_count = len(queue.frames)

    def rewind(self, peer: int) -> bool:
        """Mark every frame for `peer` as unsent, and return whether there is any."""
        queue = self._queues.get(peer)
        if queue is None:
            return False
        queue.sent_count = 0
        return bool(queue.frames)

    def withdraw(self, kind: type, peer: int | None) -> None:
        for queue_peer, queue in self._queues.items():
            if peer is None or queue_peer == peer:
                queue.sent_count -= sum(item[0] is kind for item in queue.frames[: queue.sent_count])
                queue.frames = [item for item in queue.frames if item[0] is not kind]

    def list_waiting_peers(self) -> list[int]:
        return [peer for peer, queue in self._queues.items() if queue.sent_count < len(queue.frames)]
