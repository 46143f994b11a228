"""The organizers and owners of a `RecoveryRun`, and the checks of what they see.

Besides those of `request_record`:

| Check | Violation |
|---|---|
| `agreement` | A session has two results, or two answers although some disk has always had the first |
| `finality` | A disk changes or withdraws its final answer |
| `differencing` | Two results of one period count a member, although some disk has always had each |
| `refusal` | That check also covers a session that is refused as lost, unless nodes were restored together |
"""

import json
import random
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import combinations
from typing import Any

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.engine.engine import Engine
from peermean.protocol.sessions.outcome import render_result
from peermean.protocol.status import SessionStatus
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.testing.amendment_network import AmendingSimulation
from peermean.testing.history import Violation
from peermean.testing.input_call import start_input_call
from peermean.testing.request_record import MAX_REVISION, NO_INPUT, Request, RequestRecord

POLL_SECONDS = 0.25
WITHDRAWAL_PROBABILITY = 0.3
Answer = tuple[str, str]
"""`done` with the result, or `refused` with the reason."""


@dataclass
class ObservedSession:
    period: str
    organizer: int
    record: RequestRecord
    close_seconds: float
    answers: set[Answer] = field(default_factory=set)
    is_forgotten: bool = False
    """Whether restores have removed a final answer from every disk that had reported it."""

    def list_results(self) -> list[dict[str, Any]]:
        return [json.loads(body) for status, body in sorted(self.answers) if status == "done"]

    def collect_counted_names(self) -> set[str]:
        return {name for result in self.list_results() for name in result["counted"]}


