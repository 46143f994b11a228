"""The checks of `peermean.testing.history_checks`, and those that need real processes or real time.

| Check | Violation |
|---|---|
| `certificate` | A member's outcome does not verify, or certifies another answer than the member gave |
| `error` | A node exits, hangs, logs an error, or answers with an undocumented HTTP status |
| `coverage` | The record lacks a host, a session, the body of a result, a roster version, or a whole wave |
| `protection` | A result ignores a history that most members had before its announcement |
| `explanation` | A member's `is_counted` or `exclusion_reason` differs from the result |
| `deadline` | A node accepts a new file that was sent after `closes_at` or after the final status |
| `schedule` | A session closes before its `closes_at`, or live members await its organizer's return |
| `grace` | A session with a long grace period excludes a submitter that was back in time |
| `exposure` | A node reports fewer uses of an unchanged file or lane than the results that counted it |
"""

from collections import Counter, defaultdict
from collections.abc import Iterator

from benchmarks.fault_load import record
from benchmarks.fault_load.availability import RESTART_SECONDS, Availability
from benchmarks.fault_load.faults import ORGANIZER_OUTAGE
from benchmarks.fault_load.parallel import map_sessions
from benchmarks.fault_load.replay import Replay
from benchmarks.fault_load.workload import LATE_VERSION
from peermean.testing import history_checks
from peermean.testing.history import Violation
from peermean.testing.protection_checks import is_usable_history

ANNOUNCEMENT_MARGIN_SECONDS = 1.0
"""An announcement is recorded only after its acknowledgment."""
CLOCK_MARGIN_SECONDS = 0.2
"""The rounding of recorded times, plus the skew between hosts."""


def find_violations(replay: Replay, availability: Availability) -> list[Violation]:
    members = {member for host in replay.finished_hosts for member in replay.plan.get_indexes(host)}
    violations = [
        *history_checks.find_violations(
            replay.history,
            sorted(members.difference(replay.plan.strategies)),
            lambda function, session_ids: map_sessions(function, session_ids, replay.process_count).values(),
        ),
        *replay.violations,
        *_check_coverage(replay),
        *_check_history_age(replay),
        *_check_explanations(replay),
        *_check_deadlines(replay),
        *_check_schedules(replay, availability),
        *_check_grace_periods(replay, availability),
        *_check_exposure(replay),
    ]
    return list(dict.fromkeys(violations))


def _check_coverage(replay: Replay) -> Iterator[Violation]:
    for session_id, digests in replay.digests.items():
        if missing_digests := sorted(digests - replay.bodies.keys()):
            description = f"of {len(digests)} different results, no host has the body of {missing_digests}"
            yield Violation("agreement" if len(digests) > 1 else "coverage", session_id, description)
    if hosts := set(range(len(replay.plan.hosts))).difference(replay.finished_hosts, replay.lost_hosts):
        yield Violation("coverage", "", f"the records of hosts {sorted(hosts)} are missing or incomplete")
    announced_numbers = {session.number for session in replay.sessions.values()}
    if numbers := sorted(set(range(len(replay.planned_sessions))) - announced_numbers):
        yield Violation("coverage", "", f"sessions {numbers} were never announced")
    if len(replay.later_rosters) < min(replay.settings.amendments, replay.settings.waves - 1):
        yield Violation("coverage", "", f"the outcomes name only {len(replay.later_rosters)} amendments")
    done_waves = {replay.sessions[session_id].wave for session_id in replay.digests}
    if waves := sorted(set(range(replay.settings.waves)) - done_waves):
        yield Violation("coverage", "", f"no session of waves {waves} has a result")


def _check_history_age(replay: Replay) -> Iterator[Violation]:
    """Require a history at least as new as any that half of the members had before the announcement."""
    announced_seconds: dict[str, float] = {}
    done_seconds: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for event in sorted(replay.events, key=lambda event: event.seconds):
        if isinstance(event, record.Announced):
            announced_seconds.setdefault(event.session_id, event.seconds)
        elif isinstance(event, record.Status) and event.status == "done":
            done_seconds[event.session_id].setdefault(event.member, event.seconds)
    for session_id, result in replay.results.items():
        session, used = replay.sessions[session_id], replay.sessions.get(result["history_session"])
        deadline_seconds = announced_seconds[session_id] - ANNOUNCEMENT_MARGIN_SECONDS
        for earlier_id, earlier_result in replay.results.items() if session.spec.mode == "protected" else ():
            earlier = replay.sessions[earlier_id]
            if earlier.topic != session.topic or (used and used.wave >= earlier.wave):
                continue
            holder_count = sum(seconds < deadline_seconds for seconds in done_seconds[earlier_id].values())
            if 2 * holder_count > replay.plan.node_count and is_usable_history(
                replay.plan.roster, earlier_result
            ):
                yield Violation("protection", session_id, f"its history is older than session {earlier_id}")


