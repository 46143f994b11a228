"""Attacks on the input, the dealings and the opening: each one happens, and its defense stops it."""

import pytest

from peermean.protocol.phases.contribution.messages import DealingCertified, DealingReceipt, EntryCertified
from peermean.protocol.phases.opening.messages import ShareRequest
from peermean.testing.cheaters import trials
from peermean.testing.scenario import FreightSession
from tests.cheaters.support import (
    COORDINATOR,
    HEAD,
    MEMBER_COUNT,
    ROSTER,
    create_trial,
    list_observed,
    record_messages,
    run_exact_session,
)

pytestmark = pytest.mark.dealing_only

EVERYONE = list(range(MEMBER_COUNT))


def test_silent_member_sends_no_frame_and_is_excluded():
    trial = create_trial("silent", [COORDINATOR])
    sources = set()
    trial.simulation.frame_listeners.append(lambda source, *_: sources.add(source))
    assert run_exact_session(trial).counted == sorted(sources) == trial.list_honest_members()
    assert trial.get_decision().view > 0


def test_max_input_moves_the_mean_within_the_stated_interval():
    trial = create_trial("max-input")
    assert run_exact_session(trial).counted == EVERYONE
    session = trial.sessions[-1]
    honest_totals = session.market.compute_expected(trial.list_honest_members())
    for index, lane in enumerate(trial.simulation.get_result(0, session.id).lanes):
        assert lane.lower <= honest_totals.get_mean(index) < lane.mean


@pytest.mark.parametrize(("strategy", "is_counted"), [("max-input", True), ("out-of-range", False)])
def test_input_attack_needs_no_submission(strategy, is_counted):
    trial = create_trial(strategy)
    session = FreightSession(trial.simulation, submitters=trial.list_honest_members(), dense=True)
    session.close()
    result = session.wait_for_result(trial.list_honest_members(), max_input_members=trial.strategies)
    assert len(result.excluded) == (0 if is_counted else len(trial.strategies))
    assert all(reason.startswith("invalid contribution") for reason in result.excluded.values())


@pytest.mark.parametrize("strategy", ["out-of-range", "value-without-presence"])
def test_forged_witness_fails_the_range_proof(strategy):
    trial = create_trial(strategy)
    receipts = record_messages(trial, DealingReceipt)
    assert run_exact_session(trial).counted == trial.list_honest_members()
    assert list_observed(trial, "the range proof is invalid") == sorted(trial.strategies)
    signers = {signer for signer, member, _ in receipts if member in trial.strategies}
    assert signers
    assert signers.issubset(trial.strategies)


def test_bad_shares_are_rejected_in_the_dealing_and_in_the_opening():
    trial = create_trial("bad-shares")
    assert run_exact_session(trial).counted == EVERYONE
    assert list_observed(trial, "invalid dealing: seed") == sorted(trial.strategies)
    assert list_observed(trial, ": seed 0 of item 0 does not match its hash") == sorted(trial.strategies)


def test_seed_with_a_false_hash_gets_no_certificate():
    trial = create_trial("false-hash")
    certificates = record_messages(trial, DealingCertified)
    assert run_exact_session(trial).counted == trial.list_honest_members()
    assert list_observed(trial, "of item 0 does not match its hash") == sorted(trial.strategies)
    assert {source for source, _, _ in certificates} == set(trial.list_honest_members())


def test_two_certified_dealings_count_once_and_exclude_no_user():
    dealer = 5
    cheaters = [dealer, *[peer for peer in ROSTER.neighbors[dealer] if peer != 0][:2]]
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(cheaters, "two-dealings"), seed=0)
    entries = record_messages(trial, EntryCertified)
    assert run_exact_session(trial).counted == EVERYONE
    certified_digests = {
        message.certificate.entry.dealing_digest for source, _, message in entries if source == dealer
    }
    assert len(certified_digests) == 2
    assert set(trial.get_instance().manifest.get_dealing_digests(dealer)) == certified_digests


@pytest.mark.parametrize("issuer", [1, COORDINATOR])
def test_entry_with_an_uncancelled_mask_is_certified_but_never_counted(issuer):
    issuer, user = sorted((issuer, ROSTER.neighbors[issuer][-1]))
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys((issuer, user), "uncancelled-masks"), seed=0)
    entries = record_messages(trial, EntryCertified)
    assert run_exact_session(trial).counted == trial.list_honest_members()
    assert list_observed(trial, "invalid dealing: a bound mask") == [issuer]
    user_entry = next(message.certificate.entry for source, _, message in entries if source == user)
    assert user_entry.used_dealings[ROSTER.neighbors[user].index(issuer)]
    assert (trial.get_decision().view > 0) == (COORDINATOR in trial.strategies)


def test_withheld_value_is_reconstructed_and_its_cluster_is_recomputed():
    trial = create_trial("withhold", [HEAD])
    requests = record_messages(trial, ShareRequest)
    report = run_exact_session(trial)
    assert (report.counted, report.has_bypass) == (EVERYONE, True)
    cluster = {member for member in EVERYONE if trial.get_instance().mixing.graph.get_head(member) == HEAD}
    assert {message.dealer for _, _, message in requests} >= cluster != set()


def test_replayed_messages_fail_in_another_session():
    trial = create_trial("replay")
    assert run_exact_session(trial).counted == EVERYONE
    assert run_exact_session(trial).counted == trial.list_honest_members()
    for text in (
        "cannot decrypt the mask seed",
        "sent an invalid dealing",
        "the entry certificate of member",
    ):
        assert list_observed(trial, text) == sorted(trial.strategies)
    assert list_observed(trial, "has no valid quorum")
    assert list_observed(trial, "cannot decrypt the block keys")
    assert list_observed(trial, "an attestation for a cluster sum is invalid")


@pytest.mark.parametrize("seed", range(2))
def test_corrupt_frames_raise_nothing_but_protocol_violations(seed):
    trial = create_trial("corrupt-frames", [COORDINATOR], seed)
    run_exact_session(trial)
    assert list_observed(trial, "malformed") == sorted(trial.strategies)
