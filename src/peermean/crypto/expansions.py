"""Sums and fingerprints of the expansions of many seeds. No function holds more than two vectors."""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector, add_vectors, expand_seed, subtract_vectors
from peermean.crypto.fingerprint import Challenge


def add_expansions(total: FieldVector, seeds: bytes) -> None:
    for start in range(0, len(seeds), 32):
        total[:] = add_vectors(total, expand_seed(seeds[start : start + 32], len(total)))


def subtract_expansions(total: FieldVector, seeds: bytes) -> None:
    total[:] = subtract_vectors(total, sum_expansions(seeds, len(total)))


def sum_expansions(seeds: bytes, length: int) -> FieldVector:
    total = np.zeros(length, np.uint32)
    add_expansions(total, seeds)
    return total


def compute_expansion_fingerprints(
    seed_lists: Sequence[Sequence[bytes]], challenge_seeds: Sequence[bytes], length: int
) -> FieldMatrix:
    challenges = [Challenge(seed, length) for seed in challenge_seeds]
    return np.array(
        [
            [
                challenge.compute_fingerprint(sum_expansions(seeds[i] if i else b"".join(seeds), length))
                for i, challenge in enumerate(challenges)
            ]
            for seeds in seed_lists
        ]
    )
