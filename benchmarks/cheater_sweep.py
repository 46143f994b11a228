"""Run each cheater strategy, alone and mixed, and check every result against the direct computation.

    python benchmarks/cheater_sweep.py maximal   [--members 100] [--seeds 3] [--sessions 4] [--processes]
    python benchmarks/cheater_sweep.py paused    [--members 100] [--seeds 3] [--sessions 40] [--processes]
    python benchmarks/cheater_sweep.py fallbacks [--members 100] [--seeds 3] [--sessions 20]
    python benchmarks/cheater_sweep.py excess    [--members 100] [--seeds 3]

maximal    A maximal placement of 2 cheaters per neighborhood; consecutive sessions.
paused     5% cheaters and 5% paused members; concurrent sessions.
fallbacks  One constant liar, then a maximal placement of liars; consecutive sessions.
excess     3 or 4 cheaters around one center, which is beyond the fault bound. Nothing counts as a failure.

The sessions run in the simulator, or with --processes on a local cluster. The exit status is 1 if a promise
does not hold.
"""

import argparse
import random
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from peermean.client import WaitTimeoutError
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.testing.cheaters import STRATEGIES, trials
from peermean.testing.freight import generate_market
from peermean.testing.placement import place_cheaters

MIXED = "mixed"
FAULTY_SHARE = 0.05
LIARS = (
    "drift",
    "equivocate",
    "single-lie",
    "staggered-lies",
    "lying-recomputation",
    "false-accusations",
)
DEFAULT_SESSION_COUNTS = {"maximal": 4, "paused": 40, "fallbacks": 20, "excess": 1}
STATUSES = ("exact", "refused", "delayed", "wrong")
PROCESS_LANE_COUNT = 200


@dataclass(frozen=True)
class Case:
    mode: str
    strategy: str
    member_count: int
    session_count: int
    cheater_count: int | None
    """None for a maximal placement."""
    has_cheating_center: bool = False

    @property
    def label(self):
        center = " and the center" if self.has_cheating_center else ""
        return f"{self.strategy} | {self.cheater_count or 'maximal'}{center}"

    def assign_strategies(self, members, seed):
        names = STRATEGIES if self.strategy == MIXED else self.strategy.split("+")
        return trials.assign_strategies(members, names, seed)

    def choose_paused(self, cheaters, seed):
        candidates = [member for member in range(1, self.member_count) if member not in cheaters]
        paused_count = round(FAULTY_SHARE * self.member_count) if self.mode == "paused" else 0
        return random.Random(seed).sample(candidates, paused_count)

    def list_batch_sizes(self):
        return [self.session_count] if self.mode == "paused" else [1] * self.session_count


def list_cases(mode, strategies, member_count, session_count):
    def create_cases(default_strategies, *placements):
        return [
            Case(mode, strategy, member_count, session_count, *placement)
            for strategy in strategies or default_strategies
            for placement in placements
        ]

    if mode == "fallbacks":
        return create_cases(LIARS, (1,), (None,))
    if mode == "excess":
        return create_cases((*STRATEGIES, MIXED), (3,), (4,), (3, True), (4, True))
    cheater_count = round(FAULTY_SHARE * member_count) if mode == "paused" else None
    return create_cases((*STRATEGIES, MIXED), (cheater_count,))


def place_members(case, roster, seed):
    """Return the cheaters. In every other run they include the first coordinator, or a head."""
    leader = trials.get_largest_head(roster) if seed % 2 else trials.get_first_leader(roster, "manifest")
    if case.mode == "excess":
        return trials.place_excess(roster, case.cheater_count, case.has_cheating_center, leader)
    required = [] if leader == 0 or case.mode == "fallbacks" else [leader]
    return trials.place_coalition(roster, case.cheater_count, seed, required)


def run_in_simulator(case, seed):
    cheaters = place_members(case, trials.get_roster(case.member_count, seed), seed)
    trial = trials.Trial(case.member_count, case.assign_strategies(cheaters, seed), seed, roster_seed=seed)
    paused = case.choose_paused(cheaters, seed)
    return [report for size in case.list_batch_sizes() for report in trial.run_sessions(size, paused)]


