"""The blindings of a share recovery: what their verification accepts, and what they hide."""

from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.crypto.field import MODULUS, encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.blinding import (
    SALT_SIZE,
    Blinding,
    BlindingContext,
    deal_blinding,
    verify_blinding,
)
from peermean.crypto.sharing.layout import BINDING_COLUMN_COUNT
from peermean.crypto.sharing.opening import hash_value
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows
from peermean.decoding import ProtocolViolationError

ALL_INDEXES = tuple(range(SHARE_COUNT))
CONTEXT = BlindingContext(b"subject", (0, 9, 40), basis_size=20, column_count=40)


def deal_rows(context, secret=b"secret"):
    blinding = deal_blinding(context, secret, ALL_INDEXES)
    return np.array(list(verify_blinding(context, blinding, ALL_INDEXES).values()))


def compute_rank(matrix):
    rows, rank = matrix.astype(object), 0
    for column in range(rows.shape[1]):
        if pivots := [row for row in range(rank, len(rows)) if rows[row, column]]:
            rows[[rank, pivots[0]]] = rows[[pivots[0], rank]]
            factors = rows[rank + 1 :, column] * pow(int(rows[rank, column]), -1, MODULUS)
            rows[rank + 1 :] = (rows[rank + 1 :] - np.outer(factors, rows[rank])) % MODULUS
            rank += 1
    return rank


@pytest.mark.parametrize("basis_size", [17, 20])
def test_blindings_span_the_polynomials_that_are_zero_for_the_target(basis_size):
    """So the blinded shares are uniform among all sharings that have the target's shares."""
    context = CONTEXT._replace(basis_size=basis_size)
    rows = deal_rows(context)
    assert rows.shape == (SHARE_COUNT, context.column_count)
    assert not rows[list(context.target_indexes)].any()
    assert (interpolate_rows(range(basis_size), rows[:basis_size], ALL_INDEXES) == rows).all()
    assert compute_rank(rows) == basis_size - len(context.target_indexes)


def test_each_subject_and_secret_has_its_own_blinding():
    rows = deal_rows(CONTEXT)
    assert (rows == deal_rows(CONTEXT)).all()
    assert not (rows == deal_rows(CONTEXT, b"other"))[1].any()
    assert not (rows == deal_rows(CONTEXT._replace(subject_digest=b"other")))[1].any()


def test_committed_polynomial_that_is_not_zero_for_the_target_is_rejected():
    basis = np.random.default_rng(0).integers(
        MODULUS, size=(20, CONTEXT.column_count + BINDING_COLUMN_COUNT), dtype=np.uint32
    )
    rows = interpolate_rows(range(20), basis, ALL_INDEXES)
    shares = [bytes(SALT_SIZE) + encode_vector(row) for row in rows]
    digests = b"".join(map(hash_value, shares))
    free_indexes = [index for index in ALL_INDEXES if index not in CONTEXT.target_indexes][:17]
    fingerprints = encode_vector(CONTEXT.compute_fingerprints(rows[free_indexes], digests))
    accepted_indexes = []
    for index in ALL_INDEXES:
        with suppress(ProtocolViolationError):
            verify_blinding(CONTEXT, Blinding(digests, fingerprints, {index: shares[index]}), (index,))
            accepted_indexes.append(index)
    assert accepted_indexes == free_indexes


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"share_digests": bytes(SHARE_COUNT * DIGEST_SIZE)}, "does not match share_digests"),
        ({"fingerprints": b""}, "malformed fingerprints"),
        ({"salted_shares": {}}, "recipient's share indexes"),
    ],
)
def test_malformed_blinding_is_rejected(changes, message):
    blinding = replace(deal_blinding(CONTEXT, b"secret", (5,)), **changes)
    with pytest.raises(ProtocolViolationError, match=message):
        verify_blinding(CONTEXT, blinding, (5,))
