"""A diagnostic handshake that tells why a member cannot be reached, without disturbing the node's links."""

import asyncio
import socket
import time
from dataclasses import dataclass
from enum import StrEnum
from typing import Annotated

import msgspec

from peermean.addresses import parse_address
from peermean.crypto.tls_certificates import compute_subject_name
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.protocol_reports import ProtocolReport
from peermean.network.framing import HEADER
from peermean.network.tls import PROBE_NAME_PREFIX, PROBE_PROTOCOL, create_client_context, get_certificate

MAX_RESPONSE_SIZE = 256
MAX_UNIX_SECONDS = 1e12


class RosterSummary(msgspec.Struct, array_like=True, frozen=True):
    """A node's newest roster."""

    version: int
    roster_id: bytes


class ProbeResponse(msgspec.Struct, array_like=True, frozen=True):
    """What a node tells the other members about itself. Nothing verifies it."""

    roster: RosterSummary | None
    release: Annotated[str, msgspec.Meta(max_length=64)]
    unix_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_UNIX_SECONDS)]
    is_ready: bool
    protocols: ProtocolReport = ProtocolReport()

    def compute_clock_offset(self, sent_at: float, received_at: float) -> float:
        """Return the least offset of the node's clock that fits the Unix times of request and response."""
        return self.unix_seconds - min(max(self.unix_seconds, sent_at), received_at)


_response_decoder = msgspec.msgpack.Decoder(ProbeResponse)


def decode_probe_response(data: bytes) -> ProbeResponse:
    """Raise ProtocolViolationError if `data` is malformed."""
    return decode_peer_data(data, _response_decoder, "probe response")


class ProbeStatus(StrEnum):
    REACHABLE = "reachable"
    OUTBOUND_ONLY = "outbound-only"
    UNREACHABLE = "unreachable"
    UNRESPONSIVE = "unresponsive"
    WRONG_CERTIFICATE = "wrong certificate"
    REJECTED = "rejected"
    WRONG_PROTOCOL = "wrong protocol"
    WRONG_VERSION = "wrong protocol version"


@dataclass(frozen=True)
class ProbeResult:
    status: ProbeStatus
    detail: str = ""
    response: ProbeResponse | None = None
    clock_offset_seconds: float | None = None
    """How far the member's clock is ahead of this host's."""

    @property
    def roster(self) -> RosterSummary | None:
        return self.response.roster if self.response else None


class Prober:
    def __init__(self, identity: Identity, timeout_seconds: float) -> None:
        self._context = create_client_context(identity, PROBE_PROTOCOL)
        self._server_name = PROBE_NAME_PREFIX + compute_subject_name(identity.signing_key)
        self._timeout_seconds = timeout_seconds

    async def probe_member(self, member: Member) -> ProbeResult:
        if member.address is None:
            return ProbeResult(ProbeStatus.OUTBOUND_ONLY)
        try:
            connection = await asyncio.to_thread(
                socket.create_connection, parse_address(member.address), self._timeout_seconds
            )
        except (OSError, UnicodeError) as error:
            return ProbeResult(ProbeStatus.UNREACHABLE, str(error))
        try:
            async with asyncio.timeout(self._timeout_seconds):
                return await self._request_response(member, connection)
        except TimeoutError:
            return ProbeResult(ProbeStatus.UNRESPONSIVE, f"no answer within {self._timeout_seconds:g} s")
        except (OSError, ProtocolViolationError) as error:
            return ProbeResult(ProbeStatus.WRONG_PROTOCOL, str(error) or "connection closed")

    async def _request_response(self, member: Member, connection: socket.socket) -> ProbeResult:
        sent_at = time.time()
        reader, writer = await asyncio.open_connection(
            sock=connection, ssl=self._context, server_hostname=self._server_name
        )
        try:
            tls = writer.get_extra_info("ssl_object")
            if tls.getpeercert(binary_form=True) != get_certificate(member):
                return ProbeResult(ProbeStatus.WRONG_CERTIFICATE)
            if tls.selected_alpn_protocol() != PROBE_PROTOCOL:
                return ProbeResult(ProbeStatus.WRONG_VERSION)
            (length,) = HEADER.unpack(await reader.readexactly(HEADER.size))
            data = await reader.readexactly(min(length, MAX_RESPONSE_SIZE))
        except (OSError, EOFError):
            return ProbeResult(ProbeStatus.REJECTED)
        finally:
            writer.transport.abort()
        response = decode_probe_response(data)
        offset_seconds = response.compute_clock_offset(sent_at, time.time())
        return ProbeResult(ProbeStatus.REACHABLE, response=response, clock_offset_seconds=offset_seconds)
