"""A histogram's rounding and figures, and the machine-independent exp and log."""

from hashlib import sha256

import numpy as np
import pytest

from peermean.statistics.histogram.distribution import Distribution
from peermean.statistics.histogram.geometric import compute_exponentials, compute_logarithms
from peermean.statistics.histogram.thresholds import round_to_knots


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