def run_on_processes(case, seed):
    neighbors = create_plan(case.member_count, seed=seed).roster.neighbors
    cheaters = place_cheaters(neighbors, case.cheater_count, str(seed).encode())
    counts = Counter(case.assign_strategies(cheaters, seed).values())
    plan = create_plan(case.member_count, cheaters=dict(counts), seed=seed)
    with tempfile.TemporaryDirectory(prefix="peermean-cheaters-") as directory, ExitStack() as resources:
        cluster = create_cluster(Path(directory), plan)
        resources.callback(cluster.stop)
        cluster.start()
        clients = {
            index: resources.enter_context(node.create_client())
            for index, node in enumerate(cluster.nodes)
            if node.cheater != "silent"
        }
        paused = case.choose_paused(plan.strategies, seed)
        honest = {index: clients[index] for index in clients if index not in [*plan.strategies, *paused]}
        reports = []
        for size in case.list_batch_sizes():
            sessions = [open_session(clients, plan, len(reports) + offset) for offset in range(size)]
            for index in paused:
                cluster.nodes[index].send_signal(signal.SIGSTOP)
            reports += finish_sessions(honest, plan, sessions)
        for index, client in honest.items():
            if client.get_metrics()["peermean_job_failures_total"]:
                raise RuntimeError(f"{case.label}: a job failed: {cluster.nodes[index].log_file.read_text()}")
        return reports


def open_session(clients, plan, number, **fields):
    market = generate_market(plan.node_count, PROCESS_LANE_COUNT, number, dense=True)
    session_id = clients[0].create_session(market.get_spec_document("freight", str(number), **fields))
    for index, client in clients.items():
        client.wait_for_announcement(session_id, trials.TIMEOUT_SECONDS)
        client.submit_file(session_id, market.get_csv(index))
    return session_id, market


def finish_sessions(clients, plan, sessions):
    start_seconds = time.time()
    for session_id, _ in sessions:
        clients[0].close_session(session_id)
    reports = []
    for session_id, market in sessions:
        report = trials.SessionReport("delayed", trials.TIMEOUT_SECONDS)
        with suppress(WaitTimeoutError):
            states = [
                client.wait_until_final(session_id, trials.TIMEOUT_SECONDS) for client in clients.values()
            ]
            statuses = {state.status for state in states}
            report.status = "refused" if statuses == {"refused"} else "wrong"
            if statuses == {"done"}:
                results = {index: client.get_result(session_id) for index, client in clients.items()}
                report = trials.check_results(plan.roster, market, plan.strategies, results)
            report.duration_seconds = max(state.finished_at for state in states) - start_seconds
        reports.append(report)
    return reports


def keeps_promises(case, report):
    if case.mode == "excess":
        return True
    if case.mode == "paused":
        return report.status == "exact" and not report.named_honest and not report.omitted_honest
    return report.status in ("exact", "refused") and not report.named_honest


def format_row(case, runs, has_fallbacks):
    reports = [report for run in runs for report in run]
    statuses = Counter(report.status for report in reports)
    durations = [report.duration_seconds for report in reports]
    fallbacks = ", ".join(str(sum(report.has_bypass for report in run)) for run in runs)
    cells = (
        case.label,
        *(statuses[status] for status in STATUSES),
        sum(len(report.named_honest) for report in reports),
        sum(len(report.omitted_honest) for report in reports),
        sum(len(report.isolated_honest) for report in reports),
        fallbacks if has_fallbacks else "-",
        f"{statistics.median(durations):.1f} / {max(durations):.1f}",
    )
    return f"| {' | '.join(map(str, cells))} |"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=DEFAULT_SESSION_COUNTS)
    parser.add_argument("--members", type=int, default=100)
    parser.add_argument("--seeds", type=int, default=3, help="runs per row, each on its own graph")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--sessions", type=int, help="sessions per run")
    parser.add_argument("--strategies", nargs="+", help=f"names, names joined by +, or {MIXED}")
    parser.add_argument("--jobs", type=int, default=8, help="parallel simulations")
    parser.add_argument("--processes", action="store_true", help="run one node process per member")
    arguments = parser.parse_args()
    if arguments.processes and arguments.mode not in ("maximal", "paused"):
        parser.error(f"mode {arguments.mode} runs only in the simulator")
    return arguments


def main():
    arguments = parse_arguments()
    session_count = arguments.sessions or DEFAULT_SESSION_COUNTS[arguments.mode]
    cases = list_cases(arguments.mode, arguments.strategies, arguments.members, session_count)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    print(
        "| Strategy | Cheaters | Exact | Refused | Delayed | Wrong | Honest named | Honest omitted ", end=""
    )
    print("| Honest isolated | Sessions with a bypass | Seconds, median / max |")
    print("|---" * 11 + "|", flush=True)
    failure_count = 0
    with ProcessPoolExecutor(arguments.jobs) as executor:
        map_runs, run_case = (
            (map, run_on_processes) if arguments.processes else (executor.map, run_in_simulator)
        )
        all_runs = map_runs(run_case, [case for case in cases for _ in seeds], list(seeds) * len(cases))
        for case in cases:
            runs = [next(all_runs) for _ in seeds]
            print(format_row(case, runs, has_fallbacks=not arguments.processes), flush=True)
            failure_count += sum(not keeps_promises(case, report) for run in runs for report in run)
    sys.exit(f"{failure_count} sessions broke a promise" if failure_count else 0)


if __name__ == "__main__":
    main()
