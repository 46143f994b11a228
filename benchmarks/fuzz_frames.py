"""Fuzz the peer decoders and handlers for a while, and list each distinct failure with its first seed.

python -m benchmarks.fuzz_frames --seconds 300 --processes 4

The seeds take turns between a session, light members and an amendment.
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
from tests.light.fuzzer import LightFuzzer
from tests.protocol.amendments.fuzzer import RosterFuzzer

INJECTION_RATES = (0.1, 0.5, 1.0, 1.0)
FUZZER_CYCLE = 5


def create_fuzzer(seed: int) -> FrameFuzzer | LightFuzzer | RosterFuzzer:
    if fuzzer_class := {0: LightFuzzer, 1: RosterFuzzer}.get(seed % FUZZER_CYCLE):
        return fuzzer_class(seed)
    return FrameFuzzer(seed, INJECTION_RATES[seed % len(INJECTION_RATES)])


def run_seeds(first_seed: int, seed_step: int, duration_seconds: float) -> tuple[Counter, dict[str, str]]:
    """Return the counts of runs and of frames per fuzzer, and a report per failing source line."""
    counts, failures = Counter(), {}
    deadline = time.monotonic() + duration_seconds
    for seed in itertools.count(first_seed, seed_step):
        fuzzer = create_fuzzer(seed)
        try:
            fuzzer.run()
        except Exception as error:
            counts["failed runs"] += 1
            location = traceback.extract_tb(error.__traceback__)[-1]
            report = f"seed {seed}: {traceback.format_exc(limit=-4)}"
            failures.setdefault(f"{location.filename}:{location.lineno}", report)
        counts.update({"runs": 1, f"frames of {type(fuzzer).__name__}": fuzzer.frame_counts.total()})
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
