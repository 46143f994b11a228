"""Merkle forests over the columns of a matrix.

A level is a matrix with one digest per column. All trees of a forest have the same depth and are stored
side by side, so nodes 2i and 2i + 1 of a level are the children of node i of the next. The number of trees is
a multiple of `PACK_SIZE`. A node's height is the key of its hash, so a leaf cannot pose as an inner node.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from peermean.crypto.batch_hashing import (
    DIGEST_WORD_COUNT,
    KEY_WORD_COUNT,
    WordMatrix,
    WordVector,
    absorb_rows,
    hash_columns,
)
from peermean.crypto.modular import INPUT_MATRIX, INPUT_VECTOR, allocate_matrix, compile_kernel
from peermean.crypto.simd import PACK_SIZE, deinterleave_packs, load_pack, store_pack


def hash_leaves(columns: WordMatrix) -> WordMatrix:
    """Return the level of height 0."""
    return hash_columns(columns, 0)


def hash_leaves_in_parts(parts: Iterable[WordMatrix], row_count: int, column_count: int) -> WordMatrix:
    """Like `hash_leaves` for the stacked `parts`. All but the last have a multiple of 16 rows."""
    chaining_values, offset = np.zeros((KEY_WORD_COUNT, column_count), np.uint32), 0
    for rows in parts:
        absorb_rows(chaining_values, rows, offset, row_count)
        offset += len(rows)
    return chaining_values[:DIGEST_WORD_COUNT]


def build_levels(leaves: WordMatrix, last_height: int) -> list[WordMatrix]:
    """Return the levels from `leaves` to `last_height` inclusive."""
    levels = [leaves]
    for height in range(last_height):
        levels.append(hash_columns(_pair_siblings(levels[-1]), height + 1))
    return levels


def get_paths(levels: Sequence[WordMatrix], indexes: WordVector) -> list[WordMatrix]:
    """Return, for each of `levels`, the siblings on the paths from nodes `indexes` of the first level."""
    return [level.take((indexes >> height) ^ 1, axis=1) for height, level in enumerate(levels)]


@compile_kernel(INPUT_MATRIX, INPUT_VECTOR, INPUT_MATRIX)
def compute_roots(leaves: WordMatrix, indexes: WordVector, paths: WordMatrix) -> WordMatrix:
    """Return the root that each leaf leads to; `paths` is the concatenated result of `get_paths`."""
    nodes = leaves.copy()
    children = allocate_matrix(2 * DIGEST_WORD_COUNT, len(indexes))
    for height in range(len(paths) // DIGEST_WORD_COUNT):
        for word in range(DIGEST_WORD_COUNT):
            for tree in range(len(indexes)):
                node, sibling = nodes[word, tree], paths[height * DIGEST_WORD_COUNT + word, tree]
                is_right_child = indexes[tree] & np.uint32(1 << height)
                children[word, tree] = sibling if is_right_child else node
                children[DIGEST_WORD_COUNT + word, tree] = node if is_right_child else sibling
        nodes = hash_columns(children, height + 1)
    return nodes


@compile_kernel(INPUT_MATRIX)
def _pair_siblings(level: WordMatrix) -> WordMatrix:
    """Return one column for each parent: the digest of its left child, then that of its right child."""
    pairs = allocate_matrix(2 * DIGEST_WORD_COUNT, level.shape[1] // 2)
    for word in range(DIGEST_WORD_COUNT):
        for parent in range(0, pairs.shape[1] - PACK_SIZE + 1, PACK_SIZE):
            left, right = deinterleave_packs(
                load_pack(level, (word, 2 * parent)), load_pack(level, (word, 2 * parent + PACK_SIZE))
            )
            store_pack(pairs, (word, parent), left)
            store_pack(pairs, (DIGEST_WORD_COUNT + word, parent), right)
    return pairs
