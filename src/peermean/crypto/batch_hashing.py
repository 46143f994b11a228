"""BLAKE2s (RFC 7693) of many messages of equal length, vectorized across the messages.

A proof hashes about 15,000 short messages, and one library call for each would cost more than the rest
of the proof. Messages and digests are rows of little-endian 32-bit words.
"""

from typing import Any

import numpy as np
from numpy import uint32, uint64
from numpy.typing import NDArray

from peermean.crypto.modular import INPUT_MATRIX, INTEGER, compile_inline, compile_kernel

WordMatrix = NDArray[np.uint32]

# 224-bit digests: two of them fit one compression, and finding a collision takes 2^112 evaluations.
DIGEST_WORD_COUNT = 7

_BATCH_SIZE = 32
_BLOCK_WORD_COUNT = 16
_INITIAL_STATE = np.array(
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19], uint32
)
_MESSAGE_SCHEDULE = np.array(
    [
        [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
        [14, 10, 4, 8, 9, 15, 13, 6, 1, 12, 0, 2, 11, 7, 5, 3],
        [11, 8, 12, 0, 5, 2, 15, 13, 10, 14, 3, 6, 7, 1, 9, 4],
        [7, 9, 3, 1, 13, 12, 11, 14, 2, 6, 5, 10, 4, 0, 15, 8],
        [9, 0, 5, 7, 2, 4, 10, 15, 14, 1, 11, 12, 6, 8, 3, 13],
        [2, 12, 6, 10, 0, 11, 8, 3, 4, 13, 7, 5, 15, 14, 1, 9],
        [12, 5, 1, 15, 14, 13, 4, 10, 0, 7, 6, 3, 9, 2, 8, 11],
        [13, 11, 7, 14, 12, 1, 3, 9, 5, 0, 15, 4, 8, 6, 2, 10],
        [6, 15, 14, 9, 11, 3, 0, 8, 12, 2, 13, 7, 1, 4, 10, 5],
        [10, 2, 8, 4, 7, 6, 1, 5, 15, 11, 9, 14, 3, 12, 13, 0],
    ]
)

# One flat buffer holds 16 work words, 16 message words and 8 chaining words, each for a whole batch.
# Constant offsets let LLVM prove that the words do not alias, which it needs in order to vectorize.
_BLOCK = 16 * _BATCH_SIZE
_CHAIN = 32 * _BATCH_SIZE
_BUFFER_SIZE = 40 * _BATCH_SIZE


@compile_inline
def _allocate_buffer() -> NDArray[uint32]:
    """Allocate at a 64-byte boundary, so that no vector access spans two cache lines."""
    buffer = np.zeros(_BUFFER_SIZE + 16, uint32)
    return buffer[(64 - int(buffer.ctypes.data) % 64) // 4 :]


@compile_inline
def _rotate_right(word: Any, bit_count: int) -> uint32:
    return uint32((uint32(word) >> uint32(bit_count)) | uint32(uint32(word) << uint32(32 - bit_count)))


@compile_inline
def _mix_words(buffer: NDArray[uint32], round_index: int, step: int, a: int, b: int, c: int, d: int) -> None:
    """Apply the function G of RFC 7693 to the work words `a`, `b`, `c` and `d`."""
    # The mask changes no value; it tells LLVM that the message words cannot alias the work words.
    first_word = _BLOCK + (_MESSAGE_SCHEDULE[round_index, 2 * step] & 15) * _BATCH_SIZE
    second_word = _BLOCK + (_MESSAGE_SCHEDULE[round_index, 2 * step + 1] & 15) * _BATCH_SIZE
    for lane in range(_BATCH_SIZE):
        word_a = buffer[a * _BATCH_SIZE + lane]
        word_b = buffer[b * _BATCH_SIZE + lane]
        word_c = buffer[c * _BATCH_SIZE + lane]
        word_d = buffer[d * _BATCH_SIZE + lane]
        word_a = uint32(word_a + word_b + buffer[first_word + lane])
        word_d = _rotate_right(word_d ^ word_a, 16)
        word_c = uint32(word_c + word_d)
        word_b = _rotate_right(word_b ^ word_c, 12)
        word_a = uint32(word_a + word_b + buffer[second_word + lane])
        word_d = _rotate_right(word_d ^ word_a, 8)
        word_c = uint32(word_c + word_d)
        buffer[a * _BATCH_SIZE + lane] = word_a
        buffer[b * _BATCH_SIZE + lane] = _rotate_right(word_b ^ word_c, 7)
        buffer[c * _BATCH_SIZE + lane] = word_c
        buffer[d * _BATCH_SIZE + lane] = word_d


@compile_inline
def _compress_blocks(buffer: NDArray[uint32], byte_count: int, is_last: bool) -> None:
    """Absorb the blocks into the chaining values; `byte_count` includes these blocks."""
    for index in range(8 * _BATCH_SIZE):
        buffer[index] = buffer[_CHAIN + index]
    for word in range(8):
        constant = _INITIAL_STATE[word] ^ (byte_count if word == 4 else 0)
        constant ^= 0xFFFFFFFF if word == 6 and is_last else 0
        for lane in range(_BATCH_SIZE):
            buffer[(8 + word) * _BATCH_SIZE + lane] = constant
    for round_index in range(len(_MESSAGE_SCHEDULE)):
        _mix_words(buffer, round_index, 0, 0, 4, 8, 12)
        _mix_words(buffer, round_index, 1, 1, 5, 9, 13)
        _mix_words(buffer, round_index, 2, 2, 6, 10, 14)
        _mix_words(buffer, round_index, 3, 3, 7, 11, 15)
        _mix_words(buffer, round_index, 4, 0, 5, 10, 15)
        _mix_words(buffer, round_index, 5, 1, 6, 11, 12)
        _mix_words(buffer, round_index, 6, 2, 7, 8, 13)
        _mix_words(buffer, round_index, 7, 3, 4, 9, 14)
    for index in range(8 * _BATCH_SIZE):
        buffer[_CHAIN + index] ^= buffer[index] ^ buffer[8 * _BATCH_SIZE + index]


@compile_inline
def _load_words(buffer: NDArray[uint32], messages: WordMatrix, first: int, count: int, start: int) -> None:
    """Transpose words `start` to `start` + 15 of `count` messages, as far as those words exist."""
    for word in range(max(0, -start), min(_BLOCK_WORD_COUNT, messages.shape[1] - start)):
        target, source = uint64(_BLOCK + word * _BATCH_SIZE), uint64(start + word)
        for lane in range(uint64(count)):
            buffer[target + lane] = messages[uint64(first) + lane, source]


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX, INTEGER)
def hash_rows(prefixes: WordMatrix, suffixes: WordMatrix, node_depth: int) -> WordMatrix:
    """Hash each row of `prefixes` followed by the same row of `suffixes`.

    The result equals `hashlib.blake2s(message, digest_size=28, node_depth=node_depth)`.
    """
    initial_state = _INITIAL_STATE.copy()
    initial_state[0] ^= 0x01010000 | 4 * DIGEST_WORD_COUNT
    initial_state[3] ^= node_depth << 16
    word_count = prefixes.shape[1] + suffixes.shape[1]
    digests = np.empty((len(prefixes), DIGEST_WORD_COUNT), uint32)
    buffer = _allocate_buffer()
    for first in range(0, len(prefixes), _BATCH_SIZE):
        count = min(_BATCH_SIZE, len(prefixes) - first)
        for index in range(8 * _BATCH_SIZE):
            buffer[_CHAIN + index] = initial_state[index // _BATCH_SIZE]
        for start in range(0, word_count, _BLOCK_WORD_COUNT):
            end = min(start + _BLOCK_WORD_COUNT, word_count)
            for index in range((end - start) * _BATCH_SIZE, _BLOCK_WORD_COUNT * _BATCH_SIZE):
                buffer[_BLOCK + index] = 0
            _load_words(buffer, prefixes, first, count, start)
            _load_words(buffer, suffixes, first, count, start - prefixes.shape[1])
            _compress_blocks(buffer, 4 * end, end == word_count)
        for lane in range(count):
            for word in range(DIGEST_WORD_COUNT):
                digests[first + lane, word] = buffer[_CHAIN + word * _BATCH_SIZE + lane]
    return digests
