"""Attacks by coordinators and reporters, and attacks on the timeouts."""

import numpy as np
import pytest

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.consensus.messages import Certificate, Phase, Proposal
from peermean.protocol.core.timeouts import (
    MIN_ROUND_TRIP_SECONDS,
)
from peermean.protocol.manifest.encoding import decode_manifest
from peermean.protocol.phases.agreement.messages import Report
from peermean.protocol.phases.contribution.messages import DealingCertified
from peermean.testing.cheaters import slow, trials
from peermean.testing.engine_adapter import describe_frame
from tests.cheaters.attack_log import AttackLog
from tests.cheaters.support import (
    COORDINATOR,
    MEMBER_COUNT,
    ROSTER,
    create_trial,
    list_observed,
    record_messages,
    run_exact_session,
)

pytestmark = pytest.mark.dealing_only

EVERYONE = list(range(MEMBER_COUNT))


def run_coordinator_attack(strategy, rejection):
    """Return the manifests of view 0, after checking that a later coordinator counted everyone."""
    trial = create_trial(strategy, [COORDINATOR])
    proposals = record_messages(trial, Proposal)
    assert run_exact_session(trial).counted == EVERYONE
    assert COORDINATOR in list_observed(trial, rejection)
    assert set(list_observed(trial, "")).issubset(trial.strategies)
    assert trial.get_instance().manifest.coordinator not in trial.strategies
    values = {proposal.value for _, _, proposal in proposals if proposal.view == 0}
    return [decode_manifest(ROSTER, value) for value in values]


def test_equivocating_coordinator_is_replaced():
    manifests = run_coordinator_attack("equivocating-coordinator", "two proposals in one view")
    assert sorted(len(manifest.list_counted()) for manifest in manifests) == [MEMBER_COUNT - 1, MEMBER_COUNT]


def test_needless_retry_costs_one_view_and_excludes_nobody():
    trial = create_trial("refusing-coordinator", [COORDINATOR])
    proposals = record_messages(trial, Proposal)
    assert run_exact_session(trial).counted == EVERYONE
    assert decode_manifest(ROSTER, proposals[0][2].value).is_retry
    assert {proposal.view for _, _, proposal in proposals} == {0}
    assert trial.get_instance().context.slot_number > 0


def test_manifest_that_isolates_a_victim_breaks_the_privacy_rule():
    (manifest,) = run_coordinator_attack("isolating-coordinator", "breaks the privacy rule")
    assert (
        manifest.entry_mask[ROSTER.neighbor_array[manifest.list_counted()]].sum(axis=1).min() == FAULT_BOUND
    )


def test_forged_accusation_is_not_agreed():
    (manifest,) = run_coordinator_attack("false-reports", "wrong accusation")
    assert manifest.get_exclusions()[0].startswith("invalid contribution")


def test_two_false_reports_neither_exclude_a_member_nor_replace_a_coordinator():
    cheaters = [peer for peer in ROSTER.neighbors[COORDINATOR] if peer != 0][:FAULT_BOUND]
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(cheaters, "false-reports"), seed=0)
    reports = record_messages(trial, Report)

    def is_honest_vote(source, _, data):
        return source not in cheaters and describe_frame(data).type_name == "Vote"

    # No vote after a quorum is checked. A longer delay would hold back the probes too.
    trial.simulation.delay_frames(is_honest_vote, duration_seconds=0.3)
    report = run_exact_session(trial)
    assert (report.counted, report.has_bypass) == (EVERYONE, False)
    accusers = {source for source, _, message in reports if COORDINATOR in dict(message.complaints)}
    assert accusers == set(cheaters)
    assert trial.get_decision().view == 0
    assert list_observed(trial, "a vote with an invalid signature") == cheaters


def test_manifest_of_a_stalling_coordinator_is_decided_in_a_later_view():
    trial = create_trial("stalling-leader", [COORDINATOR])
    certificates = record_messages(trial, Certificate)
    assert run_exact_session(trial).counted == EVERYONE
    assert {message.phase for _, _, message in certificates if message.view == 0} == {Phase.PREPARE}
    instance = trial.get_instance()
    assert instance.manifest.coordinator == COORDINATOR
    assert trial.get_decision().view > 0


@pytest.mark.parametrize("seed", range(3))
def test_slow_members_exclude_nobody_and_cost_only_their_own_masks(seed):
    trial = create_trial("slow", [COORDINATOR], seed)
    attack_log = AttackLog(trial.simulation, trial.strategies)
    assert run_exact_session(trial).counted == EVERYONE
    instance = trial.get_instance()
    assert trial.get_decision().view == 0
    is_used = np.zeros((MEMBER_COUNT, MEMBER_COUNT), np.bool_)
    np.put_along_axis(is_used, ROSTER.neighbor_array, instance.manifest.used_masks[:, :8], axis=1)
    honest_members = trial.list_honest_members()
    has_mask = is_used | is_used.T
    assert (has_mask[honest_members].sum(axis=1) == 8).all()
    honest_pairs = np.ix_(honest_members, honest_members)
    assert (is_used[honest_pairs] == has_mask[honest_pairs]).all(), "honest neighbors use both directions"
    assert attack_log.list_attackers(trial.strategies) == sorted(trial.strategies)


def test_member_with_a_late_certificate_is_counted_through_the_masks_that_it_uses(monkeypatch):
    monkeypatch.setattr(slow, "DELAY_HEDGES", {DealingCertified: 10})
    cheater = 5
    trial = trials.Trial(MEMBER_COUNT, {cheater: "slow"}, seed=0)
    assert run_exact_session(trial).counted == EVERYONE
    used_masks = trial.get_instance().manifest.used_masks
    for slot, neighbor in enumerate(ROSTER.neighbors[cheater]):
        assert used_masks[cheater, slot]
        assert not used_masks[neighbor, ROSTER.neighbors[neighbor].index(cheater)]


def test_false_load_stretches_no_timeout_and_excludes_nobody():
    cheater = 5
    victim = ROSTER.neighbors[cheater][0]
    trial = trials.Trial(MEMBER_COUNT, {cheater: "false-load"}, seed=0)
    clock, round_trips = trial.simulation.nodes[victim].engine.services.clock, set()
    trial.simulation.frame_listeners.append(
        lambda *_: round_trips.add((clock.round_trip_seconds, clock.get_peer_round_trip_seconds(cheater)))
    )
    for _ in range(2):
        assert run_exact_session(trial).counted == EVERYONE
        assert trial.get_instance().manifest.used_masks[victim, ROSTER.neighbors[victim].index(cheater)] == 0
    common_seconds, cheater_seconds = map(max, zip(*round_trips, strict=True))
    assert common_seconds == MIN_ROUND_TRIP_SECONDS < cheater_seconds
