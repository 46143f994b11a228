"""Counts what a run has exercised, so that a check without content is visible."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection
from typing import Any

import numpy as np

from benchmarks.fault_load import record
from benchmarks.fault_load.availability import Availability, Interval, Partition
from benchmarks.fault_load.check import RecordChecker
from benchmarks.fault_load.faults import get_faults_end_seconds
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.submission import Submission

CHECKED_FIGURES = ("mean", "weighted_mean", "trimmed_mean", "median", "price")


def build_report(checker: RecordChecker, partitions: Collection[Partition] = ()) -> dict[str, Any]:
    """The records do not show the `partitions`. Faults are counted per affected member."""
    intervals = _find_running_intervals(checker.events)
    faults: defaultdict[str, Counter[str]] = defaultdict(Counter)
    availability = Availability(checker, partitions)
    for seconds, _, _, kind in availability.faults:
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
        "unfinished": Counter(
            checker.sessions[key].kind
            for key, session in checker.history.sessions.items()
            if not session.answers
        ),
        **{
            f"wave_{wave}": _summarize_wave(checker, wave, intervals, availability)
            for wave in range(checker.settings.waves)
        },
        "faults": faults,
        "replies": _count_replies(checker),
        "lanes": _count_figures(checker),
        "protected_mean_error_percent": _measure_mean_errors(checker),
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


def _summarize_wave(
    checker: RecordChecker, wave: int, intervals: dict[str, Interval], availability: Availability
) -> dict[str, Any]:
    """The figures cover the honest organizers' sessions."""
    session_ids = [
        session_id
        for session_id in intervals
        if checker.sessions[session_id].wave == wave
        and checker.sessions[session_id].organizer not in checker.plan.strategies
    ]
    results = {key: result for key in session_ids for result in checker.history.sessions[key].list_results()}
    result_intervals = {key: intervals[key] for key in results}
    instances: defaultdict[bytes, list[int]] = defaultdict(list)
    for session_id in results:
        session = checker.history.sessions[session_id]
        if outcome := session.outcome and decode_outcome(session.outcome):
            instances[outcome.progress.opening.instance_id].append(session.organizer)
    return {
        "done": Counter(checker.sessions[session_id].kind for session_id in results),
        "with_history": sum(result["history_session"] is not None for result in results.values()),
        "sessions_and_organizers_per_instance": sorted(
            (len(item), len(set(item))) for item in instances.values()
        ),
        "counted": _summarize_values([len(result["counted"]) for result in results.values()]),
        **availability.count_inputs(result_intervals),
        "close_seconds": _summarize_values([intervals[session_id][0] for session_id in session_ids]),
        "first_result_seconds": _summarize_values([seconds for _, seconds in result_intervals.values()]),
        "first_refusal_seconds": _summarize_values(
            [intervals[key][1] for key in session_ids if key not in results]
        ),
        "recoveries": availability.measure_recoveries(result_intervals),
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


def _measure_mean_errors(checker: RecordChecker) -> list[float]:
    """Return the median and 95th percentile of the distance to the counted honest members' plain mean."""
    history, errors = checker.history, []
    for session in history.sessions.values():
        for result in session.list_results() if session.spec.mode == "protected" else ():
            sums = np.zeros((2, session.spec.lane_count))
            for member in history.list_submitters(session):
                if checker.plan.get_name(member) not in result["excluded"]:
                    *_, attempt = (item for item in session.attempts[member] if item.response == "accepted")
                    submission = Submission.from_bytes(attempt.encoded_submission)
                    sums += submission.present, submission.present * submission.costs / session.spec.scale
            means = np.array([lane["mean"] for lane in result["lanes"]], np.float64)
            is_compared = ~np.isnan(means) & (sums[0] > 0)
            errors += np.abs(100 * (means * sums[0])[is_compared] / sums[1, is_compared] - 100).tolist()
    return np.quantile(errors, [0.5, 0.95]).round(2).tolist() if errors else []
