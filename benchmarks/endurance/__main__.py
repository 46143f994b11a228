"""Measures the costs that can grow with the number of stored sessions.

    python -m benchmarks.endurance --sessions 150000                         # about 12 GB
    python -m benchmarks.endurance --sessions 2600 --members 1000 --size-only

All nodes of a local cluster start from one generated store. The measured node has its own copy. The others
share hard links to the archive, which they only read: too few sessions run for them to archive any.
"""

import argparse
import contextlib
import json
import shutil
import signal
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import msgspec
import numpy as np
import psutil

from benchmarks.endurance.past import archive_all_sessions, write_past
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import ConflictError
from peermean.node.archive.archiver import INTERVAL_SECONDS, MIN_BATCH_SESSION_COUNT, RETAINED_SESSION_COUNT
from peermean.statistics.submission import Submission
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.store import CHECKPOINT_DELAY_SECONDS
from peermean.storage.store_format import ARCHIVE_FILE_NAMES
from peermean.testing.freight import generate_market

MEASURED_INDEX = 1
BACKFILL_SAMPLE_SECONDS = 20


def print_figure(name, value):
    print(json.dumps({name: value}), flush=True)


def open_http_client(node):
    return httpx.Client(base_url=node.api_url, headers={"Authorization": f"Bearer {node.token}"}, timeout=60)


def wait_until_idle(process):
    """Wait for the end of the archiver's first pass."""
    time.sleep(INTERVAL_SECONDS + 1)
    while process.cpu_percent(interval=2) > 5:
        pass


def run_small_session(cluster, number):
    market, clients = (
        generate_market(len(cluster.nodes), 20, number, True),
        [n.create_client() for n in cluster.nodes],
    )
    session_id = clients[0].create_session(market.get_spec_document("small", str(number), mode="protected"))
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, 60)
        client.submit_file(session_id, market.get_csv(index))
    clients[0].close_session(session_id)
    result, *others = (client.wait_for_result(session_id, 60) for client in clients)
    assert others == [result] * len(others)
    assert len(result.counted) == len(clients), result.excluded


def measure_requests(node, lane):
    """Print the first duration of each request, and the median of the next five."""
    with open_http_client(node) as http:
        old_id = http.get("/v1/sessions?period=2020-01-20&limit=1").json()["sessions"][0]["id"]
        latest_id = http.get("/v1/sessions?limit=1").json()["sessions"][0]["id"]
        paths = {
            "page": "/v1/sessions?limit=50",
            "old page": f"/v1/sessions?limit=50&cursor={old_id}",
            "search without a match": "/v1/sessions?limit=50&search=nothing",
            "search for an old period": "/v1/sessions?limit=50&search=2020-01-20",
            "search for words of two topics": "/v1/sessions?limit=50&search=topic-1+topic-2",
            "ID prefix": f"/v1/sessions?limit=2&id_prefix={old_id[:12]}",
            "metrics": "/metrics",
            "comparison of an old result": f"/v1/sessions/{old_id}/comparison",
            "comparison of the latest result": f"/v1/sessions/{latest_id}/comparison",
            "history of a lane": f"/v1/history?topic=topic-3&periods=12&lane={lane}",
            "history of all lanes": "/v1/history?topic=topic-4&periods=12",
            "outcome": f"/v1/sessions/{old_id}/outcome",
        }
        for name, path in paths.items():
            first, *others = (
                1000 * http.get(path).raise_for_status().elapsed.total_seconds() for _ in range(6)
            )
            print_figure(f"{name}, ms", [round(first, 1), round(statistics.median(others), 1)])


def measure_health_response_size(node):
    with open_http_client(node) as http:
        response = http.get("/health")
    lines = b"HTTP/1.1 200 OK", *map(b": ".join, response.headers.raw), b"", response.content
    return len(b"\r\n".join(lines))


@contextlib.contextmanager
def poll_health(node, name):
    """Yield the growing list of latencies, and print the longest ones at the end."""
    latencies, has_ended = [], threading.Event()

    def send_requests():
        with open_http_client(node) as http:
            while not has_ended.wait(0.005):
                latencies.append(http.get("/health").elapsed.total_seconds())

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_requests)
        try:
            yield latencies
        finally:
            has_ended.set()
    future.result()
    print_figure(
        f"longest health checks during {name}, ms", [round(1000 * item) for item in sorted(latencies)[-5:]]
    )


