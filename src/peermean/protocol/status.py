"""The state of a session as a member's owner sees it. Clients import this module, so it loads no kernel."""

from typing import Annotated, Literal

import msgspec

from peermean.errors import RequestQueuedError

Status = Literal["open", "running", "delayed", "refused", "done"]
InputStatus = Literal["none", "pending", "committed"]
RequestKind = Literal["submission", "correction", "withdrawal"]
RequestState = Literal["queued", "sending", "unconfirmed", "committed", "dropped", "replaced", "failed"]
LossCause = Literal["old-disk", "empty-disk", "unverified-disk"]
"""Why a member cannot rely on its disk. It is unverified if too many neighbors have lost their own."""
FINAL_STATUSES = ("done", "refused")
PHASES = (
    "submission",
    "queued",
    "agreement",
    "mixing",
    "prices",
    "certification",
    "finished",
)
"""The values of `SessionStatus.phase`, in order. A session may skip some."""
_INPUT_STATE_HELP = (
    "committed: other members hold the shares of this member's input, so the node can be switched off. It "
    "counts if the session gets enough inputs. none: there is no input, or its withdrawal holds. pending: "
    "the latest submission or withdrawal is not confirmed, so keep the node running."
)
_REQUEST_STATE_HELP = (
    "queued, sending: it is stored, and continues by itself. unconfirmed: the session's outcome decides "
    "whether it counts. dropped: the session closed first. replaced: by a request of another copy of this "
    "member. Like a failed one, those two never count."
)
_NODE_ADVICE = (
    "It continues by itself, and nothing more needs doing, but do not switch off or quit while it is pending"
)
_LIGHT_ADVICE = (
    "It continues while `peermean app` runs, and with the next `peermean session status`, so run one of them "
    "until it is no longer pending. It does not advance while this computer is off"
)


class Observation(msgspec.Struct, frozen=True):
    """Misbehavior that this member saw itself. It is not agreed with others."""

    member: str
    description: str


class RequestStatus(msgspec.Struct, frozen=True):
    """A submission or withdrawal of this member."""

    kind: RequestKind
    is_standing: bool
    file_name: str | None
    requested_at: float
    state: Annotated[RequestState, msgspec.Meta(description=_REQUEST_STATE_HELP)]
    reason: str | None = None
    """Why it waits, or why it was not committed."""
    is_blocked: bool = False
    """Whether it cannot advance now. It continues by itself once it can."""
    progress: float = 1.0
    may_switch_off: bool = True


class SessionStatus(msgspec.Struct, frozen=True):
    id: str
    topic: str
    period: str
    status: Status
    reason: str | None
    phase: str
    has_input: bool
    finished_at: float | None
    observations: list[Observation]
    is_cancellation_pending: bool = False
    """Whether the organizer has asked for a cancellation, and the session is not final yet."""
    is_counted: bool | None = None
    """Whether the result counts this member. None without a result, or with one stored before 0.3.0."""
    exclusion_reason: str | None = None
    age_seconds: int | None = None
    """While it runs, the time since this process learned of its close."""
    awaited_members: list[str] = []
    """Some of the members from which this node expects a message. They may be waiting for others."""
    input_state: Annotated[InputStatus, msgspec.Meta(description=_INPUT_STATE_HELP)] | msgspec.UnsetType = (
        msgspec.UNSET
    )
    """It is unset in a result that was fetched from before the member joined."""
    early_submitter: str | None = None
    """The member whose input fixed the history while an earlier session of the topic had no result."""
    latest_request: RequestStatus | None = None
    """None also if it is unknown, as after a restore."""
    committed_request: RequestStatus | None = None
    """The request that holds now, if that is known."""

    @property
    def is_final(self) -> bool:
        return self.status in FINAL_STATUSES


def create_queued_error(session_id: str, reason: str | None, is_light: bool) -> RequestQueuedError:
    """Return the answer to a caller that stops waiting for a request which continues."""
    return RequestQueuedError(
        f"the request to session {session_id} is stored and queued, but not committed yet"
        f"{f': {reason}' if reason else ''}. {_LIGHT_ADVICE if is_light else _NODE_ADVICE}"
    )
