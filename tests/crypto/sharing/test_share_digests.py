"""16 cheaters open shares and digests of a polynomial that also passes through 19 honest shares."""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS, encode_vector
from peermean.crypto.sharing.opening import ShareDecoder, hash_value
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points

COLUMN_COUNT = 3
TRIAL_COUNT = 300


def run_opening(random, row_count):
    """Return the decoder after all answers, the true vector and the cheaters."""
    indexes, basis_size = random.permutation(SHARE_COUNT).tolist(), PRIVACY_THRESHOLD + row_count
    cheaters, honest = indexes[:PRIVACY_THRESHOLD], indexes[PRIVACY_THRESHOLD:][:READ_QUORUM]
    basis = random.integers(MODULUS, size=(basis_size, COLUMN_COUNT), dtype=np.uint32)
    false_basis = basis.copy()
    false_basis[-1] = (basis[-1] + 1) % MODULUS
    true_shares, false_shares = (
        list(map(encode_vector, interpolate_rows(honest[:basis_size], rows, range(SHARE_COUNT))))
        for rows in (basis, false_basis)
    )
    lie_probabilities = dict(zip((False, True), random.choice([0.2, 0.8, 1.0], 2), strict=True))
    # The holders on the false polynomial tend to answer first.
    is_late = set(honest[basis_size - 1 :]).__contains__
    answers = [(index, is_share) for index in cheaters + honest for is_share in (False, True)]
    lateness = random.choice([0, 0.5, 1])
    answers.sort(key=lambda answer: random.random() + lateness * is_late(answer[0]))
    decoder = ShareDecoder(row_count * COLUMN_COUNT, row_count, random.bytes(32))
    for index, is_share in answers:
        is_false = index in cheaters and random.random() < lie_probabilities[is_share]
        data = (false_shares if is_false else true_shares)[index]
        if is_share:
            decoder.add_share(index, data)
        else:
            decoder.add_digest(index, hash_value(data))
    vector = interpolate_rows(honest[:basis_size], basis, list_secret_points(row_count)).T.ravel()
    return decoder, vector, cheaters


@pytest.mark.parametrize("row_count", [1, ROW_COUNT])
def test_36_honest_holders_give_the_true_vector_in_any_order_and_none_is_accused(row_count):
    random, accusation_count = np.random.default_rng(row_count), 0
    for _ in range(TRIAL_COUNT):
        decoder, vector, cheaters = run_opening(random, row_count)
        assert np.array_equal(decoder.vector, vector)
        assert set(decoder.false_indexes) <= set(cheaters)
        accusation_count += len(decoder.false_indexes)
    assert accusation_count > TRIAL_COUNT


def test_attack_succeeds_against_a_quorum_of_35(monkeypatch):
    monkeypatch.setattr(f"{ShareDecoder.__module__}.READ_QUORUM", READ_QUORUM - 1)
    random = np.random.default_rng(0)
    openings = (run_opening(random, ROW_COUNT) for _ in range(TRIAL_COUNT))
    assert not all(np.array_equal(decoder.vector, vector) for decoder, vector, _ in openings)
