"""The numba kernels against plain references on Python integers."""

import hashlib

import numpy as np
import pytest
from blake3 import blake3

from peermean.crypto import extension, field, merkle, polynomials
from peermean.crypto.batch_hashing import hash_rows
from peermean.crypto.field import MODULUS
from peermean.crypto.fingerprint import Challenge, derive_point

SEED = bytes(range(32))


def draw_elements(seed, *shape):
    """Return random elements, half of them from the ends of the range."""
    generator = np.random.default_rng(seed)
    extremes = generator.choice([0, 1, MODULUS - 2, MODULUS - 1], shape)
    return np.where(generator.random(shape) < 0.5, extremes, generator.integers(0, MODULUS, shape)).astype(
        np.uint32
    )


def assert_congruent(actual, expected):
    assert actual.dtype == np.uint32
    assert actual.tolist() == (np.array(expected, object) % MODULUS).tolist()


def multiply_reference(left, right):
    product = np.convolve(np.array(left).astype(object), np.array(right).astype(object))
    return (product[:4] + 11 * np.append(product[4:], [0])) % MODULUS


def evaluate_reference(coefficients, indexes):
    points = polynomials.get_points(int(max(indexes)) + 1)[indexes].astype(object)[:, np.newaxis]
    values = 0
    for row in coefficients[::-1].astype(object):
        values = (values * points + row) % MODULUS
    return values


@pytest.mark.parametrize("length", [1, 15, 16, 17, 333])
def test_vector_arithmetic_matches_reference(length):
    left, right, third = vectors = draw_elements(length, 3, length)
    a, b, c = vectors.astype(object)
    assert_congruent(field.add_vectors(left, right), a + b)
    assert_congruent(field.subtract_vectors(left, right), a - b)
    assert_congruent(field.multiply_vectors(left, right), a * b)
    assert_congruent(field.sum_vectors(iter(vectors)), a + b + c)
    assert_congruent(field.combine_vectors([-1, 2**70, 0], [left, right, third]), 2**70 * b - a)


@pytest.mark.parametrize("length", [1, 67, 5000])
def test_matrix_products_match_reference(length):
    left, right = draw_elements(1, 3, length), draw_elements(2, 19, length)
    left[0] = right[0] = MODULUS - 1
    expected = left.astype(object) @ right.T.astype(object)
    assert_congruent(field.compute_inner_products(left, right), expected)
    assert_congruent(field.multiply_matrices(left, right.T), expected)


def test_mismatched_shapes_are_rejected():
    short, long = draw_elements(0, 2, 3), draw_elements(0, 2, 4)
    with pytest.raises(ValueError, match="shape"):
        field.sum_vectors([short, long])
    with pytest.raises(ValueError, match="row lengths differ"):
        field.compute_inner_products(short, long)
    with pytest.raises(ValueError, match="3 columns"):
        field.multiply_matrices(short, long)
    with pytest.raises(ValueError, match="length 4"):
        Challenge(SEED, 4).compute_fingerprints(short)


@pytest.mark.parametrize("length", [0, 1, 4, 1000])
def test_expand_seed_is_rejection_sampling(length):
    for seed_byte in range(200):
        seed = bytes([seed_byte]) * 32
        words = np.frombuffer(blake3(b"peermean/expand-seed", key=seed).digest(8000), "<u4") % 2**31
        assert np.array_equal(field.expand_seed(seed, length), words[words < MODULUS][:length])


def test_decode_vector_is_strict():
    data = field.encode_vector(np.array([1, MODULUS - 1], np.uint32))
    assert data.hex() == "0100000000000078"
    assert field.decode_vector(data, 2).tolist() == [1, MODULUS - 1]
    with pytest.raises(ValueError, match="8 bytes"):
        field.decode_vector(data, 3)
    with pytest.raises(ValueError, match="modulus"):
        field.decode_vector(MODULUS.to_bytes(4, "little"), 1)


