"""The messages between a light member and its gateways, in MessagePack.

Each frame of their link is a `LinkFrame`. A query has one reply, which may need several requests.
"""

from typing import Annotated

import msgspec

from peermean.api.documents import SessionInfo, SessionListQuery
from peermean.membership.proposals import Proposal
from peermean.membership.protocol_reports import ProtocolReport

QUERY_TAG = b""
ROSTER_TAG_SIZE = 4
REPLY_PART_BYTES = 2**20
MAX_LISTED_SESSION_COUNT = 200
MAX_PENDING_QUERY_COUNT = 4
"""Per member. A gateway drops further ones."""
STORE_ID_SIZE = 8

_SessionId = Annotated[bytes, msgspec.Meta(max_length=32)]


class _Message(msgspec.Struct, array_like=True, frozen=True):
    pass


class LinkFrame(_Message, frozen=True):
    """It has the encoding of a node's `Batch`."""

    tag: bytes
    """`QUERY_TAG` for requests and replies, or the start of a roster's ID for the segments of tunnels."""
    frames: list[bytes]


class VersionQuery(_Message, tag=0, frozen=True):
    """The reply is the number of the newest roster version."""


class RosterQuery(_Message, tag=1, frozen=True):
    """The reply is a `RosterDocument`. With `has_previous`, it may be a `RosterDelta`."""

    version: int
    has_previous: bool


class ListQuery(_Message, tag=2, frozen=True):
    """The reply is a `ListedPage`."""

    selection: SessionListQuery


class AnnouncementQuery(_Message, tag=3, frozen=True):
    session_id: _SessionId


class AdmissionQuery(_Message, tag=4, frozen=True):
    """The reply is an `AdmissionProof`."""

    session_id: _SessionId


class GenerationQuery(_Message, tag=5, frozen=True):
    """The reply is `AdmissionProof.generations`."""

    session_id: _SessionId


class OutcomeQuery(_Message, tag=6, frozen=True):
    session_id: _SessionId


class StateToken(_Message, frozen=True):
    """The number of requests that one copy of a light member's state has made."""

    store_id: Annotated[bytes, msgspec.Meta(max_length=STORE_ID_SIZE)]
    number: int


class TokenQuery(_Message, tag=7, frozen=True):
    """The gateway stores any `token` as the member's latest. The reply is a `TokenReply`."""

    token: StateToken | None = None


class TokenReply(_Message, frozen=True):
    token: StateToken | None


class RotationQuery(_Message, tag=8, frozen=True):
    """The member's proposal of its own new key. The reply is a `RotationReply`."""

    proposal: Proposal


class RotationReply(_Message, frozen=True):
    refusal: Annotated[str, msgspec.Meta(max_length=1000)] | None = None


class LostSessionQuery(_Message, tag=9, frozen=True):
    """The reply is the number of the session's roster version, if its sealed chain can never count it."""

    roster_id_prefix: _SessionId
    session_id: _SessionId


class EarlierListQuery(_Message, tag=10, frozen=True):
    """Like `ListQuery`, for the roster versions in which the member was not light, if it may read them."""

    selection: SessionListQuery


Query = (
    VersionQuery
    | RosterQuery
    | ListQuery
    | AnnouncementQuery
    | AdmissionQuery
    | GenerationQuery
    | OutcomeQuery
    | TokenQuery
    | RotationQuery
    | LostSessionQuery
    | EarlierListQuery
)


class Request(_Message, frozen=True):
    number: int
    query: Query
    offset: Annotated[int, msgspec.Meta(ge=0)]


class Reply(_Message, frozen=True):
    number: int
    part: bytes | None
    """`REPLY_PART_BYTES` of the reply from the offset on, or fewer at its end. None if there is no reply."""
    protocols: ProtocolReport = ProtocolReport()


class ListedPage(_Message, frozen=True):
    sessions: list[SessionInfo]
    """Oldest first, and without anything about the gateway's own input."""
    has_older: bool
    age_seconds: dict[str, Annotated[float, msgspec.Meta(ge=0, le=2**32)]] = {}
    """Per session ID, the time since its announcement."""
    first_version: Annotated[int, msgspec.Meta(ge=1)] = 1
    """The gateway may lack the member's sessions of the roster versions before this one."""


def copy_public_state(session: SessionInfo, keeps_reason: bool = True) -> SessionInfo:
    """Only a refusal's reason is the same on every node. Others can mention the node's own input."""
    return SessionInfo(
        session.id,
        session.topic,
        session.period,
        session.status,
        session.reason if keeps_reason and session.status == "refused" else None,
        session.phase,
        has_input=False,
        finished_at=session.finished_at,
        observations=[],
        roster_version=session.roster_version,
        organizer=session.organizer,
    )
