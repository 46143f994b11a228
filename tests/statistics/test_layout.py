import hashlib
from fractions import Fraction

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import combine_vectors
from peermean.statistics.layout import BLINDING_GROUP, build_layout
from peermean.statistics.spec import STATISTIC_NAMES, Objective, decode_spec
from peermean.statistics.submission import create_extreme_submission
from peermean.testing.freight import generate_market
from tests.statistics.support import (
    aggregate_submissions,
    compute_vector,
    create_spec,
    create_submissions,
    generate_costs,
    get_column,
    open_groups,
)


def generate_ranges(generator, lane_count):
    """Return ranges in fixed-point units with any width from 0 to 43 bits, of either sign."""
    widths = generator.integers(0, 1 << generator.integers(0, 44, lane_count), endpoint=True)
    minimums = generator.integers(-1000, 1000, lane_count) << generator.integers(0, 30, lane_count)
    return list(zip(minimums.tolist(), (minimums + widths).tolist(), strict=True))


def test_result_json_has_the_documented_fields():
    spec = create_spec([(400, 6000)] * 2)
    present = [[True, index < 4] for index in range(5)]
    submissions = create_submissions([[cost * 100_000] * 2 for cost in range(1, 6)], present=present)
    assert msgspec.to_builtins(aggregate_submissions(spec, submissions).decode_lanes(2)) == [
        {"lane": "L0", "count": 5, "mean": 3000, "influence": 750, "lower": 1000, "upper": 14_200 / 3}
        | {"margin": 0, "liar_bound": 2000, "withheld_reason": None},
        {"lane": "L1", "count": 4, "mean": None, "influence": None, "lower": None, "upper": None}
        | {"margin": None, "liar_bound": None, "withheld_reason": "too_few_contributors"},
    ]


@pytest.mark.parametrize("seed", range(40))
def test_means_are_exact_for_any_ranges(seed):
    generator = np.random.default_rng(seed)
    lane_count, max_volume = int(generator.integers(1, 12)), int(10 ** generator.uniform(0, 7))
    spec = create_spec(
        generate_ranges(generator, lane_count),
        decimals=0,
        statistics=("mean", "weighted_mean"),
        max_volume=max_volume,
    )
    costs = generator.integers(spec.minimums, spec.maximums, (9, lane_count), endpoint=True)
    volumes = generator.integers(1, max_volume, costs.shape, endpoint=True)
    present = generator.random(costs.shape) < 0.7
    member_count = int(generator.choice([9, 37, 1000, 1263, 4000, 100_000]))
    result = aggregate_submissions(spec, create_submissions(costs, volumes, present), member_count)
    assert result.opened_groups.tolist() == (present.sum(axis=0) >= 5).tolist()
    for index, lane in enumerate(result.decode_lanes()):
        lane_costs, lane_volumes = (table[present[:, index], index].tolist() for table in (costs, volumes))
        assert lane.count == len(lane_costs)
        if lane.count < 5:
            assert (lane.mean, lane.weighted_mean) == (None, None)
            continue
        assert lane.mean == sum(lane_costs) / lane.count
        expected = Fraction(sum(map(int.__mul__, lane_costs, lane_volumes)), sum(lane_volumes))
        assert lane.weighted_mean == pytest.approx(float(expected), rel=1e-13)


def test_means_are_correctly_rounded():
    costs = generate_costs(np.random.default_rng(1), 7, 300)
    lanes = aggregate_submissions(create_spec([(400, 6000)] * 300), create_submissions(costs)).decode_lanes()
    assert [lane.mean for lane in lanes] == [
        float(Fraction(total, 700)) for total in costs.sum(axis=0).tolist()
    ]


