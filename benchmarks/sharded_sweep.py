"""Runs sharded engines under faults for a range of seeds, and prints each violation and the total counters.

python -m benchmarks.sharded_sweep --first-seed 0 --seeds 200 --processes 4
python -m benchmarks.sharded_sweep --run requests --seeds 200
"""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from peermean.testing.request_fault_run import RequestFaultRun
from peermean.testing.sharded_fault_run import ShardedFaultRun

RUN_CLASSES: dict[str, type[ShardedFaultRun | RequestFaultRun]] = {
    "sessions": ShardedFaultRun,
    "requests": RequestFaultRun,
}


def run_seed(run_name: str, member_count: int | None, seed: int) -> tuple[list[str], Counter[str]]:
    run = RUN_CLASSES[run_name](seed, member_count)
    try:
        failures = [f"{violation.check}: {violation.description}" for violation in run.run()]
    except Exception:
        failures = [traceback.format_exc(limit=-4)]
    return failures, run.counters


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run", choices=RUN_CLASSES, default="sessions")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--members", type=int, help="by default, each seed selects a count")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    seeds, totals = range(arguments.first_seed, arguments.first_seed + arguments.seeds), Counter[str]()
    with ProcessPoolExecutor(arguments.processes) as executor:
        reports = executor.map(partial(run_seed, arguments.run, arguments.members), seeds)
        for seed, (failures, counters) in zip(seeds, reports, strict=True):
            totals += counters + Counter(failed_seeds=bool(failures))
            for failure in failures:
                print(f"seed {seed}: {failure}", flush=True)
    print(dict(sorted(totals.items())))
    return int(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    sys.exit(main())
