"""The fingerprints that make a sharing verifiable.

Fingerprints are linear, so those of a basis interpolate to those of every share.

- The *binding fingerprints* are per session, at two points that the commitment selects. The shares that match
  them lie on one polynomial per column. They alone decide about repair and fraud.
- The *joint fingerprints* cover the joint vector at the point z that the `Statement` selects. They link a
  sharing to the range proof, or to another sharing. No header can cover them, so the receipts do.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import count

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.extension import evaluate_extension_polynomial, raise_extension_element
from peermean.crypto.field import FieldMatrix, FieldVector, compute_bounds
from peermean.crypto.fingerprint import (
    FINGERPRINT_LENGTH,
    compute_point_fingerprints,
    compute_segment_fingerprints,
    derive_point,
    precompute_powers,
)
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.key_exchange import KEY_SIZE, POSSESSION_PROOF_SIZE
from peermean.crypto.sharing.layout import BINDING_COLUMN_COUNT, BINDING_POINT_COUNT, decode_elements
from peermean.crypto.sharing.parameters import ROW_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.decoding import ProtocolViolationError

_FIELD_SIZES = {
    "one_time_key": KEY_SIZE,
    "offset_root": DIGEST_SIZE,
    "possession_proof": POSSESSION_PROOF_SIZE,
}


@dataclass(frozen=True)
class Statement:
    """What is fixed before z. The owner signs `digest`, and each dealer answers one statement only."""

    header_digest: bytes
    """The digest of the header's other fields, such as the roster version and the histories."""
    sharing_digests: tuple[bytes, bytes]
    """The input and the mask, or the packed and the unpacked lane mask."""
    proof_commitment: bytes = b""

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(
            "sharing/statement", self.header_digest, self.sharing_digests, self.proof_commitment
        )

    @cached_property
    def challenge_seed(self) -> bytes:
        """The seed of z, redrawn while z^4 lies in a subfield."""
        seeds = (compute_digest("sharing/challenge", self.digest, attempt) for attempt in count())
        # The proper subfields contain only elements of the form a + b * X^2.
        return next(seed for seed in seeds if _raise_point(seed, ROW_COUNT)[1::2].any())

    def compute_joint_fingerprints(self, joint_columns: FieldMatrix, row_count: int) -> FieldMatrix:
        """Return the fingerprint of each row of `joint_columns` at z^`row_count`."""
        powers = precompute_powers(_raise_point(self.challenge_seed, row_count), joint_columns.shape[1])
        return compute_point_fingerprints(joint_columns, powers)

    def combine_row_fingerprints(self, fingerprints: FieldMatrix) -> FieldVector:
        """Return the fingerprint of a joint vector at z, given those of its rows."""
        return evaluate_extension_polynomial(
            np.ascontiguousarray(fingerprints.T), derive_point(self.challenge_seed)
        )


class Sharing:
    """A peer's well-formed `commitment` in its `context`. The possession proof is not verified here."""

    def __init__(self, context: SharingContext, commitment: Commitment) -> None:
        for name, size in _FIELD_SIZES.items():
            if len(getattr(commitment, name)) != size:
                raise ProtocolViolationError(f"{name} must have {size} bytes")
        if not context.are_stream_indexes_valid(commitment.stream_indexes):
            raise ProtocolViolationError("stream_indexes must be 16 active share indexes in ascending order")
        self.context, self.commitment = context, commitment
        self.session_indexes = range(len(context.session_ids))
        length = context.basis_size * len(context.session_ids) * BINDING_COLUMN_COUNT
        elements = decode_elements(commitment.binding_fingerprints, length, "binding_fingerprints")
        self._fingerprints = elements.reshape(context.basis_size, -1)
        self.digest = commitment.compute_digest(context)

    def are_parts_valid(self, share_index: int, parts: dict[int, FieldVector]) -> bool:
        """Return whether `parts`, by session index, match the binding fingerprints.

        The points are public, so this is sound only for a stream plus a committed offset.
        """
        expected = self.interpolate_fingerprint(self._fingerprints, share_index)
        actual = compute_binding_fingerprints(
            np.concatenate(list(parts.values()))[np.newaxis],
            derive_binding_points(self.context, self.commitment),
            compute_bounds(map(len, parts.values())),
        )
        return actual.tobytes() == expected.reshape(-1, BINDING_COLUMN_COUNT)[list(parts)].tobytes()

    def decode_joint_fingerprints(self, statement: Statement, data: bytes) -> FieldMatrix:
        """Return a fingerprint for each row of the basis, if `statement` fixes this sharing."""
        if self.digest not in statement.sharing_digests:
            raise ProtocolViolationError("the statement does not name the sharing")
        length = self.context.basis_size * FINGERPRINT_LENGTH
        return decode_elements(data, length, "joint_fingerprints").reshape(-1, FINGERPRINT_LENGTH)

    def interpolate_fingerprint(self, basis_fingerprints: FieldMatrix, share_index: int) -> FieldVector:
        points = [*list_secret_points(self.context.row_count), *self.commitment.stream_indexes]
        return interpolate_rows(points, basis_fingerprints, [share_index]).ravel()


def derive_binding_points(context: SharingContext, commitment: Commitment) -> list[bytes]:
    """Return the seed of each binding point."""
    seed = commitment.compute_point_seed(context)
    return [seed + bytes([index]) for index in range(BINDING_POINT_COUNT)]


def compute_binding_fingerprints(
    rows: FieldMatrix, points: list[bytes], bounds: NDArray[np.intp] | None = None
) -> FieldMatrix:
    """Return 8 columns per session. `bounds` separates the sessions' columns, if `rows` has several."""
    bounds = compute_bounds([rows.shape[1]]) if bounds is None else bounds
    return compute_segment_fingerprints(rows, bounds, points).reshape(len(rows), -1)


def _raise_point(seed: bytes, exponent: int) -> FieldVector:
    return raise_extension_element(derive_point(seed), np.array([exponent], np.uint32)).ravel()
