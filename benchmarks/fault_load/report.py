"""Counts what a run has exercised, so that a check without content is visible."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from typing import Any

from benchmarks.fault_load import record
from benchmarks.fault_load.check import RecordChecker
from benchmarks.fault_load.faults import get_faults_end_seconds, plan_faults
from peermean.protocol.status import FINAL_STATUSES

Interval = tuple[float, float]
CHECKED_FIGURES = ("mean", "weighted_mean", "trimmed_mean", "median", "price")


def build_report(checker: RecordChecker, partition_seconds: Collection[float] = ()) -> dict[str, Any]:
    """`partition_seconds` are the start times of the network partitions, which the records do not show."""
    intervals = _find_running_intervals(checker.events)
    faults: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for kind, seconds in [*_list_faults(checker), *(("partition", start) for start in partition_seconds)]:
        faults[kind]["total"] += 1
        faults[kind]["while_running"] += any(start <= seconds < end for start, end in intervals.values())
    answers = [answer for session in checker.history.sessions.values() for answer in session.answers]
    refusals = [re.sub(r"\d+", "N", body.decode())[:60] for status, body in answers if status == "refused"]
    last_seconds = max(event.seconds for event in checker.events)
    return {
        "finished_hosts": len(checker.finished_hosts),
        "sessions": len(checker.sessions),
        "done": len(answers) - len(refusals),
        "refused": Counter(refusals),
        **{
            f"wave_{wave}": _summarize_wave(checker, wave, intervals)
            for wave in range(checker.settings.waves)
        },
        "faults": faults,
        "replies": _count_replies(checker),
        "lanes": _count_figures(checker),
        "seconds_after_faults": round(last_seconds - get_faults_end_seconds(checker.settings), 1),
    }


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


def _list_faults(checker: RecordChecker) -> Iterator[tuple[str, float]]:
    for events in checker.records.values():
        for previous, event in itertools.pairwise(events):
            if isinstance(event, record.FaultStart):
                yield event.kind, event.seconds
            elif isinstance(event, record.Start) and not isinstance(previous, record.End):
                yield "power-loss", previous.seconds


def _summarize_wave(checker: RecordChecker, wave: int, intervals: dict[str, Interval]) -> dict[str, Any]:
    session_ids = [session_id for session_id in intervals if checker.sessions[session_id].wave == wave]
    faults = [fault for fault in plan_faults(checker.settings, checker.plan) if fault.kind != "backup"]
    done_kinds: Counter[str] = Counter()
    counted_counts = []
    exclusions: Counter[str] = Counter()
    for session_id in session_ids:
        start_seconds, end_seconds = wave * checker.settings.wave_seconds, intervals[session_id][1]
        faulty_members = {
            fault.member
            for fault in faults
            if fault.start_seconds <= end_seconds and start_seconds <= fault.end_seconds
        }
        exclusions += checker.history.count_exclusions(session_id, faulty_members)
        for result in checker.history.sessions[session_id].list_results():
            done_kinds[checker.sessions[session_id].kind] += 1
            counted_counts.append(len(result["counted"]))
    return {
        "done": done_kinds,
        "counted": _summarize_values(counted_counts),
        "exclusions": exclusions,
        "close_seconds": _summarize_values([intervals[session_id][0] for session_id in session_ids]),
        "first_answer_seconds": _summarize_values([intervals[session_id][1] for session_id in session_ids]),
    }


def _summarize_values(values: list[float]) -> list[float]:
    """Return the minimum, median and maximum."""
    return [min(values), sorted(values)[len(values) // 2], max(values)] if values else []


def _count_replies(checker: RecordChecker) -> Counter[str]:
    counters: Counter[str] = Counter()
    read_results: set[tuple[int, str]] = set()
    is_final_read = False
    for event in checker.events:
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
                kind = checker.sessions[session_id].kind
                counters[f"lock on {kind if kind.startswith('repeated') else 'fresh data'}"] += 1
    return counters


def _count_figures(checker: RecordChecker) -> Counter[str]:
    counters: Counter[str] = Counter()
    for session in checker.history.sessions.values():
        constraints = session.spec.objective.constraints if session.spec.objective else ()
        linked_names = {name for constraint in constraints for name in constraint.terms}
        for lane in (lane for result in session.list_results() for lane in result["lanes"]):
            counters.update([name for name in CHECKED_FIGURES if lane.get(name) is not None] or ["withheld"])
            counters["linked price"] += lane["lane"] in linked_names and lane["price"] is not None
    return counters
