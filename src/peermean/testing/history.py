"""A record of what clients send and get back, and its check against the promises.

The record is independent of the transport: the simulator and the HTTP load test fill it through the same
methods, in the order in which they observe events. Expected values come from the recorded submissions alone.

| Check | Violation |
|---|---|
| `agreement` | Two final answers for one session differ, on two members or at two times |
| `finality` | A member withdraws a final status although it kept its disk |
| `membership` | `counted` and `excluded` do not partition the roster, or a counted member submitted nothing |
| `exactness` | A count or mean differs from that of one whole submission per counted member |
| `bound` | The stated interval does not contain the mean of the counted honest members |
| `durability` | An acknowledged submission is missing although the member kept its disk |
| `differencing` | A member is counted twice for one topic and period without an override |
| `delay` | A `delayed` or `refused` status has no reason |
| `equivocation` | An honest member sends two values where one is allowed, such as two votes in a view |
| `progress` | After the faults stop, an honest member has no final answer for a session |
"""

import itertools
import json
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, create_extreme_submission

Response = Literal["accepted", "rejected", "unknown"]
"""`unknown`: the request timed out or its connection broke, so it may have taken effect."""
NO_INPUT_REASON = "no input"
BOUND_RELATIVE_TOLERANCE = 1e-12


class Violation(NamedTuple):
    check: str
    session_id: str
    description: str


@dataclass
class SubmissionAttempt:
    """The client sets `response` when it arrives."""

    submission: Submission
    allow_repeat: bool
    disk_generation: int
    response: Response = "unknown"


@dataclass
class SessionHistory:
    spec: SessionSpec
    organizer: int
    holders: set[int] = field(default_factory=set)
    """The members that knew the session when they were last asked."""
    attempts: defaultdict[int, list[SubmissionAttempt]] = field(default_factory=lambda: defaultdict(list))
    answers: defaultdict[tuple[str, bytes], set[int]] = field(default_factory=lambda: defaultdict(set))
    """The members that gave each final answer: `done` with the result, or `refused` with the reason."""
    final_generations: dict[int, int] = field(default_factory=dict)
    """Per member, its disk generation when it last reported a final status."""

    def list_results(self) -> list[dict[str, Any]]:
        return [json.loads(body) for status, body in self.answers if status == "done"]


