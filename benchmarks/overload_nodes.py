"""Completed against offered sessions per second on node processes, with slow uplinks or few cores.

    python -m benchmarks.overload_nodes --uplink-mbit 10 --rates 0.25,0.8,2.7
    python -m benchmarks.overload_nodes --cores 1 --lanes 20 --rates 0.5,1.5,5

The clients are those of `benchmarks.overload`. Each rate runs in its own cluster and prints one line.
`completed` counts each session with a result by the share of the members in it, per second of offered
load. A lone session runs before the load, and `RECOVERY_SECONDS` after it.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.links.cluster import LinkPlan, place_nodes
from benchmarks.links.network import EmulatedNetwork, Uplink
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.errors import ConflictError, UnavailableError
from peermean.testing.freight import Market, generate_market

LEAD_SECONDS = 2.0
OPEN_SECONDS = 15.0
RECOVERY_SECONDS = 30.0
TIMEOUT_SECONDS = 300.0


class SessionReport(NamedTuple):
    counted_count: int
    """0 if the session was refused."""
    lost_count: int
    """The acknowledged inputs that no result counts."""
    result_seconds: float
    """From the close until the organizer has the outcome."""


def announce_session(cluster: Cluster, market: Market, topic: str) -> str:
    with cluster.nodes[0].create_client() as client:
        while True:
            try:
                return client.create_session(market.get_spec_document(topic, "1"))
            except UnavailableError:
                time.sleep(0.2)


def submit_input(cluster: Cluster, index: int, session_id: str, data: bytes) -> bool:
    """Return whether the input was acknowledged."""
    with cluster.nodes[index].create_client() as client:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        while True:
            try:
                client.submit_file(session_id, data)
            except UnavailableError:
                time.sleep(0.5)
            except ConflictError:
                return False
            else:
                return True


def run_session(cluster: Cluster, market: Market, session_id: str) -> SessionReport:
    closes_at_seconds = time.monotonic() + LEAD_SECONDS + OPEN_SECONDS
    time.sleep(LEAD_SECONDS)
    with ThreadPoolExecutor(len(cluster.nodes)) as executor, cluster.nodes[0].create_client() as client:
        submissions = {
            node.name: executor.submit(submit_input, cluster, index, session_id, market.get_csv(index))
            for index, node in enumerate(cluster.nodes)
        }
        time.sleep(max(closes_at_seconds - time.monotonic(), 0))
        client.close_session(session_id)
        is_done = client.wait_until_final(session_id, TIMEOUT_SECONDS).status == "done"
        result_seconds = time.monotonic() - closes_at_seconds
        counted_names = client.get_result(session_id).counted if is_done else ()
        lost_count = sum(item.result() and name not in counted_names for name, item in submissions.items())
    return SessionReport(len(counted_names), lost_count, result_seconds)


def measure_lone_session(cluster: Cluster, market: Market, topic: str) -> float:
    return round(run_session(cluster, market, announce_session(cluster, market, topic)).result_seconds, 1)


def measure_rate(cluster: Cluster, options: argparse.Namespace, rate: float) -> dict[str, object]:
    def create_market(seed: int) -> Market:
        return generate_market(options.nodes, options.lanes, seed, dense=True)

    processes = [psutil.Process(node.pid) for node in cluster.nodes]
    seconds_before = measure_lone_session(cluster, create_market(0), "before")
    futures: list[Future[SessionReport]] = []
    started_at_seconds, stored_bytes, memory_bytes = time.monotonic(), 0, 0
    with ThreadPoolExecutor(1000) as executor:
        while (elapsed_seconds := time.monotonic() - started_at_seconds) < options.seconds:
            time.sleep(max(len(futures) / rate - elapsed_seconds, 0))
            market = create_market(2 + len(futures))
            session_id = announce_session(cluster, market, f"topic-{len(futures)}")
            futures.append(executor.submit(run_session, cluster, market, session_id))
            memory_bytes = max(memory_bytes, *(process.memory_info().rss for process in processes))
            stored_bytes = max(stored_bytes, count_stored_bytes(Path(cluster.nodes[0].config_file).parent))
    drain_seconds = time.monotonic() - started_at_seconds - elapsed_seconds
    reports = [future.result() for future in futures]
    time.sleep(RECOVERY_SECONDS - LEAD_SECONDS)
    counted_count, latencies = sum(item.counted_count for item in reports), [item[2] for item in reports]
    return {
        "offered": rate,
        "completed": round(counted_count / options.nodes / elapsed_seconds, 2),
        "accepted": len(reports),
        "refused": sum(not item.counted_count for item in reports),
        "missed_inputs": len(reports) * options.nodes - counted_count,
        "lost_acknowledged_inputs": sum(item.lost_count for item in reports),
        "result_p50_max": np.percentile(latencies, [50, 100]).round(1).tolist(),
        "drain_seconds": round(drain_seconds),
        "lone_result_before_after": [
            seconds_before,
            measure_lone_session(cluster, create_market(1), "after"),
        ],
        "max_memory_megabytes": round(memory_bytes / 1e6),
        "max_stored_megabytes": round(stored_bytes / 1e6),
        "load_average": round(os.getloadavg()[0]),
    }


def count_stored_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def start_cluster(stack: ExitStack, options: argparse.Namespace) -> Cluster:
    if options.uplink_mbit:
        network = stack.enter_context(EmulatedNetwork(options.nodes))
        stack.enter_context(place_nodes(network))
        network.set_uplinks([Uplink(options.uplink_mbit, options.round_trip_ms)] * options.nodes)
    plan = create_plan(options.nodes, seed=options.seed, first_port=options.first_port)
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = create_cluster(directory, LinkPlan.from_plan(plan, is_emulated=bool(options.uplink_mbit)))
    stack.callback(cluster.stop)
    cluster.start()
    if options.cores:
        cores = sorted(os.sched_getaffinity(0))[-options.cores :]
        for node in cluster.nodes:
            for thread in psutil.Process(node.pid).threads():
                os.sched_setaffinity(thread.id, cores)
    return cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rates", default="0.25,0.8,2.7", help="offered sessions per second")
    add("--seconds", type=float, default=150, help="for which each rate is offered")
    add("--nodes", type=int, default=12)
    add("--lanes", type=int, default=4000)
    add("--uplink-mbit", type=float, help="of each node; it needs the right to create network namespaces")
    add("--round-trip-ms", type=float, default=60)
    add("--cores", type=int, help="for all nodes together")
    add("--seed", type=int, default=1)
    add("--first-port", type=int)
    options = parser.parse_args()
    for rate in map(float, options.rates.split(",")):
        with ExitStack() as stack:
            print(json.dumps(measure_rate(start_cluster(stack, options), options, rate)), flush=True)


if __name__ == "__main__":
    main()
