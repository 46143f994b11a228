"""The statement of a protected session: which inputs can be proved, and that their sums are readable."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from peermean.crypto.circuit import Circuit
from peermean.crypto.field import MODULUS, combine_vectors
from peermean.statistics.plan import PassTotals
from peermean.statistics.protected.bands import MIN_MAGNITUDE
from peermean.statistics.protected.knots import LaneClass, LaneFormat
from peermean.statistics.protected.packing import ClassVector
from peermean.statistics.protected.sums import ClassSums
from peermean.statistics.spec import STATISTIC_NAMES, Objective
from peermean.testing.levels import estimate_levels, is_publishable
from peermean.testing.topic import Topic, open_groups
from tests.statistics.liars import Liar
from tests.statistics.markets import generate_table
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_forgeries import is_verified

ALL_FIELDS = {"statistics": STATISTIC_NAMES, "max_volume": 99, "objective": Objective("curve", max_slope=99)}


def create_plan(member_count, lane_count, has_history, carrier_count=9, **fields):
    spec, topic = create_spec([(400, 6000)] * lane_count, mode="protected", **fields), Topic(member_count)
    if has_history:
        shape = carrier_count, lane_count
        topic.run_session(spec, create_submissions(np.full(shape, 190_000), np.full(shape, 5)))
    return topic.create_plan(spec)


@pytest.mark.parametrize(
    ("steps", "core", "is_folded"),
    [
        ((1, 1, 7, 3, 1), range(2, 3), False),
        ((1, 3, 3, 1), range(1, 3), False),
        ((1,) * 6, range(0), False),
        ((1, 1, 15, 1, 1), range(2, 3), True),
        ((1,) * 7, range(0), True),
    ],
)
def test_only_one_level_of_a_counted_member_satisfies_the_constraints(steps, core, is_folded):
    lane_format = LaneFormat(steps, core, 48, (), is_folded)
    lane_class = LaneClass(lane_format, np.arange(1), None, None, np.full(1, MIN_MAGNITUDE))
    vector = ClassVector(lane_class, 48, 0)
    circuit = Circuit(vector.build_blocks(), vector.end)
    witness, inputs = circuit.create_witness(), []
    for bits in itertools.product((0, 1), repeat=len(witness.blocks[0])):
        witness.blocks[0][:, 0] = bits
        if circuit.is_satisfied(witness):
            output = circuit.compute_output(witness)
            fields, is_valid = vector.read_fields(output)
            level = (ClassSums.from_fields(lane_class, fields, is_valid).segments * lane_class.steps).sum()
            (count,), (counter,) = fields["count", 0], vector.read_public_counts(output)
            inputs.append((count, round(level) if count else output.any(), counter))
    counts_all = is_folded or not core
    expected = [(1, level, counts_all or 0 < level < sum(steps)) for level in range(sum(steps) + 1)]
    assert sorted(inputs) == [(0, 0, 0), *expected]


@pytest.mark.parametrize("has_history", [False, True])
def test_no_digit_can_be_forged_or_set_without_the_count(has_history):
    layout = create_plan(1000, 3, has_history, **ALL_FIELDS).layout
    derived_rows = layout.circuit.blocks[0].derived_variables
    assert is_verified(layout.circuit, layout.create_extreme_witness())
    for witness, forged_digit in ((layout.create_extreme_witness(), 2), (layout.circuit.create_witness(), 1)):
        for index, row in enumerate(witness.blocks[0]):
            digit, row[0] = row[0], forged_digit
            assert layout.circuit.is_satisfied(witness) == (index in derived_rows)
            row[0] = digit
    witness.blocks[0][1, 0] = 1
    assert not is_verified(layout.circuit, witness)


@pytest.mark.parametrize("member_count", [9, 106, 107, 1000, 1402, 100_000])
@pytest.mark.parametrize(("lane_count", "has_history"), [(3, False), (130, True), (600, True)])
def test_no_sum_wraps_when_every_member_has_the_same_input(member_count, lane_count, has_history):
    fields = {"statistics": ("weighted_mean",), "max_volume": 99}
    layout = create_plan(member_count, lane_count, has_history, min(member_count, 106), **fields).layout
    for cost in (0, 150_000, 270_000, 330_000, 10**6):
        levels = layout.create_levels(cost)
        total = combine_vectors([member_count], [layout.circuit.compute_output(layout.encode_levels(levels))])
        expected = layout.describe_levels(levels, None).costs
        for item in layout.open_classes(total, np.ones(lane_count, bool)):
            assert set(item.counts) == set(item.sums.weights["volume"][:, 0].flat) == {member_count}
            assert item.sums.plain_means == pytest.approx(expected[item.lanes])
            assert item.sums.weighted_means == pytest.approx(expected[item.lanes])


def test_a_lane_with_more_contributors_than_its_capacity_is_withheld_once():
    table, topic = generate_table(), Topic()
    spec = table.create_spec()
    topic.run_session(spec, table.create_submissions(spec))
    first, second = (topic.run_session(spec, table.create_submissions(spec) * 7) for _ in range(2))
    reasons = {(lane.count > 106, lane.withheld_reason) for lane in first.lanes}
    assert reasons == {(False, None), (True, "too_many_contributors")}
    assert {lane.withheld_reason for lane in second.lanes} == {None}


def test_the_capacity_allows_for_members_that_were_absent():
    table, topic = generate_table(), Topic(210)
    spec = table.create_spec()
    topic.run_session(spec, table.create_submissions(spec) + [None] * 180)
    lanes = topic.run_session(spec, table.create_submissions(spec) * 7).lanes
    assert {lane.withheld_reason for lane in lanes} == {None}


@pytest.mark.parametrize(("lane_count", "has_history"), [(200, False), (200, True), (600, True)])
def test_totals_that_no_inputs_give_are_withheld(lane_count, has_history):
    plan = create_plan(1000, lane_count, has_history)
    layout = plan.layout
    total = combine_vectors([9], [layout.circuit.compute_output(Liar(1)(layout))])
    totals = PassTotals(total, np.ones(lane_count, bool))
    assert {lane.withheld_reason for lane in plan.decode_lanes(totals, 2)} == {None}
    random_total = np.random.default_rng(0).integers(0, MODULUS, layout.length, np.uint32)
    totals = replace(totals, total=np.where(layout.position_groups >= 0, random_total, total))
    assert np.mean([lane.withheld_reason == "invalid_totals" for lane in plan.decode_lanes(totals, 2)]) > 0.99


@pytest.mark.parametrize("member_count", [60, 106, 107, 1000, 1261, 1262, 16_384])
@pytest.mark.parametrize("fields", [{}, {"statistics": ("weighted_mean",), "max_volume": 99}])
@pytest.mark.parametrize("carrier_count", [0, 24, 100])
def test_any_mix_of_inputs_on_a_folded_lane_is_decoded_within_its_bounds_or_withheld(
    member_count, fields, carrier_count
):
    generator, lane_count = np.random.default_rng(member_count), 1000
    plan = create_plan(
        member_count, lane_count, carrier_count > 0, min(carrier_count, member_count), **fields
    )
    layout = plan.layout
    (levels,), lane_class = layout.create_levels(0), layout.encodings[0].lane_class
    level_count, capacity = sum(lane_class.format.steps) + 1, 106 if carrier_count == 24 else member_count
    counts = np.minimum(np.rint((2 * member_count) ** generator.random(lane_count)), member_count).astype(int)
    # Most members of a lane share a few of its levels.
    histograms = generator.multinomial(
        counts, generator.dirichlet(np.full(level_count, 1.5 / level_count), lane_count)
    ).T
    total = np.zeros(layout.length, np.int64)
    for level, level_counts in enumerate(histograms):
        uniform = replace(levels, costs=np.full(lane_count, level))
        for bit in range(member_count.bit_length()):
            witness = layout.encode_levels([replace(uniform, is_counted=level_counts >> bit & 1 == 1)])
            total += layout.circuit.compute_output(witness).astype(np.int64) << bit
    totals, _ = open_groups(layout, (total % MODULUS).astype(np.uint32))
    lanes = [np.repeat(np.arange(level_count), histogram).tolist() for histogram in histograms.T]
    estimated = np.column_stack(
        [np.bincount(estimate_levels(lane_class.format, lane), minlength=level_count) for lane in lanes]
    )
    expected_reasons = np.select(
        [counts < 5, counts > capacity, [not is_publishable(lane_class.format, lane, 5) for lane in lanes]],
        [
            "contributors_lost" if carrier_count else "too_few_contributors",
            "too_many_contributors",
            "outside_band",
        ],
        None,
    )
    assert len(set(expected_reasons)) == 3 + (member_count > capacity)
    reasons = [lane.withheld_reason for lane in plan.decode_lanes(totals, 2)]
    assert ("coarse_grid" in reasons) == (carrier_count == 0)  # Too many members have cancelled.
    assert [
        "outside_band" if item == "coarse_grid" else item for item in reasons
    ] == expected_reasons.tolist()
    (item,) = layout.open_classes(totals.total, totals.opened_groups)
    assert np.array_equal(item.counts, counts)
    shares, sums = lane_class.compute_shares(np.arange(level_count)), item.sums
    (lower, upper), segments = sums.segment_bounds, shares @ histograms
    is_published = item.is_published
    assert (histograms[[0, -1]] <= np.maximum(0.6 * counts, 14))[:, is_published].all()
    assert np.allclose(sums.segments[:, is_published], (shares @ estimated)[:, is_published])
    assert ((lower <= segments + 1e-6) & (segments <= upper + 1e-6))[:, is_published].all()
    lowest, highest = (lane_class.integrate_shares(shares[:, list(map(end, lanes))]) for end in (min, max))
    assert ((lowest - 1e-6 <= sums.means) & (sums.means <= highest + 1e-6))[is_published].all()
    if carrier_count:
        assert sums.weighted_means[is_published] == pytest.approx(sums.means[is_published])