@pytest.mark.parametrize("member_count", [9, 210, 211, 1000, 1261, 1262, 4000, 44_868, 44_869, 100_000])
@pytest.mark.parametrize("objective", [Objective("quadratic"), Objective("curve", max_slope=3)])
def test_no_sum_wraps_when_every_member_claims_the_maximum(member_count, objective):
    ranges = [
        *generate_ranges(np.random.default_rng(member_count), 30),
        (0, 2_013_265_920 // member_count + 1),
    ]
    spec = create_spec(ranges, decimals=0, statistics=STATISTIC_NAMES, max_volume=9999, objective=objective)
    layout = build_layout(spec, member_count, 5)
    vector = compute_vector(layout, create_extreme_submission(spec))
    assert int(vector.max()) * member_count < 2_013_265_921
    lanes = open_groups(layout, combine_vectors([member_count], [vector])).decode_lanes()
    assert {lane.count for lane in lanes} == {member_count}
    for field in ("mean", "weighted_mean", "price", "median_upper"):
        assert get_column(lanes, field) == pytest.approx(spec.maximums, rel=1e-12, abs=1e-6)


@pytest.mark.parametrize("lane_count", [1, 2, 3, 7, 64])
@pytest.mark.parametrize("member_count", [9, 1000, 100_000])
def test_public_positions_depend_only_on_presence(lane_count, member_count):
    generator = np.random.default_rng(lane_count)
    objective = Objective("quadratic", below_cost_penalty=2)
    spec = create_spec(
        generate_ranges(generator, lane_count),
        decimals=0,
        statistics=("mean", "median"),
        max_volume=9,
        objective=objective,
    )
    layout = build_layout(spec, member_count, 5)
    assert np.flatnonzero(layout.position_groups == BLINDING_GROUP).tolist() == list(
        layout.circuit.blinding_positions
    )
    assert set(layout.position_groups[layout.position_groups >= 0]) == set(range(layout.group_count))
    for index in range(lane_count):
        costs = np.where(np.arange(lane_count) == index, [spec.minimums, spec.maximums], spec.minimums)
        first, second = (compute_vector(layout, item) for item in create_submissions(costs, costs % 9 + 1))
        changed_groups = layout.position_groups[first != second]
        assert np.all(changed_groups >= 0)
        assert np.all(changed_groups % lane_count == index)


def test_a_freight_catalog_takes_less_than_1_4_elements_per_lane():
    market = generate_market(1000, 2000, seed=1)
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("topic", "period")))
    wide_lane_count = np.count_nonzero(spec.maximums - spec.minimums > 2_013_265)
    assert build_layout(spec, 1000, 5).length == 2000 + wide_lane_count + 667 + 16 < 2800


def test_no_input_is_the_empty_circuits_witness():
    layout = build_layout(create_spec([(0, 9)] * 3), 9, 5)
    output = layout.circuit.empty_circuit.compute_output(layout.build_witness(None, bytes(32)))
    assert output.tolist() == [0] * layout.length
    result = open_groups(layout, output)
    assert (result.stage_count, [lane.mean for lane in result.decode_lanes()]) == (0, [None] * 3)


@pytest.mark.parametrize("noise", [0, 0.1])
@pytest.mark.parametrize("liar_count", [0, 1, 3])
def test_bounds_contain_the_honest_means(noise, liar_count):
    generator = np.random.default_rng(liar_count)
    spec = create_spec([(-20, 60)] * 200, statistics=("mean", "weighted_mean"), max_volume=4, noise=noise)
    costs = generator.choice([-2000, 6000, 1234], (12, 200))
    volumes = generator.integers(1, 4, costs.shape, endpoint=True)
    lanes = aggregate_submissions(spec, create_submissions(costs, volumes)).decode_lanes(liar_count)
    for prefix, weights in (("", None), ("weighted_mean_", volumes[liar_count:])):
        expected = np.average(costs[liar_count:], axis=0, weights=weights) / 100
        assert np.all(get_column(lanes, f"{prefix}lower") <= expected + 1e-9)
        assert np.all(get_column(lanes, f"{prefix}upper") >= expected - 1e-9)
    errors = np.abs(get_column(lanes, "mean") - costs[1:].mean(axis=0) / 100)
    assert np.all(errors <= get_column(lanes, "influence") + 1e-9)


def test_noise_is_uniform_bounded_and_not_clipped_at_the_ends_of_the_range():
    spec = create_spec([(0, 100)] * 3000, decimals=0, noise=0.02)
    result = aggregate_submissions(spec, [create_extreme_submission(spec)], threshold=1)
    values, counts = np.unique(get_column(result.decode_lanes(), "mean"), return_counts=True)
    assert values.tolist() == [98, 99, 100, 101, 102]
    assert counts.min() > 520


def test_results_are_bit_identical_on_every_machine():
    """The inputs use no random generator, so only a change to the arithmetic can change the digest."""
    objective = Objective("quadratic", below_cost_penalty=3)
    spec = create_spec(
        [(400 - 90 * index, 6000 + index) for index in range(9)],
        statistics=("mean", "trimmed_mean", "quartiles"),
        max_volume=97,
        objective=objective,
        noise=0.01,
    )
    costs = 100_000 + np.arange(17 * 9).reshape(17, 9) ** 3 % 150_001
    lanes = aggregate_submissions(spec, create_submissions(costs, costs % 97 + 1)).decode_lanes()
    assert hashlib.sha256(msgspec.json.encode(lanes)).hexdigest()[:16] == "e1faff0ea7874c4a"
    version4_lanes = [msgspec.structs.replace(lane, price_margin=msgspec.UNSET) for lane in lanes]
    assert hashlib.sha256(msgspec.json.encode(version4_lanes)).hexdigest()[:16] == "c8a5bb67abf23fba"
