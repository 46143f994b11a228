"""Fuzz the peer decoders and handlers for a while, and list each distinct failure with its first seed.

python -m benchmarks.fuzz_frames --seconds 300 --processes 4
"""

import argparse
import itertools
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from peermean.testing.fuzzing import FrameFuzzer

INJECTION_RATES = (0.1, 0.5, 1.0, 1.0)


def run_seeds(first_seed: int, seed_step: int, duration_seconds: float) -> tuple[Counter, dict[str, str]]:
    """Return the counts of runs and of frames per phase, and a report per failing source line."""
    counts, failures = Counter(), {}
    deadline = time.monotonic() + duration_seconds
    for seed in itertools.count(first_seed, seed_step):
        fuzzer = FrameFuzzer(seed, INJECTION_RATES[seed % len(INJECTION_RATES)])
        try:
            fuzzer.run()
        except Exception as error:
            counts["failed runs"] += 1
            location = traceback.extract_tb(error.__traceback__)[-1]
            report = f"seed {seed}: {traceback.format_exc(limit=-4)}"
            failures.setdefault(f"{location.filename}:{location.lineno}", report)
        counts.update(fuzzer.phase_counts, runs=1, frames=fuzzer.phase_counts.total())
        if time.monotonic() > deadline:
            break
    return counts, failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=0)
    arguments = parser.parse_args()
    run = partial(run_seeds, seed_step=arguments.processes, duration_seconds=arguments.seconds)
    first_seeds = range(arguments.first_seed, arguments.first_seed + arguments.processes)
    total_counts, all_failures = Counter(), {}
    with ProcessPoolExecutor(arguments.processes) as executor:
        for counts, failures in executor.map(run, first_seeds):
            total_counts += counts
            all_failures |= failures
    print(*all_failures.values(), dict(total_counts), sep="\n")
    return 1 if all_failures else 0


if __name__ == "__main__":
    sys.exit(main())
