"""Submits the stored input of a lost session to the session that its organizer has announced again.

The owner has consented to exactly these terms, and was told that the input counts. Like a standing
submission, the copy ranks below the owner's requests, and is not made if a lost disk may hide a withdrawal.
An old disk can pass its check, because no request awaits the witnesses. So the holders must confirm it.
"""

import contextlib
from collections.abc import Container

from msgspec.structs import replace

from peermean.api.documents import SessionInfo
from peermean.errors import NotFoundError, PeermeanError
from peermean.files.costs.submissions import ParsedFile
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.owner.automation.sessions import AutomaticInput
from peermean.protocol.lineage.restrictions import list_stricter_settings
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import is_same_spec


class Resubmitter:
    """It omits `standing_topics`, whose rules decide which input a new session gets."""

    def __init__(
        self, engines: EngineGroup, sessions: SessionService, standing_topics: Container[str]
    ) -> None:
        self._engines = engines
        self._sessions = sessions
        self._standing_topics = standing_topics
        self._skipped_ids: set[bytes] = set()
        """The unfinished sessions that replace no lost session with an input."""

    def list_due_sessions(self) -> list[tuple[str, str]]:
        """Return the ID of each open session without a request, with that of the session that it replaces."""
        registries = (version.engine.lifecycle.registry for version in self._engines.versions)
        unfinished_ids = {session_id for registry in registries for session_id in registry.unfinished}
        self._skipped_ids &= unfinished_ids
        due_sessions = []
        for session_id in unfinished_ids - self._skipped_ids:
            with contextlib.suppress(PeermeanError):  # The next call repeats the lookup.
                session = self._sessions.get_session(session_id.hex())
                lost_id = self._find_lost_session(session)
                if lost_id and session.status == "open" and not self._sessions.has_owner_request(session.id):
                    due_sessions.append((session.id, lost_id))
        return due_sessions

    async def submit_stored_input(self, session_id: str, lost_id: str) -> None:
        sessions = self._sessions
        sessions.select_standing_terms(session_id, checks_period_format=False)
        parsed = ParsedFile(sessions.get_submission(lost_id))
        budget = sessions.get_roster(session_id).policy.session_policy.exposure_budget
        await sessions.submit_automatic_input(
            session_id, AutomaticInput(sessions.get_spec(session_id), parsed, budget)
        )

    def _find_lost_session(self, session: SessionInfo) -> str | None:
        """Only the latest request to the topic and period says what the owner wants to count."""
        sessions = self._sessions
        name = normalize_session_name(session.topic, session.period)
        rows = sessions.find_rows(SessionFilter(normalized_name=name))
        session_ids = (row.id.hex() for row in rows if row.id.hex() != session.id)
        latest_id = sessions.request_order.find_latest_session(name, filter(self._has_request, session_ids))
        earlier = sessions.get_session(latest_id) if latest_id else None
        if earlier is not None and earlier.finished_at is None:
            return None  # This node may still be fetching its refusal.
        if earlier is not None and self._is_replacement(session, earlier):
            return earlier.id
        self._skipped_ids.add(bytes.fromhex(session.id))
        return None

    def _has_request(self, session_id: str) -> bool:
        with contextlib.suppress(NotFoundError):  # A fetched result has no request.
            return self._sessions.has_owner_request(session_id)
        return False

    def _is_replacement(self, session: SessionInfo, earlier: SessionInfo) -> bool:
        if earlier.organizer != session.organizer or earlier.roster_version > session.roster_version:
            return False
        policy, earlier_policy = (self._sessions.get_roster(item.id).policy for item in (session, earlier))
        if list_stricter_settings(policy, earlier_policy):  # The owner consented only to `earlier_policy`.
            return False
        if session.topic in self._standing_topics or not self._sessions.is_lost_input_current(earlier.id):
            return False
        try:
            submission = self._sessions.get_submission(earlier.id)
        except NotFoundError:
            return False
        spec = self._sessions.get_spec(session.id)
        # The organizer's node postpones `closes_at` after a late refusal.
        is_same = is_same_spec(replace(self._sessions.get_spec(earlier.id), closes_at=spec.closes_at), spec)
        return is_same and spec.later_pass is None and bool(submission.present.any())
