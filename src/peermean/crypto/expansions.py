"""Sums and fingerprints of the expansions of many seeds. One buffer holds each expansion in turn."""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.batch_hashing import WordMatrix
from peermean.crypto.field import FieldMatrix, FieldVector, sample_elements
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, compute_power_tables, evaluate_vector
from peermean.crypto.modular import (
    INPUT_MATRIX,
    INTEGER,
    VECTOR,
    add_elements,
    compile_inline,
    compile_kernel,
    subtract_elements,
)
from peermean.crypto.simd import PACK_SIZE, load_pack, store_pack

_SEED_WORD_COUNT = 8


def add_expansions(total: FieldVector, seeds: bytes) -> None:
    """Add to `total`, in place, the `expand_seed` of each of the concatenated 32-byte `seeds`."""
    _accumulate_expansions(total, _decode_seeds(seeds), 1)


def subtract_expansions(total: FieldVector, seeds: bytes) -> None:
    _accumulate_expansions(total, _decode_seeds(seeds), -1)


def sum_expansions(seeds: bytes, length: int) -> FieldVector:
    total = np.zeros(length, np.uint32)
    add_expansions(total, seeds)
    return total


def compute_expansion_fingerprints(
    seed_lists: Sequence[Sequence[bytes]], challenge_seeds: Sequence[bytes], length: int
) -> FieldMatrix:
    """Return one fingerprint per list and challenge, in an array with those two axes and the coordinates.

    Challenge 0 applies to the sum of all expansions of the list, and each other one to the expansion of the
    seed with the same index. The lists have equal lengths, of at least the number of challenges.
    """
    if len(set(map(len, seed_lists))) != 1 or len(seed_lists[0]) < len(challenge_seeds):
        raise ValueError(f"seed_lists must have equal lengths of at least {len(challenge_seeds)}")
    keys = _decode_seeds(b"".join(map(b"".join, seed_lists)))
    powers = compute_power_tables(challenge_seeds, length)
    fingerprints = _fingerprint_expansions(keys, len(seed_lists[0]), powers, length)
    return fingerprints.reshape(len(seed_lists), len(challenge_seeds), FINGERPRINT_LENGTH)


def _decode_seeds(seeds: bytes) -> WordMatrix:
    return np.frombuffer(seeds, "<u4").reshape(-1, _SEED_WORD_COUNT)


@compile_inline
def _accumulate_vector(total: FieldVector, vector: FieldVector, sign: int) -> None:
    packed_length = len(total) - len(total) % PACK_SIZE
    for index in range(0, packed_length, PACK_SIZE):
        left, right = load_pack(total, index), load_pack(vector, index)
        store_pack(total, index, add_elements(left, right) if sign > 0 else subtract_elements(left, right))
    for index in range(packed_length, len(total)):
        left, right = total[index], vector[index]
        total[index] = add_elements(left, right) if sign > 0 else subtract_elements(left, right)


@compile_kernel(VECTOR, INPUT_MATRIX, INTEGER)
def _accumulate_expansions(total: FieldVector, keys: WordMatrix, sign: int) -> None:
    expansion = np.empty(len(total) + PACK_SIZE, np.uint32)
    for index in range(len(keys)):
        sample_elements(expansion, len(total), keys[index])
        _accumulate_vector(total, expansion, sign)


@compile_kernel(INPUT_MATRIX, INTEGER, INPUT_MATRIX, INTEGER)
def _fingerprint_expansions(
    keys: WordMatrix, list_length: int, powers: FieldMatrix, length: int
) -> FieldMatrix:
    list_count, challenge_count = len(keys) // list_length, len(powers) // FINGERPRINT_LENGTH
    fingerprints = np.empty((list_count * challenge_count, FINGERPRINT_LENGTH), np.uint32)
    total, expansion = np.empty(length + PACK_SIZE, np.uint32), np.empty(length + PACK_SIZE, np.uint32)
    for list_index in range(list_count):
        first_key, first_row = list_index * list_length, list_index * challenge_count
        sample_elements(total, length, keys[first_key])
        for index in range(1, list_length):
            sample_elements(expansion, length, keys[first_key + index])
            if index < challenge_count:
                table = powers[index * FINGERPRINT_LENGTH : (index + 1) * FINGERPRINT_LENGTH]
                fingerprints[first_row + index] = evaluate_vector(expansion[:length], table)
            _accumulate_vector(total[:length], expansion, 1)
        fingerprints[first_row] = evaluate_vector(total[:length], powers[:FINGERPRINT_LENGTH])
    return fingerprints
