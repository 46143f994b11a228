"""Runs the published protocol with one process per node, and prints its cost as one line of JSON.

    python -m benchmarks.textbook --nodes 1000 --sessions 8

On several hosts, start the same command on each with --hosts, --first-port, --seed and its own --host-index.
Each host reports the averages over its own nodes.
"""

import argparse
import gc
import json
import multiprocessing
import os
import sys
from multiprocessing.connection import Connection, wait

import numpy as np
import uvloop

from benchmarks.textbook.node import Measurement, TextbookNode
from benchmarks.textbook.protocol import ROUND_COUNT, MaskGenerator, update_state
from peermean.cluster.plan import LOOPBACK_HOST, ClusterPlan, create_plan
from peermean.cluster.processes import LAUNCHER_ENVIRONMENT, disable_wakeup_preemption
from peermean.network.limits import reserve_descriptors
from peermean.node.runtime.memory import configure_allocator
from peermean.testing.freight import CENTS_PER_DOLLAR, Market, generate_market


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--degree", type=int, default=8)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--sessions", type=int, default=8)
    parser.add_argument("--batch-size", type=int, default=4, help="sessions that share a frame")
    parser.add_argument("--rounds", type=int, default=ROUND_COUNT)
    parser.add_argument("--no-filter", action="store_true", help="omit W-MSR, which makes the mean correct")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--hosts", default=LOOPBACK_HOST, help="comma-separated addresses")
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("--first-port", type=int)
    return parser.parse_args()


def compile_kernels(degree: int) -> None:
    """Compile for the argument types of a real round before forking, so that no node pays for it."""
    state = np.zeros(1)
    MaskGenerator(1, seed=0).perturb_state(state)
    update_state(state, (np.frombuffer(state.tobytes()),) * degree, is_filtered=True)


def run_node(
    arguments: argparse.Namespace, plan: ClusterPlan, markets: list[Market], index: int, pipe: Connection
) -> None:
    inputs = np.array([market.get_submission(index).costs for market in markets]) / CENTS_PER_DOLLAR
    node = TextbookNode(
        plan.roster, plan.get_identity(index), f"{plan.get_host(index)}:{plan.get_peer_port(index)}"
    )
    pipe.send(
        uvloop.run(node.run_sessions(inputs, arguments.batch_size, arguments.rounds, not arguments.no_filter))
    )


def run_nodes(arguments: argparse.Namespace, plan: ClusterPlan, markets: list[Market]) -> list[Measurement]:
    """Fork this host's nodes and wait for them. They are daemons, so a failure here terminates them."""
    indexes = plan.get_indexes(arguments.host_index)
    reserve_descriptors(3 * len(indexes))
    compile_kernels(plan.degree)
    plan.roster.get_distances(0)  # Builds the roster once, for all nodes.
    configure_allocator()
    disable_wakeup_preemption()
    gc.freeze()
    context = multiprocessing.get_context("fork")
    pending = {}
    for index in indexes:
        reader, writer = context.Pipe(duplex=False)
        context.Process(target=run_node, args=(arguments, plan, markets, index, writer), daemon=True).start()
        writer.close()
        pending[reader] = index
    measurements = []
    while pending:
        for reader in wait(list(pending)):
            index = pending.pop(reader)
            try:
                measurements.append(reader.recv())
            except EOFError:
                sys.exit(f"node {index} exited without a result")
    return measurements


def summarize_run(arguments: argparse.Namespace, market: Market, measurements: list[Measurement]) -> dict:
    expected_means = market.compute_expected(range(arguments.nodes)).sums / (
        arguments.nodes * CENTS_PER_DOLLAR
    )
    results = np.array([measurement.first_result for measurement in measurements])
    node_sessions = len(measurements) * arguments.sessions
    return {
        **{name: getattr(arguments, name) for name in ("nodes", "lanes", "sessions", "batch_size", "rounds")},
        "local_nodes": len(measurements),
        "cpu_ms_per_node_session": 1000 * sum(item.cpu_seconds for item in measurements) / node_sessions,
        "bytes_per_node_session": sum(item.bytes_sent for item in measurements) / node_sessions,
        "elapsed_seconds": max(item.elapsed_seconds for item in measurements),
        "worst_error_percent": 100 * float(np.abs(results / expected_means - 1).max()),
    }


def main() -> None:
    arguments = parse_arguments()
    if not LAUNCHER_ENVIRONMENT.keys() <= os.environ.keys():
        # peermean's nodes get these allocator settings, which take effect only when a process starts.
        os.execve(sys.executable, sys.orig_argv, LAUNCHER_ENVIRONMENT | os.environ)
    hosts = tuple(arguments.hosts.split(","))
    plan = create_plan(
        arguments.nodes, arguments.degree, seed=arguments.seed, hosts=hosts, first_port=arguments.first_port
    )
    markets = [
        generate_market(arguments.nodes, arguments.lanes, plan.seed + session_index, dense=True)
        for session_index in range(arguments.sessions)
    ]
    print(json.dumps(summarize_run(arguments, markets[0], run_nodes(arguments, plan, markets))))


if __name__ == "__main__":
    main()
