"""One TCP connection with TLS and framing.

TLS runs on memory buffers above a plain TCP transport. Compared with the event loop's own TLS, this needs
no large buffer per connection and gives exact wire byte counts (journal/transport.md).

Either end may start the close handshake. Each close frame acknowledges the data frames received so far, so
closing an idle link is known to lose nothing.

A probe can wait behind megabytes on a slow link. So the receiver of bulk data answers it with pongs, and both
ends count these and the parts of an incomplete frame as activity of the peer.

A relay or firewall can keep a connection open and forward nothing, which TCP does not notice. So every write
needs an answer, if only to a ping. The owner's periodic checks count the silence, so a pause adds nothing.
The answer itself needs none if its receiver can dial again, so a request and its reply cause no ping.
"""

import asyncio
import socket
import ssl
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol, cast

from peermean.network.framing import (
    ANSWER_FRAME,
    CLOSE_FRAME,
    DATA_FRAME,
    HELLO_FRAME,
    PING_FRAME,
    PONG_FRAME,
    REFUSAL_FRAME,
    FrameDecoder,
    FramingError,
    Payload,
    encode_frame,
    encode_header,
    get_payload_size,
)
from peermean.network.limits import TransportLimits
from peermean.network.tcp_state import TcpState, read_tcp_state
from peermean.network.tls_session import MAX_RECORD_SIZE, TlsSession

WRITE_SIZE = 2**17
"""The plaintext per system call. Larger frames are encrypted as the socket accepts them."""
BULK_SIZE = 2 * MAX_RECORD_SIZE
BULK_PONG_INTERVAL_SECONDS = 0.05
"""A link sends a pong if it has received BULK_SIZE bytes since its last write, over this long."""
MAX_LOCAL_ROUND_TRIP_MICROSECONDS = 2000
_DATA_FRAME_TYPES = DATA_FRAME, ANSWER_FRAME


@dataclass
class TransportCounters:
    bytes_sent: int = 0
    """TCP payload, including TLS handshakes and record overhead."""
    bytes_received: int = 0
    frames_sent: int = 0
    frames_received: int = 0
    frames_dropped: int = 0
    handshakes: int = 0
    failed_handshakes: int = 0
    link_losses: int = 0
    replaced_links: int = 0
    """Those that were silent while their peer answered on another connection."""
    throttled_seconds: float = 0.0
    """For how long peers were not read because they exceeded their rate."""


class LinkOwner(Protocol):
    def handle_handshake(self, link: "Link") -> None:
        """Authenticate the peer, and abort `link` if that fails. No frame is delivered earlier."""

    def handle_frame(self, frame: bytes) -> None: ...

    def handle_control_frame(self, link: "Link", frame_type: int) -> None:
        """React to a hello, which precedes all data, or to a frame about a key conflict."""

    def handle_read(self, frame_count: int, byte_count: int, is_progress_only: bool) -> None:
        """Account for one read. `is_progress_only` means that it shows activity without a data frame."""

    def handle_writable(self) -> None: ...

    def handle_close(self, link: "Link") -> None:
        """Called exactly once, never from within a method that the owner called."""


