"""A parity stripe, which restores any one other stripe of a value (journal/store-parity.md).

The stripes are whole pages, and the last one is padded with zeros. With one stripe, the parity is a copy.
"""

from collections.abc import Iterator, Sequence

import numpy as np


def compute_parity(data: bytes | memoryview, stripe_size: int) -> bytes:
    """Return the XOR of the stripes of `data`."""
    array = np.frombuffer(data, np.uint8)
    end = len(array) - len(array) % stripe_size
    parity = np.bitwise_xor.reduce(array[:end].reshape(-1, stripe_size))
    parity[: len(array) - end] ^= array[end:]
    return bytes(parity.data)


def iterate_candidates(stripes: Sequence[bytes | OSError], parity: bytes | OSError) -> Iterator[bytes]:
    """Yield the data as it was read, and then with each stripe in turn restored from the others.

    Each stripe that was read has the size of `parity`.
    """
    readable = [stripe for stripe in stripes if isinstance(stripe, bytes)]
    unreadable_indexes = [index for index, stripe in enumerate(stripes) if isinstance(stripe, OSError)]
    if not unreadable_indexes:
        yield b"".join(readable)
    if isinstance(parity, bytes) and len(unreadable_indexes) <= 1:
        for index in unreadable_indexes or range(len(stripes)):
            before, after = readable[:index], readable[index + (not unreadable_indexes) :]
            restored = compute_parity(b"".join((*before, *after, parity)), len(parity))
            yield b"".join((*before, restored, *after))
