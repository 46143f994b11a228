"""Inbound connections, from the accepted socket until the peer is authenticated."""

import asyncio
import math
import time
from collections.abc import Callable

from peermean.addresses import parse_listen_address
from peermean.membership.member import Member
from peermean.network.framing import HELLO_FRAME
from peermean.network.guests import GuestServer
from peermean.network.link import Link
from peermean.network.peer import PeerEnvironment
from peermean.network.rate_limiter import HandshakeLimiter
from peermean.network.tls import GUEST_PROTOCOL, LINK_PROTOCOL, PROBE_PROTOCOL, Authenticator
from peermean.network.tls_session import TlsSession

ACCEPT_BACKLOG = 4096


class Listener:
    def __init__(
        self,
        authenticator: Authenticator,
        environment: PeerEnvironment,
        on_link: Callable[[Member, Link], None],
        encode_probe_response: Callable[[], bytes],
    ) -> None:
        self.guests = GuestServer()
        self._authenticator = authenticator
        self._environment = environment
        self._limits = environment.limits
        self._on_link = on_link
        self._encode_probe_response = encode_probe_response
        self._server: asyncio.Server | None = None
        self._pending_links: dict[Link, float] = {}
        """Handshakes and probes in progress with their start times, oldest first."""
        self._remote_hosts: dict[Link, str] = {}
        self._limiter = HandshakeLimiter(self._limits)

    async def start(self, address: str) -> int:
        """Listen on `address` and return the bound port."""
        host, port = parse_listen_address(address)
        self._server = await asyncio.get_running_loop().create_server(
            lambda: _InboundConnection(self._accept_connection),
            host,
            port,
            backlog=ACCEPT_BACKLOG,
        )
        return int(self._server.sockets[0].getsockname()[1])

    def close(self) -> None:
        if self._server is not None:
            self._server.close()
        for link in list(self._pending_links):
            link.abort("closed locally")

    def expire_handshakes(self, now_seconds: float) -> None:
        self._limiter.remove_idle_hosts(now_seconds)
        for (
            connection
        ) in self.guests.light_links.connections.values():  # Their time runs from the last frame.
            if (link := connection.link).last_activity_seconds > self._pending_links.get(link, math.inf):
                del self._pending_links[link]
                self._pending_links[link] = now_seconds
        while self._abort_oldest_handshake(now_seconds - self._limits.handshake_timeout_seconds):
            pass

    def handle_handshake(self, link: Link) -> None:
        member = self._find_member(link)
        protocol = link.tls.selected_alpn_protocol()
        if protocol == GUEST_PROTOCOL and (guest := self._authenticator.find_guest(_get_certificate(link))):
            self.guests.adopt_link(guest, link)
        elif protocol == GUEST_PROTOCOL and member is not None and self.guests.member_handler:
            self.guests.accept_request(member, link, self.guests.member_handler)
        elif member is None or protocol == GUEST_PROTOCOL:
            self._environment.counters.failed_handshakes += 1
            link.abort("unknown certificate")
        elif protocol not in (LINK_PROTOCOL, PROBE_PROTOCOL):
            self._environment.counters.failed_handshakes += 1
            self._environment.refuse_protocol_version(member.name, link)
        elif protocol == PROBE_PROTOCOL:
            link.send_frames([self._encode_probe_response()])
            link.start_close()

    def handle_control_frame(self, link: Link, frame_type: int) -> None:
        member = self._find_member(link)
        if member is None or frame_type != HELLO_FRAME or link.is_closing:
            link.abort(f"unexpected frame type {frame_type}")
        else:
            del self._pending_links[link]
            self._limiter.return_token(self._remote_hosts.pop(link))
            self._on_link(member, link)

    def handle_frame(self, frame: bytes) -> None:
        """Ignore `frame`: a probe carries no requests."""

    def handle_read(self, frame_count: int, byte_count: int, is_progress_only: bool) -> None:
        """Do nothing: a probe ends within `handshake_timeout_seconds`."""

    def handle_writable(self) -> None:
        """Do nothing: the listener queues no frames."""

    def handle_close(self, link: Link) -> None:
        self._pending_links.pop(link, None)
        self._environment.links.discard(link)
        self._remote_hosts.pop(link, None)
        if not link.is_established:
            self._environment.counters.failed_handshakes += 1

    def _find_member(self, link: Link) -> Member | None:
        return self._authenticator.find_member(_get_certificate(link))

    def _accept_connection(self, transport: asyncio.BaseTransport) -> None:
        environment, now_seconds = self._environment, time.monotonic()
        host = (transport.get_extra_info("peername") or ("",))[0]  # A reset connection has no address.
        is_full = (
            len(self._pending_links) >= self._limits.max_inbound_handshakes
            or len(environment.links) >= environment.max_connections
        )
        if not self._limiter.acquire_token(host, now_seconds) or (
            is_full and not self._abort_oldest_handshake(now_seconds - self._limits.handshake_grace_seconds)
        ):
            environment.counters.failed_handshakes += 1
            transport.close()
            return
        session = TlsSession(self._authenticator.context, None, environment.tls_buffers)
        link = Link(self, environment.counters, session, self._limits)
        self._pending_links[link], self._remote_hosts[link] = now_seconds, host
        environment.links.add(link)
        transport.set_protocol(link)
        link.connection_made(transport)

    def _abort_oldest_handshake(self, started_before_seconds: float) -> bool:
        link = next(iter(self._pending_links), None)
        if link is None or self._pending_links[link] >= started_before_seconds:
            return False
        del self._pending_links[link]
        link.abort("handshake timeout")
        return True


def _get_certificate(link: Link) -> bytes:
    return link.tls.getpeercert(binary_form=True) or b""


class _InboundConnection(asyncio.Protocol):
    """Defers the creation of a link until the remote address is known."""

    def __init__(self, on_connection: Callable[[asyncio.BaseTransport], None]) -> None:
        self._on_connection = on_connection

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._on_connection(transport)
