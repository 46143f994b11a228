import random

import numpy as np
import pytest
from py_arkworks_bls12381 import G1Point, G2Point

from peermean.crypto.multisignatures import VoteKeys, VoteSecretKey, aggregate_signatures, verify_possession

SECRET_KEYS = [VoteSecretKey(bytes([index]) * 32) for index in range(16)]
VOTE_KEYS = VoteKeys([key.public_key for key in SECRET_KEYS])
DIGEST = bytes(range(32))
VOTES = [key.sign(DIGEST) for key in SECRET_KEYS]
# (0, 2) is on the curve y^2 = x^3 + 4 and has order 3, so it is outside the signature subgroup.
SMALL_ORDER_POINT = (2).to_bytes(96)
BASE_MODULUS = int(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16
)


def create_mask(indexes):
    return np.isin(np.arange(len(SECRET_KEYS)), list(indexes))


@pytest.mark.parametrize("signer_count", [1, 3, 8, 9, 15, 16])
def test_aggregate_verifies_for_exactly_its_signers_and_digest(signer_count):
    signers = random.Random(signer_count).sample(range(16), signer_count)
    aggregate = aggregate_signatures(VOTES[index] for index in signers)
    assert VOTE_KEYS.verify(DIGEST, create_mask(signers), aggregate)
    assert not VOTE_KEYS.verify(bytes(32), create_mask(signers), aggregate)
    assert not VOTE_KEYS.verify(DIGEST, create_mask(set(signers) ^ {0}), aggregate)
    assert not VOTE_KEYS.verify(DIGEST, create_mask(signers)[:-1], aggregate)


def test_every_signer_set_verifies_with_an_incomplete_key_group():
    keys = VoteKeys([key.public_key for key in SECRET_KEYS[:7]])
    for bitmap in range(1, 2**7):
        mask = (bitmap >> np.arange(7) & 1).astype(bool)
        assert keys.verify(DIGEST, mask, aggregate_signatures(VOTES[index] for index in np.flatnonzero(mask)))


def test_empty_signer_set_and_points_outside_the_subgroup_are_rejected():
    assert not VOTE_KEYS.verify(DIGEST, create_mask([]), aggregate_signatures([]))
    assert not VOTE_KEYS.verify(DIGEST, create_mask([0]), aggregate_signatures([VOTES[0], SMALL_ORDER_POINT]))


def test_unchecked_decoding_still_rejects_a_point_on_an_isomorphic_curve():
    """(4x, 8y) has the subgroup's order on y^2 = x^3 + 256, so only the curve equation can reject it."""
    x, y = int.from_bytes(VOTES[0][:48]), int.from_bytes(VOTES[0][48:])
    signature = (4 * x % BASE_MODULUS).to_bytes(48) + (8 * y % BASE_MODULUS).to_bytes(48)
    with pytest.raises(ValueError, match=r"."):
        aggregate_signatures([signature])
    assert not VOTE_KEYS.select_valid(DIGEST, {0: signature})[0].any()


@pytest.mark.parametrize("signature", [b"", VOTES[0][:48], VOTES[0] + b"\0", b"\1" * 96, b"\xff" * 96])
def test_malformed_signature(signature):
    assert not VOTE_KEYS.verify(DIGEST, create_mask([0]), signature)
    with pytest.raises(ValueError, match=r"."):
        aggregate_signatures([VOTES[1], signature])


@pytest.mark.parametrize("seed", range(10))
def test_select_valid_keeps_exactly_the_valid_votes(seed):
    generator = random.Random(seed)
    signers = generator.sample(range(16), generator.randrange(1, 17))
    invalid_signers = signers[: generator.choice([0, 1, 2, 5, 16])]
    votes = {index: VOTES[index] for index in signers}
    for index in invalid_signers:
        outside_subgroup = aggregate_signatures([VOTES[index], SMALL_ORDER_POINT])
        votes[index] = generator.choice([b"", b"\1" * 96, bytes(96), SECRET_KEYS[index].sign(b"other")])
        votes[index] = outside_subgroup if index == invalid_signers[0] else votes[index]
    expected = set(signers) - set(invalid_signers)
    mask, aggregate = VOTE_KEYS.select_valid(DIGEST, votes)
    assert set(np.flatnonzero(mask)) == expected
    assert aggregate == aggregate_signatures(VOTES[index] for index in expected)


def test_proof_of_possession_excludes_rogue_and_identity_keys():
    owner, victim = SECRET_KEYS[:2]
    rogue_key = G2Point.from_xy_bytes_be(owner.public_key) - G2Point.from_xy_bytes_be(victim.public_key)
    assert verify_possession(owner.public_key, owner.prove_possession())
    assert not verify_possession(rogue_key.to_xy_bytes_be(), owner.prove_possession())
    assert not verify_possession(owner.public_key, owner.sign(owner.public_key))
    assert not verify_possession(G2Point.identity().to_xy_bytes_be(), G1Point.identity().to_xy_bytes_be())
    assert not verify_possession(owner.public_key[:-1], owner.prove_possession())
