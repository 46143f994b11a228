"""The seeds that CI runs. `benchmarks.fault_sweep` runs further ones."""

import pytest

from peermean.testing.fault_run import STALLED_START_COUNTER, FaultRun, RunOptions
from peermean.testing.fault_schedule import Fault
from peermean.testing.recovery_run import RecoveryRun

MEMBER_COUNTS = (9, 10, 10, 12)
"""Small, since the cost of a run grows with its members."""


def check_seed(run_class, seed, **options):
    run = run_class(seed, RunOptions(MEMBER_COUNTS[seed % len(MEMBER_COUNTS)], **options))
    report = run.run()
    assert report.violations == [], f"{run.strategies}; {run.injector.started_faults}"
    assert report.counters["recorded decisions"]


@pytest.mark.parametrize("seed", range(200))
def test_promises_hold_under_independent_faults(seed):
    check_seed(FaultRun, seed, organizer_count=1, max_incident_count=0, large_alliance_share=0)


@pytest.mark.parametrize("seed", range(40))
def test_promises_hold_under_incidents_with_a_cheating_organizer(seed):
    check_seed(FaultRun, seed)


@pytest.mark.parametrize(("departure_seconds", "expected_stall_count"), [(0.0, 1), (2.0, 0)])
def test_departed_quarter_returns_only_if_it_has_stalled_the_first_disk_checks(
    departure_seconds, expected_stall_count
):
    class DepartureRun(FaultRun):
        def _schedule_faults(self, _):
            quarter = self.network.roster.neighbors[0][-3:]
            self.injector.schedule_fault(Fault("departure", quarter, departure_seconds, 0.0))

    run = DepartureRun(8, RunOptions(member_count=12))
    report = run.run()
    assert run.scenario == "quarter"
    assert (report.violations, report.counters[STALLED_START_COUNTER]) == ([], expected_stall_count)
    assert bool(run.injector.departed_members) != bool(expected_stall_count)


@pytest.mark.parametrize("seed", range(24))
def test_promises_hold_across_backups_moves_and_joint_restores(seed):
    report = RecoveryRun(seed).run()
    assert report.violations == []
    assert report.counters["session: done"]
