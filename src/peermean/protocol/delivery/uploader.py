"""Serves announcements, outcomes, decisions and histories, which can exceed a frame and take minutes to send.

A request is queued once, and its reply is built only when the previous one of its *channel*, the peer and the
kind of request, has left. A large reply leaves in chunks, each after the receiver has acknowledged the last.
So it never queues ahead of a session's frames, and a peer that does not read holds one reply per channel.

The answer to every request ends with a `ReplyChunk` that completes it, or that is empty; see `downloader`.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.protocol.core.frames import (
    BulkRequest,
    ChunkAcknowledgement,
    OutcomeRequest,
    ReplyChunk,
    encode,
)
from peermean.protocol.core.host import Host
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.liveness.clock import Clock

MIN_CHUNK_BYTES = 2**14
"""The size of a chunk while a slot is being decided. A reply of at most this size is sent whole."""
INITIAL_CHUNK_BYTES, MAX_CHUNK_BYTES = 2**16, 2**20
MAX_DELAY_RATIO = 1.25
"""Chunks double while their acknowledgements take at most this multiple of the channel's shortest."""
MAX_REQUEST_BYTES = 128
MAX_QUEUED_REQUESTS = 1024
"""Per channel."""
MAX_NON_NEIGHBOR_BYTES = 32 * 2**20
"""While the replies to other members than neighbors have this size together, no further one starts."""
BUILT_BYTES_PER_SECOND = 16 * 2**20
BUILD_BURST_SECONDS = 1.0
"""The rate limit per peer. A request is small, and the peer can abandon its reply."""
TRANSFER_TIMEOUT_SECONDS = 30 * IDLE_ROUND_SECONDS
"""Both ends forget the requests of a channel that has carried nothing for this long."""

ChannelKey = tuple[int, type, bool]
BuildReply = Callable[[], object]
"""Returns the reply frame, or None if there is none."""


def is_decision_request(request: BulkRequest) -> bool:
    return isinstance(request, OutcomeRequest) and len(request.result_id) == CONSENSUS_ID_SIZE


def get_channel_key(peer: int, request: BulkRequest) -> ChannelKey:
    """Decisions have their own channel, because the head slot waits for them."""
    return peer, type(request), is_decision_request(request)


@dataclass
class _Upload:
    request: BulkRequest
    data: bytes
    sent_size: int = 0
    chunk_size: int = 0
    sent_at_seconds: float = 0.0


