"""The seeds that CI runs. Their test files are separate so that they run in parallel."""

from peermean.testing.fault_run import FaultRun, RunOptions

SEEDS_PER_PART = 20
"""`benchmarks.fault_sweep` runs further seeds."""
PART_COUNT = 4
REGRESSION_SEEDS = (176,)
MEMBER_COUNTS = (9, 10, 10, 12)
"""Small, since the cost of a run grows with its members."""


def list_seeds(part):
    return [*range(part * SEEDS_PER_PART, (part + 1) * SEEDS_PER_PART), *REGRESSION_SEEDS[part::PART_COUNT]]


def check_seed(seed):
    member_count = MEMBER_COUNTS[seed % len(MEMBER_COUNTS)]
    run = FaultRun(seed, RunOptions(member_count))
    assert run.run().violations == [], f"{member_count} members; {run.strategies}; {run.faults}"
