"""The state of a session as a member's owner sees it. Clients import this module, so it loads no kernel."""

from typing import Annotated, Literal

import msgspec

Status = Literal["open", "running", "delayed", "refused", "done"]
InputStatus = Literal["none", "pending", "committed"]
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
    "committed: other members hold the shares of this member's input, so it counts even if the node is "
    "switched off. none: there is no input, or its withdrawal holds. pending: the latest submission or "
    "withdrawal is not confirmed, so keep the node running."
)


class Observation(msgspec.Struct, frozen=True):
    """Misbehavior that this member saw itself. It is not agreed with others."""

    member: str
    description: str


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

    @property
    def is_final(self) -> bool:
        return self.status in FINAL_STATUSES