class Link(asyncio.Protocol):
    def __init__(
        self,
        owner: LinkOwner,
        counters: TransportCounters,
        session: TlsSession,
        limits: TransportLimits,
    ) -> None:
        self.owner = owner
        self.is_established = False
        self.is_writable = False
        """Whether the link is established, and neither closing nor full."""
        self.peer_incarnation: bytes | None = None
        """From the peer's hello. A TLS 1.3 dialer cannot know earlier that it was admitted."""
        self.silent_seconds = 0.0
        """Since the first write that followed the last read."""
        self.is_closing = False
        self.is_local = False
        """Whether the handshake's round trip was too short for a path through an office's uplink."""
        self.last_activity_seconds = time.monotonic()
        """When the link was created, last carried data frames, or began to close."""
        self.error: str | None = None
        self.decoder = FrameDecoder()
        self._counters = counters
        self._limits = limits
        self._is_answer_expected = True
        self._is_answer_owed = False
        """Whether a data frame that needs an answer has arrived since the last write."""
        self._session = session
        self.tls = session.connection
        self._socket: asyncio.Transport | None = None
        self._is_aborted = False
        self._is_socket_full = False
        self._unsent_parts: deque[bytes | memoryview] = deque()
        self._unanswered_since_seconds = self._read_at_seconds = self.last_activity_seconds
        self._unanswered_size = 0
        """The bytes received since the last write."""
        self._written_bytes = 0
        self._sent_count = 0
        self._received_count = 0
        self._acknowledged_count: int | None = None

    @property
    def has_socket(self) -> bool:
        return self._socket is not None

    @property
    def is_silent(self) -> bool:
        return self.silent_seconds >= self._limits.silence_timeout_seconds

    @property
    def is_settled(self) -> bool:
        """Whether the link waits for nothing: no answer, rest of a frame or close frame."""
        return not (self._is_answer_expected or self.is_closing or self.decoder.buffered_size)

    @property
    def is_lossless(self) -> bool:
        """Whether the peer's close frame acknowledged every data frame that was sent."""
        return self._acknowledged_count == self._sent_count

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        if self._is_aborted:
            self._socket.abort()
            return
        _enable_keepalive(transport.get_extra_info("socket"), self._limits.unresponsive_timeout_seconds)
        self.data_received(b"")
        self._is_answer_expected = True

    def data_received(self, data: bytes) -> None:
        self._counters.bytes_received += len(data)
        self.silent_seconds, self._read_at_seconds = 0.0, time.monotonic()
        self._is_answer_expected = False
        try:
            ciphertext = data if self.is_established else self._continue_handshake(data)
            if self.is_established and not self._is_aborted:
                self._deliver_frames(self._session.decrypt_records(ciphertext), len(data))
        except (ssl.SSLError, FramingError) as error:
            self._write_plaintext(b"")  # The TLS alert tells the peer why.
            self.abort(str(error))
        if self._session.unsent_records:
            self._write_plaintext(b"")

    def pause_writing(self) -> None:
        self._is_socket_full, self.is_writable = True, False

    def resume_writing(self) -> None:
        self._is_socket_full, self.is_writable = False, self.is_established and not self.is_closing
        self._write_unsent_parts()
        self.owner.handle_writable()

    def connection_lost(self, error: Exception | None) -> None:
        self.is_closing, self.is_writable = True, False
        self._unsent_parts.clear()
        self.error = self.error or str(error or "connection closed")
        self.owner.handle_close(self)

    def send_frames(self, frames: Sequence[Payload]) -> None:
        for frame in frames:
            self._unsent_parts.append(encode_header(DATA_FRAME, get_payload_size(frame)))
            self._unsent_parts.extend(frame if isinstance(frame, tuple) else (frame,))
        self._sent_count += len(frames)
        self._counters.frames_sent += len(frames)
        self._is_answer_expected = True
        self.last_activity_seconds = time.monotonic()
        self._write_unsent_parts()

    def send_small_frame(self, frame: bytes, can_peer_dial: bool) -> None:
        """Like `send_frames`, on a writable link, for a `frame` that fits one TLS record with its header."""
        now_seconds = self.last_activity_seconds = time.monotonic()
        # An earlier write may have crossed the request and ended the peer's wait, so the read must be recent.
        is_recent = now_seconds - self._read_at_seconds < self._limits.silence_timeout_seconds / 2
        frame_type = ANSWER_FRAME if self._is_answer_owed and is_recent and can_peer_dial else DATA_FRAME
        self._is_answer_expected |= frame_type == DATA_FRAME
        self._sent_count += 1
        self._counters.frames_sent += 1
        self._write_plaintext(encode_frame(frame_type, frame))

    def send_control_frame(self, frame_type: int, payload: bytes = b"") -> None:
        if self.is_writable:
            self._unsent_parts.append(encode_frame(frame_type, payload))
            self._write_unsent_parts()

    def request_answer(self, frame_type: int = PING_FRAME, payload: bytes = b"") -> None:
        self._is_answer_expected = True
        self.send_control_frame(frame_type, payload)

    def count_silence(self, elapsed_seconds: float) -> None:
        """Add `elapsed_seconds` to the time without a read, and send a ping if one is due."""
        previous_seconds = self.silent_seconds
        if self._is_answer_expected:
            self.silent_seconds += elapsed_seconds
            if previous_seconds < self._limits.silence_timeout_seconds / 2 <= self.silent_seconds:
                self.request_answer()
        elif time.monotonic() - self._read_at_seconds >= self._limits.keepalive_seconds:
            self.request_answer()

    def read_tcp_state(self) -> TcpState:
        if self._socket is None or self._socket.is_closing():
            return TcpState()
        return read_tcp_state(self._socket.get_extra_info("socket"))

    def count_outstanding_bytes(self, state: TcpState) -> int:
        """Return how many of the accepted bytes `state` does not acknowledge. A closed link has none."""
        if not state.acknowledged_bytes:
            return 0
        return max(self._written_bytes - state.acknowledged_bytes, 0) + sum(map(len, self._unsent_parts))

    def set_reading(self, is_reading: bool) -> None:
        if self._socket is not None and not self._socket.is_closing():
            (self._socket.resume_reading if is_reading else self._socket.pause_reading)()

    def start_close(self) -> None:
        """Stop sending, and keep receiving until the peer's close frame."""
        if not self.is_closing:
            self.is_closing, self.is_writable = True, False
            self.last_activity_seconds = time.monotonic()
            self._unsent_parts.append(encode_frame(CLOSE_FRAME, self._received_count.to_bytes(8)))
            self._write_unsent_parts()

    def abort(self, reason: str) -> None:
        self.is_closing, self._is_aborted, self.is_writable = True, True, False
        self._unsent_parts.clear()
        self.error = self.error or reason
        if self._socket is not None:
            self._socket.abort()

    def _continue_handshake(self, data: bytes) -> bytes:
        """Return the part of `data` that follows the handshake."""
        remainder = self._session.continue_handshake(data)
        if remainder is not None and not self._is_aborted:
            self.is_established, self.is_writable = True, not (self.is_closing or self._is_socket_full)
            self.is_local = (
                self.read_tcp_state().min_round_trip_microseconds < MAX_LOCAL_ROUND_TRIP_MICROSECONDS
            )
            self.owner.handle_handshake(self)
        return remainder or b""

    def _deliver_frames(self, records: list[bytes], byte_count: int) -> None:
        now_seconds, previous_count = self._read_at_seconds, self._received_count
        was_confirmed = self.peer_incarnation is not None
        frames = self.decoder.decode_frames(*records)
        for frame_type, payload in frames:
            if self._is_aborted or self._acknowledged_count is not None:
                return
            if self.peer_incarnation is None:
                self._handle_first_frame(frame_type, payload)
            elif frame_type in _DATA_FRAME_TYPES:
                self._is_answer_owed |= frame_type == DATA_FRAME
                self._received_count += 1
                self._counters.frames_received += 1
                if not self.is_closing:
                    self.last_activity_seconds = now_seconds
                self.owner.handle_frame(payload)
            elif frame_type == CLOSE_FRAME and self._socket is not None:
                self._acknowledged_count = int.from_bytes(payload)
                self.start_close()
                self._write_unsent_parts(ignores_backpressure=True)
                self._socket.close()
            elif frame_type == PING_FRAME:
                self.send_control_frame(PONG_FRAME)
            elif frame_type in (HELLO_FRAME, REFUSAL_FRAME):
                raise FramingError(f"frame type {frame_type} after the hello")
            elif frame_type != PONG_FRAME:
                self.owner.handle_control_frame(self, frame_type)
        has_progress = bool(records) and not self.is_closing and (was_confirmed or not frames)
        is_progress_only = has_progress and self._received_count == previous_count
        work_count = len(frames) if len(frames) > len(records) else len(records) or 1
        self.owner.handle_read(work_count, byte_count, is_progress_only)
        if not self._unanswered_size:
            self._unanswered_since_seconds = now_seconds
        self._unanswered_size += byte_count
        if (
            self._unanswered_size >= BULK_SIZE
            and now_seconds - self._unanswered_since_seconds >= BULK_PONG_INTERVAL_SECONDS
        ):
            self.send_control_frame(PONG_FRAME)

    def _handle_first_frame(self, frame_type: int, payload: bytes) -> None:
        if frame_type == HELLO_FRAME:
            self.peer_incarnation = payload
        elif frame_type != REFUSAL_FRAME:
            raise FramingError(f"frame type {frame_type} before the hello")
        self.owner.handle_control_frame(self, frame_type)

    def _write_unsent_parts(self, ignores_backpressure: bool = False) -> None:
        unsent = self._unsent_parts
        while unsent and (ignores_backpressure or not self._is_socket_full):
            parts, free_size = [], WRITE_SIZE
            while unsent and free_size:
                part = unsent.popleft()
                if len(part) > free_size:
                    view = memoryview(part)
                    unsent.appendleft(view[free_size:])
                    part = view[:free_size]
                parts.append(part)
                free_size -= len(part)
            self._write_plaintext(parts[0] if len(parts) == 1 else b"".join(parts))

    def _write_plaintext(self, plaintext: bytes | memoryview) -> None:
        self._unanswered_size, self._is_answer_owed = 0, False
        try:
            ciphertext = self._session.encrypt_data(plaintext)
        except ssl.SSLError as error:
            self.abort(str(error))
            return
        if ciphertext and self._socket is not None and not self._socket.is_closing():
            self._counters.bytes_sent += len(ciphertext)
            self._written_bytes += len(ciphertext)
            self._socket.write(ciphertext)


def _enable_keepalive(connection: socket.socket, timeout_seconds: int) -> None:
    """Detect a peer that vanished without closing, and keep NAT mappings open."""
    interval_seconds = max(1, timeout_seconds // 3)
    options = {
        "TCP_KEEPIDLE": interval_seconds,
        "TCP_KEEPINTVL": interval_seconds,
        "TCP_USER_TIMEOUT": 1000 * timeout_seconds,
    }
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in options.items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
