"""The conditions that need the operator. The API, the metrics and the webhooks all derive them from here.

A reason is a fixed text or a session's public reason, because an error about a file can quote a cost.
"""

import contextlib
import time
from collections.abc import Iterator

from peermean.api.documents import SessionInfo
from peermean.api.monitoring import Alert, AlertKind
from peermean.errors import NotFoundError, PeermeanError, RequestQueuedError
from peermean.node.monitoring.clock_monitor import ClockMonitor
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.status import UNWRITABLE_REASON
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_session_name

NOT_COUNTED_ALERT_SECONDS = 86_400
"""How long after its result a session keeps the alert `not_counted`."""
SCAN_OVERLAP_SECONDS = 60
MAX_FAILURE_COUNT = 4096
STANDING_FAILURE_REASON = "the standing submission has failed; `peermean node status` shows why"
_REQUEST_FAILURE_REASON = "the latest submission or withdrawal has failed; its response had the cause"
_EMPTY_INPUT_REASON = "the result has none of this member's costs, because its standing input had no lanes"
_DROPPED_REQUEST_REASON = (
    "the session closed before the latest correction or withdrawal was committed, so an earlier input counts"
)
_UNREPLACED_REASON = (
    "the session was refused for lost disks while this node, its organizer, had lost its own; "
    "if it was still open, announce it again yourself"
)
_PENDING_REASON = "too few members have confirmed the latest submission or withdrawal; keep the node running"


