"""Start a cluster, measure runs of concurrent sessions, and check every result.

    python -m benchmarks.burst
    python -m benchmarks.burst --hosts 10.0.0.1,10.0.0.2 --host-index 0    # and with 1 on the second host
    python -m benchmarks.burst --runs 40,40:workload=calm,40:rate=4         # options for single runs
    python -m benchmarks.burst --runs 40,40:fail=region:fail-after=0        # a quarter stops at the close
    python -m benchmarks.burst --runs 40,40:spread=10                       # closes spread over 10 s
    python -m benchmarks.burst --nodes 64 --runs 40,40:uplink-mbit=20:round-trip-ms=60   # office links
    python -m benchmarks.burst --light-members 9000 --runs 10,10:joins=100:departures=100,10

Nodes pause from the announcement on. Each member submits all its files at once, and a deadline rush of late
submissions and corrections follows until the close. The last acknowledged file of each member must count.

Each run prints one JSON line, and to stderr a summary with its timeline and traffic. Bytes and CPU are per
node and session, from before the announcement until `--settle` seconds after the last result. The last
line has the idle CPU time. A failed check gives exit code 1.
"""

import argparse
import asyncio
import itertools
import json
import resource
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import aiohttp
import numpy as np
from msgspec.structs import replace

from benchmarks.burst.api import MAX_CONNECTIONS_PER_NODE, NodeRequests, read_cpu_seconds
from benchmarks.burst.checks import ResultChecker
from benchmarks.burst.faults import Cheaters
from benchmarks.burst.light import LightMembers
from benchmarks.burst.options import list_runs, needs_emulation, parse_options
from benchmarks.burst.report import build_report, format_report
from benchmarks.burst.run import Run
from benchmarks.burst.tracing import enable_tracing
from benchmarks.burst.uplinks import RunUplinks, plan_uplinks
from benchmarks.burst.workload import BenchmarkSession, Workload
from benchmarks.links.cluster import LinkPlan, place_nodes
from benchmarks.links.network import EmulatedNetwork, EmulationUnavailableError, Uplink
from benchmarks.rendezvous import Rendezvous
from peermean.cluster.plan import LOOPBACK_HOST, ClusterPlan, create_plan
from peermean.cluster.processes import Cluster, create_cluster

RECONNECT_SECONDS = 7.0
"""A node dials its last standby links 6 s after its start."""
WARMUP_OPTIONS = {"name": "warm-up", "lead": 1.0, "rush_rate": 0, "rate": 0, "spread": 0, "fail": None}
WARMUP_OPTIONS |= {"joins": 0, "departures": 0}


def create_benchmark_plan(options: argparse.Namespace) -> ClusterPlan:
    cheater_count = round(options.cheater_share * options.nodes)
    cheaters = Counter(itertools.islice(itertools.cycle(options.strategies.split(",")), cheater_count))
    own_host = options.hosts[options.host_index]
    plan = create_plan(
        options.nodes,
        options.degree,
        cheaters,
        options.seed,
        options.hosts,
        # Several hosts on one machine have different loopback addresses, and the same ports.
        api_host=own_host if own_host.startswith("127.") else LOOPBACK_HOST,
        first_port=options.first_port,
        organizer_count=options.organizers,
        light_member_count=options.light_members,
    )
    plan = replace(plan, shares_rosters=not any(run.joins or run.departures for run in list_runs(options)))
    return LinkPlan.from_plan(plan, needs_emulation(options), options.outbound_only_share)


def start_network(options: argparse.Namespace, stack: ExitStack) -> EmulatedNetwork:
    """Give every member a host, also those that join later."""
    member_count = options.nodes + options.light_members + sum(run.joins for run in list_runs(options))
    try:
        network = stack.enter_context(EmulatedNetwork(member_count, options.congestion_control))
    except EmulationUnavailableError as error:
        raise SystemExit(error) from error
    stack.enter_context(place_nodes(network))
    return network


async def change_links(cluster: Cluster, network: EmulatedNetwork, uplinks: list[Uplink]) -> None:
    """Restart the nodes, because they and their TCP connections remember the shortest round trip."""
    await asyncio.to_thread(cluster.stop)
    network.set_uplinks(uplinks)
    await asyncio.to_thread(cluster.start)
    await asyncio.sleep(RECONNECT_SECONDS)


