"""Run sessions in which random members pause at the close, and report how many of the live ones are counted.

    python -m benchmarks.absence_tolerance --members 1000 --absent 0.05 0.25 --seeds 3
    python -m benchmarks.absence_tolerance --members 120 --processes --brief-pause 1 --grace 0 1 1.2 2

The sessions run in the simulator, where seconds are virtual, or with --processes on a local cluster. Every
result is checked against the direct computation. With --brief-pause one more member pauses for that long.
"""

import argparse
import itertools
import random
import signal
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.cheater_sweep import finish_sessions, open_session
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.statistics.spec import DEFAULT_GRACE_SECONDS
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, SimulationTimeoutError

SETTLE_SECONDS = 5
TIMEOUT_SECONDS = 30
CHECKED_MEMBER_COUNT = 50


def choose_members(options, share, seed):
    """Return the member with the brief pause, the absent members, and the live ones."""
    brief, *absent = random.Random(seed).sample(range(1, options.members), round(share * options.members) + 1)
    return brief, absent, sorted(set(range(options.members)).difference(absent))


def run_in_simulator(options, case):
    """Return the share of the live members that is counted, whether the brief one is, and the seconds."""
    share, grace_seconds, seed = case
    simulation = Simulation(options.members, seed, options.degree, roster_seed=seed)
    session = FreightSession(simulation, grace_seconds=grace_seconds)
    brief, absent, live = choose_members(options, share, seed)
    simulation.run_for(SETTLE_SECONDS)
    for member in (brief, *absent):
        simulation.pause(member)
    simulation.call_later(options.brief_pause, partial(simulation.resume, brief))
    started_at = simulation.now_seconds
    session.close()
    try:
        counted = session.list_counted(session.wait_for_result(live[:CHECKED_MEMBER_COUNT], TIMEOUT_SECONDS))
    except SimulationTimeoutError:
        return None
    return (
        len(set(live).intersection(counted)) / len(live),
        brief in counted,
        simulation.now_seconds - started_at,
    )


def run_on_processes(options, cases):
    plan = create_plan(options.members, options.degree)
    with tempfile.TemporaryDirectory(prefix="peermean-absence-") as directory, ExitStack() as resources:
        cluster = create_cluster(Path(directory), plan)
        resources.callback(cluster.stop)
        cluster.start()
        nodes = cluster.nodes
        clients = {index: resources.enter_context(node.create_client()) for index, node in enumerate(nodes)}
        for number, (share, grace_seconds, seed) in enumerate(cases):
            session = open_session(clients, plan, number, grace_seconds=grace_seconds)
            brief, absent, live = choose_members(options, share, seed)
            time.sleep(SETTLE_SECONDS)
            for member in (brief, *absent):
                nodes[member].send_signal(signal.SIGSTOP)
            threading.Timer(options.brief_pause, nodes[brief].send_signal, [signal.SIGCONT]).start()
            (report,) = finish_sessions({member: clients[member] for member in live}, plan, [session])
            for member in absent:
                nodes[member].send_signal(signal.SIGCONT)
            assert report.status in ("exact", "delayed"), report
            counted_share = len(set(live).intersection(report.counted)) / len(live)
            is_done = report.status == "exact"
            yield (counted_share, brief in report.counted, report.duration_seconds) if is_done else None


def print_row(share, grace_seconds, runs):
    finished = np.array([run for run in runs if run is not None]).reshape(-1, 3)
    row = f"| {share:.0%} | {grace_seconds:g} | {len(finished)} of {len(runs)} |"
    if len(finished):
        shares, is_brief_counted, seconds = finished.T
        row += f" {shares.mean():.2%}, {shares.min():.2%} | {is_brief_counted.sum():.0f} |"
        row += f" {np.median(seconds):.1f}, {seconds.max():.1f} |"
    print(row, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--degree", type=int, default=8)
    parser.add_argument("--absent", type=float, nargs="+", default=[0.05, 0.15, 0.25], help="shares")
    parser.add_argument("--grace", type=float, nargs="+", default=[DEFAULT_GRACE_SECONDS], help="seconds")
    parser.add_argument("--brief-pause", type=float, default=0.0, help="seconds")
    parser.add_argument("--seeds", type=int, default=3, help="sessions per row")
    parser.add_argument("--jobs", type=int, default=4, help="parallel simulations")
    parser.add_argument("--processes", action="store_true", help="run one node process per member")
    options = parser.parse_args()
    cases = list(itertools.product(options.absent, options.grace, range(options.seeds)))
    print("| Absent | Grace | Finished | Live members counted: mean, least | Brief pause counted ", end="")
    print("| Seconds to the last result: median, most |")
    with ProcessPoolExecutor(options.jobs) as executor:
        if options.processes:
            runs = run_on_processes(options, cases)
        else:
            runs = executor.map(partial(run_in_simulator, options), cases)
        for key, group in itertools.groupby(zip(cases, runs, strict=True), lambda pair: pair[0][:2]):
            print_row(*key, [run for _, run in group])


if __name__ == "__main__":
    main()
