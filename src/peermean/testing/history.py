"""A record of what clients send and get back, which `history_checks` checks against the promises.

The record is independent of the transport: the simulator and the HTTP load test fill it through the same
methods. Only the order of each member's own events matters. Violations that depend on it are detected here.
"""

import json
from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import msgspec
from blake3 import blake3

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.sessions.outcome import Outcome, decode_outcome
from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

Response = Literal["accepted", "rejected", "unknown"]
"""`unknown`: the request timed out or its connection broke, so it may have taken effect."""


class Violation(NamedTuple):
    check: str
    session_id: str
    description: str


@dataclass
class SubmissionAttempt:
    """The client sets `response` when it arrives."""

    encoded_submission: bytes
    allow_repeat: bool
    disk_generation: int
    response: Response = "unknown"
    withdrawal_count: int = 0
    """The number of later withdrawals that have begun, and were not rejected."""
    is_withdrawn: bool = False

    @property
    def is_binding(self) -> bool:
        """Whether it was acknowledged, and no withdrawal may have replaced it."""
        return self.response == "accepted" and not (self.withdrawal_count or self.is_withdrawn)


def compute_report_digest(report: ContributionReport) -> str:
    return blake3(msgspec.json.encode(report)).hexdigest(16)


@dataclass
class SessionHistory:
    spec: SessionSpec
    organizer: int
    holders: set[int] = field(default_factory=set)
    """The members that knew the session when they were last asked."""
    close_holders: set[int] = field(default_factory=set)
    """Those of `holders` that reported it as closed."""
    attempts: defaultdict[int, list[SubmissionAttempt]] = field(default_factory=lambda: defaultdict(list))
    answers: defaultdict[tuple[str, bytes], set[int]] = field(default_factory=lambda: defaultdict(set))
    """The members that gave each final answer: `done` with the result, or `refused` with the reason."""
    final_generations: dict[int, int] = field(default_factory=dict)
    """Per member, its disk generation when it last reported a final status."""
    close_generation: int | None = None
    """The organizer's disk generation when it last acknowledged the close."""
    is_cancellation_requested: bool = False
    cancellation_generation: int | None = None
    """The organizer's disk generation when it acknowledged a cancellation without any close request."""
    locked_members: set[int] = field(default_factory=set)
    """The members that enforced this session's lock after they had reported a final status."""
    outcome: bytes | None = None
    roster: Roster | None = None
    """The version of `outcome`, by default that of the history. It must have the same members."""
    concurrent_ids: tuple[str, ...] = ()
    """The sessions whose histories `outcome` merges into that of the result's `history_session`."""
    report_digests: defaultdict[int, set[str]] = field(default_factory=lambda: defaultdict(set))
    """Per member, the contributions that its owner has read."""

    def list_results(self) -> list[dict[str, Any]]:
        return [json.loads(body) for status, body in self.answers if status == "done"]


