"""Estimates how many members have submitted, when the organizer asks.

A member reveals one bit, to the session's organizer only: whether it holds an input. The bit depends on no
lane or value, and the result's `counted` list publishes it later. A member may switch off after its
submission, so one group of its home shard answers for it if it is silent. Nothing verifies the answers.
"""

import asyncio
import random

from peermean.api.documents import Turnout
from peermean.errors import ConflictError, ForbiddenError, PeermeanError
from peermean.membership.roster import FAULT_BOUND, Roster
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
        roster = self._sessions.get_roster(session_id)
        names = [member.name for member in roster.members]
        if later_pass := self._sessions.get_spec(session_id).later_pass:
            names = sorted(set(names).intersection(later_pass.members))
        # One sample per session, so that successive estimates differ only by new submissions.
        sample = random.Random(session.id).sample(names, min(len(names), MAX_SAMPLE_SIZE))
        replies = await asyncio.gather(*(self._poll_member(roster, name, session.id) for name in sample))
        scale = len(names) / max(len(sample), 1)
        return Turnout(
            member_count=len(names),
            sample_size=len(sample),
            submitted_count=round(scale * replies.count(b"1")),
            unreachable_count=round(scale * replies.count(None)),
        )

    async def have_light_members_answered(self, pass_id: str, names: list[str]) -> bool:
        """Ask the holders about a sample of `names`, until one has no input to the later pass."""
        roster = self._sessions.get_roster(pass_id)
        names = [name for name in names if roster.find_light_index(name) is not None]
        for name in random.Random(pass_id).sample(names, min(len(names), MAX_SAMPLE_SIZE)):
            if not await self._poll_holders(roster, roster.get_any_index(name), pass_id):
                return False
        return True

    async def _poll_member(self, roster: Roster, name: str, session_id: str) -> bytes | None:
        """Return None if the member is silent and its holders know no input."""
        if (reply := await self._ask_member(name, SubmissionRequest(session_id))) is not None:
            return reply
        return b"1" if await self._poll_holders(roster, roster.get_index(name), session_id) else None

    async def _poll_holders(self, roster: Roster, index: int, session_id: str) -> bool:
        groups = roster.shard_assignment.shards[roster.placements[index].home_shard_index].groups
        holder_names = [roster.members[holder].name for holder in groups[index % len(groups)]]
        request = SubmissionRequest(session_id, index)
        replies = await asyncio.gather(*(self._ask_member(item, request) for item in holder_names))
        return replies.count(b"1") > FAULT_BOUND

    async def _ask_member(self, name: str, request: SubmissionRequest) -> bytes | None:
        if name == self._own_name:
            return self._answer_request(name, request)
        return await self._requests.send_request(name, request, POLL_TIMEOUT_SECONDS)

    def _answer_request(self, name: str, request: SubmissionRequest) -> bytes | None:
        try:
            if self._sessions.get_organizer(request.session_id) != name:
                return None
            return b"1" if self._has_input(request) else b"0"
        except PeermeanError:
            return b"0"  # The announcement has not arrived yet.

    def _has_input(self, request: SubmissionRequest) -> bool:
        session_id, index = request.session_id, request.member_index
        if index is None:
            session = self._sessions.get_session(session_id)
            return session.has_input or session.input_state == "committed"
        roster = self._sessions.get_roster(session_id)
        has_light_answers = (
            roster.protocol.has_light_passes and self._sessions.get_spec(session_id).later_pass
        )
        is_member = index in range(roster.total_member_count if has_light_answers else roster.member_count)
        return is_member and self._sessions.holds_input(session_id, index)
