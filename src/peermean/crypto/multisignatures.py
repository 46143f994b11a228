"""BLS12-381 multi-signatures with signatures in G1, keys in G2 and proofs of possession.

Points are encoded uncompressed, and a collector adds votes without subgroup checks. That is sound
because every verification checks the subgroup of the sum. Keys are checked once, together with their
proofs of possession. arkworks adds points, because only its binding decodes unchecked ones.
See journal/roster.md and journal/speed-contribution.md.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray
from py_arkworks_bls12381 import G1Point, G2Point

from peermean.crypto.bls_backends import BACKEND, GROUP_ORDER

VOTE_SIGNATURE_SIZE = 96

_KEY_GROUP_SIZE = 4
_VOTE_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_DOMAIN = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


class VoteSecretKey:
    """A BLS key pair, derived from a 32-byte seed."""

    def __init__(self, seed: bytes) -> None:
        self._scalar = int.from_bytes(blake3(seed).digest(64)) % (GROUP_ORDER - 1) + 1

    @cached_property
    def public_key(self) -> bytes:
        return BACKEND.derive_public_key(self._scalar).to_xy_bytes_be()

    def sign(self, digest: bytes) -> bytes:
        return BACKEND.sign_message(self._scalar, digest, _VOTE_DOMAIN).to_xy_bytes_be()

    def prove_possession(self) -> bytes:
        return BACKEND.sign_message(self._scalar, self.public_key, _POSSESSION_DOMAIN).to_xy_bytes_be()


def verify_possession(public_key: bytes, proof: bytes) -> bool:
    """Return whether `public_key` is a valid key whose owner produced `proof`."""
    try:
        key = G2Point.from_xy_bytes_be(public_key)
        signature = _decode_signature(proof)
    except ValueError:
        return False
    return _check_pairing(public_key, _POSSESSION_DOMAIN, key, signature)


def aggregate_signatures(signatures: Iterable[bytes]) -> bytes:
    """Add signatures or aggregates. Raise ValueError if one is not a point on the curve."""
    return sum(map(_decode_signature, signatures), G1Point.identity()).to_xy_bytes_be()


class _SubsetSums(dict[int, G2Point]):
    """The sums within each group of `_KEY_GROUP_SIZE` consecutive keys, by group index and bitmap.

    Each costs one addition at its first use, because a superseded roster verifies only a few certificates.
    """

    def __init__(self, keys: Sequence[G2Point]) -> None:
        self._keys = keys

    def __missing__(self, subset: int) -> G2Point:
        group, bitmap = divmod(subset, 1 << _KEY_GROUP_SIZE)
        last_bit = bitmap.bit_length() - 1
        key = self._keys[group * _KEY_GROUP_SIZE + last_bit]
        self[subset] = key if bitmap == 1 << last_bit else key + self[subset ^ 1 << last_bit]
        return self[subset]


class VoteKeys:
    """The vote keys of one roster. The caller has verified each key's proof of possession."""

    def __init__(self, public_keys: Sequence[bytes]) -> None:
        self._keys = [G2Point.from_xy_bytes_unchecked_be(public_key) for public_key in public_keys]
        self._total_key = sum(self._keys, G2Point.identity())
        self._subset_sums = _SubsetSums(self._keys)

    def verify(self, digest: bytes, signers: NDArray[np.bool_], signature: bytes) -> bool:
        """Return whether `signature` aggregates the votes for `digest` of exactly the mask `signers`."""
        if signers.shape != (len(self._keys),) or len(signature) != VOTE_SIGNATURE_SIZE:
            return False
        if 2 * np.count_nonzero(signers) > len(self._keys):
            key = self._total_key - self._sum_keys(np.flatnonzero(~signers))
        else:
            key = self._sum_keys(np.flatnonzero(signers))
        return _verify_vote(digest, key, signature)

    def select_valid(self, digest: bytes, signatures: Mapping[int, bytes]) -> tuple[NDArray[np.bool_], bytes]:
        """Drop invalid votes from `signatures` (by member index); return the signer mask and the sum."""
        points: dict[int, G1Point] = {}
        for signer, signature in signatures.items():
            try:
                points[signer] = _decode_signature(signature)
            except ValueError:
                continue
        valid_signers = self._bisect_votes(digest, points, sorted(points))
        mask = np.zeros(len(self._keys), dtype=np.bool_)
        mask[valid_signers] = True
        return mask, _sum_signatures(points, valid_signers).to_xy_bytes_be()

    def _bisect_votes(
        self, digest: bytes, points: Mapping[int, G1Point], signers: list[int], is_known_invalid: bool = False
    ) -> list[int]:
        if not is_known_invalid and _check_pairing(
            digest, _VOTE_DOMAIN, self._sum_keys(np.array(signers, np.intp)), _sum_signatures(points, signers)
        ):
            return signers
        if len(signers) <= 1:
            return []
        middle = len(signers) // 2
        left = self._bisect_votes(digest, points, signers[:middle])
        return left + self._bisect_votes(digest, points, signers[middle:], len(left) == middle)

    def _sum_keys(self, indexes: NDArray[np.intp]) -> G2Point:
        """Add the keys at the distinct `indexes`, with one addition per group that has any."""
        groups, bits = np.divmod(indexes, _KEY_GROUP_SIZE)
        bitmaps = np.bincount(groups, 1 << bits).astype(np.intp)
        used_groups = np.flatnonzero(bitmaps)
        subsets = (used_groups << _KEY_GROUP_SIZE | bitmaps[used_groups]).tolist()
        return sum(map(self._subset_sums.__getitem__, subsets), G2Point.identity())


def _decode_signature(signature: bytes) -> G1Point:
    if len(signature) != VOTE_SIGNATURE_SIZE:
        raise ValueError(f"signature has {len(signature)} bytes, expected {VOTE_SIGNATURE_SIZE}")
    return G1Point.from_xy_bytes_unchecked_be(signature)


def _sum_signatures(points: Mapping[int, G1Point], signers: Iterable[int]) -> G1Point:
    return sum(map(points.__getitem__, signers), G1Point.identity())


@lru_cache(maxsize=128)
def _verify_vote(digest: bytes, key: G2Point, signature: bytes) -> bool:
    """Cached, because one certificate can arrive in several messages."""
    try:
        return _check_pairing(digest, _VOTE_DOMAIN, key, _decode_signature(signature))
    except ValueError:
        return False


def _check_pairing(message: bytes, domain: bytes, key: G2Point, signature: G1Point) -> bool:
    if key == G2Point.identity() or not signature.is_in_subgroup():
        return False
    return BACKEND.check_pairing(message, domain, key, signature)
