"""The send queue and the links of one remote member.

A peer has at most one outbound and one inbound link. Simultaneous dials therefore need no tie-break: each
end sends on the link that it established first, until that link closes, and receives on both.

A silent link may only lead to a paused peer. It is therefore closed only once the peer answers on another
connection, so a pause loses no frames. Those dials become rarer with time, except to a pinned peer.
"""

import asyncio
import logging
import random
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from peermean.addresses import is_ip_address, parse_address
from peermean.membership.member import Member
from peermean.network.framing import (
    CONFLICT_FRAME,
    CONFLICT_REPLY_FRAME,
    HEADER,
    HELLO_FRAME,
    PONG_FRAME,
    REFUSAL_FRAME,
    BackgroundPayload,
    Payload,
    get_payload_size,
)
from peermean.network.key_conflicts import KeyConflicts
from peermean.network.limits import MAX_FRAME_SIZE, TransportLimits
from peermean.network.link import WRITE_SIZE, Link, TransportCounters
from peermean.network.name_lookup import connect_to_address
from peermean.network.rate_limiter import RateLimiter
from peermean.network.tls import LINK_PROTOCOL, VERSION_MISMATCH_MESSAGE, get_certificate
from peermean.network.tls_session import MAX_RECORD_SIZE, TlsBuffers, TlsSession, create_tls_buffers
from peermean.network.upload_scheduler import UploadScheduler

HANDSHAKE_FRAME_COUNT = 100
"""A handshake is charged to the peer's rate like this many frames."""
MIN_THROTTLE_SECONDS = 0.05
"""A shorter pause would let a flooding peer wake this node for every few frames."""
SLOW_DIAL_SILENCE_FACTOR = 2
"""For a name lookup, and for a handshake, which a starved peer answers late."""
UNPINNED_SILENCE_FACTOR = 8
"""A silent unpinned peer is first dialed after this many timeouts, unless another link has been replaced.
Otherwise a paused holder would resume with hundreds of abandoned handshakes."""
MAX_SILENT_REDIAL_SECONDS = 60.0
UNDIALABLE_SILENCE_FACTOR = 2
"""A silent link to a peer without an address is closed after this many timeouts, so that the peer dials."""

_MAX_SMALL_FRAME_SIZE = MAX_RECORD_SIZE - HEADER.size

FrameCallback = Callable[[str, bytes], int | None]
"""Gets the sender's name and the frame. It may return a number of further frames to charge the sender for."""

_QueuedFrame = tuple[Payload, int, int]
"""The payload, its size with the header, and its rank for the `UploadScheduler`."""

logger = logging.getLogger(__name__)
_jitter_source = random.SystemRandom()


@dataclass
class PeerEnvironment:
    """What all peers of one transport share."""

    limits: TransportLimits
    client_context: ssl.SSLContext
    subject_name: str
    incarnation: bytes
    key_conflicts: KeyConflicts
    on_frame: FrameCallback
    on_link_loss: Callable[[str], None]
    on_progress: Callable[[str], None]
    dial_slots: asyncio.Semaphore
    rate_limiter: RateLimiter
    counters: TransportCounters = field(default_factory=TransportCounters)
    links: set[Link] = field(default_factory=set)
    """Every link with a socket or about to get one, established or not."""
    active_peers: set["Peer"] = field(default_factory=set)
    """Includes every peer that is not settled. The maintenance visits the others only rarely."""
    tls_buffers: TlsBuffers = field(default_factory=create_tls_buffers)
    uploads: UploadScheduler = field(default_factory=UploadScheduler)
    is_outbound_only: bool = True
    max_connections: int = 0
    queued_bytes: int = 0
    """Of all peers."""
    incompatible_names: set[str] = field(default_factory=set)
    """The members whose latest handshake showed another protocol version."""

    def refuse_protocol_version(self, name: str, link: Link) -> None:
        if name not in self.incompatible_names:
            logger.warning("refused %s: %s", name, VERSION_MISMATCH_MESSAGE)
        self.incompatible_names.add(name)
        link.abort(VERSION_MISMATCH_MESSAGE)