def _check_explanations(replay: Replay) -> Iterator[Violation]:
    for event in replay.select_honest_events(record.Status):
        if event.status == "done" and (result := replay.results.get(event.session_id)):
            reason = result["excluded"].get(replay.plan.get_name(event.member))
            if (event.is_counted, event.exclusion_reason) != (reason is None, reason):
                yield Violation("explanation", event.session_id, f"the result has {reason!r}, unlike {event}")


def _check_deadlines(replay: Replay) -> Iterator[Violation]:
    """Repeating the stored file is allowed at any time."""
    timely_files: set[tuple[int, str, int]] = set()
    versions: dict[tuple[int, str], int] = {}
    for event in replay.select_honest_events(record.SubmissionRequest | record.SubmissionReply):
        key = event.member, event.session_id
        if isinstance(event, record.SubmissionRequest):
            versions[key] = event.version
            deadline_seconds = replay.get_deadline_seconds(event.session_id) + CLOCK_MARGIN_SECONDS
            if event.version != LATE_VERSION and event.seconds < deadline_seconds:
                timely_files.add((*key, event.version))
        elif event.http_status == 200 and (*key, versions[key]) not in timely_files:
            yield Violation("deadline", event.session_id, f"member {event.member} accepted a late file")


def _check_schedules(replay: Replay, availability: Availability) -> Iterator[Violation]:
    for session_id, (close_seconds, _) in replay.intervals.items():
        session, deadline_seconds = replay.sessions[session_id], replay.get_deadline_seconds(session_id)
        if session.kind == "scheduled":
            due_seconds = _find_report_time(replay, availability, deadline_seconds)
            faults = availability.list_faults(session.organizer, due_seconds, due_seconds)
            is_late = any(
                item.kind == ORGANIZER_OUTAGE and item.end_seconds < close_seconds for item in faults
            )
            if is_late or close_seconds < deadline_seconds - CLOCK_MARGIN_SECONDS:
                description = f"it closed at {close_seconds} s, and closes_at is {deadline_seconds:.1f} s"
                yield Violation("schedule", session_id, description)


def _find_report_time(replay: Replay, availability: Availability, deadline_seconds: float) -> float:
    """Return when an honest member could first report the close. In a total outage, none can."""
    members = [item for item in replay.history.honest_members if item != replay.settings.scheduling_organizer]
    return_times = (
        fault.end_seconds for fault in availability.faults if fault.end_seconds > deadline_seconds
    )
    for seconds in sorted({deadline_seconds, *return_times}):
        if not all(availability.list_faults(item, seconds, seconds + RESTART_SECONDS) for item in members):
            break
    return seconds + RESTART_SECONDS


def _check_grace_periods(replay: Replay, availability: Availability) -> Iterator[Violation]:
    for session_id, result in replay.results.items():
        session = replay.sessions[session_id]
        if session.kind != "long grace":
            continue
        close_seconds, answer_seconds = replay.intervals[session_id]
        for member in replay.history.list_submitters(replay.history.sessions[session_id]):
            faults = availability.list_faults(member, close_seconds - RESTART_SECONDS, answer_seconds)
            times = [close_seconds, *(seconds for fault in faults for seconds in fault[:2])]
            reason = result["excluded"].get(replay.plan.get_name(member))
            if reason and max(times) - min(times) + RESTART_SECONDS <= session.spec.grace_seconds:
                yield Violation("grace", session_id, f"member {member} is {reason!r} after faults {faults}")


def _check_exposure(replay: Replay) -> Iterator[Violation]:
    """It holds across lost disks. A correcting member's files have other costs."""
    counted_ids: defaultdict[tuple[int, str], set[str]] = defaultdict(set)
    max_versions: Counter[tuple[int, str]] = Counter()
    for event in replay.select_honest_events(
        record.Status | record.SubmissionRequest | record.SubmissionReply
    ):
        key = event.member, event.session_id
        session = replay.sessions[event.session_id]
        if session.kind not in ("unchanged costs", "shared lane") or max_versions[key]:
            continue
        match event:
            case record.SubmissionRequest(version=version):
                max_versions[key] = version
            case record.Status(is_counted=True):
                counted_ids[event.member, session.kind].add(event.session_id)
            case record.SubmissionReply(used_count=int(used_count)):
                if session.kind == "shared lane" and not session.market.get_submission(key[0]).present[0]:
                    continue
                expected_count = len(counted_ids[event.member, session.kind] | {event.session_id})
                if used_count < expected_count:
                    description = f"member {event.member} reports {used_count} uses of {expected_count}"
                    yield Violation("exposure", event.session_id, description)
