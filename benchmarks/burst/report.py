"""The figures of one run, combined over the hosts."""

from collections import Counter
from typing import Any

import numpy as np


def build_report(host_figures: list[dict[str, Any]], node_count: int) -> dict[str, Any]:
    """Raise AssertionError if two honest nodes have different outcomes for one session."""
    sessions = list(zip(*(figures["sessions"] for figures in host_figures), strict=True))
    pair_count = node_count * len(sessions)
    counters: Counter[str] = Counter()
    for figures in host_figures:
        counters.update(figures["counters"])
    latencies, refusals = [], []
    for number, parts in enumerate(sessions):
        reasons = {reason for part in parts for reason in part["refusals"]}
        outcomes = reasons | {digest for part in parts for digest in part["result_digests"]}
        assert len(outcomes) == 1, f"session {number} has the outcomes {outcomes}"
        refusals += reasons
        latencies.append(np.concatenate([part["latencies"] for part in parts]) + (np.inf if reasons else 0))

    def add_sessions(key: str) -> int:
        return sum(part[key] for parts in sessions for part in parts)

    def get_milliseconds(key: str) -> float:
        return round(1000 * sum(figures[key] for figures in host_figures) / pair_count, 1)

    percentiles = np.percentile(np.concatenate(latencies), [50, 99, 100], method="higher").round(2).tolist()
    return {
        "nodes": node_count,
        "sessions": len(sessions),
        "latency_seconds": dict(zip(("p50", "p99", "max"), percentiles, strict=True)),
        "passes_per_session": round(add_sessions("pass_count") / len(sessions), 2),
        "refused_sessions": len(refusals),
        "live_counted_share": round(add_sessions("counted_live_count") / add_sessions("live_count"), 5),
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
        "job_failures": counters["peermean_job_failures_total"],
        "session_medians": [round(float(np.median(values)), 1) for values in latencies],
        "counters": {name: round(total / pair_count, 3) for name, total in sorted(counters.items()) if total},
    }
