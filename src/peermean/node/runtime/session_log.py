"""Logs each session's announcement, close and end, and what a slow one is waiting for."""

import logging
from collections.abc import Iterable
from dataclasses import dataclass

from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.status import SessionStatus

SLOW_SESSION_SECONDS = 10.0
"""A session is logged as slow at this age, and again each time that its age has doubled."""
_EVENTS = {"open": "session announced", "done": "session done", "refused": "session refused"}
_LOGGED_FIELDS = ("topic", "period", "reason", "is_counted", "exclusion_reason")
_PROGRESS_FIELDS = ("phase", "age_seconds", "awaited_members")

logger = logging.getLogger(__name__)


@dataclass
class _LoggedSession:
    event: str = ""
    slow_at_seconds: float = SLOW_SESSION_SECONDS


class SessionLog:
    def __init__(self) -> None:
        self._sessions: dict[str, _LoggedSession] = {}
        self._changed_sessions: dict[str, Engine] = {}

    def schedule_change(self, engine: Engine, session_id: str) -> None:
        """Log it after the frames of the current job have left, since a close passes through every node."""
        if not self._changed_sessions:
            engine.services.host.call_later(0.0, self._log_changes)
        self._changed_sessions[session_id] = engine

    def _log_changes(self) -> None:
        sessions, self._changed_sessions = self._changed_sessions, {}
        for session_id, engine in sessions.items():
            self._log_change(engine.owner.get_status(session_id))

    def _log_change(self, status: SessionStatus) -> None:
        logged = self._sessions.setdefault(status.id, _LoggedSession())
        event = _EVENTS.get(status.status, "session closed")
        if event != logged.event:
            logged.event = event
            is_adverse = status.status == "refused" or (status.has_input and status.is_counted is False)
            level = logging.WARNING if is_adverse else logging.INFO
            logger.log(level, event, extra=_select_fields(status, _LOGGED_FIELDS))
        if status.is_final:
            del self._sessions[status.id]

    def log_slow_sessions(self, owner: OwnerApi) -> None:
        for session_id, age_seconds in owner.list_session_ages().items():
            logged = self._sessions.setdefault(session_id, _LoggedSession())
            if age_seconds >= logged.slow_at_seconds:
                logged.slow_at_seconds = 2 * age_seconds
                fields = _select_fields(owner.get_status(session_id), _LOGGED_FIELDS + _PROGRESS_FIELDS)
                logger.warning("session is slow", extra=fields)


def _select_fields(status: SessionStatus, names: Iterable[str]) -> dict[str, object]:
    return {"session": status.id} | {
        name: value for name in names if (value := getattr(status, name)) is not None
    }
