"""The seeds that CI runs. Their test files are separate so that they run in parallel."""

from peermean.testing.fault_run import FaultRun

SEEDS_PER_PART = 50


def list_seeds(part):
    return range(part * SEEDS_PER_PART, (part + 1) * SEEDS_PER_PART)


def check_seed(seed):
    run = FaultRun(seed)
    assert run.run().violations == [], f"cheaters: {run.strategies}; faults: {run.faults}"
