"""At-least-once delivery: a session's frames are kept until it ends, and resent after a link loss."""

from collections import defaultdict
from collections.abc import Iterable
from typing import SupportsBytes

from peermean.protocol.core.host import Host
from peermean.protocol.liveness.failure_detector import FailureDetector

MAX_ENCODED_BYTES = 1024
"""Up to this size, a `LazyFrame` is retained in encoded form, which is smaller than its objects."""


class Outbox:
    """Frames for a peer that is down or disconnected wait here instead of filling its link."""

    def __init__(self, host: Host, failure_detector: FailureDetector) -> None:
        self._host = host
        self._failure_detector = failure_detector
        self._retained: defaultdict[type, list[tuple[SupportsBytes, tuple[int, ...]]]] = defaultdict(list)
        """Per kind, each frame with its recipients."""
        self._unsent: dict[int, list[tuple[type, SupportsBytes]]] = {}

    def send(self, peer: int, kind: type, frame: SupportsBytes) -> None:
        self.multicast((peer,), kind, frame)

    def multicast(self, peers: tuple[int, ...], kind: type, frame: SupportsBytes) -> int:
        """Send and retain `frame`, and return its encoded size."""
        data = bytes(frame)
        if len(data) <= MAX_ENCODED_BYTES:
            frame = data
        self._retained[kind].append((frame, peers))
        for peer in peers:
            if peer in self._unsent or not self._is_reachable(peer):
                self._unsent.setdefault(peer, []).append((kind, frame))
                self.flush(peer)
            else:
                self._host.send_frame(peer, data)
        return len(data)

    def send_once(self, peer: int, frame: bytes) -> None:
        """Send `frame` if `peer` is reachable, and do not keep it."""
        if self._is_reachable(peer):
            self._host.send_frame(peer, frame)

    def retain(self, peer: int, kind: type, frame: bytes) -> None:
        """Keep `frame` for a resend without sending it now."""
        self._retained[kind].append((frame, (peer,)))

    def flush(self, peer: int) -> None:
        if peer in self._unsent and self._is_reachable(peer):
            for _, frame in self._unsent.pop(peer):
                self._host.send_frame(peer, bytes(frame))

    def rewind(self, peer: int) -> None:
        """Mark every frame for `peer` as unsent."""
        retained = self._retained.items()
        self._set_unsent(
            peer, ((kind, frame) for kind, entries in retained for frame, peers in entries if peer in peers)
        )

    def withdraw(self, kind: type, peer: int | None) -> None:
        for frame, peers in self._retained.pop(kind, ()):
            if peer is not None and (others := tuple(other for other in peers if other != peer)):
                self._retained[kind].append((frame, others))
        for waiting_peer, items in list(self._unsent.items()):
            if peer in (None, waiting_peer):
                self._set_unsent(waiting_peer, (item for item in items if item[0] is not kind))

    def list_waiting_peers(self) -> list[int]:
        return list(self._unsent)

    def _is_reachable(self, peer: int) -> bool:
        state = self._failure_detector.peers.get(peer)
        return state is None or (state.is_connected and not state.is_down)

    def _set_unsent(self, peer: int, items: Iterable[tuple[type, SupportsBytes]]) -> None:
        self._unsent[peer] = list(items)
        if not self._unsent[peer]:
            del self._unsent[peer]