class RecoveryWorkload:
    """Owners also submit to the sessions that a node announces again, and organizers close those."""

    def __init__(self, simulation: AmendingSimulation, generator: random.Random) -> None:
        self.sessions: dict[str, ObservedSession] = {}
        self.disk_answers: list[dict[str, Answer]] = [{} for _ in simulation.nodes]
        """Per member, what its current disk has reported. A backup includes it."""
        self.pending_periods: set[str] = set()
        """Those whose announcement is not acknowledged."""
        self.unfinished_statuses: dict[tuple[str, int], SessionStatus | None] = {}
        """By session and member, at the last poll. None if only other members have the session."""
        self._simulation = simulation
        self._generator = generator
        self.open_seconds: dict[str, float] = {}
        self._violations: dict[Violation, None] = {}
        self._results: dict[bytes, str] = {}
        simulation.call_later(POLL_SECONDS, self._repeat_poll)

    def announce_period(self, period: str, organizer: int, open_seconds: float) -> None:
        self.open_seconds[period] = open_seconds
        self.pending_periods.add(period)
        spec = decode_spec(json.dumps(self.create_record(period).get_spec_document(period)))
        self._repeat_announcement(spec, organizer)

    def record_restore(self, member: int, answers: dict[str, Answer]) -> None:
        self.disk_answers[member] = dict(answers)
        for session_id, session in self.sessions.items():
            is_kept = any(session_id in item for item in self.disk_answers)
            session.is_forgotten |= bool(session.answers) and not is_kept

    def poll_members(self) -> None:
        statuses: dict[tuple[str, int], SessionStatus] = {}
        members = self._simulation.list_live_members()
        for member in members:
            for engine in self._simulation.get_member(member).engines:
                for status in engine.owner.list_sessions():
                    statuses[status.id, member] = status
                    self._handle_status(member, engine, status)
        self.unfinished_statuses = {
            (session_id, member): own_status
            for session_id in sorted({key for key, _ in statuses})
            for member in members
            if (own_status := statuses.get((session_id, member))) is None or not own_status.is_final
        }

    def find_violations(self, may_lose_sessions: bool) -> list[Violation]:
        violations = list(self._violations)
        for session_id, session in self.sessions.items():
            failures = self._check_session(session, may_lose_sessions)
            violations += [Violation(check, session_id, description) for check, description in failures]
        kept_sessions = [item for item in self.sessions.items() if not item[1].is_forgotten]
        for (first_id, first), (second_id, second) in combinations(kept_sessions, 2):
            names = first.collect_counted_names() & second.collect_counted_names()
            if names and first.period == second.period:
                violations.append(
                    Violation("differencing", second_id, f"{first_id} counts {sorted(names)} too")
                )
        return violations

    def count_events(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for session in self.sessions.values():
            counters.update(f"session: {status}" for status, _ in session.answers)
            counters["sessions refused as lost"] += ("refused", LOST_SESSION_REASON) in session.answers
            counters["answers that every disk has lost"] += session.is_forgotten
            counters["second answers after such a loss"] += session.is_forgotten and len(session.answers) > 1
            counters.update(
                f"{'submission' if request.revision else 'withdrawal'}: {request.response}"
                for owner in session.record.owners
                for request in owner.requests[1:]
            )
        return counters

    def _check_session(self, session: ObservedSession, may_lose_sessions: bool) -> Iterator[tuple[str, str]]:
        if len(session.list_results() if session.is_forgotten else session.answers) > 1:
            yield "agreement", f"the final answers differ: {sorted(body[:80] for _, body in session.answers)}"
        counted_elsewhere = {
            self._simulation.addresses[name]
            for other in self.sessions.values()
            if other is not session and other.period == session.period
            for name in other.collect_counted_names()
        }
        for result in session.list_results():
            yield from session.record.check_result(result, counted_elsewhere)
        for status, reason in session.answers:
            if status == "refused" and not (may_lose_sessions and reason == LOST_SESSION_REASON):
                for check, description in session.record.check_refusal(counted_elsewhere):
                    yield check, f"{description}: {reason}"

    def create_record(self, period: str) -> RequestRecord:
        return RequestRecord(self._simulation.roster, int(period))

    def _repeat_poll(self) -> None:
        self.poll_members()
        self._simulation.call_later(POLL_SECONDS, self._repeat_poll)

    def _repeat_announcement(self, spec: SessionSpec, organizer: int) -> None:
        """Do what the node's API does, until the announcement is durable."""
        simulation, node = self._simulation, self._simulation.nodes[organizer]

        def send_announcement() -> None:
            member = simulation.get_member(organizer)
            member.lineage.request_renewal()
            if (engine := member.current_engine) and not member.holds_announcements:
                with suppress(ConflictError, UnavailableError):
                    engine.owner.announce_session(spec, lambda _: self.pending_periods.discard(spec.period))

        if spec.period in self.pending_periods:
            node.execute(node.host, send_announcement)
            simulation.call_later(POLL_SECONDS, partial(self._repeat_announcement, spec, organizer))

    def _handle_status(self, member: int, engine: Engine, status: SessionStatus) -> None:
        simulation, node = self._simulation, self._simulation.nodes[member]
        session = self.sessions.get(status.id) or self._add_session(engine, status)
        is_due = member == session.organizer and simulation.now_seconds >= session.close_seconds
        if is_due and status.status == "open":
            node.execute(node.host, partial(engine.owner.close_session, status.id))
        # After the loss of an answer, a state refers to the second one.
        if not (status.is_final or session.is_forgotten) and status.input_state != "pending":
            self._record_input_state(member, engine, status)
        answer = None
        if status.status == "done":
            outcome = engine.owner.get_outcome(status.id)
            if outcome not in self._results:
                self._results[outcome] = render_result(engine.services.roster, outcome).decode()
            answer = "done", self._results[outcome]
        elif status.status == "refused":
            answer = "refused", status.reason or ""
        if self.disk_answers[member].get(status.id, answer) != answer:
            description = f"member {member} went from a final answer to another status, {status.status}"
            self._violations[Violation("finality", status.id, description)] = None
        if answer is not None:
            self.disk_answers[member][status.id] = answer
            session.answers.add(answer)

    def _record_input_state(self, member: int, engine: Engine, status: SessionStatus) -> None:
        record = self.sessions[status.id].record
        submission = engine.owner.get_submission(status.id) if status.input_state == "committed" else None
        if submission or status.input_state == "none":
            revision = record.find_revision(member, submission) if submission else NO_INPUT
            record.owners[member].shown_revisions.add((revision, len(record.owners[member].requests)))

    def _add_session(self, engine: Engine, status: SessionStatus) -> ObservedSession:
        simulation, generator = self._simulation, self._generator
        open_seconds = self.open_seconds[status.period]
        session = self.sessions[status.id] = ObservedSession(
            status.period,
            simulation.addresses[engine.owner.get_organizer(status.id)],
            self.create_record(status.period),
            simulation.now_seconds + open_seconds,
        )
        for member in range(len(simulation.nodes)):
            send_request = partial(self._send_request, member, status.id)
            simulation.call_later(generator.uniform(0.3, 1.0), partial(send_request, False))
            for _ in range(generator.choice((0, 0, 1, 2))):
                is_withdrawal = generator.random() < WITHDRAWAL_PROBABILITY
                simulation.call_later(
                    generator.uniform(1.0, open_seconds), partial(send_request, is_withdrawal)
                )
        return session

    def _send_request(self, member: int, session_id: str, is_withdrawal: bool) -> None:
        node, record = self._simulation.nodes[member], self.sessions[session_id].record
        requests = record.owners[member].requests
        engine = self._simulation.get_member(member).find_engine(session_id) if node.host else None
        if engine is None or len(requests) > MAX_REVISION:
            return
        request = Request(NO_INPUT if is_withdrawal else len(requests))
        requests.append(request)

        def send_request() -> None:
            if is_withdrawal:
                engine.owner.withdraw_input(session_id)
            else:
                engine.owner.submit_input(
                    session_id, record.build_submission(member, request.revision), False
                )

        def record_response(is_accepted: bool) -> None:
            request.response = "accepted" if is_accepted else "rejected"

        start_input_call(node, session_id, send_request, record_response, engine.owner)
