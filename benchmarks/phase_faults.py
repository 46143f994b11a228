"""Pause or kill 5 of 100 node processes in each phase of a session, and check the result on every node.

python -m benchmarks.phase_faults [--return-after 6]
"""

import argparse
import itertools
import random
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from peermean.client import Client
from peermean.cluster.plan import ClusterPlan, create_plan
from peermean.cluster.processes import Cluster, create_cluster
from peermean.testing.cheaters.trials import check_results
from peermean.testing.freight import generate_market
from peermean.testing.placement import place_cheaters

PHASES = ("submission", "contribution", "agreement", "mixing", "certification", "finished")
FAULT_COUNT = 5
LANE_COUNT = 200
TIMEOUT_SECONDS = 120
GRACE_SECONDS = 30


def wait_for_phase(client: Client, session_id: str, phase: str) -> str:
    """Return the first observed phase that is not before `phase`."""
    while True:
        observed = client.get_session(session_id).phase
        if observed in PHASES[PHASES.index(phase) :]:
            return observed


def run_session(
    cluster: Cluster,
    plan: ClusterPlan,
    clients: list[Client],
    return_seconds: float | None,
    phase: str,
    fault: signal.Signals,
) -> bool:
    """Return whether the result is exact, the same on every node, and counts every live member."""
    seed = random.getrandbits(32)
    market = generate_market(len(clients), LANE_COUNT, seed, dense=True)
    grace_seconds = 0 if return_seconds is None else GRACE_SECONDS
    document = market.get_spec_document("freight", str(seed), grace_seconds=grace_seconds)
    session_id = clients[0].create_session(document)
    for member, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, market.get_csv(member))
    faulty = place_cheaters(plan.roster.neighbors, FAULT_COUNT, str(seed).encode())
    start_seconds = time.monotonic()
    if phase != "submission":
        clients[0].close_session(session_id)
    observed_phase = wait_for_phase(clients[faulty[0]], session_id, phase)
    for member in faulty:
        cluster.nodes[member].send_signal(fault)
    clients[0].close_session(session_id)

    def resume_members() -> None:
        for member in faulty:
            cluster.nodes[member].send_signal(signal.SIGCONT)
        cluster.start([cluster.nodes[member].name for member in faulty])

    if return_seconds is not None:
        time.sleep(return_seconds)
        resume_members()
    results = {
        member: client.wait_for_result(session_id, TIMEOUT_SECONDS)
        for member, client in enumerate(clients)
        if member not in faulty or return_seconds is not None
    }
    duration_seconds = time.monotonic() - start_seconds
    report = check_results(plan.roster, market, {}, results)
    if return_seconds is None:
        resume_members()
    has_caught_up = all(clients[i].wait_for_result(session_id, TIMEOUT_SECONDS) == results[0] for i in faulty)
    print(
        f"{fault.name} in {observed_phase}: {report.status}, {len(report.counted)} counted, "
        f"live members omitted: {report.omitted_honest}, {duration_seconds:.2f} s",
        flush=True,
    )
    return report.status == "exact" and not report.omitted_honest and has_caught_up


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--return-after", type=float, help="seconds; the members must then be counted")
    options = parser.parse_args()
    plan = create_plan(options.nodes)
    with tempfile.TemporaryDirectory(prefix="peermean-faults-") as directory, ExitStack() as resources:
        cluster = create_cluster(Path(directory), plan)
        resources.callback(cluster.stop)
        cluster.start()
        clients = [resources.enter_context(node.create_client()) for node in cluster.nodes]
        cases = itertools.product(PHASES[:-1], (signal.SIGSTOP, signal.SIGKILL))
        failure_count = sum(
            not run_session(cluster, plan, clients, options.return_after, *case) for case in cases
        )
    if failure_count:
        raise SystemExit(f"{failure_count} sessions failed")


if __name__ == "__main__":
    main()
