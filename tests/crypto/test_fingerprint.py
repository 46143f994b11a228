import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.expansions import (
    _Expander,
    compute_expansion_fingerprints,
    expand_shared_seed,
    subtract_expansions,
    sum_expansions,
)
from peermean.crypto.field import MODULUS, sum_vectors
from peermean.crypto.fingerprint import Challenge, _evaluate_vector

SEEDS = [bytes([index]) * 32 for index in range(8)]
LENGTHS = [1, 16, 700, 20_001]


@pytest.mark.parametrize("length", LENGTHS)
def test_expansion_is_the_keystream_without_its_rejected_words(length):
    for seed in SEEDS:
        stream = AESGCM(seed).encrypt(bytes(12), bytes(8 * length + 400), None)
        words = np.frombuffer(stream, "<u4") & 0x7FFFFFFF
        assert np.array_equal(expand_shared_seed(seed, length), words[words < MODULUS][:length])


def test_stream_with_too_few_elements_is_extended():
    expander, total = _Expander(64), np.zeros(64, np.uint32)
    expander._allocate_buffers(64)
    expander.expand_seed(SEEDS[0], total, 1)
    assert len(expander._words) > 64
    assert np.array_equal(total, expand_shared_seed(SEEDS[0], 64))


@pytest.mark.parametrize("length", LENGTHS)
def test_sums_of_expansions_equal_those_of_single_expansions(length):
    total = sum_expansions(b"".join(SEEDS), length)
    assert np.array_equal(total, sum_vectors(expand_shared_seed(seed, length) for seed in SEEDS))
    subtract_expansions(total, b"".join(SEEDS[1:]))
    assert np.array_equal(total, expand_shared_seed(SEEDS[0], length))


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
    for invalid_lists in ([SEEDS[:2]], [SEEDS[:4], SEEDS[:2]]):
        with pytest.raises(ValueError, match="at least 3 seeds"):
            compute_expansion_fingerprints(invalid_lists, challenge_seeds, length)


def test_largest_elements_do_not_overflow_the_accumulators():
    vector, powers = np.full(4099, MODULUS - 1, np.uint32), np.full((4, 4100), MODULUS - 1, np.uint32)
    assert _evaluate_vector(vector, powers).tolist() == [len(vector)] * 4
