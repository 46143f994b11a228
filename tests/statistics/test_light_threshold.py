"""Light members that may lie do not count toward `contributor_threshold`."""

import json

import numpy as np
import pytest

from peermean.crypto.range_proof import Prover, verify_proof
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.statistics.pricing.constraints import find_exposing_couplings
from peermean.statistics.spec import decode_spec
from peermean.statistics.vector.threshold import FULL_COUNTER_GROUP, LightPopulation
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic

FULL_COUNT, LIGHT_COUNT, LIAR_BOUND, LANE_COUNT = 20, 40, 10, 7
MEMBER_COUNT = FULL_COUNT + LIGHT_COUNT
MARKET = generate_market(MEMBER_COUNT, LANE_COUNT, 1, True)
FIELDS = {
    "mean": {},
    "ranks": {"statistics": ["mean", "weighted_mean", "median", "trimmed_mean"]},
    "price": {"objective": {"type": "quadratic"}},
    "penalty": {"objective": {"type": "quadratic", "below_cost_penalty": 2}},
}
parametrize_mode = pytest.mark.parametrize("mode", ["exact", "protected"])


def create_spec(mode, **fields):
    return decode_spec(json.dumps(MARKET.get_spec_document("freight", "1", mode=mode, **fields)))


def create_topic(light_count=LIGHT_COUNT, liar_bound=LIAR_BOUND):
    return Topic(FULL_COUNT + light_count, light=LightPopulation(light_count, liar_bound))


def create_submissions(counts_by_lane, light_input_count=LIGHT_COUNT):
    """`counts_by_lane` has the full and the light contributors of the first lanes. All serve the others."""
    submissions = [MARKET.get_submission(member) for member in range(FULL_COUNT + light_input_count)]
    for lane, (full_count, light_count) in enumerate(counts_by_lane):
        for member, submission in enumerate(submissions):
            submission.present[lane] = member < full_count or 0 <= member - FULL_COUNT < light_count
    return submissions


def list_reasons(session):
    return [lane.withheld_reason for lane in session.lanes]


@parametrize_mode
@pytest.mark.parametrize("statistic", FIELDS)
def test_no_stage_opens_a_lane_that_light_liars_have_filled(mode, statistic):
    topic, spec = create_topic(), create_spec(mode, **FIELDS[statistic])
    for _ in range(3):  # A grid, and then bands.
        session = topic.run_session(spec, create_submissions([(1, 10), (4, 10), (0, 14), (12, 0), (0, 30)]))
        is_opened = session.totals.opened_groups.reshape(-1, LANE_COUNT).any(axis=0)
        assert is_opened.tolist() == [False] * 3 + [True] * 4
        assert list_reasons(session) == ["too_few_full_members"] * 3 + [None] * 4


@parametrize_mode
def test_lane_with_an_earlier_band_stays_masked_once_its_full_members_leave(mode):
    topic, spec = create_topic(), create_spec(mode)
    assert topic.run_session(spec, create_submissions([(9, 5)])).lanes[0].mean is not None
    assert topic.run_session(spec, create_submissions([(1, 10)])).lanes[0].mean is None


def test_lane_opens_at_exactly_the_threshold():
    counts = [(5, 0), (4, 10), (4, 11), (0, 14), (0, 15), (1, 3)]
    session = create_topic().run_session(create_spec("exact"), create_submissions(counts))
    withheld = "too_few_full_members"
    assert list_reasons(session) == [None, withheld, None, withheld, None, "too_few_contributors", None]


@pytest.mark.parametrize("light_input_count", [0, 1, 9, 10])
def test_full_counters_stay_masked_with_few_light_inputs(light_input_count):
    counts = [(5 + light_input_count, 0), (4 + light_input_count, 0), (4, light_input_count)]
    session = create_topic().run_session(create_spec("exact"), create_submissions(counts, light_input_count))
    has_counters = light_input_count >= 10
    assert session.plan.layout.threshold.read_full_counts(session.totals.total).any() == has_counters
    assert [lane.mean is not None for lane in session.lanes[:3]] == [True, has_counters, False]


@parametrize_mode
def test_vector_grows_only_if_light_members_may_lie(mode):
    def count_elements(light):
        return Topic(MEMBER_COUNT, light=light).create_plan(create_spec(mode)).layout.length

    base_length = count_elements(LightPopulation())
    assert count_elements(LightPopulation(3, 0)) == base_length
    assert count_elements(LightPopulation(9, 2)) == base_length + 1
    assert count_elements(LightPopulation(40, 10)) == base_length + 4


