"""Replays the records of all hosts into a history."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from types import UnionType

from benchmarks.fault_load import record
from benchmarks.fault_load.parallel import map_sessions
from benchmarks.fault_load.workload import LATE_VERSION, RACING_VERSION, PlannedSession, plan_sessions
from peermean.membership.roster import Roster
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.submission import Submission
from peermean.testing.history import History, Violation

Interval = tuple[float, float]


class Replay:
    """`lost_hosts` were destroyed with their records, and may have been replaced."""

    def __init__(
        self, records: dict[int, list[record.Event]], lost_hosts: Collection[int] = (), process_count: int = 1
    ) -> None:
        self.records = records
        self.events = [event for events in records.values() for event in events]
        self.settings = self.events[0].settings
        self.plan = self.settings.plan
        identities = [self.plan.get_identity(member) for member in range(self.plan.node_count)]
        self.history = History(self.plan.roster, self.plan.strategies, identities)
        self.process_count = process_count
        self.sessions: dict[str, PlannedSession] = {}
        self.finished_hosts = {host for host, events in records.items() if isinstance(events[-1], record.End)}
        self.planned_sessions = plan_sessions(self.settings)
        self.lost_hosts = lost_hosts
        self.later_rosters: dict[bytes, Roster] = {}
        self.bodies: dict[str, bytes] = {}
        self.digests: defaultdict[str, set[str]] = defaultdict(set)
        self._last_answers: dict[tuple[int, str], str | None] = {}
        self.violations: list[Violation] = []
        self._sent_files: defaultdict[str, set[tuple[int, int]]] = defaultdict(set)
        for event in self.events:
            self._index_event(event)
        self._encoded_files = map_sessions(self._encode_files, self.sessions, process_count)
        for host in lost_hosts:
            for member in self.plan.get_indexes(host):
                self._assume_submissions(member)
        for event in self.events:
            self._replay_event(event)
        self.intervals = _find_running_intervals(self.events)
        self.results = {
            key: result for key, session in self.history.sessions.items() for result in session.list_results()
        }

    def select_honest_events(self, event_type: type | UnionType) -> Iterator[record.Event]:
        cheaters = self.plan.strategies
        return (item for item in self.events if isinstance(item, event_type) and item.member not in cheaters)

    def get_deadline_seconds(self, session_id: str) -> float:
        return (self.sessions[session_id].spec.closes_at or math.inf) - self.events[0].start_unix_seconds

    def _index_event(self, event: record.Event) -> None:
        match event:
            case record.Announced(session_id, number, period, closes_at) if session_id not in self.sessions:
                session = self.planned_sessions[number].apply_announcement(period, closes_at)
                self.sessions[session_id] = session
                self.history.record_session(session_id, session.spec, session.organizer)
            case record.SubmissionRequest(member, session_id, version):
                self._sent_files[session_id].add((member, version))
            case record.RosterFile(document):
                roster = Roster(document)
                self.later_rosters[roster.roster_id] = roster
            case record.ResultBody(body):
                self.bodies[record.compute_result_digest(body.encode())] = body.encode()

    def _encode_files(self, session_id: str) -> dict[tuple[int, int], bytes]:
        return {
            (member, version): self.sessions[session_id].get_market(version).get_submission(member).to_bytes()
            for member, version in self._sent_files[session_id]
        }

    def _assume_submissions(self, member: int) -> None:
        """Record each file that `member` may have accepted before its host was lost."""
        for session_id, session in self.sessions.items():
            versions = session.list_versions(member)
            if versions and member in session.racing_members:
                versions.append(RACING_VERSION)
            for version in versions:
                submission = session.get_market(version).get_submission(member)
                self.history.record_submission(member, session_id, submission)
        self.history.record_disk_loss(member)

    def _replay_event(self, event: record.Event) -> None:
        history = self.history
        match event:
            case record.Status(member, session_id, status, reason, has_input):
                history.record_status(member, session_id, status, reason, has_input)
                self._last_answers[member, session_id] = reason
            case record.SubmissionRequest(member, session_id, version):
                submission = Submission.from_bytes(self._encoded_files[session_id][member, version])
                attempt = history.record_submission(member, session_id, submission)
                if version == LATE_VERSION:  # It must not count, even if its reply is lost.
                    attempt.response = "rejected"
            case record.SubmissionReply(member, session_id, http_status, locking_id):
                attempt = history.sessions[session_id].attempts[member][-1]
                attempt.response = "accepted" if http_status == 200 else "rejected"
                if locking_id is not None:
                    history.record_lock_conflict(member, locking_id)
            case record.Withdrawal(member, session_id, is_acknowledged):
                history.record_withdrawal(member, session_id, is_acknowledged)
            case record.RejectedWithdrawal(member, session_id):
                history.record_rejected_withdrawal(member, session_id)
            case record.Result(member, session_id, digest):
                self.digests[session_id].add(digest)
                self._last_answers[member, session_id] = digest
                if digest in self.bodies:
                    history.record_result(member, session_id, self.bodies[digest])
            case record.Outcome(session_id, outcome):
                history.record_outcome(session_id, outcome)
                history.sessions[session_id].roster = self.later_rosters.get(
                    decode_outcome(outcome).roster_id
                )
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
                    self.violations.append(Violation("certificate", session_id, description))
            case record.NodeError(member, description):
                self.violations.append(Violation("error", "", f"member {member}: {description}"))


def _find_running_intervals(events: list[record.Event]) -> dict[str, Interval]:
    """Return for each session the times of the first report of its close, and of its first final status."""
    intervals: dict[str, Interval] = {}
    for event in events:
        status = event.status if isinstance(event, record.Status) else None
        if isinstance(event, record.Closed) or status not in (None, "open"):
            start, end = intervals.get(event.session_id, (math.inf, math.inf))
            end = min(end, event.seconds) if status in FINAL_STATUSES else end
            intervals[event.session_id] = min(start, event.seconds), end
    return intervals
