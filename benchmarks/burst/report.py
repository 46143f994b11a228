"""The figures of one run, combined over the hosts."""

import os
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np

from benchmarks.burst.phases import build_link_classes, build_megabytes, build_phases, format_phases
from benchmarks.burst.timeline import PERCENTILES, build_timeline, build_traffic

NODE_FIGURES = (
    "megabytes_sent",
    "megabytes_received",
    "megabytes_written",
    "megabytes_resident",
    "links",
    "cpu_seconds",
)
GROUP_SIZE = 100
MEMORY_INTERVAL_COUNT = 10
MIN_SHOWN_SHARES = {"kilobytes": 0.003, "frames": 0.03}


def build_report(host_figures: list[dict[str, Any]], node_count: int) -> dict[str, Any]:
    """`failures` names each session that is wrong, or whose outcome differs between honest nodes."""
    sessions = list(zip(*(figures["sessions"] for figures in host_figures), strict=True))
    pair_count = node_count * len(sessions)
    counters: Counter[str] = Counter()
    for figures in host_figures:
        counters.update(figures["counters"])
    latencies, refusals, failures = [], [], []
    for number, parts in enumerate(sessions):
        reasons = {reason for part in parts for reason in part["refusals"]}
        for key in ("outcome_digests", "result_digests"):
            outcomes = reasons | {digest for part in parts for digest in part[key]}
            if len(outcomes) != 1:
                failures.append(f"session {number} has the refusals or {key} {outcomes}")
        failures += [f"session {number}: {text}" for part in parts for text in part["failures"]]
        refusals += reasons
        latencies.append(np.concatenate([part["latencies"] for part in parts]) + (np.inf if reasons else 0))

    def add_sessions(key: str) -> int:
        return sum(part[key] for parts in sessions for part in parts)

    def get_milliseconds(key: str) -> float:
        return round(1000 * sum(figures[key] for figures in host_figures) / pair_count, 1)

    def list_rows(key: str) -> list[Any]:
        return [row for figures in host_figures for row in figures[key]]

    latency_seconds = _summarize_latencies(np.concatenate(latencies).tolist())
    submission_seconds = host_figures[0]["submission_seconds"]
    rejections = sum((Counter(figures["rejections"]) for figures in host_figures), Counter())
    return {
        "nodes": node_count,
        "sessions": len(sessions),
        "latency_seconds": latency_seconds,
        "rush_acknowledgement_seconds": _summarize_latencies(list_rows("rush_acknowledgements")),
        "batch_acknowledgement_seconds": _summarize_latencies(list_rows("batch_acknowledgements")),
        "first_submission_to_result_seconds": round(submission_seconds + latency_seconds["p99"], 1),
        "passes_per_session": round(add_sessions("pass_count") / len(sessions), 2),
        "failures": failures,
        "refused_sessions": len(refusals),
        "live_counted_share": round(add_sessions("counted_live_count") / add_sessions("live_count"), 5),
        "submitters_counted_share": round(add_sessions("counted_count") / add_sessions("submitter_count"), 5),
        "rejected_submissions": rejections,
        "running_503_count": sum(count for key, count in rejections.items() if key.startswith("503 running")),
        "live_exclusions": Counter(
            reason for parts in sessions for part in parts for reason in part["live_exclusions"]
        ),
        "megabytes_sent": round(counters["peermean_peer_bytes_sent_total"] / pair_count / 1e6, 3),
        "cpu_milliseconds": get_milliseconds("cpu_seconds"),
        "cpu_milliseconds_after_close": get_milliseconds("cpu_seconds_after_close"),
        "host_cpu_milliseconds_after_close": get_milliseconds("host_cpu_seconds_after_close"),
        "host_cpu_seconds_spread": np.percentile(
            [figures["host_cpu_seconds_after_close"] for figures in host_figures], [0, 50, 90, 100]
        )
        .round(1)
        .tolist(),
        "peak_megabytes": round(
            np.mean([max(figures["memory_samples"]) for figures in host_figures]) / 1e6, 1
        ),
        "peak_megabytes_by_interval": _list_memory_peaks(host_figures),
        "job_failures": counters["peermean_job_failures_total"],
        "p99_by_group": [
            round(
                float(
                    np.percentile(np.concatenate(latencies[start : start + GROUP_SIZE]), 99, method="higher")
                ),
                1,
            )
            for start in range(0, len(latencies), GROUP_SIZE)
        ],
        "session_medians": [round(float(np.median(values)), 1) for values in latencies],
        "close_request_seconds": [
            [round(seconds, 2) for part in parts for seconds in part["close_request_seconds"]]
            for parts in sessions
        ],
        "busiest_node": {name: _describe_busiest(list_rows("nodes"), name) for name in NODE_FIGURES},
        "roles": _describe_roles(list_rows("nodes")),
        "light": _describe_light_members([figures["light"] for figures in host_figures]),
        "phases": build_phases(list_rows("nodes")),
        "link_classes": build_link_classes(list_rows("nodes")),
        "megabytes": build_megabytes(list_rows("nodes")),
        "routers": host_figures[0]["routers"],
        "load_average": round(os.getloadavg()[0], 1),
        "timeline": build_timeline(list_rows("phases")),
        "traffic": build_traffic(list_rows("traffic"), len(list_rows("nodes")) * len(sessions)),
        "counters": {name: round(total / pair_count, 3) for name, total in sorted(counters.items()) if total},
    }


