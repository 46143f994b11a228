"""Counts what a run has exercised, so that a check without content is visible."""

import re
from collections import Counter, defaultdict
from typing import Any

from benchmarks.fault_load import record
from benchmarks.fault_load.availability import Availability
from benchmarks.fault_load.faults import get_faults_end_seconds
from benchmarks.fault_load.replay import Interval, Replay
from benchmarks.fault_load.workload import RACING_VERSION, REVISED_VERSION
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, find_slot_number
from peermean.protocol.sessions.outcome import decode_outcome

CHECKED_FIGURES = ("mean", "weighted_mean", "trimmed_mean", "median", "price")


def build_report(replay: Replay, availability: Availability) -> dict[str, Any]:
    """Faults are counted per affected member."""
    intervals = replay.intervals
    faults: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for seconds, _, _, kind in availability.faults:
        faults[kind]["total"] += 1
        faults[kind]["while_running"] += any(start <= seconds < end for start, end in intervals.values())
    answers = [answer for session in replay.history.sessions.values() for answer in session.answers]
    refusals = [re.sub(r"\d+", "N", body.decode())[:60] for status, body in answers if status == "refused"]
    last_seconds = max(event.seconds for event in replay.events)
    return {
        "finished_hosts": len(replay.finished_hosts),
        "sessions": len(replay.sessions),
        "done": len(answers) - len(refusals),
        "refused": Counter(refusals),
        "unfinished": Counter(
            replay.sessions[key].kind
            for key, session in replay.history.sessions.items()
            if not session.answers
        ),
        **{
            name: summary
            for wave in range(replay.settings.waves)
            for name, summary in _summarize_wave(replay, wave, availability).items()
        },
        "faults": faults,
        "replies": _count_replies(replay),
        "inputs_revised_between_backup_and_restore": _count_stale_inputs(replay),
        "revisions_after_close_seconds": _count_racing_revisions(replay),
        "lanes": _count_figures(replay),
        "seconds_after_faults": round(last_seconds - get_faults_end_seconds(replay.settings), 1),
    }


def _summarize_wave(replay: Replay, wave: int, availability: Availability) -> dict[str, Any]:
    """Summarize the burst, the session with a long grace period, and the other honest probes."""
    groups: defaultdict[str, dict[str, Interval]] = defaultdict(dict)
    for session_id in replay.results:
        session = replay.sessions[session_id]
        if session.wave == wave and session.organizer not in replay.plan.strategies:
            name = session.kind if session.kind in ("burst", "long grace") else "probes"
            groups[name][session_id] = replay.intervals[session_id]
    return {
        f"wave {wave}, {name}": {
            "sessions_per_slot": dict(
                sorted(Counter(_find_slot_number(replay, key) for key in intervals).items())
            ),
            "with_history": sum(replay.results[key]["history_session"] is not None for key in intervals),
            "close_seconds": _summarize_values([seconds for seconds, _ in intervals.values()]),
            "first_result_seconds": _summarize_values([seconds for _, seconds in intervals.values()]),
            "last_result_after": availability.measure_recoveries(intervals),
            **availability.count_inputs(intervals),
        }
        for name, intervals in sorted(groups.items())
    }


def _find_slot_number(replay: Replay, session_id: str) -> int:
    """Return -1 if the record lacks the outcome."""
    session = replay.history.sessions[session_id]
    if session.outcome is None:
        return -1
    instance_id = decode_outcome(session.outcome).progress.opening.instance_id
    return find_slot_number(session.roster or replay.plan.roster, instance_id[:CONSENSUS_ID_SIZE])


def _summarize_values(values: list[float]) -> list[float]:
    """Return the minimum, median and maximum."""
    return [min(values), sorted(values)[len(values) // 2], max(values)] if values else []


def _count_replies(replay: Replay) -> Counter[str]:
    counters: Counter[str] = Counter()
    read_results: set[tuple[int, str]] = set()
    is_final_read = False
    for event in replay.events:
        match event:
            case record.Start() | record.FinalRead():
                is_final_read = isinstance(event, record.FinalRead)
            case record.Result() if is_final_read:
                counters["result in the final read"] += 1
            case record.Result(member, session_id):
                counters["result after a restart" if (member, session_id) in read_results else "result"] += 1
                read_results.add((member, session_id))
            case record.Contribution():
                counters["contribution"] += 1
            case record.Certificate():
                counters["certificate"] += 1
            case record.Status(status="delayed"):
                counters["delayed"] += 1
            case record.SubmissionReply(_, _, http_status, None):
                counters[f"submission {http_status}"] += 1
            case record.SubmissionReply(_, session_id):
                kind = replay.sessions[session_id].kind
                counters[f"lock on {kind if kind.startswith('repeated') else 'fresh data'}"] += 1
    return counters


def _count_stale_inputs(replay: Replay) -> Counter[str]:
    revisions: defaultdict[int, Counter[str]] = defaultdict(Counter)
    versions: dict[tuple[int, str], int] = {}
    counters: Counter[str] = Counter()
    for event in replay.events:
        match event:
            case record.SubmissionRequest(member, session_id, version):
                versions[member, session_id] = version
            case record.SubmissionReply(member, session_id, 200):
                revisions[member]["corrected"] += versions[member, session_id] == REVISED_VERSION
            case record.Withdrawal(member, _, True):
                revisions[member]["withdrawn"] += 1
            case record.FaultStart(member, "backup"):
                revisions[member].clear()
            case record.FaultStart(member, "old-disk"):
                counters += revisions[member]
    return counters


def _count_racing_revisions(replay: Replay) -> Counter[str]:
    versions: dict[tuple[int, str], int] = {}
    counters: Counter[str] = Counter()
    for event in replay.events:
        match event:
            case record.SubmissionRequest(member, session_id, version):
                versions[member, session_id] = version
            case record.SubmissionReply(member, session_id) if versions[member, session_id] == RACING_VERSION:
                counters[f"correction {event.http_status}"] += 1
            case record.Withdrawal(_, session_id) if (
                event.seconds >= replay.sessions[session_id].close_seconds
            ):
                counters["withdrawal 200" if event.is_acknowledged else "withdrawal sent"] += 1
    return counters


def _count_figures(replay: Replay) -> Counter[str]:
    counters: Counter[str] = Counter()
    for session in replay.history.sessions.values():
        constraints = session.spec.objective.constraints if session.spec.objective else ()
        linked_names = {name for constraint in constraints for name in constraint.terms}
        for lane in (lane for result in session.list_results() for lane in result["lanes"]):
            counters.update([name for name in CHECKED_FIGURES if lane.get(name) is not None] or ["withheld"])
            counters["linked price"] += lane["lane"] in linked_names and lane["price"] is not None
    return counters
