"""Sends the requests that `uploader` answers, and joins the chunks of their replies.

A caller may repeat `send_request` as often as it likes, with any source. A peer is not asked again before its
answer has ended, and no other peer is asked while the request *is served*: while chunks arrive from a source.

A cheater could send chunks forever. So a source serves a request for a limited time, after which another is
asked too, until F + 1 are sending. That time doubles as the reply nears its end, because another source would
restart it. It halves whenever a source was awaited in vain.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import (
    BulkRequest,
    ChunkAcknowledgement,
    Frame,
    ReplyChunk,
    decode_frame,
    encode,
)
from peermean.protocol.core.host import Host
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import (
    MAX_LAG_SECONDS,
    MIN_UPLINK_BYTES_PER_SECOND,
    OUTAGE_SECONDS,
    PROPAGATION_SECONDS,
    STALL_ROUND_TRIPS,
)
from peermean.protocol.delivery.uploader import (
    MAX_QUEUED_REQUESTS,
    MAX_REQUEST_BYTES,
    MIN_CHUNK_BYTES,
    TRANSFER_TIMEOUT_SECONDS,
    ChannelKey,
    get_channel_key,
    is_decision_request,
)
from peermean.protocol.liveness.clock import Clock
from peermean.statistics.validation import MAX_ENCODED_SPEC_BYTES

MAX_REPLY_BYTES = MAX_ENCODED_SPEC_BYTES + 64 * 2**20
"""An outcome adds its sums and its history to the specification."""
MAX_BUFFERED_BYTES = MAX_REPLY_BYTES + 64 * 2**20
"""Of all incomplete replies. Above it, the largest is dropped."""
SOLE_SOURCE_SECONDS = 2 * MAX_LAG_SECONDS
"""For a decision, it is PROPAGATION_SECONDS."""
STALL_UPLOAD_COUNT = 2
"""Another source restarts the reply, so a gap between chunks may also last this many of its upload times."""


@dataclass
class _Download:
    started_at_seconds: float
    """The time of the request, and then of the first chunk."""
    has_started: bool = False
    received_share: float = 0.0
    data: bytearray = field(default_factory=bytearray)


@dataclass
class _Channel:
    downloads: dict[BulkRequest, _Download] = field(default_factory=dict)
    chunk_at_seconds: float = 0.0
    stalls_at_round_trips: float = 0.0
    awaited_request: BulkRequest | None = None
    """The latest request for which this channel has kept another source from being asked."""
    failure_count: int = 0
    failed_at_seconds: float = 0.0


class Downloader:
    """Calls `on_reply` with the sender and the frame of each reply that has arrived in chunks."""

    def __init__(self, host: Host, clock: Clock, on_reply: Callable[[int, Frame], None]) -> None:
        self._host = host
        self._clock = clock
        self._on_reply = on_reply
        self._channels: defaultdict[ChannelKey, _Channel] = defaultdict(_Channel)
        self._sources: dict[BulkRequest, list[int]] = {}
        """Per request, the peers whose answers have not ended."""
        self._buffered_size = 0

    def send_request(self, peer: int, request: BulkRequest) -> None:
        frame, channel = encode(request), self._channels[get_channel_key(peer, request)]
        if (
            request in channel.downloads
            or len(channel.downloads) >= MAX_QUEUED_REQUESTS
            or len(frame) > MAX_REQUEST_BYTES
            or self.is_served(request)
        ):
            return
        now_seconds = self._clock.get_seconds()
        for other in self._channels.values():
            if other.awaited_request == request:
                other.awaited_request, other.failed_at_seconds = None, now_seconds
                other.failure_count += 1
        channel.downloads[request] = _Download(now_seconds)
        self._sources.setdefault(request, []).append(peer)
        self._host.send_frame(peer, frame)

    def is_served(self, request: BulkRequest, includes_queued: bool = True) -> bool:
        """With `includes_queued`, a source also serves `request` by sending the replies ahead of it."""
        round_trip_count, now_seconds = self._clock.count_round_trips(), self._clock.get_seconds()
        max_seconds = PROPAGATION_SECONDS if is_decision_request(request) else SOLE_SOURCE_SECONDS
        sender_count = 0
        for peer in self._sources.get(request, ()):
            channel = self._channels[get_channel_key(peer, request)]
            download = channel.downloads[request]
            if round_trip_count < channel.stalls_at_round_trips and (includes_queued or download.data):
                allowed_seconds = max_seconds * (1 + download.received_share) * 0.5**channel.failure_count
                if now_seconds - download.started_at_seconds < allowed_seconds:
                    channel.awaited_request = request
                    return True
                sender_count += bool(download.data)
        return sender_count > FAULT_BOUND

    def cancel_request(self, request: BulkRequest) -> None:
        """A source learns of it from the answer to its next chunk."""
        for peer in list(self._sources.get(request, ())):
            self._remove_download(peer, request)

    def handle_chunk(self, peer: int, chunk: ReplyChunk) -> None:
        request, end = chunk.request, chunk.offset + len(chunk.data)
        if end > chunk.total_size or chunk.total_size > MAX_REPLY_BYTES:
            raise ProtocolViolationError(f"a chunk ends at {end} in a reply of {chunk.total_size} bytes")
        if end < chunk.total_size and len(chunk.data) < MIN_CHUNK_BYTES:
            raise ProtocolViolationError(f"a chunk before the last has fewer than {MIN_CHUNK_BYTES} bytes")
        channel = self._channels.get(get_channel_key(peer, request))
        download = channel.downloads.get(request) if channel else None
        if download is not None and chunk.offset == 0:
            self._buffered_size -= len(download.data)
            download.data.clear()
            if not chunk.data or self.is_served(request, includes_queued=False):
                self._remove_download(peer, request)
                download = None
        if channel is None or download is None:
            if chunk.data:
                self._host.send_frame(peer, encode(ChunkAcknowledgement(request, None)))
        elif chunk.offset == len(download.data):
            self._append_chunk(peer, channel, download, chunk)

    def handle_link_loss(self, peer: int) -> None:
        for key, channel in self._channels.items():
            for request in list(channel.downloads) if key[0] == peer else ():
                self._remove_download(peer, request)

    def handle_round(self) -> None:
        now_seconds = self._clock.get_seconds()
        for key, channel in list(self._channels.items()):
            for request, download in list(channel.downloads.items()):
                active_at_seconds = max(download.started_at_seconds, channel.chunk_at_seconds)
                if now_seconds - active_at_seconds > TRANSFER_TIMEOUT_SECONDS:
                    self._remove_download(key[0], request)
            if now_seconds - channel.failed_at_seconds > OUTAGE_SECONDS:
                channel.failure_count = 0
            if not (channel.downloads or channel.failure_count or channel.awaited_request):
                del self._channels[key]

    def _append_chunk(self, peer: int, channel: _Channel, download: _Download, chunk: ReplyChunk) -> None:
        channel.chunk_at_seconds = self._clock.get_seconds()
        upload_seconds = STALL_UPLOAD_COUNT * chunk.total_size / MIN_UPLINK_BYTES_PER_SECOND
        channel.stalls_at_round_trips = (
            self._clock.count_round_trips()
            + STALL_ROUND_TRIPS
            + upload_seconds / self._clock.round_trip_seconds
        )
        if not download.has_started:
            download.started_at_seconds, download.has_started = channel.chunk_at_seconds, True
        download.data += chunk.data
        download.received_share = len(download.data) / chunk.total_size
        self._buffered_size += len(chunk.data)
        self._host.send_frame(peer, encode(ChunkAcknowledgement(chunk.request, len(download.data))))
        if len(download.data) == chunk.total_size:
            self._remove_download(peer, chunk.request)
            self._on_reply(peer, decode_frame(cast(bytes, download.data)))
        elif self._buffered_size > MAX_BUFFERED_BYTES:
            self._remove_largest_download()

    def _remove_largest_download(self) -> None:
        sizes = {
            (key[0], request): len(download.data)
            for key, channel in self._channels.items()
            for request, download in channel.downloads.items()
        }
        self._remove_download(*max(sizes, key=sizes.__getitem__))

    def _remove_download(self, peer: int, request: BulkRequest) -> None:
        self._buffered_size -= len(self._channels[get_channel_key(peer, request)].downloads.pop(request).data)
        self._sources[request].remove(peer)
        if not self._sources[request]:
            del self._sources[request]
