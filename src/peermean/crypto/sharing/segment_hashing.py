"""Keyed BLAKE3 of consecutive segments of any lengths, with one chunk or parent node in each SIMD lane.

The library vectorizes only within a message of many chunks, and a session's part of an offset has about 3.
"""

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.batch_hashing import (
    BLOCK_WORD_COUNT,
    CHUNK_END,
    CHUNK_START,
    CHUNK_WORD_COUNT,
    KEY_WORD_COUNT,
    KEYED_HASH,
    ROOT,
    WordMatrix,
    WordVector,
    compress_blocks,
    create_state,
)
from peermean.crypto.modular import (
    INPUT_INDEXES,
    INPUT_VECTOR,
    allocate_matrix,
    compile_inline,
    compile_kernel,
)
from peermean.crypto.simd import PACK_SIZE, deinterleave_packs, load_pack, store_pack

_PARENT = 4
_START, _LENGTH, _COUNTER, _FIRST_FLAGS, _LAST_FLAGS = range(5)
"""The columns of a node: its range of words, its chunk counter, and the flags of its first and last block."""
_COLUMN_COUNT = 5


@compile_inline
def _transpose_blocks(state: WordMatrix, blocks: WordMatrix) -> None:
    """Make each row of `blocks` one lane's message in `state`. It overwrites `blocks`."""
    messages, half_count = state[BLOCK_WORD_COUNT:], PACK_SIZE // 2
    for source, target in ((blocks, messages), (messages, blocks), (blocks, messages), (messages, blocks)):
        for row in range(half_count):
            even, odd = deinterleave_packs(
                load_pack(source, (2 * row, 0)), load_pack(source, (2 * row + 1, 0))
            )
            store_pack(target, (row, 0), even)
            store_pack(target, (half_count + row, 0), odd)
    for row in range(BLOCK_WORD_COUNT):
        store_pack(messages, (row, 0), load_pack(blocks, (row, 0)))


@compile_kernel(INPUT_VECTOR, INPUT_INDEXES.copy(ndim=2), INPUT_VECTOR)
def _hash_nodes(words: WordVector, nodes: NDArray[np.intp], key: WordVector) -> WordMatrix:
    """Return the chaining value of each of `nodes`."""
    values = np.empty((len(nodes), KEY_WORD_COUNT), np.uint32)
    state, blocks = create_state(), allocate_matrix(PACK_SIZE, BLOCK_WORD_COUNT)
    parameters = allocate_matrix(3, PACK_SIZE)
    for first in range(0, len(nodes), PACK_SIZE):
        lane_count = min(PACK_SIZE, len(nodes) - first)
        for word in range(KEY_WORD_COUNT):
            store_pack(state, (word, 0), key[word])
        position, unfinished_count = 0, lane_count
        while unfinished_count:
            last_lanes = 0
            for lane in range(lane_count):
                node = first + lane
                start, length = nodes[node, _START] + position, nodes[node, _LENGTH] - position
                flags = KEYED_HASH | (0 if position else nodes[node, _FIRST_FLAGS])
                if length >= BLOCK_WORD_COUNT:
                    store_pack(blocks, (lane, 0), load_pack(words, start))
                else:
                    store_pack(blocks, (lane, 0), 0)
                    for word in range(length):
                        blocks[lane, word] = words[start + word]
                if length <= BLOCK_WORD_COUNT and (length > 0 or not position):
                    flags |= nodes[node, _LAST_FLAGS]
                    last_lanes |= 1 << lane
                parameters[0, lane] = nodes[node, _COUNTER]
                parameters[1, lane] = 4 * min(length, BLOCK_WORD_COUNT)
                parameters[2, lane] = flags
            _transpose_blocks(state, blocks)
            counters, byte_counts = load_pack(parameters, (0, 0)), load_pack(parameters, (1, 0))
            compress_blocks(state, counters, byte_counts, load_pack(parameters, (2, 0)))
            for lane in range(lane_count if last_lanes else 0):
                if last_lanes >> lane & 1:
                    unfinished_count -= 1
                    for word in range(KEY_WORD_COUNT):
                        values[first + lane, word] = state[word, lane]
            position += BLOCK_WORD_COUNT
    return values


@compile_kernel(INPUT_VECTOR, INPUT_INDEXES, INPUT_VECTOR)
def hash_segments(words: WordVector, bounds: NDArray[np.intp], key: WordVector) -> WordMatrix:
    """Return a row with `blake3(segment, key=key)` for the `words` between each two of `bounds`."""
    segment_count = len(bounds) - 1
    nodes = np.empty((len(words) // CHUNK_WORD_COUNT + segment_count, _COLUMN_COUNT), np.intp)
    first_rows, row_counts = np.empty(segment_count, np.intp), np.empty(segment_count, np.intp)
    node_count = 0
    for segment in range(segment_count):
        length = bounds[segment + 1] - bounds[segment]
        if length < 0 or bounds[segment] < 0 or bounds[segment + 1] > len(words):
            raise ValueError("bounds must ascend within words")
        chunk_count = max((length + CHUNK_WORD_COUNT - 1) // CHUNK_WORD_COUNT, 1)
        first_rows[segment], row_counts[segment] = node_count, chunk_count
        for chunk in range(chunk_count):
            offset, last_flags = chunk * CHUNK_WORD_COUNT, CHUNK_END | (ROOT if chunk_count == 1 else 0)
            chunk_length = min(CHUNK_WORD_COUNT, length - offset)
            nodes[node_count] = bounds[segment] + offset, chunk_length, chunk, CHUNK_START, last_flags
            node_count += 1
    values = _hash_nodes(words, nodes[:node_count], key)
    # Each level merges adjacent pairs in place. An odd last node moves up unchanged, as in BLAKE3's tree.
    while node_count:
        node_count = 0
        for segment in range(segment_count):
            for pair in range(row_counts[segment] // 2):
                start = KEY_WORD_COUNT * (first_rows[segment] + 2 * pair)
                nodes[node_count] = (
                    start,
                    BLOCK_WORD_COUNT,
                    0,
                    _PARENT,
                    ROOT if row_counts[segment] == 2 else 0,
                )
                node_count += 1
        parents, node_count = _hash_nodes(values.ravel(), nodes[:node_count], key), 0
        for segment in range(segment_count):
            first, row_count = first_rows[segment], row_counts[segment]
            row_counts[segment] = (row_count + 1) // 2
            for row in range(row_counts[segment]):
                is_parent = 2 * row + 1 < row_count
                for word in range(KEY_WORD_COUNT):
                    values[first + row, word] = (
                        parents[node_count, word] if is_parent else values[first + 2 * row, word]
                    )
                node_count += is_parent
    digests = np.empty((segment_count, KEY_WORD_COUNT), np.uint32)
    for segment in range(segment_count):
        for word in range(KEY_WORD_COUNT):
            digests[segment, word] = values[first_rows[segment], word]
    return digests
