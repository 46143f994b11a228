"""The histogram gadget: its proof, its packing, its figures, and the machine-independent exp and log."""

import itertools
from hashlib import sha256

import numpy as np
import pytest

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.field import MODULUS, sum_vectors
from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.histogram.thresholds import round_to_knots
from peermean.statistics.histogram.vector import HistogramVector


def build_witness(vector, is_present, knot_indexes):
    witness = Witness(())
    witness.blocks = vector.build_witness_blocks(is_present, knot_indexes)
    return witness


def test_exponentials_and_logarithms_are_accurate_monotonic_and_inverse():
    exponents = np.sort(np.random.default_rng(0).uniform(-40, 40, 100_000))
    powers = compute_exponentials(exponents)
    np.testing.assert_allclose(powers, np.exp(exponents), rtol=6e-8)
    np.testing.assert_allclose(compute_logarithms(powers), exponents, rtol=0, atol=1e-13)
    assert np.all(np.diff(powers) >= 0)
    assert (compute_exponentials(0.0), compute_logarithms(1.0)) == (1, 0)


def test_exponentials_and_logarithms_have_the_same_bits_on_every_machine():
    values = np.arange(1, 5000) / 137
    results = np.concatenate([compute_exponentials(values - 18), compute_logarithms(values)])
    assert sha256(results.astype("<f8").tobytes()).hexdigest()[:16] == "6e153d62baa6923c"


@pytest.mark.parametrize("value", [0, -1, np.nan, np.inf])
def test_a_value_without_a_logarithm_is_refused(value):
    with pytest.raises(ValueError, match="positive and finite"):
        compute_logarithms(np.array([1, value]))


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


def test_rounding_chooses_an_adjacent_knot_without_bias():
    knots, fractions = np.array([1.0, 2, 4, 8]), (np.arange(1000) + 0.5) / 1000
    for value, expected_indexes in ((0.5, {0}), (2, {1}), (2.5, {1, 2}), (7, {2, 3}), (9, {3})):
        indexes = round_to_knots(knots[:, np.newaxis], np.full(1000, value), fractions)
        assert set(indexes) == expected_indexes
        assert knots[indexes].mean() == pytest.approx(np.clip(value, 1, 8))


def test_quantiles_spread_members_over_their_cells_and_halve_a_gap():
    locations = np.tile(np.arange(5.0)[:, np.newaxis], 2)
    distribution = Distribution(locations, np.array([[0.0, 1, 3, 0, 0], [0, 2, 0, 0, 2]]).T)
    np.testing.assert_allclose(distribution.compute_average(locations), [1.75, 2.5])
    np.testing.assert_allclose(distribution.compute_quantile(0.5), [1.5 + 1 / 3, 2.5])
    np.testing.assert_allclose(distribution.compute_share_below(distribution.compute_quantile(0.8)), 0.8)
