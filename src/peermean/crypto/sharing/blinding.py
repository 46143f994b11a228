"""Verifiable blindings, under which one holder can be shown a whole sharing and learns only its own shares.

A *blinding* is a uniform polynomial per column that is zero at the share indexes of its *target*. The other
holders send the target their shares plus their shares of the blindings. That is a sharing of a uniform vector
which has the target's shares, as in the share recovery of Herzberg, Jarecki, Krawczyk and Yung.

A blinding that is not zero there would give the target a false share. So its dealer commits to every share,
and publishes fingerprints at two points that the commitment selects. The shares that match them lie on one
polynomial with those zeros, by the argument for the binding fingerprints. 8 further columns, which are never
added to a share, hide the fingerprints, and a salt per share index hides the digests.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, encode_vector, expand_seed
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.fingerprints import compute_binding_fingerprints
from peermean.crypto.sharing.layout import BINDING_COLUMN_COUNT, BINDING_POINT_COUNT, decode_elements
from peermean.crypto.sharing.opening import hash_value
from peermean.crypto.sharing.parameters import SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows
from peermean.decoding import ProtocolViolationError

SALT_SIZE = 32


class BlindingContext(NamedTuple):
    """A receiver must derive these fields itself."""

    subject_digest: bytes
    """Of the sharing and the target. A blinding that serves two sharings reveals their difference."""
    target_indexes: tuple[int, ...]
    basis_size: int
    column_count: int
    """The length of the shares to blind."""

    @property
    def random_row_count(self) -> int:
        return self.basis_size - len(self.target_indexes)

    def interpolate_shares(self, random_rows: FieldMatrix, share_indexes: Iterable[int]) -> FieldMatrix:
        """Evaluate polynomials with zeros for the target and `random_rows` at the first other indexes."""
        other_indexes = [index for index in range(SHARE_COUNT) if index not in self.target_indexes]
        zeros = np.zeros((len(self.target_indexes), random_rows.shape[1]), np.uint32)
        basis_indexes = [*self.target_indexes, *other_indexes[: self.random_row_count]]
        return interpolate_rows(basis_indexes, np.concatenate((zeros, random_rows)), list(share_indexes))

    def compute_fingerprints(self, rows: FieldMatrix, share_digests: bytes) -> FieldMatrix:
        seed = compute_digest("blinding/points", self, share_digests)
        points = [seed + bytes([index]) for index in range(BINDING_POINT_COUNT)]
        return compute_binding_fingerprints(rows, points)


class Blinding(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What one holder gets from the dealer."""

    share_digests: bytes
    """Of all 64 share indexes."""
    fingerprints: bytes
    """Of the random rows."""
    salted_shares: Mapping[int, bytes]
    """By the holder's share indexes."""

    def compute_commitment_digest(self) -> bytes:
        """Return what must be equal among the holders whose blinded shares are decoded together."""
        return compute_digest("blinding/commitment", self.share_digests, self.fingerprints)


def deal_blinding(context: BlindingContext, secret: bytes, share_indexes: Iterable[int]) -> Blinding:
    """Return the data for the holder of `share_indexes`. Equal `context` and `secret` give one blinding."""
    seed = compute_digest("blinding/seed", secret, context)
    length = context.random_row_count * (context.column_count + BINDING_COLUMN_COUNT)
    random_rows = expand_seed(seed, length).reshape(context.random_row_count, -1)
    salts = expand_seed(compute_digest("blinding/salts", seed), SHARE_COUNT * SALT_SIZE // ELEMENT_SIZE)
    shares = context.interpolate_shares(random_rows, range(SHARE_COUNT))
    salted_shares = list(map(encode_vector, np.hstack((salts.reshape(SHARE_COUNT, -1), shares))))
    share_digests = b"".join(map(hash_value, salted_shares))
    fingerprints = encode_vector(context.compute_fingerprints(random_rows, share_digests))
    return Blinding(share_digests, fingerprints, {index: salted_shares[index] for index in share_indexes})


def verify_blinding(
    context: BlindingContext, blinding: Blinding, share_indexes: tuple[int, ...]
) -> dict[int, FieldVector]:
    """Return the vector to add to the share of each of `share_indexes`."""
    if tuple(blinding.salted_shares) != share_indexes:
        raise ProtocolViolationError("the blinding does not have the recipient's share indexes")
    length = context.random_row_count * BINDING_COLUMN_COUNT
    basis = decode_elements(blinding.fingerprints, length, "fingerprints").reshape(-1, BINDING_COLUMN_COUNT)
    shares = {}
    for index, data in blinding.salted_shares.items():
        if not blinding.share_digests.startswith(hash_value(data), index * DIGEST_SIZE):
            raise ProtocolViolationError(f"share {index} of the blinding does not match share_digests")
        share = decode_elements(data[SALT_SIZE:], context.column_count + BINDING_COLUMN_COUNT, "blinding")
        actual = context.compute_fingerprints(share[np.newaxis], blinding.share_digests)
        if actual.tobytes() != context.interpolate_shares(basis, [index]).tobytes():
            raise ProtocolViolationError(f"share {index} of the blinding does not match fingerprints")
        shares[index] = share[: context.column_count]
    return shares
