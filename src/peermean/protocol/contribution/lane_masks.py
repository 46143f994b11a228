"""The form in which a lane mask is dealt, so that single groups can be opened verifiably.

The dealt vector has no element for a public position, so the mask is zero there by construction. It holds,
for each group, 4 blinding elements and the group's values, and then the layout's blinding positions.

A group's fingerprint is its blinding plus 4 random linear combinations of its values. It is uniform, and it
misses an error that was committed before the challenge with probability 2^-124. A payload's root covers one
salted hash per group. The salts derive from the payload, whose blinding positions are never opened.
"""

from hashlib import sha256

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.field import ELEMENT_SIZE, MODULUS, FieldVector, encode_vector, expand_seed
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import compute_digest
from peermean.statistics.layout import PUBLIC_GROUP, Layout

SALT_SIZE = 16

GroupMask = NDArray[np.bool_]


class LaneGeometry:
    """Maps between a layout's positions and the elements of the dealt vector."""

    def __init__(self, layout: Layout) -> None:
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
        self._sizes = np.bincount(groups, minlength=self.group_count + 1)[:-1] + FINGERPRINT_LENGTH
        self._starts = np.cumsum(self._sizes) - self._sizes
        self.length = len(groups) + FINGERPRINT_LENGTH * self.group_count
        self.all_groups: GroupMask = np.ones(self.group_count, dtype=np.bool_)

    def scatter_values(self, dealt_vector: FieldVector) -> FieldVector:
        """Return the mask at the layout's positions."""
        mask = np.zeros(self._layout.length, dtype=np.uint32)
        mask[self._positions] = dealt_vector[self._value_indexes]
        return mask

    def get_element_indexes(self, groups: GroupMask) -> NDArray[np.intp]:
        """Return the indexes of the blinding and the values of `groups` in the dealt vector."""
        return np.flatnonzero(np.repeat(groups, self._sizes))

    def extract_values(self, elements: FieldVector, groups: GroupMask) -> FieldVector:
        """Return the values among the `elements` of `groups`, in the order of the layout's positions."""
        dealt_vector = np.zeros(self.length, dtype=np.uint32)
        dealt_vector[self.get_element_indexes(groups)] = elements
        return self.scatter_values(dealt_vector)[get_group_positions(self._layout, groups)]

    def compute_fingerprints(
        self, challenge_seed: bytes, elements: FieldVector, groups: GroupMask
    ) -> FieldVector:
        """Return one row per group of `groups`, whose blinding and values are `elements`."""
        seed = compute_digest("group challenge", challenge_seed)
        weights = expand_seed(seed, self.length * FINGERPRINT_LENGTH).astype(np.uint64)
        weights = weights.reshape(self.length, FINGERPRINT_LENGTH)
        for offset, unit_row in enumerate(np.eye(FINGERPRINT_LENGTH, dtype=np.uint64)):
            weights[self._starts + offset] = unit_row
        products = weights[self.get_element_indexes(groups)] * elements[:, None] % MODULUS
        sizes = self._sizes[groups]
        sums = np.add.reduceat(products, np.cumsum(sizes) - sizes)
        fingerprints: FieldVector = (sums % MODULUS).astype(np.uint32)
        return fingerprints

    def derive_salts(self, payload: bytes) -> NDArray[np.uint8]:
        """Return one row of salt per group."""
        stream = blake3(compute_digest("group salts", payload)).digest(self.group_count * SALT_SIZE)
        return np.frombuffer(stream, dtype=np.uint8).reshape(self.group_count, SALT_SIZE)

    def compute_leaves(self, elements: FieldVector, salts: bytes, groups: GroupMask) -> bytes:
        """Return the concatenated hashes of `groups`, given their `elements` and `salts`."""
        data = encode_vector(elements)
        ends = (np.cumsum(self._sizes[groups]) * ELEMENT_SIZE).tolist()
        return b"".join(
            [
                sha256(salts[offset : offset + SALT_SIZE] + data[start:end]).digest()
                for offset, start, end in zip(range(0, len(salts), SALT_SIZE), [0, *ends], ends, strict=False)
            ]
        )

    def get_group_elements(self, dealt_vector: FieldVector) -> FieldVector:
        """Return `dealt_vector` without the layout's blinding positions."""
        return dealt_vector[: self._sizes.sum()]

    def compute_payload_root(self, payload: bytes, dealt_vector: FieldVector) -> bytes:
        salts = self.derive_salts(payload).tobytes()
        return compute_root(
            self.compute_leaves(self.get_group_elements(dealt_vector), salts, self.all_groups)
        )


def get_group_positions(layout: Layout, groups: GroupMask) -> NDArray[np.intp]:
    """Return the layout's positions that belong to `groups`, in ascending order."""
    positions = np.flatnonzero(layout.position_groups >= 0)
    return positions[groups[layout.position_groups[positions]]]


def compute_root(leaves: bytes) -> bytes:
    return compute_digest("group leaves", leaves)
