"""The seeds that CI runs. `benchmarks.fault_sweep` runs further ones."""

import pytest

from peermean.testing.fault_run import FaultRun, RunOptions

MEMBER_COUNTS = (9, 10, 10, 12)
"""Small, since the cost of a run grows with its members."""


def check_seed(run_class, seed, **options):
    run = run_class(seed, RunOptions(MEMBER_COUNTS[seed % len(MEMBER_COUNTS)], **options))
    report = run.run()
    assert report.violations == [], f"{run.strategies}; {run.injector.started_faults}"
    assert report.counters["recorded decisions"]


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_under_independent_faults(seed):
    check_seed(FaultRun, seed, organizer_count=1, max_incident_count=0, large_alliance_share=0)


@pytest.mark.parametrize("seed", range(10, 30))
def test_promises_hold_under_incidents_with_a_cheating_organizer(seed):
    check_seed(FaultRun, seed)
