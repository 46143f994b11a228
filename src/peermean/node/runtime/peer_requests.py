"""Requests between nodes that need no agreement and belong to no roster version's engine.

They share the engines' links, as batches with a reserved tag. A member that the newest roster omits gets
an answer only about the sessions of its own versions.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from peermean.decoding import decode_peer_data
from peermean.network.transport import Transport
from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE, ROSTER_TAG_SIZE, Batch
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.downloader import MAX_REPLY_BYTES

PEER_REQUEST_TAG = bytes(ROSTER_TAG_SIZE + 1)
"""It is longer than any roster's tag."""
RESULT_PART_BYTES = 2**20


class _Message(msgspec.Struct, array_like=True, frozen=True):
    pass


class SubmissionRequest(_Message, tag=0, frozen=True):
    """The reply is `1` or `0`: whether the receiver has submitted, or holds an input of `member_index`."""

    session_id: str
    member_index: int | None = None


class RosterRequest(_Message, tag=1, frozen=True):
    version: int


class ResultListRequest(_Message, tag=2, frozen=True):
    """With `is_for_own_passes`, the reply lists only the later passes that name the requesting member."""

    roster_version: int
    is_for_own_passes: bool = False


class ResultRequest(_Message, tag=3, frozen=True):
    """The reply is `RESULT_PART_BYTES` of the outcome from `offset` on, or fewer at its end."""

    session_id: str
    offset: int = 0


class PeriodSessionsRequest(_Message, tag=4, frozen=True):
    """See `period_lookup`."""

    normalized_name: str


class EndorsementRequest(_Message, tag=5, frozen=True):
    """See `endorsements`."""

    session_id: str


class StatusRequest(_Message, tag=6, frozen=True):
    """The reply is a `ProbeResponse`."""


class EmptyRegisterRequest(_Message, tag=7, frozen=True):
    """The reply is `1` if the receiver, as a holder, has no input of the sender as a light member."""

    session_id: bytes


class WithdrawalRequest(_Message, tag=8, frozen=True):
    """The reply is the entry of the sender's withdrawal from the finished session, or empty without one."""

    session_id: bytes


Request = (
    SubmissionRequest
    | RosterRequest
    | ResultListRequest
    | ResultRequest
    | PeriodSessionsRequest
    | EndorsementRequest
    | StatusRequest
    | EmptyRegisterRequest
    | WithdrawalRequest
)


class _Envelope(_Message, frozen=True):
    number: int
    request: Request | None
    """None in a reply."""
    reply: bytes | None = None


_decoder = msgspec.msgpack.Decoder(_Envelope)


class PeerRequests:
    """A handler gets the sender's name and the request. It returns the reply, or None to decline."""

    def __init__(self, transport: Transport, is_member: Callable[[str], bool]) -> None:
        self.handlers: dict[type, Callable[[str, Any], bytes | None]] = {}
        self._transport = transport
        self._is_member = is_member
        self._numbers = itertools.count()
        self._pending: dict[tuple[str, int], asyncio.Future[bytes | None]] = {}

    async def send_request(self, name: str, request: Request, timeout_seconds: float | None) -> bytes | None:
        """Return the unverified reply of member `name`, or None if it declines or does not answer."""
        number = next(self._numbers)
        future = self._pending[name, number] = asyncio.Future()
        self._send_envelope(name, _Envelope(number, request))
        try:
            return await asyncio.wait_for(future, timeout_seconds)
        except TimeoutError:
            return None
        finally:
            del self._pending[name, number]

    def handle_frame(self, name: str, data: bytes) -> None:
        """Raise ProtocolViolationError if `data` is malformed."""
        envelope = decode_peer_data(data, _decoder, "peer request")
        if envelope.request is None:
            future = self._pending.get((name, envelope.number))
            if future is not None and not future.done():
                future.set_result(envelope.reply)
        elif self._is_member(name) or isinstance(envelope.request, PeriodSessionsRequest):
            reply = self.handlers[type(envelope.request)](name, envelope.request)
            self._transport.charge_bytes(name, len(reply or b""))
            self._send_envelope(name, _Envelope(envelope.number, None, reply))

    def _send_envelope(self, name: str, envelope: _Envelope) -> None:
        if len(frame := encode(envelope)) < MAX_ENGINE_FRAME_SIZE:
            self._transport.send_frames(name, [encode(Batch(PEER_REQUEST_TAG, [frame]))])


async def download_outcome(
    send_request: Callable[[Request], Awaitable[bytes | None]], session_id: str
) -> bytes:
    """An outcome can exceed a frame, and in one piece it would delay the sender's other frames."""
    parts = []
    for offset in range(0, MAX_REPLY_BYTES, RESULT_PART_BYTES):
        parts.append(await send_request(ResultRequest(session_id, offset)) or b"")
        if len(parts[-1]) != RESULT_PART_BYTES:
            break
    return b"".join(parts)
