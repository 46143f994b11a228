"""Condenses the traces into a timeline of phases and a table of traffic, timed from the first close."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from benchmarks.burst.pauses import Pause, find_paused_nodes
from benchmarks.burst.tracing import Trace

PERCENTILES = (5, 50, 95)
MAX_INSTANCE_COUNT = 8


def merge_traces(
    traces: Mapping[int, Trace], pauses: list[Pause], closed_at: float, resolution_seconds: float
) -> dict[str, Any]:
    """Return the figures of one host. A node's phases count unless it paused during that instance."""
    started_at: dict[str, float] = {}
    traffic: dict[tuple[str, int], Any] = defaultdict(lambda: np.zeros(2, np.int64))
    for trace in traces.values():
        for instance, _, unix_seconds in trace.phases:
            started_at[instance] = min(started_at.get(instance, unix_seconds), unix_seconds)
        for key, totals in trace.traffic.items():
            traffic[key] += totals
    phases = []
    for index, trace in traces.items():
        own_pauses = [pause for pause in pauses if pause.node == index]
        phases += [
            (instance, phase, round(unix_seconds - closed_at, 3))
            for instance, phase, unix_seconds in trace.phases
            if not find_paused_nodes(own_pauses, started_at[instance], unix_seconds)
        ]
    rows = [
        (name, (interval + 0.5) * resolution_seconds - closed_at, *totals.tolist())
        for (name, interval), totals in traffic.items()
    ]
    return {"phases": phases, "traffic": rows}


def build_timeline(phases: Iterable[tuple[str, str, float]]) -> dict[str, dict[str, list[float]]]:
    """Return `PERCENTILES` of the time at which nodes entered each phase. Of many instances, a sample."""
    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for instance, phase, seconds in sorted(phases, key=lambda row: row[2]):
        times[instance][phase].append(seconds)
    instances = list(times)
    indexes = np.linspace(0, len(instances) - 1, min(len(instances), MAX_INSTANCE_COUNT)).round()
    return {
        instance: {
            phase: np.percentile(values, PERCENTILES).round(2).tolist()
            for phase, values in times[instance].items()
        }
        for instance in (instances[int(index)] for index in indexes)
    }


def build_traffic(rows: Iterable[tuple[str, float, int, int]], pair_count: int) -> dict[str, dict[str, Any]]:
    """Return kilobytes and frames per node and session, and `PERCENTILES` of the send time, by type."""
    rows_by_name = defaultdict(list)
    for name, *values in rows:
        rows_by_name[name].append(values)
    traffic = {}
    for name, values in rows_by_name.items():
        seconds, frame_counts, byte_counts = np.array(values).T
        percentiles = np.percentile(seconds, PERCENTILES, weights=frame_counts, method="inverted_cdf")
        traffic[name] = {
            "kilobytes": round(byte_counts.sum() / pair_count / 1000, 2),
            "frames": round(frame_counts.sum() / pair_count, 4),
            "seconds": percentiles.round(2).tolist(),
        }
    return dict(sorted(traffic.items(), key=lambda item: item[1]["seconds"][1]))
