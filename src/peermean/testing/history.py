"""A record of what clients send and get back, and its check against the promises.

The record is independent of the transport: the simulator and the HTTP load test fill it through the same
methods. Only the order of each member's own events matters. Expected values come from the recorded
submissions. With bands or noise, they also need the members' keys and the outcome (`contribution_checks`).

| Check | Violation |
|---|---|
| `agreement` | Two final answers for one session differ, on two members or at two times |
| `uniqueness` | A session has two certified openings or results, or an instance has two decisions |
| `finality` | A member withdraws a final status although it kept its disk |
| `identity` | A result has the ID, topic, period or lanes of another session |
| `membership` | `counted` and `excluded` do not partition the roster, or a counted member has no input |
| `accusation` | A result names an honest member as a cheater |
| `exactness` | A count or statistic differs from that of one whole submission per counted member |
| `contribution` | What a member contributed, or reads as its contribution, is not from its submission |
| `bound` | An interval does not contain the honest members' statistic, or differs from its formula |
| `threshold` | A result has too few inputs, or a figure on a lane with too few contributors |
| `durability` | An acknowledged submission or close is missing although the member kept its disk |
| `differencing` | Without an override, a member is counted twice for one period or with the same data |
| `release` | A lock remains after its session was refused or excluded the member |
| `refusal` | A session is refused although enough honest members kept an acknowledged input |
| `cancellation` | A session is cancelled without a request, or has a result after a timely cancellation |
| `protection` | A protected result lacks bands, is a second one without noise, or misuses its history |
| `delay` | A `delayed` or `refused` status has no reason |
| `equivocation` | An honest member sends two values where one is allowed, such as two votes in a view |
| `progress` | After the faults stop, an honest member has no final answer for a closed session |
"""

import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.rules import CANCELLATION_REASON
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.contribution import Contribution
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, create_extreme_submission
from peermean.testing.contribution_checks import check_bias, check_figures, check_submission
from peermean.testing.lane_checks import Failure, PublishedLanes, is_exact_session
from peermean.testing.protection_checks import check_band_centers, check_protections
from peermean.testing.reference import NO_ROWS, Rows, extract_rows

Response = Literal["accepted", "rejected", "unknown"]
"""`unknown`: the request timed out or its connection broke, so it may have taken effect."""
NO_INPUT_REASON = "no input"
ACCUSATION_PREFIX = "invalid contribution"
MAX_INPUT_COMBINATIONS = 20_000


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
    is_withdrawn: bool = False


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
    first_final_generations: dict[int, int] = field(default_factory=dict)
    close_generation: int | None = None
    """The organizer's disk generation when it last acknowledged the close."""
    is_cancellation_requested: bool = False
    cancellation_generation: int | None = None
    """The organizer's disk generation when it acknowledged a cancellation without any close request."""
    locked_members: set[int] = field(default_factory=set)
    """The members that enforced this session's lock after they had reported a final status."""
    outcome: bytes | None = None
    report_digests: defaultdict[int, set[str]] = field(default_factory=lambda: defaultdict(set))
    """Per member, the contributions that its owner has read."""

    def list_results(self) -> list[dict[str, Any]]:
        return [json.loads(body) for status, body in self.answers if status == "done"]