class History:
    """Members are roster indexes. `strategies` names the cheaters, whose answers are ignored.

    The disks of `volatile_members` can be lost at times that the client does not know.
    """

    def __init__(
        self,
        member_names: Sequence[str],
        contributor_threshold: int,
        strategies: Mapping[int, str],
        volatile_members: Collection[int] = (),
    ) -> None:
        self.sessions: dict[str, SessionHistory] = {}
        self.honest_members = [member for member in range(len(member_names)) if member not in strategies]
        self._indexes = {name: index for index, name in enumerate(member_names)}
        self._contributor_threshold = contributor_threshold
        self._strategies = strategies
        self._volatile_members = volatile_members
        self._disk_generations = [0] * len(member_names)
        self._statements: dict[tuple[int, str, str], Hashable] = {}
        self._violations: list[Violation] = []

    # Recording

    def record_session(self, session_id: str, spec: SessionSpec, organizer: int = 0) -> None:
        if session_id not in self.sessions:
            self.sessions[session_id] = SessionHistory(spec, organizer, holders={organizer})

    def record_submission(
        self, member: int, session_id: str, submission: Submission, allow_repeat: bool = False
    ) -> SubmissionAttempt:
        """Call this before sending the request."""
        attempt = SubmissionAttempt(submission, allow_repeat, self._disk_generations[member])
        self.sessions[session_id].attempts[member].append(attempt)
        return attempt

    def record_disk_loss(self, member: int) -> None:
        """Note that `member` now has an empty or old disk."""
        self._disk_generations[member] += 1

    def record_status(self, member: int, session_id: str, status: str | None, reason: str | None) -> None:
        """`status` is None if the member does not know the session."""
        if member in self._strategies:
            return
        session, generation = self.sessions[session_id], self._disk_generations[member]
        if status in ("delayed", "refused") and not reason:
            self._report_violation("delay", session_id, f"member {member} reports {status} without a reason")
        if status == "refused":
            session.answers[status, (reason or "").encode()].add(member)
        if status is None:
            session.holders.discard(member)
        else:
            session.holders.add(member)
        if status in FINAL_STATUSES:
            session.final_generations[member] = generation
        elif (
            session.final_generations.pop(member, None) == generation and member not in self._volatile_members
        ):
            self._report_violation(
                "finality", session_id, f"member {member} went from a final status to {status}"
            )

    def record_result(self, member: int, session_id: str, body: bytes) -> None:
        if member not in self._strategies:
            self.record_status(member, session_id, "done", None)
            self.sessions[session_id].answers["done", body].add(member)

    def record_statement(self, member: int, session_id: str, slot: str, value: Hashable) -> None:
        """Note that `member` sent `value` in `slot`, in which an honest member sends at most one value."""
        first_value = self._statements.setdefault((member, session_id, slot), value)
        if value != first_value and member not in self._strategies:
            self._report_violation(
                "equivocation", session_id, f"member {member} sent two values as its {slot}"
            )

    # Checking

    def list_pending_members(self, session_id: str, members: Collection[int]) -> list[int]:
        """Return those of `members` that have given no final answer from their current disk."""
        session = self.sessions[session_id]
        if not session.holders and not session.answers and self._may_have_lost_disk(session.organizer):
            return []  # The only copy of the announcement was lost before it spread.
        answered: set[int] = set().union(*session.answers.values())
        return [
            member
            for member in members
            if member not in answered
            or session.final_generations.get(member) != self._disk_generations[member]
        ]

    def find_violations(self, live_members: Collection[int] = ()) -> list[Violation]:
        """Check every promise. Each of `live_members` must have a final answer for every session."""
        violations = list(self._violations)
        for session_id, session in self.sessions.items():
            failures = list(self._check_agreement(session))
            for result in session.list_results():
                failures += self._check_result(session, result)
            if pending_members := self.list_pending_members(session_id, live_members):
                failures.append(("progress", f"members {pending_members} have no final answer"))
            violations += [Violation(check, session_id, description) for check, description in failures]
        return violations + list(self._check_differencing())

    def _report_violation(self, check: str, session_id: str, description: str) -> None:
        violation = Violation(check, session_id, description)
        if violation not in self._violations:
            self._violations.append(violation)

    def _check_agreement(self, session: SessionHistory) -> Iterator[tuple[str, str]]:
        if len(session.answers) > 1:
            groups = [f"{status} on {sorted(members)}" for (status, _), members in session.answers.items()]
            yield "agreement", f"the final answers differ: {'; '.join(groups)}"

    def _check_result(self, session: SessionHistory, result: dict[str, Any]) -> Iterator[tuple[str, str]]:
        if sorted([*result["counted"], *result["excluded"]]) != sorted(self._indexes):
            yield "membership", "counted and excluded do not list each member exactly once"
            return
        for name, reason in result["excluded"].items():
            if reason == NO_INPUT_REASON and self._has_durable_submission(session, self._indexes[name]):
                yield "durability", f"{name} is excluded with {reason!r} after an acknowledged submission"
        counted = [self._indexes[name] for name in result["counted"]]
        candidates = [self._list_possible_inputs(session, member) for member in counted]
        if not all(candidates):
            yield "membership", f"member {counted[candidates.index([])]} is counted without a valid input"
            return
        for inputs in itertools.product(*candidates):
            if self._is_exact(session.spec, inputs, result["lanes"]):
                pairs = zip(counted, inputs, strict=True)
                honest_inputs = [submission for member, submission in pairs if member not in self._strategies]
                yield from _check_bounds(session.spec, honest_inputs, result["lanes"])
                return
        yield "exactness", f"the counts or means are not those of the {len(counted)} counted submissions"

    def _may_have_lost_disk(self, member: int, since_generation: int = 0) -> bool:
        return member in self._volatile_members or self._disk_generations[member] > since_generation

    def _is_durable(self, member: int, attempt: SubmissionAttempt) -> bool:
        return attempt.response == "accepted" and not self._may_have_lost_disk(
            member, attempt.disk_generation
        )

    def _has_durable_submission(self, session: SessionHistory, member: int) -> bool:
        is_honest = member not in self._strategies
        return is_honest and any(self._is_durable(member, attempt) for attempt in session.attempts[member])

    def _list_possible_inputs(self, session: SessionHistory, member: int) -> list[Submission]:
        """Return the last durable submission, and each later one that may have replaced it."""
        strategy = self._strategies.get(member)
        if strategy == "max-input":
            return [create_extreme_submission(session.spec)]
        if strategy in ("silent", "out-of-range"):
            return []
        inputs: dict[bytes, Submission] = {}
        for attempt in session.attempts[member]:
            if self._is_durable(member, attempt):
                inputs.clear()
            if attempt.response != "rejected":
                inputs[attempt.submission.to_bytes()] = attempt.submission
        return list(inputs.values())

    def _is_exact(self, spec: SessionSpec, inputs: Sequence[Submission], lanes: list[dict[str, Any]]) -> bool:
        counts, sums = _add_inputs(spec, inputs)
        expected = [
            (name, count, total / (count * spec.scale) if count >= self._contributor_threshold else None)
            for name, count, total in zip(spec.lane_names, counts.tolist(), sums.tolist(), strict=True)
        ]
        return [(lane["lane"], lane["count"], lane["mean"]) for lane in lanes] == expected

    def _check_differencing(self) -> Iterator[Violation]:
        first_ids: dict[tuple[int, str, str], str] = {}
        for session_id, session in self.sessions.items():
            for name in sorted({name for result in session.list_results() for name in result["counted"]}):
                member = self._indexes.get(name, -1)
                if member in self._strategies or any(item.allow_repeat for item in session.attempts[member]):
                    continue
                first_id = first_ids.setdefault((member, session.spec.topic, session.spec.period), session_id)
                if first_id != session_id:
                    yield Violation("differencing", session_id, f"{name} is also counted in {first_id}")


def _add_inputs(
    spec: SessionSpec, inputs: Sequence[Submission]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    counts, sums = np.zeros((2, spec.lane_count), dtype=np.int64)
    for submission in inputs:
        counts += submission.present
        sums += submission.costs * submission.present
    return counts, sums


def _check_bounds(
    spec: SessionSpec, honest_inputs: Sequence[Submission], lanes: list[dict[str, Any]]
) -> Iterator[tuple[str, str]]:
    counts, sums = _add_inputs(spec, honest_inputs)
    for lane, count, total in zip(lanes, counts.tolist(), sums.tolist(), strict=True):
        if count and lane["mean"] is not None:
            mean = total / (count * spec.scale)
            margin = abs(mean) * BOUND_RELATIVE_TOLERANCE
            if not lane["lower"] - margin <= mean <= lane["upper"] + margin:
                yield "bound", f"the honest mean {mean} of lane {lane['lane']} is outside the stated interval"
