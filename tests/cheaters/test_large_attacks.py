"""Attacks on a whole burst, and coalitions that exceed the fault bound in one neighborhood."""

import pytest

from peermean.testing.cheater_trial import Trial
from peermean.testing.cheaters import trials
from tests.cheaters.evidence import assert_attack, run_checked_sessions


def test_drift_over_forty_concurrent_sessions_is_zero():
    trial = Trial(12, {7: "drift"}, seed=0)
    report = run_checked_sessions(trial, session_count=40, paused=[3])
    assert_attack(trial, "drift", report)
    assert sum({3, 7} <= set(trial.list_counted(session_id)) for session_id in trial.markets) == 40


@pytest.mark.parametrize("strategy", ["out-of-range", "uncancelled-masks", "false-offsets", "drift"])
def test_result_stays_exact_with_four_cheaters_in_one_neighborhood(strategy):
    members = trials.place_excess(trials.get_roster(32), 4, has_cheating_center=True, leader=1)
    trial = Trial(32, dict.fromkeys(members, strategy), seed=0)
    run_checked_sessions(trial)
    assert trial.get_status(0, *trial.markets).status == "done"
