"""The histogram alternative to the bands, and with it the product's thermometer code."""

import itertools
from functools import partial

import numpy as np
import pytest

from benchmarks.alternatives.histogram_means.__main__ import ComparedTopic, claim_costs
from benchmarks.alternatives.histogram_means.layout import VARIANTS
from benchmarks.alternatives.histogram_means.vector import HistogramVector
from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.field import MODULUS, sum_vectors
from tests.statistics.markets import compute_errors, generate_table


def build_witness(vector, is_present, knot_indexes):
    witness = Witness(())
    witness.blocks = vector.build_witness_blocks(is_present, knot_indexes)
    return witness


@pytest.mark.parametrize(
    ("lane_count", "capacity", "member_count"), [(1, 9, 9), (200, 71, 1000), (301, 34, 10_000)]
)
def test_the_sum_of_the_vectors_gives_each_histogram_up_to_the_capacity(lane_count, capacity, member_count):
    knot_counts, generator = (11, 6), np.random.default_rng(0)
    vector = HistogramVector(np.arange(lane_count), knot_counts, capacity, member_count, offset=7)
    circuit = Circuit(vector.build_blocks(), vector.end)
    is_present = generator.random((capacity, lane_count)) < 0.7
    indexes = np.stack([generator.integers(0, count, is_present.shape) for count in knot_counts], axis=1)
    is_present[:, 0], indexes[:, :, 0] = True, (10, 5)  # Every digit of the first lane is at its maximum.
    witnesses = [build_witness(vector, *item) for item in zip(is_present, indexes, strict=True)]
    assert all(map(circuit.is_satisfied, witnesses))
    total = sum_vectors(map(circuit.compute_output, witnesses))
    assert len(vector.list_position_groups()) == vector.end - 7
    np.testing.assert_array_equal(vector.read_counts(total), is_present.sum(axis=0))
    for index, histogram in enumerate(vector.read_histograms(total)):
        expected = [((indexes[:, index] == knot) & is_present).sum(0) for knot in range(knot_counts[index])]
        np.testing.assert_array_equal(histogram, expected)


def test_only_one_knot_or_absence_satisfies_the_circuit():
    vector = HistogramVector(np.arange(1), (4,), 9, 9, offset=0)
    circuit, accepted_rows = Circuit(vector.build_blocks(), vector.end), []
    for rows in itertools.product((0, 1, 2, MODULUS - 1), repeat=4):
        witness = circuit.create_witness()
        witness.blocks[0][:, 0] = rows
        if circuit.is_satisfied(witness):
            accepted_rows.append(rows)
    assert accepted_rows == [(1,) * count + (0,) * (4 - count) for count in range(5)]


@pytest.mark.parametrize("encoding", VARIANTS)
def test_a_histogram_encloses_the_honest_mean_under_two_liars(encoding):
    table, topic = generate_table(lane_count=600), ComparedTopic(encoding=encoding)
    spec, expected = table.create_spec("median"), table.compute_statistic()
    for claim in (np.inf, 0, np.inf):
        session = topic.run_session(spec, table.create_submissions(spec), [partial(claim_costs, claim)] * 2)
        lower, upper = session.get_column("honest_lower"), session.get_column("honest_upper")
        assert np.isnan(lower).mean() < 0.02
        assert not np.any((expected < lower) | (expected > upper))
        for name in ("mean", "median"):
            assert np.median(compute_errors(session.get_column(name), table.compute_statistic(name))) < 7
