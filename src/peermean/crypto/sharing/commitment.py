"""The public description of one sharing: its context, and the dealer's commitment to every share."""

import operator
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.field import compute_bounds
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.layout import count_blinding_columns
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.prekeys import Prekey

FORMAT_VERSION = 1
SEED_SIZE = DIGEST_SIZE


class Role(IntEnum):
    INPUT = 0
    MASK = 1
    PACKED_LANE_MASK = 2
    UNPACKED_LANE_MASK = 3

    @property
    def row_count(self) -> int:
        return 1 if self is Role.UNPACKED_LANE_MASK else ROW_COUNT


@dataclass(slots=True)
class SharingContext:
    """Everything that streams and points are bound to. No role may take these fields on the dealer's word.

    In particular, a holder whose key is false or omitted can neither derive its share nor prove fraud.
    """

    session_ids: tuple[bytes, ...]
    aligned_lengths: tuple[int, ...]
    """Those of the sessions' `BatchCircuit`."""
    dealer: bytes
    owner: bytes
    """The member whose entry this is. It differs from `dealer` for a mask."""
    version: int
    role: Role
    shard: int
    holder_keys: tuple[bytes | None, ...]
    """The roster's X25519 key of each share index. None marks an index that gets no share."""
    prekeys: Mapping[int, Prekey] = field(default_factory=dict, compare=False)
    """By share index, the keys that the dealer uses instead. The others learn them from the offsets."""
    digest: bytes = field(init=False, compare=False)
    row_count: int = field(init=False, compare=False)
    column_counts: list[int] = field(init=False, compare=False)
    """The length of each session's part of a share, with its blinding."""
    part_bounds: NDArray[np.intp] = field(init=False, compare=False)
    """The start of each session's part in a whole share, and then the end of the last."""

    def __post_init__(self) -> None:
        if not 0 < len(set(self.session_ids)) == len(self.session_ids) == len(self.aligned_lengths):
            raise ValueError("session_ids must be distinct, not empty, and as many as aligned_lengths")
        if len(self.holder_keys) != SHARE_COUNT or sum(map(bool, self.holder_keys)) < READ_QUORUM:
            raise ValueError(
                f"holder_keys must have {SHARE_COUNT} items, at least {READ_QUORUM} of them keys"
            )
        sessions, entry = (self.session_ids, self.aligned_lengths), (self.dealer, self.owner, self.version)
        self.digest = compute_digest(
            "sharing/context", FORMAT_VERSION, sessions, entry, self.role, self.shard, self.holder_keys
        )
        self.row_count = row_count = self.role.row_count
        blinding_count = count_blinding_columns(row_count)
        self.column_counts = [length // row_count + blinding_count for length in self.aligned_lengths]
        self.part_bounds = compute_bounds(self.column_counts)

    @property
    def active_keys(self) -> dict[int, bytes]:
        return {index: key for index, key in enumerate(self.holder_keys) if key is not None}

    @property
    def basis_size(self) -> int:
        """The number of shares that determine a polynomial."""
        return self.row_count + PRIVACY_THRESHOLD

    def is_active(self, share_index: int) -> bool:
        return 0 <= share_index < SHARE_COUNT and self.holder_keys[share_index] is not None

    def compute_part_bounds(self, session_indexes: Sequence[int]) -> NDArray[np.intp]:
        """Like `part_bounds`, for the parts of the ascending `session_indexes`."""
        if len(session_indexes) == len(self.session_ids):
            return self.part_bounds
        return compute_bounds(map(self.column_counts.__getitem__, session_indexes))

    def get_stream_key(self, share_index: int, prekey: bytes) -> bytes:
        """Return the holder's public key at an active `share_index`, given the `prekey` of its offset."""
        return prekey or self.holder_keys[share_index] or b""

    def are_stream_indexes_valid(self, indexes: bytes) -> bool:
        """Return whether `indexes` are 16 active share indexes in ascending order."""
        return (
            len(indexes) == PRIVACY_THRESHOLD
            and all(map(operator.lt, indexes, indexes[1:]))
            and indexes[-1] < SHARE_COUNT
            and all(operator.itemgetter(*indexes)(self.holder_keys))
        )

    def derive_stream_seeds(self, share_index: int, shared_secret: bytes) -> list[bytes]:
        """Return a seed for each session. None reveals another, also of the same holder's other indexes."""
        hasher = blake3(shared_secret + bytes([share_index]), key=self.digest)
        seeds = hasher.digest(SEED_SIZE * len(self.session_ids))
        return [seeds[start : start + SEED_SIZE] for start in range(0, len(seeds), SEED_SIZE)]


class Commitment(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Fixes every share, and one polynomial per column. `fingerprints.Sharing` validates it."""

    one_time_key: bytes
    stream_indexes: bytes
    """The 16 share indexes whose stream is their share, in ascending order."""
    offset_root: bytes
    binding_fingerprints: bytes = b""
    """For each row of the basis and each session, the fingerprints at the two binding points."""
    possession_proof: bytes = b""
    """The one-time key's signature of `compute_digest`."""
    fingerprint_root: bytes = b""
    """Optional: the root of every share's binding fingerprints. An *abridged* commitment has only this."""

    @property
    def is_abridged(self) -> bool:
        return bool(self.fingerprint_root) and not self.binding_fingerprints

    def compute_point_seed(self, context: SharingContext) -> bytes:
        """Return the digest of everything that determines a share."""
        return compute_digest(
            "sharing/shares", context.digest, self.one_time_key, self.stream_indexes, self.offset_root
        )

    def compute_digest(self, point_seed: bytes) -> bytes:
        """Return the digest that identifies the sharing in an entry's header."""
        if self.fingerprint_root:
            return compute_digest("sharing/rooted commitment", point_seed, self.fingerprint_root)
        return compute_digest("sharing/commitment", point_seed, self.binding_fingerprints)
