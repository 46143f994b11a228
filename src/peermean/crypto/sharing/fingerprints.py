"""The fingerprints that make a sharing verifiable.

Fingerprints are linear, so those of a basis interpolate to those of every share.

- The *binding fingerprints* are per session, at two points that the commitment selects. The shares that match
  them lie on one polynomial per column. They alone decide about repair and fraud.
  They are a fifth of a batch's bytes, so its holders get only a root of all 64 shares' fingerprints, and a
  path for their own. The verifiers check that this root is that of the basis.
- The *joint fingerprints* cover the joint vector at the point z that the `Statement` selects. They link a
  sharing to the range proof, or to another sharing. No header can cover them, so the receipts do.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import count

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.extension import (
    compute_extension_powers,
    evaluate_extension_polynomial,
    raise_extension_element,
)
from peermean.crypto.field import FieldMatrix, FieldVector, compute_bounds, encode_vector
from peermean.crypto.fingerprint import (
    FINGERPRINT_LENGTH,
    choose_row_length,
    compute_segment_fingerprints,
    derive_point,
    evaluate_segments,
    evaluate_vector,
    hash_seed,
)
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.modular import BYTES, INPUT_INDEXES, INPUT_MATRIX, INPUT_VECTOR, INTEGER, compile_kernel
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.key_exchange import KEY_SIZE, POSSESSION_PROOF_SIZE
from peermean.crypto.sharing.layout import (
    BINDING_COLUMN_COUNT,
    BINDING_POINT_COUNT,
    BatchCircuit,
    copy_ranges,
    decode_elements,
)
from peermean.crypto.sharing.parameters import ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, interpolate_share, list_secret_points
from peermean.crypto.sharing.share_tree import PATH_SIZE, ShareTree, compute_root
from peermean.decoding import ProtocolViolationError

_LEAF_KEY = compute_digest("sharing/tree", "fingerprints")
_FIELD_SIZES = {
    "one_time_key": KEY_SIZE,
    "offset_root": DIGEST_SIZE,
    "possession_proof": POSSESSION_PROOF_SIZE,
}


@dataclass
class Statement:
    """What is fixed before z. The owner signs `digest`, and each dealer answers one statement only."""

    header_digest: bytes
    """The digest of the header's other fields, such as the roster version and the histories."""
    sharing_digests: tuple[bytes, bytes]
    """The input and the mask, or the packed and the unpacked lane mask."""
    proof_commitment: bytes = b""
    digest: bytes = field(init=False)

    def __post_init__(self) -> None:
        self.digest = compute_digest(
            "sharing/statement", self.header_digest, self.sharing_digests, self.proof_commitment
        )

    @cached_property
    def challenge_seed(self) -> bytes:
        """The seed of z, redrawn while z^4 lies in a subfield."""
        for attempt in count():
            seed = compute_digest("sharing/challenge", self.digest, attempt)
            if _has_full_degree(derive_point(seed)):
                break
        return seed

    def compute_joint_fingerprints(
        self, context: SharingContext, batch: BatchCircuit, rows: FieldMatrix
    ) -> FieldMatrix:
        """Return the fingerprint at z^`row_count` of each of `rows`, arranged as in the joint vector."""
        if batch.aligned_lengths != context.aligned_lengths or rows.shape[1] != context.part_bounds[-1]:
            raise ValueError("batch and rows must have the lengths of context")
        point = derive_point(self.challenge_seed)
        return _evaluate_joint_rows(
            rows, context.part_bounds, batch.range_table, batch.output_length, point, context.row_count
        )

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
        if len(commitment.fingerprint_root) not in (0, DIGEST_SIZE):
            raise ProtocolViolationError(f"fingerprint_root must have 0 or {DIGEST_SIZE} bytes")
        self._point_seed = commitment.compute_point_seed(context)
        self.digest = commitment.compute_digest(self._point_seed)
        if commitment.is_abridged:
            return
        length = context.basis_size * len(context.session_ids) * BINDING_COLUMN_COUNT
        elements = decode_elements(commitment.binding_fingerprints, length, "binding_fingerprints")
        self._fingerprints = elements.reshape(context.basis_size, -1)
        root = commitment.fingerprint_root
        if root and root != build_fingerprint_tree(self._fingerprints, commitment.stream_indexes).root:
            raise ProtocolViolationError("fingerprint_root does not match binding_fingerprints")

    def require_fingerprints(self) -> None:
        """Raise ProtocolViolationError if the commitment is abridged, so that its root is unchecked."""
        if self.commitment.is_abridged:
            raise ProtocolViolationError("the commitment lacks its binding_fingerprints")

    def is_share_in_root(self, share_index: int, elements: FieldVector, path: bytes) -> bool:
        """Like `are_parts_valid` for all sessions, if a verifier accepts the root. False proves no fraud."""
        points = derive_binding_points(self._point_seed)
        fingerprints = compute_binding_fingerprints(elements[np.newaxis], points, self.context.part_bounds)
        root = compute_root(_hash_leaf(fingerprints[0]), share_index, path)
        return len(path) == PATH_SIZE and root == self.commitment.fingerprint_root

    def are_parts_valid(
        self, share_index: int, session_indexes: Sequence[int], elements: FieldVector
    ) -> bool:
        """Return whether `elements`, the parts of `session_indexes`, match the binding fingerprints.

        The points are public, so this is sound only for a stream plus a committed offset.
        """
        self.require_fingerprints()
        return _match_binding_fingerprints(
            elements,
            self.context.compute_part_bounds(session_indexes),
            np.array(session_indexes, np.intp),
            b"".join(map(hash_seed, derive_binding_points(self._point_seed))),
            self._fingerprints,
            self.commitment.stream_indexes,
            share_index,
        )

    def decode_joint_fingerprints(self, statement: Statement, data: bytes) -> FieldMatrix:
        """Return a fingerprint for each row of the basis, if `statement` fixes this sharing."""
        if self.digest not in statement.sharing_digests:
            raise ProtocolViolationError("the statement does not name the sharing")
        length = self.context.basis_size * FINGERPRINT_LENGTH
        return decode_elements(data, length, "joint_fingerprints").reshape(-1, FINGERPRINT_LENGTH)


