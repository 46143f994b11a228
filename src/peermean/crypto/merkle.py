"""Merkle forests over salted leaves.

A level is a matrix with one digest per row. All trees of a forest have the same depth and are stored
side by side, so nodes 2i and 2i + 1 of a level are the children of node i of the next. Each digest is
bound to its height by BLAKE2's `node_depth` parameter, so a leaf cannot pose as an inner node.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import WordMatrix, hash_rows


def hash_leaves(salts: WordMatrix, values: WordMatrix) -> WordMatrix:
    """Return the level of height 0, with one leaf for each row of `salts` and `values`."""
    return hash_rows(np.ascontiguousarray(salts), np.ascontiguousarray(values), 0)


def build_levels(leaves: WordMatrix, depth: int) -> list[WordMatrix]:
    """Return the levels of heights 0 to `depth`; the last holds the roots."""
    levels = [leaves]
    for height in range(1, depth + 1):
        levels.append(_hash_children(levels[-1].reshape(len(levels[-1]) // 2, -1), height))
    return levels


def get_paths(levels: Sequence[WordMatrix], indexes: NDArray[np.int64]) -> list[WordMatrix]:
    """Return, for each of `levels`, the siblings on the paths from nodes `indexes` of the first level."""
    return [level[(indexes >> height) ^ 1] for height, level in enumerate(levels)]


def compute_roots(leaves: WordMatrix, indexes: NDArray[np.int64], paths: NDArray[np.uint32]) -> WordMatrix:
    """Return the root that each leaf leads to; `paths` holds one matrix of siblings per height."""
    nodes = leaves
    path_bits = (indexes >> np.arange(len(paths))[:, np.newaxis] & 1).astype(bool)[:, :, np.newaxis]
    for height, (siblings, is_right_child) in enumerate(zip(paths, path_bits, strict=True)):
        nodes = hash_rows(
            np.where(is_right_child, siblings, nodes), np.where(is_right_child, nodes, siblings), height + 1
        )
    return nodes


def _hash_children(children: WordMatrix, height: int) -> WordMatrix:
    return hash_rows(children, np.empty((len(children), 0), np.uint32), height)
