"""The dealer's side of one sharing."""

from collections.abc import Collection, Iterable

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import (
    FieldMatrix,
    FieldVector,
    encode_vector,
    expand_seed,
    expand_seeds,
)
from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.commitment import Commitment, SharingContext
from peermean.crypto.sharing.fingerprints import (
    Statement,
    build_fingerprint_tree,
    compute_binding_fingerprints,
    derive_binding_points,
)
from peermean.crypto.sharing.key_exchange import KEY_SIZE, OneTimeKey
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.offsets import commit_offsets
from peermean.crypto.sharing.opening import accumulate_share
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.crypto.sharing.share_tree import ShareTree
from peermean.decoding import ProtocolViolationError

MIN_ABRIDGED_SESSION_COUNT = 4
"""For fewer sessions, the second tree costs more than the fingerprints' bytes."""


class Dealer:
    """Shares `joint_vector`. Holder i gets `commitment`, `offsets[i]` and the joint fingerprints.

    `stream_indexes` are any 16 active share indexes. They need no offset, so prefer absent holders.
    """

    def __init__(
        self,
        context: SharingContext,
        batch: BatchCircuit,
        joint_vector: FieldVector,
        stream_indexes: Collection[int],
        random_seed: bytes,
    ) -> None:
        self.context, self._batch = context, batch
        self._stream_indexes = bytes(sorted(stream_indexes))
        if not context.are_stream_indexes_valid(self._stream_indexes):
            raise ValueError(f"stream_indexes must be 16 distinct active share indexes: {stream_indexes}")
        if context.aligned_lengths != batch.aligned_lengths or len(joint_vector) != batch.output_length:
            raise ValueError("context and joint_vector must have the lengths of batch")
        self._statement: Statement | None = None
        self._basis = np.empty((context.basis_size, context.part_bounds[-1]), np.uint32)
        """The secret rows and the stream-only shares, with the parts of all sessions."""
        self._bases = np.hsplit(self._basis, context.part_bounds[1:-1])
        """A view of each session's columns."""
        self._seed = compute_digest("sharing/dealer", random_seed, context.digest)
        key = OneTimeKey(compute_digest("sharing/one-time key", self._seed))
        self._prekeys = {index: prekey.public_key for index, prekey in context.prekeys.items()}
        parts = dict.fromkeys(self._stream_indexes, ()) | self._compute_offsets(key, joint_vector)
        root, self.offsets = commit_offsets(parts, self._prekeys)
        commitment = Commitment(key.public_key, self._stream_indexes, root)
        point_seed = commitment.compute_point_seed(context)
        fingerprints = compute_binding_fingerprints(
            self._basis, derive_binding_points(point_seed), context.part_bounds
        )
        commitment = replace(commitment, binding_fingerprints=encode_vector(fingerprints))
        self._fingerprint_tree: ShareTree | None = None
        if len(context.session_ids) >= MIN_ABRIDGED_SESSION_COUNT:
            self._fingerprint_tree = build_fingerprint_tree(fingerprints, self._stream_indexes)
            commitment = replace(commitment, fingerprint_root=self._fingerprint_tree.root)
        self.digest = commitment.compute_digest(point_seed)
        self.commitment = replace(commitment, possession_proof=key.prove_possession(self.digest))

    def abridge_commitment(self, share_indexes: Iterable[int]) -> tuple[Commitment, dict[int, bytes]]:
        """Return what the holder of `share_indexes` needs of `commitment`, and its fingerprints' paths."""
        if (tree := self._fingerprint_tree) is None:
            return self.commitment, {}
        paths = {index: tree.get_path(index) for index in share_indexes}
        return replace(self.commitment, binding_fingerprints=b""), paths

    def compute_joint_fingerprints(self, statement: Statement) -> bytes:
        """Answer `statement`. The blinding hides the fingerprints at one point, so another is refused."""
        if self.digest not in statement.sharing_digests or self._statement not in (None, statement):
            raise ProtocolViolationError("the statement omits the sharing, or is the second one for it")
        self._statement = statement
        return encode_vector(statement.compute_joint_fingerprints(self.context, self._batch, self._basis))

    def _compute_offsets(self, key: OneTimeKey, joint_vector: FieldVector) -> dict[int, list[bytes]]:
        """Fill `_basis`, and return the encoded parts of each index that needs an offset."""
        context = self.context
        holder_keys = {
            index: context.get_stream_key(index, self._prekeys.get(index, b""))
            for index in context.active_keys
        }
        secrets = {peer_key: _compute_secret(key, peer_key) for peer_key in set(holder_keys.values())}
        seeds = {
            index: context.derive_stream_seeds(index, secrets[holder_keys[index]]) for index in holder_keys
        }
        basis_points = [*list_secret_points(context.row_count), *self._stream_indexes]
        parts: dict[int, list[bytes]] = {index: [] for index in holder_keys if index not in basis_points}
        session_seeds = zip(*map(seeds.__getitem__, (*self._stream_indexes, *parts)), strict=True)
        for session_index, vector in enumerate(self._batch.split_vector(joint_vector)):
            basis = self._bases[session_index]
            streams = expand_seeds(next(session_seeds), basis.shape[1])
            basis[: context.row_count] = self._build_secret_rows(session_index, vector)
            basis[context.row_count :] = streams[: -len(parts)]
            offsets = interpolate_rows(basis_points, basis, list(parts))
            accumulate_share(offsets.ravel(), streams[-len(parts) :].ravel(), -1)
            for values, offset in zip(parts.values(), offsets, strict=True):
                values.append(encode_vector(offset))
        return parts

    def _build_secret_rows(self, session_index: int, vector: FieldVector) -> FieldMatrix:
        """Complete `vector` with uniform blinding, and put element k in row k mod `row_count`."""
        row_count = self.context.row_count
        length = row_count * self.context.column_counts[session_index] - len(vector)
        blinding = expand_seed(compute_digest("sharing/blinding", self._seed, session_index), length)
        return np.concatenate((vector, blinding)).reshape(-1, row_count).T


def _compute_secret(key: OneTimeKey, holder_key: bytes) -> bytes:
    """A cheater's prekey of small order makes its own shares public, as it could anyway."""
    try:
        return key.compute_shared_secret(holder_key)
    except ProtocolViolationError:
        return bytes(KEY_SIZE)
