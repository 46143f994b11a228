"""Every strategy at the fault bound. `benchmarks/cheater_sweep.py` does the same at a larger scale."""

import pkgutil

import pytest

from peermean.errors import InvalidInputError
from peermean.protocol.engine.engine import Engine
from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.testing import cheaters
from peermean.testing.cheater_trial import Trial
from peermean.testing.cheaters import (
    CLUSTER_STRATEGIES,
    STRATEGIES,
    STRATEGY_ALIASES,
    get_engine_class,
    trials,
)
from tests.cheaters.evidence import (
    COUNTERS,
    MAX_DELAY_SECONDS,
    assert_attack,
    create_trial,
    list_required_members,
    run_checked_sessions,
)

RELEASED_STRATEGIES = """
    silent out-of-range max-input drift equivocate withhold value-without-presence bad-shares false-hash
    two-dealings uncancelled-masks single-lie staggered-lies lying-recomputation false-reports
    false-accusations replay corrupt-frames slow false-load stalling-leader equivocating-coordinator
    refusing-coordinator isolating-coordinator equivocating-auditor different-tables false-prices
    equivocating-proposer censoring-proposer stalling-proposer forging-proposer forging-coordinator flood
    equivocating-organizer forking-organizer
"""
MIXED_STRATEGIES = (
    ("false-offsets", "withhold"),
    ("false-repairs", "false-shares"),
    ("equivocating-versions", "false-reports"),
    ("out-of-range", "false-lane-masks"),
    ("max-input", "false-receipts"),
)


def test_every_released_name_selects_a_cheater_and_every_module_has_a_name():
    assert set(RELEASED_STRATEGIES.split()) <= set(CLUSTER_STRATEGIES)
    modules = {module.name.replace("_", "-") for module in pkgutil.iter_modules(cheaters.__path__)}
    assert {name for name in modules if name[0] != "-"} == {*CLUSTER_STRATEGIES, "trials"} - {
        *STRATEGY_ALIASES
    }
    assert all(issubclass(get_engine_class(strategy), Engine) for strategy in CLUSTER_STRATEGIES)


def test_unknown_strategy_is_rejected_with_the_choices():
    with pytest.raises(InvalidInputError, match="'trials'; choose from silent, max-input"):
        get_engine_class("trials")


def test_check_detects_an_undeclared_cheater():
    trial = create_trial("max-input", 9)
    trial.history.strategies = {}
    assert "exactness" in {violation.check for violation in trial.run_sessions().violations}


def test_check_detects_an_observation_of_an_undeclared_cheater():
    trial = create_trial("drift", 9)
    trial.history.strategies = {}
    assert {violation.check for violation in trial.run_sessions().violations} == {"accusation"}


def test_honest_members_leave_no_evidence_of_an_attack():
    trial = Trial(12, {}, seed=1)
    assert run_checked_sessions(trial).result_seconds < MAX_DELAY_SECONDS
    assert not trial.count_observations()
    assert [name for name in COUNTERS.values() if trial.count_honest_events(name)] == []


@pytest.mark.parametrize("strategy", [name for name in STRATEGIES if name != "false-prices"])
def test_maximal_coalition_cannot_change_the_result(strategy):
    trial = create_trial(strategy)
    if strategy == "replay":
        run_checked_sessions(trial)
    assert_attack(trial, strategy, run_checked_sessions(trial))


@pytest.mark.parametrize("strategy", ["silent", "false-offsets", "false-receipts", "false-reports", "drift"])
@pytest.mark.parametrize(("member_count", "outbound_only_share"), [(9, 0.0), (9, 0.25), (20, 0.25)])
def test_maximal_coalition_in_the_smallest_alliance_or_with_a_quarter_outbound_only(
    strategy, member_count, outbound_only_share
):
    trial = create_trial(strategy, member_count, outbound_only_share)
    assert_attack(trial, strategy, run_checked_sessions(trial))


@pytest.mark.parametrize("strategies", MIXED_STRATEGIES, ids="+".join)
def test_mixed_coalition_cannot_change_concurrent_sessions(strategies):
    members = list_required_members(trials.get_roster(9), "false-lane-masks")
    trial = Trial(9, dict(zip(members, strategies, strict=True)), seed=2)
    report = run_checked_sessions(trial, session_count=2)
    for strategy in strategies:
        assert_attack(trial, strategy, report)


def test_five_percent_cheaters_and_five_percent_paused_omit_nobody():
    members = trials.place_coalition(trials.get_roster(40), 2, seed=0)
    paused = [member for member in range(1, 40) if member not in members][:2]
    trial = Trial(40, dict(zip(members, ("drift", "false-offsets"), strict=True)), seed=0)
    report = run_checked_sessions(trial, paused=paused)
    for strategy in trial.strategies.values():
        assert_attack(trial, strategy, report)


@pytest.mark.parametrize(("strategy", "is_counted"), [("max-input", True), ("out-of-range", False)])
def test_input_attack_needs_no_submission(strategy, is_counted):
    trial = Trial(9, {4: strategy}, seed=0)
    session_id = trial.open_session(trial.history.honest_members)
    trial.simulation.run_for(1)
    trial.close_session(session_id)
    assert (4 in trial.wait_for_result(session_id)) == is_counted
    assert bool(trial.count_observations()) != is_counted


def test_request_flood_ends_at_the_budget_and_its_last_version_counts():
    trial = Trial(9, {4: "request-flood"}, seed=0)
    session_id, engine = trial.open_session(), trial.get_engine(4)
    trial.simulation.run_until(lambda: not engine.chain.pipeline.entry.submitter.is_active, step_seconds=1)
    assert 50 <= engine.counters[cheaters.ATTACK_COUNTER] <= 2 * BUDGET_VERSION_COUNT
    assert engine.counters["entry_rejections_over_budget"]
    trial.close_session(session_id)
    assert trial.wait_for_result(session_id) == list(range(9))
