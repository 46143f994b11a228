"""Run many seeded fault simulations in parallel. Exit with 1 if any violates a promise.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.fault_sweep --runs 10000 --processes 12
python -m benchmarks.fault_sweep --first-seed 4711 --runs 1    # reproduces one run
python -m benchmarks.fault_sweep --recovery --runs 500          # backups, moves and joint restores
"""

import argparse
import gc
import json
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from functools import partial

import numpy as np

from peermean.membership.protocols import PROTOCOLS
from peermean.node.runtime.memory import configure_garbage_collector
from peermean.testing.cheaters import SERVICE_STRATEGIES, STRATEGIES
from peermean.testing.fault_run import FaultRun, RunOptions, RunReport
from peermean.testing.history import Violation
from peermean.testing.recovery_run import RecoveryRun


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=10_000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--members", type=int, help="default: 9 to 20, by seed")
    parser.add_argument("--session-fields", type=json.loads, default={}, help="JSON added to each session")
    parser.add_argument("--excess-disks", type=int, default=0, help="lost disks beyond F; checks only safety")
    parser.add_argument("--absent", type=float, default=0.0, help="a share that also pauses for 20 s")
    parser.add_argument("--organizers", type=int, default=3, help="of several, the last can cheat")
    parser.add_argument("--incidents", type=int, default=3, help="the maximum number per run")
    parser.add_argument("--read-faults", type=int, default=0, help="further periods of read errors per run")
    parser.add_argument(
        "--recovery", action="store_true", help="recovery steps instead of faults and cheaters"
    )
    parser.add_argument(
        "--protocol-version",
        type=int,
        choices=PROTOCOLS,
        help="default: the oldest in a third of the runs; with --recovery, half activate the newest",
    )
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    return parser.parse_args()


def run_seed(options: RunOptions, seed: int, run_class: type[FaultRun | RecoveryRun] = FaultRun) -> RunReport:
    """Return the report of one run. An exception in the engine is a violation."""
    try:
        return run_class(seed, options).run()
    except Exception:
        return RunReport(seed, [Violation("exception", "", traceback.format_exc(limit=-4))], Counter(), 0, "")
    finally:
        gc.collect()


def main() -> None:
    options = parse_options()
    started_at = time.monotonic()
    seeds = range(options.first_seed, options.first_seed + options.runs)
    run_options = RunOptions(
        options.members,
        options.session_fields,
        options.excess_disks,
        options.absent,
        options.organizers,
        options.incidents,
        read_fault_count=options.read_faults,
        strategies=(*STRATEGIES, *SERVICE_STRATEGIES),
        protocol_version=options.protocol_version,
        activation_share=0.0 if options.protocol_version else 0.5,
    )
    reports, run_class = [], RecoveryRun if options.recovery else FaultRun
    with multiprocessing.Pool(options.processes, configure_garbage_collector) as pool:
        for report in pool.imap_unordered(partial(run_seed, run_options, run_class=run_class), seeds):
            reports.append(report)
            for check, session_id, description in report.violations:
                print(f"seed {report.seed}: {check}: session {session_id[:8]}: {description}", flush=True)
            if len(reports) % 500 == 0:
                print(f"{len(reports)} runs", file=sys.stderr, flush=True)
    failed_seeds = sorted(report.seed for report in reports if report.violations)
    quantiles = np.quantile([report.recovery_seconds for report in reports], (0.5, 0.99, 1.0))
    counters = sum((report.counters for report in reports), Counter())
    summary = {
        "runs": len(reports),
        "failed_seeds": failed_seeds,
        "recovery_virtual_seconds": dict(zip(("median", "p99", "max"), quantiles.round(1), strict=True)),
        "slowest_seed": max(reports, key=lambda report: report.recovery_seconds).seed,
        "events": dict(sorted(counters.items())),
        "elapsed_seconds": round(time.monotonic() - started_at),
    }
    print(json.dumps(summary))
    sys.exit(1 if failed_seeds else 0)


if __name__ == "__main__":
    main()
