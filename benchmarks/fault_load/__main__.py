"""Run sessions on real nodes during faults, and check the recorded history. Exit with 1 on a violation.

    local   start a cluster on this host, apply faults to its processes, and check
    start   create this host's part of a cluster if necessary, start its dead nodes, and return
    check   drive the APIs of all hosts while faults are applied from outside, and check

`start` and `check` need the same --nodes, --degree, --cheaters, --seed, --hosts and --first-port.
"""

import argparse
import asyncio
import json
import os
import resource
import shutil
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.fault_load.client import POLL_SECONDS, LoadClient
from benchmarks.fault_load.faults import ProcessFaults, launch_nodes
from peermean.testing.cluster import Cluster, create_cluster
from peermean.testing.cluster_nodes import CLUSTER_FILE_NAME
from peermean.testing.cluster_plan import LOOPBACK_HOST, ClusterPlan, create_plan
from peermean.testing.history import History


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("command", choices=("local", "start", "check"))
    add("--nodes", type=int, default=24)
    add("--degree", type=int, default=8)
    add("--cheaters", type=split_list, default=(), help="strategies, one node for each")
    add("--seed", type=int, help="determines keys, tokens, data and faults; default: random")
    add("--hosts", type=split_list, default=(LOOPBACK_HOST,))
    add("--first-port", type=int)
    add("--host-index", type=int, default=0, help="start: this host's index in --hosts")
    add("--directory", type=Path, help="start: the cluster directory; local: the parent of a temporary one")
    add("--lost-disk", action="store_true", help="start: this host replaces a destroyed one")
    add("--volatile-hosts", type=split_list, default=(), help="check: the hosts that may be destroyed")
    add("--lanes", type=int, default=200)
    add("--rate", type=float, default=1.0, help="sessions announced per second")
    add("--open-seconds", type=float, default=4.0, help="length of the submission window")
    add("--duration", type=float, default=120.0, help="seconds of announcements and faults")
    add("--timeout", type=float, default=180.0, help="seconds for startup, and for recovery after --duration")
    return parser.parse_args()


def split_list(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


def start_host(options: argparse.Namespace, plan: ClusterPlan) -> None:
    if not (options.directory / CLUSTER_FILE_NAME).exists():
        cluster = create_cluster(options.directory, plan, options.host_index)
        if options.lost_disk:
            for node in cluster.nodes:
                shutil.rmtree(node.state_directory)
        os.sync()
    launch_nodes(Cluster(options.directory))


async def announce_sessions(options: argparse.Namespace, client: LoadClient, end_seconds: float) -> None:
    while time.monotonic() < end_seconds:
        await client.announce_session(options.lanes, options.open_seconds)
        await asyncio.sleep(1 / options.rate)


async def wait_for_recovery(
    client: LoadClient, history: History, volatile_members: set[int], timeout_seconds: float
) -> list[int]:
    """Read every answer again until all are final. Return the members that must have them."""
    deadline_seconds = time.monotonic() + timeout_seconds
    client.forget_results()
    while True:
        await asyncio.gather(*map(client.poll_node, history.honest_members))
        members = sorted(set(history.honest_members) - (client.unreachable_members & volatile_members))
        is_recovered = client.unreachable_members.isdisjoint(members) and not any(
            history.list_pending_members(session_id, members) for session_id in history.sessions
        )
        if is_recovered or time.monotonic() > deadline_seconds:
            return members
        await asyncio.sleep(POLL_SECONDS)


async def check_cluster(options: argparse.Namespace, plan: ClusterPlan, cluster: Cluster | None) -> bool:
    """Print the report, and return whether every promise held. With `cluster`, also apply faults to it."""
    members = range(plan.node_count)
    volatile_members = {member for member in members if plan.get_host(member) in options.volatile_hosts}
    threshold = plan.roster.policy.contributor_threshold
    history = History(list(map(plan.get_name, members)), threshold, plan.strategies, volatile_members)
    faults = ProcessFaults(plan, cluster, history) if cluster else None
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        client = LoadClient(plan, history, http)
        async with asyncio.timeout(options.timeout):
            await asyncio.gather(*map(client.wait_until_ready, history.honest_members))
        print(f"load started with seed {plan.seed}", flush=True)
        end_seconds = time.monotonic() + options.duration
        async with asyncio.TaskGroup() as tasks:
            pollers = [tasks.create_task(client.poll_continuously(member)) for member in members]
            announcer = tasks.create_task(announce_sessions(options, client, end_seconds))
            await (faults.apply_until(end_seconds) if faults else asyncio.sleep(options.duration))
            faults_ended_at = time.monotonic()
            await asyncio.wait_for(announcer, options.timeout)
            for poller in pollers:
                poller.cancel()
        live_members = await wait_for_recovery(client, history, volatile_members, options.timeout)
    recovery_seconds = time.monotonic() - faults_ended_at
    violations = history.find_violations(live_members)
    for check, session_id, description in violations:
        print(f"{check}: session {session_id}: {description}")
    unreachable_members = sorted(client.unreachable_members.intersection(live_members))
    report = summarize_sessions(history) | {
        "violations": len(violations),
        "unreachable_members": unreachable_members,
        "checked_members": len(live_members),
        "recovery_seconds": round(recovery_seconds, 1),
        "faults": faults.counters if faults else None,
        "requests": client.counters,
    }
    print(json.dumps(report), flush=True)
    return not (violations or unreachable_members or client.counters["HTTP 500"]) and report["done"] > 0


def summarize_sessions(history: History) -> dict[str, Any]:
    answers = [answer for session in history.sessions.values() for answer in session.answers]
    counts = [len(json.loads(body)["counted"]) for status, body in answers if status == "done"]
    return {
        "sessions": len(history.sessions),
        "done": len(counts),
        "refused": Counter(
            body.decode().partition(":")[0][:40] for status, body in answers if status != "done"
        ),
        "mean_counted": round(sum(counts) / max(len(counts), 1), 1),
    }


def run_locally(options: argparse.Namespace, plan: ClusterPlan) -> bool:
    """Keep the cluster's directory, with its logs, only after a failure."""
    directory = Path(tempfile.mkdtemp(prefix="fault-load-", dir=options.directory))
    cluster = create_cluster(directory, plan)
    try:
        cluster.start()
        has_passed = asyncio.run(check_cluster(options, plan, cluster))
    finally:
        cluster.stop()
    for node in cluster.nodes:
        lines = node.log_file.read_text().splitlines()
        if errors := [line for line in lines if '"level": "error"' in line.lower()]:
            print(node.name, errors[0])
            has_passed = False
    if has_passed:
        shutil.rmtree(directory)
    else:
        print(f"the nodes' logs and disks are in {directory}")
    return has_passed


def main() -> None:
    options = parse_options()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # An API listens on its own host's address. With 0.0.0.0, the plan gives the URLs of all hosts.
    api_host = "0.0.0.0" if options.command == "check" else options.hosts[options.host_index]
    cheaters = dict(Counter(options.cheaters))
    plan = create_plan(
        options.nodes, options.degree, cheaters, options.seed, options.hosts, api_host, options.first_port
    )
    if options.command == "start":
        start_host(options, plan)
    elif options.command == "check":
        sys.exit(0 if asyncio.run(check_cluster(options, plan, None)) else 1)
    else:
        sys.exit(0 if run_locally(options, plan) else 1)


if __name__ == "__main__":
    main()
