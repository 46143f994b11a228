"""Estimates how many members have submitted, when the organizer asks. A submission itself sends nothing.

A member reveals one bit, to the session's organizer only: whether it holds an input. The bit depends on no
lane or value, and the result's `counted` list publishes it later. Nothing verifies the answers.
"""

import asyncio
import random

from peermean.api.documents import Turnout
from peermean.errors import ConflictError, ForbiddenError, PeermeanError
from peermean.node.owner.sessions import SessionService
from peermean.node.runtime.engines import EngineGroup
from peermean.node.runtime.peer_requests import SubmissionRequest

MAX_SAMPLE_SIZE = 100
"""The standard error of the submitted share is then at most 5 percentage points."""
POLL_TIMEOUT_SECONDS = 3.0


class TurnoutPoll:
    def __init__(self, engines: EngineGroup, sessions: SessionService, own_name: str) -> None:
        self._requests = engines.peer_requests
        self._sessions = sessions
        self._own_name = own_name
        self._requests.handlers[SubmissionRequest] = self._answer_request

    async def estimate_turnout(self, session_id: str) -> Turnout:
        session, organizer = self._sessions.get_session(session_id), self._sessions.get_organizer(session_id)
        if organizer != self._own_name:
            raise ForbiddenError(
                f"only the organizer {organizer} can see the turnout of session {session_id}"
            )
        if session.is_final:
            raise ConflictError(f"session {session_id} is {session.status}, so it has no turnout to estimate")
        names = [member.name for member in self._sessions.get_roster(session_id).members]
        # One sample per session, so that successive estimates differ only by new submissions.
        sample = random.Random(session.id).sample(names, min(len(names), MAX_SAMPLE_SIZE))
        replies = await asyncio.gather(*(self._ask_member(name, session.id) for name in sample))
        scale = len(names) / len(sample)
        return Turnout(
            member_count=len(names),
            sample_size=len(sample),
            submitted_count=round(scale * replies.count(b"1")),
            unreachable_count=round(scale * replies.count(None)),
        )

    async def _ask_member(self, name: str, session_id: str) -> bytes | None:
        request = SubmissionRequest(session_id)
        if name == self._own_name:
            return self._answer_request(name, request)
        return await self._requests.send_request(name, request, POLL_TIMEOUT_SECONDS)

    def _answer_request(self, name: str, request: SubmissionRequest) -> bytes | None:
        try:
            if self._sessions.get_organizer(request.session_id) != name:
                return None
            return b"1" if self._sessions.get_session(request.session_id).has_input else b"0"
        except PeermeanError:
            return b"0"  # The announcement has not arrived yet.
