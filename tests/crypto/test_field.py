"""The numba kernels against plain references on Python integers."""

import numpy as np
import pytest
from blake3 import blake3

from peermean.crypto import extension, field, merkle, polynomials
from peermean.crypto.batch_hashing import (
    decode_key,
    find_stream_block,
    hash_columns,
    hash_names,
    hash_rows,
)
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
    points = polynomials.get_points(int(max(indexes)) + 1)[indexes].astype(object)
    values = 0
    for column in coefficients.T[::-1, :, np.newaxis].astype(object):
        values = (values * points + column) % MODULUS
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
    with pytest.raises(ValueError, match="key has 28 bytes"):
        field.expand_seed(SEED[:28], 1)
    with pytest.raises(ValueError, match="multiple of 16"):
        hash_columns(short, 0)
    with pytest.raises(ValueError, match="multiple of 16"):
        polynomials.evaluate_samples(long, 0, short[0], 3)
    with pytest.raises(ValueError, match="size is 4"):
        polynomials.interpolate_polynomials(long)


@pytest.mark.parametrize("length", [0, 1, 4, 1000])
def test_expand_seed_is_rejection_sampling(length):
    for seed_byte in range(200):
        seed = bytes([seed_byte]) * 32
        blocks = np.frombuffer(blake3(key=seed).digest(8192), "<u4").reshape(-1, 16, 16)
        words = blocks.transpose(0, 2, 1) % 2**31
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
    for count in (1, 16, 17, 32, 33, 48, 100):
        assert_congruent(extension.compute_extension_powers(base, count).T, powers[:count])
    largest = np.full(4, MODULUS - 1, np.uint32)
    assert_congruent(
        extension.multiply_extension_elements(largest, largest), multiply_reference(largest, largest)
    )
    exponents = np.array([99, 0, 64, 1], np.uint32)
    assert_congruent(extension.raise_extension_element(base, exponents).T, [powers[i] for i in exponents])
    assert_congruent(
        extension.scale_extension_vector(left, base).T, [multiply_reference(x, base) for x in left.T]
    )
    assert_congruent(
        extension.evaluate_extension_polynomial(right, base), sum(map(multiply_reference, right.T, powers))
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


@pytest.mark.parametrize("coefficient_count", [5, 64, 150, 272, 1000])
def test_transforms_match_horner_evaluation(coefficient_count):
    coefficients = draw_elements(coefficient_count, 3, coefficient_count)
    expected = evaluate_reference(coefficients, np.arange(1024, 2048))
    assert_congruent(polynomials.evaluate_polynomials(coefficients, 1056, 32), expected[:, 32:64])
    values = polynomials.evaluate_polynomials(coefficients, 1024, 1024)
    assert_congruent(values, expected)
    interpolated = polynomials.interpolate_polynomials(values, 1024)
    assert np.array_equal(interpolated, np.pad(coefficients, ((0, 0), (0, 1024 - coefficient_count))))
    samples = (16 * np.arange(48) + np.random.default_rng(0).integers(0, 16, 48)).astype(np.uint32)
    assert_congruent(polynomials.evaluate_samples(coefficients, 1024, samples, 4), expected[:, samples])


@pytest.mark.parametrize("second_size", [32, 256])
def test_interpolation_on_two_cosets_recovers_the_coefficients(second_size):
    coefficients = draw_elements(second_size, 3, 256 + second_size)
    first = polynomials.evaluate_polynomials(coefficients, 1024, 256)
    second = polynomials.evaluate_polynomials(coefficients, 1280, second_size)
    assert np.array_equal(polynomials.interpolate_on_two_cosets(first, second, 1024), coefficients)


def test_leaves_do_not_depend_on_the_division_into_parts():
    columns = draw_elements(1, 300, 32)
    leaves = merkle.hash_leaves_in_parts(np.split(columns, [16, 240, 288]), *columns.shape)
    assert np.array_equal(leaves, merkle.hash_leaves(columns))


def test_name_hashes_match_the_library():
    names = ["é" * (length // 2) + "x" * (length % 2) for length in range(70)]
    assert hash_names(names).tobytes() == b"".join(blake3(name.encode()).digest(8) for name in names)
    with pytest.raises(ValueError, match="NUL"):
        hash_names(["a\0b"])


def test_points_are_distinct_and_start_with_subgroups():
    points = polynomials.get_points(4096)
    assert len(set(points.tolist())) == 4096
    assert [pow(point, 128, MODULUS) == 1 for point in points.tolist()] == [True] * 128 + [False] * 3968


def hash_reference(message, domain):
    key = domain.to_bytes(32, "little")
    for start in range(0, len(message), 1024):
        key = blake3(message[start : start + 1024], key=key).digest()
    return key[:28]


@pytest.mark.parametrize("word_count", [1, 14, 16, 17, 256, 257, 600])
def test_batch_hashes_match_library(word_count):
    words = np.random.default_rng(0).integers(0, 2**32, (71, word_count), np.uint32)
    expected = [hash_reference(row.tobytes(), 5) for row in words]
    assert [digest.tobytes() for digest in hash_columns(words[:48].T.copy(), 5).T] == expected[:48]
    assert [digest.tobytes() for digest in hash_rows(words[:, :4].copy(), words[:, 4:].copy(), 5)] == expected


@pytest.mark.parametrize("start", [0, 3, 2**32 - 100])
@pytest.mark.parametrize("count", [1, 5, 100])
def test_find_stream_block_matches_library(start, count):
    words = np.frombuffer(blake3(key=SEED).digest(64 * count, seek=64 * start), "<u4")[::16].tolist()
    for bound in (0, 2**28, min(words), min(words) + 1, 2**32):
        expected = next((index for index, word in enumerate(words) if word < bound), count)
        assert find_stream_block(decode_key(SEED), bound, start, start + count) == start + expected


def test_merkle_paths_bind_index_and_height():
    levels = merkle.build_levels(merkle.hash_leaves(draw_elements(1, 10, 256)), 3)
    indexes = (8 * np.arange(32) + np.arange(32) % 8).astype(np.uint32)
    leaves, paths = levels[0].take(indexes, axis=1), np.concatenate(merkle.get_paths(levels[:-1], indexes))
    assert np.array_equal(merkle.compute_roots(leaves, indexes, paths), levels[-1])
    assert (merkle.compute_roots(leaves, indexes ^ 2, paths) != levels[-1]).all()
    assert (merkle.hash_leaves(np.vstack((levels[0][:, ::2], levels[0][:, 1::2]))) != levels[1]).all()
