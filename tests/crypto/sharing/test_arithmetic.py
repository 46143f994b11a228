"""Shares, fingerprints and decoding agree with a reference on Python integers."""

import math
import random

import numpy as np
import pytest

from peermean.crypto.field import MODULUS, encode_vector, expand_seed, expand_seeds
from peermean.crypto.fingerprint import derive_point
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import ShareDecoder, hash_value, sum_shares
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import SEED, DealtSharing


def interpolate_integers(sources, rows, target):
    weights = [
        math.prod((target - other) * pow(source - other, -1, MODULUS) for other in sources if other != source)
        for source in sources
    ]
    return (np.array(weights, object) @ np.array(rows).astype(object) % MODULUS).tolist()


def fingerprint_integers(vector, point):
    """Apply Horner's rule modulo X^4 - 11."""
    total = [0] * 4
    for element in reversed(vector):
        product = [element] + [0] * 7
        for left, right in np.ndindex(4, 4):
            product[left + right] += total[left] * point[right]
        total = [(product[degree] + 11 * product[degree + 4]) % MODULUS for degree in range(4)]
    return total


def create_shares(generator, row_count, column_count=9):
    basis = expand_seeds([generator.randbytes(32) for _ in range(16 + row_count)], column_count)
    points = [*list_secret_points(row_count), *range(16)]
    return basis[:row_count].T.ravel().tolist(), interpolate_rows(points, basis, range(64))


@pytest.mark.parametrize("column_count", [1, 15, 16, 17, 100])
@pytest.mark.parametrize("source_count", [17, 20, 64])
def test_interpolation_matches_reference(source_count, column_count):
    generator = random.Random(source_count * column_count)
    sources, targets = generator.sample(range(-4, 64), source_count), generator.sample(range(-4, 64), 30)
    seeds = [generator.randbytes(32) for _ in sources]
    values = expand_seeds(seeds, column_count)
    assert values.tolist() == [expand_seed(seed, column_count).tolist() for seed in seeds]
    values[:, 1::7] = MODULUS - 1
    expected = [interpolate_integers(sources, values, target) for target in targets]
    assert interpolate_rows(sources, values, targets).tolist() == expected
    total = (values[:9].sum(0, np.int64) - values[9:].sum(0, np.int64)) % MODULUS
    assert sum_shares(list(values[:9]), list(values[9:])).tolist() == total.tolist()


@pytest.mark.parametrize("role", [Role.MASK, Role.UNPACKED_LANE_MASK])
def test_shares_and_fingerprint_match_reference(role):
    dealt = DealtSharing(role=role)
    indexes = dealt.shard.draw_indexes(dealt.context.basis_size)
    for session_index, expected in enumerate((dealt.vector[:8], dealt.vector[8:20])):
        parts = [dealt.accept_share(index)[session_index] for index in indexes]
        rows = [interpolate_integers(indexes, parts, -1 - row) for row in range(dealt.context.row_count)]
        assert np.transpose(rows).ravel().tolist() == expected.tolist()
    point = derive_point(dealt.statement.challenge_seed).tolist()
    fingerprint = dealt.verify_evidence(dealt.collect_evidence()).fingerprint
    assert fingerprint.tolist() == fingerprint_integers(dealt.vector.tolist(), point)


@pytest.mark.parametrize("row_count", [1, 4])
@pytest.mark.parametrize("fault", ["one element", "second polynomial"])
def test_decoder_finishes_at_the_36th_correct_share(row_count, fault):
    """The second polynomial also passes through the most correct shares possible."""
    for seed in range(170):
        generator = random.Random(seed)
        expected, shares = create_shares(generator, row_count)
        order = generator.sample(range(64), 64)
        false_indexes = generator.sample(order[:36], seed % 17)
        correct_indexes = [index for index in order if index not in false_indexes]
        errors = np.eye(9, dtype=np.uint32)[[generator.randrange(9) for _ in range(64)]]
        if fault == "second polynomial":
            basis = np.eye(16 + row_count, 1, dtype=np.uint32)
            errors = interpolate_rows([-1, *correct_indexes[: 15 + row_count]], basis, range(64))
        shares[false_indexes] = (shares + errors)[false_indexes] % MODULUS
        decoder = ShareDecoder(len(expected), row_count, generator.randbytes(32))
        results = [decoder.add_share(index, encode_vector(shares[index])) for index in order]
        assert sum(result is None for result in results) == 35 + len(false_indexes)
        assert results[-1].tolist() == expected
        assert decoder.false_indexes == sorted(false_indexes)


def test_decoder_counts_neither_repeated_nor_malformed_shares():
    expected, shares = create_shares(random.Random(1), 4)
    decoder, last_share = ShareDecoder(len(expected), 4, SEED), encode_vector(shares[35])
    for index in [*range(35), *range(35)]:
        assert decoder.add_share(index, encode_vector(shares[index])) is None
    for index, data in ((-1, last_share), (64, last_share), (35, last_share[4:]), (35, b"\xff" * 36)):
        with pytest.raises(ProtocolViolationError):
            decoder.add_share(index, data)
    assert decoder.add_share(35, last_share).tolist() == expected


def test_decoder_returns_nothing_for_35_correct_shares_of_64():
    generator = random.Random(2)
    (expected, shares), (_, others) = create_shares(generator, 4), create_shares(generator, 4)
    decoder = ShareDecoder(len(expected), 4, SEED)
    for index, share in enumerate([*shares[:35], *others[35:]]):
        assert decoder.add_share(index, encode_vector(share)) is None


@pytest.mark.parametrize("row_count", [1, 4])
def test_digests_confirm_the_basis_shares(row_count):
    expected, shares = create_shares(random.Random(3), row_count)
    decoder = ShareDecoder(len(expected), row_count, SEED)
    assert decoder.add_digest(63, bytes(32)) is None
    for index in range(decoder.basis_size):
        assert decoder.add_share(index, encode_vector(shares[index])) is None
    for index in [*range(35), 63]:  # Each index counts once.
        assert decoder.add_digest(index, hash_value(encode_vector(shares[index]))) is None
    assert not decoder.is_disputed
    assert decoder.add_digest(35, hash_value(encode_vector(shares[35]))).tolist() == expected
    assert decoder.false_indexes == [63]


@pytest.mark.parametrize("row_count", [1, 4])
def test_sixteen_colluders_cannot_confirm_a_second_polynomial_with_digests(row_count):
    """It agrees with as many honest shares as any other polynomial can."""
    expected, shares = create_shares(random.Random(4), row_count)
    decoder, honest_indexes = ShareDecoder(len(expected), row_count, SEED), range(16, 31 + row_count)
    errors = interpolate_rows([-1, *honest_indexes], np.eye(16 + row_count, 1, dtype=np.uint32), range(64))
    shares[:16] = (shares + errors)[:16] % MODULUS
    for index in [0, *honest_indexes]:
        assert decoder.add_share(index, encode_vector(shares[index])) is None
    for index in range(64):
        assert decoder.add_digest(index, hash_value(encode_vector(shares[index]))) is None
    assert decoder.is_disputed
    results = [decoder.add_share(index, encode_vector(shares[index])) for index in range(62, 64)]
    assert results[-1].tolist() == expected
    assert 0 in decoder.false_indexes
    assert max(decoder.false_indexes) < 16
