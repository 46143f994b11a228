import numpy as np
import pytest
from blake3 import blake3

from peermean.crypto.batch_hashing import decode_key
from peermean.crypto.field import compute_bounds
from peermean.crypto.sharing.offsets import Offset
from peermean.crypto.sharing.segment_hashing import hash_segments

KEY = bytes(range(32))
BLOCK_AND_CHUNK_LENGTHS = [0, 1, 15, 16, 17, 255, 256, 257, 512, 513, 768, 769, 1025, 1793, 4096, 4097, 8449]


@pytest.mark.parametrize("seed", range(20))
def test_each_digest_equals_that_of_the_library(seed):
    generator = np.random.default_rng(seed)
    lengths = [*generator.choice(BLOCK_AND_CHUNK_LENGTHS, 2 * seed), *generator.integers(3000, size=seed % 4)]
    bounds = compute_bounds(lengths)
    words = generator.integers(2**32, size=bounds[-1], dtype=np.uint32)
    expected = [blake3(part.tobytes(), key=KEY).digest() for part in np.split(words, bounds[1:])[:-1]]
    assert [row.tobytes() for row in hash_segments(words, bounds, decode_key(KEY))] == expected


@pytest.mark.parametrize("bounds", [[0, 9], [4, 2], [-1, 3]])
def test_bounds_outside_the_words_are_refused(bounds):
    with pytest.raises(ValueError, match="bounds"):
        hash_segments(np.zeros(8, np.uint32), np.array(bounds, np.intp), decode_key(KEY))


@pytest.mark.parametrize("sizes", [(40, 2752, 1024, 4, 0), (40, 2752, 32, 4), (40, 2751, 1024, 1)])
def test_digest_of_a_part_is_independent_of_the_other_parts(sizes):
    parts = tuple(map(np.random.default_rng(0).bytes, sizes))
    assert Offset(parts, b"").part_digests == tuple(Offset((part,), b"").part_digests[0] for part in parts)