def test_extension_polynomial_is_irreducible():
    # X^4 - a is irreducible if a is not a square and the field's order is 1 modulo 4.
    assert (pow(11, (MODULUS - 1) // 2, MODULUS), MODULUS % 4) == (MODULUS - 1, 1)


def test_extension_arithmetic_matches_reference():
    base, left, right = field.expand_seed(SEED, 4), draw_elements(1, 4, 37), draw_elements(2, 4, 37)
    powers = [[1, 0, 0, 0]]
    for _ in range(99):
        powers.append(multiply_reference(powers[-1], base))
    assert_congruent(extension.compute_extension_powers(base, 100).T, powers)
    exponents = np.array([99, 0, 64, 1], np.uint32)
    assert_congruent(extension.raise_extension_element(base, exponents).T, [powers[i] for i in exponents])
    assert_congruent(
        extension.scale_extension_vector(left, base).T, [multiply_reference(x, base) for x in left.T]
    )
    assert_congruent(
        extension.compute_extension_inner_product(left, right), sum(map(multiply_reference, left.T, right.T))
    )


@pytest.mark.parametrize(("length", "row_length"), [(1, 256), (256, 256), (257, 256), (700, 256), (700, 7)])
def test_fingerprint_is_polynomial_evaluation(length, row_length):
    matrix, point = draw_elements(length, 2, length), derive_point(SEED)
    for vector, actual in zip(
        matrix, Challenge(SEED, length, row_length).compute_fingerprints(matrix), strict=True
    ):
        expected = np.zeros(4, object)
        for element in vector[::-1].tolist():
            expected = multiply_reference(expected, point)
            expected[0] += element
        assert_congruent(actual, expected)


@pytest.mark.parametrize(("coefficient_count", "width"), [(5, 1), (64, 4), (150, 37)])
def test_transforms_match_horner_evaluation(coefficient_count, width):
    coefficients = draw_elements(width, coefficient_count, width)
    expected = evaluate_reference(coefficients, np.arange(256, 512))
    values = polynomials.evaluate_polynomials(coefficients, 256, 256, 64)
    assert_congruent(values, expected)
    interpolated = polynomials.interpolate_polynomials(values, 256)
    assert np.array_equal(interpolated, np.pad(coefficients, ((0, 256 - coefficient_count), (0, 0))))
    samples = 16 * np.arange(13) + np.random.default_rng(0).integers(0, 16, 13)
    assert_congruent(polynomials.evaluate_samples(coefficients, 256 + samples, 64, 16), expected[samples])
    runs = expected.reshape(-1, 8, width)[samples // 8].reshape(-1, width)
    assert_congruent(polynomials.evaluate_samples(coefficients, 256 + samples, 64, 16, 8), runs)


def test_points_are_distinct_and_start_with_subgroups():
    points = polynomials.get_points(4096)
    assert len(set(points.tolist())) == 4096
    assert [pow(point, 128, MODULUS) == 1 for point in points.tolist()] == [True] * 128 + [False] * 3968


@pytest.mark.parametrize(("prefix_width", "suffix_width"), [(7, 7), (14, 0), (4, 12), (4, 13), (20, 300)])
def test_hash_rows_matches_hashlib(prefix_width, suffix_width):
    words = np.random.default_rng(0).integers(0, 2**32, (71, prefix_width + suffix_width), np.uint32)
    digests = hash_rows(words[:, :prefix_width].copy(), words[:, prefix_width:].copy(), 5)
    expected = [hashlib.blake2s(row.tobytes(), digest_size=28, node_depth=5).digest() for row in words]
    assert [digest.tobytes() for digest in digests] == expected


def test_merkle_paths_bind_index_and_height():
    levels = merkle.build_levels(merkle.hash_leaves(draw_elements(0, 24, 4), draw_elements(1, 24, 10)), 3)
    indexes = np.array([5, 8, 23])
    paths = np.array(merkle.get_paths(levels[:-1], indexes))
    assert np.array_equal(merkle.compute_roots(levels[0][indexes], indexes, paths), levels[-1])
    assert (merkle.compute_roots(levels[0][indexes], indexes ^ 2, paths) != levels[-1]).all()
    assert (merkle.hash_leaves(levels[0][::2], levels[0][1::2]) != levels[1]).all()
