"""Verifies one neighbor's report about a period, by a roster or an outcome that it cannot forge."""

import asyncio
from contextlib import suppress

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import InvalidInputError
from peermean.membership.roster import Roster, RosterDocument, verify_document, verify_succession
from peermean.node.runtime.peer_requests import PeerRequests, RosterRequest, download_outcome
from peermean.protocol.sessions.outcome import read_announcement, verify_outcome
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import decode_encoded_spec

DOWNLOAD_TIMEOUT_SECONDS = 15.0
"""It bounds how long a false report delays an input."""

_roster_decoder = msgspec.msgpack.Decoder(RosterDocument)


async def has_successor(requests: PeerRequests, source_name: str, roster: Roster) -> bool:
    """Return whether `source_name` sends a next version that `roster` authorizes."""
    data = await requests.send_request(
        source_name, RosterRequest(roster.version + 1), DOWNLOAD_TIMEOUT_SECONDS
    )
    with suppress(ProtocolViolationError, InvalidInputError):
        document = decode_peer_data(data or b"", _roster_decoder, "roster")
        await asyncio.to_thread(lambda: verify_succession(roster, verify_document(document)))
        return True
    return False


async def fetch_counted_names(
    requests: PeerRequests, source_name: str, roster: Roster, session_id: bytes, normalized_name: str
) -> set[str]:
    """Return whom the session counts, or nobody without a certified outcome of that topic and period."""
    with suppress(ProtocolViolationError, TimeoutError):
        async with asyncio.timeout(DOWNLOAD_TIMEOUT_SECONDS):
            data = await download_outcome(
                lambda request: requests.send_request(source_name, request, None), session_id.hex()
            )
        verified = await asyncio.to_thread(verify_outcome, roster, data)
        if verified.session_id == session_id and verified.refusal is None:
            spec = decode_encoded_spec(read_announcement(verified.encoded)[1])
            if normalize_session_name(spec.topic, spec.period) == normalized_name:
                return {roster.all_members[index].name for index in verified.contributors}
    return set()