@parametrize_mode
def test_light_circuit_proves_zero_full_counters_at_the_same_joint_positions(mode):
    layouts = [create_topic().create_plan(create_spec(item)).layout for item in (mode, "protected")]
    full_batch = BatchCircuit([layout.circuit for layout in layouts])
    light_batch = BatchCircuit([layout.light_circuit for layout in layouts])
    positions = np.arange(full_batch.circuit.output_length, dtype=np.uint32)
    assert np.array_equal(*(np.hstack(item.split_vector(positions)) for item in (full_batch, light_batch)))
    witnesses = [layout.build_witness(MARKET.get_submission(0), b"seed", b"secret") for layout in layouts]
    for batch, is_light in ((full_batch, False), (light_batch, True)):
        prover = Prover(batch.circuit, batch.merged_circuit.merge_witnesses(witnesses), bytes(32))
        vector = batch.restore_vector(0, batch.split_vector(prover.output)[0][: batch.aligned_lengths[0]])
        assert vector[layouts[0].position_groups == FULL_COUNTER_GROUP].any() != is_light
        fingerprint = batch.circuit.create_challenge(bytes(32)).compute_fingerprint(prover.output)
        arguments = prover.commitment, bytes(32), fingerprint, prover.prove(bytes(32))
        assert verify_proof(light_batch.circuit, *arguments) == is_light


@parametrize_mode
@pytest.mark.parametrize("factor", [0.0, 0.75, 1.35, 100.0])
def test_bounds_enclose_the_honest_mean_with_two_full_liars_and_all_light_ones(mode, factor):
    topic, spec, submissions = create_topic(), create_spec(mode), create_submissions([(5, 10), (2, 25)])
    liars = submissions[:2] + submissions[FULL_COUNT : FULL_COUNT + LIAR_BOUND]
    honest = submissions[2:FULL_COUNT] + submissions[FULL_COUNT + LIAR_BOUND :]
    means = np.mean([item.costs for item in honest], axis=0, where=[item.present for item in honest])
    for submission in liars:
        submission.costs[:] = np.clip(factor * means, *spec.bounds)
    for _ in range(3):  # A grid, and then bands.
        session = topic.run_session(spec, submissions)
        lane_means, distances = session.get_column("mean"), session.get_column("liar_bound")
        lower, upper = lane_means - distances, lane_means + distances
        if mode == "protected":
            lower, upper = session.get_column("honest_lower"), session.get_column("honest_upper")
        assert np.isfinite(lower[2:]).all()
        assert not ((means / spec.scale < lower - 0.01) | (means / spec.scale > upper + 0.01)).any()


def test_bounds_allow_for_the_light_liars_of_each_lane():
    submissions, spec = create_submissions([(20, 10), (20, 0)]), create_spec("protected")
    for submission in submissions[FULL_COUNT:]:
        submission.costs[0] = spec.maximums[0]
    honest_mean = np.mean([item.costs[0] for item in submissions[:FULL_COUNT]]) / spec.scale
    lanes, trusting_lanes = (
        create_topic(liar_bound=bound).run_session(spec, submissions).lanes for bound in (LIAR_BOUND, 0)
    )
    assert lanes[0].honest_lower <= min(honest_mean, 0.8 * trusting_lanes[0].honest_lower)
    assert lanes[0].liar_bound > trusting_lanes[0].liar_bound
    assert lanes[1] == trusting_lanes[1]


@pytest.mark.parametrize(
    ("counts", "full_counts", "is_exposing"),
    [
        ([30, 30, 30], [9, 9, 9], False),
        ([41, 30, 30], [10, 9, 9], True),
        ([30, 30, 30], [10, 9, 9], True),
        ([35, 30, 30], [14, 9, 9], False),
        ([45, 30, 30], [9, 9, 9], False),
    ],
)
def test_light_liars_cannot_release_an_exposing_coupling(counts, full_counts, is_exposing):
    first, second, third = MARKET.get_spec_document("freight", "1")["lanes"][:3]
    coupling = {"lane": third["lane"], "terms": {first["lane"]: 1, second["lane"]: 1}}
    spec = create_spec("exact", objective={"type": "quadratic", "couplings": [coupling]})
    lanes = find_exposing_couplings(spec, np.array(counts), 5, np.array(full_counts), LIAR_BOUND)
    assert lanes == [2] * is_exposing
