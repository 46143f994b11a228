"""Lies of holders, heads and replicas are rejected in the first session, and never change a result."""

import numpy as np
import pytest

from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.phases.audit.messages import (
    CLUSTER_STAGE,
    ClaimCertificate,
    ClaimMessage,
    ClaimNotice,
    ClaimVector,
)
from peermean.protocol.phases.mixing.messages import TOTALS_STAGE, StateDigest
from peermean.protocol.phases.opening.assembler import ValueAssembler
from peermean.protocol.phases.opening.messages import ValueShares
from peermean.testing.cheaters import trials
from peermean.testing.engine_adapter import describe_frame
from tests.cheaters.support import list_observed, record_messages, run_exact_session

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 48
ROSTER = trials.get_roster(MEMBER_COUNT)
GRAPH = MixingGraph(ROSTER, np.ones(MEMBER_COUNT, np.bool_))
HEAD = trials.get_largest_head(ROSTER)
REPLICAS = sorted(GRAPH.replicas[1][-2:])


def run_attack(cheaters, strategy, message_type):
    """Return the trial, its report, and the first cheater's distinct messages of `message_type`."""
    trial = trials.Trial(MEMBER_COUNT, dict.fromkeys(cheaters, strategy), seed=0)
    records = record_messages(trial, message_type)
    report = run_exact_session(trial)
    assert report.counted == list(range(MEMBER_COUNT))
    assert set(list_observed(trial, "")) <= set(cheaters)
    return (
        trial,
        report,
        list(dict.fromkeys(message for source, _, message in records if source == cheaters[0])),
    )


@pytest.mark.parametrize("strategy", ["drift", "equivocate", "single-lie"])
def test_filter_discards_the_copies_of_two_lying_replicas(strategy):
    trial, _, digests = run_attack(REPLICAS, strategy, StateDigest)
    assert list_observed(trial, "the filter discarded") == REPLICAS
    assert (sum(digest.key.stage == TOTALS_STAGE for digest in digests) > 1) == (strategy == "equivocate")


def test_four_replicas_with_the_same_lie_change_no_result():
    cheaters = sorted(GRAPH.replicas[1][-4:])
    trial, _, _ = run_attack(cheaters, "drift", StateDigest)
    assert set(list_observed(trial, "the filter discarded")) == set(cheaters)


@pytest.mark.parametrize(
    ("strategy", "expected_types", "violation"),
    [
        ("drift", [ClaimNotice, ClaimVector, ClaimCertificate], "the cluster sum does not match"),
        (
            "lying-recomputation",
            [ClaimNotice, ClaimVector, ClaimCertificate],
            "the cluster sum does not match",
        ),
        (
            "equivocating-auditor",
            [ClaimNotice, ClaimVector, ClaimVector, ClaimCertificate],
            "the cluster sum does not match",
        ),
        (
            "different-tables",
            [ClaimNotice, ClaimVector, ClaimCertificate],
            "an attestation for a cluster sum is invalid",
        ),
        ("stalling-leader", [ClaimNotice, ClaimVector], None),
        ("withhold", [], None),
    ],
)
def test_cheating_head_is_bypassed(strategy, expected_types, violation):
    trial, report, messages = run_attack([HEAD], strategy, ClaimMessage)
    assert [type(message) for message in messages if message.stage == CLUSTER_STAGE] == expected_types
    assert report.has_bypass
    assert list_observed(trial, violation or "") == ([HEAD] if violation else [])


def test_false_shares_that_arrive_before_the_honest_ones_are_rejected():
    trial = trials.Trial(MEMBER_COUNT, {HEAD: "lying-recomputation"}, seed=0)

    def is_honest_answer(source, destination, data):
        return HEAD not in (source, destination) and describe_frame(data).type_name == "ValueShares"

    trial.simulation.delay_frames(is_honest_answer, duration_seconds=3)
    assert run_exact_session(trial).counted == list(range(MEMBER_COUNT))
    assert list_observed(trial, "does not match its hash") == list_observed(trial, "") == [HEAD]


def test_head_that_forces_a_recomputation_and_then_serves_false_seeds_changes_no_result():
    trial, report, responses = run_attack([HEAD], "lying-recomputation", ValueShares)
    assert report.has_bypass
    instance = trial.get_instance()
    requested = [response for response in responses if response.dealings[0].header]
    assert requested
    for response in requested:
        assembler = ValueAssembler(instance.opening.records.scheme, instance.manifest, response.dealer)
        with pytest.raises(ProtocolViolationError, match="does not match its hash"):
            assembler.add_shares(response)


def test_replica_that_lies_in_another_role_in_each_slot_is_detected_every_time():
    trial = trials.Trial(MEMBER_COUNT, {REPLICAS[0]: "staggered-lies"}, seed=0)
    observations = []
    for _ in range(2):
        run_exact_session(trial)
        assert list_observed(trial, "") == REPLICAS[:1]
        observations.append(set(trial.count_observations()))
    assert observations[0].isdisjoint(observations[1])
