"""The splitting of a frame that is too large for a link or a tunnel, and its bounded reassembly."""

from collections.abc import Callable

from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.frames import BaseFrame, encode

MAX_LINK_FRAGMENT_BYTES = 15 * 2**20
"""A link carries frames of up to 16 MiB."""
MAX_ASSEMBLED_BYTES = 30 * 2**20
"""The fragments of one frame must fit a link's queue."""
MAX_BUFFERED_BYTES = 4 * MAX_ASSEMBLED_BYTES
"""Of all peers together. Above it, the oldest incomplete frame is lost."""


class Fragment(BaseFrame, tag=152, frozen=True):
    total_size: int
    offset: int
    data: bytes


def split_frame(data: bytes, max_size: int) -> list[bytes]:
    """Return `data` itself if it fits, and otherwise encoded fragments with `max_size` bytes of it each."""
    if len(data) <= max_size:
        return [data]
    if len(data) > MAX_ASSEMBLED_BYTES:
        raise ValueError(f"the frame has {len(data)} bytes, more than MAX_ASSEMBLED_BYTES")
    offsets = range(0, len(data), max_size)
    return [encode(Fragment(len(data), offset, data[offset : offset + max_size])) for offset in offsets]


class Reassembler:
    """Keeps one incomplete frame per peer. `on_loss` is called with a peer whose frame it has evicted."""

    def __init__(self, on_loss: Callable[[int], None]) -> None:
        self._on_loss = on_loss
        self._buffers: dict[int, bytearray] = {}
        """The oldest comes first."""

    @property
    def buffered_bytes(self) -> int:
        return sum(map(len, self._buffers.values()))

    def add_fragment(self, peer: int, fragment: Fragment) -> bytes | None:
        """Return the frame that `fragment` completes. One that follows a reported loss is ignored."""
        if fragment.total_size > MAX_ASSEMBLED_BYTES:
            raise ProtocolViolationError(
                f"a frame has {fragment.total_size} bytes, more than the limit of {MAX_ASSEMBLED_BYTES}"
            )
        if fragment.offset + len(fragment.data) > fragment.total_size:
            raise ProtocolViolationError("a fragment ends after the total_size of its frame")
        if fragment.offset == 0:
            self.discard_fragments(peer)
            self._buffers[peer] = bytearray()
        buffer = self._buffers.get(peer)
        if buffer is None or len(buffer) != fragment.offset:
            return None
        buffer += fragment.data
        if len(buffer) == fragment.total_size:
            return bytes(self._buffers.pop(peer))
        while self.buffered_bytes > MAX_BUFFERED_BYTES:
            oldest_peer = next(iter(self._buffers))
            self.discard_fragments(oldest_peer)
            self._on_loss(oldest_peer)
        return None

    def discard_fragments(self, peer: int) -> None:
        self._buffers.pop(peer, None)
