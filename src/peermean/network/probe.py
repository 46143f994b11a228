"""A diagnostic handshake that tells why a member cannot be reached, without disturbing the node's links."""

import asyncio
import socket
from dataclasses import dataclass
from enum import StrEnum

import msgspec

from peermean.addresses import parse_address
from peermean.crypto.tls_certificates import compute_subject_name
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.network.framing import HEADER
from peermean.network.tls import PROBE_NAME_PREFIX, PROBE_PROTOCOL, create_client_context, get_certificate

MAX_RESPONSE_SIZE = 256


class RosterSummary(msgspec.Struct, array_like=True, frozen=True):
    """A node's response to a probe: its newest roster."""

    version: int
    roster_id: bytes


_summary_decoder = msgspec.msgpack.Decoder(RosterSummary)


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
    roster: RosterSummary | None = None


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
                return await self._request_summary(member, connection)
        except TimeoutError:
            return ProbeResult(ProbeStatus.UNRESPONSIVE, f"no answer within {self._timeout_seconds:g} s")
        except (OSError, ProtocolViolationError) as error:
            return ProbeResult(ProbeStatus.WRONG_PROTOCOL, str(error) or "connection closed")

    async def _request_summary(self, member: Member, connection: socket.socket) -> ProbeResult:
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
            response = await reader.readexactly(min(length, MAX_RESPONSE_SIZE))
        except (OSError, EOFError):
            return ProbeResult(ProbeStatus.REJECTED)
        finally:
            writer.transport.abort()
        summary = decode_peer_data(response, _summary_decoder, "probe response") if response else None
        return ProbeResult(ProbeStatus.REACHABLE, roster=summary)
