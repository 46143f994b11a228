"""Lies in mixing force the direct sum a few times, and never change a result."""

from collections import defaultdict

import pytest

from peermean.protocol.phases.blame.messages import Accusation
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters import trials
from tests.cheaters.support import (
    AUDITOR,
    MEMBER_COUNT,
    ROSTER,
    create_trial,
    list_distrusted,
    list_observed,
    record_messages,
    run_exact_session,
)

LIAR = next(member for member in range(1, MEMBER_COUNT) if member != AUDITOR)


def run_until_mixing_succeeds(trial, max_fallback_count):
    """Return the number of consecutive sessions that needed the direct sum."""
    for fallback_count in range(max_fallback_count + 1):
        report = run_exact_session(trial)
        assert report.counted == list(range(MEMBER_COUNT))
        if not report.has_direct_sum:
            return fallback_count
    pytest.fail(f"mixing still fails after {max_fallback_count} fallbacks")


def count_versions(states):
    """Return the number of different payloads that LIAR sent for its own vertex, per round."""
    payloads = defaultdict(set)
    for source, _, state in states:
        if source == state.vertex == LIAR and state.round_index > 0:
            payloads[state.round_index].add(state.payload)
    return [len(versions) for versions in payloads.values()]


@pytest.mark.parametrize(
    ("strategy", "max_version_count"), [("drift", 1), ("equivocate", 8), ("single-lie", 2)]
)
def test_constant_liar_causes_one_fallback(strategy, max_version_count):
    trial = trials.Trial(MEMBER_COUNT, {LIAR: strategy}, seed=0)
    states = record_messages(trial, MixingState)
    assert run_exact_session(trial).has_direct_sum
    assert max(count_versions(states)) == max_version_count
    assert LIAR in list_distrusted(trial)
    assert not trial.count_observations()
    assert not any(run_exact_session(trial).has_direct_sum for _ in range(2))


def test_distrust_of_a_liar_survives_a_restart_of_every_member():
    trial = trials.Trial(MEMBER_COUNT, {LIAR: "drift"}, seed=0)
    assert run_exact_session(trial).has_direct_sum
    for member in range(MEMBER_COUNT):
        trial.simulation.crash(member)
    for member in range(MEMBER_COUNT):
        trial.simulation.restart(member)

    assert list_distrusted(trial) == [LIAR]
    assert not run_exact_session(trial).has_direct_sum


def test_staggered_liars_cause_at_most_one_fallback_each():
    trial = create_trial("staggered-lies")
    assert run_until_mixing_succeeds(trial, len(trial.strategies)) > 1


def test_lying_recomputation_is_traced_to_its_source():
    pair = (LIAR, ROSTER.neighbors[LIAR][-1])
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(pair, "lying-recomputation"), seed=0)
    assert run_exact_session(trial).has_direct_sum
    assert list_observed(trial, "outside the trim band") == sorted(pair)
    run_until_mixing_succeeds(trial, max_fallback_count=2)
    assert set(list_distrusted(trial)) & set(pair)


def test_false_accusation_does_not_excuse_a_liar():
    trial = trials.Trial(MEMBER_COUNT, {LIAR: "false-accusations"}, seed=0)
    accusations = record_messages(trial, Accusation)
    assert run_until_mixing_succeeds(trial, max_fallback_count=1) == 1
    accused = {
        origin.source
        for source, _, message in accusations
        if source == LIAR
        for origin in message.wrong_states
    }
    assert len(accused) == 2
    assert list_distrusted(trial) == sorted({LIAR, *accused})


def test_false_verdict_costs_only_further_fallbacks():
    trial = trials.Trial(MEMBER_COUNT, {AUDITOR: "false-accusations"}, seed=0)
    assert run_exact_session(trial).has_direct_sum
    assert len(list_distrusted(trial)) == 2 * ROSTER.byzantine_bound
    assert AUDITOR not in list_distrusted(trial)
    assert run_until_mixing_succeeds(trial, max_fallback_count=2) >= 1
