"""Prometheus metrics of a node. They count traffic and events, and never depend on a submission's values."""

import time
from collections import Counter
from collections.abc import Iterator, Mapping
from functools import lru_cache

import psutil
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from peermean.api.monitoring import ALERT_KINDS
from peermean.node.node import Node

PSS_INTERVAL_SECONDS = 60


def render_metrics(node: Node) -> bytes:
    """Return the metrics in the Prometheus text format."""
    return generate_latest(_NodeCollector(node))


class _NodeCollector(Collector):
    def __init__(self, node: Node) -> None:
        self._node = node

    def collect(self) -> Iterator[Metric]:
        yield from _collect_process_metrics()
        node = self._node
        yield from _collect_progress_metrics(node)
        yield from _collect_alert_metrics(node)
        transport, store = node.engines.transport, node.store
        for name, description, count in (
            ("peer_bytes_sent", "Bytes sent to peers, including TLS.", transport.bytes_sent),
            ("peer_bytes_received", "Bytes received from peers, including TLS.", transport.bytes_received),
            (
                "peer_throttled_seconds",
                "Time for which peers above their rate limit were not read.",
                transport.counters.throttled_seconds,
            ),
            ("links_replaced", "Silent links to peers that were running.", transport.counters.replaced_links),
            ("store_commits", "Transactions synchronized to disk.", store.commit_count),
            ("store_bytes_written", "Bytes of committed values.", store.bytes_written),
            ("job_failures", "Jobs that raised an exception.", node.engines.scheduler.failure_count),
        ):
            yield CounterMetricFamily(f"peermean_{name}", description, count)
        is_ready = node.get_health().status == "ready"
        yield GaugeMetricFamily("peermean_ready", "1 if the node serves its owner.", is_ready)
        yield GaugeMetricFamily("peermean_storage_failing", "1 if commits fail.", store.error is not None)
        pending_count = len(node.sessions.list_pending_inputs())
        yield GaugeMetricFamily("peermean_pending_inputs", "Sessions with a pending input.", pending_count)
        yield _add_samples(
            CounterMetricFamily("peermean_engine_events", "Protocol events.", labels=["event"]),
            node.get_engine_counters(),
        )
        yield _add_samples(
            GaugeMetricFamily("peermean_sessions", "Known sessions.", labels=["status"]),
            node.sessions.count_by_status(),
        )
        yield _add_samples(
            GaugeMetricFamily("peermean_neighbors", "Neighbors in the newest roster.", labels=["health"]),
            Counter(node.get_neighbor_health().values()),
        )


def _collect_process_metrics() -> Iterator[Metric]:
    process = psutil.Process()
    proportional_bytes = _read_proportional_bytes(time.monotonic() // PSS_INTERVAL_SECONDS)
    yield CounterMetricFamily("process_cpu_seconds", "User and system CPU time.", time.process_time())
    yield GaugeMetricFamily("process_open_fds", "Open file descriptors.", process.num_fds())
    yield GaugeMetricFamily("process_resident_memory_bytes", "Resident set size.", process.memory_info().rss)
    yield GaugeMetricFamily(
        "process_proportional_memory_bytes",
        "Proportional set size, at most a minute old.",
        proportional_bytes,
    )


@lru_cache(maxsize=1)
def _read_proportional_bytes(interval_number: float) -> int:
    """Cached by `interval_number`, because the kernel visits every page, which blocks the event loop."""
    memory = psutil.Process().memory_full_info()
    return int(getattr(memory, "pss", memory.uss))


def _collect_progress_metrics(node: Node) -> Iterator[Metric]:
    sessions = sorted(node.engines.list_running_sessions(), key=lambda session: session.age_seconds or 0)
    yield _add_samples(
        GaugeMetricFamily("peermean_oldest_session_age_seconds", "Time since its close.", labels=["phase"]),
        {session.phase: session.age_seconds or 0 for session in sessions},
    )
    awaited_names = {name for session in sessions for name in session.awaited_members}
    yield GaugeMetricFamily("peermean_awaited_members", "Members that sessions await.", len(awaited_names))


def _collect_alert_metrics(node: Node) -> Iterator[Metric]:
    counts = Counter(alert.kind for alert in node.alerts.list_alerts())
    yield _add_samples(
        GaugeMetricFamily("peermean_alerts", "Sessions that need the operator.", labels=["kind"]),
        {kind: counts[kind] for kind in ALERT_KINDS},
    )
    if (offset_seconds := node.clock.get_offset_seconds()) is not None:
        description = "How far this node's clock is ahead of its neighbors' median."
        yield GaugeMetricFamily("peermean_clock_offset_seconds", description, offset_seconds)


def _add_samples(family: CounterMetricFamily | GaugeMetricFamily, counts: Mapping[str, int]) -> Metric:
    for label, count in sorted(counts.items()):
        family.add_metric([label], count)
    return family
