import numpy as np
import pytest

from peermean.crypto.field import expand_seed
from peermean.crypto.fingerprint import Challenge, compute_paired_fingerprints

SEEDS = [bytes([index]) * 32 for index in range(3)]


@pytest.mark.parametrize("length", [1, 256, 700])
def test_paired_fingerprints_use_one_challenge_per_row(length):
    matrix = np.array([expand_seed(seed, length) for seed in SEEDS])
    expected = [
        Challenge(seed, length).compute_fingerprint(row) for seed, row in zip(SEEDS, matrix, strict=True)
    ]
    assert np.array_equal(compute_paired_fingerprints(SEEDS, matrix), expected)
    with pytest.raises(ValueError, match="2 seeds for 3 rows"):
        compute_paired_fingerprints(SEEDS[:2], matrix)
