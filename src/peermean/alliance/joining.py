"""A new member's side of an invitation: it sends its request, waits, and installs the roster."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from peermean.alliance.member_directory import MemberDirectory
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ConflictError, UnavailableError
from peermean.membership.invitations import Invitation, JoinReply
from peermean.membership.member import Record
from peermean.membership.roster import Roster, verify_document
from peermean.network.guests import MIN_INTERVAL_SECONDS, send_guest_request

MAX_POLL_INTERVAL_SECONDS = 60.0

_reply_decoder = msgspec.msgpack.Decoder(JoinReply)


def join_alliance(
    member: MemberDirectory,
    invitation: Invitation,
    request: Record,
    timeout_seconds: float,
    report_progress: Callable[[str], None],
) -> Roster | None:
    """Return the installed version, or None after `timeout_seconds`. A later call continues the wait.

    The inviter's node must answer the first request. It may be down afterwards.
    """
    start_seconds = time.monotonic()
    reply, last_detail = _send_request(invitation, request), None
    while reply.roster is None:
        if reply.status == "refused":
            raise ConflictError(f"the inviter's node refuses the request: {reply.detail}")
        if reply.detail != last_detail:
            report_progress(last_detail := reply.detail)
        elapsed_seconds = time.monotonic() - start_seconds
        if elapsed_seconds >= timeout_seconds:
            return None
        remaining_seconds = max(timeout_seconds - elapsed_seconds, compute_poll_interval(0))
        time.sleep(min(compute_poll_interval(elapsed_seconds), remaining_seconds))
        try:
            reply = _send_request(invitation, request)
        except UnavailableError as error:
            reply = JoinReply("pending", str(error))
    member.install_roster(roster := verify_document(reply.roster))
    return roster


def compute_poll_interval(elapsed_seconds: float) -> float:
    return max(min(elapsed_seconds / 10, MAX_POLL_INTERVAL_SECONDS), 2 * MIN_INTERVAL_SECONDS)


def _send_request(invitation: Invitation, request: Record) -> JoinReply:
    identity, data = invitation.create_guest_identity(), msgspec.msgpack.encode(request)
    reply = asyncio.run(
        send_guest_request(identity, invitation.inviter_address, invitation.inviter_key, data)
    )
    try:
        return decode_peer_data(reply, _reply_decoder, "join reply")
    except ProtocolViolationError as error:
        raise UnavailableError(f"the inviter's node sent an invalid reply: {error}") from error
