"""Start a cluster, measure runs of concurrent sessions, check every result, and print one JSON line per run.

    python -m benchmarks.burst
    python -m benchmarks.burst --hosts 10.0.0.1,10.0.0.2 --host-index 0    # and with 1 on the second host
    python -m benchmarks.burst --runs 40,40:lead=1,40:rate=4                # options for single runs

Bytes and CPU are per node and session, from before the announcement until every node has the result.
"""

import argparse
import asyncio
import copy
import json
import resource
import signal
import tempfile
import time
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from benchmarks.burst.api import NodeRequests
from benchmarks.burst.report import build_report
from benchmarks.burst.run import Run
from benchmarks.burst.workload import Workload
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.nodes import save_nodes
from peermean.cluster.plan import ClusterPlan, create_plan
from peermean.cluster.processes import Cluster, create_cluster

STRATEGIES = "silent,out-of-range,max-input,drift,equivocate,withhold,slow,false-load"


def parse_options(
    arguments: list[str] | None = None, defaults: argparse.Namespace | None = None
) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=1000)
    add("--degree", type=int, default=8)
    add("--lanes", type=int, default=2000)
    add("--runs", default="40,40,40,40,1", help="sessions per run; a topic has history after its first")
    add("--organizers", type=int, default=1)
    add("--honest-runs", type=int, default=0, help="runs before the cheaters start to cheat")
    add("--lead", type=float, default=7.0, help="seconds from the last submission to the first close")
    add("--rate", type=float, default=0, help="sessions closed per second; default: all at once")
    add(
        "--spread",
        type=float,
        default=0,
        help="seconds over which the closes are spread, after all submissions",
    )
    add("--dense", action="store_true", help="every member has every lane")
    add(
        "--session-fields", type=json.loads, default={}, help="JSON added to each session, such as statistics"
    )
    add("--paused-share", type=float, default=0.05)
    add("--cheater-share", type=float, default=0.02)
    add("--strategies", default=STRATEGIES)
    add("--fail", choices=("host", "coordinator"), help="also stop the last host's nodes, or a coordinator")
    add("--fail-after", type=float, default=3.0, help="seconds after the first close")
    add("--timeout", type=float, default=300.0, help="seconds to wait for results")
    add("--hosts", type=lambda text: tuple(text.split(",")), default=("127.0.0.1",))
    add("--host-index", type=int, default=0)
    add("--first-port", type=int, help="required with several hosts; the port below it is the rendezvous")
    add("--seed", type=int, default=1)
    add("--directory", type=Path, help="parent of the nodes' temporary directory")
    return parser.parse_args(arguments, copy.copy(defaults))


def create_benchmark_plan(options: argparse.Namespace) -> ClusterPlan:
    strategies = options.strategies.split(",")
    cheaters: dict[str, int] = {}
    for number in range(round(options.cheater_share * options.nodes)):
        strategy = strategies[number % len(strategies)]
        cheaters[strategy] = cheaters.get(strategy, 0) + 1
    plan = create_plan(
        options.nodes, options.degree, cheaters, options.seed, options.hosts, first_port=options.first_port
    )
    return replace(plan, organizer_count=options.organizers)


def restart_cheaters(cluster: Cluster, strategies: dict[str, str]) -> None:
    """Restart the nodes that are named in `strategies`, with those strategies."""
    for node in cluster.nodes:
        if node.name in strategies:
            node.cheater = strategies[node.name]
            node.send_signal(signal.SIGTERM)
    save_nodes(cluster.directory, cluster.nodes)
    cluster.start()


async def measure_runs(options: argparse.Namespace, plan: ClusterPlan, cluster: Cluster) -> None:
    rendezvous = Rendezvous(plan.hosts, options.host_index, plan.first_port - 1)
    await rendezvous.connect()
    started_at = time.monotonic()
    await asyncio.to_thread(cluster.start)
    await rendezvous.gather()
    if options.host_index == 0:
        print(json.dumps({"startup_seconds": round(time.monotonic() - started_at, 1)}), flush=True)
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        workload = Workload(plan, options.lanes, options.dense, options.session_fields)
        for run_index, run in enumerate(options.runs.split(",")):
            if run_index == options.honest_runs > 0:
                strategies = {plan.get_name(index): name for index, name in plan.strategies.items()}
                await asyncio.to_thread(restart_cheaters, cluster, strategies)
                await rendezvous.gather()
            count, *settings = run.split(":")
            run_options = parse_options([f"--{setting}" for setting in settings], options)
            sessions = list(map(workload.create_session, range(int(count))))
            nodes = dict(zip(plan.get_indexes(options.host_index), cluster.nodes, strict=True))
            strategies = plan.strategies if run_index >= options.honest_runs else {}
            requests = NodeRequests(nodes, http)
            figures = await Run(run_options, plan, strategies, requests, rendezvous, sessions).measure()
            host_figures = await rendezvous.gather(figures, share=False)
            if options.host_index == 0:
                report = {"run": run, "lanes": options.lanes} | build_report(host_figures, plan.node_count)
                print(json.dumps(report), flush=True)


def main() -> None:
    options = parse_options()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    plan = create_benchmark_plan(options)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = create_cluster(
            Path(directory), replace(plan, cheaters={}) if options.honest_runs else plan, options.host_index
        )
        try:
            asyncio.run(measure_runs(options, plan, cluster))
        finally:
            cluster.stop()
            for node in filter(lambda node: node.log_file.exists(), cluster.nodes):
                errors = [
                    line for line in node.log_file.read_text().splitlines() if '"error"' in line.lower()
                ]
                if errors:
                    print(node.name, errors[0])


if __name__ == "__main__":
    main()