class History:
    """Members are roster indexes. `strategies` names the cheaters, whose answers are ignored."""

    def __init__(
        self, roster: Roster, strategies: Mapping[int, str], identities: Sequence[Identity] = ()
    ) -> None:
        self._identities = identities
        self.sessions: dict[str, SessionHistory] = {}
        self.honest_members = [member for member in range(roster.member_count) if member not in strategies]
        self._roster = roster
        self._indexes = {member.name: index for index, member in enumerate(roster.members)}
        self._strategies = strategies
        self._disk_generations = [0] * roster.member_count
        self._statements: dict[tuple[int, str, str], Hashable] = {}
        self._decisions: dict[tuple[str, str], tuple[Hashable, str]] = {}
        self._violations: dict[Violation, None] = {}

    # Recording

    def record_session(self, session_id: str, spec: SessionSpec, organizer: int = 0) -> None:
        if session_id not in self.sessions:
            self.sessions[session_id] = SessionHistory(spec, organizer, holders={organizer})

    def record_submission(
        self, member: int, session_id: str, submission: Submission, allow_repeat: bool = False
    ) -> SubmissionAttempt:
        """Call this before sending the request."""
        attempt = SubmissionAttempt(submission.to_bytes(), allow_repeat, self._disk_generations[member])
        self.sessions[session_id].attempts[member].append(attempt)
        return attempt

    def record_withdrawal(self, member: int, session_id: str, is_acknowledged: bool) -> None:
        """Call this before the request, and again after its acknowledgment."""
        for attempt in self.sessions[session_id].attempts[member]:
            attempt.response = "rejected" if attempt.response == "rejected" else "unknown"
            if is_acknowledged:
                attempt.is_withdrawn = True

    def record_lock_conflict(self, member: int, session_id: str) -> None:
        """Note that `member` rejected a submission to another session because of the lock of `session_id`."""
        session = self.sessions[session_id]
        if session.final_generations.get(member) == self._disk_generations[member]:
            session.locked_members.add(member)

    def record_close(self, session_id: str) -> None:
        """Note that the organizer has acknowledged the close."""
        session = self.sessions[session_id]
        session.close_generation = self._disk_generations[session.organizer]

    def record_cancellation(self, session_id: str, is_binding: bool) -> None:
        """Call this before the request, and with `is_binding` once it is acknowledged for an open session."""
        session = self.sessions[session_id]
        session.is_cancellation_requested = True
        if is_binding:
            session.cancellation_generation = self._disk_generations[session.organizer]

    def record_disk_loss(self, member: int) -> None:
        """Note that `member` now has an empty or old disk."""
        self._disk_generations[member] += 1

    def record_departure(self, member: int) -> None:
        """Note that `member` never returns, so it passes on no announcement or close."""
        self.record_disk_loss(member)
        for session_id in self.sessions:
            self.record_status(member, session_id, None, None)

    def record_status(
        self, member: int, session_id: str, status: str | None, reason: str | None, has_input: bool = True
    ) -> None:
        """`status` is None if the member does not know the session."""
        if member in self._strategies:
            return
        session, generation = self.sessions[session_id], self._disk_generations[member]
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
            session.first_final_generations.setdefault(member, generation)
        elif session.final_generations.pop(member, None) == generation:
            self._report_violation(
                "finality", session_id, f"member {member} went from a final status to {status}"
            )

    def record_result(self, member: int, session_id: str, body: bytes) -> None:
        if member not in self._strategies:
            self.record_status(member, session_id, "done", None)
            self.sessions[session_id].answers["done", body].add(member)

    def record_outcome(self, session_id: str, outcome: bytes) -> None:
        """`outcome` has been verified."""
        self.sessions[session_id].outcome = outcome

    def record_contribution(self, member: int, session_id: str, report_digest: str) -> None:
        self.sessions[session_id].report_digests[member].add(report_digest)

    def record_statement(self, member: int, session_id: str, slot: str, value: Hashable) -> None:
        """Note that `member` sent `value` in `slot`, in which an honest member sends at most one value."""
        first_value = self._statements.setdefault((member, session_id, slot), value)
        if value != first_value and member not in self._strategies:
            self._report_violation(
                "equivocation", session_id, f"member {member} sent two values as its {slot}"
            )

    def record_decision(self, session_id: str, subject: str, value: Hashable, source: str) -> None:
        """Note that a quorum has certified `value` for `subject`, in the instance named `source`."""
        first_value, first_source = self._decisions.setdefault((session_id, subject), (value, source))
        if value != first_value:
            description = f"the {subject} is certified twice: in {first_source} and in {source}"
            self._report_violation("uniqueness", session_id, description)

    # Checking

    def count_decisions(self) -> int:
        return len(self._decisions)

    def list_pending_members(self, session_id: str, members: Collection[int]) -> list[int]:
        """Return those of `members` that have given no final answer from their current disk."""
        session = self.sessions[session_id]
        if not session.holders and not session.answers and self._disk_generations[session.organizer]:
            return []  # The only copy of the announcement was lost before it spread.
        if session.organizer in self._strategies and not session.answers and not session.close_holders:
            return []  # A cheating organizer need not close its session.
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
        lock_holders: dict[Hashable, str] = {}
        for session_id, session in self.sessions.items():
            failures = list(self._check_agreement(session))
            counted: set[int] = set()
            for result in session.list_results():
                failures += self._check_result(session_id, result)
                counted.update(self._indexes[name] for name in self._indexes.keys() & result["counted"])
            failures += self._check_locks(session_id, counted, lock_holders)
            failures += self._check_refusal(session)
            failures += self._check_cancellation(session)
            if pending_members := self.list_pending_members(session_id, live_members):
                failures.append(("progress", f"members {pending_members} have no final answer"))
            violations += [Violation(check, session_id, description) for check, description in failures]
        results = {key: result for key, session in self.sessions.items() for result in session.list_results()}
        protected_ids = [key for key in results if self.sessions[key].spec.mode == "protected"]
        for session_id, description in check_protections(self._roster, results, protected_ids):
            violations.append(Violation("protection", session_id, description))
        return violations

    def count_exclusions(self, session_id: str, faulty_members: Collection[int]) -> Counter[str]:
        """Count the acknowledged inputs of honest members without faults, and the excluded ones."""
        session, counters = self.sessions[session_id], Counter[str]()
        members = set(self.list_submitters(session)).difference(faulty_members)
        for result in session.list_results()[:1]:
            counters["healthy inputs"] = len(members)
            counters["healthy inputs excluded"] = len(
                members & set(map(self._indexes.get, result["excluded"]))
            )
        return counters

    def list_submitters(self, session: SessionHistory) -> list[int]:
        """Return the honest members that kept an acknowledged input until the session's end."""
        return [
            member
            for member in self.honest_members
            if any(self._is_durable(session, member, item) for item in session.attempts[member])
        ]

    def _check_refusal(self, session: SessionHistory) -> Iterator[Failure]:
        if session.organizer in self._strategies:
            return
        input_count = len(self.list_submitters(session))
        policy = self._roster.policy
        # A protected session with history needs more inputs in a large alliance.
        history_input_count = policy.session_policy.min_history_share / 2 * self._roster.member_count
        required_count = max(policy.minimum_inputs, (session.spec.mode == "protected") * history_input_count)
        for status, reason in session.answers:
            if (
                status == "refused"
                and input_count >= required_count
                and reason.decode() != CANCELLATION_REASON
            ):
                yield "refusal", f"refused with {input_count} acknowledged inputs: {reason.decode()}"

    def _check_cancellation(self, session: SessionHistory) -> Iterator[Failure]:
        if session.organizer in self._strategies:
            return
        is_cancelled = ("refused", CANCELLATION_REASON.encode()) in session.answers
        if is_cancelled and not session.is_cancellation_requested:
            yield "cancellation", "the session is cancelled although its organizer never requested it"
        if (
            session.cancellation_generation == self._disk_generations[session.organizer]
            and session.list_results()
        ):
            yield "cancellation", "the session has a result although it was cancelled while open"

    def _report_violation(self, check: str, session_id: str, description: str) -> None:
        self._violations[Violation(check, session_id, description)] = None

    def _check_agreement(self, session: SessionHistory) -> Iterator[Failure]:
        if len(session.answers) > 1:
            groups = [f"{status} on {sorted(members)}" for (status, _), members in session.answers.items()]
            yield "agreement", f"the final answers differ: {'; '.join(sorted(groups, key=len))}"

    def _check_result(self, session_id: str, result: dict[str, Any]) -> Iterator[Failure]:
        session = self.sessions[session_id]
        identity = result["id"], result["topic"], result["period"], [lane["lane"] for lane in result["lanes"]]
        if identity != (session_id, session.spec.topic, session.spec.period, list(session.spec.lane_names)):
            yield "identity", f"the result describes another session than the announced one: {identity[:3]}"
            return
        if sorted([*result["counted"], *result["excluded"]]) != sorted(self._indexes):
            yield "membership", "counted and excluded do not list each member exactly once"
            return
        if len(result["counted"]) < self._roster.policy.minimum_inputs:
            yield "threshold", f"the session was not refused with {len(result['counted'])} inputs"
        yield from self._check_exclusions(session, result["excluded"])
        counted = [self._indexes[name] for name in result["counted"]]
        candidates = {member: self._list_possible_inputs(session, member) for member in counted}
        if members := [member for member in counted if not candidates[member]]:
            yield "membership", f"members {members} are counted without a valid input"
            return
        lanes = PublishedLanes(self._roster, session.spec, result["lanes"])
        yield from lanes.check_threshold()
        if is_exact_session(session.spec):
            failures = list(self._check_figures(lanes, candidates))
            yield from failures
            if failures or not (session.spec.needs_curves or session.report_digests):
                return
        if session.outcome is None or not self._identities:
            yield "exactness", "the record lacks the outcome or the keys, so the figures cannot be checked"
            return
        opened = OpenedSession(self._roster, session.outcome)
        if earlier := self.sessions.get(result["history_session"]):
            for earlier_result in earlier.list_results():
                yield from check_band_centers(opened, earlier_result)
        yield from self._check_reports(session, opened, candidates)
        yield from self._check_contributions(opened, result["lanes"], candidates)

    def _check_exclusions(self, session: SessionHistory, reasons: dict[str, str]) -> Iterator[Failure]:
        for name, reason in reasons.items():
            member = self._indexes[name]
            if member in self._strategies:
                continue
            if reason.startswith(ACCUSATION_PREFIX):
                yield "accusation", f"{name} is honest, but excluded with {reason!r}"
            attempts = session.attempts[member]
            if reason == NO_INPUT_REASON and any(
                self._is_durable(session, member, item) for item in attempts
            ):
                yield "durability", f"{name} is excluded with {reason!r} after an acknowledged submission"

    def _check_figures(self, lanes: PublishedLanes, candidates: dict[int, list[bytes]]) -> Iterator[Failure]:
        read_rows = cache(_read_rows)

        def check_inputs(inputs: dict[int, bytes]) -> Iterator[Failure]:
            return lanes.check_exactness(np.vstack([NO_ROWS, *map(read_rows, inputs.values())]))

        yield from self._search_inputs(lanes, candidates, check_inputs)

    def _check_reports(
        self, session: SessionHistory, opened: OpenedSession, candidates: dict[int, list[bytes]]
    ) -> Iterator[Failure]:
        """Keep only the candidates of which the members' owners have read the contributions."""
        for member, digests in session.report_digests.items():
            identity = self._identities[member]
            matches = [
                item
                for item in candidates.get(member, ())
                for report in [opened.describe_contribution(identity, Submission.from_bytes(item))]
                if digests == {compute_report_digest(report)}
            ]
            if matches:
                candidates[member] = matches
            else:
                yield "contribution", f"member {member} reports a contribution that none of its inputs gives"

    def _check_contributions(
        self, opened: OpenedSession, lanes: list[dict[str, Any]], candidates: dict[int, list[bytes]]
    ) -> Iterator[Failure]:
        contributions: dict[tuple[int, bytes], Contribution] = {}
        honest_inputs = {}
        for member, inputs in candidates.items():
            for encoded in inputs:
                if lie := _create_liar_contribution(opened, self._strategies.get(member)):
                    contributions[member, encoded] = lie
                    continue
                submission = Submission.from_bytes(encoded)
                contribution = opened.compute_contribution(self._identities[member], submission)
                contributions[member, encoded] = contribution
                honest_inputs[member] = self._identities[member], submission, contribution
                yield from check_submission(opened, submission, contribution)
        yield from check_bias(opened, honest_inputs.values())

        def check_inputs(inputs: dict[int, bytes]) -> Iterator[Failure]:
            selected = [contributions[item] for item in inputs.items()]
            return check_figures(self._roster, opened, lanes, selected)

        yield from self._search_inputs(
            PublishedLanes(self._roster, opened.spec, lanes), candidates, check_inputs
        )

    def _search_inputs(
        self,
        lanes: PublishedLanes,
        candidates: dict[int, list[bytes]],
        check_inputs: Callable[[dict[int, bytes]], Iterator[Failure]],
    ) -> Iterator[Failure]:
        """Search for one candidate input per member that passes `check_inputs`, the latest ones first."""
        first_failure = None
        for selection in itertools.islice(itertools.product(*candidates.values()), MAX_INPUT_COMBINATIONS):
            inputs = dict(zip(candidates, selection, strict=True))
            failure = next(check_inputs(inputs), None)
            if failure is None:
                rows = [_read_rows(item) for member, item in inputs.items() if member not in self._strategies]
                yield from lanes.check_bounds(np.vstack([NO_ROWS, *rows]))
                return
            first_failure = first_failure or failure
        assert first_failure is not None
        check, description = first_failure
        yield check, f"with {math.prod(map(len, candidates.values()))} possible sets of inputs, {description}"

    def _is_durable(self, session: SessionHistory, member: int, attempt: SubmissionAttempt) -> bool:
        """Return whether `attempt` was accepted on a disk that the member kept until the session's end."""
        generation = session.first_final_generations.get(member, self._disk_generations[member])
        return attempt.response == "accepted" and attempt.disk_generation >= generation

    def _list_possible_inputs(self, session: SessionHistory, member: int) -> list[bytes]:
        """Return the last accepted submission and each one that may have replaced it, the latest first."""
        strategy = self._strategies.get(member)
        if strategy == "max-input" or (strategy == "value-without-presence" and session.spec.mode != "exact"):
            return [create_extreme_submission(session.spec).to_bytes()]
        if strategy in ("silent", "out-of-range"):
            return []
        inputs: dict[bytes, None] = {}
        for attempt in reversed(session.attempts[member]):
            if attempt.response != "rejected" and not attempt.is_withdrawn:
                inputs[attempt.encoded_submission] = None
            if attempt.response == "accepted":
                break
        return list(inputs)

    def _check_locks(
        self, session_id: str, counted: set[int], lock_holders: dict[Hashable, str]
    ) -> Iterator[Failure]:
        """`lock_holders` maps each lock of a counted member to the first session that took it."""
        session = self.sessions[session_id]
        if members := sorted(session.locked_members - counted):
            yield "release", f"members {members} keep their locks although they were not counted"
        for member in sorted(counted.difference(self._strategies)):
            if not any(attempt.allow_repeat for attempt in session.attempts[member]):
                locks = _list_locks(session, member)
                holders = {lock_holders.setdefault((member, lock), session_id) for lock in locks}
                for other_id in sorted(holders - {session_id}):
                    yield "differencing", f"member {member} has the same period or data counted in {other_id}"


def _create_liar_contribution(opened: OpenedSession, strategy: str | None) -> Contribution | None:
    """Return None unless `strategy` proves another input than its submission."""
    return opened.layout.create_extreme_contribution() if strategy == "max-input" else None


def _read_rows(encoded_submission: bytes) -> Rows:
    return extract_rows(Submission.from_bytes(encoded_submission))


def _get_accepting_generations(session: SessionHistory, member: int) -> set[int]:
    return {item.disk_generation for item in session.attempts[member] if item.response == "accepted"}


def _list_locks(session: SessionHistory, member: int) -> Iterator[Hashable]:
    """A counted member locks the topic and period permanently, and exact data for the life of its disk."""
    spec = session.spec
    yield spec.topic, spec.period
    for attempt in [item for item in session.attempts[member] if item.response != "rejected"][-1:]:
        if attempt.response == "accepted" and spec.mode == "exact":
            lanes, costs, _ = _read_rows(attempt.encoded_submission).T
            names = tuple(map(spec.lane_names.__getitem__, lanes.tolist()))
            yield attempt.disk_generation, names, (costs / spec.scale).tobytes()