class AlertMonitor:
    """It does no work between calls. Failures are in memory, and a standing one recurs after a restart."""

    def __init__(
        self, engines: EngineGroup, sessions: SessionService, clock: ClockMonitor, closing_alert_hours: float
    ) -> None:
        self._engines = engines
        self._sessions = sessions
        self._clock = clock
        self._closing_alert_seconds = 3600 * closing_alert_hours
        self._failure_reasons: dict[str, str] = {}
        """By session ID, oldest first."""
        self._uncounted_sessions: dict[str, SessionInfo] = {}
        self._scanned_until_seconds = 0.0

    def record_failure(self, session_id: str, reason: str) -> None:
        self._failure_reasons[session_id] = reason
        if len(self._failure_reasons) > MAX_FAILURE_COUNT:
            del self._failure_reasons[next(iter(self._failure_reasons))]

    def clear_failure(self, session_id: str, reason: str) -> None:
        if self._failure_reasons.get(session_id) == reason:
            del self._failure_reasons[session_id]

    @contextlib.contextmanager
    def watch_request(self, session_id: str) -> Iterator[None]:
        """Record whether the owner's submission or withdrawal succeeds."""
        try:
            yield
        except NotFoundError:
            raise
        except RequestQueuedError:
            self._failure_reasons.pop(session_id, None)
            raise
        except PeermeanError:
            self.record_failure(session_id[:64], _REQUEST_FAILURE_REASON)
            raise
        self._failure_reasons.pop(session_id, None)

    def list_alerts(self) -> list[Alert]:
        """Raise UnavailableError until the node has loaded its sessions."""
        alerts = [
            _create_alert(session, kind, reason)
            for session in self._sessions.list_unfinished_sessions()
            for kind, reason in self._list_conditions(session)
        ]
        for session in self._list_uncounted_sessions():
            if session.is_counted and _has_dropped_request(session):
                alerts.append(_create_alert(session, "not_counted", _DROPPED_REQUEST_REASON))
            elif session.is_counted:
                alerts.append(_create_alert(session, "not_counted", _EMPTY_INPUT_REASON))
            elif session.status == "done":
                reason = f"the result omits this member: {session.exclusion_reason}"
                alerts.append(_create_alert(session, "not_counted", reason))
            elif loss_reason := self._describe_lost_session(session):
                alerts.append(_create_alert(session, "not_counted", loss_reason))
        return alerts

    def _describe_lost_session(self, session: SessionInfo) -> str | None:
        """Return None if another session of the topic and period has an input, and is not refused.

        A lost disk fetches old refusals too. It reports one only if it has caught up without a result.
        """
        name = normalize_session_name(session.topic, session.period)
        rows = self._sessions.find_rows(SessionFilter(normalized_name=name))
        sessions = [self._sessions.get_session(row.id.hex()) for row in rows]
        other_sessions = [item for item in sessions if item.status != "refused"]
        if any(item.has_input or item.input_state == "committed" for item in other_sessions):
            return None
        if self._has_request(session):
            return LOST_SESSION_REASON
        is_fetching = any(version.is_fetching_sessions for version in self._engines.versions)
        if is_fetching or any(
            item.status == "done" or item.input_state == "pending" for item in other_sessions
        ):
            return None
        is_unreplaced = session.organizer == self._engines.own_name and sessions[-1].id == session.id
        return _UNREPLACED_REASON if is_unreplaced else LOST_SESSION_REASON

    def _has_request(self, session: SessionInfo) -> bool:
        request = session.latest_request
        is_uncommitted = request is not None and request.kind != "withdrawal" and request.state != "committed"
        has_failed = is_uncommitted or session.id in self._failure_reasons
        return session.has_input or has_failed or self._may_have_lost_input(session)

    def _may_have_missed_input(self, session: SessionInfo) -> bool:
        with contextlib.suppress(NotFoundError):  # A fetched result has no record.
            return session.reason == LOST_SESSION_REASON and self._sessions.may_have_missed_input(session.id)
        return False

    def _list_conditions(self, session: SessionInfo) -> Iterator[tuple[AlertKind, str]]:
        if session.status == "delayed" or UNWRITABLE_REASON in (session.reason or ""):
            yield "delayed", session.reason or ""
        if session.input_state == "pending":
            yield "submission_pending", _PENDING_REASON
        elif reason := self._failure_reasons.get(session.id):
            yield "submission_failed", reason
        elif (request := session.latest_request) and request.state != "committed" and not request.is_standing:
            yield "submission_failed", f"the latest {request.kind} is {request.state}: {request.reason}"
        if not session.has_input and session.input_state != "committed" and self._is_closing(session):
            yield "closing_without_input", "the session closes soon, and this member has no input"

    def _get_engine(self, session: SessionInfo) -> Engine:
        engines = {version.roster.version: version.engine for version in self._engines.versions}
        return engines[session.roster_version]

    def _may_have_lost_input(self, session: SessionInfo) -> bool:
        if session.reason != LOST_SESSION_REASON:
            return False
        record = self._get_engine(session).lifecycle.registry.get_record(bytes.fromhex(session.id))
        return record is not None and record.may_have_lost_input

    def _has_empty_input(self, session: SessionInfo) -> bool:
        """Return whether the result counts the input without lanes that stands for a rejected file."""
        if session.is_counted and self._sessions.accepts_automatic_input(session.id):
            with contextlib.suppress(NotFoundError):
                return not self._sessions.get_submission(session.id).present.any()
        return False

    def _is_closing(self, session: SessionInfo) -> bool:
        """A withdrawal is a decision, so it needs no reminder."""
        engine = self._get_engine(session)
        record = engine.lifecycle.registry.read_required_record(bytes.fromhex(session.id))
        if not record.is_open or record.closes_at is None or engine.owner.is_withdrawn(session.id):
            return False
        return 0 < record.closes_at - self._clock.get_alliance_time() <= self._closing_alert_seconds

    def _list_uncounted_sessions(self) -> list[SessionInfo]:
        """Return the recent results and lost sessions that omit a stored, lost or failed own input."""
        now_seconds = time.time()
        oldest_seconds = now_seconds - NOT_COUNTED_ALERT_SECONDS
        since_seconds = min(self._scanned_until_seconds, now_seconds) - SCAN_OVERLAP_SECONDS
        for row in self._sessions.find_finished_rows(max(oldest_seconds, since_seconds)):
            session = self._sessions.get_session(row.id.hex())
            is_uncounted = session.is_counted is False or session.reason == LOST_SESSION_REASON
            is_omitted = is_uncounted and (self._has_request(session) or self._may_have_missed_input(session))
            if (
                is_omitted
                or self._has_empty_input(session)
                or (session.is_counted and _has_dropped_request(session))
            ):
                self._uncounted_sessions[session.id] = session
        self._scanned_until_seconds = now_seconds
        self._uncounted_sessions = {
            key: session
            for key, session in self._uncounted_sessions.items()
            if (session.finished_at or 0) >= oldest_seconds
        }
        return list(self._uncounted_sessions.values())


def _has_dropped_request(session: SessionInfo) -> bool:
    return session.latest_request is not None and session.latest_request.state == "dropped"


def _create_alert(session: SessionInfo, kind: AlertKind, reason: str) -> Alert:
    return Alert(kind, session.id, session.topic, session.period, reason)
