"""The time in which a light member's app answers the requests of a page, on a local cluster.

    python -m benchmarks.app_pages --periods 13

The member takes part in each period through its app. The requests are then timed on that app, on a restarted
one, and as commands without an app.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median

import httpx
import psutil

from peermean.client import Client
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.testing.freight import Market, generate_market

IDLE_SECONDS = 30


@contextmanager
def run_app(config_file: str) -> Iterator[tuple[httpx.Client, psutil.Process]]:
    command = sys.executable, "-m", "peermean", "app", "--no-browser", "--config", config_file
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            origin, token = process.stdout.readline().strip().split("/#token=")
            headers = {"Authorization": f"Bearer {token}"}
            with httpx.Client(base_url=origin, headers=headers, timeout=120, trust_env=False) as http:
                yield http, psutil.Process(process.pid)
        finally:
            process.terminate()


def time_request(http: httpx.Client, path: str) -> float:
    start_seconds = time.monotonic()
    http.get(path).raise_for_status()
    return time.monotonic() - start_seconds


def run_period(cluster: Cluster, market: Market, period: str, http: httpx.Client) -> tuple[str, list[float]]:
    """Return the session's ID, and the times of the list while the app was submitting."""

    def submit_node_input(index: int) -> None:
        with cluster.nodes[index].create_client() as client:
            client.wait_for_announcement(session_id, 60)
            client.submit_file(session_id, market.get_csv(index))

    with cluster.nodes[0].create_client() as organizer, ThreadPoolExecutor(len(cluster.nodes)) as executor:
        session_id = organizer.create_session(market.get_spec_document("freight", period, mode="protected"))
        list(executor.map(submit_node_input, range(len(cluster.nodes))))
        path, samples = f"/v1/sessions/{session_id}", []
        submission = executor.submit(http.put, f"{path}/input", content=market.get_csv(len(cluster.nodes)))
        while not submission.done():
            samples.append(time_request(http, "/v1/sessions?limit=50"))
            time.sleep(0.1)
        submission.result().raise_for_status()
        organizer.close_session(session_id)
    assert http.get(path, params={"wait": 100}).json()["is_counted"]
    return session_id, samples


def list_paths(session_id: str) -> list[str]:
    resources = "", "/spec", "/input", "/result", "/comparison"
    return [
        "/v1/node",
        "/v1/sessions?limit=50",
        *(f"/v1/sessions/{session_id}{resource}" for resource in resources),
        "/v1/history?topic=freight&periods=13&own_lanes=true",
    ]


def print_times(label: str, http: httpx.Client, session_id: str) -> None:
    print(f"{label}, load average {os.getloadavg()[0]:.0f}: first, median and largest time of 20, in ms")
    for path in list_paths(session_id):
        samples = [1000 * time_request(http, path) for _ in range(20)]
        print(
            f"{samples[0]:6.0f} {median(samples):6.0f} {max(samples):6.0f}  {path.replace(session_id, 'ID')}"
        )


def measure_app(cluster: Cluster, market: Market, period_count: int) -> None:
    config_file, busy_samples = cluster.light_members[0].config_file, []
    with run_app(config_file) as (http, process):
        for month in range(period_count):
            session_id, samples = run_period(
                cluster, market, f"{2025 + month // 12}-{month % 12 + 1:02}", http
            )
            market, busy_samples = market.advance_period(), busy_samples + samples
        print(
            f"the list while submitting: median {median(busy_samples):.3f} s, max {max(busy_samples):.3f} s"
        )
        print_times("running app", http, session_id)
        time.sleep(IDLE_SECONDS / 2)
        processor_seconds = -sum(process.cpu_times()[:2])
        time.sleep(IDLE_SECONDS)
        processor_seconds += sum(process.cpu_times()[:2])
        print(f"idle: {processor_seconds / IDLE_SECONDS:.2%} CPU, {process.memory_info().rss / 1e6:.0f} MB")
        print(f"the first list after that: {time_request(http, '/v1/sessions?limit=50'):.3f} s")
    start_seconds = time.monotonic()
    with run_app(config_file) as (http, _):
        time_request(http, "/v1/sessions?limit=50")
        print(f"from the start to the first list: {time.monotonic() - start_seconds:.1f} s")
        time.sleep(2)
        print_times("restarted app", http, session_id)
    with Client.from_config(config_file) as client:
        for name, call in (
            ("list", client.list_sessions),
            ("history", lambda: client.get_history("freight")),
        ):
            start_seconds = time.monotonic()
            call()
            print(f"{name} without an app, after the imports: {time.monotonic() - start_seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--periods", type=int, default=13)
    parser.add_argument("--first-port", type=int)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        plan = create_plan(options.nodes, light_member_count=1, first_port=options.first_port, seed=1)
        cluster = create_cluster(Path(directory), plan)
        try:
            cluster.start()
            measure_app(
                cluster, generate_market(options.nodes + 1, options.lanes, 1, dense=True), options.periods
            )
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
