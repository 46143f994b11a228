"""The documents with which a node tells its operator what needs attention. They contain no costs."""

import logging
from functools import cache
from typing import Literal, get_args

import msgspec

from peermean.membership.protocols import IMPLIED_PROTOCOL_VERSION

AlertKind = Literal[
    "delayed", "submission_failed", "submission_pending", "not_counted", "closing_without_input"
]
ALERT_KINDS: tuple[AlertKind, ...] = get_args(AlertKind)
MAX_CLOCK_OFFSET_SECONDS = 60.0
"""A clock that differs from the other members' by more is reported as wrong."""
OUTDATED_HEADER = "Peermean-Outdated"
"""On every response of a node whose release is outdated for its alliance. Its value says what to do."""


class Alert(msgspec.Struct, frozen=True):
    """A condition of one session that holds now. `reason` quotes no file."""

    kind: AlertKind
    session: str
    topic: str
    period: str
    reason: str


class AlertList(msgspec.Struct, frozen=True):
    """The alerts that hold now."""

    alerts: list[Alert]


class LinkedMember(msgspec.Struct, frozen=True):
    """What a member says about its node. Without an answer, `release` is null."""

    name: str
    release: str | None = None
    is_ready: bool = False
    roster_version: int = 0
    roster_id: str = ""
    clock_offset_seconds: float | None = None
    newest_protocol_version: int = IMPLIED_PROTOCOL_VERSION


class LinkedMemberList(msgspec.Struct, frozen=True):
    """This member, and the outbound-only members, which only a running node can reach."""

    members: list[LinkedMember]


@cache
def log_upgrade_notice(message: str) -> None:
    """Log each `message` once per process. A command prints it to stderr."""
    logging.getLogger("peermean").warning("warning: %s", message)


def describe_clock_offset(offset_seconds: float) -> str:
    """`offset_seconds` is positive for a fast clock."""
    size = abs(offset_seconds)
    duration = f"{size / 3600:,.1f} h" if size >= 3600 else f"{size:,.0f} s"
    return f"{duration} {'fast' if offset_seconds > 0 else 'slow'}"
