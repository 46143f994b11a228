"""One request and one reply on the peer port, for a guest: a holder of keys that are in no roster.

A guest's keys open no link and no probe, and each guest has one connection at a time. An admitted member can
make such a request too, to a separate handler.
"""

import asyncio
import math
import ssl
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial

from peermean.crypto.tls_certificates import compute_subject_name, extract_public_key
from peermean.errors import ForbiddenError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.network.framing import (
    DATA_FRAME,
    HELLO_FRAME,
    INCARNATION_SIZE,
    FrameDecoder,
    FramingError,
    encode_frame,
)
from peermean.network.light_links import LightLinks
from peermean.network.link import Link
from peermean.network.name_lookup import connect_to_address
from peermean.network.tls import GUEST_PROTOCOL, VERSION_MISMATCH_MESSAGE, create_client_context

MAX_REQUEST_BYTES = 2**14
MIN_INTERVAL_SECONDS = 0.5
"""Between two replies to one guest."""
TIMEOUT_SECONDS = 30.0

GuestHandler = Callable[[Member, bytes, Callable[[bytes], None]], None]
"""Gets the guest's record, its request, and the function that sends the reply."""


class GuestServer:
    def __init__(self) -> None:
        self.handler: GuestHandler = lambda guest, request, send_reply: None
        self.member_handler: GuestHandler | None = None
        self.light_links = LightLinks()
        self._links: dict[bytes, tuple[Link, float]] = {}
        """Per guest key, the latest connection and the time from which it is answered."""

    def adopt_link(self, guest: Member, link: Link) -> None:
        """The listener keeps `link` among its handshakes, which bounds its lifetime."""
        if guest.vote_key:
            self.accept_request(guest, link, self.handler)
        else:
            self.light_links.adopt_link(guest.name, link)

    def accept_request(self, guest: Member, link: Link, handler: GuestHandler) -> None:
        now_seconds = time.monotonic()
        self._links = {
            key: item for key, item in self._links.items() if item[1] > now_seconds - TIMEOUT_SECONDS
        }
        previous, due_seconds = self._links.get(guest.signing_key, (None, -math.inf))
        if previous is not None:
            previous.abort("the guest has connected again")
        if due_seconds <= now_seconds:  # Otherwise this connection takes the turn of the aborted one.
            due_seconds = max(now_seconds, due_seconds + MIN_INTERVAL_SECONDS)
        self._links[guest.signing_key] = link, due_seconds
        link.owner = _GuestConnection(guest, link, handler, due_seconds)


class _GuestConnection:
    def __init__(self, guest: Member, link: Link, handler: GuestHandler, due_seconds: float) -> None:
        self._guest = guest
        self._link = link
        self._handler = handler
        self._byte_count = 0
        self._has_request = False
        self._listener = link.owner
        self._due_seconds = due_seconds

    def handle_handshake(self, link: Link) -> None:
        """Do nothing: the listener has authenticated the guest."""

    def handle_close(self, link: Link) -> None:
        self._listener.handle_close(link)

    def handle_frame(self, frame: bytes) -> None:
        if not self._has_request and len(frame) <= MAX_REQUEST_BYTES:
            self._has_request = True
            asyncio.get_running_loop().call_later(
                self._due_seconds - time.monotonic(), self._run_handler, frame
            )

    def handle_control_frame(self, link: Link, frame_type: int) -> None:
        if frame_type != HELLO_FRAME:
            link.abort(f"unexpected frame type {frame_type}")

    def handle_read(self, frame_count: int, byte_count: int, is_progress_only: bool) -> None:
        self._byte_count += byte_count
        if self._byte_count > 2 * MAX_REQUEST_BYTES:
            self._link.abort("the guest's request is too long")

    def handle_writable(self) -> None:
        """Do nothing: the link queues the whole reply."""

    def _run_handler(self, request: bytes) -> None:
        if not self._link.is_closing:
            self._handler(self._guest, request, self._send_reply)

    def _send_reply(self, reply: bytes) -> None:
        if not self._link.is_closing:
            self._link.send_frames([reply])
            self._link.start_close()


async def send_guest_request(
    identity: Identity, address: str, signing_key: bytes | None, request: bytes
) -> bytes:
    """Return the reply of the node at `address`, which must have `signing_key` unless that is None.

    Raise ForbiddenError if it has another key or does not admit `identity`, otherwise UnavailableError.
    """
    context = create_client_context(identity, GUEST_PROTOCOL)
    denial = "does not know the invitation, or it has expired"
    async with (
        open_guest_connection(identity, context, address, signing_key, denial) as (reader, writer),
        asyncio.timeout(TIMEOUT_SECONDS),
    ):
        writer.write(encode_frame(DATA_FRAME, request))
        return await _read_data_frame(reader)


@asynccontextmanager
async def open_guest_connection(
    identity: Identity,
    context: ssl.SSLContext,
    address: str,
    signing_key: bytes | None,
    denial: str = "does not admit this key",
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    """Yield the streams after the hello. Errors, also of the body, are those of `send_guest_request`."""
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            server_name = compute_subject_name(identity.signing_key)
            connect = partial(asyncio.open_connection, ssl=context, server_hostname=server_name)
            reader, writer = await connect_to_address(address, connect)
        try:
            tls = writer.get_extra_info("ssl_object")
            if signing_key not in (None, extract_public_key(tls.getpeercert(binary_form=True))):
                raise ForbiddenError(f"the node at {address} has another key than the inviter had")
            if tls.selected_alpn_protocol() != GUEST_PROTOCOL:
                raise UnavailableError(f"cannot use the node at {address}: {VERSION_MISMATCH_MESSAGE}")
            writer.write(encode_frame(HELLO_FRAME, bytes(INCARNATION_SIZE)))
            yield reader, writer
        finally:
            writer.transport.abort()
    except (OSError, UnicodeError, FramingError) as error:
        if getattr(error, "reason", None) == "TLSV1_ALERT_ACCESS_DENIED":
            raise ForbiddenError(f"the node at {address} {denial}") from error
        raise UnavailableError(f"no answer from the node at {address}: {str(error) or 'timeout'}") from error


async def _read_data_frame(reader: asyncio.StreamReader) -> bytes:
    decoder = FrameDecoder()
    while chunk := await reader.read(2**16):
        for frame_type, payload in decoder.decode_frames(chunk):
            if frame_type == DATA_FRAME:
                return payload
    raise ConnectionError("the connection closed")
