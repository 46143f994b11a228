"""The stages of an admitted session and of a request for an input, and the events that change them."""

from collections.abc import Mapping
from enum import Enum, IntEnum, auto
from typing import TypeVar

from peermean.protocol.register.records import LocalUsageError

_Stage = TypeVar("_Stage", bound=Enum)
_Event = TypeVar("_Event", bound=Enum)


class SessionStage(Enum):
    """It is not stored: a restart replays the events from the records and the decisions."""

    ADMITTED = auto()
    """This member lacks the announcement or a history, so it has no layout."""
    OPEN = auto()
    CLOSING = auto()
    """New requests are refused. Those in flight have the grace period to complete."""
    FROZEN = auto()
    """The shards certify their snapshots, and the session then waits for a slot."""
    SUMMING = auto()
    SUMMED = auto()
    """The session waits for its prices and its certificate."""


class SessionEvent(Enum):
    SOURCES_FETCHED = auto()
    CLOSE_VERIFIED = auto()
    GRACE_ENDED = auto()
    MANIFEST_DECIDED = auto()
    TOTALS_COMPLETED = auto()


SESSION_TRANSITIONS = {
    (SessionStage.ADMITTED, SessionEvent.SOURCES_FETCHED): SessionStage.OPEN,
    (SessionStage.OPEN, SessionEvent.CLOSE_VERIFIED): SessionStage.CLOSING,
    (SessionStage.OPEN, SessionEvent.MANIFEST_DECIDED): SessionStage.SUMMING,
    (SessionStage.CLOSING, SessionEvent.GRACE_ENDED): SessionStage.FROZEN,
    (SessionStage.CLOSING, SessionEvent.MANIFEST_DECIDED): SessionStage.SUMMING,
    (SessionStage.FROZEN, SessionEvent.MANIFEST_DECIDED): SessionStage.SUMMING,
    (SessionStage.SUMMING, SessionEvent.TOTALS_COMPLETED): SessionStage.SUMMED,
}
"""An outcome, which may come from a peer, removes the session in any stage."""


class RequestStage(IntEnum):
    """The stage of the latest submission or withdrawal of one session. It is stored."""

    SETTLED = 0
    """The stored submission or withdrawal is the committed one, or there is none."""
    QUEUED = 1
    """It is stored, and waits for the session's admission."""
    WRITING = 2
    UNCONFIRMED = 3
    """Its call has ended. It can count, but no write quorum has registered it."""


class RequestEvent(Enum):
    REQUESTED = auto()
    CALL_STARTED = auto()
    CALL_ENDED_PENDING = auto()
    RESOLVED = auto()
    """The request is committed, or it cannot count and is undone."""


REQUEST_TRANSITIONS = {
    **{(stage, RequestEvent.REQUESTED): RequestStage.QUEUED for stage in RequestStage},
    (RequestStage.QUEUED, RequestEvent.CALL_STARTED): RequestStage.WRITING,
    (RequestStage.QUEUED, RequestEvent.CALL_ENDED_PENDING): RequestStage.UNCONFIRMED,
    (RequestStage.QUEUED, RequestEvent.RESOLVED): RequestStage.SETTLED,
    (RequestStage.WRITING, RequestEvent.CALL_ENDED_PENDING): RequestStage.UNCONFIRMED,
    (RequestStage.WRITING, RequestEvent.RESOLVED): RequestStage.SETTLED,
    (RequestStage.UNCONFIRMED, RequestEvent.RESOLVED): RequestStage.SETTLED,
}


def get_next_stage(
    transitions: Mapping[tuple[_Stage, _Event], _Stage], stage: _Stage, event: _Event
) -> _Stage:
    if (stage, event) not in transitions:
        raise LocalUsageError(f"event {event.name} is illegal in stage {stage.name}")
    return transitions[stage, event]
