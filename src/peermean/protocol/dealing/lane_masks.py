"""The commitment to one block of a lane mask, with which holders open single groups without the issuer.

A block's root covers one salted hash of its expansion per group, the *leaf*.
Groups of equal size form *segments*, which are hashed and sent separately:

    leaf = H(salt, the group's elements),  segment digest = H(leaves),  root = H(segment digests)

One *salt key* yields the salts of 64 consecutive groups, and replaces them if all of those are opened.
The blinding positions belong to no group, so no opening reveals them.
"""

from dataclasses import dataclass

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix, expand_keys, hash_rows
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector
from peermean.crypto.hashing import compute_digest
from peermean.protocol.core.batch_layout import BatchLayout

SALT_WORD_COUNT = 4
SALT_KEY_WORD_COUNT = 8
SALTS_PER_KEY = 64
MAX_SEGMENT_GROUP_COUNT = 2**14
_LEAF_NODE_DEPTH = 255
"""Separates these hashes from the nodes of a proof's Merkle tree."""
_SEGMENT_KEY = compute_digest("lane segment")

GroupMask = NDArray[np.bool_]


@dataclass(frozen=True)
class Segment:
    index: int
    groups: NDArray[np.intp]
    positions: NDArray[np.intp]
    """One row per group."""

    def derive_salt_keys(self, seed: bytes) -> WordMatrix:
        key_count = -(-len(self.groups) // SALTS_PER_KEY)
        stream = blake3(key=compute_digest("lane salt keys", seed, self.index))
        return decode_words(
            stream.digest(key_count * SALT_KEY_WORD_COUNT * ELEMENT_SIZE), SALT_KEY_WORD_COUNT
        )

    def compute_leaves(self, seed: bytes, expansion: FieldVector) -> WordMatrix:
        salts = expand_salt_keys(self.derive_salt_keys(seed))[: len(self.groups)]
        return compute_leaves(salts, expansion.take(self.positions))


class LaneGeometry:
    """The `segments` of a layout. Only candidates and their holders need them."""

    def __init__(self, layout: BatchLayout) -> None:
        positions = np.flatnonzero(layout.position_groups >= 0)
        position_groups = layout.position_groups[positions]
        # Sorting unique keys is five times faster than a stable argsort.
        positions = np.sort(position_groups.astype(np.intp) << 32 | positions) & 0xFFFFFFFF
        sizes = np.bincount(position_groups)
        offsets = np.cumsum(sizes) - sizes
        self.segments: list[Segment] = []
        for size in np.flatnonzero(np.bincount(sizes)[1:]) + 1:
            all_groups = np.flatnonzero(sizes == size)
            for start in range(0, len(all_groups), MAX_SEGMENT_GROUP_COUNT):
                groups = all_groups[start : start + MAX_SEGMENT_GROUP_COUNT]
                indexes = offsets[groups, np.newaxis] + np.arange(size)
                self.segments.append(Segment(len(self.segments), groups, positions.take(indexes)))

    def compute_seed_root(self, seed: bytes, expansion: FieldVector) -> bytes:
        """Return the root of the block whose `seed` has `expansion`."""
        return combine_segment_digests(
            tuple(hash_leaves(segment.compute_leaves(seed, expansion)) for segment in self.segments)
        )


def expand_salt_keys(salt_keys: WordMatrix) -> WordMatrix:
    return expand_keys(salt_keys).reshape(-1, SALT_WORD_COUNT)


def combine_segment_digests(segment_digests: tuple[bytes, ...]) -> bytes:
    return compute_digest("lane root", segment_digests)


def compute_leaves(salts: WordMatrix, rows: FieldMatrix) -> WordMatrix:
    return hash_rows(salts, rows, _LEAF_NODE_DEPTH)


def hash_leaves(leaves: WordMatrix) -> bytes:
    return blake3(leaves.astype("<u4", copy=False).data.cast("B"), key=_SEGMENT_KEY).digest()


def decode_words(data: bytes, row_length: int) -> WordMatrix:
    return np.frombuffer(data, dtype="<u4").reshape(-1, row_length)


def get_group_positions(layout: BatchLayout, groups: GroupMask) -> NDArray[np.intp]:
    """Return the layout's positions that belong to `groups`, in ascending order."""
    return np.flatnonzero((layout.position_groups >= 0) & groups.take(layout.position_groups, mode="clip"))