class History:
    """Members are roster indexes. `strategies` names the cheaters, whose answers are ignored."""

    def __init__(
        self,
        roster: Roster,
        strategies: Mapping[int, str],
        identities: Sequence[Identity] = (),
    ) -> None:
        self.checks_observations = False
        """Set it only if `strategies` names every member that deviates from the protocol."""
        self.identities = identities
        self.sessions: dict[str, SessionHistory] = {}
        self.honest_members = [member for member in range(roster.member_count) if member not in strategies]
        self.roster = roster
        self.member_indexes = {member.name: index for index, member in enumerate(roster.members)}
        self.strategies = strategies
        self.disk_generations = [0] * roster.member_count
        self._statements: dict[tuple[int, str, str], Hashable] = {}
        self._decisions: dict[tuple[str, str], tuple[Hashable, str]] = {}
        self.violations: dict[Violation, None] = {}

    # Recording

    def record_session(self, session_id: str, spec: SessionSpec, organizer: int = 0) -> None:
        if session_id not in self.sessions:
            self.sessions[session_id] = SessionHistory(spec, organizer, holders={organizer})

    def record_submission(
        self, member: int, session_id: str, submission: Submission, allow_repeat: bool = False
    ) -> SubmissionAttempt:
        """Call this before sending the request."""
        attempt = SubmissionAttempt(submission.to_bytes(), allow_repeat, self.disk_generations[member])
        self.sessions[session_id].attempts[member].append(attempt)
        return attempt

    def record_withdrawal(
        self, member: int, session_id: str, is_acknowledged: bool, attempt_count: int | None = None
    ) -> None:
        """Call this before the request, and again after its acknowledgment.

        If requests overlap, `attempt_count` is the number of the member's submissions that preceded it.
        """
        for attempt in self.sessions[session_id].attempts[member][:attempt_count]:
            attempt.is_withdrawn |= is_acknowledged
            attempt.withdrawal_count += not is_acknowledged

    def record_rejected_withdrawal(
        self, member: int, session_id: str, attempt_count: int | None = None
    ) -> None:
        """Note that a recorded withdrawal has had no effect, so that the input before it must still count."""
        for attempt in self.sessions[session_id].attempts[member][:attempt_count]:
            attempt.withdrawal_count -= 1

    def record_lock_conflict(self, member: int, session_id: str) -> None:
        """Note that `member` rejected a submission to another session because of the lock of `session_id`."""
        session = self.sessions[session_id]
        if session.final_generations.get(member) == self.disk_generations[member]:
            session.locked_members.add(member)

    def record_close(self, session_id: str) -> None:
        """Note that the organizer has acknowledged the close."""
        session = self.sessions[session_id]
        session.close_generation = self.disk_generations[session.organizer]

    def record_cancellation(self, session_id: str, is_binding: bool) -> None:
        """Call this before the request, and with `is_binding` once it is acknowledged for an open session."""
        session = self.sessions[session_id]
        session.is_cancellation_requested = True
        if is_binding:
            session.cancellation_generation = self.disk_generations[session.organizer]

    def record_disk_loss(self, member: int) -> None:
        """Note that `member` now has an empty or old disk."""
        self.disk_generations[member] += 1

    def record_departure(self, member: int) -> None:
        """Note that `member` never returns, so it passes on no announcement or close."""
        self.record_disk_loss(member)
        for session_id in self.sessions:
            self.record_status(member, session_id, None, None)

    def record_status(
        self, member: int, session_id: str, status: str | None, reason: str | None, has_input: bool = True
    ) -> None:
        """`status` is None if the member does not know the session."""
        if member in self.strategies:
            return
        session, generation = self.sessions[session_id], self.disk_generations[member]
        if status in ("delayed", "refused") and not reason:
            self._report_violation("delay", session_id, f"member {member} reports {status} without a reason")
        if (status is None or not has_input) and generation in _get_accepting_generations(session, member):
            self._report_violation("durability", session_id, f"member {member} lost an acknowledged input")
        if (
            member == session.organizer
            and status in (None, "open")
            and generation == session.close_generation
        ):
            self._report_violation("durability", session_id, f"member {member} lost an acknowledged close")
        if status == "refused":
            session.answers[status, (reason or "").encode()].add(member)
        if status is None:
            session.holders.discard(member)
        else:
            session.holders.add(member)
        if status in (None, "open"):
            session.close_holders.discard(member)
        else:
            session.close_holders.add(member)
        if status in FINAL_STATUSES:
            session.final_generations[member] = generation
        elif session.final_generations.pop(member, None) == generation:
            self._report_violation(
                "finality", session_id, f"member {member} went from a final status to {status}"
            )

    def record_observation(self, observer: int, session_id: str, name: str, description: str) -> None:
        """Note that the status on `observer` has an observation about the member `name`."""
        if self.member_indexes[name] not in self.strategies and self.checks_observations:
            self._report_violation(
                "accusation", session_id, f"member {observer} notes of {name}: {description}"
            )

    def record_result(self, member: int, session_id: str, body: bytes) -> None:
        if member not in self.strategies:
            self.record_status(member, session_id, "done", None)
            self.sessions[session_id].answers["done", body].add(member)

    def record_outcome(self, session_id: str, outcome: bytes) -> None:
        """`outcome` has been verified."""
        session = self.sessions[session_id]
        if session.outcome is None and isinstance(decoded := decode_outcome(outcome), Outcome):
            session.concurrent_ids = tuple(map(bytes.hex, decoded.progress.concurrent_history_ids))
        session.outcome = outcome

    def record_contribution(self, member: int, session_id: str, report_digest: str) -> None:
        self.sessions[session_id].report_digests[member].add(report_digest)

    def record_statement(self, member: int, session_id: str, slot: str, value: Hashable) -> None:
        """Note that `member` sent `value` in `slot`, in which an honest member sends at most one value."""
        first_value = self._statements.setdefault((member, session_id, slot), value)
        if value != first_value and member not in self.strategies:
            self._report_violation(
                "equivocation", session_id, f"member {member} sent two values as its {slot}"
            )

    def record_decision(self, session_id: str, subject: str, value: Hashable, source: str) -> None:
        """Note that a quorum has certified `value` for `subject`, in the instance named `source`."""
        first_value, first_source = self._decisions.setdefault((session_id, subject), (value, source))
        if value != first_value:
            description = f"the {subject} is certified twice: in {first_source} and in {source}"
            self._report_violation("uniqueness", session_id, description)

    # Queries

    def count_decisions(self) -> int:
        return len(self._decisions)

    def list_pending_members(self, session_id: str, members: Collection[int]) -> list[int]:
        """Return those of `members` that have given no final answer from their current disk."""
        session = self.sessions[session_id]
        if not session.holders and not session.answers and self.disk_generations[session.organizer]:
            return []  # The only copy of the announcement was lost before it spread.
        if session.organizer in self.strategies and not session.answers and not session.close_holders:
            return []  # A cheating organizer need not close its session.
        answered: set[int] = set().union(*session.answers.values())
        return [
            member
            for member in members
            if member not in answered
            or session.final_generations.get(member) != self.disk_generations[member]
        ]

    def list_submitters(self, session: SessionHistory) -> list[int]:
        """Return the honest members that kept an acknowledged input until the session's end."""
        return [
            member
            for member in self.honest_members
            if any(item.is_binding for item in session.attempts[member])
        ]

    def _report_violation(self, check: str, session_id: str, description: str) -> None:
        self.violations[Violation(check, session_id, description)] = None


def _get_accepting_generations(session: SessionHistory, member: int) -> set[int]:
    return {item.disk_generation for item in session.attempts[member] if item.is_binding}