def format_report(report: dict[str, Any]) -> str:
    """Return the main figures, the timeline, and the traffic without its rare and small message types."""
    lines = [
        "== {run}: latency {latency_seconds}, {passes_per_session} passes, {refused_sessions} refused, "
        "failures {failures}, {wall_seconds} s in all".format_map(report),
        "Acknowledgements: rush {rush_acknowledgement_seconds}, others {batch_acknowledgement_seconds}. "
        "Submissions and close together: {first_submission_to_result_seconds} s".format_map(report),
        "Per node and session: {cpu_milliseconds} ms ({cpu_milliseconds_after_close} after the close), "
        "{megabytes_sent} MB. Peak memory: {peak_megabytes} MB. Job failures: {job_failures}".format_map(
            report
        ),
        "Counted: {live_counted_share:.2%} of live members, {submitters_counted_share:.2%} of submitters. "
        "Excluded: {live_exclusions}. Rejected submissions: {rejected_submissions}".format_map(report),
        "Busiest node (median): "
        + ", ".join(
            f"{name} {item['max']} ({item['median']})" for name, item in report["busiest_node"].items()
        ),
        *(f"Median (max) of each {role}: {text}" for role, text in _format_roles(report["roles"])),
        f"Light members: {report['light']}",
        "503s of running nodes: {running_503_count}. Routers: {routers}. Load: {load_average}".format_map(
            report
        ),
        *format_phases(report),
        f"Times are the percentiles {PERCENTILES}, in seconds from the first close.",
    ]
    if report["sessions"] > GROUP_SIZE:
        lines.insert(1, f"== p99 of each {GROUP_SIZE} sessions: {' '.join(map(str, report['p99_by_group']))}")
        lines.insert(
            2, f"== Peak MB over the run, in equal intervals: {report['peak_megabytes_by_interval']}"
        )
    for instance, phases in report["timeline"].items():
        entries = (f"{phase} {_format_times(seconds)}" for phase, seconds in phases.items())
        lines += [f"{instance} enters", f"  {', '.join(entries)}"]
    totals = {unit: sum(item[unit] for item in report["traffic"].values()) for unit in MIN_SHOWN_SHARES}
    lines.append(f"{'Per node and session':<32}{'KB':>8}{'frames':>8}  sent at")
    lines += [
        f"  {name:<30}{item['kilobytes']:>8.2f}{item['frames']:>8.2f}  {_format_times(item['seconds'])}"
        for name, item in report["traffic"].items()
        if any(item[unit] >= share * totals[unit] for unit, share in MIN_SHOWN_SHARES.items())
    ]
    return "\n".join(lines)


def _summarize_latencies(seconds: list[float]) -> dict[str, float]:
    percentiles = np.percentile(seconds or [0.0], [50, 99, 100], method="higher").round(2).tolist()
    return dict(zip(("p50", "p99", "max"), percentiles, strict=True))


def _list_memory_peaks(host_figures: list[dict[str, Any]]) -> list[int]:
    """Return the mean over the hosts of each interval's largest sample, in MB."""
    peaks = [
        [max(part, default=0) for part in np.array_split(figures["memory_samples"], MEMORY_INTERVAL_COUNT)]
        for figures in host_figures
    ]
    return [round(value / 1e6) for value in np.mean(peaks, axis=0)]


def _format_times(seconds: list[float]) -> str:
    return "/".join(f"{value:.2f}" for value in seconds)


def _describe_light_members(host_figures: list[dict[str, Any]]) -> dict[str, Any]:
    return {"request_count": sum(len(figures["cpu_seconds"]) for figures in host_figures)} | {
        key: _summarize_latencies([value for figures in host_figures for value in figures[key]])
        for key in host_figures[0]
    }


def _describe_roles(nodes: list[dict[str, Any]]) -> dict[str, dict[str, dict[str, float]]]:
    return {
        role: {
            name: _describe_busiest([node for node in nodes if node["role"] == role], name)
            for name in NODE_FIGURES
        }
        for role in sorted({node["role"] for node in nodes})
    }


def _format_roles(roles: dict[str, dict[str, dict[str, float]]]) -> Iterator[tuple[str, str]]:
    for role, figures in roles.items():
        yield role, ", ".join(f"{name} {item['median']} ({item['max']})" for name, item in figures.items())


def _describe_busiest(nodes: list[dict[str, float]], name: str) -> dict[str, float]:
    """The figures are totals over the run, of honest nodes."""
    busiest = max(nodes, key=lambda node: node[name])
    median = float(np.median([node[name] for node in nodes]))
    return {"index": busiest["index"], "max": round(busiest[name], 2), "median": round(median, 2)}
