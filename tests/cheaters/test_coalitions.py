"""Every strategy alone and mixed. `benchmarks/cheater_sweep.py` does the same at a larger scale."""

import pkgutil
from contextlib import contextmanager

import pytest

from peermean.errors import InvalidInputError
from peermean.protocol.engine.engine import Engine
from peermean.testing import cheaters
from peermean.testing.cheaters import CLUSTER_STRATEGIES, STRATEGIES, get_engine_class, trials
from tests.cheaters.attack_log import AttackLog
from tests.cheaters.support import (
    COORDINATOR,
    HEAD,
    MEMBER_COUNT,
    ROSTER,
    create_trial,
    run_exact_session,
    run_exact_sessions,
)

pytestmark = pytest.mark.dealing_only

SMALL_MEMBER_COUNT = 10
# The tests of the other strategies already use a maximal placement.
REMAINING_STRATEGIES = (
    "drift",
    "equivocate",
    "two-dealings",
    "single-lie",
    "lying-recomputation",
    "false-accusations",
    "false-load",
)
# A strategy that attacks as a leader needs that role: the columns are coordinator, head and two others.
MIXED_MEMBERS = sorted(
    next(
        members
        for seed in range(100)
        if len(members := trials.place_coalition(ROSTER, None, seed, [COORDINATOR, HEAD])) == 4
    ),
    key=lambda member: (member != COORDINATOR, member != HEAD),
)
MIXED_STRATEGIES = (
    ("equivocating-coordinator", "equivocating-auditor", "out-of-range", "staggered-lies"),
    ("refusing-coordinator", "different-tables", "max-input", "two-dealings"),
    ("isolating-coordinator", "single-lie", "value-without-presence", "false-load"),
    ("stalling-leader", "lying-recomputation", "false-hash", "slow"),
    ("false-prices", "drift", "withhold", "bad-shares"),
    ("silent", "equivocate", "false-reports", "false-accusations"),
    ("corrupt-frames", "withhold", "replay", "max-input"),
)


@contextmanager
def expect_attacks(trial, members=None):
    """Assert that each of `members`, by default every cheater, carries out its strategy inside the block."""
    attack_log = AttackLog(trial.simulation, trial.strategies)
    yield
    strategies = {member: trial.strategies[member] for member in members or trial.strategies}
    assert attack_log.list_attackers(strategies) == sorted(strategies)


def test_every_strategy_has_one_module():
    modules = {module.name for module in pkgutil.iter_modules(cheaters.__path__)}
    assert {name.replace("_", "-") for name in modules if name[0] != "_"} == {
        *CLUSTER_STRATEGIES,
        "trials",
        "sharded",
    }
    assert all(issubclass(get_engine_class(strategy), Engine) for strategy in CLUSTER_STRATEGIES)


def test_unknown_strategy_is_rejected_with_the_choices():
    with pytest.raises(InvalidInputError, match="'trials'; choose from silent, out-of-range"):
        get_engine_class("trials")


def test_check_detects_an_undeclared_cheater():
    trial = create_trial("max-input")
    trial.strategies = {}
    assert trial.run_sessions()[0].status == "wrong"


def test_honest_members_leave_no_evidence_of_an_attack():
    trial = trials.Trial(MEMBER_COUNT, {}, seed=0)
    attack_log = AttackLog(trial.simulation, MIXED_MEMBERS)
    run_exact_session(trial)
    for strategy in set(STRATEGIES) - {"max-input"}:
        assert not attack_log.list_attackers(dict.fromkeys(MIXED_MEMBERS, strategy)), strategy


@pytest.mark.parametrize("strategy", REMAINING_STRATEGIES)
def test_maximal_coalition_cannot_change_the_result(strategy):
    trial = create_trial(strategy, [COORDINATOR], seed=1)
    with expect_attacks(trial):
        run_exact_session(trial)


def test_maximal_coalition_with_uncancelled_masks_cannot_change_the_result():
    pair = sorted((COORDINATOR, ROSTER.neighbors[COORDINATOR][0]))
    trial = create_trial("uncancelled-masks", pair, seed=1)
    with expect_attacks(trial, pair[:1]):
        assert not set(pair) & set(run_exact_session(trial).counted)


@pytest.mark.parametrize("strategies", MIXED_STRATEGIES, ids="+".join)
def test_mixed_maximal_coalition_cannot_change_the_result(strategies):
    trial = trials.Trial(MEMBER_COUNT, dict(zip(MIXED_MEMBERS, strategies, strict=True)), seed=0)
    # The expected result of the trial includes the maximums of a counted `max-input` member.
    claimants = {member for member, strategy in trial.strategies.items() if strategy == "max-input"}
    with expect_attacks(trial, trial.strategies.keys() - claimants):
        for _ in range(1 + ("replay" in strategies)):
            assert claimants.issubset(run_exact_session(trial).counted)


@pytest.mark.parametrize("strategies", [("drift", "withhold"), ("false-reports", "bad-shares")])
def test_five_percent_cheaters_and_five_percent_paused_omit_nobody(strategies):
    members = trials.place_coalition(trials.get_roster(40), 2, seed=0)
    paused = [member for member in range(1, 40) if member not in members][:2]
    trial = trials.Trial(40, dict(zip(members, strategies, strict=True)), seed=0)
    with expect_attacks(trial):
        run_exact_sessions(trial, 1, paused)


def test_drift_over_forty_concurrent_sessions_is_zero():
    trial = trials.Trial(SMALL_MEMBER_COUNT, {7: "drift"}, seed=0)
    with expect_attacks(trial):
        reports = run_exact_sessions(trial, 40, paused=[3])
    assert all(7 in report.counted for report in reports)


@pytest.mark.parametrize("strategy", ["out-of-range", "uncancelled-masks", "different-tables"])
def test_result_stays_exact_with_four_cheaters_in_one_neighborhood(strategy):
    roster = trials.get_roster(32)
    leader = trials.get_largest_head(roster) if strategy == "different-tables" else 1
    trial = trials.Trial(32, dict.fromkeys(trials.place_excess(roster, 4, True, leader), strategy), seed=0)
    with expect_attacks(trial, [leader]):
        (report,) = trial.run_sessions()
    assert report.status == "exact"


def test_dealer_with_three_accomplices_delays_the_session_instead_of_changing_it():
    members = trials.place_excess(ROSTER, 3, True, leader=1)
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(members, "bad-shares"), seed=0)
    (report,) = trial.run_sessions(timeout_seconds=20)
    assert report.status == "delayed"
    dealer_name = ROSTER.members[members[-1]].name
    reasons = [
        node.engine.owner.get_status(trial.sessions[0].id).reason or "" for node in trial.simulation.nodes
    ]
    assert any(f"too few neighbors of {dealer_name}" in reason for reason in reasons)
