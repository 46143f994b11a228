"""The HTTP documents of roster proposals and invitations."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from peermean.api.documents import MAX_WAIT_SECONDS

PROPOSAL_ID_LENGTH = 32
MIN_PROPOSAL_ID_LENGTH = 16
"""A competitor could find a proposal of its own with a shorter prefix."""

ProposalStatus = Literal["pending", "vetoed", "withdrawn", "blocked", "approved", "applied"]


class ProposalRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    add: list[dict[str, Any]] = []
    """The contents of request files."""
    update: list[dict[str, Any]] = []
    suspend: list[str] = []
    reinstate: list[str] = []
    expel: list[str] = []
    settings: dict[str, bool | int | float | str | list[str]] = {}
    """Named as in the `policy` of `peermean roster show --json`."""
    renew_board: bool = False


class ProposalInfo(msgspec.Struct, frozen=True):
    """An applied proposal has only `id`, `status` and `roster_version`."""

    id: str
    status: ProposalStatus
    roster_version: int | None = None
    """The version that applied it."""
    proposer: str | None = None
    authority: Literal["members", "board", "own-key"] | None = None
    changes: list[str] = []
    reason: str | None = None
    """Why a blocked proposal does not apply to the current version."""
    approval_count: int = 0
    quorum: int = 0
    board_approval_count: int = 0
    board_threshold: int = 0
    vetoes: list[str] = []
    own_verdict: Literal["approved", "vetoed"] | None = None
    veto_period_ends_at: float | None = None
    expires_at: float | None = None
    is_activation: bool = False
    """Whether it changes only `protocol_version`, so that upgraded nodes approve it by themselves."""


class ProposalList(msgspec.Struct, frozen=True):
    proposals: list[ProposalInfo]


class ProposalQuery(msgspec.Struct, frozen=True):
    wait: Annotated[
        float, Meta(ge=0, le=MAX_WAIT_SECONDS, description="Seconds to wait until the proposal has applied.")
    ] = 0.0


class InvitationQuery(msgspec.Struct, frozen=True):
    name: Annotated[str, Meta(description="The new member's name in the roster.")]


class CreatedInvitation(msgspec.Struct, frozen=True):
    invitation: str
    """The secret argument of `peermean join`."""
    expires_at: float
