"""Run each cheater strategy, alone and mixed, and check every result against the direct computation.

    python -m benchmarks.cheater_sweep maximal [--members 100] [--seeds 3] [--sessions 4] [--processes]
    python -m benchmarks.cheater_sweep paused  [--members 100] [--seeds 3] [--sessions 40] [--processes]
    python -m benchmarks.cheater_sweep excess  [--members 100] [--seeds 3]

maximal  A maximal placement of 2 cheaters per neighborhood; consecutive sessions.
paused   5% cheaters and 5% members that pause after their submissions; concurrent sessions.
excess   3 or 4 cheaters around one center, which is beyond the fault bound. Nothing counts as a failure.

The sessions run in the simulator, or with --processes on a local cluster.
The exit status is 1 if a promise does not hold.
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
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from peermean.client import WaitTimeoutError
from peermean.cluster.checks import find_session_failures
from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import PeermeanError
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.testing.cheater_trial import TIMEOUT_SECONDS, Trial, TrialReport
from peermean.testing.cheaters import STRATEGIES, trials
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.freight import generate_market
from peermean.testing.history import Violation
from peermean.testing.placement import place_cheaters
from peermean.testing.resources import Resources
from peermean.testing.simulator import SimulationTimeoutError, create_members

MIXED = "mixed"
FAULTY_SHARE = 0.05
DEFAULT_SESSION_COUNTS = {"maximal": 4, "paused": 40, "excess": 1}
PROCESS_LANE_COUNT = 200


@dataclass(frozen=True)
class Case:
    mode: str
    strategy: str
    member_count: int
    session_count: int
    outbound_only_share: float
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


def list_cases(mode, strategies, member_count, session_count, outbound_only_share):
    def create_cases(default_strategies, *placements):
        return [
            Case(mode, strategy, member_count, session_count, outbound_only_share, *placement)
            for strategy in strategies or default_strategies
            for placement in placements
        ]

    if mode == "excess":
        return create_cases((*STRATEGIES, MIXED), (3,), (4,), (3, True), (4, True))
    cheater_count = round(FAULTY_SHARE * member_count) if mode == "paused" else None
    return create_cases((*STRATEGIES, MIXED), (cheater_count,))


def place_members(case, roster, seed):
    """Return the cheaters. They include the coordinator of the first admission or of the next slot."""
    leader = get_slot_leader(roster, seed % 2, MANIFEST_ROLE)
    if case.mode == "excess":
        return trials.place_excess(roster, case.cheater_count, case.has_cheating_center, leader)
    return place_cheaters(roster.neighbors, case.cheater_count, seed, required=[leader] if leader else [])


def run_in_simulator(case, seed):
    outbound_only_count = round(case.outbound_only_share * case.member_count)
    _, roster = create_members(case.member_count, trials.DEGREE, seed, 1, outbound_only_count)
    cheaters = place_members(case, roster, seed)
    resources = Resources(outbound_only_share=case.outbound_only_share)
    trial = Trial(
        case.member_count, case.assign_strategies(cheaters, seed), seed, roster_seed=seed, resources=resources
    )
    paused = case.choose_paused(cheaters, seed)
    try:
        return [trial.run_sessions(size, paused) for size in case.list_batch_sizes()]
    except SimulationTimeoutError as error:
        return [TrialReport([Violation("progress", "", str(error))], [], TIMEOUT_SECONDS, TIMEOUT_SECONDS)]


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
        for number, size in enumerate(case.list_batch_sizes()):
            report, start_seconds = TrialReport([], [], 0.0, 0.0), time.time()
            sessions = [open_session(clients, plan, number * size + offset, report) for offset in range(size)]
            report.request_seconds = time.time() - start_seconds
            for index in paused:
                cluster.nodes[index].send_signal(signal.SIGSTOP)
            finish_sessions(honest, plan, sessions, report)
            reports.append(report)
        for index, client in honest.items():
            if client.get_metrics()["peermean_job_failures_total"]:
                raise RuntimeError(f"{case.label}: a job failed: {cluster.nodes[index].log_file.read_text()}")
        return reports


def open_session(clients, plan, number, report):
    market = generate_market(plan.node_count, PROCESS_LANE_COUNT, number, dense=True)
    session_id = clients[0].create_session(market.get_spec_document("freight", str(number)))
    for index, client in clients.items():
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        try:
            client.submit_file(session_id, market.get_csv(index))
        except PeermeanError:
            if index not in plan.strategies:
                report.unacknowledged_members.append(index)
    return session_id, market


def finish_sessions(clients, plan, sessions, report):
    start_seconds = time.time()
    for session_id, _ in sessions:
        clients[0].close_session(session_id)
    for session_id, market in sessions:
        try:
            states = [client.wait_until_final(session_id, TIMEOUT_SECONDS) for client in clients.values()]
        except WaitTimeoutError as error:
            failures = [("progress", str(error))]
        else:
            report.result_seconds = max(
                report.result_seconds, *(item.finished_at - start_seconds for item in states)
            )
            failures = check_session(clients, plan, session_id, market, states)
        report.violations += [Violation(check, session_id, description) for check, description in failures]


def check_session(clients, plan, session_id, market, states):
    if {state.status for state in states} != {"done"}:
        yield "refusal", "a member has no result"
        return
    result, *others = (client.get_result(session_id) for client in clients.values())
    if any(other != result for other in others):
        yield "agreement", "the results differ"
    honest_names = {plan.get_name(index) for index in range(plan.node_count) if index not in plan.strategies}
    if names := honest_names - set(result.counted):
        yield "request", f"{sorted(names)} are not counted"
    if names := honest_names & {item.member for state in states for item in state.observations}:
        yield "accusation", f"observations name {sorted(names)}"
    yield from find_session_failures(plan, clients[0].get_outcome(session_id), result, market.get_submission)


def format_row(case, reports):
    def format_seconds(durations):
        return f"{statistics.median(durations):.1f} / {max(durations):.1f}"

    cells = (
        case.label,
        len(reports),
        ", ".join(sorted({item.check for report in reports for item in report.violations})) or "-",
        sum(len(report.unacknowledged_members) for report in reports),
        format_seconds([report.request_seconds for report in reports]),
        format_seconds([report.result_seconds for report in reports]),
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
    parser.add_argument("--outbound-only", type=float, default=0.0, help="a share, in the simulator")
    parser.add_argument("--jobs", type=int, default=8, help="parallel simulations")
    parser.add_argument("--processes", action="store_true", help="run one node process per member")
    arguments = parser.parse_args()
    if arguments.processes and arguments.mode not in ("maximal", "paused"):
        parser.error(f"mode {arguments.mode} runs only in the simulator")
    return arguments


def main():
    arguments = parse_arguments()
    session_count = arguments.sessions or DEFAULT_SESSION_COUNTS[arguments.mode]
    cases = list_cases(
        arguments.mode, arguments.strategies, arguments.members, session_count, arguments.outbound_only
    )
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    print("| Strategy | Cheaters | Batches | Failed checks | Unacknowledged ", end="")
    print("| Seconds of requests, median / max | Seconds from close to result, median / max |")
    print("|---" * 7 + "|", flush=True)
    failure_count = 0
    with ProcessPoolExecutor(arguments.jobs) as executor:
        map_runs, run_case = (
            (map, run_on_processes) if arguments.processes else (executor.map, run_in_simulator)
        )
        all_runs = map_runs(run_case, [case for case in cases for _ in seeds], list(seeds) * len(cases))
        for case in cases:
            reports = [report for _ in seeds for report in next(all_runs)]
            print(format_row(case, reports), flush=True)
            if case.mode != "excess":
                failure_count += sum(bool(item.violations or item.unacknowledged_members) for item in reports)
    sys.exit(f"{failure_count} batches broke a promise" if failure_count else 0)


if __name__ == "__main__":
    main()
