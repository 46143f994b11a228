"""The coordinator's deadline on the counts of awaited members in two traced bursts of 1,000 members."""

from types import SimpleNamespace

import pytest

from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.phases.agreement.deadline import ReportDeadline

pytestmark = pytest.mark.dealing_only

SLOW_TAIL = {3.81: 327, 4.11: 95, 4.33: 35, 4.46: 23, 4.5: 13, 4.59: 7, 4.8: 3}
FAST_TAIL = {2.54: 310, 2.67: 125, 2.79: 33, 2.92: 11, 3.05: 4, 3.21: 2}


@pytest.mark.parametrize(("awaited_counts", "expected_seconds"), [(SLOW_TAIL, 5.4), (FAST_TAIL, 3.5)])
def test_deadline_grows_with_the_spread_of_the_reports(awaited_counts, expected_seconds):
    times, deadlines = [0.0], []
    context = SimpleNamespace(
        roster=SimpleNamespace(member_count=1000),
        timeout_factor=1,
        upload_seconds=2.0,
        get_monotonic_seconds=lambda: times[-1],
        get_round_trip_seconds=lambda: 0.3,
        call_later=lambda delay_seconds, _: deadlines.append(times[-1] + delay_seconds),
    )
    timer = HedgeTimer(context)
    deadline = ReportDeadline(context, timer, lambda: None)
    for seconds, count in awaited_counts.items():
        times.append(seconds)
        deadline.update_deadline(count, grace_end_seconds=0.0)
    assert min(deadlines) == pytest.approx(expected_seconds, abs=0.05)
