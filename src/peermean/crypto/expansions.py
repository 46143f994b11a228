"""Expansions of the seeds that members share, with their sums and fingerprints.

An expansion consists of the 31-bit words below `MODULUS` of the AES-256-GCM keystream under the seed. A
member expands about 600 seeds per instance, and this stream takes less than half the time of that of
`field.expand_seed` (journal/seed-dealing.md). One buffer holds each expansion in turn.
"""

from collections.abc import Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.crypto.field import ELEMENT_SIZE, MODULUS, FieldMatrix, FieldVector
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH, Challenge
from peermean.crypto.modular import INTEGER, VECTOR, add_elements, compile_kernel, subtract_elements
from peermean.crypto.simd import PACK_SIZE, load_pack, mask_words, store_pack, store_words_below

SEED_SIZE = 32
_NONCE = bytes(12)
_TAG_WORD_COUNT = 4


class _Expander:
    """Expands seeds to `length` elements, each of which overwrites the previous."""

    def __init__(self, length: int) -> None:
        self._length = length
        # One word in 16 is rejected.
        self._allocate_buffers(length + length // 15 + 2 * int(length**0.5))

    def expand_seed(self, seed: bytes, total: FieldVector, sign: int) -> FieldVector:
        """Return the expansion, after adding `sign` times it to `total`, which may be empty."""
        cipher = AESGCM(seed)
        while True:
            cipher.encrypt_into(_NONCE, self._plaintext, None, self._ciphertext)
            if _accumulate_stream(total, self._words, self._length, sign):
                return self._expansion
            self._allocate_buffers(2 * len(self._words))

    def _allocate_buffers(self, word_count: int) -> None:
        word_count += -word_count % PACK_SIZE
        words = np.empty(word_count + _TAG_WORD_COUNT, "<u4")
        self._plaintext = bytes(word_count * ELEMENT_SIZE)
        self._ciphertext = words.data.cast("B")
        self._words = words[:word_count]
        self._expansion = words[: self._length]


def expand_shared_seed(seed: bytes, length: int) -> FieldVector:
    """Derive `length` uniform elements from a 32-byte `seed`; a shorter result is a prefix."""
    return _Expander(length).expand_seed(seed, np.empty(0, np.uint32), 1)


def add_expansions(total: FieldVector, seeds: bytes, sign: int = 1) -> None:
    """Add to `total`, in place, `sign` (1 or -1) times the expansion of each of the concatenated `seeds`."""
    if seeds:
        expander = _Expander(len(total))
        for start in range(0, len(seeds), SEED_SIZE):
            expander.expand_seed(seeds[start : start + SEED_SIZE], total, sign)


def subtract_expansions(total: FieldVector, seeds: bytes) -> None:
    add_expansions(total, seeds, -1)


def sum_expansions(seeds: bytes, length: int) -> FieldVector:
    total = np.zeros(length, np.uint32)
    add_expansions(total, seeds)
    return total


def compute_expansion_fingerprints(
    seed_lists: Sequence[Sequence[bytes]], challenge_seeds: Sequence[bytes], length: int
) -> FieldMatrix:
    """Return one fingerprint per list and challenge, in an array with those two axes and the coordinates.

    Challenge 0 applies to the sum of all expansions of the list, and each other one to the expansion of the
    seed with the same index. No list is shorter than `challenge_seeds`.
    """
    if min(map(len, seed_lists)) < len(challenge_seeds):
        raise ValueError(f"each of seed_lists must have at least {len(challenge_seeds)} seeds")
    challenges = [Challenge(seed, length) for seed in challenge_seeds]
    fingerprints = np.empty((len(seed_lists), len(challenges), FINGERPRINT_LENGTH), np.uint32)
    expander, total = _Expander(length), np.empty(length, np.uint32)
    for seeds, rows in zip(seed_lists, fingerprints, strict=True):
        total.fill(0)
        for index, seed in enumerate(seeds):
            expansion = expander.expand_seed(seed, total, 1)
            if 0 < index < len(challenges):
                rows[index] = challenges[index].compute_fingerprint(expansion)
        rows[0] = challenges[0].compute_fingerprint(total)
    return fingerprints


@compile_kernel(VECTOR, VECTOR, INTEGER, INTEGER)
def _accumulate_stream(total: FieldVector, words: FieldVector, length: int, sign: int) -> bool:
    """Move the elements among `words` to its start, and add them to `total` if there are `length`."""
    element_count = 0
    for index in range(0, len(words), PACK_SIZE):
        candidates = mask_words(load_pack(words, index), 0x7FFFFFFF)
        element_count += store_words_below(words, element_count, candidates, MODULUS)
    if element_count < length:
        return False
    packed_length = len(total) - len(total) % PACK_SIZE
    for index in range(0, packed_length, PACK_SIZE):
        left, right = load_pack(total, index), load_pack(words, index)
        store_pack(total, index, add_elements(left, right) if sign > 0 else subtract_elements(left, right))
    for index in range(packed_length, len(total)):
        augend, addend = total[index], words[index]
        total[index] = add_elements(augend, addend) if sign > 0 else subtract_elements(augend, addend)
    return True