def measure_exact_submissions(cluster, node, period):
    """Submit new costs twice, and then the costs of an archived session."""
    client, process = node.create_client(), psutil.Process(node.get_running_pid())
    lanes = msgspec.to_builtins(list(period.spec.catalog))
    session_id = (
        cluster.nodes[0]
        .create_client()
        .create_session({"topic": "exact", "period": "1", "mode": "exact", "lanes": lanes})
    )
    client.wait_for_announcement(session_id, 60)
    stored, start_bytes = Submission.from_bytes(period.submission), process.memory_info().rss
    with poll_health(node, "exact submissions"):
        for seed, (name, deviation) in enumerate([("first", 0.02), ("second", 0.02), ("repeated", 0)]):
            factors = np.random.default_rng(seed).lognormal(0, deviation, len(lanes))
            costs = np.clip((stored.costs * factors).astype(np.int64), *period.spec.bounds)
            start_seconds, is_accepted = time.monotonic(), False
            with contextlib.suppress(ConflictError):
                is_accepted = bool(client.submit_input(session_id, Submission(stored.present, costs)))
            assert is_accepted == bool(deviation)
            print_figure(f"{name} exact submission, ms", round(1000 * (time.monotonic() - start_seconds)))
    print_figure("memory added by them, MB", round((process.memory_info().rss - start_bytes) / 1e6, 1))
    cluster.nodes[0].create_client().cancel_session(session_id)
    time.sleep(CHECKPOINT_DELAY_SECONDS + 1)


def measure_small_sessions(cluster, node):
    """Each session gets its own checkpoint, as at one session in a few minutes.

    The bytes are those of all write calls, to sockets too, except the answers to the health checks.
    `write_bytes` counts each dirtied folio whole.
    """
    process = psutil.Process(node.get_running_pid())
    start_bytes = process.io_counters().write_chars
    with poll_health(node, "small sessions") as latencies:
        for number in range(MIN_BATCH_SESSION_COUNT):
            run_small_session(cluster, number)
            time.sleep(CHECKPOINT_DELAY_SECONDS + 1)
    health_bytes = len(latencies) * measure_health_response_size(node)
    written_bytes = process.io_counters().write_chars - start_bytes - health_bytes
    print_figure("written per small session, MB", round(written_bytes / MIN_BATCH_SESSION_COUNT / 1e6, 2))


def measure_empty_disk(cluster, node):
    node.send_signal(signal.SIGKILL)
    while node.get_running_pid():
        time.sleep(0.05)
    shutil.rmtree(node.state_directory)
    start_seconds = time.monotonic()
    cluster.start()
    print_figure("empty disk: ready, s", round(time.monotonic() - start_seconds, 1))
    run_small_session(cluster, MIN_BATCH_SESSION_COUNT)
    print_figure("empty disk: counted in a result, s", round(time.monotonic() - start_seconds, 1))
    time.sleep(BACKFILL_SAMPLE_SECONDS)
    final_count = sum(session.is_final for session in node.create_client().list_sessions())
    print_figure(
        "empty disk: old results per second", round(final_count / (time.monotonic() - start_seconds))
    )


def measure_store(plan, directory, options):
    """Return the latest period."""
    archived_count = options.sessions - RETAINED_SESSION_COUNT
    period = write_past(plan, directory, options.sessions, options.lanes, options.submitted_lanes)
    size = sum((directory / name).stat().st_size for name in ARCHIVE_FILE_NAMES)
    print_figure("stored per session, KB", round(size / archived_count / 1000, 1))
    return period


def measure_empty_node_memory(plan, directory):
    cluster = create_cluster(directory, plan)
    try:
        cluster.start()
        wait_until_idle(process := psutil.Process(cluster.nodes[MEASURED_INDEX].get_running_pid()))
        return process.memory_info().rss
    finally:
        cluster.stop()


def measure_cluster(plan, directory, options):
    empty_memory = measure_empty_node_memory(plan, directory / "empty")
    cluster = create_cluster(directory / "cluster", plan)
    node = cluster.nodes[MEASURED_INDEX]
    period = measure_store(plan, Path(node.state_directory), options)
    shared_directory = shutil.copytree(node.state_directory, directory / "shared")
    archive_all_sessions(plan, shared_directory)
    for other_directory in (Path(item.state_directory) for item in cluster.nodes if item is not node):
        shutil.copy(shared_directory / DATABASE_FILE_NAME, other_directory)
        for name in ARCHIVE_FILE_NAMES:
            (other_directory / name).hardlink_to(shared_directory / name)
    try:
        start_seconds = time.monotonic()
        cluster.start()
        print_figure("start of the cluster, s", round(time.monotonic() - start_seconds, 1))
        wait_until_idle(process := psutil.Process(node.get_running_pid()))
        print_figure("CPU from the start until idle, s", round(sum(process.cpu_times()[:2]), 1))
        print_figure(
            "memory above an empty node's, MB", round((process.memory_info().rss - empty_memory) / 1e6, 1)
        )
        measure_requests(node, period.spec.lane_names[0])
        measure_exact_submissions(cluster, node, period)
        measure_small_sessions(cluster, node)
        measure_empty_disk(cluster, node)
    finally:
        cluster.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sessions", type=int, default=16_000, help="A multiple of 40, and at least 800.")
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--submitted-lanes", type=int, default=900, help="The median member has about 60.")
    parser.add_argument("--members", type=int, default=10)
    parser.add_argument("--size-only", action="store_true", help="Write one store, and start no cluster.")
    options = parser.parse_args()
    plan = create_plan(options.members, seed=1, first_port=10_000 if options.size_only else None)
    with tempfile.TemporaryDirectory() as directory:
        (measure_store if options.size_only else measure_cluster)(plan, Path(directory), options)


if __name__ == "__main__":
    main()
