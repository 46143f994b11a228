"""Replays the records of all hosts into a history, and adds the checks that only real processes need.

| Check | Violation |
|---|---|
| `certificate` | A member's outcome does not verify, or certifies another answer than the member gave |
| `error` | A node exits, hangs, logs an error, or answers with an undocumented HTTP status |
| `coverage` | The record lacks a host, a session or the body of a result, or a wave has no result |
| `protection` | A result ignores a history that most members had before its announcement |
"""

from collections import defaultdict
from collections.abc import Collection, Iterator

from benchmarks.fault_load import record
from benchmarks.fault_load.workload import PlannedSession, plan_sessions
from peermean.testing.history import History, Violation
from peermean.testing.protection_checks import is_usable_history

ANNOUNCEMENT_MARGIN_SECONDS = 1.0
"""An announcement is recorded only after its acknowledgment."""


class RecordChecker:
    """`lost_hosts` were destroyed with their records, and may have been replaced."""

    def __init__(self, records: dict[int, list[record.Event]], lost_hosts: Collection[int] = ()) -> None:
        self.records = records
        self.events = [event for events in records.values() for event in events]
        self.settings = self.events[0].settings
        self.plan = self.settings.create_plan()
        identities = [self.plan.get_identity(member) for member in range(self.plan.node_count)]
        self.history = History(self.plan.roster, self.plan.strategies, identities)
        self.sessions: dict[str, PlannedSession] = {}
        self.finished_hosts = {host for host, events in records.items() if isinstance(events[-1], record.End)}
        self._planned_sessions = plan_sessions(self.settings)
        self._lost_hosts = lost_hosts
        self._bodies: dict[str, bytes] = {}
        self._digests: defaultdict[str, set[str]] = defaultdict(set)
        self._last_answers: dict[tuple[int, str], str | None] = {}
        self._violations: list[Violation] = []
        for event in self.events:
            self._index_event(event)
        for host in lost_hosts:
            for member in self.plan.get_indexes(host):
                self._assume_submissions(member)
        for event in self.events:
            self._replay_event(event)

    def find_violations(self) -> list[Violation]:
        members = {member for host in self.finished_hosts for member in self.plan.get_indexes(host)}
        violations = self.history.find_violations(sorted(members.difference(self.plan.strategies)))
        return list(
            dict.fromkeys(
                [*violations, *self._violations, *self._check_coverage(), *self._check_history_age()]
            )
        )

    def _index_event(self, event: record.Event) -> None:
        match event:
            case record.Announced(session_id, number):
                session = self.sessions[session_id] = self._planned_sessions[number]
                self.history.record_session(session_id, session.spec, session.organizer)
            case record.ResultBody(body):
                self._bodies[record.compute_result_digest(body.encode())] = body.encode()

    def _assume_submissions(self, member: int) -> None:
        """Record each file that `member` may have accepted before its host was lost."""
        for session_id, session in self.sessions.items():
            for version in session.list_versions(member):
                self._record_submission(member, session_id, version)
        self.history.record_disk_loss(member)

    def _record_submission(self, member: int, session_id: str, version: int) -> None:
        submission = self.sessions[session_id].get_market(version).get_submission(member)
        self.history.record_submission(member, session_id, submission)

    def _replay_event(self, event: record.Event) -> None:
        history = self.history
        match event:
            case record.Status(member, session_id, status, reason, has_input):
                history.record_status(member, session_id, status, reason, has_input)
                self._last_answers[member, session_id] = reason
            case record.SubmissionRequest(member, session_id, version):
                self._record_submission(member, session_id, version)
            case record.SubmissionReply(member, session_id, http_status, locking_id):
                attempt = history.sessions[session_id].attempts[member][-1]
                attempt.response = "accepted" if http_status == 200 else "rejected"
                if locking_id is not None:
                    history.record_lock_conflict(member, locking_id)
            case record.Withdrawal(member, session_id, is_acknowledged):
                history.record_withdrawal(member, session_id, is_acknowledged)
            case record.Result(member, session_id, digest):
                self._digests[session_id].add(digest)
                self._last_answers[member, session_id] = digest
                if digest in self._bodies:
                    history.record_result(member, session_id, self._bodies[digest])
            case record.Outcome(session_id, outcome):
                history.record_outcome(session_id, outcome)
            case record.Contribution(member, session_id, digest):
                history.record_contribution(member, session_id, digest)
            case record.Closed(session_id):
                history.record_close(session_id)
            case record.Cancellation(session_id, is_acknowledged):
                is_open = self.sessions[session_id].kind == "cancelled while open"
                history.record_cancellation(session_id, is_acknowledged and is_open)
            case record.DiskLoss(member):
                history.record_disk_loss(member)
            case record.Certificate(member, session_id, answer):
                if answer != self._last_answers[member, session_id]:
                    description = f"the outcome of member {member} gives {answer!r}, which is not its answer"
                    self._violations.append(Violation("certificate", session_id, description))
            case record.NodeError(member, description):
                self._violations.append(Violation("error", "", f"member {member}: {description}"))

    def _check_coverage(self) -> Iterator[Violation]:
        for session_id, digests in self._digests.items():
            if missing_digests := sorted(digests - self._bodies.keys()):
                description = (
                    f"of {len(digests)} different results, no host has the body of {missing_digests}"
                )
                yield Violation("agreement" if len(digests) > 1 else "coverage", session_id, description)
        hosts = set(range(len(self.plan.hosts))).difference(self.finished_hosts, self._lost_hosts)
        if hosts:
            yield Violation("coverage", "", f"the records of hosts {sorted(hosts)} are missing or incomplete")
        announced_numbers = {session.number for session in self.sessions.values()}
        if numbers := sorted(set(range(len(self._planned_sessions))) - announced_numbers):
            yield Violation("coverage", "", f"sessions {numbers} were never announced")
        done_waves = {self.sessions[session_id].wave for session_id in self._digests}
        if waves := sorted(set(range(self.settings.waves)) - done_waves):
            yield Violation("coverage", "", f"no session of waves {waves} has a result")

    def _check_history_age(self) -> Iterator[Violation]:
        """Require a history at least as new as any that half of the members had before the announcement."""
        announced_seconds: dict[str, float] = {}
        done_seconds: defaultdict[str, dict[int, float]] = defaultdict(dict)
        for event in sorted(self.events, key=lambda event: event.seconds):
            if isinstance(event, record.Announced):
                announced_seconds.setdefault(event.session_id, event.seconds)
            elif isinstance(event, record.Status) and event.status == "done":
                done_seconds[event.session_id].setdefault(event.member, event.seconds)
        results = {
            key: item for key, session in self.history.sessions.items() for item in session.list_results()
        }
        for session_id, result in results.items():
            session, used = self.sessions[session_id], self.sessions.get(result["history_session"])
            for earlier_id, earlier_result in results.items():
                earlier = self.sessions[earlier_id]
                if (
                    earlier.topic != session.topic
                    or (used and used.wave >= earlier.wave)
                    or session.mode == "exact"
                ):
                    continue
                deadline_seconds = announced_seconds[session_id] - ANNOUNCEMENT_MARGIN_SECONDS
                holder_count = sum(
                    seconds < deadline_seconds for seconds in done_seconds[earlier_id].values()
                )
                if 2 * holder_count > self.plan.node_count and is_usable_history(
                    self.plan.roster, earlier_result
                ):
                    yield Violation(
                        "protection", session_id, f"its history is older than session {earlier_id}"
                    )
