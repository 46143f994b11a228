"""At-least-once delivery: an instance's frames are kept until it ends, and resent after a link loss.

An instance whose views continue without a decision calls `start_generation`, and keeps only two generations.
"""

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
        self._retained: list[tuple[SupportsBytes, tuple[int, ...]]] = []
        """Each frame with its recipients."""
        self._old_frame_count = 0
        """The length of the prefix of `_retained` that precedes the current generation."""
        self._unsent: dict[int, list[SupportsBytes]] = {}

    def send(self, peer: int, frame: SupportsBytes) -> None:
        self.multicast((peer,), frame)

    def multicast(self, peers: tuple[int, ...], frame: SupportsBytes) -> int:
        """Send and retain `frame`, and return its encoded size."""
        data = bytes(frame)
        if len(data) <= MAX_ENCODED_BYTES:
            frame = data
        self._retained.append((frame, peers))
        for peer in peers:
            if peer in self._unsent or not self._is_reachable(peer):
                self._unsent.setdefault(peer, []).append(frame)
                self.flush(peer)
            else:
                self._host.send_frame(peer, data)
        return len(data)

    def send_once(self, peer: int, frame: bytes) -> None:
        """Send `frame` if `peer` is reachable, and do not keep it."""
        if self._is_reachable(peer):
            self._host.send_frame(peer, frame)

    def retain(self, peer: int, frame: bytes) -> None:
        """Keep `frame` for a resend without sending it now."""
        self._retained.append((frame, (peer,)))

    def flush(self, peer: int) -> None:
        if peer in self._unsent and self._is_reachable(peer):
            for frame in self._unsent.pop(peer):
                self._host.send_frame(peer, bytes(frame))

    def rewind(self, peer: int) -> None:
        """Mark every frame for `peer` as unsent."""
        if frames := [frame for frame, peers in self._retained if peer in peers]:
            self._unsent[peer] = frames

    def start_generation(self) -> None:
        """Discard the frames from before the previous call, also the unsent ones."""
        del self._retained[: self._old_frame_count]
        self._old_frame_count = len(self._retained)
        retained_ids = {id(frame) for frame, _ in self._retained}
        self._unsent = {
            peer: remaining_frames
            for peer, frames in self._unsent.items()
            if (remaining_frames := [frame for frame in frames if id(frame) in retained_ids])
        }

    def list_waiting_peers(self) -> list[int]:
        return list(self._unsent)

    def _is_reachable(self, peer: int) -> bool:
        state = self._failure_detector.peers.get(peer)
        return state is None or (state.is_connected and not state.is_down)
