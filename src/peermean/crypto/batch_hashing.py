"""Keyed BLAKE3 of many messages of equal length, or many blocks of one output stream, a pack at a time.

A proof hashes about 15,000 short messages, and one library call for each would cost more than the rest
of the proof. Messages and digests consist of little-endian 32-bit words.

The key of a message is its `domain`, as a little-endian integer. BLAKE3's tree mode is not implemented: each
further 1,024 bytes are hashed under the 32-byte digest of the previous ones as the key.
"""

from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.modular import (
    INPUT_BYTES,
    INPUT_MATRIX,
    INPUT_VECTOR,
    INTEGER,
    MATRIX,
    allocate_matrix,
    compile_inline,
    compile_kernel,
)
from peermean.crypto.simd import (
    PACK_SIZE,
    Words,
    add_words,
    broadcast_word,
    gather_pack,
    load_pack,
    rotate_right,
    store_pack,
    xor_words,
)

WordVector = NDArray[np.uint32]
WordMatrix = NDArray[np.uint32]

# 224-bit digests: two of them fit one compression, and finding a collision takes 2^112 evaluations.
DIGEST_WORD_COUNT = 7
BLOCK_WORD_COUNT = 16

CHUNK_WORD_COUNT = 256
_BLOCK_SIZE = 4 * BLOCK_WORD_COUNT
KEY_WORD_COUNT = 8
_WORD_TYPE = np.dtype("<u4")
CHUNK_START, CHUNK_END, ROOT, KEYED_HASH = 1, 2, 8, 16
_INITIALIZATION_VECTOR = np.array(
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19],
    np.uint32,
)
_COUNTER_OFFSETS = np.arange(PACK_SIZE, dtype=np.uint32)
# The rows of a state that hold the message words of each round.
_MESSAGE_SCHEDULE = BLOCK_WORD_COUNT + np.array(
    [
        [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
        [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8],
        [3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1],
        [10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6],
        [12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4],
        [9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7],
        [11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13],
    ],
    np.uint8,
)


def decode_key(key: bytes) -> WordVector:
    if len(key) != 4 * KEY_WORD_COUNT:
        raise ValueError(f"key has {len(key)} bytes, expected {4 * KEY_WORD_COUNT}")
    return np.frombuffer(key, _WORD_TYPE)


@compile_inline
def create_state() -> WordMatrix:
    """Return rows for 16 output words, of which the first 8 are the chaining value, and 16 message words."""
    return allocate_matrix(2 * BLOCK_WORD_COUNT, PACK_SIZE)


@compile_inline
def _mix_words(
    state: WordMatrix, round_index: int, step: int, a: Words, b: Words, c: Words, d: Words
) -> tuple[Words, Words, Words, Words]:
    """Apply the function G of the BLAKE3 specification."""
    a = add_words(add_words(a, load_pack(state, (_MESSAGE_SCHEDULE[round_index, 2 * step], 0))), b)
    d = rotate_right(xor_words(d, a), 16)
    c = add_words(c, d)
    b = rotate_right(xor_words(b, c), 12)
    a = add_words(add_words(a, load_pack(state, (_MESSAGE_SCHEDULE[round_index, 2 * step + 1], 0))), b)
    d = rotate_right(xor_words(d, a), 8)
    c = add_words(c, d)
    return a, rotate_right(xor_words(b, c), 7), c, d


@compile_inline
def _load_four_rows(state: WordMatrix, row: int) -> tuple[Words, Words, Words, Words]:
    first, second = load_pack(state, (row, 0)), load_pack(state, (row + 1, 0))
    return first, second, load_pack(state, (row + 2, 0)), load_pack(state, (row + 3, 0))


@compile_inline
def compress_blocks(state: WordMatrix, counters: Words, byte_counts: Words, flags: Words) -> None:
    """Compute the output words of `state` from its chaining value and its `byte_counts` message bytes."""
    for word in range(4):
        store_pack(state, (8 + word, 0), _INITIALIZATION_VECTOR[word])
    store_pack(state, (12, 0), counters)
    store_pack(state, (13, 0), 0)
    store_pack(state, (14, 0), byte_counts)
    store_pack(state, (15, 0), flags)
    a0, a1, a2, a3 = _load_four_rows(state, 0)
    b0, b1, b2, b3 = _load_four_rows(state, 4)
    c0, c1, c2, c3 = _load_four_rows(state, 8)
    d0, d1, d2, d3 = _load_four_rows(state, 12)
    for round_index in range(len(_MESSAGE_SCHEDULE)):
        a0, b0, c0, d0 = _mix_words(state, round_index, 0, a0, b0, c0, d0)
        a1, b1, c1, d1 = _mix_words(state, round_index, 1, a1, b1, c1, d1)
        a2, b2, c2, d2 = _mix_words(state, round_index, 2, a2, b2, c2, d2)
        a3, b3, c3, d3 = _mix_words(state, round_index, 3, a3, b3, c3, d3)
        a0, b1, c2, d3 = _mix_words(state, round_index, 4, a0, b1, c2, d3)
        a1, b2, c3, d0 = _mix_words(state, round_index, 5, a1, b2, c3, d0)
        a2, b3, c0, d1 = _mix_words(state, round_index, 6, a2, b3, c0, d1)
        a3, b0, c1, d2 = _mix_words(state, round_index, 7, a3, b0, c1, d2)
    low_words, high_words = (a0, a1, a2, a3, b0, b1, b2, b3), (c0, c1, c2, c3, d0, d1, d2, d3)
    for word in range(8):
        store_pack(state, (8 + word, 0), xor_words(high_words[word], load_pack(state, (word, 0))))
        store_pack(state, (word, 0), xor_words(low_words[word], high_words[word]))


@compile_inline
def _absorb_pack(state: WordMatrix, words: WordMatrix, column: int, offset: int, message_length: int) -> None:
    """Compress `PACK_SIZE` columns of `words`, from `column` on. They start at word `offset` of a message."""
    for start in range(0, len(words), BLOCK_WORD_COUNT):
        end = min(start + BLOCK_WORD_COUNT, len(words))
        for word in range(BLOCK_WORD_COUNT):
            pack = load_pack(words, (start + word, column)) if start + word < end else broadcast_word(0)
            store_pack(state, (BLOCK_WORD_COUNT + word, 0), pack)
        flags = 0 if (offset + start) % CHUNK_WORD_COUNT else CHUNK_START
        if offset + end == message_length or (offset + end) % CHUNK_WORD_COUNT == 0:
            flags |= CHUNK_END | ROOT
        compress_blocks(state, 0, 4 * (end - start), flags | KEYED_HASH)


@compile_kernel(MATRIX, INPUT_MATRIX, INTEGER, INTEGER)
def absorb_rows(chaining_values: WordMatrix, rows: WordMatrix, offset: int, message_length: int) -> None:
    """Hash the columns of `rows` as the words from `offset` on of messages with `message_length` words.

    Each column of `chaining_values` has the key before a message's first rows, and the digest after its last.
    """
    if rows.shape[1] % PACK_SIZE or not len(rows):
        raise ValueError("messages must have at least one row and a multiple of 16 columns")
    if chaining_values.shape != (KEY_WORD_COUNT, rows.shape[1]) or offset % BLOCK_WORD_COUNT:
        raise ValueError("chaining_values must have 8 words per column, and offset must be a multiple of 16")
    state = create_state()
    for column in range(0, rows.shape[1], PACK_SIZE):
        for word in range(KEY_WORD_COUNT):
            store_pack(state, (word, 0), load_pack(chaining_values, (word, column)))
        _absorb_pack(state, rows, column, offset, message_length)
        for word in range(KEY_WORD_COUNT):
            store_pack(chaining_values, (word, column), load_pack(state, (word, 0)))


@compile_kernel(INPUT_MATRIX, INTEGER)
def hash_columns(messages: WordMatrix, domain: int) -> WordMatrix:
    """Return a column with the digest of each column of `messages`."""
    chaining_values = np.zeros((KEY_WORD_COUNT, messages.shape[1]), np.uint32)
    chaining_values[0] = domain
    absorb_rows(chaining_values, messages, 0, len(messages))
    return chaining_values[:DIGEST_WORD_COUNT]


@compile_kernel(INPUT_MATRIX, INPUT_MATRIX, INTEGER)
def hash_rows(prefixes: WordMatrix, suffixes: WordMatrix, domain: int) -> WordMatrix:
    """Return a row with the digest of each row of `prefixes` followed by the same row of `suffixes`."""
    (message_count, prefix_length), suffix_length = prefixes.shape, suffixes.shape[1]
    if len(suffixes) != message_count:
        raise ValueError("prefixes and suffixes must have the same number of rows")
    state, columns = create_state(), allocate_matrix(prefix_length + suffix_length, PACK_SIZE)
    digests = np.empty((message_count + PACK_SIZE, DIGEST_WORD_COUNT), np.uint32)
    for first in range(0, message_count, PACK_SIZE):
        for word in range(prefix_length):
            store_pack(columns, (word, 0), gather_pack(prefixes, first, word))
        for word in range(suffix_length):
            store_pack(columns, (prefix_length + word, 0), gather_pack(suffixes, first, word))
        for word in range(KEY_WORD_COUNT):
            store_pack(state, (word, 0), 0 if word else domain)
        _absorb_pack(state, columns, 0, 0, len(columns))
        for offset in range(PACK_SIZE):
            for word in range(DIGEST_WORD_COUNT):
                digests[np.uint64(first + offset), word] = state[word, offset]
    return digests[:message_count]


def hash_names(names: Sequence[str]) -> NDArray[np.uint64]:
    """Return the first 8 bytes of the unkeyed BLAKE3 digest of each name. No name may contain NUL."""
    digests = hash_strings("\0".join([*names, ""]).encode()).view("<u8")[:, 0]
    if len(digests) != len(names):
        raise ValueError("one of names contains NUL")
    return digests


def hash_strings(text: bytes, word_count: int = 2, key: bytes | None = None) -> WordMatrix:
    """Return a row of `word_count` words of the BLAKE3 digest of each NUL-terminated string in `text`."""
    key_words, flags = (_INITIALIZATION_VECTOR, 0) if key is None else (decode_key(key), KEYED_HASH)
    digests, long_strings = _hash_short_strings(np.frombuffer(text, np.uint8), word_count, key_words, flags)
    for index, start, stop in long_strings.tolist():
        hasher = blake3(text[start:stop]) if key is None else blake3(text[start:stop], key=key)
        digests[index] = np.frombuffer(hasher.digest(4 * word_count), _WORD_TYPE)
    return digests


@compile_kernel(INPUT_BYTES, INTEGER, INPUT_VECTOR, INTEGER)
def _hash_short_strings(
    text: NDArray[np.uint8], word_count: int, key: WordVector, flags: int
) -> tuple[WordMatrix, NDArray[np.intp]]:
    """Also return the index, start and stop of each string that is longer than a block, and not hashed."""
    string_count = long_count = start = 0
    for offset in range(len(text)):
        string_count += text[offset] == 0
    state, digests = create_state(), np.empty((string_count, word_count), np.uint32)
    lengths, long_strings = np.zeros(PACK_SIZE, np.uint32), np.empty((len(text) // _BLOCK_SIZE, 3), np.intp)
    for first in range(0, string_count, PACK_SIZE):
        for word in range(BLOCK_WORD_COUNT):
            store_pack(state, (word, 0), key[word % KEY_WORD_COUNT])
            store_pack(state, (BLOCK_WORD_COUNT + word, 0), 0)
        for column in range(min(PACK_SIZE, string_count - first)):
            length = 0
            while text[np.uint64(start + length)]:
                byte = text[np.uint64(start + length)]
                row = np.uint64(BLOCK_WORD_COUNT + length % _BLOCK_SIZE // 4)
                state[row, column] |= np.uint32(byte << 8 * (length & 3))
                length += 1
            if length > _BLOCK_SIZE:
                long_strings[long_count] = first + column, start, start + length
                long_count += 1
            lengths[column], start = length, start + length + 1
        compress_blocks(state, 0, load_pack(lengths, 0), CHUNK_START | CHUNK_END | ROOT | flags)
        for column in range(min(PACK_SIZE, string_count - first)):
            for word in range(word_count):
                digests[first + column, word] = state[word, column]
    return digests, long_strings[:long_count]


@compile_inline
def compute_stream_blocks(state: WordMatrix, key: WordVector, first_block: int) -> None:
    """Set output column i of `state` to block (`first_block` + i) mod 2^32 of `blake3(key=key)`."""
    for word in range(KEY_WORD_COUNT):
        store_pack(state, (word, 0), key[word])
    for word in range(BLOCK_WORD_COUNT):
        store_pack(state, (BLOCK_WORD_COUNT + word, 0), 0)
    counters = add_words(load_pack(_COUNTER_OFFSETS, 0), first_block)
    compress_blocks(state, counters, 0, CHUNK_START | CHUNK_END | ROOT | KEYED_HASH)


@compile_kernel(INPUT_VECTOR, INTEGER, INTEGER, INTEGER)
def find_stream_block(key: WordVector, bound: int, start: int, stop: int) -> int:
    """Return the first block in `range(start, stop)` whose first word is below `bound`, or else `stop`."""
    state = create_state()
    for first_block in range(start, stop, PACK_SIZE):
        compute_stream_blocks(state, key, first_block)
        for offset in range(PACK_SIZE):
            if state[0, offset] < bound:
                return min(first_block + offset, stop)
    return stop