def build_fingerprint_tree(basis: FieldMatrix, stream_indexes: bytes) -> ShareTree:
    """Return the tree of every share's binding fingerprints, given those of the `basis`."""
    points = [*list_secret_points(len(basis) - len(stream_indexes)), *stream_indexes]
    return ShareTree(list(map(_hash_leaf, interpolate_rows(points, basis, range(SHARE_COUNT)))))


def _hash_leaf(fingerprints: FieldVector) -> bytes:
    return blake3(encode_vector(fingerprints), key=_LEAF_KEY).digest()


def derive_binding_points(seed: bytes) -> list[bytes]:
    """Return the seed of each binding point, given the result of `Commitment.compute_point_seed`."""
    return [seed + bytes([index]) for index in range(BINDING_POINT_COUNT)]


def compute_binding_fingerprints(
    rows: FieldMatrix, points: list[bytes], bounds: NDArray[np.intp] | None = None
) -> FieldMatrix:
    """Return 8 columns per session. `bounds` separates the sessions' columns, if `rows` has several."""
    bounds = compute_bounds([rows.shape[1]]) if bounds is None else bounds
    return compute_segment_fingerprints(rows, bounds, points).reshape(len(rows), -1)


@compile_kernel(INPUT_VECTOR, INTEGER)
def _raise_point(point: FieldVector, exponent: int) -> FieldVector:
    return raise_extension_element(point, np.full(1, exponent, np.uint32)).ravel()


@compile_kernel(INPUT_VECTOR)
def _has_full_degree(point: FieldVector) -> bool:
    """The proper subfields contain only elements of the form a + b * X^2."""
    power = _raise_point(point, ROW_COUNT)
    return bool(power[1] or power[3])


@compile_kernel(INPUT_VECTOR, INPUT_INDEXES, INPUT_INDEXES, BYTES, INPUT_MATRIX, BYTES, INTEGER)
def _match_binding_fingerprints(
    elements: FieldVector,
    bounds: NDArray[np.intp],
    session_indexes: NDArray[np.intp],
    point_digests: bytes,
    basis: FieldMatrix,
    stream_indexes: bytes,
    share_index: int,
) -> bool:
    if len(elements) != bounds[-1]:
        raise ValueError("elements must have the length of the sessions' parts")
    expected = interpolate_share(basis, stream_indexes, share_index)
    actual = evaluate_segments(elements.reshape(1, -1), bounds, point_digests).ravel()
    for index in range(len(actual)):
        rank, column = divmod(index, BINDING_COLUMN_COUNT)
        if actual[index] != expected[session_indexes[rank] * BINDING_COLUMN_COUNT + column]:
            return False
    return True


@compile_kernel(INPUT_MATRIX, INPUT_INDEXES, INPUT_INDEXES.copy(ndim=2), INTEGER, INPUT_VECTOR, INTEGER)
def _evaluate_joint_rows(
    rows: FieldMatrix,
    bounds: NDArray[np.intp],
    range_table: NDArray[np.intp],
    joint_length: int,
    point: FieldVector,
    row_count: int,
) -> FieldMatrix:
    columns = np.zeros(joint_length // row_count, np.uint32)
    powers = compute_extension_powers(_raise_point(point, row_count), choose_row_length(len(columns)) + 1)
    fingerprints = np.empty((len(rows), FINGERPRINT_LENGTH), np.uint32)
    for row in range(len(rows)):
        copy_ranges(columns, rows[row], bounds, range_table, row_count)
        fingerprint = evaluate_vector(columns, powers)
        for coordinate in range(FINGERPRINT_LENGTH):
            fingerprints[row, coordinate] = fingerprint[coordinate]
    return fingerprints
