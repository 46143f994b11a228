"""A gateway's connections from light members. Each member has one at a time, at a limited rate.

They use the guests' protocol, so the listener ends each after `handshake_timeout_seconds` without a frame.
The light member then dials again.
"""

import asyncio
import time
from collections.abc import Callable, Iterable

from peermean.network.framing import HELLO_FRAME, Payload, get_payload_size
from peermean.network.link import Link
from peermean.recent_usage import RecentUsage

MAX_CONNECTION_COUNT = 256
"""A quarter of the listener's handshakes, so light members cannot displace those of full members."""
MIN_LIFETIME_SECONDS = 5.0
"""At that count, a member replaces the one that was connected the longest lately, if by this much longer."""
MAX_INBOUND_FRAME_BYTES = 2**18
MAX_UNSENT_BYTES = 4 * 2**20
BYTES_PER_SECOND = 2 * 2**20
FRAMES_PER_SECOND = 1000
BURST_SECONDS = 2.0


class LightLinks:
    def __init__(self) -> None:
        self.on_frame: Callable[[str, bytes], None] = lambda name, frame: None
        self.connections: dict[str, _LightConnection] = {}
        self._connected_seconds = RecentUsage()
        """By name, of the connections that have ended. So a member gains nothing by dialing again."""

    def adopt_link(self, name: str, link: Link) -> None:
        if name in self.connections:
            self.remove_connection(name).abort("the light member has connected again")
        if len(self.connections) >= MAX_CONNECTION_COUNT:
            busiest_name = max(self.connections, key=self._compute_usage_seconds)
            excess_seconds = self._compute_usage_seconds(busiest_name) - self._compute_usage_seconds(name)
            if excess_seconds < MIN_LIFETIME_SECONDS:
                link.abort("too many light members are connected")
                return
            self.remove_connection(busiest_name).abort("its time has ended")
        link.owner = self.connections[name] = _LightConnection(self, name, link)

    def send_frames(self, name: str, frames: Iterable[Payload]) -> None:
        """Drop `frames` unless `name` is connected."""
        if connection := self.connections.get(name):
            connection.send_frames(list(frames))

    def remove_connection(self, name: str) -> Link:
        """Charge `name` for its connection, and return the link, which the caller closes."""
        connection, now_seconds = self.connections.pop(name), time.monotonic()
        self._connected_seconds.add_amount(name, now_seconds - connection.opened_at_seconds, now_seconds)
        return connection.link

    def _compute_usage_seconds(self, name: str) -> float:
        connection, now_seconds = self.connections.get(name), time.monotonic()
        open_seconds = now_seconds - connection.opened_at_seconds if connection else 0.0
        return self._connected_seconds.get_amount(name, now_seconds) + open_seconds


class _LightConnection:
    def __init__(self, links: LightLinks, name: str, link: Link) -> None:
        self.link = link
        self.opened_at_seconds = time.monotonic()
        self._links = links
        self._name = name
        self._listener = link.owner
        self._unsent_bytes = 0
        self._refill_at_seconds = 0.0

    def send_frames(self, frames: list[Payload]) -> None:
        self._unsent_bytes = sum(
            map(get_payload_size, frames), 0 if self.link.is_writable else self._unsent_bytes
        )
        if self._unsent_bytes > MAX_UNSENT_BYTES:
            self.link.abort("the light member does not read")
        elif not self.link.is_closing:
            self.link.send_frames(frames)

    def handle_handshake(self, link: Link) -> None:
        """Do nothing: the listener has authenticated the member."""

    def handle_close(self, link: Link) -> None:
        if self._links.connections.get(self._name) is self:
            self._links.remove_connection(self._name)
        self._listener.handle_close(link)

    def handle_frame(self, frame: bytes) -> None:
        if len(frame) <= MAX_INBOUND_FRAME_BYTES and not self.link.is_closing:
            self._links.on_frame(self._name, frame)

    def handle_control_frame(self, link: Link, frame_type: int) -> None:
        if frame_type != HELLO_FRAME:
            link.abort(f"unexpected frame type {frame_type}")

    def handle_read(self, frame_count: int, byte_count: int, is_progress_only: bool) -> None:
        now_seconds = time.monotonic()
        cost_seconds = frame_count / FRAMES_PER_SECOND + byte_count / BYTES_PER_SECOND
        self._refill_at_seconds = max(self._refill_at_seconds, now_seconds) + cost_seconds
        if self.link.decoder.buffered_size > MAX_INBOUND_FRAME_BYTES:
            self.link.abort("the light member's frame is too long")
        elif (delay_seconds := self._refill_at_seconds - now_seconds - BURST_SECONDS) > 0:
            self.link.set_reading(False)
            asyncio.get_running_loop().call_later(delay_seconds, self.link.set_reading, True)

    def handle_writable(self) -> None:
        """Do nothing: the link queues the frames."""
