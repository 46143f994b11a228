"""The form in which a lane mask is dealt, so that single groups can be opened verifiably.

The dealt vector has no element for a public position, so the mask is zero there by construction. It holds,
for each group, 4 blinding elements and the group's values, and then the layout's blinding positions. Hashes
and fingerprints are computed on a matrix with one zero-padded row per group.

A group's fingerprint is its blinding plus 4 random linear combinations of its values. It is uniform, and it
misses an error that was committed before the challenge with probability 2^-123. A payload's root covers one
salted hash per group. The salts derive from the payload, whose blinding positions are never opened.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix, hash_rows
from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, compute_inner_products, expand_seed
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import compute_digest
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.dealing.items import Payload
from peermean.statistics.layout import PUBLIC_GROUP

SALT_WORD_COUNT = 4
_LEAF_NODE_DEPTH = 255
"""Separates these hashes from the nodes of a proof's Merkle tree."""

GroupMask = NDArray[np.bool_]


class LaneGeometry:
    """Maps between a layout's positions, the elements of the dealt vector, and the rows of the groups."""

    def __init__(self, layout: BatchLayout) -> None:
        self.group_count = layout.group_count
        self._layout = layout
        positions = np.flatnonzero(layout.position_groups != PUBLIC_GROUP)
        groups = layout.position_groups[positions].astype(np.int64)
        groups[groups < 0] = self.group_count
        order = np.argsort(groups, kind="stable")
        groups = groups[order]
        self._positions = positions[order]
        blinding_counts = FINGERPRINT_LENGTH * np.minimum(groups + 1, self.group_count)
        self._value_indexes = np.arange(len(groups)) + blinding_counts
        sizes = np.bincount(groups, minlength=self.group_count + 1)[:-1] + FINGERPRINT_LENGTH
        self._is_element = np.arange(sizes.max()) < sizes[:, np.newaxis]
        self.length = len(groups) + FINGERPRINT_LENGTH * self.group_count
        self._group_element_count = int(sizes.sum())

    def scatter_values(self, dealt_vector: FieldVector) -> FieldVector:
        """Return the mask at the layout's positions. For a matrix, do so for each row."""
        mask = np.zeros((*dealt_vector.shape[:-1], self._layout.length), dtype=np.uint32)
        mask[..., self._positions] = dealt_vector[..., self._value_indexes]
        return mask

    def build_rows(self, dealt_vector: FieldVector) -> FieldMatrix:
        """Return the row of every group."""
        return _pad_rows(dealt_vector[: self._group_element_count], self._is_element)

    def count_elements(self, groups: GroupMask) -> int:
        return int(np.count_nonzero(self._is_element[groups]))

    def pack_rows(self, rows: FieldMatrix, groups: GroupMask) -> FieldVector:
        """Remove the padding from `rows`, which are those of `groups`."""
        elements: FieldVector = rows[self._is_element[groups]]
        return elements

    def unpack_rows(self, elements: FieldVector, groups: GroupMask) -> FieldMatrix:
        """Invert `pack_rows`."""
        return _pad_rows(elements, self._is_element[groups])

    def extract_values(self, rows: FieldMatrix, groups: GroupMask) -> FieldVector:
        """Return the values in `rows`, which are those of `groups`, ordered by layout position."""
        dealt_vector = np.zeros(self.length, dtype=np.uint32)
        is_selected = (self._is_element & groups[:, np.newaxis])[self._is_element]
        dealt_vector[: self._group_element_count][is_selected] = self.pack_rows(rows, groups)
        return self.scatter_values(dealt_vector)[get_group_positions(self._layout, groups)]

    def compute_payload_root(self, payload: Payload, rows: FieldMatrix) -> bytes:
        return compute_root(compute_leaves(derive_salts(payload, self.group_count), rows))


def get_group_positions(layout: BatchLayout, groups: GroupMask) -> NDArray[np.intp]:
    """Return the layout's positions that belong to `groups`, in ascending order."""
    positions = np.flatnonzero(layout.position_groups >= 0)
    return positions[groups[layout.position_groups[positions]]]


def compute_group_fingerprints(challenge_seed: bytes, rows: FieldMatrix) -> FieldMatrix:
    seed = compute_digest("group challenge", challenge_seed)
    weights = expand_seed(seed, FINGERPRINT_LENGTH * rows.shape[1]).reshape(FINGERPRINT_LENGTH, -1)
    weights[:, :FINGERPRINT_LENGTH] = np.eye(FINGERPRINT_LENGTH, dtype=np.uint32)
    return compute_inner_products(rows, weights)


def derive_salts(payload: Payload, group_count: int) -> WordMatrix:
    stream = blake3(compute_digest("group salts", payload)).digest(
        group_count * SALT_WORD_COUNT * ELEMENT_SIZE
    )
    return decode_words(stream, SALT_WORD_COUNT)


def decode_words(data: bytes, row_length: int) -> WordMatrix:
    return np.frombuffer(data, dtype="<u4").reshape(-1, row_length)


def compute_leaves(salts: WordMatrix, rows: FieldMatrix) -> WordMatrix:
    return hash_rows(salts, rows, _LEAF_NODE_DEPTH)


def compute_root(leaves: WordMatrix) -> bytes:
    return compute_digest("group leaves", leaves.astype("<u4", copy=False).tobytes())


def _pad_rows(elements: FieldVector, is_element: NDArray[np.bool_]) -> FieldMatrix:
    rows = np.zeros(is_element.shape, dtype=np.uint32)
    rows[is_element] = elements
    return rows
