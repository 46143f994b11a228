import numpy as np
import pytest

from peermean.crypto.expansions import compute_expansion_fingerprints, subtract_expansions, sum_expansions
from peermean.crypto.field import MODULUS, expand_seed, sum_vectors
from peermean.crypto.fingerprint import Challenge, evaluate_vector

SEEDS = [bytes([index]) * 32 for index in range(8)]
LENGTHS = [1, 16, 700, 20_001]


@pytest.mark.parametrize("length", LENGTHS)
def test_sums_of_expansions_equal_those_of_single_expansions(length):
    total = sum_expansions(b"".join(SEEDS), length)
    assert np.array_equal(total, sum_vectors(expand_seed(seed, length) for seed in SEEDS))
    subtract_expansions(total, b"".join(SEEDS[1:]))
    assert np.array_equal(total, expand_seed(SEEDS[0], length))


@pytest.mark.parametrize("length", LENGTHS)
def test_expansion_fingerprints_cover_each_sum_and_the_bound_expansions(length):
    seed_lists, challenge_seeds = [SEEDS[:4], SEEDS[4:]], [b"a", b"b", b"c"]
    expected = [
        [
            Challenge(challenge_seed, length, row_length=7).compute_fingerprint(
                sum_expansions(seeds[index] if index else b"".join(seeds), length)
            )
            for index, challenge_seed in enumerate(challenge_seeds)
        ]
        for seeds in seed_lists
    ]
    assert np.array_equal(compute_expansion_fingerprints(seed_lists, challenge_seeds, length), expected)
    for invalid_lists in ([SEEDS[:2]], [SEEDS[:4], SEEDS[:3]]):
        with pytest.raises(ValueError, match="equal lengths of at least 3"):
            compute_expansion_fingerprints(invalid_lists, challenge_seeds, length)


def test_largest_elements_do_not_overflow_the_accumulators():
    vector, powers = np.full(4099, MODULUS - 1, np.uint32), np.full((4, 4100), MODULUS - 1, np.uint32)
    assert evaluate_vector(vector, powers).tolist() == [len(vector)] * 4