async def measure_runs(
    options: argparse.Namespace,
    plan: ClusterPlan,
    cluster: Cluster,
    light: LightMembers,
    checker: ResultChecker,
    network: EmulatedNetwork | None,
) -> list[str]:
    """Return the failed checks, which only host 0 learns."""
    runs = list_runs(options)
    rendezvous = Rendezvous(plan.hosts, options.host_index, plan.first_port - 1)
    await rendezvous.connect()
    started_at = time.monotonic()
    uplinks = plan_uplinks(runs[0], len(network.namespace_paths)) if network else []
    if network:
        network.set_uplinks(uplinks)
    await asyncio.to_thread(cluster.start)
    await rendezvous.gather()
    if options.host_index == 0:
        print(json.dumps({"startup_seconds": round(time.monotonic() - started_at, 1)}), flush=True)
    cheaters = Cheaters(plan, cluster, {} if options.honest_runs else plan.strategies)
    workload, failures = Workload(plan, sum(run.joins for run in runs)), []

    async def measure_run(run: argparse.Namespace, sessions: list[BenchmarkSession]) -> None:
        if network and uplinks != (new_uplinks := plan_uplinks(run, len(uplinks))):
            uplinks[:] = new_uplinks
            await change_links(cluster, network, uplinks)
        started_at = time.monotonic()
        nodes = dict(zip(plan.get_indexes(options.host_index), cluster.nodes, strict=True))
        connector = aiohttp.TCPConnector(limit=0, limit_per_host=MAX_CONNECTIONS_PER_NODE)
        async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
            requests = NodeRequests(nodes, light, http)
            run_uplinks = RunUplinks(run, network)
            figures = await Run(
                run, plan, cheaters.strategies, requests, rendezvous, sessions, run_uplinks
            ).measure(checker)
        host_figures = await rendezvous.gather(figures, share=False)
        if options.host_index == 0:
            report = {"run": run.name, "lanes": run.lanes} | build_report(host_figures, plan.node_count)
            report["wall_seconds"] = round(time.monotonic() - started_at, 1)
            failures.extend(report["failures"])
            print(format_report(report), file=sys.stderr, flush=True)
            if run in runs:
                print(json.dumps(report), flush=True)

    for run_index, run in enumerate(runs):
        if run_index > 0 and (sessions := workload.create_warmup_sessions(run)):
            await measure_run(argparse.Namespace(**vars(run) | WARMUP_OPTIONS), sessions)
        if run_index == options.honest_runs > 0:
            await asyncio.to_thread(cheaters.set_strategies, plan.strategies)
        elif run.cheaters == "unknown":
            await asyncio.to_thread(cheaters.replace_members)
        elif run.cheaters == "varied":
            await asyncio.to_thread(cheaters.rotate_strategies)
        await measure_run(run, workload.create_sessions(run))
    if options.idle_seconds:
        milliseconds = await rendezvous.gather(await measure_idle_cpu(cluster, options.idle_seconds))
        if options.host_index == 0:
            mean = np.mean([*itertools.chain(*milliseconds)])
            print(json.dumps({"idle_cpu_milliseconds_per_minute": round(mean)}), flush=True)
    return failures


async def measure_idle_cpu(cluster: Cluster, duration_seconds: float) -> list[float]:
    """Return the CPU milliseconds per minute of each honest local node."""
    nodes = {index: node for index, node in enumerate(cluster.nodes) if not node.cheater}
    cpu_before = read_cpu_seconds(nodes)
    await asyncio.sleep(duration_seconds)
    cpu_seconds = read_cpu_seconds(nodes) - cpu_before
    return [60_000 * cpu_seconds[index] / duration_seconds for index in nodes]


def main() -> None:
    options = parse_options(__doc__)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    plan = create_benchmark_plan(options)
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
        checker = stack.enter_context(ResultChecker(options.failure_directory))
        network = start_network(options, stack) if needs_emulation(options) else None
        light = stack.enter_context(LightMembers(plan, options, Path(directory).absolute(), network))
        signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
        enable_tracing(Path(directory).absolute() / "traces")
        cluster = create_cluster(
            Path(directory), replace(plan, cheaters={}) if options.honest_runs else plan, options.host_index
        )
        try:
            failures = asyncio.run(measure_runs(options, plan, cluster, light, checker, network))
        finally:
            cluster.stop()
            _print_logged_errors(cluster)
    sys.exit(1 if failures else 0)


def _print_logged_errors(cluster: Cluster) -> None:
    for node in filter(lambda node: node.log_file.exists(), cluster.nodes):
        errors = [line for line in node.log_file.read_text().splitlines() if '"error"' in line.lower()]
        if errors:
            print(node.name, errors[0], file=sys.stderr)


if __name__ == "__main__":
    main()