class Peer:
    def __init__(self, member: Member, environment: PeerEnvironment) -> None:
        self.member = member
        self.is_pinned = False
        self.is_persistent = False
        """Whether a link is kept open even without frames."""
        self.is_redialed = False
        """Whether this end replaces a lost link even without frames."""
        self.links: list[Link] = []
        """The established links, oldest first. Frames are sent on the first."""
        self.last_error: str | None = None
        self._uncharged_frame_count = self.uncharged_byte_count = 0
        """Work that is charged at the end of the current read."""
        self._name = member.name
        self._environment = environment
        self._limits = environment.limits
        self._queue: deque[_QueuedFrame] = deque()
        self._background_queue: deque[_QueuedFrame] = deque()
        """Its frames are sent while `_queue` is empty."""
        self._queued_bytes = 0
        """Of both queues, including the frames' headers."""
        self._is_overflowing = False
        self._waiting_since_seconds: float | None = None
        self._inbound_link: Link | None = None
        self._dial_attempt: tuple[Link, asyncio.Timeout, str] | None = None
        self._is_contested = False
        """Whether another incarnation has connected, and the linked one has not answered since."""
        self._dial_task: asyncio.Task[None] | None = None
        self._dial_result: asyncio.Future[None] | None = None
        self._backoff_seconds = 0.0
        self._is_standby_dial_due = False
        self._redial_silence_seconds = UNPINNED_SILENCE_FACTOR * self._limits.silence_timeout_seconds
        """The silence of the first link at which the next dial is due."""
        self._is_closed = False
        self._throttle_timer: asyncio.TimerHandle | None = None

    @property
    def is_unused(self) -> bool:
        return not (self.links or self._queued_bytes or self._dial_task or self.is_persistent)

    @property
    def is_evictable(self) -> bool:
        return not (self.is_persistent or self._queued_bytes)

    @property
    def is_throttled(self) -> bool:
        return self._throttle_timer is not None

    @property
    def is_silent(self) -> bool:
        return bool(self.links) and all(link.is_silent for link in self.links)

    @property
    def is_settled(self) -> bool:
        """Whether only the keepalive and the idle timeout apply until the next read, write or dial."""
        is_busy = self._queued_bytes or self._dial_task or self._throttle_timer
        return not is_busy and all(link.is_settled for link in self.links)

    def send_frames(self, frames: Sequence[Payload]) -> bool:
        """Write a single small frame at once if nothing precedes it. Return False if `flush` must follow."""
        if len(frames) == 1 and self.links and not self._queue and self.links[0].is_writable:
            frame, link = frames[0], self.links[0]
            if type(frame) is BackgroundPayload and link.is_local and not self._background_queue:
                frame = frame[0] if len(frame) == 1 else frame
            if isinstance(frame, bytes) and len(frame) <= _MAX_SMALL_FRAME_SIZE:
                self._environment.active_peers.add(self)
                link.send_small_frame(frame, not self._environment.is_outbound_only)
                return True
        for frame in frames:
            self._enqueue_frame(frame)
        return False

    def flush(self) -> None:
        """Write queued frames until the link or the scheduler makes them wait. Without a link, dial."""
        self._environment.active_peers.add(self)
        if not self.links:
            self.start_dial()
            return
        link = self.links[0]
        while self._queued_bytes and link.is_writable and (frames := self._take_frames(link)):
            self._waiting_since_seconds = None
            link.send_frames(frames)
        if self._is_overflowing and not self._queued_bytes:
            self._report_loss()

    def charge_work(self, frame_count: int, byte_count: int) -> None:
        """Stop reading from this peer while it is above its rate. TCP then makes it wait."""
        delay_seconds = self._environment.rate_limiter.charge_peer(
            self._name, self.is_pinned, frame_count, byte_count, time.monotonic()
        )
        if delay_seconds and self._throttle_timer is None:
            delay_seconds = max(delay_seconds, MIN_THROTTLE_SECONDS)
            self._environment.counters.throttled_seconds += delay_seconds
            self._throttle_timer = asyncio.get_running_loop().call_later(delay_seconds, self._end_throttle)
        if self._throttle_timer is not None:
            for link in self.links:
                link.set_reading(False)

    def expire_queue(self, now_seconds: float) -> None:
        """Drop the queued frames if the peer has had no link for `queue_timeout_seconds`."""
        if self.links or not self._queued_bytes:
            self._waiting_since_seconds = None
        elif self._waiting_since_seconds is None:
            self._waiting_since_seconds = now_seconds
        elif now_seconds - self._waiting_since_seconds > self._limits.queue_timeout_seconds:
            self._environment.counters.frames_dropped += len(self._queue) + len(self._background_queue)
            self._clear_queue()
            self._waiting_since_seconds = None
            self._report_loss()

    def check_links(self, elapsed_seconds: float) -> None:
        """Count `elapsed_seconds` of silence, and replace the links that have become silent."""
        self._check_dial_attempt(elapsed_seconds)
        has_silent_link = False
        for link in self.links:
            if self.is_throttled:
                link.send_control_frame(PONG_FRAME)  # Its pings are not read.
            else:
                link.count_silence(elapsed_seconds)
                has_silent_link |= link.is_silent
        if not any(link.silent_seconds for link in self.links):
            self._redial_silence_seconds = UNPINNED_SILENCE_FACTOR * self._limits.silence_timeout_seconds
        if not has_silent_link:
            return
        if self._is_contested or not self.is_silent:
            self._abort_silent_links()
        elif self.member.address is not None:
            self.start_dial()
        elif self.links[0].silent_seconds >= UNDIALABLE_SILENCE_FACTOR * self._limits.silence_timeout_seconds:
            self.links[0].start_close()  # It may still work in this direction.
            self.abort_links("the link is silent")

    def start_dial(self, delay_seconds: float = 0.0) -> None:
        if self._dial_task is None and self._needs_dial():
            self._environment.active_peers.add(self)
            self._dial_task = asyncio.get_running_loop().create_task(self._dial_until_linked(delay_seconds))

    def dial_standby_link(self) -> None:
        """Make one attempt if the peer has no link."""
        self._is_standby_dial_due = not self.links
        self.start_dial()

    def ping_links(self) -> None:
        """Check the links, and dial as soon as they are silent."""
        self._environment.active_peers.add(self)
        self._redial_silence_seconds = 0.0
        for link in self.links:
            link.request_answer()

    def adopt_inbound_link(self, link: Link) -> None:
        """Take over `link`. The peer dials only without a working one, so others are suspect."""
        link.owner = self
        if self._refuse_second_incarnation(link):
            self.charge_work(HANDSHAKE_FRAME_COUNT, 0)
            return
        if self._inbound_link is not None:
            self._inbound_link.abort("replaced by a new connection")
        self._inbound_link = link
        self._environment.key_conflicts.record_admission(self._name)
        for suspect_link in self.links:
            suspect_link.request_answer()
        link.send_control_frame(HELLO_FRAME, self._environment.incarnation)
        self._add_link(link)

    def abort_links(self, reason: str) -> None:
        for link in self.links:
            link.abort(reason)

    def close(self) -> None:
        """Abort all activity for good, without callbacks."""
        self._is_closed = True
        self._clear_queue()
        self.abort_links("closed locally")
        if self._dial_task is not None:
            self._dial_task.cancel()

    def handle_handshake(self, link: Link) -> None:
        if self._is_closed or link.tls.getpeercert(binary_form=True) != get_certificate(self.member):
            link.abort("the certificate differs from the roster")
        elif link.tls.selected_alpn_protocol() != LINK_PROTOCOL:
            self._environment.refuse_protocol_version(self._name, link)
        elif self.links and not self.is_silent:
            link.abort("another link works")
        else:
            link.request_answer(HELLO_FRAME, self._environment.incarnation)
            self._add_link(link)
            self._finish_dial_attempt()

    def handle_control_frame(self, link: Link, frame_type: int) -> None:
        conflicts = self._environment.key_conflicts
        if frame_type == HELLO_FRAME:
            conflicts.record_admission(self._name)
            self._refuse_second_incarnation(link)
        elif frame_type == REFUSAL_FRAME:
            conflicts.record_report(self._name, is_refusal=True)
            link.abort("it is linked to another node with this member's key")
        elif frame_type == CONFLICT_FRAME:
            conflicts.record_report(self._name, is_refusal=False)
            link.send_control_frame(CONFLICT_REPLY_FRAME)
        elif self._is_contested:
            self._is_contested = False
            conflicts.record_conflict(self._name)

    def handle_frame(self, frame: bytes) -> None:
        frame_count = self._environment.on_frame(self._name, frame)
        self._uncharged_frame_count += frame_count or 0

    def handle_read(self, frame_count: int, byte_count: int, is_progress_only: bool) -> None:
        self._environment.active_peers.add(self)
        self.charge_work(frame_count + self._uncharged_frame_count, byte_count + self.uncharged_byte_count)
        self._uncharged_frame_count = self.uncharged_byte_count = 0
        if is_progress_only:
            self._environment.on_progress(self._name)

    def handle_writable(self) -> None:
        self.flush()

    def handle_close(self, link: Link) -> None:
        self._environment.links.discard(link)
        if link not in self.links:
            self._finish_dial_attempt()
            return
        self.links.remove(link)
        if link is self._inbound_link:
            self._inbound_link = None
        if self._is_closed:
            return
        self._is_contested &= bool(self.links)
        if link.peer_incarnation is not None:
            self._backoff_seconds = 0.0
        if not link.is_lossless:
            self._record_error(link.error)
            self._backoff_seconds = max(self._backoff_seconds, self._limits.min_backoff_seconds)
            self._report_loss()
        self.flush()

    def _enqueue_frame(self, frame: Payload) -> None:
        size = get_payload_size(frame)
        if size > MAX_FRAME_SIZE:
            raise ValueError(f"the frame has {size} bytes, more than MAX_FRAME_SIZE ({MAX_FRAME_SIZE})")
        size += HEADER.size
        max_bytes, max_total_bytes = self._limits.max_queued_bytes, self._limits.max_total_queued_bytes
        if self._environment.queued_bytes > max_total_bytes:
            max_bytes = max_total_bytes // 1000
        if self._is_overflowing or (self._queued_bytes and self._queued_bytes + size > max_bytes):
            # The loss is reported after the queue has drained: retransmissions would overflow it again.
            self._is_overflowing = True
            self._environment.counters.frames_dropped += 1
        else:
            queue = self._background_queue if type(frame) is BackgroundPayload else self._queue
            queue.append((frame, size, self._environment.uploads.compute_rank(size)))
            self._add_queued_bytes(size)

    def _take_frames(self, link: Link) -> list[Payload]:
        """Remove the frames for one write to `link`."""
        frames, total_size = [], 0
        while total_size < WRITE_SIZE and (queue := self._queue or self._background_queue):
            frame, size, rank = queue[0]
            if not (self._queue or self._environment.uploads.reserve_window(link, size, rank, self.flush)):
                break
            queue.popleft()
            frames.append(frame)
            total_size += size
        self._add_queued_bytes(-total_size)
        return frames

    def _add_queued_bytes(self, byte_count: int) -> None:
        self._queued_bytes += byte_count
        self._environment.queued_bytes += byte_count

    def _clear_queue(self) -> None:
        self._queue.clear()
        self._background_queue.clear()
        self._add_queued_bytes(-self._queued_bytes)

    def _refuse_second_incarnation(self, link: Link) -> bool:
        """Abort `link` and return True if another incarnation is linked. That one must then answer."""
        incarnations = (None, link.peer_incarnation)
        others = [
            item for item in self.links if item.peer_incarnation not in incarnations and not item.is_closing
        ]
        for other in others:
            self._is_contested = True
            other.request_answer(CONFLICT_FRAME)
        if others:
            if (
                link not in self.links
                and self._name in self._environment.key_conflicts.list_duplicate_members()
            ):
                link.send_control_frame(REFUSAL_FRAME)
            link.abort("another process of the peer is linked")
        return bool(others)

    def _abort_silent_links(self) -> None:
        for link in self.links:
            if link.is_silent and link.error is None:
                self._environment.counters.replaced_links += 1
                link.abort("the link is silent, and is replaced")

    def _add_link(self, link: Link) -> None:
        self._abort_silent_links()
        self._environment.counters.handshakes += 1
        self._environment.incompatible_names.discard(self._name)
        self.links.append(link)
        self._waiting_since_seconds, self._is_standby_dial_due = None, False
        self.charge_work(HANDSHAKE_FRAME_COUNT, 0)
        self.flush()

    def _end_throttle(self) -> None:
        self._throttle_timer = None
        self.charge_work(0, 0)
        for link in self.links:
            link.set_reading(self._throttle_timer is None)

    def _report_loss(self) -> None:
        self._is_overflowing &= bool(self._queued_bytes)
        self._environment.counters.link_losses += 1
        asyncio.get_running_loop().call_soon(self._environment.on_link_loss, self._name)

    def _record_error(self, error: str | None) -> None:
        if error != self.last_error:
            logger.log(logging.INFO if self.is_pinned else logging.DEBUG, "link to %s: %s", self._name, error)
        self.last_error = error

    def _needs_dial(self) -> bool:
        is_dialable = self.member.address is not None and not self._is_closed
        if self.links:
            is_due = self.is_pinned or self.links[0].silent_seconds >= self._redial_silence_seconds
            return is_dialable and is_due and self.is_silent
        return is_dialable and (self.is_redialed or self._is_standby_dial_due or bool(self._queued_bytes))

    async def _dial_until_linked(self, delay_seconds: float) -> None:
        try:
            while True:
                await asyncio.sleep(delay_seconds + self._backoff_seconds * _jitter_source.uniform(0.5, 1.0))
                started_at_seconds = time.monotonic()
                if not self._needs_dial():
                    return
                self._backoff_seconds = min(
                    max(2 * self._backoff_seconds, self._limits.min_backoff_seconds),
                    self._limits.max_backoff_seconds,
                )
                if self.is_pinned:
                    await self._dial_once()
                else:
                    async with self._environment.dial_slots:
                        await self._dial_once()
                self._is_standby_dial_due = False
                if self.is_silent:
                    seconds = self.links[0].silent_seconds
                    self._redial_silence_seconds = seconds + min(seconds, MAX_SILENT_REDIAL_SECONDS)
                if not self._needs_dial():
                    return
                delay_seconds = started_at_seconds - time.monotonic()  # The attempt counts as backoff.
        finally:
            self._dial_task = None

    async def _dial_once(self) -> None:
        environment, loop = self._environment, asyncio.get_running_loop()
        if self.member.address is None or not self._needs_dial():
            return
        if not self.is_pinned and len(environment.links) >= environment.max_connections:
            self._record_error(f"max_connections ({environment.max_connections}) is reached")
            return
        session = TlsSession(environment.client_context, environment.subject_name, environment.tls_buffers)
        link = Link(self, environment.counters, session, self._limits)
        environment.links.add(link)
        self._dial_result = loop.create_future()
        host, _ = parse_address(self.member.address)
        try:
            async with asyncio.timeout(self._limits.handshake_timeout_seconds) as timeout:
                self._dial_attempt = (link, timeout, host)
                await connect_to_address(self.member.address, partial(loop.create_connection, lambda: link))
                await self._dial_result
        except (OSError, UnicodeError) as error:
            link.abort(str(error) or "handshake timeout")
            self.handle_close(link)  # A cancelled `create_connection` closes its socket without a callback.
        finally:
            self._dial_attempt = None
            if link not in self.links:
                link.abort("dial cancelled")
                environment.links.discard(link)
                if self._needs_dial():
                    environment.counters.failed_handshakes += 1
                    self._record_error(link.error)

    def _check_dial_attempt(self, elapsed_seconds: float) -> None:
        """End a silent attempt early, because TCP doubles its own retry interval."""
        if self._dial_attempt is not None:
            link, timeout, host = self._dial_attempt
            factor = SLOW_DIAL_SILENCE_FACTOR if link.has_socket or not is_ip_address(host) else 1
            link.count_silence(elapsed_seconds)
            if link.silent_seconds >= factor * self._limits.silence_timeout_seconds and not timeout.expired():
                link.abort("no answer to the connection or handshake")
                timeout.reschedule(0)

    def _finish_dial_attempt(self) -> None:
        if self._dial_result is not None and not self._dial_result.done():
            self._dial_result.set_result(None)
