"""The opening of a shard's masked sum for one session, and of the lane masks by position.

A holder must open one set of entries per session only: two sums reveal their difference.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from blake3 import blake3

from peermean.crypto.field import FieldVector, encode_vector
from peermean.crypto.fingerprint import Challenge
from peermean.crypto.modular import (
    INPUT_VECTOR,
    INTEGER,
    VECTOR,
    add_elements,
    compile_kernel,
    subtract_elements,
)
from peermean.crypto.sharing.error_location import find_consistent_indexes
from peermean.crypto.sharing.layout import decode_elements
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.decoding import ProtocolViolationError


def sum_shares(added: Sequence[FieldVector], subtracted: Sequence[FieldVector] = ()) -> FieldVector:
    """Return a holder's share of a sum. Inputs and lane masks are `added`, and masks are `subtracted`."""
    total = np.zeros(len((added or subtracted)[0]), np.uint32)
    for sign, shares in ((1, added), (-1, subtracted)):
        for share in shares:
            accumulate_share(total, share, sign)
    return total


def hash_value(data: bytes) -> bytes:
    """Return the digest of an encoded share, or of a value that is opened from shares."""
    return blake3(data).digest()


class ShareDecoder:
    """Reconstructs `length` elements as soon as 36 shares lie on one polynomial, despite 16 false ones.

    The *basis*, 16 + `row_count` shares, gives a candidate polynomial. Each other index confirms it with its
    share or with that share's digest. At least 20 of 36 are honest, so only the true polynomial is accepted.

    `row_count` is 4 for an aligned vector, and 1 for any positions of unpacked shares. If an index
    contradicts the candidate, errors are located on fingerprints at the point of `random_seed`. A holder that
    predicts it can prevent the decoding.
    """

    def __init__(self, length: int, row_count: int, random_seed: bytes) -> None:
        if row_count not in (1, ROW_COUNT) or length < 1 or length % row_count:
            raise ValueError(
                f"length {length} must be a positive multiple of row_count {row_count}, which is 1 or 4"
            )
        self.basis_size = PRIVACY_THRESHOLD + row_count
        self.shares: dict[int, FieldVector] = {}
        self.answered_indexes: set[int] = set()
        """Those with a share or a digest."""
        self.vector: FieldVector | None = None
        self.false_indexes: list[int] = []
        """Those that contradict the candidate. Once `vector` is known, their holders have lied."""
        self._row_count = row_count
        self._share_length = length // row_count
        self._random_seed = random_seed
        self._digests: dict[int, bytes] = {}
        self._fingerprints: list[FieldVector] = []
        """Of the first `shares`."""
        self._basis_indexes: list[int] = []
        self._confirmed_indexes: set[int] = set()

    @property
    def is_disputed(self) -> bool:
        """Whether more indexes contradict the candidate than confirm it, so that it is probably false."""
        return len(self.false_indexes) > len(self._confirmed_indexes) - len(self._basis_indexes)

    def add_share(self, share_index: int, data: bytes) -> FieldVector | None:
        """Return the vector once it is known. Only the first well-formed share of an index counts."""
        if not 0 <= share_index < SHARE_COUNT:
            raise ProtocolViolationError(f"share_index is {share_index}, expected 0 to {SHARE_COUNT - 1}")
        if self.vector is None and share_index not in self.shares:
            self.shares[share_index] = decode_elements(data, self._share_length, "share")
            self._add_answer(share_index)
        return self.vector

    def add_digest(self, share_index: int, digest: bytes) -> FieldVector | None:
        """Like `add_share`, with the `hash_value` of a share. `share_index` must be valid."""
        if self.vector is None and share_index not in self.answered_indexes:
            self._digests[share_index] = digest
            self._add_answer(share_index)
        return self.vector

    def interpolate_shares(self, share_indexes: Sequence[int]) -> dict[int, FieldVector]:
        """Return the true shares of `share_indexes`. `vector` must be known."""
        rows = interpolate_rows(self._basis_indexes, self._basis_rows, share_indexes)
        return dict(zip(share_indexes, rows, strict=True))

    @cached_property
    def _challenge(self) -> Challenge:
        return Challenge(self._random_seed, self._share_length)

    def _add_answer(self, share_index: int) -> None:
        self.answered_indexes.add(share_index)
        if len(self.answered_indexes) < READ_QUORUM or len(self.shares) < self.basis_size:
            return
        if not self._basis_indexes:
            self._select_basis(list(self.shares))
        self._check_candidate()
        if self.vector is None and len(self.shares) > max(len(self._fingerprints), self.basis_size):
            indexes = self._find_consistent_indexes()
            if len(indexes) > self.basis_size and not set(indexes).issuperset(self._basis_indexes):
                self._select_basis(indexes)
                self._check_candidate()

    def _select_basis(self, indexes: list[int]) -> None:
        self._basis_indexes = indexes[: self.basis_size]
        self._basis_rows = np.array([self.shares[index] for index in self._basis_indexes])
        self._confirmed_indexes, self.false_indexes = set(self._basis_indexes), []

    def _check_candidate(self) -> None:
        """Compare it with every share, and with as many digests as a quorum needs."""
        while (missing_count := READ_QUORUM - len(self._confirmed_indexes)) > 0:
            unchecked_indexes = self.answered_indexes.difference(self._confirmed_indexes, self.false_indexes)
            indexes = sorted(unchecked_indexes & self.shares.keys())
            indexes += sorted(unchecked_indexes - self.shares.keys())[: max(missing_count - len(indexes), 0)]
            if not indexes:
                return
            rows = interpolate_rows(self._basis_indexes, self._basis_rows, indexes)
            for index, data in zip(indexes, map(encode_vector, rows), strict=True):
                if self._matches_answer(index, data):
                    self._confirmed_indexes.add(index)
                else:
                    self.false_indexes.append(index)
        secret_points = list_secret_points(self._row_count)
        self.vector = interpolate_rows(self._basis_indexes, self._basis_rows, secret_points).T.ravel()
        self.false_indexes.sort()

    def _matches_answer(self, share_index: int, data: bytes) -> bool:
        if share_index in self.shares:
            return data == encode_vector(self.shares[share_index])
        return hash_value(data) == self._digests[share_index]

    def _find_consistent_indexes(self) -> list[int]:
        new_shares = list(self.shares.values())[len(self._fingerprints) :]
        self._fingerprints += map(self._challenge.compute_fingerprint, new_shares)
        return find_consistent_indexes(list(self.shares), np.array(self._fingerprints), self.basis_size)


@compile_kernel(VECTOR, INPUT_VECTOR, INTEGER)
def accumulate_share(total: FieldVector, share: FieldVector, sign: int) -> None:
    """Add `share` to `total` in place, or subtract it if `sign` is negative."""
    if len(share) != len(total):
        raise ValueError("all shares must have the same length")
    for index in range(len(total)):
        left, right = total[index], share[index]
        total[index] = add_elements(left, right) if sign > 0 else subtract_elements(left, right)