@dataclass
class _Channel:
    queue: dict[BulkRequest, BuildReply] = field(default_factory=dict)
    upload: _Upload | None = None
    is_throttled: bool = False
    chunk_size: int = INITIAL_CHUNK_BYTES
    min_delay_seconds: float = math.inf

    def adapt_chunk_size(self, upload: _Upload, now_seconds: float) -> None:
        """Fill a long round trip, but build no queue on a slow uplink."""
        delay_seconds = now_seconds - upload.sent_at_seconds
        self.min_delay_seconds = min(self.min_delay_seconds, delay_seconds)
        if delay_seconds > MAX_DELAY_RATIO * self.min_delay_seconds:
            self.chunk_size = max(self.chunk_size // 2, INITIAL_CHUNK_BYTES)
        elif upload.chunk_size == self.chunk_size:
            self.chunk_size = min(2 * self.chunk_size, MAX_CHUNK_BYTES)


class Uploader:
    def __init__(
        self, host: Host, clock: Clock, neighbors: tuple[int, ...], is_slot_active: Callable[[], bool]
    ) -> None:
        self._host = host
        self._clock = clock
        self._neighbors = neighbors
        self._is_slot_active = is_slot_active
        self._channels: dict[ChannelKey, _Channel] = {}
        self._refill_times: defaultdict[int, float] = defaultdict(float)
        """Per peer, the monotonic time at which its quota is whole again."""

    def queue_reply(
        self, peer: int, request: BulkRequest, build_reply: BuildReply, awaits_commit: bool = False
    ) -> None:
        """With `awaits_commit`, call `build_reply` only once the writes so far are durable."""
        if len(encode(request)) > MAX_REQUEST_BYTES:
            raise ProtocolViolationError(f"the request has more than {MAX_REQUEST_BYTES} bytes")
        if awaits_commit:
            self._host.call_when_durable(partial(self.queue_reply, peer, request, build_reply))
            return
        key = get_channel_key(peer, request)
        channel = self._channels.setdefault(key, _Channel())
        if channel.upload is not None and channel.upload.request == request:
            channel.upload = None  # A peer repeats a request only after it has dropped the chunks.
        if request in channel.queue or len(channel.queue) < MAX_QUEUED_REQUESTS:
            channel.queue[request] = build_reply
            self._serve_channel(key, channel)
        else:
            self._send_end(peer, request)

    def charge_peer(self, peer: int, byte_count: int) -> None:
        start_seconds = max(self._refill_times[peer], self._host.get_monotonic_seconds())
        self._refill_times[peer] = start_seconds + byte_count / BUILT_BYTES_PER_SECOND

    def handle_acknowledgement(self, peer: int, frame: ChunkAcknowledgement) -> None:
        key = get_channel_key(peer, frame.request)
        channel = self._channels.get(key)
        upload = channel.upload if channel else None
        if channel is None or upload is None or upload.request != frame.request:
            return
        if frame.received_size == upload.sent_size:
            channel.adapt_chunk_size(upload, self._clock.get_seconds())
        if frame.received_size in (None, len(upload.data)):
            channel.upload = None
            self._serve_channel(key, channel)
        elif frame.received_size == upload.sent_size:
            self._send_chunk(peer, upload)

    def handle_link_loss(self, peer: int) -> None:
        for key in [key for key in self._channels if key[0] == peer]:
            self._drop_channel(key)

    def handle_round(self) -> None:
        cutoff_seconds = self._clock.get_seconds() - TRANSFER_TIMEOUT_SECONDS
        for key, channel in list(self._channels.items()):
            if channel.upload is not None and channel.upload.sent_at_seconds < cutoff_seconds:
                self._drop_channel(key)

    def _drop_channel(self, key: ChannelKey) -> None:
        channel = self._channels.pop(key)
        for request in (*([channel.upload.request] if channel.upload else ()), *channel.queue):
            self._send_end(key[0], request)

    def _serve_channel(self, key: ChannelKey, channel: _Channel) -> None:
        peer = key[0]
        while channel.queue and channel.upload is None and not channel.is_throttled:
            delay_seconds = self._refill_times[peer] - self._host.get_monotonic_seconds()
            if delay_seconds > BUILD_BURST_SECONDS:
                channel.is_throttled = True
                self._host.call_later(
                    delay_seconds - BUILD_BURST_SECONDS / 2, partial(self._end_throttle, key)
                )
            else:
                request = next(iter(channel.queue))
                channel.upload = self._start_reply(peer, request, channel.queue.pop(request))
        if not channel.queue and channel.upload is None:
            del self._channels[key]

    def _end_throttle(self, key: ChannelKey) -> None:
        if channel := self._channels.get(key):
            channel.is_throttled = False
            self._serve_channel(key, channel)

    def _start_reply(self, peer: int, request: BulkRequest, build_reply: BuildReply) -> _Upload | None:
        reply = build_reply()
        data = b"" if reply is None else encode(reply)
        self.charge_peer(peer, len(data))
        if len(data) > MIN_CHUNK_BYTES and (peer in self._neighbors or self._has_non_neighbor_capacity()):
            # Neighbors tend to fetch the same reply at the same time, so they share one copy.
            uploads = filter(None, (channel.upload for channel in self._channels.values()))
            upload = _Upload(request, next((item.data for item in uploads if item.data == data), data))
            self._send_chunk(peer, upload)
            return upload
        if 0 < len(data) <= MIN_CHUNK_BYTES:
            self._host.send_frame(peer, data)
        self._send_end(peer, request)
        return None

    def _has_non_neighbor_capacity(self) -> bool:
        uploads = (item.upload for key, item in self._channels.items() if key[0] not in self._neighbors)
        return sum(len(upload.data) for upload in uploads if upload) < MAX_NON_NEIGHBOR_BYTES

    def _send_chunk(self, peer: int, upload: _Upload) -> None:
        offset = upload.sent_size
        channel = self._channels[get_channel_key(peer, upload.request)]
        chunk = upload.data[
            offset : offset + (MIN_CHUNK_BYTES if self._is_slot_active() else channel.chunk_size)
        ]
        upload.chunk_size = len(chunk)
        upload.sent_size, upload.sent_at_seconds = offset + len(chunk), self._clock.get_seconds()
        self._host.send_frame(peer, encode(ReplyChunk(upload.request, len(upload.data), offset, chunk)))

    def _send_end(self, peer: int, request: BulkRequest) -> None:
        self._host.send_frame(peer, encode(ReplyChunk(request, 0, 0, b"")))
