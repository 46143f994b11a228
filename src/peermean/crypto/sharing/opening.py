"""The opening of a shard's masked sum for one session, and of the lane masks by position.

A holder must open one set of entries per session only: two sums reveal their difference.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.field import FieldVector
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


class ShareDecoder:
    """Reconstructs `length` elements as soon as 36 shares lie on one polynomial, despite 16 false ones.

    `row_count` is 4 for an aligned vector, and 1 for any positions of unpacked shares. Errors are
    located on fingerprints at the point of `random_seed`, so no holder may learn or predict it.
    """

    def __init__(self, length: int, row_count: int, random_seed: bytes) -> None:
        if row_count not in (1, ROW_COUNT) or length < 1 or length % row_count:
            raise ValueError(
                f"length {length} must be a positive multiple of row_count {row_count}, which is 1 or 4"
            )
        self._row_count = row_count
        self._challenge = Challenge(random_seed, length // row_count)
        self._shares: dict[int, FieldVector] = {}
        self._fingerprints: list[FieldVector] = []
        self.vector: FieldVector | None = None
        self.false_indexes: list[int] = []
        """The indexes whose shares arrived before `vector` was known, and contradict it."""

    def add_share(self, share_index: int, data: bytes) -> FieldVector | None:
        """Return the vector once it is known. Only the first well-formed share of an index counts."""
        if not 0 <= share_index < SHARE_COUNT:
            raise ProtocolViolationError(f"share_index is {share_index}, expected 0 to {SHARE_COUNT - 1}")
        if self.vector is None and share_index not in self._shares:
            share = self._shares[share_index] = decode_elements(data, self._challenge.length, "share")
            self._fingerprints.append(self._challenge.compute_fingerprint(share))
            if len(self._shares) >= READ_QUORUM:
                self._decode_shares()
        return self.vector

    def _decode_shares(self) -> None:
        basis_size = PRIVACY_THRESHOLD + self._row_count
        indexes = find_consistent_indexes(list(self._shares), np.array(self._fingerprints), basis_size)
        if len(indexes) >= READ_QUORUM:
            basis = np.array([self._shares[index] for index in indexes[:basis_size]])
            rows = interpolate_rows(indexes[:basis_size], basis, list_secret_points(self._row_count))
            self.vector = rows.T.ravel()
            self.false_indexes = sorted(self._shares.keys() - indexes)
            self._shares.clear()


@compile_kernel(VECTOR, INPUT_VECTOR, INTEGER)
def accumulate_share(total: FieldVector, share: FieldVector, sign: int) -> None:
    """Add `share` to `total` in place, or subtract it if `sign` is negative."""
    if len(share) != len(total):
        raise ValueError("all shares must have the same length")
    for index in range(len(total)):
        left, right = total[index], share[index]
        total[index] = add_elements(left, right) if sign > 0 else subtract_elements(left, right)
