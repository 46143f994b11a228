"""A member's side of the later passes. Its submission to the first pass is its consent to them."""

import asyncio
from collections.abc import Sequence

import numpy as np

from peermean.api.config import StandingSubmission
from peermean.api.passes import PassAnswer, PassQuestion
from peermean.errors import ConflictError, InvalidInputError
from peermean.membership.identity import Identity
from peermean.owner.automation.sessions import AutomaticSessions
from peermean.owner.passes.progress import Progress, ProgressReader
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.spec import FloatArray


class PassAnswerer:
    """Each `session_id` is that of a first pass."""

    def __init__(
        self,
        sessions: AutomaticSessions,
        progress: ProgressReader,
        identity: Identity,
        rules: Sequence[StandingSubmission],
    ) -> None:
        self._sessions = sessions
        self._progress = progress
        self._identity = identity
        self._max_repeats = {rule.topic: rule.max_repeats for rule in rules}

    async def answer_due_pass(self, session_id: str) -> None:
        """Answer the current pass, unless the fleet has a function."""
        if (due := await self._find_due_pass(session_id)) and not due[1].has_function:
            await self._submit_answer(*due, function_costs=0.0)

    async def get_question(self, session_id: str) -> PassQuestion:
        progress, fleet = await self._get_due_pass(session_id)
        return PassQuestion(len(progress.passes) + 1, progress.search.compute_loads(fleet).tolist())

    async def submit_function_costs(self, session_id: str, answer: PassAnswer) -> None:
        progress, fleet = await self._get_due_pass(session_id)
        if answer.number != len(progress.passes) + 1:
            raise ConflictError(f"pass {answer.number} of session {session_id} is not open")
        if len(answer.marginal_costs) != len(fleet.lanes):
            raise InvalidInputError(
                f"marginal_costs needs {len(fleet.lanes)} values, one per lane of the fleet"
            )
        await self._submit_answer(progress, fleet, np.array(answer.marginal_costs))

    async def _get_due_pass(self, session_id: str) -> tuple[Progress, Fleet]:
        due = await self._find_due_pass(session_id)
        if due is None or not due[1].has_function:
            raise ConflictError(
                f"no pass of session {session_id} awaits the values of this member's function"
            )
        return due

    async def _find_due_pass(self, session_id: str) -> tuple[Progress, Fleet] | None:
        """A withdrawal from one pass also applies to all later ones."""
        progress = await self._progress.read_progress(session_id)
        if progress is None or progress.is_stopping or (current := progress.current) is None:
            return None
        if (
            current.status != "open"
            or current.has_input
            or self._identity.name not in progress.passes[0].counted
        ):
            return None
        # `has_input` omits a pending answer, whose entry a second one would restart.
        if self._sessions.has_automatic_call(current.id) or not self._sessions.accepts_automatic_input(
            current.id
        ):
            return None
        if any(map(self._sessions.is_withdrawn, progress.refused_ids.union(progress.search.session_ids))):
            return None
        submission = self._sessions.get_submission(session_id)
        if submission.fleet is None:  # A standing input without rows.
            return None
        fleet = await asyncio.to_thread(Fleet.from_bytes, submission.fleet)
        # The fleet of a standing input also has the lanes whose terms the owner has not approved.
        return progress, await asyncio.to_thread(
            fleet.restrict_lanes, progress.search.spec, submission.present
        )

    async def _submit_answer(
        self, progress: Progress, fleet: Fleet, function_costs: FloatArray | float
    ) -> None:
        """Each answer is charged as a repeat of the first pass's input, under the same limit."""
        search, first_id = progress.search, progress.passes[0].session
        policy = self._sessions.get_roster(first_id).policy.session_policy
        answer = await asyncio.to_thread(
            search.compute_answer, fleet, self._identity.noise_secret, policy.persistent_noise, function_costs
        )
        is_standing = self._sessions.accepts_automatic_input(first_id)
        max_repeats = self._max_repeats.get(search.spec.topic) if is_standing else policy.exposure_budget
        summary = summarize_submission(search.spec, self._sessions.get_submission(first_id))
        if progress.current is not None:
            request = StandingRequest(summary, max_repeats, is_pass_answer=True)
            await self._sessions.submit_pass_answer(progress.current.id, answer, request)
