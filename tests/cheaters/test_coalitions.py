"""Every strategy alone and mixed. `benchmarks/cheater_sweep.py` does the same at a larger scale."""

import pkgutil

import pytest

from peermean.errors import InvalidInputError
from peermean.protocol.engine.engine import Engine
from peermean.testing import cheaters
from peermean.testing.cheaters import STRATEGIES, get_engine_class, trials
from tests.cheaters.support import (
    COORDINATOR,
    MEMBER_COUNT,
    ROSTER,
    create_trial,
    run_exact_session,
    run_exact_sessions,
)

SMALL_MEMBER_COUNT = 10
# The tests of the other strategies already use a maximal placement.
REMAINING_STRATEGIES = (
    "drift",
    "equivocate",
    "two-dealings",
    "uncancelled-masks",
    "single-lie",
    "lying-recomputation",
    "false-accusations",
    "false-load",
)


def test_every_strategy_has_one_module():
    modules = {module.name for module in pkgutil.iter_modules(cheaters.__path__)}
    assert {name.replace("_", "-") for name in modules if name[0] != "_"} == {*STRATEGIES, "trials"}
    assert all(issubclass(get_engine_class(strategy), Engine) for strategy in STRATEGIES)


def test_unknown_strategy_is_rejected_with_the_choices():
    with pytest.raises(InvalidInputError, match="'trials'; choose from silent, out-of-range"):
        get_engine_class("trials")


def test_check_detects_an_undeclared_cheater():
    trial = create_trial("max-input")
    trial.strategies = {}
    assert trial.run_sessions()[0].status == "wrong"


@pytest.mark.parametrize("strategy", REMAINING_STRATEGIES)
def test_maximal_coalition_cannot_change_the_result(strategy):
    run_exact_session(create_trial(strategy, [COORDINATOR], seed=1))


@pytest.mark.parametrize("first_index", range(0, len(STRATEGIES), 4))
def test_mixed_maximal_coalition_cannot_change_the_result(first_index):
    strategies = trials.assign_strategies(range(len(STRATEGIES) + MEMBER_COUNT), STRATEGIES, seed=0)
    members = trials.place_coalition(ROSTER, None, seed=first_index)
    mixed = {member: strategies[index] for index, member in enumerate(members, first_index)}
    run_exact_session(trials.Trial(MEMBER_COUNT, mixed, seed=first_index))


@pytest.mark.parametrize("strategies", [("drift", "withhold"), ("false-reports", "bad-shares")])
def test_five_percent_cheaters_and_five_percent_paused_omit_nobody(strategies):
    members = trials.place_coalition(trials.get_roster(40), 2, seed=0)
    paused = [member for member in range(1, 40) if member not in members][:2]
    run_exact_sessions(trials.Trial(40, dict(zip(members, strategies, strict=True)), seed=0), 1, paused)


def test_drift_over_forty_concurrent_sessions_is_zero():
    reports = run_exact_sessions(trials.Trial(SMALL_MEMBER_COUNT, {7: "drift"}, seed=0), 40, paused=[3])
    assert all(7 in report.counted for report in reports)
    assert any(report.has_direct_sum for report in reports)


@pytest.mark.parametrize("strategy", ["out-of-range", "uncancelled-masks", "different-tables"])
def test_result_stays_exact_with_four_cheaters_in_one_neighborhood(strategy):
    members = trials.place_excess(trials.get_roster(32), 4, True, leader=1)
    (report,) = trials.Trial(32, dict.fromkeys(members, strategy), seed=0).run_sessions()
    assert report.status == "exact"


def test_dealer_with_three_accomplices_delays_the_session_instead_of_changing_it():
    members = trials.place_excess(ROSTER, 3, True, leader=1)
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(members, "bad-shares"), seed=0)
    (report,) = trial.run_sessions(timeout_seconds=20)
    assert report.status == "delayed"
    dealer_name = ROSTER.members[members[-1]].name
    reasons = [node.engine.get_status(trial.sessions[0].id).reason or "" for node in trial.simulation.nodes]
    assert any(f"too few neighbors of {dealer_name}" in reason for reason in reasons)
